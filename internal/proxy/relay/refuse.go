package relay

import (
	"bytes"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

// Drivers send statements of their own and drop the replies. A server fails only
// what is wrong in itself, so that is safe there, but an error of the proxy's can
// fall on any statement. So it dooms the block: all further work gets it again,
// until a plain ROLLBACK or a COMMIT that fails with it. savepoints.go has what succeeds.

// raise fails the current request, which no backend is working on.
func (s *Session) raise(e *wire.Error) {
	w, told := s.w, s.report(s.forRequest(e))
	w.out.Add(told.Append(nil))
	looksUp := w.script.looksUp() && !w.takenForFailed(w.status)
	s.skipRequest(w.script.active)
	if w.untold = false; w.block {
		if w.status = wire.Failed; w.lost == nil && !serverWouldGive(e) {
			w.lost = e
		}
		if w.lost != nil {
			w.lost, w.untold, w.failedBefore = failure.Repeated(w.lost), looksUp, false
			s.noteLoss(w.lost)
		}
	}
	if s.deliver() && !w.journal.Verifying() {
		s.endJournal()
	}
}

// forRequest returns what the client may be told in place of an error of the proxy's.
// Once part of its request has committed, any other would invite it to run all of it again.
func (s *Session) forRequest(e *wire.Error) *wire.Error {
	ownState := e.Code == failure.CodeNotRunnable && e.Routine == "" // it fails a block as a server's error would, but no server gives it
	if !s.partlyDone || e.Code == failure.CodeOutcomeUnknown || serverWouldGive(e) && !ownState {
		return e
	}
	return failure.PartlyDone(e)
}

// raisesLoss gives the error of a lost implicit transaction to the first message that expects
// a reply, and reports whether there was one. A driver takes an error that comes unasked for a notice.
// One that has only read has nothing to commit, so a client that wants no more of it need not hear.
func (s *Session) raisesLoss(kind byte) bool {
	w, e := s.w, s.w.lost
	if e == nil || w.block || w.lostReads && kind == wire.Close {
		return false
	}
	if w.lost = nil; w.lostReads && kind == wire.Sync {
		return false
	}
	s.raise(e)
	return true
}

// looksUp reports whether it may be a driver's own question, to the catalog or about a large object.
// That has to fail, but the application may not hear of it. A wrong yes only keeps the status at "in a block".
func (c *script) looksUp() bool {
	return c.active && (c.msg[0] == wire.FunctionCall || c.msg[0] == wire.Query && bytes.Contains(c.text(), []byte("pg_catalog.")))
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
		if s.pin == 0 {
			s.release()
		}
		if !w.onlyResets() || !s.resetsInPlaceOf(e) {
			s.raise(e)
		}
	case s.caughtUp():
		s.sendRefusal(e)
	}
}

// sendRefusal aborts the backend's transaction with e, unless something already sent fails first.
func (s *Session) sendRefusal(e *wire.Error) {
	s.w.refusal = e
	s.send(s.r.named(wire.Describe, 'S', noStatement), exchange.Support).reads = exchange.Refusal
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
	case failure.CodeProtocol, failure.CodeFailedBlock, failure.CodeNoBlock, failure.CodeNoStatement, failure.CodeNoRights, failure.CodeDuplicatePrepare, codeDuplicateCursor, failure.CodeNotRunnable, failure.CodeCanceled:
		return true
	}
	return e == failure.ResultChanged
}

// reportedStatus hides a failure until the client has had its error. Some drivers roll
// back by themselves when they find a failed block, and the application would never know.
func (w *work) reportedStatus() byte {
	if w.looksOpen() {
		return wire.InBlock
	}
	return w.status
}

// hidesLoss reports whether a lost block must look open even after its error, which the application may not have heard.
// DBD::Pg rolls back a failed block by itself before it drops one of its statements, and it has ways to drop any error.
func (s *Session) hidesLoss() bool {
	if !s.w.inLostBlock() {
		return false
	}
	for name := range s.statements.Named() {
		if strings.HasPrefix(name, "dbdpg_") {
			return true
		}
	}
	return false
}
