package session

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"unique"
	"unsafe"

	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// ReservedPrefix starts the names of the proxy's own statements and portals.
const ReservedPrefix = "holdfast."

var statementSeed = rand.Uint64()

// Statement is a prepared statement, in a form that any backend can prepare.
type Statement struct {
	Text   []byte
	Source []byte // the client's text, if Text has been rewritten
	Types  []byte // the count and OIDs of the parameters, as Parse has them

	// Alias is its name on backends, which equal statements of all sessions
	// share. It is empty for the unnamed statement and for those made by PREPARE.
	Alias string
	// SQL says that Text is a whole PREPARE command.
	SQL bool
	// Parsed is what the server had reported when the client prepared it.
	Parsed *Parameters
	// Quiet is the other settings that affect parsing, as far as the session had them, and Context identifies all that it had.
	Quiet   Settings
	Context uint64
	// Made is when the client prepared it, in microseconds since 1970.
	Made int64
	// Within is the whole Query that held its PREPARE, if that had more.
	Within []byte
	// Shape identifies the parameter and result types that the client was
	// promised, or is zero if they are not known.
	Shape uint64
	// Columns is the RowDescription or NoData that it first had, if it is an EXECUTE.
	Columns []byte
	// Beside says that a backend has first parsed it under no name, having another under its Alias.
	Beside bool
	// Since is the count of changes to the catalog when the client prepared it, and Checked that at which Shape was last seen to hold.
	Since, Checked uint64
	// Namespace identifies the state of the session for which Checked holds.
	Namespace uint64

	// Query is what Analyzer found it to do.
	Query    *effects.Query
	Analyzer *effects.Analyzer

	interned       [3]unique.Handle[string]
	results        unique.Handle[string] // the OIDs of its columns, once Shape is known and if it has rows
	variant        *Statement
	variantContext uint64
}

// Written returns the text as the client gave it.
func (st *Statement) Written() []byte {
	if st.Source != nil {
		return st.Source
	}
	return st.Text
}

// Variant returns a copy of a named statement under an Alias of its own, which
// it shares only with equal statements that are given the same context.
func (st *Statement) Variant(context uint64) *Statement {
	if st.variant == nil || st.variantContext != context {
		st.variant, st.variantContext = st.Copy(context), context
	}
	return st.variant
}

// Copy is Variant, but leaves st as it is.
func (st *Statement) Copy(context uint64) *Statement {
	variant := *st
	variant.variant = nil
	variant.Share(context + xxh3.HashString(st.Alias))
	return &variant
}

// Share makes st a named statement. Statements get the same Alias, and the same
// memory, if they have the same text, types and context.
func (st *Statement) Share(context uint64) {
	key := wire.AppendString(binary.BigEndian.AppendUint64(nil, context), st.Text)
	sum := xxh3.Hash128Seed(append(key, st.Types...), statementSeed).Bytes()
	st.interned[1] = unique.Make(ReservedPrefix + hex.EncodeToString(sum[:]))
	st.Text, st.Alias = intern(&st.interned[0], st.Text), st.interned[1].Value()
	if st.Source != nil {
		st.Source = intern(&st.interned[2], st.Source)
	}
}

func intern(handle *unique.Handle[string], text []byte) []byte {
	*handle = unique.Make(string(text))
	return unsafe.Slice(unsafe.StringData(handle.Value()), len(text))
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
	key, r := append(make([]byte, 0, 256), types...), wire.Body(description)
	for range r.Uint16() {
		key = wire.AppendString(key, r.String())
		r.Bytes(6)
		key = append(key, r.Bytes(12)...)
	}
	return xxh3.Hash(key) | 1
}

// Describe gives a statement its Shape. The arguments are those of ShapeOf.
func (st *Statement) Describe(types, description []byte) {
	st.Shape, st.Types = ShapeOf(types, description), bytes.Clone(types)
	if description[0] == wire.NoData {
		return
	}
	oids, r := make([]byte, 0, 64), wire.Body(description)
	for range r.Uint16() {
		r.String()
		r.Bytes(6)
		oids = append(oids, r.Bytes(4)...)
		r.Bytes(8)
	}
	st.results = unique.Make(string(oids))
}

// HasNoRows reports whether it has been described, as a statement without a result.
func (st *Statement) HasNoRows() bool { return st.Shape != 0 && st.results == unique.Handle[string]{} }

// ParameterTypes returns their OIDs.
func (st *Statement) ParameterTypes() []uint32 { return oidsOf(st.Types[min(2, len(st.Types)):]) }

// ResultTypes returns the OIDs of its columns, or nil if it has no rows or has not been described.
func (st *Statement) ResultTypes() []uint32 {
	if st.results == (unique.Handle[string]{}) {
		return nil
	}
	return oidsOf([]byte(st.results.Value()))
}

func oidsOf(data []byte) []uint32 {
	oids := make([]uint32, len(data)/4)
	for i := range oids {
		oids[i] = binary.BigEndian.Uint32(data[4*i:])
	}
	return oids
}
