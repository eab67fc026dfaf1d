package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/catchup"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/fence"
	"holdfast/internal/proxy/relay/lifecycle"
	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/proxy/relay/usage"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// offer makes a backend idle, if it has nothing left to do.
func (b *Backend) offer() {
	if b.State != pool.Busy || len(b.users) > 0 {
		return
	}
	b.change(lifecycle.Left{Tainted: b.reuse.Tainted(), Owes: b.queue.Len() > 0, Cancelled: b.cancels > 0, Status: b.status, Replica: b.replica, Standby: b.reported.Standby()}.Next())
}

// change carries a step out.
func (b *Backend) change(step lifecycle.Step) {
	switch step {
	case lifecycle.BeIdle:
		if b.enter(pool.Idle); b.reuse.IsApart() {
			b.r.sched.SetApart(&b.Backend)
		}
	case lifecycle.Carry:
		b.enter(pool.Carried)
	case lifecycle.Desert:
		b.desert()
	case lifecycle.Discard:
		b.discard()
	case lifecycle.Retire:
		b.retire()
	case lifecycle.Abort:
		b.abort()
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
	b.parting = fence.HangUp(b.r.now, b.mayHoldLocks())
	b.enter(pool.Closing)
	b.r.reserve(&b.reserved, 0)
	b.queue = ring.Queue[expect]{}
	b.sequences.Disown()
	b.statements.Drop()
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
	node, known := r.view.Node(n.Name)
	login, who, ok := r.prepareLogin(c, n.Name)
	if !ok && login.Obstacle() != "" {
		n.Bar(r.now + lifecycle.DialRetry)
		return
	}
	if !known || !ok {
		n.Rest(r.now + lifecycle.DialRetry)
		return
	}
	b := &Backend{
		r: r, class: c, addr: node.SQLAddr, replica: n.Name != r.view.Primary, status: wire.Idle,
		id:    control.Backend{Node: n.Name, Epoch: r.view.Epoch, Database: c.Database},
		login: login,
	}
	b.Owner, r.backends = b, append(r.backends, b)
	r.sched.Add(&b.Backend, n, r.now)
	r.counters.BackendsOpened++
	b.cancelDial = r.world.Dial(b, node, who)
}

// DialFailed says that the backend could not be opened.
func (b *Backend) DialFailed(err error) {
	r, c := b.r, b.class
	r.tick()
	current := b.State == pool.Dialing
	if b.enter(pool.Gone); !current {
		return
	}
	isNews, refusal := c.dials.Failed(b.Node, b.replica, err, r.now)
	if isNews {
		r.log.Warn("cannot open a backend", "node", b.id.Node, "user", c.User, "database", c.Database, "error", err)
	}
	if refusal != nil {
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
	lingering   lifecycle.Lingering

	pinned     int
	logLag     route.LogLag
	usage      usage.Reports
	warmedAt   time.Duration
	starvation deadline.Starvation
}

// tendPools closes what can no longer be used.
func (r *Relay) tendPools() {
	for i := len(r.backends) - 1; i >= 0; i-- {
		b := r.backends[i]
		b.change(lifecycle.Aged(&b.Backend, lifecycle.Unused(b.class.sessions, b.class.emptyAt, r.now) || r.isPaused(b.class.db), r.now))
	}
	for key, c := range r.classes {
		if lifecycle.Unused(c.sessions, c.emptyAt, r.now) && c.Primary.Open()+c.Replicas.Open() == 0 {
			r.forgetClass(key, c)
		}
	}
	r.lingering.Tend(r.now)
}

// shareIsolation makes the backend's default isolation level the one by which its class's requests are routed.
// A standby's configuration may give another, which does not count.
func (b *Backend) shareIsolation() {
	if c := b.class; !b.replica {
		c.snapshotDefault = b.snapshotDefault
	}
}
