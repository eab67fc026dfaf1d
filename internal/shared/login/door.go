package login

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// A client that came with a certificate, or whose password has since changed, has left its proxy
// nothing that a server accepts. For the first, the server's agent issues a certificate of that role.
// No rule would admit the second on one, so the agent logs in as its role and relays the connection.

const (
	doorPatience = 5 * time.Second
	maxKnockSize = 1 << 20
)

// ErrDoorShut means that an agent will not log in for that client, however often it is asked.
var ErrDoorShut = errors.New("the agent does not log in for this client")

// Door is what a Warden needs of the server that its agent runs.
type Door struct {
	// Issuer is the authority on whose certificates the server admits the members of CertifiedGroups.
	Issuer func() (*control.Authority, error)
	// Target is a way to the server on which it admits any role on those.
	Target func() (Target, error)
	// Standing describes a role as that server has it now. Name is empty if it is gone.
	Standing func(ctx context.Context, role uint32) (Standing, error)
	// RoleOf tells which role a backend has logged in as.
	RoleOf func(ctx context.Context, pid uint32) (uint32, error)
	// Authorities are those of the clients' certificates.
	Authorities func() (*x509.CertPool, error)
	// Judge returns control.ErrUnproven for a Claim that is wrong, and control.ErrNoDirectory if it cannot tell.
	Judge func(ctx context.Context, user string, claim Claim) error
	Log   *slog.Logger
}

// Standing is a role at one moment.
type Standing struct {
	Name     string
	Verifier string // empty if no password is accepted
	// Groups are those of CertifiedGroups of which pg_hba.conf takes it for a member. Granted leaves
	// out any that it reaches only by administering a role, as that role's creator does.
	Groups, Granted []string
}

// knock and entry travel as gob, since names and settings are in no known encoding.
type knock struct {
	Proof    control.Proof
	Database string
	Params   []Setting
	// ForCertificate asks for one in place of a connection. A Proof by certificate implies it.
	ForCertificate bool
}

func (k knock) wantsCertificate() bool { return k.ForCertificate || len(k.Proof.Signed) > 0 }

type entry struct {
	PID     uint32
	Params  []Setting
	Notices []byte
	// Cert and Key take the place of a connection for a client with a certificate.
	Cert, Key []byte

	Refusal []byte // the server's, as a message
	Failure string
	Shut    bool // the Failure will last
}

// DialDoor is Dial over a connection to an agent's ServeDoor, which it closes on failure.
func DialDoor(ctx context.Context, conn net.Conn, proof control.Proof, database string, params []Setting) (*Server, error) {
	e, err := knock{Proof: proof, Database: database, Params: params}.send(ctx, conn)
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &Server{Conn: conn, PID: e.PID, Params: e.Params, Notices: e.Notices}, nil
}

// AskCertificate is DialDoor for a member of CertificateRole, whatever its client has proved. It returns
// one that the agent's server takes for PassLife, and closes conn.
func AskCertificate(ctx context.Context, conn net.Conn, proof control.Proof) (tls.Certificate, error) {
	defer conn.Close()
	e, err := knock{Proof: proof, ForCertificate: true}.send(ctx, conn)
	if err != nil {
		return tls.Certificate{}, err
	}
	return e.certificate()
}

func (k knock) send(ctx context.Context, conn net.Conn) (e entry, err error) {
	err = interruptibly(ctx, conn, func() error {
		if err := gob.NewEncoder(conn).Encode(k); err != nil {
			return err
		}
		return gob.NewDecoder(conn).Decode(&e) // a server says no more until it is spoken to, unless it hangs up
	})
	switch {
	case err != nil:
	case len(e.Refusal) >= wire.HeaderSize:
		err = wire.ParseError(e.Refusal)
	case e.Shut:
		err = fmt.Errorf("%w: %s", ErrDoorShut, e.Failure)
	case e.Failure != "":
		err = errors.New(e.Failure)
	}
	return e, err
}

func (e *entry) certificate() (tls.Certificate, error) {
	key, err := x509.ParseECPrivateKey(e.Key)
	return tls.Certificate{Certificate: [][]byte{e.Cert}, PrivateKey: key}, err
}

// shut is a lasting reason not to log in.
type shut string

func (s shut) Error() string { return string(s) }

