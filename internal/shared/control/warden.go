package control

import (
	"errors"
)

// A proxy learns nothing secret of a role until it shows what only that role's client can have given it.

// ErrUnproven means that a Proof is not one of the role that its pass was issued for.
var ErrUnproven = errors.New("the client's login is not proven")

// ErrNoDirectory means that a Proof cannot be judged for now, since that takes an LDAP server or an issuer.
var ErrNoDirectory = errors.New("the directory does not answer")

// Proof is a Role's Pass with one of the things by which a client shows that it has the role.
type Proof struct {
	Pass      string
	ClientKey []byte `json:",omitempty"` // of SCRAM
	MD5       string `json:",omitempty"` // the stored hash
	// Answer is the client's to the Challenge: by MD5, or by SCRAM with that Transcript.
	Answer, Transcript []byte `json:",omitempty"`
	// Signed is what a client with a certificate has signed in its TLS handshake, or what one offers for an agent to vouch for.
	Signed []byte `json:",omitempty"`
}
