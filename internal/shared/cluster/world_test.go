package cluster_test

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holdfast/internal/shared/cluster"
)

const (
	ms             = time.Millisecond
	failureTimeout = time.Second
	stallTimeout   = 3 * failureTimeout
	streamInterval = 10 * ms
	lease          = 300 * ms
)

// world runs real Nodes over a model of hosts, servers, the network and the
// store, on one simulated clock, and checks the promises as it goes.
type world struct {
	rng     *rand.Rand
	now     time.Duration
	queue   timeline
	serial  int
	hosts   []*host
	initial []cluster.Member
	flaws   flaws

	failureTimeout time.Duration // of the agents that start from now on

	cut      map[[2]*host]bool // from, to
	lossy    bool              // messages are also lost, repeated and held up at random
	record   cluster.Record
	writeGap time.Duration // the least between commits
	noStore  bool
	embedded bool // see embeddedStore

	old          *oldHome // after a takeover
	linkDown     bool     // between the regions
	editsRegions bool     // so the files are no guide to them

	opening      map[uint64]announcement // by epoch
	acknowledged []commit
	guarded      bool // see checkDiscard
	spoils       bool // some primaries crash with files that their logs do not account for
	trace        []string
	violation    error
}

// flaws break what the rules assume, to show that the checks can fail.
type flaws struct {
	settleStaysAttached bool
	drift               float64 // of each clock's rate, either way
}

type commit struct {
	index int // in the log
	entry entry
}

// announcement is the first word to proxies of an epoch that has yet to open.
type announcement struct {
	by     *host
	serial int
}

type scheduled struct {
	at     time.Duration
	serial int
	run    func()
}

type timeline []scheduled

func (t timeline) Len() int      { return len(t) }
func (t timeline) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t timeline) Less(i, j int) bool {
	return t[i].at < t[j].at || t[i].at == t[j].at && t[i].serial < t[j].serial
}
func (t *timeline) Push(x any) { *t = append(*t, x.(scheduled)) }
func (t *timeline) Pop() any {
	last := (*t)[len(*t)-1]
	*t = (*t)[:len(*t)-1]
	return last
}

func newWorld(seed uint64, size int, flaws flaws) *world {
	return newWorldIn(seed, make([]string, size), flaws)
}

// newWorldIn has a host for each entry of regions.
func newWorldIn(seed uint64, regions []string, flaws flaws) *world {
	w := &world{rng: rand.New(rand.NewPCG(seed, 0)), cut: map[[2]*host]bool{}, opening: map[uint64]announcement{}, flaws: flaws, failureTimeout: failureTimeout}
	for _, region := range regions {
		h := w.addHost()
		h.member.Region = region
		w.initial = append(w.initial, h.member)
	}
	for _, h := range w.hosts {
		h.startAgent()
	}
	w.every(streamInterval, w.replicate)
	return w
}

func (w *world) addHost() *host {
	name := fmt.Sprintf("db%d", len(w.hosts)+1)
	h := &host{w: w, member: cluster.Member{Name: name, SQLAddr: name, AgentAddr: name}}
	if len(w.initial) > 0 {
		h.member.Region = w.initial[len(w.hosts)%len(w.initial)].Region
	}
	h.forgot = true // until it is first trusted, nothing tells it from a node that has lost its disk
	h.origin = time.Unix(w.rng.Int64N(1e9), 0)
	h.rate = 1 + max(0.02, w.flaws.drift)*(2*w.rng.Float64()-1)
	w.hosts = append(w.hosts, h)
	return h
}

func (w *world) host(name string) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.member.Name == name })]
}

func (w *world) unique() int {
	w.serial++
	return w.serial
}

func (w *world) after(d time.Duration, run func()) {
	heap.Push(&w.queue, scheduled{w.now + d, w.unique(), run})
}

func (w *world) every(d time.Duration, run func()) {
	w.after(d, func() {
		run()
		w.every(d, run)
	})
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d))) }
func (w *world) chance(p float64) bool              { return w.rng.Float64() < p }

// delay is usually short, and on a lossy network now and then very long.
func (w *world) delay(usual time.Duration) time.Duration {
	if w.lossy && w.chance(0.03) {
		return w.upTo(2 * failureTimeout)
	}
	return 1 + w.upTo(usual)
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.violation == nil; {
		if w.queue[0].at > end {
			w.now = end
			return
		}
		next := heap.Pop(&w.queue).(scheduled)
		w.now = next.at
		next.run()
	}
}

// runUntil reports whether the condition came true in time.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.now < end && w.violation == nil && !done(); {
		w.run(5 * ms)
	}
	return done()
}

func (w *world) log(format string, args ...any) {
	w.trace = append(w.trace, fmt.Sprintf("%8.3f ", w.now.Seconds())+fmt.Sprintf(format, args...))
}

func (w *world) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf(format, args...)
	}
}

func (w *world) story() string { return strings.Join(w.trace, "\n") }

func (w *world) deliver(from *host, m cluster.Message) {
	to, copies := w.host(m.To), 1
	if w.lossy && w.chance(0.1) {
		copies = 2 * w.rng.IntN(2)
	}
	for ; copies > 0 && !w.cut[[2]*host{from, to}]; copies-- {
		w.after(w.delay(2*ms)+distance(from.member.Region, to.member.Region), func() {
			to.post(to.node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Receive(now, m) })
		})
	}
}

var errStore = errors.New("the store did not answer")

