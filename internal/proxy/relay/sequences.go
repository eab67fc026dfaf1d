package relay

import (
	"encoding/binary"
	"slices"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// claimSequences clears another session's values off the backend, before
// statements that could see them.
func (s *Session) claimSequences(stmts []effects.Statement, role exchange.Role) {
	if b := s.backend; s.needsSequences(stmts) {
		if b.sequences.Used() {
			s.run(sqlDiscardSequences, role).readAs(exchange.SequencesCleared)
		}
		b.sequences.Claim(s)
		s.seqHome = b
		s.sequences.Moved()
	} else if b.sequences.Used() && b.sequences.Owner() != s && !s.w.comesFirstInTransaction(stmts) && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.RunsCode }) {
		s.run(sqlDiscardSequences, role).readAs(exchange.SequencesCleared) // the function may just have been made to draw
		b.sequences.Clear()
	}
}

func (s *Session) needsSequences(stmts []effects.Statement) bool {
	return s.drawing().MayUse(stmts) && !s.ownsSequences()
}

// onItsPath returns a statement without other tenants' sequences, if the session's search path rules those out.
func (s *Session) onItsPath(st *effects.Statement) *effects.Statement {
	if w := s.w; st.Namesakes && w.query != nil && !w.judgement.Stale() {
		uses := (*seeker)(s).footprint(w.query, w.running())
		return uses.Drawing(st)
	}
	return st
}

// drawing gathers the facts for package currval, on its caller's stack.
func (s *Session) drawing() *currval.Request {
	r := new(currval.Request)
	s.drawingInto(r)
	return r
}

func (s *Session) drawingInto(r *currval.Request) {
	w := s.w
	r.Own, r.Attempt, r.Delta, r.Values, r.Made = &s.sequences, &w.currvals, &w.delta, &w.values, &w.made
	r.Settings, r.Told, r.Logins, r.Analyzer, r.Source = &s.settings, s.told, &s.class.logins, s.class.db.Analyzer(), (*source)(s)
	r.Flags, r.Redefined, r.Stale = w.flags, w.made.Redefined(w.flags, s.pin), w.judgement.Stale()
	r.Attached = s.backend != nil && s.backend.triggers.Attached()
}

// ownsSequences reports whether the backend's values are all the session's, and its latest.
func (s *Session) ownsSequences() bool {
	return s.backend.sequences.Owner() == s && s.seqHome == s.backend
}

// forgetSequences follows a DISCARD, which has cleared only the backend that ran it.
func (s *Session) forgetSequences() {
	if s.sequences = nil; s.seqHome != s.backend {
		s.seqHome = nil
	}
}

// forgetBackendsValues has the session go on as on another backend, whose values are cleared before it can see them.
func (s *Session) forgetBackendsValues() {
	s.seqHome = nil
	s.sequences.Moved()
}

// comesFirstInTransaction reports whether a statement could not commit by itself if one of the proxy's ran ahead of it.
func (w *work) comesFirstInTransaction(stmts []effects.Statement) bool {
	return !w.inBlock() && !w.Script.Several() && effects.AnyOf(stmts, effects.OwnTransaction)
}

// standsAlone reports whether every version of the server will find the statement at the cursor outside a block.
func (w *work) standsAlone() bool {
	return !w.inBlock() && !w.Script.Several() && (!w.executed || !w.Script.Active() && w.holdings.Statements() == 1) // its own Bind
}

// lendSequencesAhead is lendSequences for such a statement, at the start of an attempt. The values outlast their own transaction, until the epilogue.
func (s *Session) lendSequencesAhead(stmts []effects.Statement) {
	if w := s.w; len(s.sequences) > 0 && currval.Reads(stmts) && w.comesFirstInTransaction(stmts) && !effects.AnyOf(stmts, effects.Opaque) {
		text, _ := s.drawing().Lend(stmts, w.doubts.Opaque() || s.pin == session.Unnamed)
		s.run(sqlBeginPrelude, exchange.Prelude) // behind a Sync, the statement would run though the prelude had failed
		s.carrying().Set(probe.SequenceSetting, &text, false, exchange.Prelude)
		s.run(sqlCommit, exchange.Prelude)
		w.flight.Committed()
		w.currvals.LendForSession()
	}
}

// takeSequencesBack is part of the epilogue.
func (s *Session) takeSequencesBack() {
	if s.w.currvals.LentForSession() {
		s.carrying().Set(probe.SequenceSetting, nil, false, exchange.Epilogue)
	}
}

// lendSequences gives rewritten calls the values from earlier transactions.
func (s *Session) lendSequences(stmts []effects.Statement) {
	w := s.w
	if len(s.sequences) == 0 && !w.currvals.Lent() && !w.values.Differs() || !currval.Reads(stmts) || w.comesFirstInTransaction(stmts) {
		return
	}
	s.drawing().LendTo((*sender)(s), stmts, w.doubts.Opaque() || s.pin == session.Unnamed)
}

// noteParseDraws comes ahead of statements that are to be parsed, and may never run.
func (s *Session) noteParseDraws(stmts []effects.Statement) {
	for i := range stmts {
		if st := &stmts[i]; st.ParseDraws && s.w.Status() != wire.Failed {
			s.claimSequences(stmts, exchange.Support)
			s.drawing().Note(st)
			s.noteDraws(st)
		}
	}
}

// readSequences asks for the values that the transaction may have changed. One
// that it did not is an error, which skips the rest, so each gets a Sync of its own.
func (s *Session) readSequences() {
	advanced, together := s.w.currvals.ToRead(s.w.delta.Advanced, s.w.flags&(commit.Lasting|effects.SetsSequence) != 0)
	for i, oid := range slices.Backward(advanced) {
		if i < len(advanced)-1 {
			s.send(syncMessage, exchange.Optional)
		}
		if !s.w.flight.Open() {
			s.carrying().BorrowRoleAgain()
		}
		read, reads, args := sqlCurrval, exchange.SequenceValue, [][]byte{binary.BigEndian.AppendUint32(nil, oid)}
		if together {
			read, reads = sqlCurrvalAndLastval, exchange.SequenceAndLastval
		} else if oid == session.Lastval {
			read, args = sqlLastval, nil
		}
		s.run(read, exchange.Optional, args...).wants(want{reads: reads, oid: oid})
	}
	if s.w.flight.Open() {
		s.send(syncMessage, exchange.Optional)
	}
}

func (s *Session) loseSequences() {
	s.w.delta.LoseSequences(&s.sequences, s.w.history.Drawn(), !s.w.out.Unproven())
}
