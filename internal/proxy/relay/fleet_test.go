package relay

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/budget"
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// The fleet's timings are those of separate machines.
const (
	fleetTurn  = 200 * time.Microsecond // what simulation.turn takes
	oneWay     = time.Millisecond       // at least, and a quarter more on average
	commitWait = 4 * time.Millisecond   // at least, and a quarter more on average
	loginTime  = 20 * time.Millisecond
	coldStart  = 10 * time.Millisecond // for a new backend's first request
	hostStall  = 10 * time.Millisecond // on average, twice a second
)

// fleet is real relays and a real keeper on 1+6, under an open load. Time is simulated.
type fleet struct {
	t                              testing.TB
	random                         *rand.Rand
	now                            time.Duration
	total                          int
	oneWay, hostStall, clientStall time.Duration
	keeper                         *budget.Keeper // nil if the shares are fixed
	proxies                        []*fleetProxy
	writes                         float64 // the part of the load; half of them are transactions, unless it is all
	stalled                        map[string]time.Duration
	took                           []time.Duration
}

// fleetProxy is the world of one relay of a fleet.
type fleetProxy struct {
	*simulation
	fleet   *fleet
	name    string
	rate    float64
	nextAt  time.Duration
	shown   control.View
	seq     uint64
	grants  line[budget.Grant]
	reports line[budget.Report]
	remotes []*remote
	free    []*caller
	calling []*caller
	overdue []time.Duration // requests for which no client was free
}

// line delivers messages in order, each no sooner than it is due.
type line[T any] struct{ ring.Queue[inFlight[T]] }

type inFlight[T any] struct {
	due     time.Duration
	message T
}

func (l *line[T]) send(due time.Duration, message T) { *l.Push() = inFlight[T]{due, message} }

func (l *line[T]) deliver(now time.Duration, to func(T)) {
	for l.Len() > 0 && l.Front().due <= now {
		to(l.Pop().message)
	}
}

// remote is a server at the far end of a network.
type remote struct {
	near      pipe
	server    *server
	up, down  line[[]byte]
	busyUntil time.Duration
	used      bool
}

// caller is a client that sends each statement once it has the answer to the last.
type caller struct {
	session *Session
	link    *pipe
	script  [][]byte
	due     time.Duration // when its request should have begun
	sendAt  time.Duration // zero while it waits for an answer
}

// newFleet returns 12 proxies, of which the busiest has three times the load of the idlest.
func newFleet(t testing.TB, seed uint64, total int, writes float64) *fleet {
	return newFleetIn(t, seed, total, writes, 1)
}

// newFleetIn deals them and the nodes into zones. With several, round trips take 8 ms, hosts stall for longer, there is a successor, and a fifth of the clients are another user's.
func newFleetIn(t testing.TB, seed uint64, total int, writes float64, zones int) *fleet {
	f := &fleet{
		t: t, random: rand.New(rand.NewPCG(seed, 3)), now: time.Hour, total: total, oneWay: time.Duration(zones) * oneWay, writes: writes,
		keeper: budget.NewKeeper(total, 0), stalled: map[string]time.Duration{},
	}
	if f.hostStall = hostStall; zones > 1 {
		f.hostStall, f.clientStall = 4*hostStall, 6*hostStall
	}
	f.keeper.Release(total)
	f.keeper.Plan(f.now)
	for i := range 12 {
		p := &fleetProxy{simulation: newSimulation(t, seed+uint64(i), total), fleet: f, name: strconv.Itoa(i)}
		p.addFollowers(5)
		for n := 0; zones > 1 && n < len(p.view.Nodes); n++ {
			p.view.Nodes[n].Zone, p.view.Nodes[n].Successor, p.relay.cfg.Zone = strconv.Itoa(n%zones), n == 1, strconv.Itoa(i%zones)
		}
		p.writeRate, p.quorumDelay, p.standbyDelay, p.answerDelay = 0.3, 4, 4, 2*f.oneWay
		p.relay.world, p.relay.cfg.StackDepth, p.shown = p, 16, p.view
		p.granted(f.keeper.Join(p.name, 0, budget.Report{}))
		for n := range int(4000 * loadOf(i)) {
			user := "u"
			if zones > 1 && n%5 == 0 {
				user = "v"
			}
			s, link := p.connectAs(user)
			p.calling = append(p.calling, &caller{session: s, link: link, due: f.now})
		}
		f.proxies = append(f.proxies, p)
	}
	f.run(time.Second)
	return f
}

