package relay

import (
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// forPrepared returns what a client is told in place of an error, if its statement would have finished a prepared transaction.
// JDBC reports any error but a connection's to an XA manager as the branch's rollback, and the manager never tries again.
func (w *work) forPrepared(e *wire.Error) *wire.Error {
	if w.query == nil || w.block || !lacksServer(e) || !finishesPrepared(w.query) {
		return e
	}
	return failure.Explained(failure.Because(replay.NoVerdict, failure.New(failure.CodeOutcomeUnknown, "the prepared transaction is not resolved: %s", e.Message)),
		"The statement did not run, so the transaction is as it was.", "Send the statement again.")
}

// finishesPrepared reports whether a text is COMMIT PREPARED or ROLLBACK PREPARED.
func finishesPrepared(q *effects.Query) bool {
	if len(q.Statements) != 1 || q.Statements[0].Flags&effects.OwnTransaction == 0 {
		return false
	}
	words := strings.Fields(strings.ToLower(q.Shape))
	return len(words) >= 2 && (words[0] == "commit" || words[0] == "rollback") && strings.HasPrefix(words[1], "prepared")
}

// lacksServer reports whether an error says that a request took no effect, and only for want of a server.
func lacksServer(e *wire.Error) bool {
	return e.Severity != wire.SeverityFatal && (e.Code == failure.CodeNoPrimary || e.Code == failure.CodeTooMany || e.Code == failure.CodeSerialization)
}
