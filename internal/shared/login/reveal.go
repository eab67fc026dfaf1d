package login

import (
	"context"
	"errors"
	"time"

	"holdfast/internal/shared/control"
)

// revealedLife is how long a verifier is kept for the next logins of its role. It cannot
// go stale, since a lookup names another stand-in once the password has changed.
const revealedLife = time.Minute

// recall sets the verifier to check against: the true one if this proxy has been shown it.
func (l *attempt) recall() {
	role := &l.client.Role
	l.iterations = role.Iterations
	if l.stored, l.concealed = role.Password, role.Pass != ""; !l.concealed {
		return
	}
	if known, ok := l.revealed.Load(role.Password); ok {
		l.stored, l.concealed = known.(string), false
	}
}

// reveal has an agent judge the client's answer, if the verifier is concealed.
// It stays so after a wrong one. An unknown user takes the same steps.
func (l *attempt) reveal(proof control.Proof) error {
	if !l.concealed {
		return nil
	}
	proof.Pass = l.client.Role.Pass
	verifier, err := l.askAgent(l.Reveal, proof)
	if errors.Is(err, control.ErrUnproven) {
		return nil
	} else if err != nil {
		return unreachable(err)
	}
	l.stored, l.concealed = verifier, false
	revealed, standIn := l.revealed, l.client.Role.Password
	if _, had := revealed.LoadOrStore(standIn, verifier); !had {
		time.AfterFunc(revealedLife, func() { revealed.Delete(standIn) })
	}
	return nil
}

func (l *attempt) askAgent(call func(context.Context, control.Proof) (string, error), proof control.Proof) (answer string, err error) {
	l.aside(func() {
		ctx, cancel := context.WithTimeout(l.ctx, lookupLimit)
		defer cancel()
		answer, err = call(ctx, proof)
	})
	return answer, err
}

// aside runs f where it may block.
func (l *attempt) aside(f func()) {
	if shared := l.transport.shared; shared != nil {
		shared.Aside(f)
	} else {
		f()
	}
}

// md5Salt is the agent's choice if the agent is to judge the answer.
func (l *attempt) md5Salt() []byte {
	if challenge := l.client.Role.Challenge; l.concealed && len(challenge) >= md5SaltSize {
		return challenge[:md5SaltSize]
	}
	return randomBytes(md5SaltSize)
}
