package login

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"holdfast/internal/shared/control"
)

const (
	// PassLife is how long a pass lasts unless it is renewed. The agents' clocks must agree to well within it.
	PassLife = 10 * time.Minute
	// challengeSize is that of a Role's Challenge, of which MD5 takes a part.
	challengeSize = 9
	md5SaltSize   = 4
)

// Warden is the server.Warden of an agent. It stores nothing: what it must
// remember of a lookup is sealed in the pass, which every agent of the cluster can open.
type Warden struct {
	sealer cipher.AEAD
	marker key
	door   *Door
	now    func() time.Time
}

// pass is a role as a lookup found it.
type pass struct {
	User        string `json:"u"`
	RoleOID     uint32 `json:"o"`
	Verifier    string `json:"v"` // empty if no password would have been accepted
	Challenge   []byte `json:"c"`
	Since       int64  `json:"s"` // the time of the lookup
	Until       int64  `json:"t"`
	Certificate []byte `json:"x,omitempty"` // the hash of the client's, once an agent has verified that
	Group       string `json:"g,omitempty"` // for whose members an agent has accepted its Claim
}

// NewWarden returns an agent's Warden. Without a Door it opens no connections.
func NewWarden(identity *control.Identity, door *Door) *Warden {
	secret := identity.Password("warden")
	sealing := sign([]byte(secret), "passes")
	sealer, _ := chacha20poly1305.NewX(sealing[:]) // the size is right
	return &Warden{sealer: sealer, marker: sign([]byte(secret), "stand-ins"), door: door, now: time.Now}
}

// Conceal implements server.Warden. The stand-in has the verifier's kind and salt, which
// any client is told, and changes when it does.
func (w *Warden) Conceal(user string, role *control.Role) {
	p := pass{User: presentName(user, role), RoleOID: role.Outset.RoleOID, Challenge: randomBytes(challengeSize), Since: w.now().Unix()}
	if !role.Expired {
		p.Verifier = role.Password
	}
	role.Pass, role.Challenge = w.seal(p), p.Challenge
	mark := sign(w.marker[:], user+"\x00"+role.Password)
	switch v, isSCRAM := parseVerifier(role.Password); {
	case isSCRAM:
		v.storedKey, v.serverKey = mark, key{}
		role.Password = v.text()
	case isMD5(role.Password):
		role.Password = md5Prefix + hex.EncodeToString(mark[:len(mark)/2])
	default:
		role.Password = ""
	}
}

// presentName is the name that a secret must be good for. A lookup by OID finds a role under any other, and a long name is cut.
func presentName(asked string, role *control.Role) string {
	if len(asked) > maxNameSize {
		asked = ""
	}
	return cmp.Or(role.Outset.Renamed, asked)
}

func (w *Warden) seal(p pass) string {
	p.Until = w.now().Add(PassLife).Unix()
	text, _ := json.Marshal(p) // no field can fail
	nonce := randomBytes(w.sealer.NonceSize())
	return base64.RawURLEncoding.EncodeToString(w.sealer.Seal(nonce, nonce, text, nil))
}

func (w *Warden) open(sealed string) (p pass, ok bool) {
	data, err := base64.RawURLEncoding.DecodeString(sealed)
	size := w.sealer.NonceSize()
	if err != nil || len(data) < size {
		return p, false
	}
	text, err := w.sealer.Open(nil, data[:size], data[size:], nil)
	return p, err == nil && json.Unmarshal(text, &p) == nil && w.now().Unix() < p.Until
}

// Reveal implements server.Warden.
func (w *Warden) Reveal(proof control.Proof) (string, error) {
	if p, ok := w.open(proof.Pass); ok && (p.isKnownTo(proof) || p.isAnsweredBy(proof)) {
		return p.Verifier, nil
	}
	return "", control.ErrUnproven
}

// Renew implements server.Warden.
func (w *Warden) Renew(proof control.Proof) (string, error) {
	p, err := w.check(proof)
	if errors.Is(err, control.ErrNoDirectory) || errors.Is(err, control.ErrNotServing) {
		return "", err
	} else if err != nil {
		return "", control.ErrUnproven
	}
	return w.seal(p), nil
}

// check returns the pass of a client whose login is over.
func (w *Warden) check(proof control.Proof) (pass, error) {
	p, ok := w.open(proof.Pass)
	switch {
	case ok && len(proof.Signed) > 0:
		err := w.door.checkSigned(proof.Signed, &p)
		return p, err
	case ok && p.isKnownTo(proof):
		return p, nil
	}
	return p, control.ErrUnproven
}

// isKnownTo reports whether the proof has what a server would have taken for the password.
func (p *pass) isKnownTo(proof control.Proof) bool {
	if v, ok := parseVerifier(p.Verifier); ok {
		return len(proof.ClientKey) == sha256.Size && v.accepts(key(proof.ClientKey))
	}
	return isMD5(p.Verifier) && hmac.Equal([]byte(proof.MD5), []byte(p.Verifier))
}

// isAnsweredBy wants the pass's own challenge, so an exchange that was overheard elsewhere proves nothing.
func (p *pass) isAnsweredBy(proof control.Proof) bool {
	if v, ok := parseVerifier(p.Verifier); ok {
		return len(proof.Answer) == sha256.Size && bytes.Contains(proof.Transcript, base64Text.AppendEncode(nil, p.Challenge)) &&
			v.accepts(mask(key(proof.Answer), v.storedKey, string(proof.Transcript)))
	}
	return isMD5(p.Verifier) && hmac.Equal(proof.Answer, []byte(md5Answer(p.Verifier, p.Challenge[:md5SaltSize])))
}

// Proof returns what shows an agent that a client has logged in with these credentials.
func (c Credentials) Proof(pass string) control.Proof {
	proof := control.Proof{Pass: pass, MD5: c.md5, Signed: []byte(c.signed)}
	if c.clientKey != (key{}) {
		proof.ClientKey = c.clientKey[:]
	}
	return proof
}
