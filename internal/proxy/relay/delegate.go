package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// delegate runs a block's reads on replicas. It is the client of a session of the proxy's own, which has the same settings and sends
// each read as a transaction by itself, so that the usual proofs apply. The block's attempt stays on its backend meanwhile.
//
// Only a whole and successful reply is taken, and it joins the journal as if that backend had given it. After anything else the
// block runs the read itself. So errors, waits for locks, cancels and failovers are what they would be without a delegate.
type delegate struct {
	owner, session *Session

	asked   bool // the rest is of a read that the owner has yet to be answered for
	read    singleRead
	waiting waiter
	due     time.Duration
	reply   []byte
	failed  bool
}

// delegates is those of a relay that are at work.
type delegates struct {
	list []*delegate
	news bool // one may have finished
}

// delegate parks the session until a replica has answered its read, or none will.
func (s *Session) delegate(read singleRead) {
	r, d := s.r, s.w.reads.delegate
	if d == nil {
		d = &delegate{owner: s}
		s.w.reads.delegate = d
	}
	if d.session == nil {
		d.session = &Session{
			r: r, client: outbox.To(d), class: s.class, serves: d,
			startup: s.startup, settings: s.settings.Clone(), eager: *s.eagerSettings(), told: s.told, unknown: slices.Clone(s.unknown),
		}
	}
	patience := s.withinIdleTimeout(longestDelegated)
	if limit := s.timeout("statement_timeout"); limit > 0 {
		patience = min(patience, limit/10) // the primary would give it all of its time again
	}
	*d = delegate{owner: s, session: d.session, asked: true, read: read, waiting: s.park(forDelegate), due: r.now + patience, reply: small(d.reply)}
	r.delegates.list = append(r.delegates.list, d)

	own := d.session
	if own.seen = s.seen.Lend(); read.st != nil {
		own.statements.Put(string(read.name), read.st)
	}
	own.activate()
	own.w.journal.Take(read.request, true)
	own.wake()
}

// shapeKey keeps a delegate's reads apart for the pool, which takes a block's first statement to be as slow as the whole block.
func (s *Session) shapeKey(q *effects.Query) uint64 {
	if s.serves != nil {
		return ^q.ShapeID
	}
	return q.ShapeID
}

// giveUp leaves the read to the owner, at the end of the turn.
func (d *delegate) giveUp() { d.failed, d.owner.r.delegates.news = true, true }

// leaveToOwner stands for a delegate's queueing for the primary, where its owner has a backend.
func (s *Session) leaveToOwner() {
	if s.w.avoid.Stacks() && s.w.recovered { // it has run, and failed or was too large
		s.serves.ban()
	}
	s.serves.giveUp()
	s.park(forDelegate)
}

func (d *delegate) ban() {
	const most = 1024
	c := d.owner.class
	if c.undelegated == nil {
		c.undelegated = map[uint64]time.Duration{}
	}
	bounded.Put(c.undelegated, most, d.read.query.ShapeID, d.owner.r.now+shapeBan)
}

// tendDelegates wakes the owners of those that are done or overdue. An owner that has been interrupted has stopped waiting.
func (r *Relay) tendDelegates() {
	all := &r.delegates
	all.news = false
	for i := 0; i < len(all.list); {
		d := all.list[i]
		own, wanted := d.session, d.waiting.valid()
		if own.w != nil && wanted && !d.failed && !d.overdue() {
			i++
			continue
		}
		all.list = slices.Delete(all.list, i, i+1)
		if own.w == nil && !isWholeResult(d.reply) || own.w != nil && own.w.flight.Pending() > 0 && r.now >= d.due {
			d.failed = true
			d.ban()
		}
		if d.failed = d.failed || own.w != nil || !wanted; d.failed {
			d.session = nil
			own.close()
		}
		d.due = 0
		d.waiting.wake()
	}
}

// overdue allows less for a queue than another read would, since the owner keeps a backend meanwhile.
func (d *delegate) overdue() bool {
	r, w := d.owner.r, d.session.w
	return r.now >= d.due || w.wait == forBackend && r.now-w.since >= r.cfg.ReplicaWait
}

// isWholeResult reports whether a reply has a result, and nothing besides.
func isWholeResult(reply []byte) bool {
	for msg := range wire.Messages(reply) {
		switch reply = reply[len(msg):]; msg[0] {
		case wire.ParseComplete, wire.BindComplete, wire.RowDescription, wire.NoData, wire.DataRow:
		case wire.CommandComplete:
			return slices.Equal(reply, readyAndIdle)
		default:
			return false
		}
	}
	return false
}

var readyAndIdle = wire.AppendReady(nil, wire.Idle)

// answer has the owner go on to the end of its request, with the reply. It returns false if the owner must run it.
func (d *delegate) answer() bool {
	s, w, read := d.owner, d.owner.w, d.read
	if d.asked = false; d.due != 0 { // something else has woken it, and tendDelegates has yet to see that
		w.reads.over = true
		return false
	}
	if d.failed || !s.namesMeanTheSame() {
		return false
	}
	s.seen.SawThrough(&d.session.seen)
	s.r.counters.BlockReads++
	w.values.Skip()
	w.out.Add(d.reply[:len(d.reply)-len(readyAndIdle)])
	if !w.journal.Verifying() {
		s.carried.NoteMessage(wire.Execute, w.Skips())
	}
	if read.bind == nil {
		s.w.StartScript(script.Of(read.request))
		w.Script.Stop()
		return true
	}
	if read.st == nil {
		read.st = d.session.statements.Get(nil)
		s.statements.Put("", read.st)
	}
	w.portals.put(nil, portal{st: read.st, query: read.query, delegated: read.bind})
	w.Consume(len(read.request) - len(syncMessage))
	w.executing = read.st
	return true
}

// primaryShowsBlockEnough reports whether the block's backend would show all that replicas have shown it, and else parks the session.
func (s *Session) primaryShowsBlockEnough() bool {
	return s.w.reads.delegate == nil || s.primaryShowsEnough()
}

// The delegate is its session's Link.

func (d *delegate) Write(p []byte) { d.reply, d.owner.r.delegates.news = append(d.reply, p...), true }
func (d *delegate) Lend(p []byte)  { d.Write(p) }
func (d *delegate) Buffered() int  { return 0 }
func (d *delegate) Pause()         {}
func (d *delegate) Resume()        {}
func (d *delegate) CloseWrite()    {}
func (d *delegate) Close()         {}
func (d *delegate) Abort()         {}
