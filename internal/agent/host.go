package agent

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/wait"
)

// published is the loop's state as other goroutines may read it.
type published struct {
	latest atomic.Pointer[cluster.Snapshot]
	self   cluster.Member

	mu       sync.Mutex
	draining uint64        // the epoch that a switchover is ending
	beyond   time.Duration // see State.DrainBeyond
	state    server.State
	changed  chan struct{}
}

func (p *published) init(self cluster.Member, record cluster.Record) {
	p.self, p.changed = self, make(chan struct{})
	p.set(cluster.Snapshot{Record: record})
}

func (p *published) snapshot() *cluster.Snapshot { return p.latest.Load() }

func (p *published) members() (names []string) {
	for _, m := range p.snapshot().Record.Members {
		names = append(names, m.Name)
	}
	return names
}

func (p *published) record(ctx context.Context) (cluster.Record, error) {
	for {
		if s := p.snapshot(); s.Informed {
			return s.Record, nil
		}
		if err := wait.Sleep(ctx, cluster.TickInterval); err != nil {
			return cluster.Record{}, err
		}
	}
}

func (a *Agent) peerServers() (addrs []string) {
	isNear := func(m cluster.Member) bool { return m.Region == a.rules.Self.Region }
	byName := func(m, other cluster.Member) int { return cmp.Compare(m.Name, other.Name) } // as a tied election goes
	members := slices.SortedFunc(slices.Values(a.published.snapshot().Record.Members), byName)
	near := slices.DeleteFunc(slices.Clone(members), func(m cluster.Member) bool { return !isNear(m) })
	for _, m := range append(slices.DeleteFunc(members, isNear), near...) { // a rebuild prefers the last
		if m.Name != a.cfg.Name {
			addrs = append(addrs, a.cfg.route(m.SQLAddr))
		}
	}
	return addrs
}

func (p *published) set(s cluster.Snapshot) {
	p.latest.Store(&s)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refresh()
}

// drain asks the proxies to start no transaction in that epoch; zero lifts that.
func (p *published) drain(epoch uint64) { p.drainBeyond(epoch, 0) }

// drainBeyond asks only those whose round trip is at least that long.
func (p *published) drainBeyond(epoch uint64, trip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.draining, p.beyond = epoch, trip
	p.refresh()
}

func (p *published) refresh() {
	s := p.snapshot()
	if listed, ok := s.Record.Member(p.self.Name); ok && listed.AgentAddr != p.self.AgentAddr {
		return // the cluster has moved, and the record would send proxies to its old addresses
	}
	state := server.State{
		Epoch: s.Record.Epoch, Primary: s.Record.Primary, Cluster: s.Record.Identity(), Trial: s.Record.Trial, Follows: s.Follows,
		Draining: p.draining != 0 && p.draining == s.Record.Epoch, Quorum: s.Quorum.Need, Braking: s.Braking, Takeover: s.Record.Takeover,
		DrainBeyond: p.beyond,
	}
	if s.Opening > state.Epoch && state.Epoch > 0 { // before the first, nobody can say which cluster this is
		state.Opening = s.Opening
	}

	state.Known = slices.Concat(s.Record.Removed, s.Record.Readmitted)
	for _, m := range s.Record.Members {
		node := control.Node{Name: m.Name, SQLAddr: m.SQLAddr, AgentAddr: m.AgentAddr, Zone: m.Zone, Successor: m.Name == s.Successor, SharesFiles: s.SharesFiles}
		node.NextHome = s.Record.Move.Wanted() && slices.Index(s.Record.Move.Voters, m.Name) == 0
		for i, voters := range [][]string{s.Record.Voters, s.Record.Next} {
			if slices.Contains(voters, m.Name) {
				node.Votes |= 1 << i
			}
		}
		if !m.NoReads && slices.Contains(s.Admitted, m.Name) {
			state.Admitted = append(state.Admitted, m.Name)
		}
		state.Nodes, state.Known = append(state.Nodes, node), append(state.Known, m.Name)
	}
	if !reflect.DeepEqual(state, p.state) {
		close(p.changed)
		p.state, p.changed = state, make(chan struct{})
	}
}

// State implements server.Host.
func (a *Agent) State() (server.State, <-chan struct{}) {
	a.published.mu.Lock()
	defer a.published.mu.Unlock()
	return a.published.state, a.published.changed
}

// Lease implements server.Host.
func (a *Agent) Lease(epoch uint64) time.Duration {
	if s := a.published.snapshot(); s.Serving && s.Record.Epoch == epoch {
		return max(0, time.Until(s.LeaseEnd))
	}
	return 0
}

// Status implements server.Host. Only the primary knows how the others are.
func (a *Agent) Status(context.Context) (control.Status, error) {
	s := a.published.snapshot()
	status := control.Status{Epoch: s.Record.Epoch, Primary: s.Record.Primary, Successor: s.Successor, Trial: s.Record.Trial, Quorum: cluster.StandbysNeeded(len(s.Record.Voters))}
	for _, m := range s.Record.Members {
		report, heard := s.Reports[m.Name]
		switch {
		case m.Name == a.cfg.Name:
			report = s.Self
		case !s.Serving:
			report.Role = "unknown"
		case !heard:
			report.Role, report.Problem = "down", "its agent does not answer"
			report.Obstacle = report.Problem
		}
		if m.Leaving {
			report.Role = "leaving"
		} else if report.Role == "standby" && !s.Record.Votes(m.Name) && !m.NonVoter && !s.Record.Far(m.Name) {
			report.Role = "joining"
		}
		node := control.NodeStatus{
			Name: m.Name, SQLAddr: m.SQLAddr, AgentAddr: m.AgentAddr, Role: report.Role, Detail: cmp.Or(report.Problem, report.Warning),
			Duties: control.DutiesOf(m.Placement), NoVote: !s.Record.Votes(m.Name),
		}
		if report.Promotable || report.Obstacle != "" { // a primary says neither, nor does a node that is silent
			node.Promotable, node.Obstacle = &report.Promotable, report.Obstacle
		}
		status.Nodes = append(status.Nodes, node)
	}
	status.Regions = regionStatus(s)
	for _, f := range s.Record.Failovers {
		status.Failovers = append(status.Failovers, control.Failover(f))
	}
	return status, nil
}
