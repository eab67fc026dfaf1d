package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/shared/wire"
)

// The transaction's generated.Values decides how a replay keeps the ids, UUIDs and time that its client has seen.
// This file shows it the statements and their replies, and sends the texts that it makes.

// keptStatement is the name under which such a text is prepared.
const keptStatement = session.ReservedPrefix + "kept"

// defaultPath is PostgreSQL's own search_path. The server's is known only by its hashtextextended.
const defaultPath, defaultPathHash = `"$user", public`, 7463518782477527009

// orDefaultPath takes a session's search path, which is empty if it goes by the server's.
func (db *database) orDefaultPath(path string) string {
	if path == "" && db.config.Values()["search_path"] == defaultPathHash {
		return defaultPath
	}
	return path
}

// asGenerating describes a statement at the cursor. text is nil if it is not the one that runs.
func (s *Session) asGenerating(q *effects.Query, st *effects.Statement, index int, text, bind []byte) generated.Statement {
	if body := s.executes(st); body != nil {
		both := body[0]
		both.Flags, both.Sequences = both.Flags|st.Flags, slices.Concat(both.Sequences, st.Sequences)
		st, text = &both, nil
	}
	at := generated.Place{Message: s.w.Pos() + len(bind), Statement: index}
	// A replay restarts a sequence again, and must then draw its values again too.
	restarted := s.w.tenure.MayHaveRestarted() && len(st.Sequences) > 0
	return generated.Statement{At: at, Query: q, Effects: st, Unseen: s.unseen(st) && !effects.IsBare(st) || restarted, Text: text, Bind: bind}
}

// notesValues reports whether the client may be answered for generated values before they are committed.
func (s *Session) notesValues(stmts []effects.Statement) bool {
	w := s.w
	if !w.HasBlock() && (w.plan.Read() || w.plan.LoneWrite()) {
		return false
	}
	for i := 0; i < len(stmts) && w.Status() != wire.Failed; i++ {
		if st := &stmts[i]; generated.Matters(st) || w.values.Watches() || st.Kind == effects.Execute || s.unseen(st) {
			return true
		}
	}
	return false
}

// notePiece follows statements of a Query that are being sent, and returns the ticket of the first.
func (s *Session) notePiece(stmts []effects.Statement, start int) (first generated.Ticket) {
	w := s.w
	if !s.notesValues(stmts) || w.Script.Sets() != nil {
		w.values.Skip()
		return 0
	}
	for i := range stmts {
		var text []byte
		if stmts[i].Flags&effects.ReadsSequence != 0 || w.values.Watches() {
			text = s.statementText(start + i)
		}
		if ticket := w.values.Note(s.asGenerating(w.Script.Query(), &stmts[i], start+i, text, nil)); i == 0 {
			first = ticket
		} else if first+ticket != 0 && (first == 0 || int(ticket-first) != i) {
			w.values.Forget() // an earlier run has cut the Query elsewhere
		}
	}
	return first
}

func (s *Session) statementText(index int) []byte {
	if s.w.Script.Message()[0] != wire.Query {
		return nil
	}
	return s.w.Script.PieceText(index, index+1, s.told.Lexing)
}

func boundText(st *session.Statement) []byte {
	if st.SQL {
		return nil
	}
	return st.Written()
}

// noteBound is notePiece for a Bind.
func (s *Session) noteBound(st *session.Statement, stmts []effects.Statement, bind []byte) generated.Ticket {
	if len(stmts) == 1 && tenure.HeedsTime(&stmts[0]) && s.w.tenure.Bound(&stmts[0], exchange.Parameters(bind), s.unseen(&stmts[0])) {
		s.restOn(effects.OnChance, nil)
	}
	if len(stmts) != 1 || !s.notesValues(stmts) {
		s.w.values.Skip()
		return 0
	}
	return s.w.values.Note(s.asGenerating(st.Query, &stmts[0], 0, boundText(st), bind))
}

// planPiece comes between enter and the next statement of a Query. If it returns false, the session is parked.
func (s *Session) planPiece(stmts []effects.Statement) (*generated.Plan, bool) {
	w := s.w
	if !w.values.Keeps() || w.Script.Sets() != nil || w.skips(&stmts[0]) {
		return nil, true
	}
	return s.planValues(s.asGenerating(w.Script.Query(), &stmts[0], w.Script.Next(), s.statementText(w.Script.Next()), nil), nil, s.told.Lexing)
}

// planBound is planPiece for a Bind.
func (s *Session) planBound(st *session.Statement, stmts []effects.Statement, bind []byte) (*generated.Plan, bool) {
	if w := s.w; !w.values.Keeps() || len(stmts) != 1 || w.skips(&stmts[0]) {
		return nil, true
	}
	return s.planValues(s.asGenerating(st.Query, &stmts[0], 0, boundText(st), bind), st.ParameterTypes(), st.Parsed.Lexing)
}

