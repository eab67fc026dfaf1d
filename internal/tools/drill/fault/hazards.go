package fault

import (
	"syscall"
)

// HazardGroup holds the faults that aim at the traffic's hazards.
const HazardGroup = "hazard"

var hazardFaults = []Fault{
	{Name: "late-proxy", About: "pause a proxy as the primary crashes, until about when the others have replayed", strike: func(s *Stage) {
		frozen := s.freezeProxy()
		s.signal(syscall.SIGKILL, s.server(s.primary()))
		s.awaitPromotion()
		s.pause(0, 700*ms)
		s.signal(syscall.SIGCONT, frozen)
		s.awaitFailover()
	}},
	{Name: "cut-commit-waits", About: "cut replication, while timeouts, cancels and procedures end the wait for it; then crash the primary", Sandboxed: true, strike: func(s *Stage) {
		s.loseTail(func() {
			s.clients.Urge()
			s.sleep(500 * ms)
		})
	}},
	{Name: "pause-committers", About: "SIGSTOP backends as their commits reach the standbys, three times", Postgres: true, strike: func(s *Stage) {
		for range 3 {
			s.pauseCommitters()
			s.pause(50*ms, 150*ms)
		}
	}},
	{Name: "raise-isolation", About: "make repeatable read every server's default with a reload; then crash the primary", Postgres: true, strike: func(s *Stage) {
		s.alterSystem("default_transaction_isolation", "repeatable read", s.nodes)
		s.pause(200*ms, 500*ms)
		s.crashPrimary()
	}},
}

// pauseCommitters leaves commits that the replicas show and the primary still
// hides, as a backend does that is slow to be scheduled.
func (s *Stage) pauseCommitters() {
	senders := s.processes(s.primary(), "backend_type = 'walsender'")
	s.freeze(senders)
	s.sleep(80 * ms)
	committers := s.processes(s.primary(), "wait_event = 'SyncRep'")
	s.freeze(committers)
	s.signal(syscall.SIGCONT, senders)
	s.pause(200*ms, 400*ms)
	s.signal(syscall.SIGCONT, committers)
}
