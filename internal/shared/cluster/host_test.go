package cluster_test

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"holdfast/internal/shared/cluster"
)

// host is one machine: a disk, perhaps a server, and perhaps an agent.
type host struct {
	overrides cluster.Overrides
	pages     cluster.LSN // the newest change in its tables, if its log has lost that
	torn      string      // what proves that, if anything
	otherLibc bool        // it sorts text otherwise
	slots     int         // its copies of failover slots
	unchecked bool        // it has been a primary, and has not been compared since
	spoilt    bool        // its files are not what its log says

	w      *world
	member cluster.Member
	origin time.Time
	rate   float64

	disk    disk
	backups []disk
	forgot  bool // it has lost data, and has not been trusted since

	adopt        bool
	adopted      uint64 // the timeline of the database that it has taken over
	unstartable  bool   // for a reason other than its data
	unreplayable bool   // it does not start until a rebuild has finished

	distant  bool // its receiver is always seen connected, since a refusal takes so long
	keeps    int  // entries of log, beyond what its quorum lacks; zero for all
	broken   bool // its server does not start, and blames the data
	disowned bool // it has a log, but no database to start
	refused  bool // its requests for log are, until it is rebuilt
	cramped  bool // its disk has no room for a second database
	closed   bool // its standby takes no connections

	server      *server
	orphans     bool // backends of a killed server may still answer
	node        *cluster.Node
	op          uint64 // the latest that the agent has asked for
	expected    uint64 // the epoch of its last OpExpect
	restsUntil  time.Time
	frozen      bool
	testedAt    time.Duration // when the last test of its disk ends
	stalled     bool          // its disk takes no write
	slowBy      time.Duration // how long a test of that disk takes, even while it is stalled
	busy        bool          // see Status.Busy
	sendsAtMost int           // entries at a time, if not the usual
	stolen      int           // see Status.Stolen
	jammedAt    time.Duration // since when its tables' disk has taken no write; zero if it does
	stirring    bool          // its server says that it is getting on with a large record
	unheard     bool          // its server's log reaches no standby, and they do not notice
	backlog     []func()
	delayed     bool    // its replay is slow on purpose
	hurried     int     // how often it was made to catch up all the same
	replayRate  float64 // entries a second; zero for no limit

	// What a proxy may believe, on the world's clock.
	leaseEpoch uint64
	leaseEnd   time.Duration
}

// entrySize makes a log of a few entries long enough to be braked for.
const entrySize = 1 << 20

type disk struct {
	saved cluster.Saved
	store cluster.Record // see embeddedStore
	log   []entry        // empty if there is no database; never changed in place
}

type entry struct {
	epoch uint64
	id    int
}

type server struct {
	instance string
	frozen   bool

	upstream  *host
	following uint64
	streaming bool
	backlog   float64 // entries that it holds and has not replayed

	epoch     uint64 // zero on a standby
	quorum    cluster.Quorum
	acks      map[string]int
	waiting   []commit
	announced bool
	oldest    int // entries before this are gone
	brake     time.Duration
	writeAt   time.Duration // the earliest time for the next commit
}

func (s *server) hasQuorum(length int) bool {
	met := 0
	for _, name := range s.quorum.Standbys {
		if s.acks[name] >= length {
			met++
		}
	}
	return met >= s.quorum.Need
}

func (h *host) clock() time.Time { return h.origin.Add(time.Duration(float64(h.w.now) * h.rate)) }
func (h *host) answers() bool    { return h.server != nil && !h.server.frozen && !h.frozen }

func (h *host) append(epoch uint64) commit {
	c := commit{len(h.disk.log), entry{epoch, h.w.unique()}}
	h.disk.log = append(h.disk.log, c.entry)
	return c
}

func (h *host) position() cluster.Position {
	return cluster.Position{Epoch: h.disk.log[len(h.disk.log)-1].epoch, LSN: cluster.LSN(len(h.disk.log)) * entrySize}
}

// stream behaves as PostgreSQL does: it takes log from whatever runs at the
// upstream's address, and a standby that has diverged acknowledges all the same.
func (h *host) stream() {
	s := h.server
	if s == nil {
		return
	}
	if s.backlog = max(0, s.backlog-h.replayRate*streamInterval.Seconds()); h.replayRate == 0 {
		s.backlog = 0
	}
	if s.upstream == nil {
		return
	}
	source, have := s.upstream, len(h.disk.log)
	if s.streaming = h.w.connected(h, source) && have >= source.oldest(); !s.streaming {
		return
	}
	if source.unheard || h.stalled || h.refused {
		return
	}
	if have <= len(source.disk.log) && source.disk.log[have-1] == h.disk.log[have-1] && h.w.chance(0.7) {
		upTo := min(len(source.disk.log), have+1+h.w.rng.IntN(cmp.Or(source.sendsAtMost, 40)))
		h.disk.log = source.disk.log[:upTo:upTo]
		s.backlog += float64(upTo - have)
	}
	if source.server.epoch == s.following && s.following != 0 {
		source.server.acks[h.member.Name] = len(h.disk.log)
	}
}

