// Package login runs the start of a PostgreSQL connection, on both sides. The
// Acceptor checks a client against the verifier that PostgreSQL stores, and
// learns from the exchange just enough for Dial to log in as the same user.
package login

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/tlsrecord"
	"holdfast/internal/shared/wire"
)

const (
	defaultTimeout = time.Minute
	lookupLimit    = 10 * time.Second
	farewellLimit  = 250 * time.Millisecond
	// roleLife is how long an exchange may take before the role is looked up again.
	roleLife = 100 * time.Millisecond
	// usualOutput holds the longest message of a SCRAM exchange.
	usualOutput = 128
)

// SQLSTATEs of refusals.
const (
	codeProtocolViolation    = "08P01"
	codeNotSupported         = "0A000"
	codeInvalidAuthorization = "28000"
	codeInvalidPassword      = "28P01"
	codeNoSuchDatabase       = "3D000"
	codeNoPrivilege          = "42501"
	codeSyntax               = "42601"
	codeUndefinedObject      = "42704"
	codeCanceled             = "57014"
	codeCannotConnectNow     = "57P03"
)

// Setting is a run-time parameter.
type Setting struct{ Name, Value string }

// Config says who may log in, and how.
type Config struct {
	// TLS is nil to refuse TLS. With ClientCAs, clients may present certificates.
	TLS *tls.Config
	// Rules is nil to admit every user by password, from anywhere.
	Rules Rules
	// Balancers are the networks whose connections begin with a PROXY protocol header. Only AcceptShared reads one.
	Balancers []netip.Prefix
	// Aliases has the database that each of its names leads to.
	Aliases map[string]string
	// Roles looks a user up, waiting until ctx ends if it must. A *wire.Error
	// goes to the client as it is, and any other error as 57P03.
	Roles func(ctx context.Context, user, database string) (control.Role, error)
	// Ask, if set, is tried before Roles by AcceptShared, on the shared thread. It must
	// not block, and calls answer once: with the role, or with nil to leave it to Roles.
	Ask func(user, database string, answer func(*control.Role))
	// Reveal is needed if roles come with a Pass; see server.Warden.
	Reveal func(ctx context.Context, proof control.Proof) (string, error)
	// Renew, if set, is called with each Claim, and for each login by certificate unless IsConsole says that it needs no server.
	Renew     func(ctx context.Context, proof control.Proof) (string, error)
	IsConsole func(database string) bool
	// Denied, if set, may say why a role cannot connect to a database, in place of PostgreSQL's reason.
	Denied func(database string) string
	// Timeout bounds a whole login. Zero is one minute.
	Timeout time.Duration
	// Secret seeds the salts made up for unknown users. Proxies that share it
	// answer alike, so comparing them does not show who exists. Empty is random.
	Secret string
}

// Client is a connection that has been sent AuthenticationOk, or a cancel request.
type Client struct {
	Conn           net.Conn             // from tlsrecord.Accept if the client chose TLS
	TLS            *tls.ConnectionState // nil if it did not
	User, Database string
	// Alias is the name by which it has asked for the database, if that is another.
	Alias string
	// Method is how it has logged in, unless that was by its password.
	Method string
	// Settings have lower-case names and are in the order in which PostgreSQL
	// applies them, so a later one wins.
	Settings    []Setting
	Role        control.Role
	Credentials Credentials
	// Replication says that it has asked for a logical replication connection.
	Replication bool
	// Cancel, if set, is the only field besides Conn. Close Conn once the request
	// has been acted on: clients wait for that before their next statement.
	Cancel *control.CancelKey
}

// Acceptor logs clients in. It is safe for concurrent use.
type Acceptor struct {
	policy   atomic.Pointer[policy]
	fallback string        // for Config.Secret
	slots    chan struct{} // see transport
	revealed sync.Map      // verifiers, by their stand-ins
	refusals pace
	claims   map[string]*Turns // see mostClaims
}

// policy is a Config made ready for use.
type policy struct {
	Config
	binding   []byte              // for SCRAM-SHA-256-PLUS; nil if the certificate allows none
	aliasesOf map[string][]string // by database
}