func loadOf(proxy int) float64 { return (1 + 2*float64(proxy)/11) / 24 }

// offer sets the fleet's requests a second.
func (f *fleet) offer(rate float64) {
	for i, p := range f.proxies {
		p.rate, p.nextAt = rate*loadOf(i), f.now
	}
}

func (f *fleet) about(least time.Duration) time.Duration {
	return least + time.Duration(f.random.ExpFloat64()*float64(least/4))
}

// fleetOutcome is what happened during one run.
type fleetOutcome struct {
	rate, logins float64 // a second
	p50, p99     time.Duration
	onReplicas   float64 // the part of the reads
}

func (f *fleet) run(d time.Duration) fleetOutcome {
	for _, p := range f.proxies {
		p.relay.counters = oversight.Counters{}
	}
	f.took = f.took[:0]
	for end := f.now + d; f.now < end; {
		f.turn()
	}
	out := fleetOutcome{rate: float64(len(f.took)) / d.Seconds()}
	var reads float64
	for _, p := range f.proxies {
		c := p.relay.counters
		out.logins += float64(c.BackendsOpened) / d.Seconds()
		out.onReplicas, reads = out.onReplicas+float64(c.ReplicaReads), reads+float64(c.ReplicaReads+c.PrimaryReads)
		for _, c := range p.calling { // those who still wait count too
			f.took = append(f.took, f.now-c.due)
		}
	}
	slices.Sort(f.took)
	out.p50, out.p99, out.onReplicas = f.took[len(f.took)/2], f.took[len(f.took)*99/100], out.onReplicas/max(reads, 1)
	return out
}

func (f *fleet) turn() {
	f.now += fleetTurn
	for _, n := range f.proxies[0].view.Nodes {
		if f.random.Float64() < 2*fleetTurn.Seconds() {
			f.stalled[n.Name] = f.now + time.Duration(f.random.ExpFloat64()*float64(f.hostStall))
		}
	}
	held := 0
	for _, p := range f.proxies {
		p.grants.deliver(f.now, p.granted)
		p.noteStalls()
		if f.clientStall > 0 && f.random.Float64() < 3*fleetTurn.Seconds() {
			f.stalled[p.name] = f.now + time.Duration(f.random.ExpFloat64()*float64(f.clientStall))
		}
		if f.now >= f.stalled[p.name] {
			p.call()
		}
		p.remotes = slices.DeleteFunc(p.remotes, p.carry)
		p.turn(1)
		held += len(p.relay.backends)
		p.reports.deliver(f.now, func(r budget.Report) {
			if f.keeper != nil {
				f.keeper.Report(p.name, r)
			}
		})
	}
	if held > f.total {
		f.t.Fatalf("the fleet holds %d backends of %d", held, f.total)
	}
	if f.keeper != nil && f.now%time.Millisecond == 0 {
		for _, g := range f.keeper.Plan(f.now) {
			i, _ := strconv.Atoi(g.Proxy)
			f.proxies[i].grants.send(f.now+f.oneWay, g)
		}
	}
}

func (p *fleetProxy) noteStalls() {
	for _, n := range p.view.Nodes {
		if p.now >= p.fleet.stalled[n.Name] {
			delete(p.stuckAt, n.Name)
		} else if p.stuckAt[n.Name] == 0 {
			p.stuckAt[n.Name] = p.reported
		}
	}
}

