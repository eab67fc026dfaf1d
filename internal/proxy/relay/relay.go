// Package relay holds the proxy's rules, free of sockets, clocks and locks.
// Its caller feeds it bytes and events on one goroutine, and carries out what
// it asks of the World.
//
// A session's requests are cut into segments, each of which ends with a
// ReadyForQuery from the backend. Within a segment messages are forwarded
// without waiting, on the assumption that all succeed; PostgreSQL skips the
// rest after an error, and the assumptions are then undone. A transaction
// always ends a segment, so a session has at most one commit in doubt.
//
// The journal is the client's own input, kept from the start of the
// transaction. A replay moves the cursor back and runs the same code, while
// the output is compared with digests instead of being sent.
//
// Where to start reading:
//
//	session.go              input arrives, and step handles one message
//	extended.go, simple.go  the two protocols; commands.go has BEGIN, COMMIT and their like
//	enter.go, pool.go       a statement waits for a primary and a backend; package pool decides which
//	backend.go, replies.go  replies arrive
//	commit.go               from a COMMIT to its acknowledgement
//	output.go, hold.go      replies leave, once they are proven
//	recover.go, abort.go    a backend is lost
//
// A session runs as soon as it is woken, also from within another's step. So after any
// call that can deliver, fail or lose something, it may have another backend or none.
package relay

