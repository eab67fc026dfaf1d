package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A transaction whose client has been answered for a write is taken to hold locks.
// Its replay may commit only if nobody else can have had them in between:
//
//   - It still had them where the old primary's history ends. The new primary's
//     agent finds that in the log, by the transaction's xid.
//   - No epoch has opened between that one and this.
//   - It caught up with its client while the whole fleet sent nothing but replays.
//
// So it is never replayed on the primary on which it began.

// tenure is what an attempt knows of its locks.
type tenure struct {
	dependencies
	comparison
	showsLocks     bool // its replies tell of a statement that may have taken some
	offersLocks    bool // so do those that are set aside for its client, which may wait for a proof while more come
	xid            uint64
	xidState       xidState
	changesAtWrite int32       // the length of its changes to the session, at its first write
	sentAbove      control.LSN // the safe position when its latest statement was sent
	heldAbove      control.LSN // the same, for the latest that has been answered

	// An error frees the locks that were taken since the latest savepoint.
	inFlight    bool // a statement has been sent since the last answer
	takenSince  bool // there may be such locks, if all that has been sent succeeds
	atRisk      bool // the client knows of some that an error could free
	inSavepoint bool // one was open at the last answer, though its release may have been sent since
	mayBeFreed  bool // such an error may have come, and the client will never hear of it
}

// turns is the relay's part in letting replays go first.
type turns struct {
	replays   []*Session // that are doubted or regaining
	claims    []*lockClaim
	tables    replayTables
	replaying bool // the frontier said so when it was last acted on
	behind    int  // steps that replays had yet to take, at the last request for the frontier
	yielding  bool // a client waits for the replays to be over
}

// gotWriteSettings takes their hash. The same text can store other values on a server that is configured otherwise.
func (s *Session) gotWriteSettings(hash []byte) {
	if len(hash) != 8 {
		return
	}
	s.w.own |= heardSettings
	if cause := s.w.basis.WritesUnder([8]byte(hash), s.w.changesAtWrite); cause != "" {
		s.fail(failure.NotReplayed(cause))
	}
}

// noteSent follows a statement that is being executed.
func (t *tenure) noteSent(st *effects.Statement, flags effects.Flags) {
	if st.Kind == effects.Savepoint || st.Kind == effects.RollbackTo {
		t.takenSince, t.atRisk = false, (t.atRisk || t.takenSince) && t.inFlight
	} else if st.Kind == effects.Release {
		t.takenSince, t.atRisk = true, true // an error now ends an outer savepoint, perhaps before the next answer
	} else if flags&effects.Writes != 0 {
		t.takenSince = true
		t.mayHaveXID()
	}
	t.inFlight = true
}

// noteAnswered follows the last reply to what has been sent, if the transaction is still open.
// An error leaves the risk as it was, since that answer may yet be withheld from the client.
func (w *work) noteAnswered() {
	w.displacement.answered()
	if w.xidState != xidNone {
		w.xidState = xidUnasked // an error may have skipped the question
	}
	if w.heldAbove, w.inFlight = w.sentAbove, false; w.backendStatus != wire.Failed {
		w.atRisk, w.inSavepoint = w.takenSince, w.delta.HasSavepoint()
	}
}

// noteReplyTo follows a reply to the client's statement. One that comes ahead of the first write tells of no lock.
func (w *work) noteReplyTo(e *expect) {
	w.displacement.noteReply(e)
	harmless := len(e.fx) > 0 && !w.stale && !w.distrust && !e.fx[0].RunsCode && e.fx[0].Kind != effects.Execute &&
		(e.fx[0].Flags&(effects.Writes|effects.Opaque|effects.Unparsed) == 0 || e.fx[0].IsNotify)
	w.showsLocks = w.flags&effects.Writes != 0 && (w.showsLocks || !harmless) || w.weakest != effects.OnOwnRows && !w.read
}

// noteLocksShown follows output that a client has been given for the first time.
func (s *Session) noteLocksShown() {
	w := s.w
	s.foreseeLoss()
	if w.inFlight && w.takenSince { // by a Flush, or in the first part of a result
		w.atRisk, w.inSavepoint = true, w.inSavepoint || w.delta.HasSavepoint()
	}
	switch {
	case w.status == wire.Failed && w.out.Len() == 0 && w.basis.Locks() == replay.Locked && !w.delta.HasSavepoint():
		w.basis.Freed()
		w.showsLocks, w.offersLocks = false, false
	case w.offersLocks:
		w.basis.Answered(s.r.view.Epoch, w.weakest)
	}
}

