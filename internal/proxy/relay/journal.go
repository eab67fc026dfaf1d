package relay

import "holdfast/internal/proxy/replay"

// keepJournal starts the journal afresh between transactions, and within one
// holds it to its caps.
func (s *Session) keepJournal() {
	w := s.w
	s.charge()
	w.forgetLateCancel()
	between, dropped := !w.started && !w.journal.Verifying(), w.journal.Dropped()
	if w.flight.Asked() == 0 && w.out.Len() == 0 && !w.commit.Ending() && !w.journal.Verifying() {
		w.awaited.OwedNothing(&w.cursor)
	}
	if between || dropped {
		read := w.awaited.Trim(&w.cursor, between)
		w.journal.Trim(read)
		w.answeredTo -= read
	}
	if between {
		s.cursors.Settle(&s.r.cursors)
		w.checkpoint, w.answeredTo = w.cursor, 0
		w.startPortal.KeepLocal(&w.portals)
	}
	if between || dropped && w.flight.Pending() == 0 && w.out.Len() == 0 { // the client knows of every change, and no replay will undo one
		s.saveStatements()
		s.statements.Forget()
		w.out.TellAllStatements()
	}
}

// refersToInput reports whether input that has been read may be read again. A text is kept once it has been judged, even if no backend got it.
func (w *work) refersToInput() bool {
	return w.Script.Active() || w.started || len(w.judgement.Relied()) > 0
}

// charge drops a journal that has passed a cap, unless the attempt is sure to need it.
func (s *Session) charge() {
	const statementCost = 128
	r, w := s.r, s.w
	if !w.started || w.journal.Dropped() {
		return
	}
	kept := w.Pos() + s.statements.Mark()*statementCost + len(w.checkpoint.Script.Message())
	if size := w.values.Size(); size > 0 && (w.journal.Charge(kept+size, &r.journals, r.cfg.JournalCaps()) || w.journal.Verifying()) {
		return
	} else if size > 0 {
		w.values.Forget() // its client may have seen none of them
	}
	if w.journal.Charge(kept, &r.journals, r.cfg.JournalCaps()) || w.journal.Verifying() || w.seat.Limited() || w.train.Planned() && w.replica {
		return
	}
	if w.plan.Read() && !w.journal.Told() || s.backend != nil && w.judgement.MayFail(&s.backend.checks) || w.overran {
		return // it may have to run again with no fault
	}
	w.journal.Drop(&r.journals)
	w.values.Forget()
	w.checkpoint = cursor{}
	r.counters.JournalOverflows++
	s.listUnreplayable(replay.JournalFull)
}

// endJournal forgets a transaction that is over.
func (s *Session) endJournal() {
	w := s.w
	s.stopCounting() // if it keeps its backend, that now counts as a pin
	w.journal.End(&s.r.journals)
	w.out.End()

	if w.values.Differs() {
		s.seqHome = nil // so that the backend's are cleared before it uses any
	}
	s.class.habits.Learn(&w.reads)
	s.foreseeChanges()
	s.keepMade()
	s.locks.TransactionOver(s.pin != 0)
	if len(w.delta.Made) > 0 {
		s.customs().NoteHabits(w.delta.Made, true)
	}
	w.clock.EndTransaction(s.r.cfg.Hold / 100)
	w.forgetTransaction()
}
