package relay

import (
	"encoding/binary"
	"slices"
	"strconv"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
)

// No SQL sets currval or lastval without changing the sequence. So the proxy
// reads them after each transaction that may have moved them, and rewrites the
// calls to take those values when they run on another backend.

// claimSequences clears another session's values off the backend, before
// statements that could see them.
func (s *Session) claimSequences(stmts []effects.Statement, role role) {
	if b := s.backend; s.needsSequences(stmts) {
		if b.seqUsed {
			s.run(sqlDiscardSequences, role).reads = sequencesCleared
		}
		b.seqOwner, b.seqUsed, s.seqHome = s, true, b
	}
}

func (s *Session) needsSequences(stmts []effects.Statement) bool {
	for i := range stmts {
		if st := &stmts[i]; len(st.Sequences) > 0 || st.Flags&effects.ReadsSequence != 0 {
			return !s.ownsSequences()
		}
	}
	return false
}

// ownsSequences reports whether the backend's values are all the session's, and its latest.
func (s *Session) ownsSequences() bool { return s.backend.seqOwner == s && s.seqHome == s.backend }

func readsSequence(stmts []effects.Statement) bool {
	for i := range stmts {
		if stmts[i].Flags&(effects.ReadsSequence|effects.Unparsed) == effects.ReadsSequence {
			return true
		}
	}
	return false
}

// rewriteSequenceCalls returns the text with its calls rewritten, or nil if it has none.
func (s *Session) rewriteSequenceCalls(text []byte, stmts []effects.Statement) []byte {
	if !readsSequence(stmts) {
		return nil
	}
	return effects.RewriteSequenceCalls(text, s.told.Lexing)
}

// lendSequences gives rewritten calls the values from earlier transactions.
func (s *Session) lendSequences(stmts []effects.Statement) {
	w := s.w
	if len(s.sequences) == 0 && !w.lentSequences || !readsSequence(stmts) {
		return
	}
	changed := slices.Clone(w.advanced)
	for i := range stmts {
		if stmts[i].Flags&effects.OwnTransaction != 0 && !w.block && !w.wrapped {
			return // it must come first in its transaction
		}
		changed = s.sequences.Affected(changed, stmts[i].Sequences)
	}
	text := s.sequences.Text(changed)
	if w.opaque || s.pin == pinOpaque {
		text = "," // only the backend knows
	}
	w.lentSequences = true
	s.set(probe.SequenceSetting, &text, true, support)
}

func (s *Session) noteSequences(st *effects.Statement) {
	s.w.advanced = s.sequences.Affected(s.w.advanced, st.Sequences)
}

// readSequences asks for the values that the transaction may have changed. One
// that it did not is an error, which skips the rest, so each gets a Sync of its
// own. But lastval can follow a lone sequence, without which it has not changed.
func (s *Session) readSequences() {
	advanced := s.w.advanced
	for i, oid := range slices.Backward(advanced) {
		if i < len(advanced)-1 && len(advanced) > 2 {
			s.send(syncMessage, optional)
		}
		if !s.w.open {
			s.borrowRoleAgain()
		}
		var e *expect
		if oid == session.Lastval {
			e = s.run(sqlLastval, optional)
		} else {
			e = s.run(sqlCurrval, optional, binary.BigEndian.AppendUint32(nil, oid))
		}
		e.reads, e.oid = sequenceValue, oid
	}
	if s.w.open {
		s.send(syncMessage, optional)
	}
}

// capturedSequence is a value that was read after the transaction. It is empty if it was not the session's.
type capturedSequence struct {
	oid   uint32
	value string
}

func (s *Session) gotSequence(oid uint32, value []byte) {
	w, c := s.w, capturedSequence{oid: oid}
	if len(value) == 8 && (w.ownedSequences || s.ownsSequences()) {
		c.value = strconv.FormatInt(int64(binary.BigEndian.Uint64(value)), 10)
	}
	w.captured = append(w.captured, c)
}

// keepSequences gives the session the captured values, once no failover can take them back.
func (s *Session) keepSequences() {
	for _, c := range s.w.captured {
		if c.value != "" {
			s.sequences.Set(c.oid, c.value)
		}
	}
}

// loseSequences makes it an error to ask for values that went with the backend.
func (s *Session) loseSequences() {
	w := s.w
	if w.unproven != 0 {
		w.captured = nil
	}
	s.keepSequences()
	for _, oid := range slices.Concat(w.drawn, w.advanced) {
		if !slices.ContainsFunc(w.captured, func(c capturedSequence) bool { return c.oid == oid }) {
			s.sequences.Set(oid, session.Lost)
		}
	}
}