func (p *fleetProxy) granted(g budget.Grant) {
	p.seq, p.shown.Share = g.Seq, g.Share
	p.relay.SetView(p.shown)
}

func (p *fleetProxy) Report(u control.Usage) {
	p.reports.send(p.now+p.fleet.oneWay, budget.Report{Seq: p.seq, Bound: max(p.shown.Share, u.Held), Held: u.Held, Wanted: u.Wanted})
}

func (p *fleetProxy) Dial(b *Backend, node control.Node, _ Identity) func() {
	due := p.now + p.fleet.about(loginTime)
	p.tasks = append(p.tasks, func() bool {
		if p.now < due {
			return false
		}
		s, greeting := p.newServer(b, node.Name)
		r := &remote{server: s}
		p.remotes = append(p.remotes, r)
		b.Connected(&r.near, greeting)
		if b.State > pool.Unconfirmed {
			b.Closed()
		}
		return true
	})
	return func() {}
}

// carry moves a connection's bytes, and reports whether it has ended.
func (p *fleetProxy) carry(r *remote) bool {
	f, s := p.fleet, r.server
	if len(r.near.out) > 0 {
		if !r.used {
			r.used, r.busyUntil = true, f.now+coldStart
		}
		r.up.send(f.now+f.about(f.oneWay), r.near.out)
		r.near.out = nil
	}
	r.up.deliver(f.now, func(b []byte) { s.out = append(s.out, b...) })
	for len(s.out) > 0 && f.now >= max(r.busyUntil, f.stalled[s.node]) {
		marked := s.token != ""
		if s.step(); marked && s.token == "" {
			r.busyUntil = f.now + f.about(commitWait)
		}
		if len(s.flushed) > 0 {
			r.down.send(max(f.now, r.busyUntil)+f.about(f.oneWay), s.flushed)
			s.flushed = nil
		}
	}
	r.down.deliver(f.now, s.backend.Receive)
	ended := r.near.aborted || s.dead && r.down.Len() == 0
	if ended {
		s.backend.Closed()
	}
	return ended
}

func queries(texts ...string) (requests [][]byte) {
	for _, text := range texts {
		requests = append(requests, encode(&pgproto3.Query{String: text}))
	}
	return requests
}

var (
	oneRead     = queries(readCount)
	oneWrite    = queries(insertRow)
	transaction = queries("begin", insertRow, readCount, insertRow, "commit")
)

// call starts the requests that are due, and moves the others on.
func (p *fleetProxy) call() {
	f := p.fleet
	for ; p.rate > 0 && p.nextAt <= f.now; p.nextAt += time.Duration(f.random.ExpFloat64() / p.rate * float64(time.Second)) {
		p.overdue = append(p.overdue, p.nextAt)
	}
	for len(p.overdue) > 0 && len(p.free) > 0 {
		c := p.free[0]
		c.due, c.sendAt, c.script = p.overdue[0], f.now, oneRead
		if roll := f.random.Float64(); roll < f.writes/2 || f.writes == 1 {
			c.script = oneWrite
		} else if roll < f.writes {
			c.script = transaction
		}
		p.overdue, p.free, p.calling = p.overdue[1:], p.free[1:], append(p.calling, c)
	}
	p.calling = slices.DeleteFunc(p.calling, func(c *caller) bool {
		for msg := c.link.next(); msg != nil; msg = c.link.next() {
			switch msg[0] {
			case wire.ErrorResponse:
				f.t.Fatalf("a client got %q", msg)
			case wire.ReadyForQuery:
				c.sendAt = f.now + f.about(2*f.oneWay)
			}
		}
		switch {
		case c.sendAt == 0 || f.now < c.sendAt:
		case len(c.script) == 0:
			f.took, p.free = append(f.took, f.now-c.due), append(p.free, c)
			return true
		default:
			request := c.script[0]
			c.sendAt, c.script = 0, c.script[1:]
			c.session.Receive(request)
		}
		return false
	})
}
