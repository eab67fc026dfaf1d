package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// turns is the relay's part in letting replays go first.
type turns struct {
	replays   []*Session // that are doubted or regaining
	claims    []*lockClaim
	tables    replayTables
	replaying bool // the frontier said so when it was last acted on
	behind    int  // steps that replays had yet to take, at the last request for the frontier
	yielding  bool // a client waits for the replays to be over
}

// gotWriteSettings takes their hash.
func (s *Session) gotWriteSettings(hash []byte) {
	if len(hash) != 8 {
		return
	}
	s.w.own |= heardSettings
	if cause := s.w.tenure.WritesUnder(&s.w.basis, [8]byte(hash)); cause != "" {
		s.fail(failure.NotReplayed(cause))
	}
}

// noteAnswered follows the last reply to what has been sent, if the transaction is still open.
func (w *work) noteAnswered() {
	w.displacement.answered()
	w.tenure.Answered(w.backendStatus == wire.Failed, &w.delta)
}

// noteReplyTo follows a reply to the client's statement.
func (w *work) noteReplyTo(e *expect) {
	w.displacement.noteReply(e)
	w.tenure.Replied(e.fx, !w.stale && !w.distrust, w.flags, w.read)
}

// noteLocksShown follows output that a client has been given for the first time.
func (s *Session) noteLocksShown() {
	w := s.w
	s.foreseeLoss()
	w.tenure.Shown(&w.basis, s.r.view.Epoch, w.status == wire.Failed && w.out.Len() == 0, &w.delta)
}

// doubtLocks follows the loss of the backend.
func (s *Session) doubtLocks() {
	if w := s.w; w.basis.Doubt(w.asRun()) {
		errorLost := w.asked > 0 || w.out.Len() > 0 && (w.erred || w.backendStatus == wire.Failed)
		w.tenure.Lost(errorLost, &w.delta)
		s.r.replays = append(s.r.replays, s)
		s.r.tables.noteFirstRun(s)
	}
}

// caughtUpWithClient follows the last match of a replay.
func (s *Session) caughtUpWithClient() {
	if s.w.clock.EndWait(); s.w.basis.Locks() == replay.Regaining && s.w.caughtUp == 0 {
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
	case w.clock.Began() != 0 && !r.yielding:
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
