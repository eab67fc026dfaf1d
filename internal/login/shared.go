package login

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/control"
)

// lookupSpacing is the least time between two rounds of lookups. A round costs
// the proxy, the agent and the primary more than the rest of a login does, so
// in a storm many logins share one. A login that comes alone does not wait.
const lookupSpacing = 2 * time.Millisecond

// Shared is a connection whose login shares a thread with other work, and so
// may block only in the connection's own methods. A netloop.Dialogue is one.
type Shared interface {
	Conn() net.Conn
	// Aside runs f where it may block and compute.
	Aside(f func())
	// Await waits until ready is true or the connection's deadline has passed.
	Await(ready func() bool) error
	// Wake has Await check again. Any goroutine may call it.
	Wake()
}

// AcceptShared is Accept for a Shared connection. ctx bounds only the lookups of roles.
func (a *Acceptor) AcceptShared(ctx context.Context, s Shared) (*Client, error) {
	p, conn := a.policy.Load(), s.Conn()
	l := a.begin(p, conn)
	l.aside = s.Aside
	l.role = func(user, database string) (control.Role, error) {
		k := a.lookups.join(ctx, question{p, user, database}, s)
		if err := s.Await(k.done.Load); err != nil {
			return control.Role{}, err
		}
		return k.role, k.err
	}
	_ = conn.SetDeadline(time.Now().Add(p.Timeout)) // a broken connection fails its first read
	err := l.run()
	_ = conn.SetDeadline(time.Time{})
	return l.end(err)
}

// lookups lets logins of one user share the lookup of the role. Each gets the
// result of one that began after it asked, so nothing is ever cached.
type lookups struct {
	mu      sync.Mutex
	pending map[question]*lookup // those that have not begun
	round   time.Time            // when the latest round begins, or began
}

type question struct {
	policy         *policy
	user, database string
}

type lookup struct {
	waiting []Shared
	done    atomic.Bool // role and err are set
	role    control.Role
	err     error
}

// join returns a lookup that has yet to begin. It wakes s when that is done.
func (q *lookups) join(ctx context.Context, who question, s Shared) *lookup {
	q.mu.Lock()
	defer q.mu.Unlock()
	k := q.pending[who]
	if k == nil {
		if now := time.Now(); now.Sub(q.round) >= lookupSpacing {
			q.round = now
		} else if now.After(q.round) && len(q.pending) == 0 {
			q.round = q.round.Add(lookupSpacing)
		}
		k = &lookup{}
		q.pending[who] = k
		go q.run(ctx, who, k, q.round)
	}
	k.waiting = append(k.waiting, s)
	return k
}

func (q *lookups) run(ctx context.Context, who question, k *lookup, at time.Time) {
	time.Sleep(time.Until(at))
	q.mu.Lock()
	delete(q.pending, who)
	q.mu.Unlock()
	k.role, k.err = who.policy.lookUp(ctx, who.user, who.database)
	k.done.Store(true)
	for _, s := range k.waiting {
		s.Wake()
	}
}
