package fault

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/tools/local"
)

const (
	// slowSpell is how long a slow fault lasts. Twice that is above P7's limit.
	slowSpell = 6 * time.Second
	// syncCalls are those that wait for a disk.
	syncCalls = "fsync,fdatasync"
)

var slowFaults = []Fault{
	{Name: "slow-primary-disk", About: "each fsync on the primary's host takes 1 s", Postgres: true, Sandboxed: true, OwnDisks: true, strike: func(s *Stage) {
		s.slowDisk(s.primary(), time.Second)
		s.awaitFailover()
	}},
	{Name: "slow-replica-disk", About: "each fsync on a replica's host takes 1 s", strike: func(s *Stage) {
		s.slowDisk(s.replica(), time.Second)
		s.sleep(slowSpell)
	}},
	{Name: "slow-replication", About: "the primary takes 0.5 s over each piece of log that it sends", Postgres: true, strike: func(s *Stage) {
		s.delayCalls(s.processes(s.primary(), "backend_type = 'walsender'"), "sendto", 500*ms)
		s.awaitFailover()
	}},
	{Name: "crash-beside-slow-disk", About: "crash the primary while each fsync on its successor's host takes 1 s", strike: func(s *Stage) {
		s.slowDisk(s.successor(), time.Second)
		s.pause(3*time.Second, 4*time.Second)
		s.crashPrimary()
	}},
	{Name: "crash-with-slow-disks", About: "crash the primary while each fsync on every node takes 0.3 s", strike: func(s *Stage) {
		for _, node := range s.nodes {
			s.slowDisk(s.aim(node), 300*ms)
		}
		s.pause(3*time.Second, 4*time.Second)
		s.crashPrimary()
	}},
	{Name: "hide-replica", About: "cut the proxies from a replica that the other nodes still reach", Sandboxed: true, strike: func(s *Stage) {
		s.cut([]string{s.replica()}, s.others(s.nodes))
		s.sleep(slowSpell)
	}},
	{Name: "flap-primary", About: "the primary's link goes down and up, for 0.2 to 0.9 s at a time", Sandboxed: true, strike: func(s *Stage) {
		s.flap(s.primary(), slowSpell)
	}},
	{Name: "flap-replica", About: "a replica's link does", Sandboxed: true, strike: func(s *Stage) { s.flap(s.replica(), slowSpell) }},
	{Name: "flap-proxy", About: "a proxy's link to the nodes does", Sandboxed: true, strike: func(s *Stage) {
		proxy := s.proxy()
		s.record.InZone = []uint16{uint16(slices.IndexFunc(s.cluster.Info().Proxies, func(p local.ProxyInfo) bool { return p.Name == proxy }))}
		s.flap(proxy, 2*slowSpell)
	}},
}

func (s *Stage) flap(member string, spell time.Duration) {
	for began := time.Now(); time.Since(began) < spell && s.ctx.Err() == nil; {
		s.partition(member)
		s.pause(200*ms, 900*ms)
		s.mendNetwork()
		s.pause(200*ms, 900*ms)
	}
}

func (s *Stage) slowDisk(node string, by time.Duration) { s.delayCalls(s.host(node), syncCalls, by) }

// delayCalls has strace hold up some system calls of those processes, and of all that they start.
func (s *Stage) delayCalls(pids []int, calls string, by time.Duration) {
	args := []string{"--follow-forks", "--quiet=all", "--output=/dev/null", "--trace=" + calls, fmt.Sprintf("--inject=%s:delay_enter=%d", calls, by.Microseconds())}
	for _, pid := range slices.Compact(slices.Sorted(slices.Values(pids))) {
		args = append(args, fmt.Sprint("--attach=", pid))
	}
	tracer := exec.Command("strace", args...)
	tracer.SysProcAttr = engine.ChildAttributes(syscall.SIGKILL)
	err := tracer.Start()
	if s.check("slow processes down", err); err == nil {
		// Their other calls pass through it too, and should not wait. Only root may do this.
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, tracer.Process.Pid, -20)
		s.later(func() {
			_ = tracer.Process.Kill() // which lets the processes go on
			_ = tracer.Wait()
		})
	}
}

// successor waits until the primary has named one.
func (s *Stage) successor() string {
	for began := time.Now(); time.Since(began) < failoverPatience && s.ctx.Err() == nil; s.sleep(20 * ms) {
		if status, err := s.cluster.Control().Status(s.ctx); err == nil && status.Successor != "" {
			return s.aim(status.Successor)
		}
	}
	s.check("find the successor", errors.New("the primary names none"))
	return s.replica()
}
