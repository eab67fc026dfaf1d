package postgres

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// lifelineSearch is how many descriptors are looked at. The pipe is among the
// first that the postmaster opens, after its listening sockets.
const lifelineSearch = 128

// holdLifeline keeps the backends from noticing that their postmaster has been
// killed, until the agent has killed them too. One that notices stops waiting
// for the standbys, and so shows its unreplicated commit to the rest.
//
// They notice by the closing of a pipe whose only writer is the postmaster, so
// the agent becomes a second writer of each of its pipes. That takes Linux's /proc.
func (s *Server) holdLifeline() {
	s.dropLifeline()
	for fd := 3; fd < lifelineSearch; fd++ {
		path := fmt.Sprintf("/proc/%d/fd/%d", s.process.PID(), fd)
		if target, _ := os.Readlink(path); !strings.HasPrefix(target, "pipe:") {
			continue
		}
		if pipe, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil { // the server may have just ended
			s.lifeline = append(s.lifeline, pipe)
		}
	}
}

func (s *Server) dropLifeline() {
	for _, pipe := range s.lifeline {
		pipe.Close()
	}
	s.lifeline = nil
}
