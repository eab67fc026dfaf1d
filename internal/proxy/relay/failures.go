package relay

import (
	"cmp"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// codeCauses are for the errors whose SQLSTATE says it all, some of which come from a server.
var codeCauses = map[string]replay.Cause{
	failure.CodeAdminShutdown: replay.Terminated,
	failure.CodeProtocol:      replay.ProtocolViolation,
	failure.CodeIdleInBlock:   replay.Timeout,
	failure.CodeBlockTimeout:  replay.Timeout,
	"57P05":                   replay.Timeout,
	failure.CodeLimit:         replay.OverLimit,
	failure.CodeTooMany:       replay.OverLimit,
	"53200":                   replay.NoMemory,
	"3D000":                   replay.LoginRevoked,
}

// report counts and logs an error of the proxy's that the client is being sent, and returns it.
func (s *Session) report(e *wire.Error) *wire.Error {
	switch ends := e.Severity == wire.SeverityFatal; {
	case s.hub != nil, s.serves != nil, s.retakes != nil, e.Repeated:
	case s.told == nil, !ends && e.Code != failure.CodeSerialization && e.Code != failure.CodeOutcomeUnknown:
		increment(&s.r.counters.Errors, e.Code)
	default:
		application, _ := s.settings.Get("application_name")
		s.r.ReportFailure(e, "user", s.class.User, "database", s.class.Database, "application", application, "pid", s.key.PID)
	}
	return e
}

// ReportFailure counts and logs a Failure. The relay does so itself for the sessions that it has.
func (r *Relay) ReportFailure(e *wire.Error, who ...any) {
	cause, message := cmp.Or(replay.Cause(e.Cause), codeCauses[e.Code], replay.Other), "transaction failed"
	if e.Severity == wire.SeverityFatal {
		message = "session ended"
	}
	increment(&r.counters.Errors, e.Code)
	increment(&r.counters.Failures, oversight.Failure{Code: e.Code, Cause: cause})
	r.log.Info(message, append([]any{"sqlstate", e.Code, "cause", string(cause)}, who...)...)
}

func increment[K comparable](counts *map[K]uint64, key K) {
	if *counts == nil {
		*counts = map[K]uint64{}
	}
	(*counts)[key]++
}
