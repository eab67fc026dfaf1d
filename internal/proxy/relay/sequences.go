package relay

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/seal"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// No SQL sets currval or lastval without changing the sequence. So the proxy
// reads them after each transaction that may have moved them, and rewrites the
// calls to take those values when they run on another backend.

// claimSequences clears another session's values off the backend, before
// statements that could see them.
func (s *Session) claimSequences(stmts []effects.Statement, role exchange.Role) {
	if b := s.backend; s.needsSequences(stmts) {
		if b.seqUsed {
			s.run(sqlDiscardSequences, role).readAs(exchange.SequencesCleared)
		}
		b.seqOwner, b.seqUsed, s.seqHome = s, true, b
		s.sequences.Moved()
	} else if b.seqUsed && b.seqOwner != s && !s.w.comesFirstInTransaction(stmts) && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.RunsCode }) {
		s.run(sqlDiscardSequences, role).readAs(exchange.SequencesCleared) // the function may just have been made to draw
		b.seqOwner, b.seqUsed = nil, false
	}
}

func (s *Session) needsSequences(stmts []effects.Statement) bool {
	for i := range stmts {
		st := &stmts[i]
		// Clearing takes the snapshot.
		if len(st.Sequences) > 0 || st.Flags&effects.ReadsSequence != 0 || s.w.judgement.Stale() && !effects.IsBare(st) || s.mayDrawUnseen(st) {
			return !s.ownsSequences()
		}
	}
	return false
}

// ownsSequences reports whether the backend's values are all the session's, and its latest.
func (s *Session) ownsSequences() bool { return s.backend.seqOwner == s && s.seqHome == s.backend }

// forgetSequences follows a DISCARD, which has cleared only the backend that ran it.
func (s *Session) forgetSequences() {
	if s.sequences = nil; s.seqHome != s.backend {
		s.seqHome = nil
	}
}

func readsSequence(stmts []effects.Statement) bool {
	for i := range stmts {
		if stmts[i].Flags&(effects.ReadsSequence|effects.Unparsed) == effects.ReadsSequence {
			return true
		}
	}
	return false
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
	if w := s.w; len(s.sequences) > 0 && readsSequence(stmts) && w.comesFirstInTransaction(stmts) && !effects.AnyOf(stmts, effects.Opaque) {
		text, _ := s.sequencesFor(stmts)
		s.carrying().Set(probe.SequenceSetting, &text, false, exchange.Prelude)
		s.send(syncMessage, exchange.Prelude)
		w.own.Note(exchange.LentForSession)
	}
}

// takeSequencesBack is part of the epilogue.
func (s *Session) takeSequencesBack() {
	if s.w.own.Has(exchange.LentForSession) {
		s.carrying().Set(probe.SequenceSetting, nil, false, exchange.Epilogue)
	}
}

// lendSequences gives rewritten calls the values from earlier transactions.
func (s *Session) lendSequences(stmts []effects.Statement) {
	w := s.w
	if len(s.sequences) == 0 && !w.own.Has(exchange.LentSequences) && !w.values.Differs() || !readsSequence(stmts) || w.comesFirstInTransaction(stmts) {
		return
	}
	text, doubted := s.sequencesFor(stmts)
	w.own.Note(exchange.LentSequences)
	if s.carrying().Set(probe.SequenceSetting, &text, true, exchange.Support); doubted != "" && s.class.db.Analyzer().RunsDo() {
		s.carrying().Set(probe.DoubtedSetting, &doubted, true, exchange.Support)
		s.run(sqlSettleDoubted, exchange.Support)
	}
}

// sequencesFor returns the values of probe.SequenceSetting and probe.DoubtedSetting for some statements.
func (s *Session) sequencesFor(stmts []effects.Statement) (text, doubted string) {
	w := s.w
	var changed []uint32
	for i := range stmts {
		if st := &stmts[i]; st.Unseen && w.made.takesPlainly(st) {
			changed = s.sequences.Affected(append(changed, session.Lastval), st.Sequences[1:]) // the first stands for its table's
		} else {
			changed = s.sequences.Affected(changed, s.drawnBy(st))
		}
		if i < len(stmts)-1 && (s.mayDrawUnseen(&stmts[i]) || stmts[i].Flags&effects.Defines == effects.Defines) {
			changed = s.sequences.Affected(changed, seal.AnySequence)
		}
	}
	if oid := s.sequences.Last(); oid != 0 && !s.class.db.Analyzer().HasSequence(oid) {
		changed = append(changed, session.Lastval) // the server forgets it with its sequence
	}
	if w.doubts.Opaque() || s.pin == session.Unnamed {
		return w.values.Lent() + ",", "" // only the backend knows
	}
	text = w.values.Lent() + s.sequences.Text(slices.Concat(changed, w.delta.Advanced))
	if w.flags&(effects.Holds|effects.SetsSequence) != 0 {
		changed = append(changed, session.Lastval) // see missedSequence
	}
	return text, s.sequences.Doubted(w.delta.Advanced, changed)
}

