package relay

import "holdfast/internal/wire"

// Drivers send statements of their own and drop the replies. A server fails only
// what is wrong in itself, so that is safe there, but an error of the proxy's can
// fall on any statement. So it ends the block, and every further statement of that
// block gets it again, until a plain ROLLBACK or a COMMIT that fails with it.

// raise fails the current request, which no backend is working on.
func (s *Session) raise(e *wire.Error) {
	w := s.w
	s.r.count(e)
	w.out.Add(e.Append(nil))
	s.skipRequest(w.script.active)
	if w.untold = false; w.block {
		if w.status = wire.Failed; w.lost == nil && !serverWouldGive(e) {
			w.lost = e
		}
	}
	if s.deliver() && !w.journal.Verifying() {
		s.endJournal()
	}
}

// skipRequest drops the rest of the client's Query, or everything up to its Sync.
func (s *Session) skipRequest(simple bool) {
	w := s.w
	if simple {
		w.script.stop()
	} else {
		w.skip, w.script = true, script{}
	}
}

// refuse fails the current request as PostgreSQL would: after the replies to
// earlier messages, and with the transaction aborted.
func (s *Session) refuse(e *wire.Error) {
	switch w := s.w; {
	case w.lost != nil:
		s.raise(w.lost)
	case !w.started:
		if s.pin == "" {
			s.release()
		}
		s.raise(e)
	case s.caughtUp():
		s.sendRefusal(e)
	}
}

// sendRefusal aborts the backend's transaction with e, unless something already sent fails first.
func (s *Session) sendRefusal(e *wire.Error) {
	s.w.refusal = e
	s.send(s.r.named(wire.Describe, 'S', noStatement), support).reads = refusal
	s.endSegment()
}

func (s *Session) wakeToRefuse(e *wire.Error) {
	s.w.pumping = true
	s.refuse(e)
	s.w.pumping = false
	s.wake()
}

// serverWouldGive reports whether the proxy raises an error only in the server's place.
func serverWouldGive(e *wire.Error) bool {
	switch e.Code {
	case codeProtocol, codeFailedBlock, codeNoBlock, codeNoStatement, codeDuplicatePrepare, codeNotRunnable, codeCanceled:
		return true
	}
	return e == errResultChanged
}

// reportedStatus hides a failure until the client has had its error. Some drivers roll
// back by themselves when they find a failed block, and the application would never know.
func (w *work) reportedStatus() byte {
	if w.untold {
		return wire.InBlock
	}
	return w.status
}
