package control

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// PathPrefix is where an agent mounts its Server, on an HTTP server whose listener
// uses Identity.ServerTLS. It holds the version of the protocol. Within a
// version, fields may be added but keep their meaning.
const PathPrefix = "/control/1/"

// Calls are POSTs of JSON. The streams begin as HTTP/1.1 upgrades: a link
// carries reports one way and updates the other, as lines of JSON, a role stream
// carries logins and roles likewise, and a frontier connection carries the frames of frame.go.
const (
	pathLink           = "link"
	pathWitness        = "witness"
	pathFrontier       = "frontier"
	pathHello          = "hello"
	pathResolve        = "resolve"
	pathResolveAll     = "resolve-all"
	pathCancel         = "cancel"
	pathBroadcast      = "broadcast"
	pathRoles          = "roles"
	pathRoleStream     = "role-stream"
	pathCatalog        = "catalog"
	pathCatalogChanged = "catalog-changed"
	pathAudit          = "audit"
	pathStatus         = "status"
)

// The timers of a link. Their order is what keeps the budget: a proxy gives up
// its share before any agent ends its backends, and that happens before the
// keeper hands the share to others.
const (
	heartbeat = 200 * time.Millisecond
	// shareLease is how long a share lasts after the last report that the keeper answered.
	shareLease = 2500 * time.Millisecond
	// silenceLimit is how long either end of a link waits to hear from the other.
	silenceLimit = 3 * time.Second
	// redialLimit replaces it once a link has closed, as it does when a proxy dies.
	redialLimit = 500 * time.Millisecond
	// sweepMargin is the time that other agents get to end a lost proxy's backends.
	sweepMargin = 250 * time.Millisecond
)

// report goes from a proxy to every agent.
type report struct {
	Clock time.Duration // the proxy's own, to be echoed
	Epoch uint64        // the newest that it knows
	Claim int           // its latest share, even if that has lapsed
	Bound int
	// Cancelled is that of the latest update whose cancels it has acted on.
	Cancelled uint64 `json:",omitempty"`
	Holds     bool   `json:",omitempty"` // see ClientConfig.Holds
	// Backends are those on the agent's own node. Nil means no change.
	Backends *[]Backend `json:",omitempty"`

	// The rest goes only to the keeper.

	Seq                      uint64
	Held, Wanted, Peak, Busy int
	Drained                  uint64  // the Drain under which it has nothing busy
	Traffic                  Traffic `json:",omitzero"`
}

// update goes from an agent to a proxy.
type update struct {
	Node        string // the agent's own
	Epoch       uint64
	Primary     string
	Nodes       []Node
	Echo        time.Duration // Clock of the latest report
	Cancels     []CancelKey   `json:",omitempty"`
	Catalog     bool          `json:",omitempty"` // see Events.Catalog
	ResolvesAll bool          `json:",omitempty"` // the agent serves pathResolveAll
	// Cancelled counts the cancels that the agent has had for this proxy.
	Cancelled uint64 `json:",omitempty"`

	// The rest comes only from the keeper, whose Seq is never zero.

	Seq   uint64
	Share int
	Drain uint64 // numbers the present drain; zero if there is none
}

// outcome is the answer to one of many doubts.
type outcome struct {
	Verdict
	Error  string `json:",omitempty"`
	Status int    `json:",omitempty"` // that the error would have had by itself
}

type catalogRequest struct {
	Database    string
	Have        uint64
	Fingerprint string // that came with Have, which spares a new primary the loading
}

type catalogReply struct {
	Snapshot    []byte
	Version     uint64
	Fingerprint string
}

var errNotServing = errors.New("this node is not serving as the primary")

// finalErrors are those that no retry can mend, by their HTTP status.
var finalErrors = map[int]error{
	http.StatusGone:     ErrNoEvidence,
	http.StatusConflict: ErrNoDatabase,
}

func statusOf(err error) int {
	for status, final := range finalErrors {
		if errors.Is(err, final) {
			return status
		}
	}
	return http.StatusServiceUnavailable
}

func isFinal(err error) bool { return statusOf(err) != http.StatusServiceUnavailable }

// remoteError is an agent's refusal.
type remoteError struct {
	text  string
	final error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.final }

func readError(response *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // the status will do
	return &remoteError{cmp.Or(string(bytes.TrimSpace(text)), response.Status), finalErrors[response.StatusCode]}
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// openStream dials an agent and upgrades the connection. It reads nothing past
// the agent's consent.
func openStream(ctx context.Context, dial dialFunc, cfg *tls.Config, addr, target string) (_ *tls.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	raw, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, cfg)
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			raw.Close()
		}
	}()
	const request = "GET %s%s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: holdfast\r\n\r\n"
	if _, err := fmt.Fprintf(conn, request, PathPrefix, target, ServerName); err != nil {
		return nil, explainTLS(err)
	}
	// The agent says nothing more until it is spoken to, so the buffer ends up empty.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, readError(response)
	}
	return conn, nil
}

// acceptStream is the agent's side of openStream.
func acceptStream(w http.ResponseWriter) (net.Conn, error) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Time{})
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: holdfast\r\n\r\n"); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// hangUp closes a stream without TLS's farewell, which can block.
func hangUp(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

// ErrWrongSecret means that an agent's certificate comes from another secret.
var ErrWrongSecret = errors.New("the agent has a different cluster secret")

func explainTLS(err error) error {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return ErrWrongSecret
	}
	return err
}

// acceptStreamUntil is acceptStream for a connection that is hung up by end, or once ctx is over.
func acceptStreamUntil(ctx context.Context, w http.ResponseWriter) (conn net.Conn, end func(), err error) {
	if conn, err = acceptStream(w); err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { hangUp(conn) })
	return conn, func() { stop(); hangUp(conn) }, nil
}
