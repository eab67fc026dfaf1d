package failure

import (
	"cmp"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// Kind is a kind of 40001, 08007 or ended session that the proxy causes.
type Kind struct {
	Code  string
	Cause replay.Cause
}

// codeCauses are for the errors whose SQLSTATE says it all, some of which come from a server.
var codeCauses = map[string]replay.Cause{
	CodeAdminShutdown: replay.Terminated,
	CodeProtocol:      replay.ProtocolViolation,
	CodeIdleInBlock:   replay.Timeout,
	CodeBlockTimeout:  replay.Timeout,
	"57P05":           replay.Timeout,
	CodeLimit:         replay.OverLimit,
	CodeTooMany:       replay.OverLimit,
	"53200":           replay.NoMemory,
	"3D000":           replay.LoginRevoked,
}

// HasKind reports whether an error is one of those.
func HasKind(e *wire.Error) bool {
	return e.Severity == wire.SeverityFatal || e.Code == CodeSerialization || e.Code == CodeOutcomeUnknown
}

// KindOf also returns the message for the log.
func KindOf(e *wire.Error) (kind Kind, message string) {
	if message = "transaction failed"; e.Severity == wire.SeverityFatal {
		message = "session ended"
	}
	return Kind{e.Code, cmp.Or(replay.Cause(e.Cause), codeCauses[e.Code], replay.Other)}, message
}

// Counts is errors, by SQLSTATE or by Kind.
type Counts[K comparable] map[K]uint64

// Add counts one more.
func (c *Counts[K]) Add(key K) {
	if *c == nil {
		*c = Counts[K]{}
	}
	(*c)[key]++
}

// Broken ends a session that has met a panic.
var Broken = WithSeverity(wire.SeverityFatal, Explained(Because(replay.InternalError, New(CodeInternal, "the proxy has met an internal error")),
	"Its log has the details.", "Connect again."))
