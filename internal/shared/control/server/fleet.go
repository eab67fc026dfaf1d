package server

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"holdfast/internal/agent/budget"
	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/rawio"
	"holdfast/internal/shared/wait"
)

const (
	planInterval = 10 * time.Millisecond
	// coldStartWait is how long a keeper waits for claims if it has never heard
	// of a share, as after a restart of everything. Live proxies redial sooner.
	coldStartWait = 300 * time.Millisecond
	// sweepTimeout bounds the wait for a lost proxy's backends to end.
	sweepTimeout = 10 * time.Second
	// maxQueuedCancels bounds what a frozen proxy can make an agent keep.
	maxQueuedCancels = 4096
)

// fleet is the proxies that are linked to this agent. On the primary it also keeps the budget.
type fleet struct {
	server *Server
	door   *door
	origin time.Time
	due    chan struct{} // a tick is
	polls  sync.Map      // what takes the answers to each open one, by ID

	mu        sync.Mutex
	state     State
	budget    int
	members   map[string]*member
	swept     map[process]time.Time // lost proxies' backends, and when they were ended
	silent    map[string]time.Time  // by name, the proxies that were given up with their links open, and have not been back
	parted    map[string]time.Time  // by name, when the links of others ended
	drain     uint64                // numbers the present drain, so that a late answer to an earlier one does not count
	sawShare  bool                  // some proxy has claimed one
	closed    bool
	keeper    *budget.Keeper // nil unless this node is the primary
	keptSince time.Time
	// cancelsMoved wakes those who wait for proxies to act on a cancel.
	cancelsMoved *sync.Cond
	keptCancels  []keptCancel
	traffic      control.Traffic  // that the proxies have reported since it was last taken
	habit        commitmode.Habit // the keeper's own, or else the last that a proxy has passed on

	unlinkedAt time.Time // when a link last ended; under mu

	rosterFile string
	inherited  roster // those of the last agent that have yet to call; under mu
}

// member is one life of one proxy. Its fields are guarded by fleet.mu.
type member struct {
	id, name, zone, addr string
	present              context.Context // ends when it is given up for lost
	lose                 context.CancelFunc
	conn                 net.Conn      // nil between links
	trip                 time.Duration // of the latest link
	wake                 chan struct{}
	deadline             time.Time // by which it must be heard again
	last                 control.Report
	heard                time.Time // when that came, if on this link
	backends             []control.Backend
	databases            []string // see Report.Databases
	replaced             bool     // its successor is telling every agent that it is dead

	joined    bool // with the keeper
	grant     budget.Grant
	cancels   []control.Cancel
	cancelled uint64 // see Update.Cancelled
	polls     []control.Poll
	catalog   bool
	updated   time.Time
}

func newFleet(s *Server, total int) *fleet {
	f := &fleet{server: s, origin: time.Now(), budget: total, due: make(chan struct{}, 1), members: map[string]*member{}, swept: map[process]time.Time{}, silent: map[string]time.Time{}, parted: map[string]time.Time{}}
	f.cancelsMoved = sync.NewCond(&f.mu)
	f.door = newDoor(f)
	f.offerPolls()
	return f
}

func (f *fleet) run(ctx context.Context) {
	go f.door.run(ctx)
	timer := time.NewTimer(planInterval)
	defer timer.Stop()
	rest := planInterval
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-f.due:
			rest = 0
			timer.Reset(0)
		case <-timer.C:
			rest = f.tick(ctx, time.Since(last)-rest)
			timer.Reset(rest)
		case <-ctx.Done():
			f.mu.Lock()
			defer f.mu.Unlock()
			f.closed = true
			for _, m := range f.members {
				m.lose()
			}
			return
		}
	}
}

// tick returns the time to the next. Each report is planned for as it comes, so an idle fleet needs few.
func (f *fleet) tick(ctx context.Context, late time.Duration) (rest time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, rest := time.Now(), control.Heartbeat*3/4
	for _, m := range f.members {
		// Only the lateness counts. A standby's agent sleeps long, and would else give a proxy up well after the primary's.
		if late > control.Heartbeat {
			m.deadline = m.deadline.Add(late) // it was we who were away
		}
		if m.present.Err() == nil && now.After(m.deadline) {
			f.lose(ctx, m)
		}
		if m.present.Err() == nil {
			rest = min(rest, m.deadline.Sub(now))
		}
		if f.keeper != nil && (m.last.Busy > 0 || m.last.Wanted > m.grant.Share || !f.sawShare) {
			rest = 0
		}
	}
	f.plan()
	return max(rest, planInterval)
}

// lose gives a proxy up. The caller holds f.mu.
func (f *fleet) lose(ctx context.Context, m *member) {
	m.lose()
	f.noteSwept(m.backends, time.Now())
	margin := control.SweepMargin
	if m.replaced {
		margin = 0
	} else if m.conn != nil {
		f.silent[m.name] = time.Now()
	}
	go f.sweep(ctx, m, m.backends, margin)
}

// process identifies a backend on this node, whatever its epoch.
type process struct {
	pid     uint32
	started int64
}

