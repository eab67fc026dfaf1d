// Package fault breaks a local cluster in named, seeded ways, and mends it again.
// It uses what an operator or an accident could: signals, packet filters, the
// nodes' folders and their SQL ports. The members have no switch for it.
package fault

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

const ms = time.Millisecond

// Fault is one way to break a cluster.
type Fault struct {
	Name  string
	Group string
	About string
	// Sandboxed says that it filters packets or mounts a disk, and so must run
	// inside the sandbox.
	Sandboxed bool
	// OwnDisks says that each node needs a disk to itself, to be filled or to have no other load.
	OwnDisks bool
	// Postgres says that it cannot be played on the built-in database.
	Postgres bool
	// strike does the damage, and returns when it should be mended.
	strike func(*Stage)
}

// Catalog lists every fault.
func Catalog() []Fault {
	return slices.Concat(
		group("primary", false, primaryFaults), group("replica", false, replicaFaults), group("proxy", false, proxyFaults),
		group("etcd", false, etcdFaults), group("double", false, doubleFaults), group("disk", false, diskFaults),
		group("planned", false, plannedFaults), group("network", true, networkFaults), group("tail", true, tailFaults),
		group(KeeperGroup, false, keeperFaults), group(HazardGroup, false, hazardFaults), group(ZoneGroup, false, zoneFaults), group("slow", false, slowFaults),
	)
}

func group(name string, sandboxed bool, faults []Fault) []Fault {
	faults = slices.Clone(faults)
	for i := range faults {
		faults[i].Group = name
		faults[i].Sandboxed = faults[i].Sandboxed || sandboxed
	}
	return faults
}

// Select returns the faults in a comma-separated list of names, groups and "all".
// A name or group after "-" is taken out again.
func Select(list string) ([]Fault, error) {
	var chosen []Fault
	for word := range strings.SplitSeq(list, ",") {
		word, remove := strings.CutPrefix(strings.TrimSpace(word), "-")
		matches := func(f Fault) bool { return word == "all" || word == f.Name || word == f.Group }
		found := slices.DeleteFunc(Catalog(), func(f Fault) bool { return !matches(f) })
		switch {
		case len(found) == 0:
			return nil, fmt.Errorf("there is no fault or group %q; 'holdfast drill faults' lists them", word)
		case remove:
			chosen = slices.DeleteFunc(chosen, matches)
		default:
			chosen = append(chosen, found...)
		}
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("%q leaves no fault", list)
	}
	return chosen, nil
}

var primaryFaults = []Fault{
	{Name: "crash-primary", About: "SIGKILL every process of the primary's server", strike: (*Stage).crashPrimary},
	{Name: "crash-postmaster", About: "SIGKILL only its main process, leaving the backends", strike: func(s *Stage) {
		s.signal(syscall.SIGKILL, first(s.server(s.primary())))
		s.awaitFailover()
	}},
	{Name: "kill-agent-and-postmaster", About: "SIGKILL its main process and its agent, leaving the backends", strike: func(s *Stage) {
		s.killAgentAndPostmaster(s.primary())
		s.awaitFailover()
	}},
	{Name: "crash-backend", About: "SIGKILL the newest process of the primary's server", strike: func(s *Stage) {
		if pids := s.server(s.primary()); len(pids) > 0 {
			s.signal(syscall.SIGKILL, pids[len(pids)-1:])
		}
		s.awaitFailover()
	}},
	{Name: "stop-primary-server", About: "ask the primary's server for a fast shutdown, behind its agent's back", strike: func(s *Stage) {
		s.signal(syscall.SIGINT, first(s.server(s.primary())))
		s.awaitFailover()
	}},
	{Name: "kill-primary-host", About: "SIGKILL the primary's server and its agent", strike: func(s *Stage) {
		s.kill(s.primary())
		s.awaitFailover()
	}},
	{Name: "kill-primary-agent", About: "SIGKILL only the primary's agent, and start it again within 3 s", strike: func(s *Stage) {
		s.hold(s.primary())
		s.signal(syscall.SIGKILL, s.process(s.primary()))
		s.pause(0, 3*time.Second)
	}},
	{Name: "restart-primary", About: "SIGTERM the primary's agent, and start it again", strike: func(s *Stage) { s.restart(s.primary()) }},
	{Name: "freeze-primary-host", About: "SIGSTOP the primary's server and agent; thaw them after the failover", strike: func(s *Stage) {
		s.freeze(s.host(s.primary()))
		s.awaitFailover()
	}},
	{Name: "freeze-primary-server", About: "the same, but its agent runs on", strike: func(s *Stage) {
		s.freeze(s.server(s.primary()))
		s.awaitFailover()
	}},
	{Name: "freeze-primary-agent", About: "the same, but its server runs on", strike: func(s *Stage) {
		s.freeze(s.process(s.primary()))
		s.awaitFailover()
	}},
	{Name: "blink-primary-host", About: "freeze the primary's host, and thaw it about when the others give up on it", strike: func(s *Stage) {
		s.freeze(s.host(s.primary()))
		s.pause(300*ms, 1500*ms)
	}},
}

