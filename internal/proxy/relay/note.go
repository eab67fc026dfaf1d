package relay

import (
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/sight"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// note adds what statements that are being bound or sent can do to the attempt.
func (s *Session) note(stmts []effects.Statement) {
	w := s.w
	w.executed = true
	s.backend.reuse.NoteUse(&s.user, s.class.db.Analyzer().Version())
	if c := &w.Script; c.Active() && c.Message()[0] == wire.Query {
		s.noteSample(c.Query(), nil, nil)
	}
	s.noteInBlock(stmts)
	for i := range stmts {
		st := &stmts[i]
		flags := st.Flags
		w.used = w.used || !st.IsFetch
		switch {
		case w.skips(st):
			s.noteParseDraws(stmts[i : i+1]) // as a PREPARE may
			continue
		case st.Kind == effects.DiscardAll:
			flags = flags&^(effects.OwnTransaction|effects.Writes) | effects.Holds
		case w.avoid.Distrusted():
			flags |= effects.Writes
		}
		if w.flags&effects.Schema != 0 || st.Validates {
			s.backend.reuse.MakePrivate() // the catalog does not show what it may have left there
		}
		if !s.short() {
			s.backend.reuse.NoteSoil(s.needing(), st, w.made.Anything())
		}
		flags |= w.made.Beyond(st, w.flags, s.pin, s.class.db.Analyzer())
		if st.MayCommit && flags&effects.Opaque != 0 {
			w.judgement.RanUnknownProcedure()
		}
		s.drawing().Note(s.onItsPath(st))
		if w.holdings.note(st, s.escapesAnalysis(st)); w.holdings.HidesLocks() {
			s.locks.Doubt()
		}
		if w.made.Add(st, flags); flags&effects.Writes != 0 {
			w.tenure.MayHaveXID()
		}
		if w.mayHaveDone(flags); flags&effects.Opaque != 0 {
			s.backend.statements.Doubt()
		}
		w.commit.Run(commit.RiskOf(st, flags, w.inBlock()))
		w.mayKeepSnapshot(st.Isolation == effects.Snapshot)
		w.triggers.Note(st)
		w.unfollowed = w.unfollowed || st.Unfollowed
		s.noteBasis(st)
	}
	if cause := w.basis.Bar(w.asRun()); cause != "" {
		s.listUnreplayable(cause)
	}
}

// parsedQuery follows a Parse of the proxy's that stands for a query of the client's.
func (w *work) parsedQuery() { w.executed, w.snapshotTaken = true, true }

// unseen reports whether a statement may use objects that its analysis knows nothing of.
func (s *Session) unseen(st *effects.Statement) bool {
	return sight.Unseen(st, s.w.made.Redefined(s.w.flags, s.pin))
}

// noteRun adds what statements that are being executed do to the session. A portal
// can be executed long after its Bind, or never, and the order of these changes matters.
func (s *Session) noteRun(stmts []effects.Statement, bind []byte) {
	s.noteSteering(stmts, bind, true)
	if outline.NamesSettings(stmts) {
		s.customs().NoteFirstSets(stmts, bind)
	}
	s.noteRan(stmts, bind)
}

// noteRan is the part of that which also does for statements that have run.
func (s *Session) noteRan(stmts []effects.Statement, bind []byte) {
	w := s.w
	for i := range stmts {
		st := &stmts[i]
		w.holdings.Copies.NoteRun(st)
		if w.tenure.Sent(st, s.flagsOf(st)); w.skips(st) {
			continue
		}
		if body := s.executes(st); body != nil {
			s.note(body)
			s.noteRan(body, nil)
		}
		w.snapshotTaken = w.snapshotTaken || effects.TakesSnapshot(st)
		if !s.short() {
			s.noteSettings(st, bind)
		}
		s.needCheck(st)
		s.noteDraws(st)
		w.noteSchemaAsked(st)
		if !w.made.TakesPlainly(st) {
			s.noteDependency(st)
		}
		if st.SetsAny {
			s.customs().NoteComputedNames(st)
		}
		if len(st.Gets) > 0 {
			s.customs().NoteComputedReads(st)
		}
		if !s.short() {
			s.noteUnnamed(st, bind)
		}
	}
}

// skips reports whether sending a statement runs nothing: a PREPARE's body waits,
// and in a failed block it is refused, or it is ROLLBACK TO.
func (w *work) skips(st *effects.Statement) bool {
	return st.Kind == effects.Prepare || w.Status() == wire.Failed && st.Flags&effects.Unparsed == 0
}
