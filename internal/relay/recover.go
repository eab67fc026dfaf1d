package relay

import (
	"slices"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/replay"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// lose gives up a backend and has its sessions recover. cause is the FATAL
// that the server sent, if any. It is nothing to those who were waiting their turn there.
func (b *Backend) lose(cause *wire.Error) {
	if b.state >= retiring {
		return
	}
	if b.state != dialing {
		b.r.counters.BackendsLost++
	}
	served := b.served()
	for _, s := range b.evacuate() {
		if s == served {
			s.interrupted(b, cause)
		} else {
			s.interrupted(b, nil)
		}
	}
}

// served returns the session that the backend is working or waiting for, if any.
func (b *Backend) served() *Session {
	switch {
	case b.queue.len() > 0:
		return b.queue.front().s
	case len(b.users) > 0:
		return b.users[0]
	}
	return nil
}

// evacuate retires a backend and returns the sessions that were on it.
func (b *Backend) evacuate() []*Session {
	users := b.users
	b.users = nil
	for _, s := range users {
		s.backend = nil
	}
	b.retire()
	return users
}

// misfit gives up a backend that has refused a message of the proxy's own
// before the client's request could run.
func (b *Backend) misfit(culprit *Session, e *expect, err *wire.Error) {
	const maxMisfits = 2 // the first may be the backend's own fault
	for _, s := range b.evacuate() {
		switch w, bystander := s.w, s != culprit || e.role != prelude; {
		case s.closed:
		case bystander && (w == nil || !w.read):
			s.interrupted(b, nil) // its commit may be on its way
		case bystander:
			s.rerunAlone()
		case s.told == nil && err.Code != codeCanceled:
			s.end(err)
		case s.pin != "":
			s.end(errStateLost(s.pin))
		case w.misfits == maxMisfits || w.confirmed:
			s.end(errStateLost("the server refuses one of its settings: " + err.Message))
		default:
			w.misfits, w.unmarked, w.unstacked = w.misfits+1, false, true
			s.rerun()
		}
	}
}

// interrupted starts the recovery of a session whose backend is gone.
func (s *Session) interrupted(b *Backend, cause *wire.Error) {
	r, w := s.r, s.w
	switch {
	case s.closed:
		return
	case w != nil && w.started:
	case s.pin != "" && s.midRequest && s.partlyDone:
		s.doom = errStateLost(s.pin)
		s.setPin("")
		return
	case s.pin != "":
		s.end(errStateLost(s.pin))
		return
	default:
		s.wake()
		return
	}
	s.freeze()
	s.limitRecovery()
	if w.safe = 0; b.replica {
		w.solo = true
		s.decide(replay.Uncommitted, nil)
		return
	}
	commit := replay.Uncommitted
	switch {
	case w.confirmed && !w.needBarrier && w.unproven == 0 && (w.token != 0 && !w.aborted || w.ownCommit):
		commit = replay.Committed
	case w.token != 0:
		commit = replay.InDoubt
	}
	if commit == replay.Committed || commit == replay.Uncommitted && b.id.Epoch != r.view.Epoch {
		s.decide(commit, nil)
		return
	}
	if !r.serving() || r.servingSince > w.sentAt || cause != nil && !aimedAtSession(cause.Code) {
		cause = nil // agents end the backends of a proxy that has been out of touch
	} else if cause != nil && cause.Code == codeIdleInBlock && w.heldAt != 0 {
		cause = nil // the client was waiting for the proxy
	}
	s.resolve(b.id, cause)
}

// aimedAtSession reports whether a FATAL may be meant for the client: an
// operator's terminate, one of its own timeouts, or its breach of the protocol.
func aimedAtSession(code string) bool {
	return code == codeAdminShutdown || code == codeProtocol || code == codeIdleInBlock || code == codeBlockTimeout
}

// resolve has the backend fenced, and its commit judged if it has one. Even
// without one, a replay would only wait for the old backend's locks, or be
// wasted on a server that is dying.
func (s *Session) resolve(backend control.Backend, cause *wire.Error) {
	r, w := s.r, s.w
	doubt := control.Doubt{Backend: backend, Terminated: cause != nil && cause.Code == codeAdminShutdown, Finished: w.released != nil}
	if w.token != 0 {
		doubt.Token, doubt.From = string(r.appendToken(nil, w.token)), w.from
		r.counters.InDoubt++
	}
	waiting, asked := s.park(forVerdict), r.now
	r.world.Resolve(doubt, w.due-r.now, func(v control.Verdict, err error) {
		r.now = r.world.Now()
		commit := replay.Uncommitted
		if doubt.Token != "" {
			commit = r.judged(doubt, v, err, r.now-asked)
		}
		if !waiting.valid() {
			return
		}
		// A server that ends one connection and carries on has done so on purpose.
		if err != nil || v.Epoch != backend.Epoch || v.Incidental {
			cause = nil
		}
		s.decide(commit, cause)
	})
}

// fencedByEpoch ends the wait for a fence, which a new epoch is.
func (s *Session) fencedByEpoch() {
	if s.w.token == 0 {
		s.decide(replay.Uncommitted, nil)
	}
}

// freeze notes what the client knows, before the attempt is thrown away.
func (s *Session) freeze() {
	w := s.w
	if w.digests.Verifying() {
		return // it knows what it did when the replay began
	}
	w.owed = w.started && (w.asked > 0 || len(w.held) > 0 || w.committing || !w.block || w.read)
	w.live, w.known = w.cursor, s.statements.Changes(w.told)
	if w.tag != "" {
		w.live.block = false
	}
}

// decide acts on an interrupted transaction. killed is the server's FATAL, if
// it ended the connection on purpose; the proxy does not undo that.
func (s *Session) decide(commit replay.Commit, killed *wire.Error) {
	w := s.w
	lost := s.lostState(commit)
	facts := replay.Facts{
		Commit: commit, ReplyKnown: w.asked == 0, Unjudged: w.unjudged,
		StateLost: lost != "" || killed != nil, Barred: w.barred(), Attempts: w.attempts,
	}
	s.setPin("")
	switch { // a session that is doomed already stays so
	case killed != nil:
		s.doom = killed
	case lost != "":
		s.doom = errStateLost(lost)
	}
	if w.params = w.initial; commit == replay.Committed {
		w.confirmed, w.unproven = true, 0 // all that it saw is earlier in the log
		s.inferParameters()
		s.loseSequences()
		s.keepChanges(&session.Settings{})
	}
	switch action := replay.Decide(facts); {
	case action == replay.Acknowledge:
		w.wrapped = false
		s.conclude()
	case action == replay.ReportNoReply:
		s.failFrozen(errReplyLost)
	case action == replay.ReportUnknown && commit == replay.Unprovable:
		s.failFrozen(errCommitUnknown)
	case action == replay.ReportUnknown:
		s.failFrozen(errEffectUnknown)
	case action == replay.EndSession:
		s.failFrozen(s.doom)
	case s.overAnyway():
	case action == replay.Abort && facts.Barred == "":
		s.failFrozen(errNotReplayed("it was interrupted too often"))
	case action == replay.Abort:
		s.failFrozen(errNotReplayed(facts.Barred))
	default:
		w.attempts++
		s.r.counters.Replays++
		s.rewind()
	}
}

const (
	barredSnapshot = "it is repeatable read or serializable"
	barredOverflow = "its journal passed the size limit"
)

// barred says why the transaction may not be replayed, or nothing if it may.
func (w *work) barred() string {
	switch {
	case w.overflow:
		return barredOverflow
	case w.snapshot && w.executed && (!w.read || !w.digests.Empty()):
		return barredSnapshot
	case w.read:
	case w.unjudged:
		return "it commits on its own or acts outside the transaction"
	case w.flags&effects.Unlogged != 0:
		return "it used an unlogged table"
	}
	return ""
}

// lostState names session state that has gone with the backend, if any has.
func (s *Session) lostState(commit replay.Commit) string {
	w := s.w
	mayHaveCommitted := commit != replay.Uncommitted || w.ownCommit
	switch {
	case s.pin != "":
		return s.pin
	case w.opaque, w.blind && mayHaveCommitted:
		return pinOpaque
	case w.flags&effects.Acquires != 0 && w.flags&effects.Opaque == 0 && mayHaveCommitted && w.holdings != noHoldings:
		return "its temporary tables, advisory locks or held cursors"
	case w.flags&effects.SessionLock != 0 && (w.overflow || !w.digests.Empty()) && w.flags&effects.Opaque == 0:
		return "its advisory locks"
	case commit == replay.Committed:
		if name := w.unreadSetting(); name != "" {
			return "the setting " + name
		}
	case mayHaveCommitted && slices.ContainsFunc(w.changes, func(c change) bool { return c.kind == assigned || c.kind == resetAll || c.kind >= listened }):
		return "the settings or channels that its last transaction may have changed"
	}
	return ""
}

// overAnyway finishes a transaction that had failed or was being rolled back,
// and reports whether it was one. There is no point in replaying it, unless it
// took a session lock, which a rollback leaves and the client will count on.
func (s *Session) overAnyway() bool {
	w := s.w
	switch {
	case w.digests.Verifying() || w.asked > 0 || w.unproven != 0 || w.flags&effects.SessionLock != 0:
		return false
	case w.tag == commandTag(false):
		s.loseSequences()
		s.conclude()
	case w.status == wire.Failed && !w.owed && !w.hasSavepoint():
		s.loseSequences()
		s.endJournal()
		s.wake()
	default:
		return false
	}
	return true
}
