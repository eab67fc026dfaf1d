// Package failure has the errors that the proxy gives its clients, and their SQLSTATEs.
package failure

import (
	"fmt"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// The SQLSTATEs that the proxy raises or acts on.
const (
	CodeWarning          = "01000"
	CodeSessionLost      = "08006"
	CodeOutcomeUnknown   = "08007"
	CodeProtocol         = "08P01"
	CodeUnsupported      = "0A000"
	CodeInBlock          = "25001"
	CodeNoBlock          = "25P01"
	CodeFailedBlock      = "25P02"
	CodeIdleInBlock      = "25P03"
	CodeBlockTimeout     = "25P04"
	CodeNoStatement      = "26000"
	CodeSerialization    = "40001"
	CodeNoRights         = "42501"
	CodeReservedName     = "42939"
	CodeDuplicatePrepare = "42P05"
	CodeTooMany          = "53300"
	CodeLimit            = "54000"
	CodeNotRunnable      = "55000"
	CodeCanceled         = "57014"
	CodeAdminShutdown    = "57P01"
	CodeCrashShutdown    = "57P02"
	CodeNoPrimary        = "57P03"
	CodeInternal         = "XX000"
)

func New(code, format string, args ...any) *wire.Error {
	return &wire.Error{Severity: wire.SeverityError, Code: code, Message: fmt.Sprintf(format, args...)}
}

func Explained(e *wire.Error, detail, hint string) *wire.Error {
	e.Detail, e.Hint = detail, hint
	return e
}

func WithSeverity(severity string, e *wire.Error) *wire.Error {
	changed := *e
	changed.Severity = severity
	return &changed
}

const CheckBeforeRetry = "Check whether it took effect before you run it again."

// The errors of the design's table. None is FATAL unless the session is over:
// some drivers answer a FATAL by running the statement again.
var (
	NoPrimary = Explained(New(CodeNoPrimary, "no primary is available"),
		"Nothing of the transaction took effect.", "Try again. The connection is still usable.")
	NoBackend = Explained(New(CodeTooMany, "no server connection became free in time"),
		"The statement did not run.", "Try again later, or raise the connection budget.")
	TooManyPins = Explained(New(CodeTooMany, "too many sessions hold a server connection of their own"),
		"The statement did not run. Temporary tables, advisory locks and held cursors each tie one up.", "Raise the connection budget.")
	LexingChanged = Explained(New(CodeUnsupported, "the query string changes how its own later statements would be read"),
		"It sets client_encoding or standard_conforming_strings, and the proxy must send it in pieces.", "Send that SET as a query of its own.")
	CommitUnknown = Explained(Because(replay.NoVerdict, New(CodeOutcomeUnknown, "the outcome of the transaction is unknown")),
		"It may have committed: the connection to the server was lost, and no proof could be had in time.", CheckBeforeRetry)
	EffectUnknown = Explained(Because(replay.ActsOutside, New(CodeOutcomeUnknown, "the outcome of the statement is unknown")),
		"It may have committed: the connection to the server was lost while a statement that commits on its own, "+
			"or acts outside its transaction, was at work.", CheckBeforeRetry)
	ReplyLost = Explained(Because(replay.ReplyLost, New(CodeOutcomeUnknown, "the reply to the transaction was lost")),
		"It did commit, but the connection to the server was lost before its results arrived.", "Do not run it again.")
)

func PartlyDone(cause *wire.Error) *wire.Error {
	return Explained(Because(replay.PartlyDone, New(CodeOutcomeUnknown, "the request was interrupted")),
		"An earlier transaction in it did commit, or may have acted outside the database; the rest of it took no effect: "+cause.Message+".", CheckBeforeRetry)
}

func NotReplayed(cause replay.Cause) *wire.Error {
	return Explained(Because(cause, New(CodeSerialization, "could not serialize access due to the loss of the server connection")),
		"The transaction did not commit, and could not be carried over: "+cause.Explain()+".", "Run the transaction again.")
}

func StateLost(cause replay.Cause, what string) *wire.Error {
	return WithSeverity(wire.SeverityFatal, Explained(Because(cause, New(CodeSessionLost, "session state was lost: %s", what)), "", "Connect again."))
}

// SetRefused ends a session. A server fails only a SET that is wrong, so drivers and pools go on as if theirs had run.
var SetRefused = StateLost(replay.SessionSettings, "no server was free to change its settings")

// ForWantOfAServer reports whether a request was refused only because it had waited too long.
func ForWantOfAServer(e *wire.Error) bool { return e.Code == CodeNoPrimary || e.Code == CodeTooMany }

func Limit(what string, limit int) *wire.Error {
	return New(CodeLimit, "%s exceeds the proxy's limit of %d", what, limit)
}

// The errors that PostgreSQL would give, where the proxy answers in its place.
var (
	FailedBlock = New(CodeFailedBlock, "current transaction is aborted, commands ignored until end of transaction block")
	Canceled    = New(CodeCanceled, "canceling statement due to user request")
	Shutdown    = WithSeverity(wire.SeverityFatal, New(CodeAdminShutdown, "terminating connection due to administrator command"))
	WarnNoBlock = WithSeverity(wire.SeverityWarning, New(CodeNoBlock, "there is no transaction in progress"))
	WarnInBlock = WithSeverity(wire.SeverityWarning, New(CodeInBlock, "there is already a transaction in progress"))

	// Drivers know this one by its routine, and prepare the statement again.
	ResultChanged = &wire.Error{
		Severity: wire.SeverityError, Code: CodeUnsupported,
		Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery",
	}
)

// Malformed describes a message whose body did not end with its fields.
func Malformed(body *wire.Reader) *wire.Error {
	switch {
	case body.Unterminated:
		return New(CodeProtocol, "invalid string in message")
	case body.Short:
		return New(CodeProtocol, "insufficient data left in message")
	}
	return New(CodeProtocol, "invalid message format")
}

func NeedsBlock(command string) *wire.Error {
	return New(CodeNoBlock, "%s can only be used in transaction blocks", command)
}

// RaisedBy names the server's routine, by which some drivers know an error.
func RaisedBy(routine string, e *wire.Error) *wire.Error {
	e.Routine = routine
	return e
}

func NoStatement(name string) *wire.Error {
	if name == "" {
		return New(CodeNoStatement, "unnamed prepared statement does not exist")
	}
	return RaisedBy("FetchPreparedStatement", New(CodeNoStatement, `prepared statement "%s" does not exist`, name))
}

// PortalDone is set apart by its routine from the proxy's own errors with that code.
func PortalDone(name []byte) *wire.Error {
	return RaisedBy("MarkPortalActive", New(CodeNotRunnable, `portal "%s" cannot be run`, name))
}

func DuplicateStatement(name string) *wire.Error {
	return RaisedBy("StorePreparedStatement", New(CodeDuplicatePrepare, `prepared statement "%s" already exists`, name))
}

func Reserved(name string) *wire.Error {
	return New(CodeReservedName, `the name "%s" is reserved for the proxy`, name)
}

// Because gives a new error its cause.
func Because(cause replay.Cause, e *wire.Error) *wire.Error {
	e.Cause = string(cause)
	return e
}

// Repeated returns the form of an error that the later statements of its block are given.
func Repeated(e *wire.Error) *wire.Error {
	again := *e
	again.Repeated = true
	return &again
}
