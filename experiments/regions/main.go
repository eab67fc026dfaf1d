// Command regions runs two regions of three nodes and a proxy, under load and with the default timers, in network
// namespaces with a slow link between them. It needs root. It prints what the clients saw in each of the given scenes.
//
//	regions -holdfast bin/holdfast -pg-bin DIR steady cut
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/drill/fault"
	"holdfast/internal/tools/local"
)

var (
	binary   = flag.String("holdfast", "bin/holdfast", "the program")
	pgBin    = flag.String("pg-bin", "", "PostgreSQL's programs")
	apart    = flag.Duration("apart", 80*time.Millisecond, "the round trip between the regions")
	sessions = flag.Int("sessions", 8, "on each proxy")
	port     = flag.Int("port", local.DefaultPort, "as for holdfast up")
	logs     = flag.String("logs", "", "a folder for the members' logs")
	moves    = flag.Int("moves", 10, "in the scene of that name")
)

var members = map[string][]string{"region1": {"db1", "db2", "db3", "proxy1"}, "region2": {"db4", "db5", "db6", "proxy2"}}

var scenes = map[string]func(*stage){"steady": (*stage).steady, "cut": (*stage).cut, "moves": (*stage).moves, "cut-moves": (*stage).cutMoves, "takeover": (*stage).takeover}

type stage struct {
	*local.Cluster
	ctx  context.Context
	box  *fault.Sandbox
	link *link
	load load
}

var cleanUp = func() {}

func check(err error) {
	if err != nil {
		cleanUp()
		log.Fatal(err)
	}
}

func main() {
	if flag.Parse(); !fault.Inside() {
		check(fault.Reenter())
	}
	box, err := fault.NewSandbox()
	check(err)
	s := &stage{ctx: context.Background(), box: box, link: newLink(box, members["region1"], members["region2"], *apart/2)}
	dir, err := os.MkdirTemp("", "regions")
	check(err)
	*binary, err = filepath.Abs(*binary)
	check(err)
	cleanUp = func() {
		if s.Cluster != nil {
			s.Stop()
		}
		if *logs != "" {
			log.Print("copying the logs: ", os.CopyFS(*logs, os.DirFS(filepath.Join(dir, "logs"))))
		}
		os.RemoveAll(dir)
	}
	defer cleanUp()
	starting, cancel := context.WithTimeout(s.ctx, 2*time.Minute)
	defer cancel()
	s.Cluster, err = local.Start(starting, local.Options{
		Dir: dir, Engine: "postgres", PGBin: *pgBin, Binary: *binary, Port: *port, Proxies: 2, Replicas: 2, Regions: 2, Host: box.Host, Wrap: box.Wrap,
		Configure: func(_ string, f *config.File) {
			f.Agent.Settings = map[string]any{"shared_buffers": "64MB", "wal_keep_size": "64MB", "max_wal_size": "64MB"}
		},
	})
	check(err)
	s.execute("create table rows (id int8, body text); create index on rows (id); create table bulk (body text)")
	for i, proxy := range s.Info().Proxies {
		for range *sessions {
			go s.load.session(s.ctx, i, proxy.DSN)
		}
	}
	time.Sleep(5 * time.Second)
	for _, name := range flag.Args() {
		if scenes[name] == nil {
			check(fmt.Errorf("there is no scene %q", name))
		}
		scenes[name](s)
	}
}

func (s *stage) status() control.Status {
	status, _ := s.Control().Status(s.ctx) // empty while no agent answers
	return status
}

// dsn is that of a region's proxy.
func (s *stage) dsn(region string) string {
	proxies := s.Info().Proxies
	return proxies[slices.IndexFunc(proxies, func(p local.ProxyInfo) bool { return p.Region == region })].DSN
}

func (s *stage) execute(sql string) {
	conn, err := pgx.Connect(s.ctx, s.dsn(s.status().Regions.Home))
	check(err)
	defer conn.Close(s.ctx)
	_, err = conn.Exec(s.ctx, sql)
	check(err)
}

// holdfast runs a command on the first host of a region.
func (s *stage) holdfast(region string, args ...string) (string, error) {
	host := members[region][0]
	argv := slices.Concat(s.box.Wrap(host), []string{*binary}, args, []string{"--config", s.ConfigPath(host)})
	out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

// heal waits until every node follows, and says how long that took.
func (s *stage) heal() time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Minute)
	defer cancel()
	check(s.WaitHealthy(ctx))
	return time.Since(began).Round(time.Millisecond)
}

func (s *stage) report(scene string, since time.Time) {
	lost, acknowledged := s.load.lost(s.ctx, s.dsn(s.status().Regions.Home))
	fmt.Printf("%s: lost %d of %d%s\n", scene, len(lost), acknowledged, s.load.summary(since))
}

func (s *stage) steady() {
	began := time.Now()
	time.Sleep(10 * time.Second)
	s.report("steady", began)
	for _, command := range []string{"status", "check"} {
		out, _ := s.holdfast("region1", command) // it says what is wrong
		fmt.Println(out)
	}
}

// cut lasts for 15 s of the usual load, and then for as long as it takes to write several times the WAL that a primary keeps.
func (s *stage) cut() {
	began := time.Now()
	s.link.cut.Store(true)
	time.Sleep(15 * time.Second)
	s.report("cut", began)
	fmt.Printf("  lag: %+v\n", *s.status().Regions.Lag)
	s.link.cut.Store(false)
	fmt.Println("  caught up after", s.heal())

	s.link.cut.Store(true)
	var most int64
	for range 60 {
		s.execute("insert into bulk select repeat('x', 1000) from generate_series(1, 10000); truncate bulk")
		time.Sleep(300 * time.Millisecond)
		for _, node := range s.Info().Nodes {
			segments, _ := filepath.Glob(filepath.Join(node.DataDir, "pg_wal", "0*")) // the pattern is sound
			most = max(most, int64(len(segments)))
		}
	}
	fmt.Printf("  after bulk writes, lag: %+v; the largest pg_wal had %d MB\n", *s.status().Regions.Lag, most)
	s.link.cut.Store(false)
	fmt.Println("  caught up after", s.heal())
	s.report("after both cuts", began)
}
