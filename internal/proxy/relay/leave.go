package relay

import (
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
)

// A server runs what it has been sent, whether or not the client stays for the
// replies. So does the proxy, unless nothing could come of it.

// Closed says that the client's connection has ended.
func (s *Session) Closed() {
	s.r.tick()
	if s.closed || s.w == nil || s.told == nil || !s.w.mayYetCommit() {
		s.dropTemporaries()
		s.close()
		return
	}
	w := s.w
	whole := w.Pos() + frontend.Whole(w.unread())
	s.client.Attach(nil)
	w.journal.EndWith(whole, terminateMessage)
	if s.Drained(); s.w == w && w.wait == flow.ForInput {
		s.wake()
	}
}

// abandonedInQueue reports whether a request still waits for a server after its statement_timeout, and its client has gone.
// That client takes it to be over, and may since have written something newer.
func (s *Session) abandonedInQueue() bool {
	w := s.w
	link, tells := s.client.Link().(interface{ InputEnded() bool }) // a kept connection stays open for the work that is left
	if s.client.Link() != nil && (!tells || !link.InputEnded()) || !s.isClients() || w.started || w.clock.Began() == 0 || w.wait != flow.ForBackend && w.wait != flow.ForPrimary && w.wait != flow.ForPin {
		return false
	}
	limit := s.class.logins.Timeout(&s.settings, "statement_timeout")
	return limit > 0 && s.r.now-w.clock.Began() > limit
}

// mayYetCommit reports whether the input that is left could end in a commit that matters.
func (w *work) mayYetCommit() bool {
	at := &w.cursor
	if w.journal.Verifying() {
		at = w.frozen.Place()
	}
	mayWrite := !w.started || w.flags&commit.Markable != 0
	if !w.plan.Read() && (mayWrite && (!at.HasBlock() || w.commit.Ending()) || at.Script.Unfinished()) {
		return true
	}
	// What is under way is a read, or will be rolled back.
	return frontend.RunsMore(w.journal.In[at.Pos():], w.plan.Read() && !at.Script.Active())
}

func (s *Session) terminate() {
	s.client.Close()
	s.dropTemporaries()
	s.close()
}