var replicaFaults = []Fault{
	{Name: "crash-replica", About: "SIGKILL a replica's server", strike: func(s *Stage) {
		s.signal(syscall.SIGKILL, s.server(s.replica()))
		s.pause(200*ms, 600*ms)
	}},
	{Name: "kill-replica-host", About: "SIGKILL a replica's server and its agent", strike: func(s *Stage) {
		s.kill(s.replica())
		s.pause(200*ms, 1500*ms)
	}},
	{Name: "kill-replica-agent", About: "SIGKILL only a replica's agent", strike: func(s *Stage) {
		s.signal(syscall.SIGKILL, s.process(s.replica()))
		s.pause(200*ms, 600*ms)
	}},
	{Name: "restart-replica", About: "SIGTERM a replica's agent, and start it again", strike: func(s *Stage) { s.restart(s.replica()) }},
	{Name: "freeze-replica-host", About: "SIGSTOP a replica's server and agent for 3 s", strike: func(s *Stage) {
		s.freeze(s.host(s.replica()))
		s.sleep(3 * time.Second)
	}},
	{Name: "freeze-replica-agent", About: "SIGSTOP only a replica's agent for 3 s", strike: func(s *Stage) {
		s.freeze(s.process(s.replica()))
		s.sleep(3 * time.Second)
	}},
	{Name: "lag-replica", About: "hold a replica's replay 2 s behind", strike: func(s *Stage) {
		s.lag(s.replica())
		s.sleep(3 * time.Second)
	}},
	{Name: "stall-replay", About: "SIGSTOP a replica's replay for 300 ms, three times, while it goes on receiving", Postgres: true, strike: func(s *Stage) {
		replayer := s.processes(s.replica(), "backend_type = 'startup'")
		for range 3 {
			s.freeze(replayer)
			s.sleep(300 * ms)
			s.signal(syscall.SIGCONT, replayer)
			s.pause(50*ms, 150*ms)
		}
	}},
}

var proxyFaults = []Fault{
	{Name: "kill-proxy", About: "SIGKILL every process of a proxy", strike: func(s *Stage) {
		s.kill(s.loseProxy())
		s.pause(200*ms, time.Second)
	}},
	{Name: "restart-proxy", About: "SIGTERM a proxy, and start it again", strike: func(s *Stage) { s.restart(s.loseProxy()) }},
	{Name: "freeze-proxy", About: "SIGSTOP a proxy, with the locks that its clients hold, for up to 12 s", strike: func(s *Stage) {
		s.freezeProxy()
		s.pause(time.Second, 12*time.Second)
	}},
}