// noteSwept remembers the backends for longer than a proxy waits for a verdict. The caller holds f.mu.
func (f *fleet) noteSwept(backends []control.Backend, now time.Time) {
	maps.DeleteFunc(f.swept, func(_ process, at time.Time) bool { return now.Sub(at) > time.Minute })
	for _, b := range backends {
		f.swept[process{b.PID, b.Started}] = now
	}
}

func (f *fleet) hasSwept(b control.Backend) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, swept := f.swept[process{b.PID, b.Started}]
	return swept
}

// sweep ends a lost proxy's backends on this node, which frees their locks, and
// then returns its share. The other agents do the same at about the same time.
func (f *fleet) sweep(ctx context.Context, m *member, backends []control.Backend, margin time.Duration) {
	f.server.log.Info("proxy gone", "proxy", m.name, "backends_here", len(backends))
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	var fences sync.WaitGroup
	for _, b := range backends {
		fences.Go(func() {
			if err := f.server.db.Fence(ctx, b); err != nil {
				f.server.log.Debug("cannot end a lost proxy's backend", "proxy", m.name, "pid", b.PID, "error", err)
			}
		})
	}
	_ = wait.Sleep(ctx, margin) // the agent is stopping
	fences.Wait()

	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.members, m.id)
	if m.joined {
		f.keeper.Leave(m.id)
	} else if f.keeper != nil {
		f.keeper.Release(m.last.Bound)
	}
	f.plan()
}

// plan lets the keeper move shares. The caller holds f.mu.
func (f *fleet) plan() {
	if f.keeper == nil {
		return
	}
	// What nobody has claimed by now has lapsed, and has been swept.
	kept := time.Since(f.keptSince)
	if kept > control.SilenceLimit+control.SweepMargin || !f.sawShare && kept > coldStartWait {
		f.keeper.Release(f.budget)
	}
	for _, grant := range f.keeper.Plan(time.Since(f.origin)) {
		m := f.members[grant.Proxy]
		m.grant = grant
		wait.Nudge(m.wake)
	}
}

func (f *fleet) setState(state State) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if state.Epoch != f.state.Epoch || state.Primary != f.state.Primary {
		f.keeper = nil
		if state.Primary == f.server.node && state.Epoch > 0 {
			f.keeper, f.keptSince = budget.NewKeeper(f.budget, uint64(time.Now().UnixNano())), time.Now()
		}
		for _, m := range f.members {
			m.joined, m.grant = false, budget.Grant{}
		}
	}
	if !state.Draining {
		f.drain = 0
	} else if f.drain == 0 {
		f.drain = uint64(time.Now().UnixNano())
	}
	f.state = state
	for _, m := range f.members {
		wait.Nudge(m.wake)
	}
	f.plan()
}

func (f *fleet) setBudget(total int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.budget = total; f.keeper != nil {
		f.keeper.SetTotal(total)
	}
}

func (f *fleet) serveLink(w http.ResponseWriter, r *http.Request) {
	conn, err := control.AcceptStream(w)
	if err != nil {
		return
	}
	defer control.HangUp(conn)
	f.succeed(r.FormValue("replaces"))
	m, wake := f.attach(r.FormValue("id"), r.FormValue("name"), r.FormValue("zone"), conn)
	if m == nil {
		return
	}
	defer f.detach(m, conn)
	ctx, cancel := context.WithCancel(m.present)
	defer cancel()
	context.AfterFunc(ctx, func() { control.HangUp(conn) })

	var badge control.Badge
	for in, first := json.NewDecoder(conn), true; ; first = false {
		var r control.Report
		if in.Decode(&r) != nil {
			return
		}
		if f.hear(m, conn, r); first || r.Badge != badge {
			badge = r.Badge
			f.door.greet()
		}
		if first {
			go f.sendUpdates(ctx, m, conn, wake)
		}
	}
}

// succeed follows the word of a proxy's worker that the one before it is dead. The new one needs its share at once.
func (f *fleet) succeed(id string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if m := f.members[id]; m != nil {
		m.deadline, m.replaced = time.Time{}, true
		wait.Nudge(f.due)
	}
}

// attach makes conn the proxy's link. It returns nil while an earlier life of
// the proxy is being swept.
func (f *fleet) attach(id, name, zone string, conn net.Conn) (*member, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.member(id)
	if f.closed || m.present.Err() != nil {
		return nil, nil
	}
	if m.conn != nil {
		control.HangUp(m.conn)
	}
	delete(f.silent, name)
	m.name, m.zone, m.trip = name, zone, rawio.RoundTrip(conn)
	m.addr, m.conn, m.wake, m.heard = conn.RemoteAddr().String(), conn, make(chan struct{}, 1), time.Time{}
	wait.Nudge(m.wake)
	return m, m.wake
}

// member finds or adds a proxy. The caller holds f.mu.
func (f *fleet) member(id string) *member {
	m := f.members[id]
	if m == nil {
		m = &member{id: id, deadline: time.Now().Add(control.SilenceLimit)}
		m.present, m.lose = context.WithCancel(context.Background())
		f.members[id] = m
	}
	return m
}