// update may be applied long after its sender has given up on it.
func (w *world) update(h *host, u cluster.Update) {
	node, answered := h.node, false
	answer := func(r cluster.Record, err error) {
		if !answered {
			answered = true
			h.post(node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Updated(now, u.ID, r, err) })
		}
	}
	w.after(500*ms, func() { answer(cluster.Record{}, errStore) })
	if w.isOld(h) && (w.linkDown || w.chance(0.5)) { // an agent's store may hear of it before its rules do
		w.updateOld(h, u.Change, answer)
		return
	}
	if !w.reachesStore(h) {
		return
	}
	way := distance(h.member.Region, w.record.Home())
	w.after(w.delay(5*ms)+way, func() {
		record, ok := cluster.Record{}, true
		if w.embedded {
			record, ok = w.changeEmbedded(h, u.Change)
		} else {
			w.change(u.Change)
			record = w.record
		}
		if ok {
			w.after(w.delay(2*ms)+way, func() { answer(record, nil) })
		}
	})
}

func (w *world) reachesStore(h *host) bool {
	return !w.noStore && !w.cut[[2]*host{h, nil}] && w.reachesHome(h)
}

func (w *world) change(change cluster.Change) {
	next, changed := w.record.Apply(change)
	if !changed {
		return
	}
	if next.Claimed < w.record.Claimed || next.Epoch < w.record.Epoch {
		w.violate("the record went back from %+v to %+v", w.record, next)
	}
	home := w.record.Home()
	if w.record = next; !w.editsRegions {
		w.checkHome()
	}
	for _, h := range w.hosts {
		w.after(w.delay(3*ms)+distance(h.member.Region, home), func() { h.learn(next) })
	}
}

func (w *world) connected(a, b *host) bool {
	return !w.cut[[2]*host{a, b}] && !w.cut[[2]*host{b, a}] && a.answers() && b.answers()
}

// replicate moves log to standbys, acknowledges what has met its quorum, and
// lets clients write to every server that has ever been announced as primary.
func (w *world) replicate() {
	for _, h := range w.hosts {
		h.stream()
	}
	for _, h := range w.hosts {
		s := h.server
		if !h.answers() || s.epoch == 0 {
			continue
		}
		for len(s.waiting) > 0 && s.hasQuorum(s.waiting[0].index+1) {
			if w.isLeftBehind(s.epoch) { // the takeover has given these up
				s.waiting = s.waiting[1:]
				continue
			}
			w.checkAnnounced(s.waiting[0])
			w.acknowledged, s.waiting = append(w.acknowledged, s.waiting[0]), s.waiting[1:]
		}
		if s.announced && !h.stalled && w.now >= s.writeAt && w.chance(0.4) {
			s.waiting, s.writeAt = append(s.waiting, h.append(s.epoch)), w.now+max(s.brake, w.writeGap)
		}
	}
	for _, h := range w.hosts {
		w.checkLease(h)
	}
}

// checkLease is P6 and P7: whatever a proxy may take for the primary shows every
// acknowledged commit, and no later epoch is open.
func (w *world) checkLease(h *host) {
	if h.leaseEnd <= w.now || h.server == nil && !h.orphans || w.isLeftBehind(h.leaseEpoch) {
		return
	}
	if h.leaseEpoch < w.record.Epoch {
		w.violate("%s still answers under its lease of epoch %d, and epoch %d is open", h.member.Name, h.leaseEpoch, w.record.Epoch)
	}
	if h.server != nil && h.server.epoch != h.leaseEpoch {
		w.violate("%s has restarted while its lease of epoch %d is live", h.member.Name, h.leaseEpoch)
	}
}

// checkOpening is what lets proxies leave the old primary before the new epoch
// opens. They never go back, and take the first node that they hear of for an epoch.
func (w *world) checkOpening(h *host, epoch uint64) {
	if epoch == 0 || w.isLeftBehind(epoch) {
		return
	}
	first, known := w.opening[epoch]
	if !known {
		w.opening[epoch] = announcement{h, w.unique()}
	}
	if known && first.by != h || epoch > w.record.Claimed {
		w.violate("%s announces epoch %d, which is not its own", h.member.Name, epoch)
	}
}

// checkAnnounced fails if a commit is made in an epoch that proxies may have left.
func (w *world) checkAnnounced(c commit) {
	for epoch, a := range w.opening {
		if epoch > c.entry.epoch && c.entry.id > a.serial {
			w.violate("epoch %d acknowledges a commit that began after a later one was announced", c.entry.epoch)
		}
	}
}

// checkHolds is P1, for a server that begins to serve.
func (w *world) checkHolds(h *host) {
	if w.isLeftBehind(h.leaseEpoch) {
		return
	}
	w.checkTakeover(h)
	for _, c := range w.acknowledged {
		if c.index >= len(h.disk.log) || h.disk.log[c.index] != c.entry {
			w.violate("%s serves without the acknowledged commit %d of epoch %d", h.member.Name, c.index, c.entry.epoch)
		}
	}
}

// primary is the host that serves the newest epoch under a live lease, if any.
func (w *world) primary() *host {
	for _, h := range w.hosts {
		if h.leaseEpoch == w.record.Epoch && !w.record.TakingOver() && h.leaseEnd > w.now && h.answers() && h.node != nil && h.node.Snapshot().Serving {
			return h
		}
	}
	return nil
}

// healthy means that every member that wants to votes, and each is primary or admitted.
func (w *world) healthy() bool {
	p, r := w.primary(), w.record
	return p != nil && r.Claimed == r.Epoch && r.Next == nil && w.votersAreAsAsked() &&
		len(r.Members)+len(r.Removed) == len(w.hosts) && len(p.node.Snapshot().Admitted)+len(p.node.Snapshot().Afar) == len(r.Members)-1 &&
		!slices.ContainsFunc(w.hosts, func(h *host) bool { return h.forgot && r.Votes(h.member.Name) })
}
