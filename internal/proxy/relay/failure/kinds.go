package failure

import (
	"strings"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// ServerWouldGive reports whether the proxy raises an error only in the server's place.
func ServerWouldGive(e *wire.Error) bool {
	const duplicateCursor = "42P03"
	switch e.Code {
	case CodeProtocol, CodeFailedBlock, CodeNoBlock, CodeNoStatement, CodeNoRights, CodeDuplicatePrepare, duplicateCursor, CodeNotRunnable, CodeCanceled:
		return true
	}
	return e == ResultChanged
}

// LacksServer reports whether an error says that a request took no effect, and only for want of a server.
func LacksServer(e *wire.Error) bool {
	return e.Severity != wire.SeverityFatal && (e.Code == CodeNoPrimary || e.Code == CodeTooMany || e.Code == CodeSerialization)
}

// ForPrepared returns what a client outside a block is told in place of an error, if its statement would have finished a prepared transaction.
// JDBC reports any error but a connection's to an XA manager as the branch's rollback, and the manager never tries again.
func ForPrepared(e *wire.Error, q *effects.Query) *wire.Error {
	if q == nil || !LacksServer(e) || !FinishesPrepared(q) {
		return e
	}
	return Explained(Because(replay.NoVerdict, New(CodeOutcomeUnknown, "the prepared transaction is not resolved: %s", e.Message)),
		"The statement did not run, so the transaction is as it was.", "Send the statement again.")
}

// FinishesPrepared reports whether a text is COMMIT PREPARED or ROLLBACK PREPARED.
func FinishesPrepared(q *effects.Query) bool {
	if len(q.Statements) != 1 || q.Statements[0].Flags&effects.OwnTransaction == 0 {
		return false
	}
	words := strings.Fields(strings.ToLower(q.Shape))
	return len(words) >= 2 && (words[0] == "commit" || words[0] == "rollback") && strings.HasPrefix(words[1], "prepared")
}
