package postgres

import (
	"holdfast/internal/shared/retransmit"
)

// hastenRetransmits acts once on each postmaster, whose connections take their options from its listening sockets.
func (s *Server) hastenRetransmits() {
	postmaster := s.Process.PID()
	if postmaster == 0 || postmaster == s.hastened {
		return
	}
	s.hastened = postmaster
	if err := retransmit.InProcess(postmaster); err != nil {
		s.Opts.Log.Info("the server keeps TCP's own backoff, so a link that flaps will cost longer waits", "reason", err)
	}
}
