package relay

import (
	"cmp"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// Failure is a kind of 40001, 08007 or ended session that the proxy causes.
type Failure struct {
	Code  string
	Cause replay.Cause
}

// because gives a new error its cause.
func because(cause replay.Cause, e *wire.Error) *wire.Error {
	e.Cause = string(cause)
	return e
}

// repeated returns the form of an error that the later statements of its block are given.
func repeated(e *wire.Error) *wire.Error {
	again := *e
	again.Repeated = true
	return &again
}

// codeCauses are for the errors whose SQLSTATE says it all, some of which come from a server.
var codeCauses = map[string]replay.Cause{
	codeAdminShutdown: replay.Terminated,
	codeProtocol:      replay.ProtocolViolation,
	codeIdleInBlock:   replay.Timeout,
	codeBlockTimeout:  replay.Timeout,
	"57P05":           replay.Timeout,
	codeLimit:         replay.OverLimit,
	codeTooMany:       replay.OverLimit,
	"53200":           replay.NoMemory,
	"3D000":           replay.LoginRevoked,
}

// report counts and logs an error of the proxy's that the client is being sent, and returns it.
func (s *Session) report(e *wire.Error) *wire.Error {
	switch ends := e.Severity == wire.SeverityFatal; {
	case s.hub != nil, s.serves != nil, s.retakes != nil, e.Repeated:
	case s.told == nil, !ends && e.Code != codeSerialization && e.Code != codeOutcomeUnknown:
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
	increment(&r.counters.Failures, Failure{e.Code, cause})
	r.log.Info(message, append([]any{"sqlstate", e.Code, "cause", string(cause)}, who...)...)
}

func increment[K comparable](counts *map[K]uint64, key K) {
	if *counts == nil {
		*counts = map[K]uint64{}
	}
	(*counts)[key]++
}
