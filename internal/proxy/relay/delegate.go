package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/blockread"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// delegate runs a block's reads on replicas. It is the client of a session of the proxy's own, which has the same settings and sends
// each read as a transaction by itself, so that the usual proofs apply. The block's attempt stays on its backend meanwhile.
type delegate struct {
	owner, session *Session

	blockread.Errand
	read    singleRead
	had     schemawatch.State // the replicas, when that began
	waiting waiter
}

// delegates is those of a relay that are at work.
type delegates struct {
	list []*delegate
	blockread.Errands
	crowd   blockread.Crowd
	balance blockread.Balance
	thread  float64 // see NoteBusy
}

// delegate parks the session until a replica has answered its read, or none will.
func (s *Session) delegate(read singleRead) {
	r, d := s.r, s.w.delegate
	if d == nil {
		d = &delegate{owner: s}
		s.w.delegate = d
	}
	if d.session == nil {
		d.session = &Session{
			r: r, client: outbox.To(d), class: s.class, serves: d,
			startup: s.startup, settings: s.settings.Clone(), eager: *s.eagerSettings(), told: s.told, unknown: slices.Clone(s.unknown),
		}
	}
	d.Begin(&r.delegates.Errands, r.now+blockread.Patience(s.class.logins.Timeout(&s.settings, control.IdleInBlockTimeout), s.class.logins.Timeout(&s.settings, "statement_timeout")))
	d.read, d.had, d.waiting = read, s.class.db.OnReplicas(), s.park(flow.ForDelegate)
	r.delegates.list = append(r.delegates.list, d)

	own := d.session
	if own.seen = s.seen.Lend(); read.st != nil {
		own.statements.Put(string(read.Name), read.st)
	}
	own.activate()
	own.w.journal.Take(read.Whole, true)
	own.wake()
}

// NoteBusy takes the part of the time for which the relay's thread has lately been at work.
func (r *Relay) NoteBusy(part float64) { r.delegates.thread = part }

// weighDelegation samples how many clients are waiting, and whether the thread or the primary is the shorter of time.
func (r *Relay) weighDelegation(elapsed time.Duration) {
	const plenty = 64
	waiting := 0
	for i := 0; i < len(r.active) && waiting < plenty; i++ {
		if s := r.active[i]; s.w.wait != flow.ForInput && s.isClients() {
			waiting++
		}
	}
	r.delegates.crowd.Sample(waiting, elapsed)
	r.delegates.balance.Sample(r.delegates.thread, r.sched.PrimaryBusy(), elapsed)
}

// leaveToOwner stands for a delegate's queueing for the primary, where its owner has a backend.
func (d *delegate) leaveToOwner() {
	s := d.session
	if s.w.avoid.Stacks() && s.w.history.Recovered() { // it has run, and failed or was too large
		d.ban()
	}
	d.GiveUp()
	s.park(flow.ForDelegate)
}

// ban keeps the read's shape on the primary for a while, unless a change of the schema may be to blame.
func (d *delegate) ban() {
	s := d.owner
	if uses := (*seeker)(s).footprint(d.read.query, d.read.text()); !d.had.Outdated(&uses) && !s.meetsChange(d.read) {
		s.class.undelegated.Add(d.read.query, s.r.now)
	}
}

// tendDelegates wakes the owners of those that are done or overdue. An owner that has been interrupted has stopped waiting.
func (r *Relay) tendDelegates() {
	all := &r.delegates
	all.Look()
	for i := 0; i < len(all.list); {
		d := all.list[i]
		own, at, stuck := d.session, blockread.Done, false
		if w := own.w; w != nil {
			// It gets less time in a queue than another read would, since the owner keeps a backend meanwhile.
			if at, stuck = blockread.Waiting, w.wait == flow.ForBackend && r.now-w.since >= r.cfg.ReplicaWait; w.flight.Pending() > 0 {
				at = blockread.Running
			}
		}
		outcome := d.Check(at, d.waiting.valid(), stuck, r.now)
		if outcome == blockread.GoesOn {
			i++
			continue
		}
		if all.list = slices.Delete(all.list, i, i+1); outcome == blockread.Failed {
			d.ban()
		}
		if outcome != blockread.Answered {
			d.session = nil
			own.close()
		}
		d.waiting.wake()
	}
}

// answer has the owner go on to the end of its request, with the reply. It returns false if the owner must run it.
func (d *delegate) answer() bool {
	s, w, read := d.owner, d.owner.w, d.read
	reply := d.Take(&w.reads)
	if reply == nil || !w.reads.Covers(&read.query.Statements[0], s.class.db.Changes()) || s.meetsChange(read) {
		return false
	}
	s.seen.SawThrough(&d.session.seen)
	s.r.counters.BlockReads++
	w.reads.Note(read.query, read.query.Statements, s.class.db.Changes())
	w.displacement.NoteReply(read.query.Statements)
	w.values.Skip()
	w.out.Add(reply)
	if read.Bind == nil {
		w.Script.Stop()
		return true
	}
	s.carried.NoteMessage(wire.Execute, w.Skips())
	if read.st == nil {
		read.st = d.session.statements.Get(nil)
		s.statements.Put("", read.st)
	}
	w.ranElsewhere(portal{Statement: read.st, Query: read.query, Delegated: read.Bind}, len(read.Whole)-len(syncMessage))
	return true
}
