package relay

import (
	"bytes"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/shared/wire"
)

// pass takes a message from the backend, or part of one, for the client. What
// came before may be sent on, but the last message is always held back: it may
// be the one that says that a statement is complete.
func (s *Session) pass(p []byte, midMessage bool) {
	w := s.w
	if held := w.out.Len(); held >= pacing.HoldBack {
		if s.splitTrain() {
			return
		}
		if w.plan.LoneWrite() {
			w.keepOutOfStacks() // there, nothing could slow it to its client's pace
		}
		reply := pacing.Reply{Held: held, Replica: w.replica, Seen: w.journal.Told() || w.journal.Dropped(), Limited: w.seat.Limited()}
		reply.Costly = w.out.Unproven() || w.draws.Drew() || !midMessage && w.tenure.AwaitsXID()
		switch reply.Decide() {
		case pacing.RunOnPrimary:
			s.rerunAlone()
			return
		case pacing.PassOn:
			if b := s.backend; s.mayPassPart() && !s.deliverPart(midMessage) || s.backend != b {
				return
			}
		}
	}
	w.passed += len(p)
	w.out.Add(p)
	if s.heard(); w.commit.Token != 0 {
		s.kept.Touch() // a successor could acknowledge the commit with this
	}
}

// deliverPart is deliver while the backend is still sending.
func (s *Session) deliverPart(midMessage bool) bool {
	if !s.offer(midMessage, false) {
		return false
	}
	if s.client.Buffered() > highWater {
		s.backend.pause()
	}
	return true
}

// checkRows waits until the client could be given an error, as it must be before anything can take effect.
func (s *Session) checkRows() flow.Step {
	switch w := s.w; {
	case w.journal.Verifying():
		return flow.Step{}
	case (s.backend.rest > 0 || s.client.Torn()) && w.flight.Pending() > 0:
		return flow.WaitUntil(flow.ForReplies)
	}
	return flow.If(s.client.Torn(), flow.FinishRow)
}

// deliver gives the client its held output, now or as soon as that is proven. In a replay it checks
// the output instead, as far as the client has had it before; if that differs it fails the transaction and returns false.
func (s *Session) deliver() bool { return s.offer(false, false) }

// deliverAhead is deliver for when a commit may come next. An implicit one keeps the last statement's tag back.
// It is part of a Query's statement, and may fail. And a driver may take the tag ahead of a Sync for the commit's.
func (s *Session) deliverAhead() bool {
	w := s.w
	if w.Script.Active() {
		return s.offer(false, w.backendBlock.CommitsQuery())
	}
	return s.offer(false, !w.HasBlock() && bytes.HasPrefix(w.unread(), syncMessage))
}

func (s *Session) offer(midMessage, keepTag bool) bool {
	if w := s.w; w.draws.MayShow() && !w.commit.Settled() { // see settle
		w.assumeLateDraw()
		s.sealOutput()
	}
	s.locks.NoteOffered(s.w.flight.Pending() == 0)
	s.cursors.NoteOffered()
	s.w.awaited.Offer(&s.w.cursor)
	if s.w.tenure.Offered(); s.w.out.Offer(s.confirmedStatements(), midMessage, keepTag) {
		return s.give()
	}
	if s.w.flight.Pending() > 0 {
		s.backend.pause() // more output would put the proof off
	}
	s.askProof()
	return true
}

func (s *Session) give() bool {
	w := s.w
	wasBehind := w.journal.Verifying()
	sent, same := w.out.Release(&s.client, &w.journal, w.started)
	if !same {
		s.diverged()
		return false
	}
	if wasBehind && !w.journal.Verifying() {
		s.w.clock.EndWait()
		s.w.caughtUp.Matched(&s.w.basis, &s.r.frontier)
	}
	if sent > 0 && s.serves == nil {
		w.awaited.Replied()
		s.charge()
		s.noteLocksShown()
		s.locks.NoteTold()
		s.cursors.NoteTold()
		s.r.counters.BytesOut += uint64(sent)
	}
	return true
}

// confirmedStatements returns the mark up to which the backend has agreed to
// the changes in the session's statements.
func (s *Session) confirmedStatements() int {
	if b := s.backend; b != nil && s.w.flight.Pending() > 0 && b.queue.Front().s == s {
		return int(b.queue.Front().undo)
	}
	return s.statements.Mark()
}

// checkReplay is for one that can go no further without the client, or is about to commit. All that the client saw must have been matched.
func (w *work) checkReplay() flow.Step {
	return flow.If(w.journal.Verifying() || w.tenure.OwesComparison(), flow.Compare)
}

// ready ends a request.
func (s *Session) ready() {
	w := s.w
	repeated := w.journal.Verifying() && w.Pos() <= w.answeredTo
	if w.params != nil && w.journal.Verifying() && !repeated && !s.deliver() { // that catches up with the client, who can then be told
		return
	}
	if w.params != nil && !w.journal.Verifying() && !w.lost.Untold() { // what a lost block had set goes with its error
		s.deliver()
		s.client.Announce(w.params.AppendChanges(nil, s.told))
		s.tellParameters()
	}
	s.r.reserve(&w.reserved, 0)
	w.tenure.RequestAnswered()
	if w.readyStatus() == wire.Idle {
		w.portals.Clear()
		s.deliver()
		s.notify()
	}
	if s.request.End(); !w.started {
		w.placeNextRequest() // it may have waited for a replica, and the next request must see more
	}
	if w.lost.Hidden(&w.Client, &s.statements) {
		w.out.Ready(wire.InBlock)
	} else {
		w.out.Ready(w.readyStatus())
	}
	if s.deliver() && w.out.Len() > 0 {
		s.diverged() // the first run's output ended here
	}
	if !w.journal.Verifying() && !repeated && s.serves == nil { // or the client's next request would lose the time that it has waited
		w.clock.EndWait()
		w.answeredTo = w.Pos()
		s.r.counters.CountRequest(s.class.usage)
		if w.clock.Began() > 0 {
			s.r.counters.TimeRequest(s.class.usage, s.r.now-w.clock.Began())
			q := s.timing()
			q.End()
			s.place.Keep(&w.turn, &s.r.sched, q, w.request.Line == &s.class.Primary)
			w.clock.Answered()
		}
	}
	s.readyAt = s.r.now
	s.client.Tune(s.class.logins.Keepalive(&s.settings))
}

// answer gives the client a reply that needed no backend. Nothing may be pending.
func (s *Session) answer(kind byte) {
	s.w.out.Reply(kind)
	s.deliverLocal()
}

// complete is answer for a command tag.
func (s *Session) complete(tag string) {
	if s.w.started && !s.w.Script.Active() {
		s.w.pipeline.CompleteLocally()
	}
	s.w.out.Complete(tag)
	s.deliverLocal()
}

// warn gives the client a warning that the server would have.
func (s *Session) warn(e *wire.Error) {
	if level, _ := s.settings.Get("client_min_messages"); level != "error" {
		s.w.out.Add(e.Append(nil))
	}
}

// deliverLocal sends on a local reply, unless a reply that a failure could
// still replace precedes it.
func (s *Session) deliverLocal() {
	if !s.w.started {
		s.deliver()
	}
}
