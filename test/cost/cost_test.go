package cost

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// counts is what one transaction costs.
type counts struct {
	// These are medians.
	added     int // statements that the servers run beyond the client's
	parses    int
	plans     int // made by the servers, also within functions
	packets   int // in which the servers answer
	scans     int // statements that copy the lock table, whose length is other sessions' doing
	calls     int // of the proxy's to an agent
	frontiers int // requests to the primary's agent, apart from heartbeats and repeats
	rounds    int // questions to the standbys' agents

	polls  int // 1 if every transaction has had a frontier request repeated; how often is up to the standbys' speed
	opened int // backends, for every ten transactions
}

func (c *counts) columns() []*int {
	return []*int{&c.added, &c.parses, &c.plans, &c.packets, &c.scans, &c.calls, &c.frontiers, &c.rounds, &c.polls, &c.opened}
}

// String gives the form that the table has.
func (c *counts) String() string {
	fields := strings.Fields(strings.Trim(fmt.Sprintf("%+v", *c), "{}"))
	fields = slices.DeleteFunc(fields, func(field string) bool { return strings.HasSuffix(field, ":0") })
	return "{" + strings.ReplaceAll(strings.Join(fields, ", "), ":", ": ") + "}"
}

const (
	backends, sessions = 6, 8 // so that backends change hands
	// A server plans a statement five times before it keeps a plan.
	warming, measured = 10 * sessions, 5 * sessions
)

type rig struct {
	*testkit.Cluster
	tap     *pgtest.Tap
	servers []*pgtest.Client
	began   time.Time // before the proxy did
}

func TestWhatATransactionCosts(t *testing.T) { holdToCosts(t, kinds, false) }

// These are as under load, when replicas answer the reads in blocks.
func TestWhatABlockCostsInACrowd(t *testing.T) { holdToCosts(t, crowdedKinds, true) }

func holdToCosts(t *testing.T, kinds []kind, blockReads bool) {
	r := rig{began: time.Now()}
	r.Cluster, r.tap = pgtest.StartTapped(t, local.Options{PGBin: testkit.PGBin(t, 18), Proxies: 1, Backends: backends, Configure: func(member string, f *config.File) {
		testkit.Patient(member, f)
		f.Proxy.BlockReads = blockReads
		f.Agent.Settings = map[string]any{
			"shared_preload_libraries": "pg_stat_statements", "pg_stat_statements.track": "all", "pg_stat_statements.track_planning": "on", "autovacuum": "off",
		}
	}})
	r.tap.Requests()
	pgtest.Exec(t, r.DSN(0), "create extension pg_stat_statements", schema)
	for _, node := range r.Info().Nodes {
		server := pgtest.Connect(t, node.DSN)
		testkit.Eventually(t, node.Name+" has the schema", func() error {
			_, err := server.Must("Query table jobs limit 0")
			return err
		})
		r.servers = append(r.servers, server)
	}
	r.Healthy(t)
	var table strings.Builder
	for _, k := range kinds {
		t.Run(k.name, func(t *testing.T) {
			got, ran := r.measure(t, k)
			limit := most[k.name]
			fmt.Fprintf(&table, "%q: %s,\n", k.name, &got)
			for _, text := range ran {
				t.Logf("%.150s", strings.Join(strings.Fields(strings.ReplaceAll(text, "pg_catalog.", "")), " "))
			}
			if blockReads && !slices.Contains(ran, probe.Position) {
				t.Error("no replica has answered its reads")
			}
			if !slices.EqualFunc(got.columns(), limit.columns(), func(got, limit *int) bool { return *got <= *limit }) {
				t.Errorf("it costs %s, want at most %s", &got, &limit)
			}
		})
	}
	t.Logf("\n%s", &table)
}

