package login

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"hash"
	"strconv"
	"sync"
)

// checker is a user's verifier made ready for an exchange. That is a third of what a
// login computes, and follows from the checker's source alone, so the next login may reuse it.
type checker struct {
	source checkerSource
	verifier
	challenge            string // the server's first message after the nonce
	storedMAC, serverMAC hash.Hash
	scratch              []byte
}

type checkerSource struct {
	secret, user, password string
	iterations             int
}

var checkers sync.Pool

// checker makes a verifier up if the user has none, so that the exchange looks the
// same. No key hashes to its zero storedKey. The caller puts the result in checkers.
func (l *attempt) checker() *checker {
	source := checkerSource{l.Secret, l.client.User, l.stored, cmp.Or(l.iterations, scramIterations)}
	if c, ok := checkers.Get().(*checker); ok && c.source == source {
		return c
	}
	salt := sign([]byte(source.secret), "salt of "+source.user)
	v, ok := parseVerifier(source.password)
	if !ok {
		v = verifier{iterations: source.iterations, salt: salt[:scramSaltSize]}
	}
	return &checker{
		source: source, verifier: v,
		challenge: ",s=" + base64Text.EncodeToString(v.salt) + ",i=" + strconv.Itoa(v.iterations),
		storedMAC: hmac.New(sha256.New, v.storedKey[:]), serverMAC: hmac.New(sha256.New, v.serverKey[:]),
	}
}

// open returns the ClientKey that a proof stands for, and the server's signature of the exchange.
func (c *checker) open(proof key, clientFirst, serverFirst, clientFinal string) (clientKey, signature key) {
	p := append(append(c.scratch[:0], clientFirst...), ',')
	p = append(append(append(p, serverFirst...), ','), clientFinal...)
	size := len(p)
	for _, mac := range [...]hash.Hash{c.storedMAC, c.serverMAC} {
		mac.Reset()
		mac.Write(p[:size])
		p = mac.Sum(p)
	}
	c.scratch = p
	subtle.XORBytes(clientKey[:], proof[:], p[size:])
	return clientKey, key(p[size+sha256.Size:])
}