func (s *Session) planValues(st generated.Statement, types []uint32, lexing effects.Lexing) (*generated.Plan, bool) {
	w := s.w
	scope := effects.Scope{Analyzer: s.class.db.Analyzer(), Lexing: lexing, Path: s.knownPath()}
	if st.Query != nil && st.Query.Narrowed() {
		scope.Sight = s.sight()
	}
	plan := w.values.Plan(st, types, scope)
	if plan.Made() && plan.Rewritten() != nil && st.Effects.ShowsText {
		s.fail(failure.NotReplayed(replay.ShowsGenerated)) // its code would store the text that keeps the value
		return nil, false
	} else if plan.Made() {
		return plan, true
	}
	waiting := s.park(forParser)
	s.r.world.Compute(plan.Make, func(finished bool) {
		switch {
		case !waiting.valid():
		case !finished:
			s.endAfterPanic(s.backend)
		default:
			w.values.Take(plan)
			waiting.wake()
		}
	})
	return nil, false
}

// knownPath returns the session's search path, with $user spelled out if it can be. It is empty if it is not known.
func (s *Session) knownPath() string {
	w, path := s.w, s.class.db.orDefaultPath(s.searchPath())
	_, hasRole := s.class.loginValue("role")
	switch {
	case w.delta.Touches(outline.IsPath) || s.mayHaveOwnObjects():
		return ""
	case hasRole, slices.ContainsFunc(outline.Identity[:], s.settings.Has), w.delta.Touches(func(name string) bool { return slices.Contains(outline.Identity[:], name) }):
		return path
	}
	return strings.ReplaceAll(path, "$user", s.class.User)
}

// admitValues comes just before a statement is executed. If it returns false, the transaction has failed.
func (s *Session) admitValues(plan *generated.Plan) bool {
	cause := s.w.values.Admit(plan)
	if cause != "" {
		s.fail(failure.NotReplayed(cause))
	} else if d := &s.w.delta; plan != nil {
		d.Advanced = s.sequences.Affected(d.Advanced, s.w.values.Kept()) // among many tenants, the analysis does not name them
	}
	return cause == ""
}

// prepareKept has the backend parse a plan's text in place of a client's statement.
func (s *Session) prepareKept(text []byte, st *session.Statement, stmts []effects.Statement) {
	if rewritten := s.rewriteToRun(text, stmts); rewritten != nil {
		text = rewritten.Text
	}
	kept := *st
	if kept.Text = text; slices.Contains(s.w.toRevise, st) {
		kept.Parsed = nil // the settings of its Parse are still those of the backend
	}
	s.sendClose('S', keptStatement, exchange.Support)
	s.parseAs(keptStatement, &kept, exchange.Support)
}

// noteValues takes a reply to a client's statement, or part of a row, before it joins the output.
func (s *Session) noteValues(e *expect, p []byte, isRow bool) {
	w := s.w
	end := w.journal.Passed() + w.out.Len() + len(p)
	if isRow {
		w.values.Rows(e.values, p, end, s.r.cfg.MaxJournal)
	} else if p[0] == wire.CommandComplete {
		tag := wire.Body(p)
		if w.values.Completed(e.values, tag.String(), end); len(e.fx) > 1 {
			e.values++
		}
	}
}

// rewindValues comes before the journal's own Rewind.
func (w *work) rewindValues() {
	if w.journal.Verifying() {
		w.values.Rewind(0)
	} else {
		w.values.Rewind(w.journal.Passed())
	}
}

// withCurrvals returns the text to send for inserts whose backend lacks the currval that a column's default asks for, or nil.
// No SQL gives a backend that, and only a call in the client's text can be given the session's. So the default is written out.
func withCurrvals(s *Session, written func() []byte, stmts []effects.Statement, lexing effects.Lexing) (spelt []byte) {
	w := s.w
	if len(s.sequences) == 0 || !readsSequence(stmts) || w.values.Keeps() || effects.ShowsText(stmts) || w.query == nil {
		return nil
	}
	lacked := func(oid uint32) bool {
		return s.sequences.Has(oid) && s.sequences.Away(oid) && !slices.Contains(w.delta.Advanced, oid)
	}
	if !s.class.db.Analyzer().DefaultsToCurrval(w.query, lacked) {
		return nil
	}
	text := written()
	scope, copied := effects.Scope{Analyzer: s.class.db.Analyzer(), Lexing: lexing, Path: s.knownPath()}, 0
	for i, span := range sqltext.Split(text, lexing, nil) {
		if i >= len(stmts) || setsPath(&stmts[i]) {
			break
		}
		st := &stmts[i]
		if st.Kind != effects.Plain || st.Flags&(effects.ReadsSequence|effects.Writes) != effects.ReadsSequence|effects.Writes || st.Overloads || s.unseen(st) {
			continue
		}
		insert := generated.SpellCurrvals(text[span.Start:span.End], scope, func(oid uint32) bool {
			return lacked(oid) && !slices.Contains(s.sequences.Affected(nil, st.Sequences), oid)
		})
		if insert != nil {
			spelt, copied = slices.Concat(spelt, text[copied:span.Start], []byte(" "), insert), span.End
		}
	}
	if spelt == nil {
		return nil
	}
	return append(spelt, text[copied:]...)
}
