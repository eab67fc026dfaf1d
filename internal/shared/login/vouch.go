package login

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"holdfast/internal/shared/control"
)

// Some clients have nothing that a server could check: a directory's password, a token, or only their address.
// The primary's agent judges that once, and notes in the pass that it has. From then on the pass alone has agents issue
// the role's certificate. So the proxy keeps no such secret, and no failover needs the directory. See journal/vouched-logins.md.

// The methods for which an agent vouches.
const (
	MethodLDAP  = "ldap"
	MethodOAuth = "oauth"
	MethodTrust = "trust"
	methodToken = "token" // MethodOAuth, with the token as the password
)

// groupOf has the role whose members may log in by each.
var groupOf = map[string]string{MethodLDAP: "holdfast_ldap", MethodOAuth: "holdfast_oauth", MethodTrust: "holdfast_trust"}

// CertifiedGroups are the roles whose members a server admits on a certificate from its agent.
var CertifiedGroups = []string{CertificateRole, groupOf[MethodLDAP], groupOf[MethodOAuth], groupOf[MethodTrust]}

// CertifiedRule is the line of pg_hba.conf for that.
func CertifiedRule() string {
	return "hostssl all +" + strings.Join(CertifiedGroups, ",+") + " all cert"
}

// Claim is what a client has offered.
type Claim struct {
	Method string
	Secret []byte // a password or a token. For MethodTrust, its IP address or LocalClient
	// Issuer and Scope are what the rule asks of a token.
	Issuer, Scope string `json:",omitempty"`
}

// LocalClient stands for the address of one on the Unix socket.
const LocalClient = "local"

// vouched is the Signed of a Proof whose pass notes an accepted Claim.
const vouched = `{"Vouched":true}`

// mostClaims are with the agent at once from one proxy. They share a connection with the calls that a failover needs.
const mostClaims = 32

var titles = map[string]string{MethodLDAP: "LDAP", MethodOAuth: "OAuth bearer", methodToken: "OAuth bearer", MethodTrust: `"trust"`}

func (r *Rule) isVouched() bool { return titles[r.method] != "" }

// askClaim takes the client's secret, and has an agent judge it. Whatever is wrong, the refusal is the same.
func (l *attempt) askClaim(rule *Rule) (err error) {
	claim, secret := Claim{Method: rule.method, Issuer: rule.issuer, Scope: rule.scope}, ""
	switch rule.method {
	case MethodTrust:
		if secret = addressOf(l.conn.RemoteAddr()).String(); isLocal(l.conn.RemoteAddr()) {
			secret = LocalClient
		}
	case MethodOAuth:
		secret, err = l.askBearer(rule)
	case methodToken:
		claim.Method = MethodOAuth
		fallthrough
	default:
		secret, err = l.askText(authCleartext, nil)
	}
	if err != nil {
		return err
	}
	refusal := l.failed(codeInvalidAuthorization, titles[rule.method])
	if secret == "" || l.Renew == nil { // LDAP would take an empty password for an anonymous bind
		return refusal
	}
	claim.Secret = []byte(secret)
	text, _ := json.Marshal(signed{Claim: &claim}) // no field can fail
	l.vouchedPass, err = l.askInTurn(l.claims[claim.Method], control.Proof{Pass: l.client.Role.Pass, Signed: text})
	switch l.vouchedRole = l.client.Role.Outset.RoleOID; {
	case errors.Is(err, control.ErrUnproven):
		l.guessed = true
		return refusal
	case errors.Is(err, control.ErrNoDirectory):
		refusal = fatal(codeCannotConnectNow, "the database system is not accepting connections")
		refusal.Detail = "The LDAP server or the OAuth issuer could not be reached to check the login."
		return refusal
	case err != nil:
		return unreachable(err)
	}
	l.client.Credentials = Credentials{signed: vouched}
	return nil
}

// askInTurn has the agent judge a Claim. It waits for as long as the login may take, while the agent answers others.
func (l *attempt) askInTurn(turns *Turns, proof control.Proof) (pass string, err error) {
	l.aside(func() {
		ctx, cancel := context.WithTimeout(l.ctx, l.Timeout)
		defer cancel()
		err = turns.Take(ctx, func(ctx context.Context) (err error) {
			pass, err = l.Renew(ctx, proof)
			return err
		})
	})
	return pass, err
}

// claimTurns has a queue for each method, so that a slow directory holds up no token.
func claimTurns() map[string]*Turns {
	turns := map[string]*Turns{}
	for method := range groupOf {
		turns[method] = NewTurns(mostClaims, lookupLimit)
	}
	return turns
}

// askBearer is the server's side of RFC 7628. A client that has no token is told where to get one.
func (l *attempt) askBearer(rule *Rule) (token string, err error) {
	const mechanism = "OAUTHBEARER"
	r, err := l.ask(authSASL, []byte(mechanism+"\x00\x00"))
	if err != nil {
		return "", err
	}
	chosen, message := string(r.String()), r.Value()
	if r.Short || len(r.Rest) > 0 || chosen != mechanism {
		return "", fatal(codeProtocolViolation, "client selected an invalid SASL authentication mechanism")
	}
	if message == nil { // the client waits for an empty challenge
		if r, err = l.ask(authSASLContinue, nil); err != nil {
			return "", err
		}
		message = r.Rest
	}
	if !bytes.HasPrefix(message, []byte("n,,\x01")) && !bytes.HasPrefix(message, []byte("y,,\x01")) || !bytes.HasSuffix(message, []byte("\x01\x01")) {
		return "", fatal(codeProtocolViolation, "malformed OAUTHBEARER message")
	}
	for field := range strings.SplitSeq(string(message), "\x01") {
		if value, is := strings.CutPrefix(field, "auth="); is {
			if scheme, rest, _ := strings.Cut(value, " "); strings.EqualFold(scheme, "bearer") {
				token = strings.TrimLeft(rest, " ")
			}
		}
	}
	if token == "" {
		discovery := rule.issuer
		if !strings.Contains(discovery, "/.well-known/") {
			discovery += "/.well-known/openid-configuration"
		}
		hint, _ := json.Marshal(map[string]string{"status": "invalid_token", "openid-configuration": discovery, "scope": rule.scope}) // no field can fail
		_, err = l.ask(authSASLContinue, hint)
	}
	return token, err
}

// keepVouchedPass follows the last lookup of the role, whose own pass notes nothing.
func (l *attempt) keepVouchedPass() error {
	if l.client.Role.Outset.RoleOID != l.vouchedRole {
		return l.changed()
	}
	l.client.Role.Pass = l.vouchedPass
	return nil
}

// checkClaim notes a claim in the pass, if the agent's own rules admit it. An unknown role takes the same steps as any.
func (d *Door) checkClaim(claim *Claim, p *pass) error {
	group := groupOf[claim.Method]
	if group == "" || d.Judge == nil || len(claim.Secret) == 0 {
		return control.ErrUnproven
	}
	ctx, cancel := context.WithTimeout(context.Background(), doorPatience)
	defer cancel()
	now, err := d.Standing(ctx, p.RoleOID)
	if err != nil {
		return errors.Join(control.ErrNotServing, err)
	}
	if err := d.Judge(context.Background(), p.User, *claim); err != nil {
		return err
	}
	if !slices.Contains(now.Granted, group) {
		d.Log.Info("login refused", "user", p.User, "reason", "no member of "+group+" has that name")
		return control.ErrUnproven
	}
	p.Group = group
	return nil
}