// ServeDoor implements server.Warden.
func (w *Warden) ServeDoor(ctx context.Context, proxy net.Conn) {
	opening, cancel := context.WithTimeout(ctx, doorPatience)
	defer cancel()
	var k knock
	if interruptibly(opening, proxy, func() error { return gob.NewDecoder(io.LimitReader(proxy, maxKnockSize)).Decode(&k) }) != nil {
		return
	}
	e, server, err := w.enter(opening, k)
	if err != nil {
		_, lasting := errors.AsType[shut](err)
		e = entry{Failure: err.Error(), Shut: lasting || errors.Is(err, control.ErrUnproven)}
		if refusal, ok := errors.AsType[*wire.Error](err); ok {
			e.Refusal = refusal.Append(nil)
		}
	}
	_ = gob.NewEncoder(proxy).Encode(e) // if the proxy has gone, the copies end at once
	if server == nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(server, proxy)
		server.Close()
	}()
	_, _ = io.Copy(proxy, server)
}

// enter returns a certificate, or else a connection.
func (w *Warden) enter(ctx context.Context, k knock) (e entry, _ net.Conn, err error) {
	role, name, err := w.admit(ctx, k)
	if err != nil {
		return e, nil, err
	}
	issuer, err := w.door.Issuer()
	if err != nil {
		return e, nil, shut(err.Error())
	}
	if e.Cert, e.Key, err = issuer.Issue(name, PassLife); err != nil || k.wantsCertificate() {
		return e, nil, err
	}
	cert, err := e.certificate()
	target, noWay := w.door.Target()
	if err = errors.Join(err, noWay); err != nil {
		return e, nil, shut(err.Error())
	}
	target.TLS.Certificates = []tls.Certificate{cert}
	server, err := Dial(ctx, target, name, k.Database, Credentials{}, k.Params)
	if err != nil {
		return e, nil, err
	}
	if got, err := w.door.RoleOf(ctx, server.PID); err != nil || got != role {
		return e, nil, errors.Join(errors.New("the role's name may have gone to another"), err, server.Conn.Close())
	}
	return entry{PID: server.PID, Params: server.Params, Notices: server.Notices}, server.Conn, nil
}

// admit returns the role that a knock has proved, and its present name.
func (w *Warden) admit(ctx context.Context, k knock) (role uint32, name string, err error) {
	if w.door == nil {
		return 0, "", shut("only an agent that runs PostgreSQL itself can")
	}
	p, err := w.check(k.Proof)
	if err != nil {
		return 0, "", err
	}
	now, err := w.door.Standing(ctx, p.RoleOID)
	group := cmp.Or(p.Group, CertificateRole)
	switch byCertificate := k.wantsCertificate(); {
	case err != nil:
	case slices.ContainsFunc(k.Params, isOfLogin):
		err = shut("the settings must not say who logs in, or how")
	case now.Name == "":
		err = shut("the role has been dropped")
	case len(k.Proof.Signed) > 0 && !slices.Contains(now.Granted, group), byCertificate && len(now.Groups) == 0:
		err = shut("the role is not a member of " + group)
	case !byCertificate && now.Verifier == p.Verifier:
		err = shut("the password has not changed, so the server's own rules decide")
	}
	return p.RoleOID, now.Name, err
}

// isOfLogin reports whether a startup packet would take a setting for something else. A server takes the last of two
// parameters with one name, and an empty name for the packet's end.
func isOfLogin(s Setting) bool {
	return slices.Contains([]string{"user", "database", "replication", "options", ""}, s.Name)
}

const hintUnanswerable = "The server's pg_hba.conf must fit the user's stored password."

// IsOutdated reports whether Dial failed as it does once the password has changed, in value or in kind.
func IsOutdated(err error) bool {
	refusal, ok := errors.AsType[*wire.Error](err)
	return ok && (refusal.Code == codeInvalidPassword || refusal.Hint == hintUnanswerable)
}

// MayWantCertificate reports whether Dial failed as it does over TLS for a member of CertificateRole. The text is in the server's language.
func MayWantCertificate(err error) bool {
	refusal, ok := errors.AsType[*wire.Error](err)
	return ok && refusal.Code == codeInvalidAuthorization && !IsOutdated(err)
}
