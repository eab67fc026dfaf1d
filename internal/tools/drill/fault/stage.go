package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/local"
)

const (
	// healPatience is how long the cluster may take to be whole once a fault is mended.
	healPatience = 90 * time.Second
	// failoverPatience is how long a fault stays in force while it waits for a
	// successor. It is above P7's limit, so that a missing one shows in the verdict.
	failoverPatience = 12 * time.Second
	caughtUp         = 200 * ms
)

// Clients is the traffic, as the faults need it.
type Clients interface {
	Now() time.Duration
	Backlog() time.Duration
	CancelRunning(ctx context.Context)
	Urge()
}

// Stage plays faults on one cluster, one at a time.
//
// A fault reads as a script, so the steps return no errors: the stage keeps
// them, and each step leaves behind what undoes it.
type Stage struct {
	// Tides says that the traffic makes commits asynchronous again and again.
	Tides bool

	cluster *local.Cluster
	dir     string
	clients Clients
	sandbox *Sandbox // nil outside one
	random  *rand.Rand

	struckZones map[string][]string // by fault

	// The rest belongs to the fault being played.
	ctx     context.Context //nolint:containedctx // It lives for one call of Play.
	record  history.Fault
	targets []string
	epoch   uint64
	leader  string   // the primary
	nodes   []string // the primary last, the standbys in a seeded order
	undo    []func()
	err     error
}

// NewStage returns a stage for the cluster in dir. The same seed gives the same
// order of faults, pauses and choices among equals.
func NewStage(cluster *local.Cluster, dir string, clients Clients, sandbox *Sandbox, seed uint64) *Stage {
	return &Stage{cluster: cluster, dir: dir, clients: clients, sandbox: sandbox, random: rand.New(rand.NewPCG(seed, 0)), struckZones: map[string][]string{}}
}

// Shuffle returns the faults in a seeded order.
func (s *Stage) Shuffle(faults []Fault) []Fault {
	faults = slices.Clone(faults)
	s.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	return faults
}

// Play strikes, mends, and waits until the cluster has healed itself. The record
// is good even when there is an error.
func (s *Stage) Play(ctx context.Context, f Fault) (history.Fault, error) {
	s.ctx, s.targets, s.err, s.epoch = ctx, nil, nil, 0
	s.record = history.Fault{Name: f.Name}
	s.look()
	if s.noteCommitMode(); s.Tides {
		s.aimAtAsync()
	}
	if s.record.Start = s.clients.Now(); s.err == nil {
		f.strike(s)
		s.heal()
	}
	s.record.End, s.record.Target = s.clients.Now(), strings.Join(s.targets, ", ")
	if s.err != nil {
		return s.record, fmt.Errorf("%s of %s at %.1f s: %w", f.Name, s.record.Target, s.record.Start.Seconds(), s.err)
	}
	return s.record, nil
}

func (s *Stage) check(step string, err error) {
	if err != nil {
		s.err = errors.Join(s.err, fmt.Errorf("%s: %w", step, err))
	}
}

func (s *Stage) later(undo func()) { s.undo = append(s.undo, undo) }

// heal undoes the damage, and waits until every node is back in service.
func (s *Stage) heal() {
	for _, undo := range slices.Backward(s.undo) {
		undo()
	}
	s.undo = nil
	ctx, cancel := context.WithTimeout(s.ctx, healPatience)
	defer cancel()
	// A node that has just died can be reported well a moment longer.
	s.check("the cluster did not heal", s.cluster.WaitHealthy(ctx))
	s.sleep(300 * ms)
	if s.err == nil {
		s.check("the cluster did not stay healed", s.cluster.WaitHealthy(ctx))
		s.check("a node did not heal", s.awaitNoWarning(ctx))
		s.look()
	}
	// Clients must work off this fault's backlog, or the next would be charged with it.
	for ctx.Err() == nil && s.clients.Backlog() > caughtUp {
		s.sleep(20 * ms)
	}
	if backlog := s.clients.Backlog(); ctx.Err() != nil && s.err == nil {
		s.err = fmt.Errorf("clients are still %v behind their schedule: %w", backlog.Round(ms), ctx.Err())
	}
}

