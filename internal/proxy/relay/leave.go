package relay

import (
	"holdfast/internal/proxy/outbox"
	"holdfast/internal/shared/wire"
)

// A server runs what it has been sent, whether or not the client stays for the
// replies. So does the proxy, unless nothing could come of it.

// Closed says that the client's connection has ended.
func (s *Session) Closed() {
	s.r.now = s.r.world.Now()
	if s.closed || !s.mayYetCommit() {
		s.dropTemporaries()
		s.close()
		return
	}
	w := s.w
	whole := w.Pos()
	for msg := range wire.Messages(w.unread()) {
		whole += len(msg)
	}
	s.client, w.journal.In = outbox.To(nil), append(w.journal.In[:whole:whole], terminateMessage...)
	if s.Drained(); s.w == w && w.wait == forInput {
		s.wake()
	}
}

// mayYetCommit reports whether the input that is left could end in a commit that matters.
func (s *Session) mayYetCommit() bool {
	w := s.w
	if w == nil || s.told == nil {
		return false
	}
	at := &w.cursor
	if w.journal.Verifying() {
		at = w.frozen.Place()
	}
	mayWrite := !w.started || w.flags&markable != 0
	if !w.plan.Read() && (mayWrite && (!at.HasBlock() || w.commit.Ending()) || at.Script.Unfinished()) {
		return true
	}
	// What is under way is a read, or will be rolled back.
	inRead := w.plan.Read() && !at.Script.Active()
	for msg := range wire.Messages(w.journal.In[at.Pos():]) {
		switch kind := msg[0]; {
		case kind == wire.Sync:
			inRead = false
		case kind == wire.Query, kind == wire.FunctionCall, kind == wire.Execute && !inRead:
			return true
		}
	}
	return false
}

func (s *Session) terminate() {
	s.client.Close()
	s.dropTemporaries()
	s.close()
}