var etcdFaults = []Fault{
	{Name: "kill-etcd-leader", About: "SIGKILL the host of etcd's leader", strike: func(s *Stage) {
		s.kill(s.etcdLeader())
		s.pause(time.Second, 2*time.Second)
	}},
	{Name: "freeze-etcd-leader", About: "SIGSTOP the agent that embeds it, for 3 s", strike: func(s *Stage) {
		s.freeze(s.process(s.etcdLeader()))
		s.sleep(3 * time.Second)
	}},
	{Name: "restart-etcd-leader", About: "SIGTERM that agent, and start it again", strike: func(s *Stage) { s.restart(s.etcdLeader()) }},
	{Name: "lose-etcd-quorum", About: "cut all of etcd's members from each other for 4 s", Sandboxed: true, strike: func(s *Stage) {
		s.cutEtcd()
		s.sleep(4 * time.Second)
	}},
	{Name: "crash-primary-without-etcd", About: "crash the primary while etcd has no quorum", Sandboxed: true, strike: func(s *Stage) {
		primary := s.primary()
		s.cutEtcd()
		s.pause(0, time.Second)
		s.signal(syscall.SIGKILL, s.server(primary))
		s.pause(500*ms, 2*time.Second)
	}},
}

var doubleFaults = []Fault{
	{Name: "crash-winner", About: "crash the primary, then its successor as that opens, resolves commits or replays", strike: func(s *Stage) {
		s.signal(syscall.SIGKILL, s.server(s.primary()))
		winner := s.awaitPromotion()
		s.pause(0, 100*ms)
		s.signal(syscall.SIGKILL, s.server(winner))
		s.awaitFailover()
	}},
	{Name: "freeze-winner", About: "crash the primary, then freeze its successor's host at the same stage", strike: func(s *Stage) {
		s.signal(syscall.SIGKILL, s.server(s.primary()))
		winner := s.awaitPromotion()
		s.pause(0, 100*ms)
		s.freeze(s.host(winner))
		s.pause(500*ms, 3*time.Second)
	}},
	{Name: "kill-voter", About: "crash the primary, then kill a standby's host in the middle of the promotion", strike: func(s *Stage) {
		voter := s.replica()
		s.signal(syscall.SIGKILL, s.server(s.primary()))
		s.pause(0, 80*ms)
		s.kill(voter)
		s.pause(200*ms, time.Second)
	}},
	{Name: "kill-replaying-proxy", About: "crash the primary, then kill a proxy as it recovers its transactions", strike: func(s *Stage) {
		proxy := s.loseProxy()
		s.signal(syscall.SIGKILL, s.server(s.primary()))
		s.awaitPromotion()
		s.pause(0, 100*ms)
		s.kill(proxy)
		s.awaitFailover()
	}},
	{Name: "freeze-proxy-across-failover", About: "a proxy sleeps through a failover", strike: func(s *Stage) {
		s.freezeProxy()
		s.crashPrimary()
	}},
	{Name: "crash-primary-while-lagging", About: "crash the primary while every replica's replay is 2 s behind", strike: func(s *Stage) {
		s.lag(s.replicas(s.standbyCount())...)
		s.pause(time.Second, 2500*ms)
		s.crashPrimary()
	}},
	{Name: "crash-primary-during-long-query", About: "crash the primary while a query blocks replay on every standby", strike: func(s *Stage) {
		s.blockReplay()
		s.pause(100*ms, 500*ms)
		s.crashPrimary()
	}},
	{Name: "storm", About: "three to six random kills, freezes and partitions that overlap", Sandboxed: true, strike: (*Stage).storm},
	{Name: "no-primary", About: "kill the primary's host and a quorum of the others for 12 s", strike: func(s *Stage) {
		s.kill(append(s.replicas(s.quorum()), s.primary())...)
		s.sleep(12 * time.Second)
	}},
	{Name: "freeze-standbys", About: "SIGSTOP every standby's server for 12 s, and in half the cases their agents too", strike: func(s *Stage) {
		part := []func(string) []int{s.server, s.host}[s.random.IntN(2)]
		for _, node := range s.replicas(s.standbyCount()) {
			s.freeze(part(node))
		}
		s.sleep(12 * time.Second)
	}},
}

