package login

import (
	"crypto/hmac"
	"fmt"
	"io"
	"slices"
	"strings"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// CertificateRole is the role whose members may log in with a certificate
// alone. The servers admit the same members on one that their agent issues.
const CertificateRole = "holdfast_certificate"

// authenticate makes the client prove who it is, and fills in its Credentials.
func (l *attempt) authenticate(rule *Rule) error {
	if err := l.checkCertificate(rule); err != nil {
		return err
	}
	if err := l.lookUp(); err != nil {
		return err
	}
	l.recall()
	role := &l.client.Role
	var proven bool
	var err error
	switch {
	case rule.isVouched():
		return l.askClaim(rule)
	case rule.method == methodCert && slices.Contains(role.MemberOf, CertificateRole):
		return l.keepSignature()
	case rule.method == methodCert:
		refusal := l.failed(codeInvalidAuthorization, "certificate")
		refusal.Detail = fmt.Sprintf("The user is not a member of the role %s.", CertificateRole)
		return refusal
	case rule.method == methodPassword:
		proven, err = l.askPassword()
	case rule.method == methodMD5 && isMD5(role.Password):
		proven, err = l.askMD5()
	default:
		proven, err = l.askSCRAM()
	}
	if err == nil && (!proven || l.concealed || !role.Exists || role.Expired) {
		l.out = l.out[:0] // the server's signature would confirm the password
		return l.failed(codeInvalidPassword, "password")
	}
	return err
}

func (l *attempt) failed(code, method string) *wire.Error {
	return fatal(code, `%s authentication failed for user "%s"`, method, l.client.User)
}

func (l *attempt) checkCertificate(rule *Rule) error {
	if rule.clientCert == "" {
		return nil
	}
	chains := l.secure.VerifiedChains // such a rule matches only TLS
	if len(chains) == 0 {
		return fatal(codeInvalidAuthorization, "connection requires a valid client certificate")
	}
	if rule.clientCert == verifyFull && chains[0][0].Subject.CommonName != l.client.User {
		return l.failed(codeInvalidAuthorization, "certificate")
	}
	return nil
}

// ask sends an authentication request and returns the body of the answer.
func (l *attempt) ask(kind uint32, data []byte) (wire.Reader, error) {
	l.out = appendAuth(l.out, kind, data)
	if err := l.flush(); err != nil {
		return wire.Reader{}, err
	}
	msg, err := readMessage(l.conn)
	switch {
	case err != nil:
		return wire.Reader{}, err
	case msg[0] == wire.Terminate:
		return wire.Reader{}, io.EOF
	case msg[0] != authResponse:
		return wire.Reader{}, fatal(codeProtocolViolation, "expected password response, got message type %d", msg[0])
	}
	return wire.Body(msg), nil
}

func (l *attempt) askText(kind uint32, data []byte) (string, error) {
	r, err := l.ask(kind, data)
	text := string(r.String())
	if err == nil && (r.Short || len(r.Rest) > 0) {
		err = fatal(codeProtocolViolation, "invalid password packet size")
	}
	return text, err
}

func (l *attempt) askMD5() (bool, error) {
	salt := l.md5Salt()
	answer, err := l.askText(authMD5, salt)
	if err == nil {
		err = l.reveal(control.Proof{Answer: []byte(answer)})
	}
	l.client.Credentials = Credentials{md5: l.stored}
	return hmac.Equal([]byte(answer), []byte(md5Answer(l.stored, salt))), err
}

func (l *attempt) askPassword() (bool, error) {
	password, err := l.askText(authCleartext, nil)
	if err != nil || password == "" {
		return false, err
	}
	c := &l.client.Credentials
	if isMD5(l.stored) {
		c.md5 = md5Hash(password, l.client.User)
		err = l.reveal(c.Proof(""))
		return hmac.Equal([]byte(c.md5), []byte(l.stored)), err
	}
	v := l.checker()
	l.compute(func() { *c = deriveKeys(password, v.salt, v.iterations) })
	checkers.Put(v)
	err = l.reveal(c.Proof(""))
	v = l.checker()
	defer checkers.Put(v)
	return v.accepts(c.clientKey), err
}

// askSCRAM is the server's side of RFC 5802. It costs a few hashes: the slow
// key derivation is the client's.
func (l *attempt) askSCRAM() (bool, error) {
	channel, clientFirst, err := l.beginSCRAM()
	if err != nil {
		return false, err
	}
	// PostgreSQL ignores the user name here in favour of the start-up packet's.
	first, ok := attributes(clientFirst, "nr")
	if !ok || strings.ContainsFunc(first[1], func(r rune) bool { return r < '!' || r > '~' }) {
		return false, malformedSCRAM("The first message must hold a user name and a printable nonce.")
	}
	v, nonce := l.checker(), first[1]+newNonce()+base64Text.EncodeToString(l.client.Role.Challenge)
	defer func() { checkers.Put(v) }()
	serverFirst := "r=" + nonce + v.challenge
	r, err := l.ask(authSASLContinue, []byte(serverFirst))
	if err != nil {
		return false, err
	}

	clientFinal, proofText, _ := strings.Cut(string(r.Rest), ",p=")
	final, ok := attributes(clientFinal, "cr")
	proof, proofOK := decodeKey(proofText)
	switch {
	case !ok || !proofOK:
		return false, malformedSCRAM("The final message must hold the channel binding, the nonce and the proof.")
	case final[0] != base64Text.EncodeToString(channel):
		return false, fatal(codeInvalidAuthorization, "SCRAM channel binding check failed")
	case final[1] != nonce:
		return false, malformedSCRAM("Nonce does not match.")
	}
	if l.concealed {
		transcript := clientFirst + "," + serverFirst + "," + clientFinal
		if err := l.reveal(control.Proof{Answer: proof[:], Transcript: []byte(transcript)}); err != nil {
			return false, err
		}
		v = l.checker()
	}
	clientKey, signature := v.open(proof, clientFirst, serverFirst, clientFinal)
	l.client.Credentials = Credentials{clientKey: clientKey, serverKey: v.serverKey}
	l.out = appendAuth(l.out, authSASLFinal, base64Text.AppendEncode([]byte("v="), signature[:]))
	return v.accepts(l.client.Credentials.clientKey), nil
}

// beginSCRAM agrees on a mechanism. It returns the channel binding that the
// client must quote later, and the client's first message without its header.
func (l *attempt) beginSCRAM() (channel []byte, clientFirst string, err error) {
	offer, canBind := mechanismSCRAM+"\x00\x00", l.secure != nil && l.binding != nil
	if canBind {
		offer = mechanismSCRAMPlus + "\x00" + offer
	}
	r, err := l.ask(authSASL, []byte(offer))
	if err != nil {
		return nil, "", err
	}
	mechanism, message := string(r.String()), r.Value()
	bound := canBind && mechanism == mechanismSCRAMPlus
	switch {
	case r.Short || len(r.Rest) > 0:
		return nil, "", fatal(codeProtocolViolation, "invalid message format")
	case !bound && mechanism != mechanismSCRAM:
		return nil, "", fatal(codeProtocolViolation, "client selected an invalid SASL authentication mechanism")
	case message == nil: // the client waits for an empty challenge
		if r, err = l.ask(authSASLContinue, nil); err != nil {
			return nil, "", err
		}
		message = r.Rest
	}
	flag, clientFirst, _ := strings.Cut(string(message), ",,")
	switch header := flag + ",,"; {
	case bound && header == bindingHeader:
		return append([]byte(header), l.binding...), clientFirst, nil
	case !bound && (flag == "n" || flag == "y" && !canBind):
		return []byte(header), clientFirst, nil
	case !bound && flag == "y":
		refusal := fatal(codeInvalidAuthorization, "SCRAM channel binding negotiation error")
		refusal.Detail = "The client believes that the server cannot bind channels, but it can."
		return nil, "", refusal
	}
	return nil, "", malformedSCRAM("The header does not fit the chosen mechanism, or names an authorization identity.")
}

// attributes returns the values of the first attributes of a SCRAM message,
// which must have the given one-letter names. Extensions may follow.
func attributes(message, names string) ([]string, bool) {
	values := strings.SplitN(message, ",", len(names)+1)
	if len(values) < len(names) {
		return nil, false
	}
	for i := range names {
		var ok bool
		if values[i], ok = strings.CutPrefix(values[i], names[i:i+1]+"="); !ok {
			return nil, false
		}
	}
	return values, true
}

func malformedSCRAM(detail string) error {
	refusal := fatal(codeProtocolViolation, "malformed SCRAM message")
	refusal.Detail = detail
	return refusal
}
