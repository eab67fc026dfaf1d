package main

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
)

// Offsets from --port. The shared cluster takes the first local.PortSpan.
const (
	poolerPort   = local.PortSpan
	failoverPort = local.PortSpan + 2*fleetSize
	earlierPort  = failoverPort + local.PortSpan
)

// bench holds what the comparisons share.
type bench struct {
	options
	*site           // of the running side
	earlier   *site // of the other build
	dir       string
	app       *url.Userinfo // appRole's login
	poolerCPU string        // which nothing else that the bench starts may use
	hostCPUs  []string      // the same for each node, under --host-cores
	otherCPUs string        // all but those
	running   string        // the comparison and side
	verifier  string        // the user's, while it is not the usual one
}

// A site is a build and its cluster.
type site struct {
	binary      string
	folder      string
	firstPort   int
	config, dsn string
	cluster     *local.Cluster // nil if the cluster is elsewhere
	primary     *url.URL
	standbys    []*url.URL
	mixes       []string           // whose own tables are loaded
	capacities  map[string]float64 // by mix, once measured
}

func (b *bench) swapBuilds() { b.site, b.earlier = b.earlier, b.site }

func command(ctx context.Context, argv ...string) error {
	if output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", argv[0], err, output)
	}
	return nil
}

func (b *bench) path(name string) string { return filepath.Join(b.dir, name) }

// prepare finds or makes the binary and a certificate, and sets cores aside
// for a lone pooler and the nodes.
func (b *bench) prepare(ctx context.Context) (err error) {
	if err := os.Chmod(b.dir, 0o755); err != nil {
		return err
	}
	if b.holdfast == "" {
		b.holdfast = b.path("holdfast")
		if err := command(ctx, "go", "build", "-o", b.holdfast, "holdfast/cmd/holdfast"); err != nil {
			return err
		}
	}
	// Each program runs in a folder of its own.
	for _, program := range []*string{&b.holdfast, &b.before, &b.pgbouncer, &b.patroni} {
		if strings.Contains(*program, "/") {
			if *program, err = filepath.Abs(*program); err != nil {
				return err
			}
		}
	}
	if err = b.certify(ctx, ecdsaKey); err != nil || b.fleet {
		return err
	}

	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	b.poolerCPU = cpus[len(cpus)-1]
	if need := (1 + b.replicas) * b.hostCores; need > 0 {
		if len(cpus) < need+2 {
			return fmt.Errorf("--host-cores %d needs %d cores, and there are %d", b.hostCores, need+2, len(cpus))
		}
		for own := range slices.Chunk(cpus[:need], b.hostCores) {
			b.hostCPUs = append(b.hostCPUs, strings.Join(own, ","))
		}
		cpus = cpus[need:]
	}
	b.otherCPUs = strings.Join(cpus, ",")
	return command(ctx, "taskset", "-apc", strings.Join(cpus[:max(1, len(cpus)-1)], ","), strconv.Itoa(os.Getpid()))
}

// startLocal starts a primary and its standbys on this machine.
func (b *bench) startLocal(ctx context.Context, dir string, port, proxies int, changes ...func(*config.File)) (*local.Cluster, error) {
	return local.Start(ctx, local.Options{
		Dir: dir, Engine: "postgres", PGBin: b.pgBin, Binary: b.binary,
		Proxies: proxies, Replicas: b.replicas, Backends: b.backends, Port: port,
		Configure: func(_ string, f *config.File) {
			f.Agent.Settings = maps.Clone(serverSettings)
			f.Agent.Settings["max_connections"] = 100 + 2*b.backends + 3*b.clients // for the direct side
			for _, change := range changes {
				change(f)
			}
		},
		Marshal: withoutDefaults, Wrap: b.onOwnCores,
	})
}

func (b *bench) onOwnCores(member string) []string {
	if n, err := strconv.Atoi(strings.TrimPrefix(member, "db")); err == nil && n <= len(b.hostCPUs) {
		return []string{"taskset", "-c", b.hostCPUs[n-1]}
	}
	if b.hostCPUs != nil {
		return []string{"taskset", "-c", b.otherCPUs}
	}
	return nil
}

// serverSettings keep the tables in memory and checkpoints out of the runs.
var serverSettings = map[string]any{"shared_buffers": "1GB", "max_wal_size": "8GB"}

func (b *bench) needClusters(ctx context.Context) error {
	if err := b.needCluster(ctx); err != nil || b.before == "" {
		return err
	}
	b.swapBuilds()
	defer b.swapBuilds()
	return b.needCluster(ctx)
}

// needCluster starts or finds the shared cluster and loads its tables, the first time.
func (b *bench) needCluster(ctx context.Context) (err error) {
	if b.primary != nil {
		return nil
	}
	if b.config == "" {
		b.folder = b.path(fmt.Sprint("cluster", b.firstPort))
		if b.cluster, err = b.startLocal(ctx, b.folder, b.firstPort, 0); err != nil {
			return err
		}
		if err := b.cluster.WaitHealthy(ctx); err != nil {
			return err
		}
		node, err := primaryOf(ctx, b.cluster)
		if err != nil {
			return err
		}
		b.config, b.dsn = b.cluster.ConfigPath(node.Name), node.DSN
	}
	if b.primary, err = url.Parse(b.dsn); err != nil {
		return err
	}
	f, err := config.Load(b.config)
	if err != nil {
		return err
	}
	b.backends = f.Backends
	for _, node := range f.Nodes {
		if node.SQL != b.primary.Host {
			b.standbys = append(b.standbys, at(b.primary, node.SQL))
		}
	}
	if err := traffic.CreateTables(ctx, b.dsn, int(b.rows), b.rowBytes); err != nil {
		return err
	}
	if !b.fleet {
		if err := execute(ctx, b.primary, b.schemas()...); err != nil {
			return err
		}
	}
	return execute(ctx, b.primary, "vacuum analyze", "checkpoint")
}

func (b *bench) schemas() []string {
	password, _ := b.app.Password()
	return []string{fmt.Sprintf(schema, b.rows-1), fmt.Sprintf(habitSchema, password)}
}

func primaryOf(ctx context.Context, c *local.Cluster) (local.NodeInfo, error) {
	name, _, err := c.Primary(ctx)
	if err != nil {
		return local.NodeInfo{}, err
	}
	nodes := c.Info().Nodes
	return nodes[slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == name })], nil
}

// keptPrimary fails after a failover, since all later figures would be of the wrong server.
func (s *site) keptPrimary(ctx context.Context) error {
	if s.cluster == nil {
		return nil
	}
	node, err := primaryOf(ctx, s.cluster)
	if err == nil && node.DSN != s.dsn {
		err = fmt.Errorf("the primary was replaced\n%s", local.LogTails(s.folder, 4))
	}
	return err
}

func (s *site) stop() {
	if s.cluster != nil {
		s.cluster.Stop()
	}
}

// at returns u with another address.
func at(u *url.URL, addr string) *url.URL {
	moved := *u
	moved.Host = addr
	return &moved
}

func execute(ctx context.Context, server *url.URL, statements ...string) error {
	conn, err := pgx.Connect(ctx, server.String())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}
