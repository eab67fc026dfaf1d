package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/signals"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// askedForSignal acts on a notice that is a request for one, and reports whether it is.
func (s *Session) askedForSignal(msg []byte) bool {
	signal, asked, sends := s.w.targets.Ask(msg, s.key.PID)
	if sends {
		s.r.signals.Add(s, signal)
		s.r.flushSignals()
	}
	return asked
}

func (r *Relay) flushSignals() {
	batch := r.signals.Next()
	if batch == nil {
		return
	}
	r.world.Signal(batch, func(err error) {
		r.tick()
		senders := r.signals.Landed()
		r.flushSignals()
		for _, s := range senders {
			if s.closed || s.w == nil {
				continue
			}
			if err != nil && !s.client.Torn() {
				s.warn(failure.WithSeverity(wire.SeverityWarning, failure.New(failure.CodeWarning, "could not send a signal: %v", err)))
			}
			if s.w.wait == flow.ForReplies && s.w.flight.Pending() == 0 {
				s.wake()
			}
		}
	})
}

// fenceLimit is how long a signal waits for a terminated session's backend to be gone, and its locks with it.
const fenceLimit = time.Second

// deliverSignals acts on the signals for this relay's sessions and backends, and then gives the answer.
func (r *Relay) deliverSignals(batch []control.Signal, a control.Answer, done func(control.Answer)) {
	if len(batch) == 0 {
		done(a)
		return
	}
	terminates := signals.ByPID(batch)
	var left []*Backend
	for _, s := range r.sessions {
		terminate, asked := terminates[s.key.PID]
		if !asked || s.hub != nil {
			continue
		}
		if a.Signalled = append(a.Signalled, s.key.PID); terminate {
			left = append(left, s.backend)
			s.terminated()
		} else {
			r.Cancel(s.key)
		}
	}
	for _, b := range snapshot(r.backends) {
		if b.replica || !terminates[b.id.PID+probe.SparePIDs] {
			continue
		}
		b.reuse.Taint()
		if left = append(left, b); b.State == pool.Idle {
			b.retire()
		} else {
			b.offer() // whoever has it keeps it for now
		}
	}
	left = slices.DeleteFunc(left, func(b *Backend) bool { return b == nil || b.replica || b.State != pool.Closing })
	fences := len(left)
	if fences == 0 {
		done(a)
	}
	for _, b := range left {
		r.world.Resolve(control.Doubt{Backend: b.id}, fenceLimit, func(control.Verdict, error) {
			if fences--; fences == 0 {
				done(a)
			}
		})
	}
}

// terminated ends the session for pg_terminate_backend. If it may be committing,
// the agent ends its backend where that is safe, and it is first told the outcome.
func (s *Session) terminated() {
	w, b := s.w, s.backend
	alone := b != nil && !b.replica && len(b.users) == 1
	acting := w != nil && (w.commit.Token != 0 || !w.commit.Covered() && (w.flight.Pending() > 0 || w.commit.Ending()))
	if s.doom.Seal(failure.Shutdown); alone && (s.pin != 0 || w != nil && w.started) {
		b.reuse.Taint()
	}
	switch {
	case acting && alone && w.flight.Pending() > 0:
		b.lose(failure.Shutdown)
	case acting:
		s.r.Cancel(s.key)
	case s.request.PartlyDone():
		s.fail(failure.Shutdown)
	default:
		s.end(failure.Shutdown)
	}
}

// endedItself ends a session whose statement has terminated its own backend, and reports whether it has.
// That statement is the last to have run, so nothing of its transaction has committed.
func (s *Session) endedItself(cause *wire.Error) bool {
	w := s.w
	if !w.targets.EndsItself() || cause == nil || cause.Code != failure.CodeAdminShutdown || w.flight.Asked() == 0 || w.commit.ByItself() {
		return false
	}
	if !w.out.Unproven() {
		s.deliver()
	}
	s.end(cause)
	return true
}
