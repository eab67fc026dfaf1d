package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/drill/fault"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
)

const startPatience = 3 * time.Minute

// Local describes a drill on a cluster of its own.
type Local struct {
	// Cluster.Dir must be new or empty, since faults destroy data.
	Cluster          local.Options
	Traffic          traffic.Config
	Trucks, RowBytes int
	Production       bool // give the servers the settings of a typical production server

	// Faults are played in rounds, each in a new seeded order, until there have
	// been Rounds of them and Failovers failovers, and Duration has passed.
	Faults    []fault.Fault
	Rounds    int
	Failovers int
	Duration  time.Duration
	Calm      time.Duration // of plain traffic before each fault, and after the last

	Watcher Watcher
}

// Watcher follows a drill as it runs. Its methods are called one at a time.
type Watcher interface {
	Started(cluster *local.Cluster, clients *traffic.Traffic)
	Striking(f fault.Fault)
	Healed(f history.Fault)
	Finishing()
}

// NeedsSandbox reports whether the process must go through fault.Reenter first.
func (d *Local) NeedsSandbox() bool {
	return slices.ContainsFunc(d.Faults, func(f fault.Fault) bool { return f.Sandboxed })
}

// Run starts the cluster, plays the traffic and the faults, and stops it. A
// cluster that fails to heal is noted in the record, which is still returned.
func (d *Local) Run(ctx context.Context) (*history.Record, error) {
	if entries, _ := os.ReadDir(d.Cluster.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and the drill destroys data; name a new folder", d.Cluster.Dir)
	}
	if len(d.Faults) > 0 && d.Cluster.Replicas < 2 || d.Cluster.Proxies < 1 {
		return nil, errors.New("the drill needs a proxy, and two replicas or more to survive a fault")
	}
	if (d.Traffic.App || d.Traffic.ORM) && d.Cluster.Engine != "postgres" {
		return nil, errors.New("this mix uses schemas, views and triggers, which the built-in database lacks; add --engine postgres")
	}
	if d.Production {
		if err := d.prepareProduction(); err != nil {
			return nil, err
		}
	}
	if d.Traffic.HalfTLS {
		if err := d.prepareTLS(); err != nil {
			return nil, err
		}
	}
	var sandbox *fault.Sandbox
	if d.NeedsSandbox() {
		var err error
		if sandbox, err = fault.NewSandbox(); err != nil {
			return nil, err
		}
		d.Cluster.Host, d.Cluster.Wrap = sandbox.Host, sandbox.Wrap
		unmount, err := d.mountDisks(sandbox)
		defer unmount()
		if err != nil {
			return nil, err
		}
	}
	starting, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	cluster, err := local.Start(starting, d.Cluster)
	if err != nil {
		if sandbox != nil {
			err = errors.Join(sandbox.Err(), err)
		}
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	defer cluster.Stop()
	if err := cluster.WaitHealthy(starting); err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	cfg, _ := d.trafficOn(cluster)
	if err := cfg.CreateTables(ctx, cfg.DSNs[0], d.Trucks, d.RowBytes); err != nil {
		return nil, err
	}
	return d.Exercise(ctx, cluster, sandbox)
}

// mountDisks gives each node a disk of its own, if a fault needs that.
// Those disks are in memory, where fsync is free, so other drills do without.
func (d *Local) mountDisks(sandbox *fault.Sandbox) (unmount func(), err error) {
	var mounted []string
	unmount = func() {
		for _, dir := range mounted {
			_ = sandbox.UnmountDisk(dir) // it goes with this process anyway
		}
	}
	if !slices.ContainsFunc(d.Faults, func(f fault.Fault) bool { return f.OwnDisks }) {
		return unmount, nil
	}
	for n := range d.Cluster.Replicas + 1 {
		dir := filepath.Join(d.Cluster.Dir, fmt.Sprint("db", n+1))
		if err := sandbox.MountDisk(dir); err != nil {
			return unmount, err
		}
		mounted = append(mounted, dir)
	}
	return unmount, nil
}

// trafficOn returns the traffic through the cluster's proxies, and the hazards that its engine cannot play.
func (d *Local) trafficOn(cluster *local.Cluster) (cfg traffic.Config, leftOut []history.Hazard) {
	cfg = d.Traffic
	for _, proxy := range cluster.Info().Proxies {
		cfg.DSNs = append(cfg.DSNs, proxy.DSN)
	}
	cfg.Hazards = slices.DeleteFunc(slices.Clone(cfg.Hazards), func(h history.Hazard) bool {
		lacking := h.NeedsPostgres() && d.Cluster.Engine != "postgres"
		if lacking {
			leftOut = append(leftOut, h)
		}
		return lacking
	})
	return cfg, leftOut
}

// Exercise plays the traffic and the faults on a running cluster that has the tables. The sandbox may be nil.
func (d *Local) Exercise(ctx context.Context, cluster *local.Cluster, sandbox *fault.Sandbox) (*history.Record, error) {
	cfg, leftOut := d.trafficOn(cluster)
	clients, err := traffic.Open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	_, firstEpoch, _ := cluster.Primary(ctx) // an error here recurs in the audit
	clients.Start(ctx, 0)
	d.Watcher.Started(cluster, clients)
	wait.Sleep(ctx, cfg.Warmup)
	stage := fault.NewStage(cluster, d.Cluster.Dir, clients, sandbox, cfg.Seed)
	stage.Tides = cfg.Tides
	faults, trouble := d.playFaults(ctx, stage, clients)
	wait.Sleep(ctx, max(d.Calm, cfg.Warmup+d.Duration-clients.Now()))
	d.Watcher.Finishing()

	record := clients.Finish(ctx)
	record.Faults, record.Watched, record.LeftOut = faults, true, leftOut
	lastEpoch, err := auditNodes(ctx, cluster, clients, record)
	if trouble != nil {
		record.Problems = append(record.Problems, trouble.Error())
	}
	if len(faults) == 0 && lastEpoch != firstEpoch {
		record.Problems = append(record.Problems, fmt.Sprintf("with no fault, the epoch went from %d to %d", firstEpoch, lastEpoch))
	}
	if err != nil {
		return nil, errors.Join(trouble, err)
	}
	return record, nil
}

func (d *Local) playFaults(ctx context.Context, stage *fault.Stage, clients *traffic.Traffic) (played []history.Fault, err error) {
	failovers := 0
	for round := 0; len(d.Faults) > 0; round++ {
		before := failovers
		for _, f := range stage.Shuffle(d.Faults) {
			if round >= d.Rounds && failovers >= d.Failovers && clients.Now() >= d.Traffic.Warmup+d.Duration {
				return played, nil
			}
			wait.Sleep(ctx, d.Calm)
			clients.CountReads(ctx)
			d.Watcher.Striking(f)
			record, err := stage.Play(ctx, f)
			if played = append(played, record); err != nil {
				return played, err
			}
			if d.Cluster.Zones > 0 {
				clients.CountFaultReads(ctx)
			}
			failovers += record.Failovers
			d.Watcher.Healed(record)
		}
		if failovers == before && failovers < d.Failovers {
			return played, fmt.Errorf("a whole round of faults caused no failover, so there will not be %d", d.Failovers)
		}
	}
	return played, nil
}

// auditNodes reads the final tables straight from the primary, and requires
// every standby to come to hold the same.
func auditNodes(ctx context.Context, cluster *local.Cluster, clients *traffic.Traffic, record *history.Record) (epoch uint64, err error) {
	patience, cancel := context.WithTimeout(ctx, auditPatience)
	defer cancel()
	primary, epoch, err := cluster.Primary(patience)
	if err != nil {
		return 0, fmt.Errorf("find the primary for the audit: %w", err)
	}
	nodes := cluster.Info().Nodes
	at := slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == primary })
	if record.After, err = audit(ctx, clients, []string{nodes[at].DSN}, nil); err != nil {
		return 0, err
	}
	for _, standby := range slices.Delete(nodes, at, at+1) {
		if _, err := audit(ctx, clients, []string{standby.DSN}, &record.After); err != nil {
			record.Problems = append(record.Problems, fmt.Sprintf("standby %s: %v", standby.Name, err))
		}
	}
	return epoch, nil
}

func sameTables(a, b *history.Tables) bool {
	for _, t := range []*history.Tables{a, b} {
		slices.SortFunc(t.Loads, func(x, y history.LoadRow) int { return cmp.Or(cmp.Compare(x.Table, y.Table), cmp.Compare(x.ID, y.ID)) })
		slices.SortFunc(t.Pings, func(x, y history.PingRow) int { return cmp.Compare(x.Op, y.Op) })
	}
	return maps.Equal(a.Trucks, b.Trucks) && slices.Equal(a.Loads, b.Loads) && slices.Equal(a.Pings, b.Pings) && slices.Equal(a.Receipts, b.Receipts)
}
