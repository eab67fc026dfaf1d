// Package currval keeps currval and lastval right for a session whose transactions run on different backends.
//
// No SQL sets currval or lastval without changing the sequence. So the proxy
// reads them after each transaction that may have moved them, and rewrites the
// calls to take those values when they run on another backend.
package currval

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/seal"
	"holdfast/internal/proxy/relay/sight"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Request is how things stand with a session's sequences. It is made for one question, and is not kept.
type Request struct {
	Own      *session.Sequences // as of its last transaction's end
	Attempt  *Attempt
	Delta    *session.Delta
	Values   *generated.Values // that a replay keeps
	Made     *sight.Made
	Settings *session.Settings
	Told     *session.Parameters
	Logins   *login.Class
	Analyzer *effects.Analyzer
	Source   outline.Source
	Flags    effects.Flags // of all the attempt's statements

	Redefined bool // see sight.Made
	Attached  bool // a temporary view may hide a table
	Stale     bool // a statement depends on a change that is under way
}

func (r *Request) executes(st *effects.Statement) []effects.Statement {
	if st.Kind != effects.Execute {
		return nil
	}
	return r.Source.Prepared(st.Name)
}

// MayUse reports whether the statements could see or change the values that their backend has.
func (r *Request) MayUse(stmts []effects.Statement) bool {
	for i := range stmts {
		st := &stmts[i]
		// Clearing takes the snapshot.
		if len(st.Sequences) > 0 || st.Flags&effects.ReadsSequence != 0 || r.Stale && !effects.IsBare(st) || r.MayDrawUnseen(st) {
			return true
		}
	}
	return false
}

// Reads reports whether the statements are known to call currval or lastval.
func Reads(stmts []effects.Statement) bool {
	for i := range stmts {
		if stmts[i].Flags&(effects.ReadsSequence|effects.Unparsed) == effects.ReadsSequence {
			return true
		}
	}
	return false
}

// Lend returns the values of probe.SequenceSetting and probe.DoubtedSetting for some statements. opaque says that code which is not understood has run.
func (r *Request) Lend(stmts []effects.Statement, opaque bool) (text, doubted string) {
	var changed []uint32
	for i := range stmts {
		if st := &stmts[i]; st.Unseen && r.Made.TakesPlainly(st) {
			changed = r.Own.Affected(append(changed, session.Lastval), st.Sequences[1:]) // the first stands for its table's
		} else {
			changed = r.Own.Affected(changed, r.drawnBy(st))
		}
		if i < len(stmts)-1 && (r.MayDrawUnseen(&stmts[i]) || stmts[i].Flags&effects.Defines == effects.Defines) {
			changed = r.Own.Affected(changed, seal.AnySequence)
		}
	}
	if oid := r.Own.Last(); oid != 0 && !r.Analyzer.HasSequence(oid) {
		changed = append(changed, session.Lastval) // the server forgets it with its sequence
	}
	if opaque {
		return r.Values.Lent() + ",", "" // only the backend knows
	}
	text = r.Values.Lent() + r.Own.Text(slices.Concat(changed, r.Delta.Advanced))
	if r.Flags&(effects.Holds|effects.SetsSequence) != 0 {
		changed = append(changed, session.Lastval) // see Missed
	}
	return text, r.Own.Doubted(r.Delta.Advanced, changed)
}

// ErrTrapped is for statements that are not Untrapped.
var ErrTrapped = failure.Explained(failure.New(failure.CodeNotRunnable, "currval and lastval cannot give this session's value within a function"),
	"The statement did not run. The value was drawn on another server connection, and the function would trap that error and go on without it.",
	"Pass the value as an argument, or call the function in the transaction that calls nextval.")

// ErrLost stands for the error that QuotesLost finds.
var ErrLost = failure.Explained(failure.New(failure.CodeNotRunnable, "the session's value of this sequence was %s", session.Lost),
	"It could not be read after the transaction that drew it, because of a failure, a lock on the sequence or a missing right to it.", "Use RETURNING.")

// QuotesLost reports whether an error is a rewritten call's refusal to take session.Lost for a number.
func QuotesLost(msg []byte) bool {
	const codeInvalidText = "22P02"
	return string(wire.Field(msg, 'C')) == codeInvalidText && bytes.Contains(wire.Field(msg, 'M'), []byte(session.Lost))
}

// Untrapped is false for statements whose code would take a value that the backend lacks for one that was never drawn.
func (r *Request) Untrapped(stmts []effects.Statement) bool {
	for i := range stmts {
		st := &stmts[i]
		if r.Source.Skips(st) {
			continue
		}
		if !r.Untrapped(r.executes(st)) {
			return false
		}
		for _, oid := range st.Trapped {
			// One that is Opaque may draw only because it has found nothing.
			if r.Own.Away(oid) && !slices.Contains(r.Delta.Advanced, oid) &&
				(st.Flags&effects.Opaque != 0 || !slices.Contains(r.Own.Affected(nil, st.Sequences), oid)) {
				return false
			}
		}
	}
	return true
}