var sqlSettleDoubted = session.Own(probe.SettleDoubted)

var errTrappedCurrval = failure.Explained(failure.New(failure.CodeNotRunnable, "currval and lastval cannot give this session's value within a function"),
	"The statement did not run. The value was drawn on another server connection, and the function would trap that error and go on without it.",
	"Pass the value as an argument, or call the function in the transaction that calls nextval.")

var errSequenceLost = failure.Explained(failure.New(failure.CodeNotRunnable, "the session's value of this sequence was %s", session.Lost),
	"It could not be read after the transaction that drew it, because of a failure, a lock on the sequence or a missing right to it.", "Use RETURNING.")

// quotesLost reports whether an error is a rewritten call's refusal to take session.Lost for a number.
func quotesLost(msg []byte) bool {
	const codeInvalidText = "22P02"
	return string(wire.Field(msg, 'C')) == codeInvalidText && bytes.Contains(wire.Field(msg, 'M'), []byte(session.Lost))
}

// holdsTrapped refuses statements whose code would take a value that the backend lacks for one that was never drawn.
func (s *Session) holdsTrapped(stmts []effects.Statement) bool {
	w := s.w
	for i := range stmts {
		st := &stmts[i]
		if w.skips(st) {
			continue
		}
		if !s.holdsTrapped(s.executes(st)) {
			return false
		}
		for _, oid := range st.Trapped {
			// One that is Opaque may draw only because it has found nothing.
			if s.sequences.Away(oid) && !slices.Contains(w.delta.Advanced, oid) &&
				(st.Flags&effects.Opaque != 0 || !slices.Contains(s.sequences.Affected(nil, st.Sequences), oid)) {
				s.refuse(errTrappedCurrval)
				return false
			}
		}
	}
	return true
}

func (s *Session) noteSequences(st *effects.Statement) {
	// DDL seldom draws, so after that it is only an older value that must not stand.
	if s.noteDrawnBy(st); s.mayDrawUnseen(st) && (len(s.sequences) > 0 || st.Flags&effects.Schema == 0) {
		s.mayAdvance(seal.AnySequence)
	}
}

func (s *Session) noteDrawnBy(st *effects.Statement) {
	if s.mayAdvance(s.drawnBy(st)); st.Namesakes {
		s.w.own.Note(exchange.OwesLastvalAlone) // it may be from one that the guess has left out
	}
}

func (s *Session) mayAdvance(oids []uint32) {
	w := s.w
	if w.delta.Advanced = s.sequences.Affected(w.delta.Advanced, oids); slices.Contains(oids, 0) {
		w.own.Note(exchange.OwesLastvalAlone)
	}
}

// noteParseDraws comes ahead of statements that are to be parsed, and may never run.
func (s *Session) noteParseDraws(stmts []effects.Statement) {
	for i := range stmts {
		if st := &stmts[i]; st.ParseDraws && s.w.Status() != wire.Failed {
			s.claimSequences(stmts, exchange.Support)
			s.noteSequences(st)
			s.noteDraws(st)
		}
	}
}

// noteBoundDraws adds the sequences that a statement's parameters name to those that are read back.
func (s *Session) noteBoundDraws(st *effects.Statement, bind []byte) {
	for i := 0; i < len(st.Draws) && len(bind) > 0; i++ {
		value, isBinary := exchange.BoundValue(bind, st.Draws[i])
		names := []string{string(value)}
		if isBinary && len(value) == 4 { // it may be a regclass
			names = append(names, strconv.FormatUint(uint64(binary.BigEndian.Uint32(value)), 10))
		}
		for _, name := range names {
			named := s.class.db.Analyzer().Drawing(name, s.told.Lexing)
			s.noteDrawnBy(&named)
		}
	}
}

// mayDrawUnseen reports whether a statement may use a sequence that its analysis does not show.
func (s *Session) mayDrawUnseen(st *effects.Statement) bool {
	attached := s.backend != nil && s.backend.triggers.Attached() // a temporary view may hide a table
	return st.Traits&effects.SetsUnnamed != 0 || (st.Flags&effects.Writes != 0 || st.RunsCode || attached) && !effects.IsBare(st) && s.unseen(st)
}

