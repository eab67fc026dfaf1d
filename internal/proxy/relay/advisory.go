package relay

import (
	"encoding/binary"

	"holdfast/internal/proxy/relay/advisory"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// lockHolder is what is known of a session's advisory locks.
type lockHolder = advisory.Holder[lockClaim]

func (w *work) placeInInput() advisory.Place { return advisory.Place{w.Pos(), w.Script.Next()} }

// lockStepOf returns the step for statements at the cursor, or nil if they leave the locks alone.
func (s *Session) lockStepOf(stmts []effects.Statement, bind []byte) *advisory.Step {
	if !s.locks.Any() && !effects.AnyOf(stmts, effects.SessionLock) && (len(stmts) != 1 || stmts[0].Kind != effects.Execute) {
		return nil
	}
	w := s.w
	if len(stmts) == 0 || w.Status() == wire.Failed || s.retakes != nil {
		return nil
	}
	_, _, flags := s.needsOf(stmts)
	var in advisory.Source
	if flags&effects.SessionLock != 0 {
		in = advisory.Source{Lexing: s.told.Lexing, Unanswered: w.tenure.InFlight() || s.client.Torn(), Unsent: w.out.Bytes()}
		if len(stmts) == 1 && w.Script.Sets() == nil {
			if in.Text = s.commandText(); !w.Script.Active() {
				in.Types = w.executing.Types
			}
		}
	}
	return s.locks.StepOf(stmts, flags, w.placeInInput(), bind, &in)
}

// answersLockStatement is command for a session that has outlived a backend with its locks.
func (s *Session) answersLockStatement(q *effects.Query, st *effects.Statement, more bool) (handled, done bool) {
	w := s.w
	replies, ran := s.locks.Earlier(w.placeInInput())
	if !ran {
		return false, false
	}
	if !s.take(s.w.checkUsable()) || !s.join(q, more) {
		return true, false
	}
	if cause := w.values.Repeat(st); cause != "" {
		s.fail(failure.NotReplayed(cause))
		return true, false
	}
	s.sendClose('S', exchange.NoStatement, exchange.Support) // so that the backend has a transaction to end
	w.out.Add(replies)
	return true, true
}

// mayRunLockStep comes before its statements are sent. If it returns false, the session is waiting or has ended.
func (s *Session) mayRunLockStep(step *advisory.Step) bool {
	if s.locks.AwaitsList() && !s.caughtUp() {
		return false
	}
	if e := s.locks.CheckCounts(step); e != nil {
		s.fail(e)
		return false
	}
	return !step.Takes() || !s.w.basis.Locks().Awaited() || s.take(s.w.checkReplay()) // a replay passes the gate only for what it has had
}

// sentLockStep follows the client's message that runs its statements.
func (s *Session) sentLockStep(step *advisory.Step, stmts []effects.Statement) {
	if step == nil {
		return
	}
	if s.addLockStep(step); countsLocks(s) && s.locks.Count() {
		followCounted(s, step)
	} else if step.WantsList() && !effects.AnyOf(stmts, effects.CopyIn|effects.Unparsed|effects.OwnTransaction) {
		s.listLocks(step, exchange.Support)
	}
}

// countsLocks reports whether all that the attempt does to the session's locks is in its steps.
func countsLocks(s *Session) bool {
	return s.retakes == nil && !s.w.holdings.HidesLocks() && s.class.db.Analyzer().ListsLocks()
}

// followCounted sends what such a step needs in place of a list.
func followCounted(s *Session, step *advisory.Step) {
	if record, list := step.Record(s.class.Outset.DatabaseOID); record != nil {
		s.run(record, exchange.Support, list).wants(want{reads: exchange.LocksListed, lock: step})
	} else if keys := step.Keys(); keys != nil {
		s.sendClose('P', advisory.KeysName, exchange.Support) // an error may have left either
		s.sendClose('S', advisory.KeysName, exchange.Support)
		for msg := range wire.Messages(keys) {
			if e := s.send(msg, exchange.Support); msg[0] == wire.Execute {
				e.wants(want{reads: exchange.LockKeys, lock: step})
			}
		}
		s.sendClose('P', advisory.KeysName, exchange.Support)
		s.sendClose('S', advisory.KeysName, exchange.Support)
	}
}

// followResults comes first after a step whose locks depend on its results. If it returns false, the session waits for those.
func followResults(s *Session) bool {
	if !s.caughtUp() {
		return false
	}
	switch step, counted := s.locks.Results(); {
	case !s.w.started:
	case counted:
		followCounted(s, step)
	default:
		s.listLocks(step, exchange.Support)
	}
	return true
}

// countedLocks completes the epilogue's answer, which has not looked for them. If the count has failed since that was sent, it is sent again.
func countedLocks(s *Session) session.Holdings {
	has, known := s.locks.Counted(s.pin)
	if !known {
		s.w.epilogue.Outdate()
	} else if !has {
		return 0
	}
	return session.AdvisoryLocks
}

func (s *Session) addLockStep(step *advisory.Step) {
	if step.Takes() {
		s.r.usage.LockInUse(s.r.now)
	}
	l := &s.w.holdings
	if s.locks.Add(step, s.pin, l.HasXactLocks()) {
		l.TookUnloggedLock()
	}
	if l.HidesLocks() {
		s.locks.Doubt()
	}
}

// noteLateLocks follows statements that turn out to have done more than was thought.
func (s *Session) noteLateLocks(stmts []effects.Statement) {
	if effects.AnyOf(stmts, effects.SessionLock|effects.Acquires) {
		s.addLockStep(advisory.LateStep(effects.AnyOf(stmts, effects.Acquires)))
	}
}

func (s *Session) listLocks(step *advisory.Step, role exchange.Role) {
	if !s.class.db.Analyzer().ListsLocks() {
		return
	}
	list, logs := step.List(role == exchange.Epilogue)
	s.run(list, role, logs).wants(want{reads: exchange.LocksListed, lock: step})
}

// listLocksAtEnd is part of the epilogue.
func (s *Session) listLocksAtEnd() {
	last, queue := s.locks.Unlisted(), &s.backend.queue
	if last == nil {
		return
	}
	for i := range queue.Len() {
		if e := queue.At(i); e.lock == last && e.reads == exchange.LocksListed && last.Sound() {
			return
		}
	}
	s.listLocks(last, exchange.Epilogue)
}

// gotLocks takes the row of probe.AdvisoryLocks or probe.LogLocks.
func (s *Session) gotLocks(e *expect, row *wire.Reader) {
	w, list := s.w, row.Value()
	if logged := row.Value(); len(logged) == 8 {
		s.backend.life.Seen(w.tenure.SentAbove(), control.LSN(binary.BigEndian.Uint64(logged)))
		w.draws.AwaitLog(&s.r.seals)
		s.sealOutput()
	}
	s.locks.GotList(e.lock, list, e.role == exchange.Epilogue, s.pin)
}

// onlyAwaitsLock reports whether all that the session's transaction has done is to ask for an advisory lock.
func (s *Session) onlyAwaitsLock() bool {
	return s.locks.OnlyAwaitsLock() && s.w.holdings.Statements() == 1 && !s.w.snapshot
}
