package relay

import (
	"errors"
	"slices"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/catchup"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/proxy/relay/usage"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

const (
	dialRetry   = 20 * time.Millisecond
	retireLimit = 2 * time.Second
	lingerLimit = 2 * time.Second
	// unusedLimit is how long a class without sessions keeps its backends. DROP
	// DATABASE waits five seconds for them.
	unusedLimit = 2 * time.Second
)

// offer makes a backend idle, if it has nothing left to do.
func (b *Backend) offer() {
	switch {
	case b.State != pool.Busy || len(b.users) > 0:
	case b.reuse.Tainted() && b.queue.Len() > 0:
		b.desert()
	case b.queue.Len() > 0 || b.cancels > 0:
	case b.reuse.Tainted():
		b.discard()
	case b.status != 'I' || b.standby && !b.replica:
		b.retire()
	case b.replica && !b.standby:
		b.enter(pool.Carried) // it has been promoted, and word of that is on its way
	default:
		if b.enter(pool.Idle); b.reuse.IsApart() {
			b.r.sched.SetApart(&b.Backend)
		}
	}
}

func (b *Backend) enter(state pool.State) {
	r := b.r
	if r.sched.Enter(&b.Backend, state, r.now); state == pool.Gone {
		r.backends = slices.DeleteFunc(r.backends, func(other *Backend) bool { return other == b })
	}
}

// backendsIn lists those in a state that is rare.
func (r *Relay) backendsIn(state pool.State) []*Backend {
	if r.sched.Count(state) == 0 {
		return nil
	}
	return slices.DeleteFunc(snapshot(r.backends), func(b *Backend) bool { return b.State != state })
}

// discard retires a backend that a request has left unfit for others.
func (b *Backend) discard() {
	b.r.sched.Discard(&b.Backend)
	b.retire()
}

// retire hangs up on a backend. The server rolls back whatever is open.
func (b *Backend) retire() {
	if b.State >= pool.Closing {
		return
	}
	b.parting = parting{b.r.now, b.mayHoldLocks()}
	b.enter(pool.Closing)
	b.r.reserve(&b.reserved, 0)
	b.queue, b.seqOwner, b.statements = ring.Queue[expect]{}, nil, map[string]*prepared{}
	switch {
	case b.life.Awaited():
		b.resume()
	case b.link == nil:
		b.cancelDial()
	case !b.replica && b.id.Epoch != b.r.view.Epoch:
		b.abort()
	default:
		b.resume()
		b.link.Write(terminateMessage)
		b.link.CloseWrite()
	}
}

func (b *Backend) abort() {
	if b.link != nil {
		b.link.Abort()
	}
	b.enter(pool.Gone)
}

var terminateMessage = wire.Begin(nil, wire.Terminate)

func (r *Relay) dial(n *pool.Node) {
	c := n.Class.Owner.(*class)
	node, known := r.node(n.Name)
	login, who, ok := r.prepareLogin(c, n.Name)
	if !ok && login.obstacle != "" {
		n.Bar(r.now + dialRetry)
		return
	}
	if !known || !ok {
		n.Rest(r.now + dialRetry)
		return
	}
	b := &Backend{
		r: r, class: c, addr: node.SQLAddr, replica: n.Name != r.view.Primary, status: wire.Idle,
		id:         control.Backend{Node: n.Name, Epoch: r.view.Epoch, Database: c.Database},
		statements: map[string]*prepared{}, login: login,
	}
	b.Owner, r.backends = b, append(r.backends, b)
	r.sched.Add(&b.Backend, n, r.now)
	r.counters.BackendsOpened++
	b.cancelDial = r.world.Dial(b, node, who)
}

// DialFailed says that the backend could not be opened.
func (b *Backend) DialFailed(err error) {
	r, c := b.r, b.class
	r.now = r.world.Now()
	current := b.State == pool.Dialing
	if b.enter(pool.Gone); !current {
		return
	}
	if c.failedAt == 0 || r.now > c.failedAt+time.Second {
		r.log.Warn("cannot open a backend", "node", b.id.Node, "user", c.User, "database", c.Database, "error", err)
	}
	if c.failedAt = r.now; b.replica {
		b.Node.Rest(r.now + 10*dialRetry)
		return
	}
	c.primaryFailedAt = r.now
	b.Node.Rest(r.now + dialRetry)
	if refusal := (*wire.Error)(nil); errors.As(err, &refusal) {
		b.Node.Bar(r.now + dialRetry)
		if refusal.Code == failure.CodeTooMany {
			r.askForRoom(c, refusal)
		}
		b.refused(refusal)
	}
}

// pools is the relay's side of its backends.
type pools struct {
	sched       pool.Scheduler
	backends    []*Backend // all that count against the share
	withholding []*Backend // whose input waits for a round
	stacks      []*Backend // that have had several users
	catchup     catchup.Reads[staleRead]
	unshown     []waiter // for the primary to show what they have seen
	readers     custom.Readers
	lingering   []lingering

	pinned     int
	logLag     route.LogLag
	usage      usage.Reports
	warmedAt   time.Duration
	starvation deadline.Starvation
}

// lingering is a client connection that has been sent its last message.
type lingering struct {
	client outbox.Client
	since  time.Duration
}

// tendPools closes what can no longer be used.
func (r *Relay) tendPools() {
	for i := len(r.backends) - 1; i >= 0; i-- {
		b := r.backends[i]
		c, age := b.class, r.now-b.Since
		switch {
		case b.State == pool.Closing && age > retireLimit:
			b.abort()
		case b.State == pool.Carried && age > carryLimit, b.State == pool.Idle && (c.unused(r.now) || r.isPaused(c.db)):
			b.retire()
		}
	}
	for key, c := range r.classes {
		if c.unused(r.now) && c.Primary.Open()+c.Replicas.Open() == 0 {
			r.forgetClass(key, c)
		}
	}
	for len(r.lingering) > 0 && r.now-r.lingering[0].since > lingerLimit {
		r.lingering[0].client.Close()
		r.lingering = r.lingering[1:]
	}
}

func (c *class) unused(now time.Duration) bool { return c.sessions == 0 && now-c.emptyAt > unusedLimit }