// doubtLocks follows the loss of the backend.
func (s *Session) doubtLocks() {
	if w := s.w; w.basis.Doubt(w.asRun()) {
		errorLost := w.asked > 0 || w.out.Len() > 0 && (w.erred || w.backendStatus == wire.Failed)
		w.mayBeFreed = errorLost && w.atRisk && (w.inSavepoint || w.delta.HasSavepoint())
		s.r.replays = append(s.r.replays, s)
		s.r.tables.noteFirstRun(s)
	}
}

// askAboutLocks adds the question to a doubt.
func (s *Session) askAboutLocks(d *control.Doubt) {
	if w := s.w; w.basis.Locks() == replay.Doubted {
		d.XID, d.Held = w.xid, control.Position{Epoch: w.basis.LockEpoch(), LSN: w.heldAbove}
		d.Sight, d.Savepoint = w.mustHaveSeen(), w.mayBeFreed
		// A subtransaction that has only such locks has no xid, so the log does not show its end. Any commit may have had them.
		if w.mayBeFreed && w.flags&effects.Locks != 0 {
			d.Sight = control.Sight{To: min(w.heldAbove, cmp.Or(d.Sight.To, w.heldAbove)), Snapshot: d.Sight.Snapshot}
		}
	}
}

// caughtUpWithClient follows the last match of a replay.
func (s *Session) caughtUpWithClient() {
	if s.w.due = 0; s.w.basis.Locks() == replay.Regaining && s.w.caughtUp == 0 {
		s.w.caughtUp = s.r.frontier.Ticket()
	}
}

// yieldsToReplays reports whether statements must wait at the gate. With none, it speaks of a commit.
func (s *Session) yieldsToReplays(stmts []effects.Statement) bool {
	r, w := s.r, s.w
	switch {
	case w.basis.Locks() == replay.Regaining:
		return !w.journal.Verifying()
	case !r.frontier.Latest.Replaying, s.goesFirst():
		return false
	case !w.block && w.flags&markable == 0 && provenReads(stmts), s.avoidsReplays(stmts):
		return false
	case w.began != 0 && !r.yielding:
		r.yielding = true
		r.frontier.Ticket()
	}
	return true
}

// tellOfReplays completes a request for the frontier. A replay gains as it has its verdict, gets a backend, and catches up, and a claim with each stage.
func (r *Relay) tellOfReplays(request *control.FrontierRequest) {
	behind, caughtUp := r.claimsBehind(), false
	for _, s := range r.replays {
		switch {
		case !s.awaitsLocks():
		case s.w.caughtUp != 0:
			caughtUp = true
		case s.w.basis.Locks() == replay.Doubted:
			behind += 3
		case s.backend == nil:
			behind += 2
		default:
			behind++
		}
	}
	request.Replaying, request.Gaining, request.ProvesNothing = behind > 0, behind < r.behind, !caughtUp
	r.behind = behind
}

func (s *Session) awaitsLocks() bool {
	return s.w != nil && (s.w.basis.Locks() == replay.Doubted || s.w.basis.Locks() == replay.Regaining)
}

// tendReplays settles the replays that the latest frontier shows to be in time, or too late.
func (r *Relay) tendReplays() {
	f := &r.frontier.Latest
	if r.tendClaims(); len(r.replays) > 0 {
		for _, s := range snapshot(r.replays) {
			if s.awaitsLocks() && f.Epoch > s.w.basis.LockEpoch() {
				s.settleReplay()
			}
		}
		if r.replays = slices.DeleteFunc(r.replays, func(s *Session) bool { return !s.awaitsLocks() }); len(r.replays) == 0 {
			r.tables.firstRuns = nil
			r.frontier.Ticket() // the fleet waits to hear it
		}
	}
	if r.replaying && !f.Replaying && r.serving() {
		r.yielding = false
		r.resume()
	}
	r.replaying = f.Replaying
}

func (s *Session) settleReplay() {
	w, frontier := s.w, &s.r.frontier
	_, answered := frontier.FreshAt(w.caughtUp)
	switch follows := frontier.Latest.Follows == w.basis.LockEpoch(); {
	case follows && w.caughtUp != 0 && answered:
		w.basis.Regained(frontier.Latest.Epoch)
		if w.caughtUp = 0; w.wait == forPrimary {
			s.wake()
		}
	case follows && frontier.Latest.Replaying:
	case w.wait == forVerdict:
		w.basis.TooLate() // it may yet turn out to have committed
	default:
		s.r.counters.LateReplays++
		s.fail(failure.NotReplayed(replay.LocksLost))
	}
}
