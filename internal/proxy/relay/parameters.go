package relay

import (
	"bytes"
	"cmp"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// A client is told of the values that its own connection would have reported, whichever backends have served it.

// noteParameters arranges to tell the client of reported values that have changed.
func (s *Session) noteParameters() {
	w, b := s.w, s.backend
	if w.paramsFixed {
		return
	}
	switch w.params = nil; {
	case s.told != nil && s.told.Hash == b.reportedHash:
	case w.sets.Borrower() != nil:
		w.params = s.eagerSettings().Agree(s.told, &s.backend.reported, s.backend.reportedHash)
	default:
		w.params = b.parameters()
	}
	for _, st := range w.toRevise {
		st.Parsed = s.reported()
	}
	w.sets.Reported()
	w.toRevise = nil
}

// fixParameters comes ahead of a report. A session that has had all its replies may still be on
// the backend, waiting for a cancel to land, and what is reported from now on is of those behind it.
// A read may also wait for its stack's check, which comes behind the messages of a session that has left.
func (b *Backend) fixParameters() {
	for _, s := range b.users {
		w := s.w
		if b.queue.Len() == 0 || w == nil || !w.started {
			continue
		}
		answered := w.plan.Read() && w.flight.Draining() && w.flight.Asked() == 0 && w.backendStatus == wire.Idle
		if w.flight.Pending() == 0 || answered && b.queue.Front().s != s {
			s.noteParameters()
			w.paramsFixed = true
		}
	}
}

// parameters returns what the backend has reported, as a value that sessions share.
func (b *Backend) parameters() *session.Parameters {
	const maxShared, largestShared = 4096, 4 << 10
	if shared := b.r.reported[b.reportedHash]; shared != nil {
		return shared
	}
	made, size := session.NewParameters(&b.reported), 0
	for _, value := range b.reported.All() {
		size += len(value)
	}
	if size > largestShared { // it would outlive its session, and count in none's weight
		return made
	}
	return bounded.Put(b.r.reported, maxShared, b.reportedHash, made)
}

// inferParameters works out what the backend would have reported after its commit.
func (s *Session) inferParameters() { s.w.params = s.parametersIfCommitted(s.w.params) }

// parametersIfCommitted takes those from before the transaction.
func (s *Session) parametersIfCommitted(params *session.Parameters) *session.Parameters {
	w := s.w
	if w.delta.Any(session.ResetAll) {
		params = s.greeted
	} else if w.delta.Unread() != "" {
		params = cmp.Or(s.told, params) // the session is ending, and must not be told an older value
	}
	return params.With(func(name string) *string {
		if value, _ := w.delta.Value(name); w.delta.Stands(session.Assigned, name) && !w.delta.Masked(name) {
			return value
		}
		return nil
	})
}

// withReports applies ParameterStatus messages.
func withReports(params *session.Parameters, reports []byte) *session.Parameters {
	return params.With(func(name string) *string {
		for msg := range wire.Messages(reports) {
			if body := wire.Body(msg); bytes.EqualFold(body.String(), []byte(name)) {
				return new(string(body.String()))
			}
		}
		return nil
	})
}