// presence returns a context that ends when the proxy is given up for lost.
func (f *fleet) presence(id string) context.Context {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.member(id).present
}

func (f *fleet) detach(m *member, conn net.Conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if m.conn != conn {
		return
	}
	m.conn, f.unlinkedAt = nil, time.Now()
	maps.DeleteFunc(f.parted, func(_ string, at time.Time) bool { return time.Since(at) > relinkPatience })
	f.parted[m.name] = f.unlinkedAt
	if soon := time.Now().Add(control.RedialLimit); soon.Before(m.deadline) {
		m.deadline = soon
	}
}

func (f *fleet) hear(m *member, conn net.Conn, r control.Report) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if m.conn != conn || m.present.Err() != nil {
		return
	}
	if m.last.Seq != 0 && r.Seq != 0 { // both were meant for a keeper
		f.traffic.Add(m.last.Traffic, r.Traffic)
	}
	if r.Cancelled != m.last.Cancelled {
		f.cancelsMoved.Broadcast()
	}
	m.last, m.deadline, f.sawShare = r, time.Now().Add(control.SilenceLimit), f.sawShare || r.Claim > 0
	first := m.heard.IsZero()
	if m.heard = time.Now(); first {
		f.passKeptCancels(m)
	}
	if f.keeper == nil && r.Claim > 0 { // one that has never had a share has heard from no keeper
		f.habit = r.Habit
	}
	if r.Backends != nil {
		m.backends, m.databases = *r.Backends, *cmp.Or(r.Databases, new([]string))
	}
	if time.Since(m.updated) >= control.Heartbeat/2 {
		wait.Nudge(m.wake)
	}
	// A proxy that knows this epoch takes no more grants from an earlier keeper.
	if f.keeper == nil || r.Epoch != f.state.Epoch {
		return
	}
	if t := f.server.term.Load(); t != nil && t.epoch == r.Epoch {
		t.gate.hear(m.id, 0, m.heard)
	}
	said := budget.Report{Seq: r.Seq, Bound: r.Bound, Held: r.Held, Wanted: r.Wanted, Peak: r.Peak}
	if m.joined {
		f.keeper.Report(m.id, said)
	} else {
		m.joined, m.grant = true, f.keeper.Join(m.id, r.Claim, said)
		wait.Nudge(m.wake)
	}
	f.plan()
}

func (f *fleet) sendUpdates(ctx context.Context, m *member, conn net.Conn, wake <-chan struct{}) {
	for out := json.NewEncoder(conn); ; {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		f.mu.Lock()
		u := control.Update{
			Node: f.server.node, Epoch: f.state.Epoch, Primary: f.state.Primary, Nodes: f.state.Nodes, Drain: f.drainOf(m),
			Echo: m.last.Clock, Cancels: m.cancels, Cancelled: m.cancelled, Catalog: m.catalog, Seq: m.grant.Seq, Share: m.grant.Share,
			Polls: m.polls, Habit: f.habit, Cluster: f.state.Cluster, Trial: f.state.Trial, Known: f.state.Known,
			Takeover: f.state.Takeover.Of(f.state.Epoch),
		}
		m.cancels, m.polls, m.catalog, m.updated = nil, nil, false, time.Now()
		f.mu.Unlock()
		if out.Encode(u) != nil {
			control.HangUp(conn)
			return
		}
	}
}

// tell changes what each linked proxy is sent next, and has it sent.
func (f *fleet) tell(change func(*member)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if m.conn != nil {
			change(m)
			wait.Nudge(m.wake)
		}
	}
}

func (f *fleet) announceCatalog() { f.tell(func(m *member) { m.catalog = true }) }

func (f *fleet) takeTraffic() (t control.Traffic) {
	f.mu.Lock()
	defer f.mu.Unlock()
	t, f.traffic = f.traffic, control.Traffic{}
	return t
}

func (f *fleet) lastHabit() commitmode.Habit {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.habit
}

func (f *fleet) setHabit(h commitmode.Habit) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.habit = h
}

// drainOf is zero for a proxy that is not asked yet. The caller holds f.mu.
func (f *fleet) drainOf(m *member) uint64 {
	if m.trip < f.state.DrainBeyond {
		return 0
	}
	return f.drain
}

func (f *fleet) drained() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	// A proxy that has backends from before this agent's start counts until it has reported, or been given up.
	if len(f.inherited) > 0 {
		return false
	}
	for _, m := range f.members {
		awaited := m.heard.IsZero() && len(m.backends) > 0 && m.present.Err() == nil
		if (m.conn != nil || awaited) && f.drainOf(m) != 0 && m.last.Drained != f.drain {
			return false
		}
	}
	return f.drain != 0
}

func (f *fleet) describe() (total int, proxies []control.ProxyStatus) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if m.conn != nil {
			proxies = append(proxies, control.ProxyStatus{Name: m.name, Zone: m.zone, Addr: m.addr, Share: m.last.Claim, Held: m.last.Held, Wanted: m.last.Wanted, Busy: m.last.Busy})
		}
	}
	slices.SortFunc(proxies, func(a, b control.ProxyStatus) int {
		return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Addr, b.Addr))
	})
	return f.budget, proxies
}
