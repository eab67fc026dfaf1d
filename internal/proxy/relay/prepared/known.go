package prepared

import (
	"bytes"
	"hash/maphash"
	"time"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Many drivers prepare a statement in one request, and run it in the next. The first needs no backend if a server has just described the
// same text for the same role and settings, and the catalog has had no change since. Every change of a definition is announced before it commits.
//
// A reload, and a change of rights on a direct connection, are not. So a description lasts only for a moment, and nothing runs on its word:
// the statement is presumed until a backend has parsed it for its session, which is done in the packet that first runs it.

const (
	descriptionLasts   = time.Second
	mostDescriptions   = 4096
	largestDescription = 8 << 10
)

// Descriptions has what servers have lately said of statements. C tells apart the sessions whose backends differ at their login.
type Descriptions[C comparable] struct {
	byKey map[descriptionKey[C]]Description
}

type descriptionKey[C comparable] struct {
	class    C
	question uint64
}

// Description is the body of a ParameterDescription, and a whole RowDescription or NoData.
type Description struct {
	types, columns []byte
	until          time.Duration
}

var questionSeed = maphash.MakeSeed()

// Question identifies all else that the answer to a Parse depends on. changes counts the catalog's.
// It is zero for a statement whose Parse does more than look at the catalog.
func (c *Context) Question(draft *session.Statement, q *effects.Query, changes uint64) uint64 {
	const unusual = effects.Opaque | effects.Schema | effects.OwnTransaction | effects.NeedsBlock | effects.CopyIn
	if len(q.Statements) != 1 || !HasOwnResult(q) {
		return 0
	}
	if st := &q.Statements[0]; st.Kind != effects.Plain || st.Flags&unusual != 0 || !effects.TakesSnapshot(st) || st.IsCursor || st.ParseDraws ||
		st.Flags&effects.TransactionTime != 0 && effects.ReadsClockWhenParsed(draft.Text, c.Reported.Lexing) {
		return 0
	}
	parts := [...]uint64{maphash.Bytes(questionSeed, draft.Text), maphash.Bytes(questionSeed, draft.Types), c.Eager.Hash(), c.Reported.Hash, changes}
	return maphash.Comparable(questionSeed, parts) | 1
}

// Ask has a statement's first description kept as the answer to a question, which may be zero.
// current says that its server has the latest catalog, which a standby may lack.
func Ask(st *session.Statement, question uint64, current bool) {
	if st.Source == nil && current {
		st.Question = question
	}
}

// Unask follows a notice from its Parse, which the next would have too.
func Unask(st *session.Statement) { st.Question = 0 }

// Learn takes a backend's description of a statement that it has just parsed.
func (d *Descriptions[C]) Learn(class C, st *session.Statement, types, columns []byte, now time.Duration) {
	if st.Presumed && st.Shape != session.ShapeOf(types, columns) {
		d.byKey = nil // something has changed unannounced
	}
	if st.Question != 0 && len(types)+len(columns) <= largestDescription {
		if d.byKey == nil {
			d.byKey = map[descriptionKey[C]]Description{}
		}
		bounded.Put(d.byKey, mostDescriptions, descriptionKey[C]{class, st.Question}, Description{bytes.Clone(types), bytes.Clone(columns), now + descriptionLasts})
	}
	st.Question, st.Presumed = 0, false
}

// Get returns the answer to a question.
func (d *Descriptions[C]) Get(class C, question uint64, now time.Duration) (_ Description, known bool) {
	found, known := d.byKey[descriptionKey[C]{class, question}]
	return found, known && now < found.until
}

// Presume gives a new statement the description, as of so many changes to the catalog.
func (d Description) Presume(st *session.Statement, changes uint64) {
	st.Describe(d.types, d.columns)
	st.Presumed, st.Beside, st.Checked = true, true, changes
}

// Append appends the replies to a Describe.
func (d Description) Append(dst []byte) []byte {
	return append(wire.End(append(wire.Begin(dst, wire.ParameterDescription), d.types...), len(dst)), d.columns...)
}

// Verify has the backend parse a presumed statement as its unnamed one, and reports whether it had yet to.
func (b *Set) Verify(to Link, st *session.Statement) (sent bool) {
	if sent = b.unnamed != st; sent {
		b.unnamed = st
		to.Parse("", st, exchange.Support)
		to.Describe("", st)
	}
	return sent
}
