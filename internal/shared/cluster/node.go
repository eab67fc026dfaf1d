package cluster

import (
	"fmt"
	"slices"
	"time"
)

// Config is what a Node is born with.
type Config struct {
	Self     Member
	Host     string   // equal for nodes to which a path means the same file; empty if not known
	Founders []Member // the members of a cluster that does not exist yet
	Adopt    bool     // such a cluster is to have an existing database, so none may be created
	Boot     uint64   // random, so that nothing of an earlier life is mistaken for this one's

	FailureTimeout time.Duration // silence after which the primary is replaced
	Lease          time.Duration
}

// TickInterval is how often the driver calls Tick, unless Rest allows more.
const TickInterval = 10 * time.Millisecond

// HeartbeatInterval is also how often the driver reads the server's Status.
func (c Config) HeartbeatInterval() time.Duration { return c.Lease / 6 }

// Saved is what a node keeps on disk. It is believed only if the server that
// it names still runs, since only then can the disk not have been exchanged.
// Otherwise it serves as a lower bound.
type Saved struct {
	Format    int
	Promised  uint64
	Record    Record
	Instance  string // see Found.Instance
	Trusted   bool
	Discarded uint64  // see server.discarded
	Following uint64  // the epoch whose primary the server follows
	Leading   uint64  // the opened epoch of which it is the primary
	History   History // if Leading
}

func (s Saved) differs(old Saved) bool {
	return s.Format != old.Format || s.Promised != old.Promised || s.Record.Newer(old.Record) ||
		s.Instance != old.Instance || s.Trusted != old.Trusted || s.Discarded != old.Discarded ||
		s.Following != old.Following || s.Leading != old.Leading
}

// Output is what the driver must do after an event. Save comes first.
type Output struct {
	Save     *Saved
	Messages []Message
	Op       *Op     // cancel the one before, and start this once that has returned
	Update   *Update // apply to the stored record, and report to Updated
	Probe    *Member // call Refused if both of its ports refuse connections
	TestDisk bool    // write to the disk of the server's log, and call DiskWorks once that is durable
	Observe  bool    // read the server's Status now, ahead of its interval
	Notes    []string
}

// Update is a linearizable read, change and write of the record.
type Update struct {
	ID     uint64
	Change Change
}

// Node is one agent's share of the rules. Its methods take the time on the
// node's own monotonic clock, and are called from one goroutine.
type Node struct {
	cfg  Config
	born time.Time
	now  time.Time
	out  Output
	ids  uint64

	saved  Saved // as last handed to the driver
	record Record
	// promised never falls. Until informed, it may be lower than a promise made
	// in an earlier life, so the node takes no part in anything.
	promised  uint64
	informed  bool
	recall    recall
	released  uint64   // see Message.Released
	strangers []string // see noteStranger
	rival     rival
	overtaken overtaken

	successor  string // as the primary last named it
	warning    string
	complainAt time.Time

	updating uint64    // the Update in flight
	updateAt time.Time // the earliest time for the next
	storedAt time.Time // when one last succeeded

	server   server
	disk     diskSpeed
	watch    watch
	bid      bid
	election *election // while this node has claimed the promised epoch and gathers votes
	reign    *reign    // while it is the primary of the promised epoch
}

// NewNode starts a node's life. Saved is zero if nothing was kept.
func NewNode(now time.Time, cfg Config, saved Saved) *Node {
	n := &Node{cfg: cfg, born: now, now: now, ids: cfg.Boot, saved: saved, record: saved.Record, promised: saved.Promised}
	n.recall.answers = map[string]Standing{n.name(): Restarted}
	// An earlier life may have granted a lease, or held one, a moment ago.
	n.watch = watch{heard: now, granted: now.Add(cfg.Lease)}
	n.server = server{startAt: now.Add(cfg.Lease), discarded: saved.Discarded}
	return n
}

