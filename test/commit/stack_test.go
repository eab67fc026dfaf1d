package commit

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// counter reads one of the proxy's metrics.
func (r *rig) counter(t *testing.T, name string) float64 {
	t.Helper()
	request, err := http.NewRequestWithContext(testkit.Context(t), http.MethodGet, r.Info().Proxies[0].HTTP+"/metrics", nil)
	testkit.Must(t, err)
	response, err := http.DefaultClient.Do(request)
	testkit.Must(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	testkit.Must(t, err)
	found := regexp.MustCompile(`(?m)^holdfast_` + name + ` (\S+)$`).FindSubmatch(page)
	if found == nil {
		t.Fatalf("there is no metric %s", name)
	}
	n, err := strconv.ParseFloat(string(found[1]), 64)
	testkit.Must(t, err)
	return n
}

// entry inserts a row, in one protocol or the other.
func entry(key string) string {
	if key[len(key)-1]%2 == 0 {
		return "Query insert into entries (key) values ('" + key + "') returning id"
	}
	return "Run insert into entries (key) values ($1) returning id <- " + key + " | Sync"
}

// writeEntries inserts rows until stop, some of them twice, and checks all that its session is told.
func writeEntries(t *testing.T, client *pgtest.Client, name string, stop *atomic.Bool, done *atomic.Int64) {
	for i := 0; !stop.Load(); i++ {
		step := entry(fmt.Sprint(name, "-", i))
		replies, err := client.Must(step)
		if err != nil {
			t.Error(err)
			return
		}
		done.Add(1)
		var want string
		switch i % 63 {
		case 7:
			step, want = "Run select lastval() | Sync", "DataRow "+replies.Of("DataRow")[0]
		case 30, 31:
			want = "ERROR 23505"
		case 55:
			step, want = "Run show statement_timeout | Sync", "DataRow 0"
		default:
			continue
		}
		if replies, err = client.Do(step); err != nil || !regexp.MustCompile(want+`\b`).MatchString(replies.String()) {
			t.Errorf("%s: %v, want %q in\n%s", step, err, want, replies)
			return
		}
	}
}

// terminateInStacks ends the backends of writes that wait for a lock. The writers behind them must not notice.
func (r *rig) terminateInStacks(t *testing.T, locker *pgtest.Client) {
	const terminate = "select pg_terminate_backend(pid) from pg_locks where not granted and locktype = 'transactionid'"
	for round := range 4 {
		r.awaitMode(t)
		key, victim := fmt.Sprint("doomed", round), pgtest.Connect(t, r.DSN(0))
		locker.Exec(t, "begin", "insert into entries (key) values ('"+key+"')")
		answer := begin(victim, entry(key))
		testkit.Eventually(t, "a write waits for the lock", func() error {
			if len(locker.Exec(t, terminate)) == 0 {
				return errors.New("none does")
			}
			return nil
		})
		locker.Exec(t, "rollback")
		if got := answer(); got != "FATAL 57P01" {
			t.Errorf("the terminated write got %q", got)
		}
	}
}

// An application may hold a lock until a write on another of its connections returns.
func TestAWriteThatWaitsForALockHoldsUpNoStack(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, options local.Options) {
		options.Proxies, options.Backends = 1, 3
		r := &rig{Cluster: testkit.StartCluster(t, options), async: true}
		pgtest.Exec(t, r.DSN(0), "create table entries (id bigserial, key text primary key)")
		var stop atomic.Bool
		var writers sync.WaitGroup
		dismiss := func() { stop.Store(true); writers.Wait() }
		defer dismiss()
		done := make([]atomic.Int64, 48)
		for i := range done {
			client := pgtest.Connect(t, r.DSN(0))
			writers.Go(func() { writeEntries(t, client, fmt.Sprint(i), &stop, &done[i]) })
		}
		blocked, locker, rounds := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN), 0
		followers := make([]*pgtest.Client, 8)
		for i := range followers {
			followers[i] = pgtest.Connect(t, r.DSN(0))
		}
		var overran [2]bool
		testkit.Eventually(t, "a write of each protocol overruns in a stack", func() error {
			rounds++
			r.awaitMode(t)
			key := fmt.Sprint("locked", rounds)
			locker.Exec(t, "begin", "insert into entries (key) values ('"+key+"')")
			moved := r.counter(t, "writes_moved_total")
			// The proxy finds them all at once, and queues them together. A shape that has been slow is not stacked, so each is new.
			thaw := testkit.Freeze(t, r.ProxyPIDs("proxy1")...)
			for i, client := range append([]*pgtest.Client{blocked}, followers...) {
				step := entry(strings.Repeat("behind", i) + key)
				_, err := client.Do(strings.Replace(step, "returning id", fmt.Sprintf("returning id as id%d_%d", rounds, i), 1) + " | until nothing")
				testkit.Must(t, err)
			}
			thaw()
			for _, client := range followers {
				_, err := client.Must("until ReadyForQuery")
				testkit.Must(t, err)
			}
			for i := range done {
				before := done[i].Load()
				testkit.Eventually(t, "every other writer goes on", func() error {
					if done[i].Load() == before {
						return fmt.Errorf("writer %d waits", i)
					}
					return nil
				})
			}
			if locker.Exec(t, "rollback"); begin(blocked, "until ReadyForQuery")() != "ok" {
				t.Fatal("the write that waited has failed")
			}
			if r.counter(t, "writes_moved_total") > moved {
				overran[rounds%2] = true
			}
			if !overran[0] || !overran[1] {
				return fmt.Errorf("%v have, of %v that were stacked", moved, r.counter(t, "writes_stacked_total"))
			}
			return nil
		})
		if options.Engine == "postgres" {
			r.terminateInStacks(t, locker)
		}
		dismiss()
		want := int64(rounds * (1 + len(followers)))
		for i := range done {
			want += done[i].Load()
		}
		if got := locker.Exec(t, "select count(*) from entries")[0]; got != fmt.Sprint(want) {
			t.Errorf("the table has %s rows, after %d were acknowledged", got, want)
		}
		t.Logf("%d rounds; %v of %d writes were stacked", rounds, r.counter(t, "writes_stacked_total"), want)
	}
	t.Run("builtin", func(t *testing.T) { run(t, local.Options{Engine: "builtin"}) })
	testkit.EachVersion(t, func(t *testing.T, version int) {
		run(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version)})
	})
}
