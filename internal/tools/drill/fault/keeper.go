package fault

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"holdfast/internal/tools/local"
)

// KeeperGroup has the faults that end one process of a proxy. The other must keep its clients.
const KeeperGroup = "keeper"

// replacePatience is above the time for which a keeper bears with a worker that hangs.
const replacePatience = 15 * time.Second

var keeperFaults = []Fault{
	{Name: "kill-worker", About: "SIGKILL a proxy's worker, five times", strike: func(s *Stage) {
		for range 5 {
			s.endWorker(s.proxy(), syscall.SIGKILL)
			s.pause(200*ms, 500*ms)
		}
	}},
	{Name: "kill-recovering-worker", About: "SIGKILL a worker, and the next three as they start or take its sessions", strike: func(s *Stage) {
		proxy := s.proxy()
		for range 4 {
			s.endWorker(proxy, syscall.SIGKILL)
			s.pause(0, 150*ms)
		}
	}},
	{Name: "kill-worker-in-failover", About: "crash the primary, and SIGKILL a worker during the election and another during the replays", strike: func(s *Stage) {
		s.signal(syscall.SIGKILL, s.server(s.primary()))
		s.pause(0, 50*ms)
		s.endWorker(s.proxy(), syscall.SIGKILL)
		s.awaitPromotion()
		s.pause(0, 100*ms)
		s.endWorker(s.proxy(), syscall.SIGKILL)
		s.awaitFailover()
	}},
	{Name: "kill-worker-before-failover", About: "SIGKILL a worker, and crash the primary as the next asks for its verdicts", strike: func(s *Stage) {
		s.endWorker(s.proxy(), syscall.SIGKILL)
		s.pause(0, 100*ms)
		s.crashPrimary()
	}},
	{Name: "kill-worker-with-queued-commits", About: "SIGKILL a worker while its commits wait, unread, at backends that are paused", Postgres: true, strike: func(s *Stage) {
		for range 3 {
			backends := s.processes(s.primary(), "backend_type = 'client backend' AND state = 'idle' AND application_name NOT LIKE 'holdfast%'")
			s.freeze(backends)
			s.pause(50*ms, 100*ms)
			s.endWorker(s.proxy(), syscall.SIGKILL)
			s.pause(300*ms, 500*ms)
			s.signal(syscall.SIGCONT, backends)
			s.pause(300*ms, 500*ms)
		}
	}},
	{Name: "freeze-worker", About: "SIGSTOP a worker, until its keeper has replaced it", strike: func(s *Stage) {
		s.endWorker(s.proxy(), syscall.SIGSTOP)
	}},
	{Name: "kill-keeper", About: "SIGKILL a proxy's keeper, and its worker once there is a new keeper", strike: func(s *Stage) {
		proxy := s.proxy()
		s.replace("keeper", proxy, local.KeeperPIDs, syscall.SIGKILL)
		s.pause(time.Second, 1500*ms) // the two cannot both be lost, and the new one must be given the sockets
		s.endWorker(proxy, syscall.SIGKILL)
	}},
}

func (s *Stage) endWorker(proxy string, signal syscall.Signal) {
	s.replace("worker", proxy, local.WorkerPIDs, signal)
}

// replace signals one kind of a proxy's processes, and returns once there is another of that kind.
func (s *Stage) replace(kind, proxy string, list func(config string) []int, signal syscall.Signal) {
	config := s.cluster.ConfigPath(proxy)
	old := list(config)
	if len(old) == 0 {
		s.check("signal "+proxy, fmt.Errorf("it has no %s", kind))
		return
	}
	s.signal(signal, old)
	s.record.Replaced++
	isNew := func(pid int) bool { return !slices.Contains(old, pid) }
	for start := time.Now(); s.ctx.Err() == nil && !slices.ContainsFunc(list(config), isNew); s.sleep(2 * ms) {
		if time.Since(start) > replacePatience {
			s.check(proxy+" did not heal", fmt.Errorf("it has no new %s after %v", kind, replacePatience))
			return
		}
	}
}