// Tick lets time pass.
func (n *Node) Tick(now time.Time) Output {
	return n.step(now, func() { n.out.Observe = n.aboutToStream() })
}

// Receive handles a message from another node.
func (n *Node) Receive(now time.Time, m Message) Output {
	return n.step(now, func() { n.receive(m) })
}

// Learn takes note of a stored record, however old.
func (n *Node) Learn(now time.Time, r Record) Output { return n.step(now, func() { n.learn(r) }) }

// Updated ends an Update with the record that is stored now. After an error
// the change may or may not have been made.
func (n *Node) Updated(now time.Time, id uint64, r Record, err error) Output {
	return n.step(now, func() {
		if id != n.updating {
			return
		}
		n.updating = 0
		if err != nil {
			n.updateAt = now.Add(n.cfg.HeartbeatInterval())
			return
		}
		n.learn(r)
		n.recall.stored, n.storedAt = true, now
	})
}

// step runs one event and then everything that has become due.
func (n *Node) step(now time.Time, event func()) Output {
	if pause := now.Sub(n.now); pause > n.cfg.FailureTimeout/2 {
		// The silence was this node's own, and says nothing of anyone else.
		n.note("this agent did not run for %s", pause.Round(time.Millisecond))
		n.watch.heard, n.server.answered = now, now
	}
	n.notePause(now)
	n.now = now
	event()
	for again := true; again; again = n.deliverOwn() {
		n.advance()
	}
	if saved := n.durable(); n.server.state != unknown && saved.differs(n.saved) {
		n.saved = saved
		n.out.Save = new(saved)
	}
	out := n.out
	n.out = Output{}
	return out
}

func (n *Node) advance() {
	if !n.informed {
		n.recallPromises()
	}
	member, listed := n.record.Member(n.name())
	if moved := listed && !member.Leaving && !member.sameAddresses(n.cfg.Self); !n.informed && (!n.recall.stored || moved) || !listed && !n.removed() {
		n.update(enrol(n.cfg.Self, n.cfg.Founders, n.cfg.Boot))
	}
	if why := n.outdated(); why != "" && n.reign != nil {
		n.resign(why)
	}
	n.tendServer()
	defer n.tendDisk()
	if !n.informed || n.removed() {
		return
	}
	switch {
	case n.reign != nil:
		n.lead()
	case n.election != nil:
		n.elect()
	default:
		n.watchLeader()
	}
	n.offerVote()
	n.keepPlacement()
}

// deliverOwn hands the node the first message that it has sent to itself.
func (n *Node) deliverOwn() bool {
	i := slices.IndexFunc(n.out.Messages, func(m Message) bool { return m.To == n.name() })
	if i < 0 {
		return false
	}
	m := n.out.Messages[i]
	n.out.Messages = slices.Delete(n.out.Messages, i, i+1)
	n.receive(m)
	return true
}

func (n *Node) receive(m Message) {
	n.noteStranger(m)
	switch isRival := n.noteRival(m); {
	case m.Poll != nil && m.Poll.Recall: // a rival learns from the answer that it is one
		n.onRecall(m.From, m.Poll)
		return
	case isRival, n.noteTakeover(m):
		return
	case m.Opinion != nil && !n.informed:
		n.onRecalled(m)
		return
	case !n.informed || n.server.state == unknown:
		return
	}
	n.promise(m.Promised)
	n.released = max(n.released, m.Released)
	current := m.Promised == n.promised
	switch {
	case m.Heartbeat != nil:
		n.onHeartbeat(m.From, m.Heartbeat, current)
	case m.Poll != nil:
		n.onPoll(m.From, m.Poll, current)
	case !current:
	case m.Ack != nil && n.reign != nil:
		n.onAck(m.From, m.Ack)
	case m.Opinion != nil && m.Opinion.Record == nil:
		n.onOpinion(m.From, m.Opinion)
	case m.Call != nil:
		n.onCall(m.From, m.Call)
	case m.Vote != nil && n.election != nil:
		n.onVote(m.From, m.Vote)
	case m.Appoint != nil:
		n.onAppoint(m.Appoint)
	}
}

