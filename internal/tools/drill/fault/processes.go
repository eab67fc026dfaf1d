package fault

import (
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"holdfast/internal/tools/local"
)

// stopPatience is how long a member may take over a SIGTERM, as a service
// manager would allow, before it is killed.
const stopPatience = 5 * time.Second

// process returns the id of an agent or of a proxy's keeper, unless it is down.
func (s *Stage) process(member string) []int {
	pid := s.node(member).AgentPID
	for _, proxy := range s.cluster.Info().Proxies {
		if proxy.Name == member {
			pid = proxy.PID
		}
	}
	if pid == 0 {
		return nil
	}
	return []int{pid}
}

// server returns the processes of a node's database server, the main one first.
func (s *Stage) server(node string) []int { return local.ServerPIDs(s.node(node).DataDir) }

// host returns a member's processes, its server's, and any tool that it is
// running, such as pg_rewind.
func (s *Stage) host(member string) []int {
	return local.WithDescendants(slices.Concat(s.process(member), s.cluster.ProxyPIDs(member), s.server(member)))
}

func first(pids []int) []int { return pids[:min(1, len(pids))] }

func (s *Stage) signal(signal syscall.Signal, pids []int) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // it may have just ended
	}
}

func (s *Stage) crashPrimary() {
	s.signal(syscall.SIGKILL, s.server(s.primary()))
	s.awaitFailover()
}

func (s *Stage) freeze(pids []int) {
	s.signal(syscall.SIGSTOP, pids)
	s.later(func() { s.signal(syscall.SIGCONT, pids) })
}

func (s *Stage) freezeProxy() (pids []int) {
	s.record.Thawed, pids = true, s.host(s.loseProxy())
	s.freeze(pids)
	return pids
}

func (s *Stage) hold(member string) {
	s.check("hold "+member, s.cluster.Hold(member))
	s.later(func() { s.release(member) })
}

func (s *Stage) release(member string) { s.check("start "+member, s.cluster.Release(member)) }

// kill ends the members' hosts at one instant, and keeps them down.
func (s *Stage) kill(members ...string) {
	var pids []int
	for _, member := range members {
		s.hold(member)
		pids = append(pids, s.host(member)...)
	}
	// When a host dies, none of its processes lives to see another's death.
	s.signal(syscall.SIGSTOP, pids)
	s.signal(syscall.SIGKILL, pids)
	var gone sync.WaitGroup
	for _, member := range members {
		gone.Go(func() { _ = s.cluster.Kill(member) }) // hold has vouched for the name
	}
	gone.Wait()
}

// killAgentAndPostmaster leaves a server's other processes with nobody to end them.
func (s *Stage) killAgentAndPostmaster(node string) {
	s.hold(node)
	s.signal(syscall.SIGKILL, append(s.process(node), first(s.server(node))...))
}

// restart asks a member to stop, and returns once it has.
func (s *Stage) restart(member string) {
	s.hold(member)
	pids := s.process(member)
	s.signal(syscall.SIGTERM, pids)
	for start := time.Now(); slices.Equal(s.process(member), pids) && time.Since(start) < stopPatience; {
		time.Sleep(10 * ms)
	}
	s.kill(member)
}

// run returns what a command printed as part of its error.
func run(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, output)
	}
	return nil
}
