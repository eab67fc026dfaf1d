package session

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"unique"
	"unsafe"

	"github.com/zeebo/xxh3"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// ReservedPrefix starts the names of the proxy's own statements and portals.
const ReservedPrefix = "holdfast."

var statementSeed = rand.Uint64()

// Statement is a prepared statement, in a form that any backend can prepare.
type Statement struct {
	Text  []byte
	Types []byte // the count and OIDs of the parameters, as Parse has them

	// Alias is its name on backends, which equal statements of all sessions
	// share. It is empty for the unnamed statement and for those made by PREPARE.
	Alias string
	// SQL says that Text is a whole PREPARE command.
	SQL bool
	// Parsed is what the server had reported when the client prepared it.
	Parsed *Parameters
	// Shape identifies the parameter and result types that the client was
	// promised, or is zero if they are not known.
	Shape uint64
	// Checked is the count of changes to the catalog at which Shape was last seen to hold.
	Checked uint64

	// Query is what Analyzer found it to do.
	Query    *effects.Query
	Analyzer *effects.Analyzer

	interned       [2]unique.Handle[string]
	variant        *Statement
	variantContext uint64
}

// Variant returns a copy of a named statement under an Alias of its own, which
// it shares only with equal statements that are given the same context.
func (st *Statement) Variant(context uint64) *Statement {
	if st.variant == nil || st.variantContext != context {
		variant := *st
		variant.variant = nil
		variant.Share(context + xxh3.HashString(st.Alias))
		st.variant, st.variantContext = &variant, context
	}
	return st.variant
}

// Share makes st a named statement. Statements get the same Alias, and the same
// memory, if they have the same text, types and context.
func (st *Statement) Share(context uint64) {
	key := wire.AppendString(binary.BigEndian.AppendUint64(nil, context), st.Text)
	sum := xxh3.Hash128Seed(append(key, st.Types...), statementSeed).Bytes()
	st.interned[0] = unique.Make(string(st.Text))
	st.interned[1] = unique.Make(ReservedPrefix + hex.EncodeToString(sum[:]))
	text := st.interned[0].Value()
	st.Text, st.Alias = unsafe.Slice(unsafe.StringData(text), len(text)), st.interned[1].Value()
}

// Own returns a statement of the proxy's own, with parameters of the given types.
func Own(text string, types ...uint32) *Statement {
	st := &Statement{Text: []byte(text), Types: binary.BigEndian.AppendUint16(nil, uint16(len(types)))}
	for _, oid := range types {
		st.Types = binary.BigEndian.AppendUint32(st.Types, oid)
	}
	st.Share(0)
	return st
}

// AppendParse appends the message that prepares st under a name.
func (st *Statement) AppendParse(dst []byte, name string) []byte {
	start := len(dst)
	dst = wire.AppendString(wire.AppendString(wire.Begin(dst, wire.Parse), name), st.Text)
	return wire.End(append(dst, st.Types...), start)
}

// ShapeOf hashes the body of a ParameterDescription with a whole RowDescription
// or NoData. Like PostgreSQL, it ignores which table a column comes from.
func ShapeOf(types, description []byte) uint64 {
	key, r := append([]byte(nil), types...), wire.Body(description)
	for range r.Uint16() {
		key = wire.AppendString(key, r.String())
		r.Bytes(6)
		key = append(key, r.Bytes(12)...)
	}
	return xxh3.Hash(key) | 1
}