func (h *host) startAgent() {
	if h.node != nil {
		return
	}
	w := h.w
	cfg := cluster.Config{Self: h.member, Founders: w.initial, Adopt: h.adopt, Boot: w.rng.Uint64() >> 1, FailureTimeout: w.failureTimeout, Lease: lease}
	node := cluster.NewNode(h.clock(), cfg, h.disk.saved)
	h.node = node
	var repeat func(interval time.Duration, run func())
	repeat = func(interval time.Duration, run func()) {
		if h.node != node {
			return
		}
		if !h.frozen {
			run()
		}
		w.after(interval+w.upTo(interval), func() { repeat(interval, run) })
	}
	repeat(cluster.TickInterval, func() {
		if h.clock().Add(cluster.TickInterval).After(h.restsUntil) {
			h.post(node, (*cluster.Node).Tick)
		}
	})
	repeat(cfg.HeartbeatInterval(), func() { h.observe(node) })
	repeat(time.Second, func() { h.learn(w.record) })
}

func (h *host) learn(r cluster.Record) {
	if h.w.embedded {
		_, r = h.w.embeddedStore(h)
	}
	if h.w.isOld(h) && h.member.Region != h.w.record.Home() { // so that only a message can tell it
		r = h.w.old.record
	}
	if h.w.reachesStore(h) {
		h.post(h.node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Learn(now, r) })
	}
}

func (h *host) observe(node *cluster.Node) {
	if !h.answers() {
		return
	}
	asked := h.clock()
	status := &cluster.Status{
		Flushed: h.position(), Replayed: h.position().LSN - cluster.LSN(h.server.backlog*entrySize),
		Streaming: h.server.streaming || h.distant && h.server.upstream != nil, Delayed: h.delayed && h.server.epoch == 0, Flushing: h.stalled && h.server.epoch != 0, Stirring: h.stirring,
	}
	status.Syncing, status.Busy, status.Stolen = status.Flushing, h.busy, h.stolen
	if h.jammedAt != 0 {
		status.Unwritten = h.w.now - h.jammedAt
	}
	if status.Oldest, status.Senders = cluster.LSN(h.oldest())*entrySize, h.senders(); h.closed && h.server.epoch == 0 {
		status = nil
	}
	h.w.after(1+h.w.upTo(ms), func() {
		h.post(node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Observe(now, asked, status) })
	})
}

// whenThawed runs work now, or once the host runs again, unless that agent has died.
func (h *host) whenThawed(node *cluster.Node, work func()) {
	switch {
	case node == nil || h.node != node:
	case h.frozen:
		h.backlog = append(h.backlog, func() { h.whenThawed(node, work) })
	default:
		work()
	}
}

func (h *host) thaw() {
	backlog := h.backlog
	h.frozen, h.backlog = false, nil
	if h.server != nil {
		h.server.frozen = false
	}
	for _, work := range backlog {
		work()
	}
}

// post does for the node what the agent's loop does.
func (h *host) post(node *cluster.Node, event func(*cluster.Node, time.Time) cluster.Output) {
	h.whenThawed(node, func() {
		w, out := h.w, event(node, h.clock())
		if h.restsUntil = h.clock().Add(node.Rest()); out.Save != nil {
			h.disk.saved = *out.Save
			h.forgot = h.forgot && !out.Save.Trusted
		}
		if h.disk.saved.Leading != 0 {
			h.publish(node.Snapshot())
		}
		if h.server != nil && h.server.epoch != 0 && !h.server.announced {
			w.checkOpening(h, node.Snapshot().Opening)
		}
		if out.Observe {
			h.observe(node)
		}
		for _, note := range out.Notes {
			w.log("%s: %s", h.member.Name, note)
		}
		for _, m := range out.Messages {
			w.deliver(h, m)
		}
		if out.Update != nil {
			w.update(h, *out.Update)
		}
		if out.Op != nil {
			h.op = out.Op.ID
			h.schedule(node, *out.Op, w.delay(30*ms))
		}
		if began := h.clock(); out.TestDisk && (!h.stalled || h.slowBy > 0) && w.now >= h.testedAt {
			h.testedAt = w.now + h.slowBy
			w.after(h.slowBy+w.delay(5*ms), func() {
				h.post(node, func(n *cluster.Node, now time.Time) cluster.Output { return n.DiskWorks(now, began) })
			})
		}
		if out.Probe != nil {
			// A firewall can refuse connections to a primary that is well.
			target := w.host(out.Probe.Name)
			if target.node == nil && target.server == nil || w.lossy && w.cut[[2]*host{h, target}] {
				w.after(ms, func() {
					h.post(node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Refused(now, target.member.Name) })
				})
			}
		}
	})
}