// NewAcceptor returns an Acceptor that follows c.
func NewAcceptor(c Config) *Acceptor {
	// Half of the processors stay free for those who are already logged in.
	a := &Acceptor{fallback: rand.Text(), claims: claimTurns(), slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
	a.Reload(c)
	return a
}

// Reload applies c to the logins that start after it.
func (a *Acceptor) Reload(c Config) {
	p := &policy{Config: c, aliasesOf: map[string][]string{}}
	for alias, database := range c.Aliases {
		p.aliasesOf[database] = append(p.aliasesOf[database], alias)
	}
	p.Timeout = cmp.Or(c.Timeout, defaultTimeout)
	p.Secret = cmp.Or(c.Secret, a.fallback)
	if c.Rules == nil {
		p.Rules = Rules{{method: methodMD5}}
	}
	if c.TLS != nil {
		p.TLS, p.binding = serverTLS(c.TLS)
	}
	a.policy.Store(p)
}

// Accept runs a client's start-up to the end of AuthenticationOk, and reads
// nothing beyond it. On failure it closes conn; the error is a *wire.Error if
// the client was refused, and was then sent to it.
func (a *Acceptor) Accept(ctx context.Context, conn net.Conn) (*Client, error) {
	p := a.policy.Load()
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	l := a.begin(ctx, p, conn)
	l.role = func(user, database string) (control.Role, error) { return p.lookUp(ctx, time.Now(), user, database) }
	return l.end(interruptibly(ctx, conn, l.run))
}

func (a *Acceptor) begin(ctx context.Context, p *policy, conn net.Conn) *attempt {
	t := &transport{Conn: conn}
	return &attempt{policy: p, ctx: ctx, slots: a.slots, revealed: &a.revealed, refusals: &a.refusals, claims: a.claims, transport: t, conn: t, out: make([]byte, 0, usualOutput)}
}

// end turns the outcome of run into the result of Accept.
func (l *attempt) end(err error) (*Client, error) {
	if err != nil {
		return nil, l.refuse(err)
	}
	if l.client.Conn = l.transport.Conn; l.secure != nil {
		l.client.Conn = l.conn
	}
	return &l.client, nil
}

func (p *policy) lookUp(ctx context.Context, asked time.Time, user, database string) (control.Role, error) {
	ctx, cancel := context.WithDeadline(ctx, asked.Add(lookupLimit))
	defer cancel()
	return p.Roles(ctx, user, database)
}

// interruptibly runs f, and makes its calls on conn fail once ctx ends.
func interruptibly(ctx context.Context, conn net.Conn, f func() error) error {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = conn.SetDeadline(time.Unix(1, 0))
		close(interrupted)
	})
	err := f()
	if !stop() {
		<-interrupted
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return ctx.Err()
		}
	}
	return err
}

// attempt is one login in progress.
type attempt struct {
	*policy
	ctx      context.Context // bounds the calls to agents
	revealed *sync.Map
	refusals *pace
	claims   map[string]*Turns
	slots    chan struct{}
	role     func(user, database string) (control.Role, error)

	transport *transport
	secure    *tlsrecord.Handshake // nil without TLS
	garbled   bool                 // a handshake has failed, so the client can be told nothing
	conn      net.Conn             // transport, or TLS over it
	out       []byte               // sent before the next read
	client    Client

	options  string    // the start-up parameter of that name
	lookedUp time.Time // when client.Role was filled in
	protocol uint32

	stored     string     // the verifier to check against
	concealed  bool       // it is only a stand-in
	iterations int        // of a verifier that is made up; zero for PostgreSQL's default
	recording  *recording // nil unless the client may present a certificate

	vouchedPass string // notes an accepted Claim
	vouchedRole uint32 // to which that belongs
	guessed     bool   // an agent has refused one
}

func (l *attempt) run() error {
	if err := l.startup(); err != nil || l.client.Cancel != nil {
		return err
	}
	rule, err := l.chooseRule()
	if err != nil {
		return err
	}
	if err := l.authenticate(rule); err != nil {
		return err
	}
	if err := l.refresh(); err != nil {
		return err
	}
	if rule.isVouched() {
		err = l.keepVouchedPass()
	} else {
		err = l.enterCertificate()
	}
	if err != nil {
		return err
	}
	if l.client.Credentials.ByCertificate() {
		l.client.Method = rule.method
	}
	// As in PostgreSQL, what follows is revealed only to the authenticated.
	l.out = appendAuth(l.out, authOK, nil)
	if err := l.authorize(); err != nil {
		return err
	}
	settings, err := parseOptions(l.options)
	if err != nil {
		return err
	}
	l.client.Settings = append(settings, l.client.Settings...)
	if i := slices.IndexFunc(l.client.Settings, isOfLogin); i >= 0 {
		return fatal(codeUndefinedObject, `unrecognized configuration parameter "%s"`, l.client.Settings[i].Name)
	}
	l.warnOfPassword(rule)
	return l.flush()
}