import (
	"log/slog"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/config"
	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/expiry"
	"holdfast/internal/proxy/relay/feed"
	"holdfast/internal/proxy/relay/fence"
	"holdfast/internal/proxy/relay/forecast"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/proxy/relay/pids"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/relay/reported"
	"holdfast/internal/proxy/relay/rounds"
	"holdfast/internal/proxy/relay/seal"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/relay/signals"
	"holdfast/internal/proxy/relay/switchover"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/relay/tally"
	"holdfast/internal/proxy/relay/timeline"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

const (
	sweepEvery = 10 * time.Millisecond
	watchEvery = time.Millisecond // while someone waits for a replica, or behind another read
)

// Link is a connection.
type Link = outbox.Link

// World does the slow things. No method blocks, and each calls done later, on
// the relay's goroutine.
type World interface {
	// Now reads a monotonic clock.
	Now() time.Duration
	// Clock reads the time of day, which only clients are shown.
	Clock() time.Time
	// Dial logs a backend in, then calls its Connected or DialFailed.
	Dial(b *Backend, node control.Node, who Identity) (cancel func())
	// LookUp gives what the primary says after the call began, or nil if none does in time.
	LookUp(login control.Login, done func(*control.Role))
	// DialFrontier connects to the view's primary, then calls the feed's Connected or Closed.
	DialFrontier(f *Feed, v control.View)
	// DialVoter connects to a node's agent for rounds, then calls the voter's Connected or Closed.
	DialVoter(to *Voter, v control.View, node string)
	// Reach tells whether a node's host answers a connection to its server, within about half a second.
	Reach(node control.Node, done func(reached bool))
	catalog.Agent
	// Analyze gives nil if the analysis has panicked.
	Analyze(a *effects.Analyzer, text []byte, lexing effects.Lexing, done func(*effects.Query))
	// Compute runs work on another thread. It has not finished if it has panicked.
	Compute(work func(), done func(finished bool))
	// ComputeLater is Compute for work that no client waits for. It runs one at a time.
	ComputeLater(work func(), done func())
	Resolve(d control.Doubt, within time.Duration, done func(control.Verdict, error))
	Cancel(b control.Backend, done func(error))
	// Expose calls granted once the whole fleet holds the primary's replies, unless end has
	// come first. If the transaction is not known to be over then, they do until its backend is gone.
	Expose(e control.Exposure, granted func()) (end func(over bool))
	// Reserve asks the primary's agent for a reservation.
	Reserve(r control.Reservation, done func(granted bool))
	// Permit has the primary's agent let an ALTER SYSTEM through.
	Permit(done func())
	// Carry tells whether an ALTER SYSTEM that has run in that epoch is sure to survive a failover.
	Carry(epoch uint64, within time.Duration, done func(carried bool))
	Census(q control.Question, done func(*control.Census, error))
	Signal(signals []control.Signal, done func(error))
	// WaitingForTables counts those of some backends that are known to wait for a table's lock.
	WaitingForTables(node string, pids []uint32, done func(int))
	// LockWaits lists the backends on a node, of any proxy, that are known to wait for a lock.
	LockWaits(node string, done func([]control.LockWait))
	// AwaitSignals waits until each commit in a backend's database that has freed its locks has also signalled the listeners.
	AwaitSignals(b control.Backend, done func(error))
	// Tally asks each standby, and gives the sum of the answers as JSON and what has failed for each.
	Tally(standbys []tally.Standby, request control.TallyRequest, done func(sum string, failures []error))
	// Load asks a node's agent how many backends want its cores.
	Load(node string, request control.LoadRequest, done func(control.Load, error))
	// Report may keep u.
	Report(u control.Usage)
}

// Config is the relay's settings.
type Config = config.Config

// Relay is the state of one proxy.
type Relay struct {
	cfg   Config
	world World
	log   *slog.Logger
	now   time.Duration // never earlier than the arrival of any input seen so far

	view     control.View
	frontier route.Frontier
	feed     feed.Feed
	rounds   rounds.Voters
	reaches  route.Reaches

	sessions  map[control.CancelKey]*Session
	classes   map[login.Key]*class
	databases map[string]*database
	expiring  expiry.Timers[*Session]
	movers    takeover.Movers[*Session]
	numbering pids.Numbering
	signals   signals.Queue[*Session]
	hubs      map[hubKey]*hub
	signOffs  listen.Pace
	reported  reported.Shared
	own       exchange.Statements
	texts     bounded.Texts // names and values of settings

	active    []*Session // those that have work
	spare     []*work
	gated     []waiter // for a primary, a catalog or the end of a pause
	yielded   []waiter // for the next turn
	unsafe    proof.Held[heldReply]
	fences    fence.List[*class]
	notifying []*Backend // those that hold notifications

	exposures    []*openExposure
	visibility   proof.Visibility
	delegates    delegates
	lone         placing.Lone
	few          placing.Few[control.CancelKey]
	zone         route.Zone
	servingSince time.Duration
	resetting    int // calls that reset standbys' counters, under way
	hubNews      bool

	pools
	schemas
	turns
	memory  memory.Budget[*Session]
	seals   seal.Rounds
	cursors cursors.Store
	keeping keeping

	orders      oversight.Standing
	switchover  switchover.Drain
	journals    replay.Ledger
	nextSweep   time.Duration
	rota        deadline.Rota
	nextLookups time.Duration

	tokens  commit.Tokens
	scratch exchange.Scratch
	sets    settings.Scratch
	leaders []*Backend // for one round of followCommits

	cluster *takeover.Cluster

	counters oversight.Counters
	traffic  control.Traffic
	forecast forecast.Forecast
	timeline timeline.Failover
}

// New returns a relay that serves nobody until it has a view.
func New(cfg Config, world World, log *slog.Logger) *Relay {
	r := &Relay{
		cfg: cfg, world: world, log: log,
		sessions:  map[control.CancelKey]*Session{},
		classes:   map[login.Key]*class{},
		databases: map[string]*database{},
		hubs:      map[hubKey]*hub{},
		cluster:   &takeover.Cluster{},
		reported:  reported.Shared{},
		own:       exchange.NewStatements(),
		numbering: pids.New(), tokens: commit.NewTokens(),
	}
	r.feed = feed.New(agents{r}, log)
	r.catalogs = catalog.New(world, catalogKeeper{r}, &r.frontier, log)
	r.applyQuotas()
	return r
}

// tick reads the clock. Every way into the relay, from a socket, a timer or a call's answer, does that first.
func (r *Relay) tick() { r.now = r.world.Now() }

// Reconfigure changes the settings for all work from now on.
func (r *Relay) Reconfigure(cfg Config) {
	r.tick()
	r.cfg = cfg
	r.applyQuotas()
	for _, s := range r.sessions {
		s.followAliases()
	}
	r.openGate() // a pause may have moved with its alias
}

// SetView tells the relay how the cluster stands.
func (r *Relay) SetView(v control.View) {
	r.tick()
	if v.Epoch != r.view.Epoch {
		r.readAllWithheld()
	}
	otherCluster := !r.meetCluster(v.Cluster)
	if otherCluster {
		r.leaveCluster(v.Cluster)
	}
	newEpoch := otherCluster || v.Epoch != r.view.Epoch
	samePrimary := v.Primary == r.view.Primary
	r.view = v
	r.usage.NewView()
	if newEpoch {
		r.enterEpoch(samePrimary)
	}
	r.rounds.Follow(agents{r}, &r.view)
	r.claimPIDs()
	r.openGate()
}

// enterEpoch gives up everything that came from the old primary's history.
func (r *Relay) enterEpoch(samePrimary bool) {
	r.log.Info("new epoch", "epoch", r.view.Epoch, "primary", r.view.Primary)
	r.counters.Epochs++
	r.timeline.NewEpoch(r.now, r.frontier.Heard(), r.counters.Replays)
	r.frontier.NewEpoch()
	r.visibility.NewEpoch(r.view.Primary)
	r.catchup.NewEpoch()
	r.feed.Drop()
	r.catalogs.ForgetGenerations()
	r.changeOver(samePrimary)
	r.seals.NewEpoch()
	r.replays.NewEpoch()
}

// snapshot copies a list that the caller's loop will change.
func snapshot[T any](list []T) []T { return append([]T(nil), list...) }

// serving reports whether a request that has arrived may be sent. A lease that
// is live after the request's arrival proves that no commit had been
// acknowledged elsewhere by then, so the answer cannot be stale, however late,
// unless this host's clock has stood still. Its round rules that out.
func (r *Relay) serving() bool { return r.frontier.Live(r.now) }

// holding reports whether new transactions in a database must wait.
func (r *Relay) holding(db *database) bool { return r.view.Draining || r.isPaused(db) }

func (r *Relay) isPaused(db *database) bool {
	return r.orders.Paused(db.Name(), &r.cfg)
}

// openGate lets everyone who waits for a primary look again.
func (r *Relay) openGate() { wakeAll(&r.gated) }

// Turn ends a round of input. It hands out backends and fires timers, and
// returns how long the relay can do without another call.
func (r *Relay) Turn() time.Duration {
	r.tick()
	if r.now >= r.nextSweep {
		elapsed := r.now - (r.nextSweep - sweepEvery)
		r.nextSweep = r.now + sweepEvery
		r.starvation.Note(elapsed, sweepEvery, r.now)
		r.sweep(elapsed)
	}
	if len(r.withholding) > 0 {
		r.releaseConfirmed() // the lease may have run out, or the backend been given up
	}
	r.endExposures()
	wakeAll(&r.yielded)
	r.tendHubs()
	r.tendReplays()
	r.catchup.Look(&r.frontier, r.now, false)
	r.unblockStacks()
	r.tendDelegates()
	r.schedule()
	r.report()
	r.followCommits() // after the report, which must show the writers as wanting backends
	sleep := min(r.nextSweep-r.now, r.askFrontier(), r.sendRound())
	if r.hubNews || r.delegates.HasNews() || len(r.yielded) > 0 {
		sleep = 0
	}
	if len(r.stacks)+r.catchup.Waiting() > 0 || r.sched.Hungry() || r.view.Draining {
		sleep = min(sleep, watchEvery)
	}
	if r.catchup.Waiting() > 0 {
		sleep = min(sleep, r.frontier.UntilRipe(r.now))
	}
	r.sched.Sleep(sleep)
	return sleep
}

// sweep enforces the deadlines.
func (r *Relay) sweep(elapsed time.Duration) {
	if !r.serving() && r.now > r.frontier.Heard()+r.holdLimit()-time.Second {
		r.abandonSilentPrimary()
	}
	r.weighDelegation(elapsed)
	r.checkSessions(elapsed)
	if r.serving() {
		r.openGate()
	}
	r.tendTimeline()
	r.rounds.Tend(r.now)
	r.tendReach()
	r.fenceLeftovers()
	r.pingHolders()
	r.stopWastedReads()
	r.tendPools()
	r.warmSuccessor()
	r.catalogs.Tend()
	r.wakeRejudging()
	r.liftIdleTimeouts()
	r.refreshClasses()
	r.expiring.Expire(r.now, (*Session).end)
}

// abandonSilentPrimary stops waiting for replies from a primary that has had no
// lease for most of the hold. Idle connections stay, in case it comes back.
func (r *Relay) abandonSilentPrimary() {
	for _, b := range snapshot(r.backends) {
		if b.queue.Len() > 0 {
			b.lose(nil)
		}
	}
}

// Serving reports whether the relay knows a primary whose lease is live.
func (r *Relay) Serving() bool { return r.serving() }

// enrol lists a session that has logged in, or come from another process.
func (r *Relay) enrol(s *Session) { r.sessions[s.key] = s }

// Quit closes the backends and the feed of a relay that has no session left,
// and will be given no more sessions or views.
func (r *Relay) Quit() {
	r.tick()
	for _, b := range snapshot(r.backends) {
		b.retire()
	}
	r.view = control.View{}
	r.feed.Drop()
}