var diskFaults = []Fault{
	{Name: "kill-everything", About: "SIGKILL every node at once, and bring them back in any order", strike: func(s *Stage) {
		s.kill(append(s.replicas(s.standbyCount()), s.primary())...)
		for _, i := range s.random.Perm(len(s.nodes)) {
			s.pause(0, 300*ms)
			s.release(s.nodes[i])
		}
	}},
	{Name: "empty-primary-disk", About: "the primary's host comes back with nothing, etcd's data included", strike: func(s *Stage) {
		s.wipe(s.primary())
	}},
	{Name: "empty-replica-disk", About: "a replica's host does", strike: func(s *Stage) { s.wipe(s.replica()) }},
	{Name: "old-primary-disk", About: "the primary's host comes back with a copy of its disk from earlier", strike: func(s *Stage) {
		primary := s.primary()
		restore := s.snapshot(primary)
		s.pause(time.Second, 2*time.Second)
		restore()
	}},
	{Name: "old-replica-disk", About: "a replica's host comes back with a copy from before a failover", strike: func(s *Stage) {
		restore := s.snapshot(s.replica())
		s.crashPrimary()
		s.heal()
		restore()
	}},
	{Name: "old-witness-disk", Sandboxed: true, About: "a bare quorum holds the last commits; it dies, and one standby of it is first back, with an old disk", strike: func(s *Stage) {
		primary, standbys := s.primary(), s.replicas(s.standbyCount())
		witnesses, others := standbys[:s.quorum()], standbys[s.quorum():]
		restore := s.snapshot(witnesses[0])
		s.heal()
		s.cutReplication(others)
		s.pause(300*ms, 600*ms)
		s.kill(append(slices.Clone(witnesses), primary)...)
		restore()
		s.mendNetwork()
		s.release(witnesses[0])
		s.sleep(3 * time.Second)
	}},
	{Name: "stall-primary-disk", About: "the primary's server answers, but its writes to the log never finish", Postgres: true, strike: func(s *Stage) {
		s.stallLog(s.primary())
		s.awaitFailover()
	}},
	{Name: "full-primary-disk", About: "the primary's disk is full for 3 s", Sandboxed: true, OwnDisks: true, strike: func(s *Stage) {
		s.fill(s.primary())
		s.sleep(3 * time.Second)
	}},
	{Name: "full-replica-disk", About: "a replica's disk is full across a crash of the primary", Sandboxed: true, OwnDisks: true, strike: func(s *Stage) {
		s.fill(s.replica())
		s.sleep(time.Second)
		s.signal(syscall.SIGKILL, s.server(s.primary()))
		s.sleep(2 * time.Second)
	}},
}

var plannedFaults = []Fault{
	{Name: "switchover", About: "a planned change of primary", strike: (*Stage).switchover},
	{Name: "add-standby", About: "add a standby, and remove it again", strike: (*Stage).addNode},
	{Name: "crash-primary-with-new-standby", About: "the same, with a crash of the primary in between", strike: func(s *Stage) {
		s.addNode()
		s.crashPrimary()
	}},
}

