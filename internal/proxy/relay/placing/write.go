package placing

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A write that does not wait for the standbys keeps its backend for little more
// than the round trip. So those that are queued go out together, like short reads.
// But a write cannot be taken back, and one ahead of it may wait for a lock for
// ever. Each that has another behind it therefore runs under a short statement
// timeout. One that overruns has had no effect, and runs again alone.

// StackableWrite reports whether a statement has all its effects in its own
// transaction, does them before its commit, and cannot tell that it has a timeout.
func StackableWrite(st *effects.Statement) bool {
	const harmless = effects.PrimaryOnly | effects.ForceMarker | effects.Unlogged | effects.TransactionTime | effects.Locks
	return st.Kind == effects.Plain && st.Flags&^harmless == effects.Writes && len(st.Sets) == 0 && st.Isolation == effects.DefaultIsolation &&
		st.Needs&^effects.ConstantNeeds == 0 && st.Hidden&^effects.Notifies == 0 && st.Connection == 0 &&
		!slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Param != 0 })
}

const maxRequest = 8 << 10

// isLoneWrite reports whether a request has all come, and runs one such statement to its end. first is its first
// query. It is the simple message if there is one, and otherwise begins the input.
func isLoneWrite(first *effects.Query, simple, input []byte) bool {
	if first == nil || len(first.Statements) != 1 || !StackableWrite(&first.Statements[0]) {
		return false
	}
	if simple != nil {
		return simple[0] == wire.Query && len(simple) <= maxRequest
	}
	_, runs := oneRun(input)
	return runs
}

// IsOneRun reports whether the input begins with a whole request that runs one statement to its end, in the unnamed portal,
// and prepares none under a name. Only the report at a Sync tells under which settings that has been parsed.
func IsOneRun(input []byte) bool {
	portal, runs := oneRun(input)
	return runs && len(portal) == 0 && (input[0] != wire.Parse || input[wire.HeaderSize] == 0)
}

// oneRun is that for any portal.
func oneRun(input []byte) (portal []byte, runs bool) {
	rest := input[:min(len(input), maxRequest)]
	take := func(kind byte) (body wire.Reader, found bool) {
		if msg := wire.First(rest); msg != nil && msg[0] == kind {
			body, found, rest = wire.Body(msg), true, rest[len(msg):]
		}
		return body, found
	}
	parse, parsed := take(wire.Parse)
	bind, bound := take(wire.Bind)
	describe, described := take(wire.Describe)
	execute, executed := take(wire.Execute)
	_, synced := take(wire.Sync)
	portal = bind.String()
	return portal, bound && executed && synced && bytes.Equal(portal, execute.String()) && execute.Int32() == 0 &&
		(!parsed || bytes.Equal(parse.String(), bind.String())) && (!described || describe.Byte() == 'P')
}

// ErrNotRunAgain is for such a write that has failed by its schema check, and cannot run again.
var ErrNotRunAgain = failure.Explained(failure.Because(replay.SchemaChanged, failure.New(failure.CodeSerialization, "could not serialize access due to a concurrent change of the schema")),
	"The write was rolled back, and may have run a new definition whose effects a rollback does not undo.", "Run the transaction again.")