func (l *attempt) chooseRule() (*Rule, error) {
	c, peer := &l.client, l.conn.RemoteAddr()
	if target := l.Aliases[c.Database]; target != "" && target != c.Database {
		c.Alias, c.Database = c.Database, target
	}
	who := applicant{user: c.User, database: c.Database, aliases: l.aliasesOf[c.Database], secure: l.secure != nil, addr: addressOf(peer), local: isLocal(peer)}
	rule, err := l.Rules.match(who, func() ([]string, error) {
		err := l.lookUp()
		return l.client.Role.MemberOf, err
	})
	if err != nil || rule != nil && rule.method != methodReject {
		return rule, err
	}
	verdict, host, encryption := "no pg_hba.conf entry", "[local]", "no encryption"
	if who.addr.IsValid() {
		host = who.addr.String()
	}
	if rule != nil {
		verdict = "pg_hba.conf rejects connection"
	}
	if who.secure {
		encryption = "SSL encryption"
	}
	return nil, fatal(codeInvalidAuthorization, `%s for host "%s", user "%s", database "%s", %s`, verdict, host, who.user, cmp.Or(c.Alias, c.Database), encryption)
}

func (l *attempt) lookUp() error {
	if !l.lookedUp.IsZero() {
		return nil
	}
	role, err := l.role(l.client.User, l.client.Database)
	if _, refused := errors.AsType[*wire.Error](err); err != nil && !refused {
		return unreachable(err)
	}
	l.client.Role, l.lookedUp = role, time.Now()
	return err
}

func unreachable(cause error) error {
	refusal := fatal(codeCannotConnectNow, "the database system is not accepting connections")
	refusal.Detail = "No primary could be reached to check the login."
	return fmt.Errorf("%w: %w", refusal, cause)
}

// refresh looks the role up again after a slow exchange. PostgreSQL checks the
// right to log in once the password is proven, so stalling must not preserve it.
func (l *attempt) refresh() error {
	if time.Since(l.lookedUp) < roleLife {
		return nil
	}
	proven, signature := l.client.Role, l.out
	l.lookedUp, l.out = time.Time{}, nil
	if err := l.lookUp(); err != nil {
		return err
	}
	now := &l.client.Role
	demoted := slices.ContainsFunc(proven.MemberOf, func(group string) bool { return !slices.Contains(now.MemberOf, group) })
	if !now.Exists || now.Password != proven.Password || demoted {
		return l.changed()
	}
	l.out = signature
	return nil
}

func (l *attempt) changed() error {
	refusal := fatal(codeInvalidAuthorization, `role "%s" was changed during authentication`, l.client.User)
	refusal.Hint = "Connect again."
	return refusal
}

func (l *attempt) authorize() error {
	switch c := &l.client; {
	case !c.Role.CanLogin:
		return fatal(codeInvalidAuthorization, `role "%s" is not permitted to log in`, c.User)
	case !c.Role.DatabaseExists:
		return fatal(codeNoSuchDatabase, `database "%s" does not exist`, c.Database)
	case !c.Role.CanConnect:
		refusal := fatal(codeNoPrivilege, `permission denied for database "%s"`, c.Database)
		refusal.Detail = "User does not have CONNECT privilege."
		if l.Denied != nil {
			refusal.Detail = cmp.Or(l.Denied(c.Database), refusal.Detail)
		}
		return refusal
	}
	return nil
}

// refuse tells the client what it may know of err, and hangs up.
func (l *attempt) refuse(err error) error {
	defer l.conn.Close()
	var refusal *wire.Error
	switch {
	case l.garbled:
		return err
	case errors.As(err, &refusal):
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
		refusal = fatal(codeCanceled, "canceling authentication due to timeout")
		err = refusal
	case errors.Is(err, context.Canceled):
		refusal = fatal(codeCannotConnectNow, "the database system is shutting down")
		err = refusal
	default:
		return err
	}
	if refusal.Code == codeInvalidPassword || l.guessed {
		l.refusals.wait(l.transport.Conn)
	}
	if major := l.protocol >> 16; major == 1 || major == 2 {
		l.out = wire.AppendString([]byte{wire.ErrorResponse}, "FATAL:  "+refusal.Message+"\n")
	} else {
		l.out = refusal.Append(l.out)
	}
	_ = l.conn.SetDeadline(time.Now().Add(farewellLimit))
	if l.flush() == nil && refusal.Code == codeProtocolViolation {
		// Closing with input unread sends a reset, which can overtake the message.
		_, _ = io.Copy(io.Discard, l.conn)
	}
	return err
}

func (l *attempt) flush() error {
	_, err := l.conn.Write(l.out)
	l.out = l.out[:0]
	return err
}

func fatal(code, format string, args ...any) *wire.Error {
	return &wire.Error{Severity: wire.SeverityFatal, Code: code, Message: fmt.Sprintf(format, args...)}
}