var networkFaults = []Fault{
	{Name: "isolate-primary", About: "cut the primary's host from everyone", strike: func(s *Stage) {
		s.partition(s.primary())
		s.awaitFailover()
	}},
	{Name: "mute-primary", About: "it hears, but nothing that it sends arrives", strike: func(s *Stage) {
		side := []string{s.primary()}
		s.drop(side, s.others(side))
		s.awaitFailover()
	}},
	{Name: "deafen-primary", About: "it sends, but hears nothing", strike: func(s *Stage) {
		side := []string{s.primary()}
		s.drop(s.others(side), side)
		s.awaitFailover()
	}},
	{Name: "depose-primary", About: "cut it from the other nodes, while every proxy still reaches it", strike: func(s *Stage) {
		s.cut([]string{s.primary()}, s.replicas(s.standbyCount()))
		s.awaitFailover()
	}},
	{Name: "cut-replication", About: "keep the primary's log from every standby, while all agents hear each other", strike: func(s *Stage) {
		s.primary()
		s.cutReplication(s.replicas(s.standbyCount()))
		s.awaitFailover()
	}},
	{Name: "strand-minority", About: "cut off the primary with a proxy and as many replicas as stay a minority", strike: func(s *Stage) {
		s.partition(append(s.replicas(s.quorum()-1), s.primary(), s.proxy())...)
		s.awaitFailover()
	}},
	{Name: "strand-unattended-primary", About: "cut off the primary with a proxy, and freeze its agent: only the lease stops stale reads", strike: func(s *Stage) {
		s.freeze(s.process(s.primary()))
		s.partition(s.primary(), s.proxy())
		s.awaitFailover()
		s.sleep(500 * ms)
	}},
	{Name: "split-with-replica", About: "cut off the primary with a proxy and one replica, majority or not", strike: func(s *Stage) {
		s.partition(s.primary(), s.proxy(), s.replica())
		s.pause(2*time.Second, 3*time.Second)
	}},
	{Name: "isolate-replica", About: "cut a replica's host from everyone for 3 s", strike: func(s *Stage) {
		s.partition(s.replica())
		s.sleep(3 * time.Second)
	}},
	{Name: "strand-replica", About: "cut a replica from the primary alone, for 3 s", strike: func(s *Stage) {
		s.cut([]string{s.primary()}, []string{s.replica()})
		s.sleep(3 * time.Second)
	}},
	{Name: "isolate-proxy", About: "cut a proxy from every node, but not from its clients, for up to 12 s", strike: func(s *Stage) {
		s.partition(s.proxy())
		s.pause(time.Second, 12*time.Second)
	}},
	{Name: "reset-connections", About: "a firewall resets the proxies' connections to a healthy primary, five times", strike: func(s *Stage) {
		for range 5 {
			s.resetConnections(s.primary())
			s.mendNetwork()
			s.pause(100*ms, 400*ms)
		}
	}},
	{Name: "lose-tail", About: "let commits reach too few standbys, then kill every host that has them", strike: func(s *Stage) {
		s.loseMinority(func([]string) {})
	}},
	{Name: "lose-tail-after-reconnect", About: "the same, but first those standbys reconnect, and the primary does not hear them hang up", Postgres: true, strike: func(s *Stage) {
		s.loseMinority(s.reconnectUnheard)
	}},
	{Name: "cancel-commits", About: "clients cancel while their commits wait for standbys; then the primary crashes", strike: func(s *Stage) {
		primary := s.primary()
		s.record.Codes = append(s.record.Codes, "57014")
		s.cutReplication(s.replicas(s.standbyCount()))
		s.pause(50*ms, 150*ms)
		s.cancelClients()
		s.pause(100*ms, 200*ms)
		s.signal(syscall.SIGKILL, s.server(primary))
		s.awaitPromotion()
	}},
	{Name: "orphan-unreplicated-commits", About: "SIGKILL the primary's agent and main process while commits wait for standbys", strike: func(s *Stage) {
		primary := s.primary()
		s.cutReplication(s.replicas(s.standbyCount()))
		s.pause(50*ms, 150*ms)
		s.killAgentAndPostmaster(primary)
		s.awaitFailover()
	}},
	{Name: "stop-unreplicated-primary", About: "SIGTERM the primary's agent while commits wait for standbys", strike: func(s *Stage) {
		primary := s.primary()
		s.cutReplication(s.replicas(s.standbyCount()))
		s.pause(50*ms, 150*ms)
		s.restart(primary)
	}},
}