func (h *host) publish(s cluster.Snapshot) {
	left := s.LeaseEnd.Sub(h.clock())
	if !s.Serving || left <= 0 {
		return
	}
	if h.leaseEpoch = s.Record.Epoch; h.server != nil && !h.server.announced {
		h.server.announced = true
		if h.leaseEpoch == h.w.record.Epoch {
			h.w.checkHolds(h)
		}
	}
	h.leaseEnd = max(h.leaseEnd, h.w.now+time.Duration(float64(left)/h.rate))
}

var (
	errBusy    = errors.New("not yet")
	errStopped = errors.New("the server is not running")
)

// schedule models the engine. An op takes effect some time before its result is heard.
func (h *host) schedule(node *cluster.Node, op cluster.Op, wait time.Duration) {
	begun := 0 // how far the op has come
	var attempt func()
	attempt = func() {
		h.whenThawed(node, func() {
			if h.op != op.ID {
				return
			}
			result := h.perform(op, &begun)
			if errors.Is(result.Err, errBusy) {
				h.w.after(10*ms, attempt)
				return
			}
			if h.server != nil {
				result.Instance = h.server.instance
			}
			h.w.after(h.w.delay(2*ms), func() {
				h.post(node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Finished(now, op.ID, result) })
			})
		})
	}
	h.w.after(wait, attempt)
}

func (h *host) perform(op cluster.Op, begun *int) (r cluster.Result) {
	if h.stalled && op.Kind != cluster.OpStop && op.Kind != cluster.OpInspect || h.jammedAt != 0 && (op.Kind == cluster.OpPromote || op.Kind == cluster.OpStart) {
		return cluster.Result{Err: errBusy}
	}
	switch op.Kind {
	case cluster.OpStop, cluster.OpInspect:
		if h.orphans = false; op.Kind == cluster.OpStop {
			h.server = nil
		}
		r.Found.HasData, r.Found.Remains = len(h.disk.log) > 0 && !h.disowned, h.disowned
		if h.server != nil {
			r.Found.Instance, r.Found.Primary = h.server.instance, h.server.epoch != 0
		}
	case cluster.OpInit:
		if len(h.disk.log) > 0 || len(h.w.acknowledged) > 0 {
			h.w.violate("%s creates a second database", h.member.Name)
		}
		h.append(1)
	case cluster.OpSurvey:
		r.Diverged = len(h.disk.log) > 0 && !op.Upstream.History.Contains(h.position()) && h.w.chance(0.8) // an engine need not tell
		if !r.Diverged && h.w.chance(0.5) {
			r.Difference = h.difference()
		}
	case cluster.OpCompare:
		if source := h.w.host(op.Upstream.Name); !h.w.connected(h, source) {
			r.Err = []error{errBusy, errStopped}[h.w.rng.IntN(2)]
		} else if r.Difference = h.difference(); r.Difference == "" {
			h.unchecked = false
		}
	case cluster.OpStart:
		if h.unreplayable {
			return cluster.Result{Err: cluster.SoundLogError{Err: cluster.ErrUnreplayable, System: "system", End: h.position()}}
		}
		if h.broken && h.delayed {
			return cluster.Result{Err: cluster.ErrDelayed}
		}
		if h.broken {
			return cluster.Result{Err: errStopped}
		}
		if h.unstartable {
			return cluster.Result{Err: cluster.ErrNotTheData}
		}
		h.server = &server{instance: strconv.Itoa(h.w.unique())}
	case cluster.OpRebuild:
		r.Err = h.rebuild(op.Upstream, begun)
	default:
		if h.server == nil {
			r.Err = errStopped
		} else if h.server.frozen && op.Kind != cluster.OpBrake {
			r.Err = errBusy
		} else {
			return h.command(op, begun)
		}
	}
	return r
}

