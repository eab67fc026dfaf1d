package frontend

import (
	"bytes"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Check refuses a message that is cut short or names something of the proxy's.
func Check(body *wire.Reader, name []byte) flow.Step {
	switch {
	case body.Short:
		return flow.RefuseWith(failure.Malformed(body))
	case Reserved(name):
		return flow.RefuseWith(failure.Reserved(string(name)))
	}
	return flow.Step{}
}

// Reserved reports whether a name is one of the proxy's.
func Reserved(name []byte) bool { return bytes.HasPrefix(name, []byte(session.ReservedPrefix)) }

// NoParameters is an empty list of types or of formats.
var NoParameters = []byte{0, 0}

// DescribeNoParameters answers the Describe of a statement that has none.
var DescribeNoParameters = []byte{wire.ParameterDescription, 0, 0, 0, 6, 0, 0}

// AppendParameterDescription answers the Describe of a statement.
func AppendParameterDescription(dst []byte, st *session.Statement) []byte {
	return wire.End(append(wire.Begin(dst, wire.ParameterDescription), st.Types...), len(dst))
}

// RunsLocally reports whether the proxy can prepare, bind and describe a
// statement by itself: it has no rows, and its Execute is the proxy's to run.
func RunsLocally(st *session.Statement, q *effects.Query) bool {
	if !bytes.Equal(st.Types, NoParameters) || len(q.Statements) > 1 {
		return false
	}
	return len(q.Statements) == 0 || effects.OpensBlock(&q.Statements[0]) || block.Ends(&q.Statements[0])
}

// BodyOf returns the effects of running what a PREPARE command prepared.
func BodyOf(q *effects.Query) *effects.Query {
	body := q.Statements[0]
	body.Kind, body.Name = effects.Plain, ""
	return &effects.Query{Confirmed: true, Shape: q.Shape, ShapeID: q.ShapeID, Statements: []effects.Statement{body}}
}

// The types of the empty messages that stand in the journal for one that was too large.
const (
	OversizedSimple   = 0xfe
	OversizedExtended = 0xff
)

// StandIn returns the one for a message of that type, or nil if no request can be failed for it.
func StandIn(kind byte) []byte {
	switch kind {
	case wire.Query, wire.FunctionCall:
		return wire.Begin(nil, OversizedSimple)
	case wire.Parse, wire.Bind:
		return wire.Begin(nil, OversizedExtended)
	}
	return nil
}

// IsScript reports whether a message of that type is a request of its own, with no Sync.
func IsScript(kind byte) bool {
	return kind == wire.Query || kind == wire.FunctionCall || kind == OversizedSimple
}

// IsCopyData reports whether it is part of the data of a COPY.
func IsCopyData(kind byte) bool {
	return kind == wire.CopyData || kind == wire.CopyDone || kind == wire.CopyFail
}
