package fault

import (
	"context"
	"strconv"
	"syscall"
	"time"

	"holdfast/internal/shared/commitmode"
)

// asyncPatience is several times what tides take to make commits asynchronous.
const asyncPatience = 8 * time.Second

// tailFaults first leave some member in doubt about the commit mode, for long
// enough that it may change. Then commits that no standby has are lost. If the
// primary had shown those, only the proxies stand between them and the clients.
var tailFaults = []Fault{
	{Name: "lose-tail-with-deaf-proxy", About: "cut a proxy from the primary's agent alone; then cut replication and crash the primary", strike: func(s *Stage) {
		s.cutFromAgent(s.proxy())
		s.pause(0, 2500*ms)
		s.loseTail(func() {})
	}},
	{Name: "lose-tail-as-proxy-thaws", About: "freeze a proxy, and thaw it between that cut and that crash", strike: func(s *Stage) {
		frozen := s.freezeProxy()
		s.pause(300*ms, 2500*ms)
		s.loseTail(func() { s.signal(syscall.SIGCONT, frozen) })
	}},
	{Name: "lose-tail-as-proxy-joins", About: "start a proxy just before them", strike: func(s *Stage) {
		proxy := s.loseProxy()
		s.kill(proxy)
		s.pause(time.Second, 2500*ms)
		s.release(proxy)
		s.pause(0, 500*ms)
		s.loseTail(func() {})
	}},
	{Name: "lose-tail-as-agent-restarts", About: "SIGUSR2 the primary's agent between them", strike: func(s *Stage) {
		s.loseTail(func() {
			s.signal(syscall.SIGUSR2, s.process(s.primary()))
			s.pause(300*ms, time.Second)
		})
	}},
	{Name: "lose-tail-after-resets", About: "reset the proxies' connections to the primary between them", strike: func(s *Stage) {
		s.loseTail(func() { s.resetConnections(s.primary()) })
	}},
}

func (s *Stage) loseTail(meanwhile func()) {
	primary := s.primary()
	s.noteCommitMode()
	s.cutReplication(s.replicas(s.standbyCount()))
	s.pause(50*ms, 150*ms)
	meanwhile()
	s.pause(100*ms, 300*ms)
	s.signal(syscall.SIGKILL, s.server(primary))
	s.awaitPromotion()
}

// loseMinority lets commits reach one standby too few, and then kills the hosts that have them.
func (s *Stage) loseMinority(meanwhile func(reached []string)) {
	primary, standbys := s.primary(), s.replicas(s.standbyCount())
	reached := standbys[:s.quorum()-1]
	s.cutReplication(standbys[len(reached):])
	s.pause(50*ms, 300*ms)
	meanwhile(reached)
	s.kill(append(reached, primary)...)
	s.awaitPromotion()
}

// reconnectUnheard ends the standbys' receivers, and leaves their senders on the
// primary. If the new senders count beside those, a quorum is too easily had.
func (s *Stage) reconnectUnheard(standbys []string) {
	ctx, cancel := context.WithTimeout(s.ctx, healPatience)
	defer cancel()
	for _, name := range standbys {
		ports, err := direct(ctx, s.node(s.leader).DSN,
			"SELECT string_agg(client_port::text, ', ') FROM pg_stat_replication WHERE client_addr = '"+s.sandbox.Host(name)+"'")
		if s.check("find the sender for "+name, err); ports == "" {
			continue
		}
		from, to := []string{name}, []string{s.leader}
		s.filter(s.sandbox.between(from, to)+" tcp sport { "+ports+" }", s.sandbox.between(to, from)+" tcp dport { "+ports+" }")
		receiver, err := direct(ctx, s.node(name).DSN, "SELECT pid FROM pg_stat_wal_receiver")
		s.check("find the receiver of "+name, err)
		if pid, _ := strconv.Atoi(receiver); pid > 0 { // it may have none just now
			s.signal(syscall.SIGTERM, []int{pid})
		}
	}
	s.pause(500*ms, 800*ms)
}

// noteCommitMode records whether the primary may now show commits that the quorum lacks.
func (s *Stage) noteCommitMode() {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	status, _ := s.cluster.Control().Status(ctx) // a fault is not counted without an answer
	s.record.Async = status.Commits.Mode == commitmode.Async || status.Commits.Mode == commitmode.Closing
}

// aimAtAsync holds two faults in three back until commits are asynchronous. The
// rest strike in whatever mode or switch there is.
func (s *Stage) aimAtAsync() {
	if s.random.IntN(3) == 0 {
		return
	}
	for start := time.Now(); !s.record.Async && time.Since(start) < asyncPatience && s.ctx.Err() == nil; s.noteCommitMode() {
		s.sleep(50 * ms)
	}
}