func (h *host) rebuild(upstream cluster.Upstream, begun *int) error {
	source := h.w.host(upstream.Name)
	if !source.answers() || source.server.epoch != upstream.Epoch || h.w.cut[[2]*host{h, source}] {
		return errStopped
	}
	if h.cramped && upstream.Keep && !upstream.IfRoom {
		return errStopped
	}
	if *begun++; *begun == 1 {
		h.w.checkDiscard(h, upstream)
		if h.server, h.broken, h.disowned, h.refused = nil, false, false, false; !upstream.Keep || upstream.IfRoom && h.cramped {
			h.disk.log = nil
		}
	}
	if *begun < 20 {
		return errBusy
	}
	h.disk.log, h.unreplayable, h.pages = slices.Clip(source.disk.log), false, 0
	h.unchecked, h.spoilt = false, false
	h.server = &server{instance: strconv.Itoa(h.w.unique())}
	return nil
}

func (h *host) command(op cluster.Op, begun *int) (r cluster.Result) {
	switch s := h.server; op.Kind {
	case cluster.OpSettle:
		if s.epoch != 0 {
			h.w.violate("%s is told to settle a primary", h.member.Name)
		}
		if !op.Patient && h.delayed {
			h.hurried++
		}
		if !h.w.flaws.settleStaysAttached {
			s.upstream, s.streaming = nil, false
		}
		if s.backlog > 0 {
			r.Err = errBusy
		}
		r.Settled = cluster.Settled{Position: h.position(), System: "system", Overrides: h.overrides, Undelayed: h.closed && !h.delayed}
		r.Settled.SortsOtherwise, r.Settled.Slots = h.otherLibc, h.slots
		r.Settled.Adopted = h.adopted == h.position().Epoch
		if r.Settled.Unchecked = h.unchecked; h.pages > h.position().LSN {
			r.Settled.Ahead, r.Settled.Torn = h.pages, h.torn
		}
	case cluster.OpFollow:
		if h.unchecked {
			h.w.violate("%s follows before its files have been compared", h.member.Name)
		}
		s.upstream, s.following = h.w.host(op.Upstream.Name), op.Upstream.Epoch
	case cluster.OpFetch:
		if *begun == 0 {
			s.upstream, s.following = h.w.host(op.Upstream.Name), 0
		}
		if *begun++; h.position().LSN < op.Until && time.Duration(*begun)*10*ms < op.Delay {
			r.Err = errBusy
		}
	case cluster.OpPromote:
		h.overrides, h.unchecked, h.spoilt = op.Overrides, true, h.w.spoils && h.w.chance(0.3)
		s.upstream, s.epoch, s.quorum, s.acks = nil, op.Epoch, op.Quorum, map[string]int{}
		h.disk.log = slices.Clip(h.disk.log)
		h.append(op.Epoch)
		for i, e := range h.disk.log {
			if i == 0 || e.epoch != h.disk.log[i-1].epoch {
				r.History = append(r.History, cluster.Fork{Epoch: e.epoch, Start: cluster.LSN(i) * entrySize})
			}
		}
	case cluster.OpSetQuorum:
		s.quorum, s.brake = op.Quorum, 0
	case cluster.OpExpect:
		if h.expected = op.Epoch; s.upstream != nil && !h.w.flaws.settleStaysAttached {
			h.w.violate("%s renames its spare segments while it streams", h.member.Name)
		}
	case cluster.OpBrake:
		s.quorum, s.brake = op.Quorum, op.Delay
	case cluster.OpBarrier:
		if *begun == 0 {
			*begun = h.append(s.epoch).index + 1
		}
		if !s.hasQuorum(*begun) {
			r.Err = errBusy
		}
	default:
		h.w.violate("unknown op %q", op.Kind)
	}
	return r
}

// Faults.

func (h *host) killServer() {
	if h.server != nil {
		h.server, h.orphans = nil, true
		node := h.node
		h.w.after(h.w.upTo(3*ms), func() { h.post(node, (*cluster.Node).Exited) })
	}
}

func (h *host) killAgent() { h.node = nil }

func (h *host) powerOff() {
	h.node, h.server, h.orphans, h.frozen, h.backlog = nil, nil, false, false, nil
}

func (h *host) backUp() {
	h.backups = append(h.backups, disk{h.disk.saved, h.disk.store, slices.Clip(h.disk.log)})
}

func (h *host) restore(old disk) {
	h.powerOff()
	h.disk, h.forgot = old, true
}

func (h *host) isolate(cut bool) {
	for _, other := range append([]*host{nil}, h.w.hosts...) {
		h.w.cut[[2]*host{h, other}], h.w.cut[[2]*host{other, h}] = cut, cut
	}
}
