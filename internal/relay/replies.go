package relay

import (
	"slices"
	"strconv"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// reply takes a reply to one of the session's messages, other than an error, a
// notice or a ReadyForQuery.
func (s *Session) reply(e *expect, msg []byte) {
	if e.role != client {
		s.read(e, msg)
		return
	}
	w, b := s.w, s.backend
	if s.pass(msg, false); s.backend != b {
		return // a replay has diverged
	}
	switch msg[0] {
	case wire.DataRow:
		w.sawRow = true
	case wire.CommandComplete:
		if w.sawRow {
			w.sawRow = false
			s.noteShown(e.fx)
		}
		w.tagAt = len(w.held) - len(msg) + 1
		w.before = w.risks
		s.executed(e)
	case wire.PortalSuspended, functionCallResponse:
		s.executed(e)
	case wire.CopyInResponse:
		if s.copiedAhead(e) || s.deliver() {
			w.copying, w.drain, w.bulk = true, true, nil
			s.wake()
		}
	}
}

const functionCallResponse = 'V'

// read takes what the proxy asked for from the reply to a message of its own.
func (s *Session) read(e *expect, msg []byte) {
	w, row := s.w, wire.Body(msg)
	if kind := msg[0]; e.reads == statementShape && (kind == wire.RowDescription || kind == wire.NoData) {
		s.described(e, s.backend.types, msg)
	} else if kind != wire.DataRow {
		return
	}
	switch row.Uint16(); e.reads {
	case settingValue:
		s.gotValues(e.name, &row)
	case sequenceValue:
		s.gotSequence(e.oid, row.Value())
	case markerWritten:
		w.logged = true
	case timeLimited:
		w.timed = true
	case holdings:
		w.gotHoldings(&row)
	}
}

// notice takes a NoticeResponse that came while the backend worked on e.
func (s *Session) notice(e *expect, msg []byte) {
	w := s.w
	switch code := string(wire.Field(msg, 'C')); {
	case string(wire.Field(msg, 'R')) == "SyncRepWaitForLSN":
		// Someone has cut the wait for standbys short, so the commit is not safe yet.
		if w.needBarrier = true; e.role == epilogue {
			w.epilogue = failed
		}
	case code == codeAdminShutdown, code == codeCrashShutdown:
		// The connection is about to end, and that is no part of the reply.
	case e.role == closing && string(wire.Field(msg, 'R')) == "AtCleanup_Portals":
		// It is about the portal of the client's ROLLBACK, in whose place the proxy's own has run.
	case e.role == closing && code != codeNoBlock && w.wrapped && w.tagAt > 0:
		w.held = slices.Insert(w.held, w.tagAt-1, msg...)
		w.tagAt += len(msg)
		s.heard()
	case e.role == closing && code != codeNoBlock:
		w.held = append(w.held, msg...)
		s.heard()
	case e.role == client:
		b := s.backend
		if s.pass(msg, false); s.backend == b && !w.read && !w.limited && (!w.committing || w.asked > 0) {
			s.deliverPart(false) // a long statement may be reporting its progress
		}
	}
}

// failedOn takes the error that the backend gave for e.
func (s *Session) failedOn(e *expect, msg []byte) {
	w := s.w
	w.copying, w.drain = false, true
	switch {
	case e.role == epilogue:
		w.epilogue = failed
		return
	case e.role == optional:
		return
	case w.erred:
		return // the marker behind a failed Query
	}
	code := wire.Field(msg, 'C')
	if (w.replica || w.shared) && worthRetrying(code) {
		w.distrust = w.distrust || string(code) == codeReadOnly
		s.rerunAlone()
		return
	}
	w.erred, w.aborted, w.tag, w.overran = true, true, "", e.role == loan
	if string(code) == codeCanceled {
		w.overran = w.timed
	}
	s.statements.Undo(int(e.undo))
	w.changes = w.changes[:min(len(w.changes), int(e.changes))] // the rest were skipped
	if e.role == closing {
		// The marker's error is the commit's, and a failed commit has no tag.
		if w.mustRoll = true; w.wrapped && w.tagAt > 0 {
			w.held = w.held[:w.tagAt-1]
		}
	}
	position, placed := errorPosition(msg)
	if placed && e.sent == wire.Query && code[0] == '4' && code[1] == '2' && len(e.fx) > 0 && e.fx[0].Flags&effects.Opaque != 0 {
		w.risks = w.before // a mistake in the text: none of it ran
	}
	switch {
	case e.reads == refusal:
		s.r.count(w.refusal)
		msg = w.refusal.Append(nil)
	case string(code) == codeFailedBlock:
		// It names the server's routine, which depends on what the backend has prepared.
		msg = errFailedBlock.Append(nil)
	case placed && e.sent == wire.Query && (w.shift > 0 || w.unrewritten != nil):
		if w.unrewritten != nil {
			position = effects.PositionBeforeRewrite(w.unrewritten, s.told.Lexing, position)
		}
		msg = wire.ReplaceField(msg, 'P', strconv.Itoa(position+w.shift))
	}
	w.held, w.tagAt, w.refusal, w.rebegun = append(w.held, msg...), 0, nil, false
	s.heard()
	s.skipRequest(e.simple)
}

func errorPosition(msg []byte) (position int, ok bool) {
	position, err := strconv.Atoi(string(wire.Field(msg, 'P')))
	return position, err == nil && len(wire.Field(msg, 'C')) == 5
}

const codeReadOnly = "25006"

// worthRetrying reports whether a read's error may be due to the standby, or
// to the reads ahead of it, and not to the statement.
func worthRetrying(code []byte) bool {
	switch string(code[:min(2, len(code))]) {
	case "0A", "25", "26", "40", "53", "55", "58", "72", "XX":
		return true
	}
	return false
}
