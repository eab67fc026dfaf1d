// Package samevalues shows a transaction's statements and their replies to its generated.Values, which
// decides how a replay keeps the ids, UUIDs and time that the client has seen.
package samevalues

import (
	"slices"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
)

// Run is an attempt at one place in its input. It is made for one question, and is not kept.
type Run struct {
	tenure.Reader
	Values    *generated.Values
	Trail     *generated.Trail
	Pos       int
	Restarted bool // it may have restarted sequences
	InBlock   bool
	MayShow   bool // its client may be answered before it commits, and it has not failed
}

// Describe describes a statement there. text is nil if it is not the one that runs.
func (r Run) Describe(q *effects.Query, st *effects.Statement, index int, text, bind []byte) generated.Statement {
	if body := r.InContext(st).Body; body != nil {
		both := body[0]
		both.Flags, both.Sequences = both.Flags|st.Flags, slices.Concat(both.Sequences, st.Sequences)
		st, text = &both, nil
	}
	at := generated.Place{Message: r.Pos + len(bind), Statement: index}
	// A replay restarts a sequence again, and must then draw its values again too.
	restarted := r.Restarted && len(st.Sequences) > 0
	return generated.Statement{At: at, Query: q, Effects: st, Unseen: r.Unknown(st) && !effects.IsBare(st) || restarted, Text: text, Bind: bind}
}

// notes reports whether the client may be answered for generated values before they are committed.
func (r Run) notes(stmts []effects.Statement) bool {
	for i := 0; i < len(stmts) && r.MayShow; i++ {
		if st := &stmts[i]; generated.Matters(st) || r.Values.Watches() || st.Kind == effects.Execute || r.Unknown(st) {
			return true
		}
	}
	return false
}

// passes reports whether a rehearsal must know of a statement that is not noted.
func (r Run) passes(q *effects.Query) bool { return r.InBlock && r.MayShow && q != nil && !q.Steady }

// NotePiece follows the next statements of a Query as they are sent, and returns the ticket of the first. textOf takes a statement's index.
func (r Run) NotePiece(c *script.Script, stmts []effects.Statement, textOf func(int) []byte) (first generated.Ticket) {
	if !r.notes(stmts) || c.Sets() != nil {
		for i := 0; i < len(stmts) && c.Sets() == nil && r.passes(c.Query()); i++ {
			r.Trail.Pass(r.Describe(c.Query(), &stmts[i], c.Next()+i, textOf(c.Next()+i), nil))
		}
		r.Values.Skip()
		return 0
	}
	for i := range stmts {
		if ticket := r.Values.Note(r.Describe(c.Query(), &stmts[i], c.Next()+i, textOf(c.Next()+i), nil)); i == 0 {
			first = ticket
		} else if first+ticket != 0 && (first == 0 || int(ticket-first) != i) {
			r.Values.Forget() // an earlier run has cut the Query elsewhere
		}
	}
	return first
}

// NoteBound is NotePiece for a Bind.
func (r Run) NoteBound(st *session.Statement, stmts []effects.Statement, bind []byte) generated.Ticket {
	if len(stmts) != 1 || !r.notes(stmts) {
		if len(stmts) == 1 && r.passes(st.Query) {
			r.Trail.Pass(r.Describe(st.Query, &stmts[0], 0, BoundText(st), bind))
		}
		r.Values.Skip()
		return 0
	}
	return r.Values.Note(r.Describe(st.Query, &stmts[0], 0, BoundText(st), bind))
}

// BoundText returns that of a statement, unless SQL has prepared it.
func BoundText(st *session.Statement) []byte {
	if st.SQL {
		return nil
	}
	return st.Written()
}

// Rewind comes before the journal's own.
func Rewind(v *generated.Values, j *replay.Journal) {
	if j.Verifying() {
		v.Rewind(0)
	} else {
		v.Rewind(j.Passed())
	}
}

// SpellCurrvals returns a text whose inserts have the defaults written out that ask for a currval which the backend has lacked, or nil.
// No SQL gives a backend that, and only a call in the client's text can be given the session's. drawn is the session's.
func (r Run) SpellCurrvals(text []byte, stmts []effects.Statement, scope effects.Scope, drawn *session.Sequences, lacked func(uint32) bool) (spelt []byte) {
	copied := 0
	for i, span := range sqltext.Split(text, scope.Lexing, nil) {
		if i >= len(stmts) || slices.ContainsFunc(stmts[i].Sets, func(set effects.Setting) bool { return outline.IsPath(set.Name) }) {
			break
		}
		st := &stmts[i]
		if st.Kind != effects.Plain || st.Flags&(effects.ReadsSequence|effects.Writes) != effects.ReadsSequence|effects.Writes || st.Overloads || r.Unknown(st) {
			continue
		}
		insert := generated.SpellCurrvals(text[span.Start:span.End], scope, func(oid uint32) bool {
			return lacked(oid) && !slices.Contains(drawn.Affected(nil, st.Sequences), oid)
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