// maxReadBack is the most sequences that are read by name after one statement.
const maxReadBack = 64

// drawnBy returns the sequences that are worth reading after a statement. With a schema for each
// tenant its analysis has every tenant's, and to read one that was not drawn on is an error in the server's log.
func (s *Session) drawnBy(st *effects.Statement) []uint32 {
	if drawn := s.reachedBy(st); len(drawn) <= maxReadBack {
		return drawn
	}
	return seal.AnySequence
}

// reachedBy is a guess. It leaves out only sequences of which the session has no value, so a wrong one costs an error from currval.
func (s *Session) reachedBy(st *effects.Statement) []uint32 {
	if !st.Namesakes || s.w.delta.Touches(outline.IsPath) || setsPath(st) {
		return st.Sequences
	}
	a, path, written := s.class.db.Analyzer(), s.searchPath(), effects.Qualifiers(s.w.running(), s.told.Lexing)
	likely := func(schema string) bool { return s.leadsTo(path, schema) || written[schema] }
	drawn := a.Reachable(st.Sequences, likely)
	if path == "" && len(drawn) < len(st.Sequences) {
		path = defaultPath
		drawn = a.Reachable(st.Sequences, likely)
	}
	for _, oid := range st.Sequences {
		if s.sequences.Has(oid) && !slices.Contains(drawn, oid) {
			drawn = append(drawn, oid) // stored code may name any schema, and an older value must not stand
		}
	}
	return drawn
}

// leadsTo reports whether a search path may lead the session to a schema.
func (s *Session) leadsTo(path, schema string) bool {
	if strings.Contains(path, "$user") {
		role, has := s.settings.Get("role")
		if !has {
			role, _ = s.class.logins.Value("role")
		}
		user, _ := s.settings.Get("session_authorization")
		if strings.EqualFold(role, schema) || strings.EqualFold(user, schema) || strings.EqualFold(s.class.User, schema) {
			return true
		}
	}
	for entry := range strings.SplitSeq(path, ",") {
		if strings.EqualFold(strings.Trim(entry, "\" \t\n\r\f\v"), schema) {
			return true
		}
	}
	return false
}

func setsPath(st *effects.Statement) bool {
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return outline.IsPath(set.Name) })
}

// searchPath is empty if the session goes by the server's.
func (s *Session) searchPath() string {
	path, has := s.settings.Get("search_path")
	if !has {
		path, _ = s.class.logins.Value("search_path")
	}
	return path
}

// readSequences asks for the values that the transaction may have changed. One
// that it did not is an error, which skips the rest, so each gets a Sync of its own.
// If only one sequence can have been drawn on, lastval has changed only if that has.
func (s *Session) readSequences() {
	advanced := s.w.delta.Advanced
	together := len(advanced) == 2 && !s.w.own.Has(exchange.OwesLastvalAlone) && s.w.flags&(commit.Lasting|effects.SetsSequence) == 0
	if together {
		advanced = advanced[1:]
	}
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

func (s *Session) gotSequence(oid uint32, value []byte) {
	text := ""
	if kept, differs := s.w.values.Left(oid); differs {
		text = kept
	} else if len(value) == 8 && (s.w.ownedSequences || s.ownsSequences()) {
		text = strconv.FormatInt(int64(binary.BigEndian.Uint64(value)), 10)
	}
	s.w.delta.Capture(oid, text)
}

// missedSequence is gotSequence for an error. An older value stands only if the server says that it has none,
// which for lastval it also does after a setval, and when the sequence is gone.
func (s *Session) missedSequence(oid uint32, code []byte) {
	w := s.w
	unsure := oid == session.Lastval && s.sequences.Has(oid) &&
		(w.flags&effects.Holds != 0 || w.flags&effects.SetsSequence != 0 && s.sequences.MayBeLast(w.delta.Advanced))
	if kept, differs := w.values.Left(oid); differs {
		w.delta.Capture(oid, kept)
	} else if string(code) == failure.CodeInternal && oid != session.Lastval && !s.class.db.Analyzer().HasSequence(oid) {
		w.delta.Capture(oid, session.Dropped) // or each later migration would ask for it again
	} else if string(code) != failure.CodeNotRunnable || unsure {
		w.delta.Capture(oid, session.Lost)
	}
}

func (s *Session) loseSequences() {
	s.w.delta.LoseSequences(&s.sequences, s.w.history.Drawn(), !s.w.out.Unproven())
}