// awaitNoWarning waits until no node has anything to report. One can serve reads
// while its etcd member is still out.
func (s *Stage) awaitNoWarning(ctx context.Context) (err error) {
	for ; ctx.Err() == nil; s.sleep(50 * ms) {
		status, failed := s.cluster.Control().Status(ctx)
		if failed != nil {
			continue
		}
		i := slices.IndexFunc(status.Nodes, func(n control.NodeStatus) bool { return n.Detail != "" })
		if i < 0 {
			return nil
		}
		err = fmt.Errorf("%s: %s", status.Nodes[i].Name, status.Nodes[i].Detail)
	}
	return errors.Join(err, ctx.Err())
}

// look notes who the primary is, and counts a failover if its epoch is new.
func (s *Stage) look() {
	ctx, cancel := context.WithTimeout(s.ctx, healPatience)
	defer cancel()
	leader, epoch, err := s.cluster.Primary(ctx)
	if s.check("find the primary", err); err != nil {
		return
	}
	if s.epoch != 0 && epoch != s.epoch {
		s.record.Failovers++
	}
	s.leader, s.epoch, s.nodes = leader, epoch, nil
	nodes := s.cluster.Info().Nodes
	for _, i := range s.random.Perm(len(nodes)) {
		if nodes[i].Name != leader {
			s.nodes = append(s.nodes, nodes[i].Name)
		}
	}
	s.nodes = append(s.nodes, leader)
}

func (s *Stage) aim(member string) string {
	if !slices.Contains(s.targets, member) {
		s.targets = append(s.targets, member)
	}
	return member
}

func (s *Stage) primary() string   { return s.aim(s.leader) }
func (s *Stage) replica() string   { return s.aim(s.nodes[0]) }
func (s *Stage) standbyCount() int { return len(s.nodes) - 1 }

// quorum is the number of standbys that make a majority with the primary.
func (s *Stage) quorum() int { return cluster.StandbysNeeded(len(s.nodes)) }

func (s *Stage) replicas(count int) []string {
	for _, name := range s.nodes[:count] {
		s.aim(name)
	}
	return slices.Clone(s.nodes[:count])
}

// proxy picks a proxy that the nodes are about to lose.
func (s *Stage) proxy() string {
	proxies := s.cluster.Info().Proxies
	return s.aim(proxies[s.random.IntN(len(proxies))].Name)
}

// loseProxy picks a proxy whose clients are about to lose it.
func (s *Stage) loseProxy() string {
	proxies := s.cluster.Info().Proxies
	index := s.random.IntN(len(proxies))
	s.record.Addresses = append(s.record.Addresses, uint16(index))
	return s.aim(proxies[index].Name)
}

func (s *Stage) node(name string) local.NodeInfo {
	for _, node := range s.cluster.Info().Nodes {
		if node.Name == name {
			return node
		}
	}
	return local.NodeInfo{}
}

func (s *Stage) sleep(d time.Duration) { wait.Sleep(s.ctx, d) }

func (s *Stage) pause(least, most time.Duration) {
	s.sleep(least + time.Duration(s.random.Int64N(int64(most-least))))
}

// currentPrimary returns the primary that serves now, or else the last one known.
func (s *Stage) currentPrimary() string {
	ctx, cancel := context.WithTimeout(s.ctx, 50*ms)
	defer cancel()
	if name, _, err := s.cluster.Primary(ctx); err == nil {
		return name
	}
	return s.leader
}

// awaitFailover keeps the fault in force until a new epoch has served for a moment.
func (s *Stage) awaitFailover() {
	ctx, cancel := context.WithTimeout(s.ctx, failoverPatience)
	defer cancel()
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_, epoch, err := s.cluster.Primary(attempt)
		cancel()
		if err == nil && epoch > s.epoch {
			break
		}
		s.sleep(20 * ms)
	}
	s.pause(100*ms, 700*ms)
}

func (s *Stage) cancelClients() {
	ctx, cancel := context.WithTimeout(s.ctx, 200*ms)
	defer cancel()
	s.clients.CancelRunning(ctx)
}