func (n *Node) learn(r Record) {
	if !r.Newer(n.record) || !n.canRejoin(r) {
		return
	}
	n.record = r
	n.promise(r.Claimed)
	if r.Claimed != n.promised {
		return
	}
	switch {
	case r.Epoch == r.Claimed:
		n.watch.leader = r.Primary
	case r.Claimant == n.name() && r.Ticket == n.bid.ticket && r.Ticket != 0:
		n.beginElection()
	case n.watch.leader == "":
		n.watch.leader = r.Claimant
	}
}

// promise refuses every epoch below this one from now on. Epochs are only ever
// heard of after they have been claimed, and a claim is never withdrawn.
func (n *Node) promise(epoch uint64) {
	if epoch <= n.promised {
		return
	}
	if n.reign != nil {
		n.resign(fmt.Sprintf("epoch %d has been claimed", epoch))
	}
	n.promised, n.election = epoch, nil
	n.watch = watch{heard: n.now, granted: n.watch.granted, prefer: n.watch.prefer}
}

func (n *Node) durable() Saved {
	s := Saved{Format: Format, Promised: n.promised, Record: n.record, Discarded: n.server.discarded}
	if n.informed && n.server.runs() {
		s.Instance, s.Trusted, s.Following = n.server.instance, n.server.trusted, n.server.following
		if n.isOpen() {
			s.Leading, s.History = n.promised, n.reign.history
		}
	}
	return s
}

// update asks for a change of the record, unless one is on its way. Callers
// ask again for as long as the record lacks what they want.
func (n *Node) update(change Change) {
	if n.updating == 0 && n.due(&n.updateAt, TickInterval) {
		n.updating = n.newID()
		n.out.Update = &Update{ID: n.updating, Change: change.within(n.record.Takeover.Floor)}
	}
}

func (n *Node) send(to string, m Message) {
	m.Promised, m.Released = n.promised, n.released
	n.out.Messages = append(n.out.Messages, n.sign(to, m))
}

// broadcast sends to every member, this one included.
func (n *Node) broadcast(m Message) {
	for _, member := range n.record.Members {
		n.send(member.Name, m)
	}
}

// due reports whether the time at next has come, and if so moves it on.
func (n *Node) due(next *time.Time, interval time.Duration) bool {
	if n.now.Before(*next) {
		return false
	}
	*next = n.now.Add(interval)
	return true
}

// complains reports whether it is time to log why what began then is not done.
func (n *Node) complains(began time.Time) bool {
	waited, patience := n.since(began), 2*n.cfg.Patience()
	if n.record.Epoch == 0 {
		patience *= 10 // a database has to be created and copied
	}
	return waited > patience && n.due(&n.complainAt, min(waited, time.Minute))
}

func (n *Node) stamp() Stamp { return Stamp{Boot: n.cfg.Boot, At: n.now.Sub(n.born)} }

// stamped returns when a stamp was made, or the distant past if in another life.
func (n *Node) stamped(s Stamp) time.Time {
	if s.Boot != n.cfg.Boot {
		return time.Time{}
	}
	return n.born.Add(s.At)
}

func (n *Node) since(t time.Time) time.Duration { return n.now.Sub(t) }
func (n *Node) until(t time.Time) time.Duration { return max(0, t.Sub(n.now)) }
func (n *Node) name() string                    { return n.cfg.Self.Name }
func (n *Node) removed() bool                   { return slices.Contains(n.record.Removed, n.name()) }

func (n *Node) newID() uint64 {
	n.ids++
	return n.ids
}

func (n *Node) note(format string, args ...any) {
	n.out.Notes = append(n.out.Notes, fmt.Sprintf(format, args...))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