// measure has the sessions take turns. It also returns what the servers ran for a typical transaction.
func (r *rig) measure(t *testing.T, k kind) (typical counts, ran []string) {
	for i := range k.databases {
		name := fmt.Sprint("shop", i)
		pgtest.Exec(t, r.DSN(0), "create database "+name)
		owner, err := pgtest.Dial(r.DSN(0), map[string]string{"database": name})
		testkit.Must(t, err)
		t.Cleanup(owner.Close)
		owner.Exec(t, "create table stock (id int primary key, amount int); insert into stock select generate_series(1, 1000), 0; grant all on stock to clerk")
	}
	var clients []*pgtest.Client
	for range sessions {
		client, err := pgtest.Dial(pgtest.As(t, r.DSN(0), "clerk"), k.startup)
		testkit.Must(t, err)
		t.Cleanup(client.Close)
		clients = append(clients, client)
	}
	migrator := pgtest.Connect(t, r.PrimaryNode(t).DSN)
	if k.beside != "" {
		migrator.Exec(t, "begin;"+k.beside)
		defer migrator.Exec(t, "rollback")
	}
	var all []counts
	var before counts
	byLength, opened := map[int][]string{}, 0
	for n := range warming + measured {
		if n == warming {
			before, _ = r.totals(t), r.tap.Requests()
		}
		if k.after != "" {
			migrator.Exec(t, k.after)
		}
		k.run(t, clients[n%sessions], n+1, n < sessions)
		if n < warming {
			continue
		}
		requests, after := r.tap.Requests(), r.totals(t)
		one := after
		for i, column := range one.columns() {
			*column -= *before.columns()[i]
		}
		if requests.Statements[0] == probe.Position { // a replica is asked ahead of a read only if it may lag
			requests.Statements, requests.Packets = requests.Statements[1:], requests.Packets-1
		}
		one.added, one.parses, one.packets = len(requests.Statements)-len(k.statements), requests.Parses, requests.Packets
		for _, text := range requests.Statements {
			if strings.Contains(text, "pg_lock_status") || strings.Contains(text, "pg_locks") {
				one.scans++
			}
		}
		all, before, opened, byLength[one.added] = append(all, one), after, opened+one.opened, requests.Statements
	}
	for i, column := range typical.columns() {
		slices.SortFunc(all, func(a, b counts) int { return *a.columns()[i] - *b.columns()[i] })
		if *column = *all[measured/2].columns()[i]; column == &typical.polls {
			*column = min(all[0].polls, 1)
		}
	}
	typical.opened = opened * 10 / measured
	return typical, byLength[typical.added]
}

func (k kind) run(t *testing.T, client *pgtest.Client, key int, first bool) {
	if k.reset != "" {
		client.Exec(t, k.reset)
	}
	for i, sql := range k.statements {
		step := fmt.Sprint("Call s", i)
		if strings.Contains(sql, "$1") {
			step += fmt.Sprint(" ", key)
		}
		if first {
			step = fmt.Sprintf("Parse s%d %s | %s", i, sql, step)
		}
		requests := k.requests
		if requests == nil {
			requests = []string{step + " | Sync"}
		}
		for _, request := range requests {
			_, err := client.Must(strings.NewReplacer("SQL", sql, "KEY", strconv.Itoa(key)).Replace(request))
			testkit.Must(t, err)
		}
	}
}

// totals reads the counters of the servers and of the proxy. It first waits out any trial of
// another commit mode, which a run of slow single writes begins: the table is that of sync.
func (r *rig) totals(t *testing.T) (c counts) {
	testkit.Eventually(t, "the commit mode is sync", func() error {
		status, err := r.Control().Status(testkit.Context(t))
		if err == nil && status.Commits.Mode != commitmode.Sync {
			return fmt.Errorf("it is %+v", status.Commits)
		}
		return err
	})
	number := func(text string) int {
		n, err := strconv.ParseFloat(text, 64)
		testkit.Must(t, err)
		return int(n)
	}
	for _, server := range r.servers {
		c.plans += number(server.Exec(t, "select coalesce(sum(plans), 0) from pg_stat_statements(false) where userid = 'clerk'::regrole")[0])
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.Info().Proxies[0].HTTP+"/metrics", nil)
	testkit.Must(t, err)
	response, err := http.DefaultClient.Do(request)
	testkit.Must(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	testkit.Must(t, err)
	metric := func(name string) int {
		_, rest, _ := strings.Cut(string(page), "\nholdfast_"+name+" ")
		value, _, _ := strings.Cut(rest, "\n")
		return number(value)
	}
	c.calls, c.frontiers, c.rounds = metric(`agent_requests_total{kind="call"}`), metric(`agent_requests_total{kind="frontier"}`), metric(`agent_requests_total{kind="round"}`)
	heartbeats := metric("agent_heartbeats_total")
	if age := time.Since(r.began); heartbeats > int(age/(25*time.Millisecond)) {
		t.Fatalf("%d heartbeats in %v are more than the clock explains", heartbeats, age)
	}
	c.polls = metric("agent_repeats_total")
	c.frontiers -= heartbeats + c.polls
	c.opened = metric("server_connections_opened_total")
	return c
}
