package relay

import (
	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// holdBack is how much of a reply is kept before the client gets any. A reply
// that the client has not seen can be replaced; one it has seen must be matched.
const holdBack = 64 << 10

// pass takes a message from the backend, or part of one, for the client. What
// came before may be sent on, but the last message is always held back: it may
// be the one that says that a statement is complete.
func (s *Session) pass(p []byte, midMessage bool) {
	w := s.w
	if w.lone && len(w.held) >= holdBack {
		w.keepOutOfStacks() // there, nothing could slow it to its client's pace
	}
	full := len(w.held) >= holdBack && !w.replica && !w.limited && (w.unproven == 0 || len(w.held) >= holdBackUnproven)
	if full && !s.deliverPart(midMessage) {
		return
	}
	w.held = append(w.held, p...)
	s.heard()
	if w.replica && len(w.held) >= holdBack {
		s.backend.pause()
		s.awaitSafe()
	}
}

// deliverPart is deliver while the backend is still sending.
func (s *Session) deliverPart(midMessage bool) bool {
	if !s.offer(midMessage) {
		return false
	}
	if s.link.Buffered() > highWater {
		s.backend.pause()
	}
	return true
}

// deliver gives the client its held output. In a replay it checks the output
// instead, as far as the client has had it before; if that differs it fails
// the transaction and returns false.
func (s *Session) deliver() bool { return s.offer(false) }

// portion is the front of a session's held output.
type portion struct {
	size int
	told int  // the mark in the session's statements that it lets the client know of
	torn bool // it ends inside a message
}

// offer gives all that is held now, or as soon as it is proven.
func (s *Session) offer(midMessage bool) bool {
	w := s.w
	all := portion{len(w.held), s.confirmedStatements(), midMessage}
	if w.tagAt = 0; w.unproven != 0 {
		s.promise(all)
		return true
	}
	return s.give(all)
}

// give is the only way by which a backend's replies reach a client.
func (s *Session) give(p portion) bool {
	w := s.w
	out := w.held[:p.size]
	w.promised = portion{}
	if w.digests.Verifying() {
		matched, ok := w.digests.Verify(out)
		if !ok {
			s.diverged()
			return false
		}
		if out = out[matched:]; w.digests.Verifying() {
			w.dropHeld(matched)
			return true
		}
		w.due = 0
	}
	if w.torn = p.torn || w.torn && len(out) == 0; len(out) > 0 {
		if w.started && !w.overflow {
			w.digests.Record(out)
			s.charge()
		}
		s.r.counters.BytesOut += uint64(len(out))
		s.link.Write(out)
	}
	w.dropHeld(p.size)
	w.told = p.told
	return true
}

func (w *work) dropHeld(n int) {
	w.held, w.tagAt = w.held[:copy(w.held, w.held[n:])], max(0, w.tagAt-n)
}

// confirmedStatements returns the mark up to which the backend has agreed to
// the changes in the session's statements.
func (s *Session) confirmedStatements() int {
	if b := s.backend; b != nil && s.w.pending > 0 && b.queue.front().s == s {
		return int(b.queue.front().undo)
	}
	return s.statements.Mark()
}

// verified is for a replay that can go no further without the client, or is
// about to commit. It reports whether everything the client saw has been
// matched; if not, the session is waiting for replies or has failed.
func (s *Session) verified() bool {
	w := s.w
	if !w.digests.Verifying() {
		return true
	}
	if s.caughtUp() && s.mayAnswer() && s.deliver() && w.digests.Verifying() {
		s.diverged()
	}
	return false
}

// ready ends a request.
func (s *Session) ready() {
	w := s.w
	if w.params != nil && !w.digests.Verifying() {
		s.deliver()
		s.link.Write(w.params.AppendChanges(nil, s.told))
		s.told, w.params = w.params, nil
	}
	if w.status == wire.Idle {
		w.portals = w.portals[:0]
		s.deliver()
		s.notify()
	}
	s.midRequest, s.partlyDone = false, false
	w.held = wire.AppendReady(w.held, w.status)
	if s.deliver() && len(w.held) > 0 {
		s.diverged() // the first run's output ended here
	}
	if !w.digests.Verifying() {
		w.due = 0
		s.r.counters.Requests++
		if w.began > 0 {
			s.r.counters.Latency.add(s.r.now - w.began)
			s.keepPlace()
			w.began = 0
		}
	}
}

// answer gives the client a reply that needed no backend. Nothing may be pending.
func (s *Session) answer(kind byte) {
	s.w.held = wire.Begin(s.w.held, kind)
	s.deliverLocal()
}

// complete is answer for a command tag.
func (s *Session) complete(tag string) {
	s.w.held = wire.AppendText(s.w.held, wire.CommandComplete, tag)
	s.deliverLocal()
}

// warn gives the client a warning that the server would have.
func (s *Session) warn(e *wire.Error) {
	if level, _ := s.settings.Get("client_min_messages"); level != "error" {
		s.w.held = e.Append(s.w.held)
	}
}

// deliverLocal sends on a local reply, unless a reply that a failure could
// still replace precedes it.
func (s *Session) deliverLocal() {
	if !s.w.started {
		s.deliver()
	}
}

// raise fails the current request, which no backend is working on.
func (s *Session) raise(e *wire.Error) {
	w := s.w
	s.r.count(e)
	w.held = e.Append(w.held)
	s.skipRequest(w.script.active)
	if w.block {
		w.status = wire.Failed
	}
	if s.deliver() && !w.digests.Verifying() {
		s.endJournal()
	}
}

// raiseFailure refuses statements in a block that went with its backend. The
// savepoints went too, so ROLLBACK TO gets the cause again: the application's
// handler must see that, and not a later error, to know that it may retry.
func (s *Session) raiseFailure(stmts []effects.Statement) {
	w, e := s.w, errFailedBlock
	if w.untold || len(stmts) == 1 && stmts[0].Kind == effects.RollbackTo {
		e = w.lost
	}
	w.untold = false
	s.raise(e)
}

// skipRequest drops the rest of the client's Query, or everything up to its Sync.
func (s *Session) skipRequest(simple bool) {
	w := s.w
	if simple {
		w.script.stop()
	} else {
		w.skip, w.script = true, script{}
	}
}

// refuse fails the current request as PostgreSQL would: after the replies to
// earlier messages, and with the transaction aborted.
func (s *Session) refuse(e *wire.Error) {
	switch w := s.w; {
	case w.untold:
		s.raiseFailure(nil)
	case !w.started:
		if s.pin == "" {
			s.release()
		}
		s.raise(e)
	case s.caughtUp():
		s.sendRefusal(e)
	}
}

// sendRefusal aborts the backend's transaction with e, unless something already sent fails first.
func (s *Session) sendRefusal(e *wire.Error) {
	s.w.refusal = e
	s.send(s.r.named(wire.Describe, 'S', noStatement), support).reads = refusal
	s.endSegment()
}

func (s *Session) wakeToRefuse(e *wire.Error) {
	s.w.pumping = true
	s.refuse(e)
	s.w.pumping = false
	s.wake()
}

// keepJournal starts the journal afresh between transactions, and within one
// holds it to its caps.
func (s *Session) keepJournal() {
	w := s.w
	if w.started && !w.overflow {
		s.charge()
	}
	between := !w.started && !w.digests.Verifying()
	if between || w.overflow {
		if w.in, w.pos = w.in[w.pos:], 0; len(w.in) == 0 {
			w.in = nil // an empty slice would keep all of its array
		}
	}
	if between {
		w.checkpoint, w.told, w.startPortal = w.cursor, 0, portal{}
		if p := w.portal(nil); p != nil && p.local {
			w.startPortal = *p
		}
		s.statements.Forget()
	}
}

// charge counts the journal against its caps, and drops it if it passes one.
func (s *Session) charge() {
	const statementCost = 128
	r, w := s.r, s.w
	size := w.pos + w.digests.Size() + s.statements.Mark()*statementCost + len(w.checkpoint.script.msg)
	memory := size + max(0, cap(w.in)-len(w.in)-keptBuffer) // room to grow counts against the total
	if memory <= w.charged && size <= r.cfg.MaxJournal {
		return
	}
	memory = max(memory, w.charged)
	r.journals += memory - w.charged
	w.charged = memory
	if w.digests.Verifying() || w.limited || size <= r.cfg.MaxJournal && r.journals <= r.cfg.MaxJournals {
		return
	}
	r.journals -= w.charged
	w.charged, w.overflow, w.checkpoint = 0, true, cursor{}
	w.digests.Reset()
	r.counters.JournalOverflows++
	s.listUnreplayable(barredOverflow)
}

// endJournal forgets a transaction that is over.
func (s *Session) endJournal() {
	w := s.w
	s.leaveLane() // if it keeps its backend, that now counts as a pin
	s.r.journals -= w.charged
	w.digests.Reset()
	w.txn, w.attempt = txn{}, attempt{}
}

// note adds what statements that are being sent can do to the attempt.
func (s *Session) note(stmts []effects.Statement, bind []byte) {
	w := s.w
	w.executed = true
	for i := range stmts {
		st := &stmts[i]
		flags := st.Flags
		switch {
		case st.Kind == effects.Prepare:
			continue // its body does not run yet
		case w.status == wire.Failed && flags&effects.Unparsed == 0:
			continue // it is refused, or it is ROLLBACK TO
		case st.Kind == effects.DiscardAll:
			flags = flags&^(effects.OwnTransaction|effects.Writes) | effects.Holds
		case w.distrust:
			flags |= effects.Writes
		}
		if w.flags&effects.Schema != 0 || w.stale {
			s.backend.private = true // the catalog does not show what it may have left there
		}
		if w.flags |= flags; flags&effects.Opaque != 0 {
			s.backend.doubtStatements()
		}
		ownCommit := flags&effects.OwnTransaction != 0 && !w.block && !w.wrapped ||
			flags&effects.Unparsed != 0 || st.Kind == effects.PrepareTransaction
		w.ownCommit = w.ownCommit || ownCommit
		w.needBarrier = w.needBarrier || ownCommit || flags&effects.Opaque != 0
		w.unjudged = w.unjudged || ownCommit || flags&effects.Outside != 0
		w.snapshot = w.snapshot || st.Isolation == effects.Snapshot
		s.noteSettings(st, bind)
		s.noteSequences(st)
	}
	if why := w.barred(); why != "" {
		s.listUnreplayable(why)
	}
}
