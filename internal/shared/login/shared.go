package login

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
)

// Shared is a connection whose login shares a thread with other work, and so
// may block only in the connection's own methods. A netloop.Dialogue is one.
type Shared interface {
	Conn() net.Conn
	// SetRemoteAddr changes what Conn gives as its peer's address.
	SetRemoteAddr(net.Addr)
	// Aside runs f where it may block and compute.
	Aside(f func())
	// Rejoin says that f needs no more of that after its next wait.
	Rejoin()
	// Await waits until ready is true or the connection's deadline has passed.
	Await(ready func() bool) error
	// Wake has Await check again. Any goroutine may call it.
	Wake()
}

// AcceptShared is Accept for a Shared connection. ctx bounds only the lookups of roles.
func (a *Acceptor) AcceptShared(ctx context.Context, s Shared) (*Client, error) {
	p, conn := a.policy.Load(), s.Conn()
	l := a.begin(ctx, p, conn)
	l.transport.shared = s
	l.role = func(user, database string) (control.Role, error) { return p.await(ctx, s, user, database) }
	_ = conn.SetDeadline(time.Now().Add(p.Timeout)) // a broken connection fails its first read
	var err error
	if p.isBalancer(conn.RemoteAddr()) {
		var client net.Addr
		if client, err = readProxyHeader(conn); err == nil {
			s.SetRemoteAddr(client)
		}
	}
	if err == nil {
		err = l.run()
	}
	_ = conn.SetDeadline(time.Time{})
	l.transport.shared = nil // TLS keeps the transport for life
	return l.end(err)
}

// await looks a role up without blocking the shared thread.
func (p *policy) await(ctx context.Context, s Shared, user, database string) (control.Role, error) {
	var result struct {
		role control.Role
		err  error
		done atomic.Bool
	}
	asked := time.Now()
	answer := func(role *control.Role) {
		finish := func(role control.Role, err error) {
			result.role, result.err = role, err
			result.done.Store(true)
			s.Wake()
		}
		if role != nil {
			finish(*role, nil)
		} else {
			go func() { finish(p.lookUp(ctx, asked, user, database)) }()
		}
	}
	if p.Ask != nil {
		p.Ask(user, database, answer)
	} else {
		answer(nil)
	}
	if err := s.Await(result.done.Load); err != nil {
		return control.Role{}, err
	}
	return result.role, result.err
}