// Note adds the sequences that a statement may draw on to those that are read back.
func (r *Request) Note(st *effects.Statement) {
	// DDL seldom draws, so after that it is only an older value that must not stand.
	if r.noteDrawnBy(st); r.MayDrawUnseen(st) && (len(*r.Own) > 0 || st.Flags&effects.Schema == 0) {
		r.mayAdvance(seal.AnySequence)
	}
}

func (r *Request) noteDrawnBy(st *effects.Statement) {
	if r.mayAdvance(r.drawnBy(st)); st.Namesakes {
		r.Attempt.unnamed = true // it may be from one that the guess has left out
	}
}

func (r *Request) mayAdvance(oids []uint32) {
	if r.Delta.Advanced = r.Own.Affected(r.Delta.Advanced, oids); slices.Contains(oids, 0) {
		r.Attempt.unnamed = true
	}
}

// NoteBound adds the sequences that a statement's parameters name to those that are read back.
func (r *Request) NoteBound(st *effects.Statement, bind []byte) {
	for i := 0; i < len(st.Draws) && len(bind) > 0; i++ {
		value, isBinary := exchange.BoundValue(bind, st.Draws[i])
		names := []string{string(value)}
		if isBinary && len(value) == 4 { // it may be a regclass
			names = append(names, strconv.FormatUint(uint64(binary.BigEndian.Uint32(value)), 10))
		}
		for _, name := range names {
			named := r.Analyzer.Drawing(name, r.Told.Lexing)
			r.noteDrawnBy(&named)
		}
	}
}

// MayDrawUnseen reports whether a statement may use a sequence that its analysis does not show.
func (r *Request) MayDrawUnseen(st *effects.Statement) bool {
	return st.Traits&(effects.SetsUnnamed|effects.SetsKnown) != 0 || (st.Flags&effects.Writes != 0 || st.RunsCode || r.Attached) && !effects.IsBare(st) && sight.Unseen(st, r.Redefined)
}

// maxReadBack is the most sequences that are read by name after one statement.
const maxReadBack = 64

// drawnBy returns the sequences that are worth reading after a statement. With a schema for each
// tenant its analysis has every tenant's, and to read one that was not drawn on is an error in the server's log.
func (r *Request) drawnBy(st *effects.Statement) []uint32 {
	if drawn := r.reachedBy(st); len(drawn) <= maxReadBack {
		return drawn
	}
	return seal.AnySequence
}

// reachedBy is a guess. It leaves out only sequences of which the session has no value, so a wrong one costs an error from currval.
func (r *Request) reachedBy(st *effects.Statement) []uint32 {
	if !st.Namesakes || r.Delta.Touches(outline.IsPath) || sight.SetsPath(st) {
		return st.Sequences
	}
	a, path, written := r.Analyzer, r.Logins.Standing(r.Settings, "search_path"), effects.Qualifiers(r.Source.Running(), r.Told.Lexing)
	likely := func(schema string) bool { return sight.LeadsTo(r.Logins, r.Settings, path, schema) || written[schema] }
	drawn := a.Reachable(st.Sequences, likely)
	if path == "" && len(drawn) < len(st.Sequences) {
		path = sight.DefaultPath
		drawn = a.Reachable(st.Sequences, likely)
	}
	for _, oid := range st.Sequences {
		if r.Own.Has(oid) && !slices.Contains(drawn, oid) {
			drawn = append(drawn, oid) // stored code may name any schema, and an older value must not stand
		}
	}
	return drawn
}

// Got takes a value that has been read back. owned says that the backend's values were the session's.
func (r *Request) Got(oid uint32, value []byte, owned bool) {
	text := ""
	if kept, differs := r.Values.Left(oid); differs {
		text = kept
	} else if len(value) == 8 && owned {
		text = strconv.FormatInt(int64(binary.BigEndian.Uint64(value)), 10)
	}
	r.Delta.Capture(oid, text)
}

// Missed is Got for an error. An older value stands only if the server says that it has none,
// which for lastval it also does after a setval, and when the sequence is gone.
func (r *Request) Missed(oid uint32, code []byte) {
	unsure := oid == session.Lastval && r.Own.Has(oid) &&
		(r.Flags&effects.Holds != 0 || r.Flags&effects.SetsSequence != 0 && r.Own.MayBeLast(r.Delta.Advanced))
	if kept, differs := r.Values.Left(oid); differs {
		r.Delta.Capture(oid, kept)
	} else if string(code) == failure.CodeInternal && oid != session.Lastval && !r.Analyzer.HasSequence(oid) {
		r.Delta.Capture(oid, session.Dropped) // or each later migration would ask for it again
	} else if string(code) != failure.CodeNotRunnable || unsure {
		r.Delta.Capture(oid, session.Lost)
	}
}
