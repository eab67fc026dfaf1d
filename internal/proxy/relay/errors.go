package relay

import (
	"fmt"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// The SQLSTATEs that the proxy raises or acts on.
const (
	codeWarning          = "01000"
	codeSessionLost      = "08006"
	codeOutcomeUnknown   = "08007"
	codeProtocol         = "08P01"
	codeUnsupported      = "0A000"
	codeInBlock          = "25001"
	codeNoBlock          = "25P01"
	codeFailedBlock      = "25P02"
	codeIdleInBlock      = "25P03"
	codeBlockTimeout     = "25P04"
	codeNoStatement      = "26000"
	codeSerialization    = "40001"
	codeNoRights         = "42501"
	codeReservedName     = "42939"
	codeDuplicatePrepare = "42P05"
	codeTooMany          = "53300"
	codeLimit            = "54000"
	codeNotRunnable      = "55000"
	codeCanceled         = "57014"
	codeAdminShutdown    = "57P01"
	codeCrashShutdown    = "57P02"
	codeNoPrimary        = "57P03"
	codeInternal         = "XX000"
)

func newError(code, format string, args ...any) *wire.Error {
	return &wire.Error{Severity: wire.SeverityError, Code: code, Message: fmt.Sprintf(format, args...)}
}

func explained(e *wire.Error, detail, hint string) *wire.Error {
	e.Detail, e.Hint = detail, hint
	return e
}

func withSeverity(severity string, e *wire.Error) *wire.Error {
	changed := *e
	changed.Severity = severity
	return &changed
}

const checkBeforeRetry = "Check whether it took effect before you run it again."

// The errors of the design's table. None is FATAL unless the session is over:
// some drivers answer a FATAL by running the statement again.
var (
	errNoPrimary = explained(newError(codeNoPrimary, "no primary is available"),
		"Nothing of the transaction took effect.", "Try again. The connection is still usable.")
	errNoBackend = explained(newError(codeTooMany, "no server connection became free in time"),
		"The statement did not run.", "Try again later, or raise the connection budget.")
	errTooManyPins = explained(newError(codeTooMany, "too many sessions hold a server connection of their own"),
		"The statement did not run. Temporary tables, advisory locks and held cursors each tie one up.", "Raise the connection budget.")
	errLexingChanged = explained(newError(codeUnsupported, "the query string changes how its own later statements would be read"),
		"It sets client_encoding or standard_conforming_strings, and the proxy must send it in pieces.", "Send that SET as a query of its own.")
	errCommitUnknown = explained(because(replay.NoVerdict, newError(codeOutcomeUnknown, "the outcome of the transaction is unknown")),
		"It may have committed: the connection to the server was lost, and no proof could be had in time.", checkBeforeRetry)
	errEffectUnknown = explained(because(replay.ActsOutside, newError(codeOutcomeUnknown, "the outcome of the statement is unknown")),
		"It may have committed: the connection to the server was lost while a statement that commits on its own, "+
			"or acts outside its transaction, was at work.", checkBeforeRetry)
	errReplyLost = explained(because(replay.ReplyLost, newError(codeOutcomeUnknown, "the reply to the transaction was lost")),
		"It did commit, but the connection to the server was lost before its results arrived.", "Do not run it again.")
)

func errPartlyDone(cause *wire.Error) *wire.Error {
	return explained(because(replay.PartlyDone, newError(codeOutcomeUnknown, "the request was interrupted")),
		"An earlier transaction in it did commit, or may have acted outside the database; the rest of it took no effect: "+cause.Message+".", checkBeforeRetry)
}

func errNotReplayed(cause replay.Cause) *wire.Error {
	return explained(because(cause, newError(codeSerialization, "could not serialize access due to the loss of the server connection")),
		"The transaction did not commit, and could not be carried over: "+cause.Explain()+".", "Run the transaction again.")
}

func errStateLost(cause replay.Cause, what string) *wire.Error {
	return withSeverity(wire.SeverityFatal, explained(because(cause, newError(codeSessionLost, "session state was lost: %s", what)), "", "Connect again."))
}

func errLimit(what string, limit int) *wire.Error {
	return newError(codeLimit, "%s exceeds the proxy's limit of %d", what, limit)
}

// The errors that PostgreSQL would give, where the proxy answers in its place.
var (
	errFailedBlock = newError(codeFailedBlock, "current transaction is aborted, commands ignored until end of transaction block")
	errCanceled    = newError(codeCanceled, "canceling statement due to user request")
	errShutdown    = withSeverity(wire.SeverityFatal, newError(codeAdminShutdown, "terminating connection due to administrator command"))
	warnNoBlock    = withSeverity(wire.SeverityWarning, newError(codeNoBlock, "there is no transaction in progress"))
	warnInBlock    = withSeverity(wire.SeverityWarning, newError(codeInBlock, "there is already a transaction in progress"))

	// Drivers know this one by its routine, and prepare the statement again.
	errResultChanged = &wire.Error{
		Severity: wire.SeverityError, Code: codeUnsupported,
		Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
	}
)

// errMalformed describes a message whose body did not end with its fields.
func errMalformed(body *wire.Reader) *wire.Error {
	switch {
	case body.Unterminated:
		return newError(codeProtocol, "invalid string in message")
	case body.Short:
		return newError(codeProtocol, "insufficient data left in message")
	}
	return newError(codeProtocol, "invalid message format")
}

func errNeedsBlock(command string) *wire.Error {
	return newError(codeNoBlock, "%s can only be used in transaction blocks", command)
}

// raisedBy names the server's routine, by which some drivers know an error.
func raisedBy(routine string, e *wire.Error) *wire.Error {
	e.Routine = routine
	return e
}

func errNoStatement(name string) *wire.Error {
	if name == "" {
		return newError(codeNoStatement, "unnamed prepared statement does not exist")
	}
	return raisedBy("FetchPreparedStatement", newError(codeNoStatement, `prepared statement "%s" does not exist`, name))
}

// errPortalDone is set apart by its routine from the proxy's own errors with that code.
func errPortalDone(name []byte) *wire.Error {
	return raisedBy("MarkPortalActive", newError(codeNotRunnable, `portal "%s" cannot be run`, name))
}

func errDuplicateStatement(name string) *wire.Error {
	return raisedBy("StorePreparedStatement", newError(codeDuplicatePrepare, `prepared statement "%s" already exists`, name))
}

func errReserved(name string) *wire.Error {
	return newError(codeReservedName, `the name "%s" is reserved for the proxy`, name)
}
