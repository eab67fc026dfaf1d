package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/replayqueue"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// turns is the relay's part in letting replays go first.
type turns struct {
	replays replayqueue.Queue[*Session]
	claims  []*lockClaim
}

// noteAnswered follows the last reply to what has been sent, if the transaction is still open.
func (w *work) noteAnswered() {
	w.displacement.Answered()
	w.tenure.Answered(w.backendStatus == wire.Failed, &w.delta)
}

// noteReplyTo follows a reply to the client's statement.
func (w *work) noteReplyTo(e *expect) {
	w.displacement.NoteReply(e.fx)
	w.tenure.Replied(e.fx, !w.judgement.Stale() && !w.avoid.Distrusted(), w.flags, w.plan.Read())
}

// noteLocksShown follows output that a client has been given for the first time. What a failover would cost it then goes into the forecast.
func (s *Session) noteLocksShown() {
	w := s.w
	if w.executed && !w.listing.Listed() && s.hub == nil && (s.pin&^session.AdvisoryLocks != 0 || w.doubts.Opaque()) { // those locks are taken again
		if lost := s.stakes(false).Holdings(); lost != nil {
			s.r.forecast.Count(&w.listing, s.class.Database, w.query, lost.Message)
		}
	}
	w.tenure.Shown(&w.basis, s.r.view.Epoch, w.Status() == wire.Failed && w.out.Len() == 0, &w.delta)
}

// doubtLocks follows the loss of the backend.
func (s *Session) doubtLocks(b *Backend) {
	if w := s.w; w.basis.Doubt(w.asRun()) {
		noError := b.life.EndedWithNoError() && !w.hadError && w.backendStatus != wire.Failed
		errorLost := w.flight.Asked() > 0 && !noError || w.out.Len() > 0 && (w.erred || w.backendStatus == wire.Failed)
		w.tenure.Lost(errorLost, &w.delta)
		s.r.replays.Add(s, s.firstRun())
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
	case !w.HasBlock() && w.flags&commit.Markable == 0 && effects.ProvenReads(stmts), s.avoidsReplays(stmts):
		return false
	case w.clock.Began() != 0 && r.replays.Yield():
		r.frontier.Ticket()
	}
	return true
}

// tellOfReplays completes a request for the frontier. A claim gains with each stage.
func (r *Relay) tellOfReplays(request *control.FrontierRequest) {
	r.replays.Tell(request, r.claimsBehind(), (*Session).asReplay)
}

func (s *Session) asReplay() replayqueue.Standing {
	w, db := s.w, s.class.db
	if w == nil {
		return replayqueue.Standing{}
	}
	return replayqueue.Standing{Locks: w.basis.Locks(), LockEpoch: w.basis.LockEpoch(), CaughtUp: w.caughtUp, HasBackend: s.backend != nil, Database: db.Name(), Catalog: db.Analyzer()}
}

// tendReplays settles the replays that the latest frontier shows to be in time, or too late.
func (r *Relay) tendReplays() {
	r.tendClaims()
	r.replays.Settle(&r.frontier, (*Session).asReplay, (*Session).settleReplay)
	if r.replays.Follow(r.frontier.Latest.Replaying, r.serving()) {
		r.resume()
	}
}

func (s *Session) settleReplay(inTime bool) {
	switch w := s.w; {
	case inTime:
		w.basis.Regained(s.r.frontier.Latest.Epoch)
		if w.caughtUp.Over(); w.wait == flow.ForPrimary {
			s.wake()
		}
	case w.wait == flow.ForVerdict:
		w.basis.TooLate() // it may yet turn out to have committed
	default:
		s.r.counters.LateReplays++
		s.fail(failure.NotReplayed(replay.LocksLost))
	}
}

// firstRun returns the queries of an attempt that is lost, or nil unless they tell all that it has locked.
func (s *Session) firstRun() []*effects.Query {
	w := s.w
	if !s.keepsToRows() || !w.judgement.Complete() || replayqueue.CallsFunction(w.journal.In) {
		return nil
	}
	return w.judgement.Unchanged(s.class.db.Copy)
}

// keepsToRows reports whether the analyses that the attempt relies on tell all that it locks.
func (s *Session) keepsToRows() bool {
	w := s.w
	return w.flags&effects.BeyondRows == 0 && s.pin == 0 && !s.locks.Any() && !w.judgement.Stale() && !w.journal.Dropped()
}

// tablesOfReplays returns nil if other work must go on waiting, as when it could notify unheard.
func (r *Relay) tablesOfReplays(epoch uint64) *control.ReplayTables {
	if r.frontier.Latest.Epoch != epoch || r.claimsBehind() > 0 || len(r.claims) > 0 {
		return nil
	}
	return r.replays.Tables(epoch, (*Session).asReplay)
}

// keepForReplays lets work on all other tables go on.
func (r *Relay) keepForReplays(tables *control.ReplayTables) {
	if tables.Epoch != r.frontier.Latest.Epoch || !r.frontier.Latest.Replaying {
		return
	}
	if r.replays.Keep(tables) {
		r.resume()
	} else {
		r.openGate()
	}
}

// avoidsReplays reports whether the attempt, with these statements, keeps off the tables of all the fleet's replays.
func (s *Session) avoidsReplays(stmts []effects.Statement) bool {
	kept, named := s.r.replays.Kept(s.class.db.Name())
	if !named || !s.keepsToRows() || effects.AnyOf(stmts, effects.BeyondRows) || !s.class.db.Whole() {
		return false
	}
	return !slices.ContainsFunc(s.w.judgement.Relied(), func(on judgement.Relied) bool { return on.Query().DependsOn(&kept) || !on.Query().StaysWithinTables() })
}
