// Package streams tests logical slots' consumers across failovers. The long form is:
//
//	go test ./test/streams -run ThroughFailovers -v -failovers 30 -standbys 6
package streams

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// An event's id is its writer's number times this, plus a count.
const perWriter = 1_000_000_000

type rig struct {
	*testing.T
	*testkit.Cluster
	probes int64 // the events that awaitConsumers has written, as writer 0
}

func start(t *testing.T, version, standbys int, changes ...func(string, *config.File)) *rig {
	c := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version), Replicas: standbys, Configure: func(member string, f *config.File) {
		f.Agent.Settings = map[string]any{"wal_level": "logical", "shared_buffers": "32MB"}
		for _, change := range changes {
			change(member, f)
		}
	}})
	pgtest.Exec(t, c.DSN(0), "create table events (id int8 primary key)", "create publication events for table events")
	return &rig{T: t, Cluster: c}
}

// anyProxy is a URL with both.
func (r *rig) anyProxy() string {
	first, err := url.Parse(r.DSN(0))
	second, err2 := url.Parse(r.DSN(1))
	testkit.Must(r, errors.Join(err, err2))
	return strings.Replace(r.DSN(0), first.Host, first.Host+","+second.Host, 1)
}

func (r *rig) ids(dsn, query string) []int64 {
	r.Helper()
	conn := testkit.Connect(r, dsn)
	defer conn.Close(r.Context())
	rows, _ := conn.Query(testkit.Context(r), query) // the rows carry the error
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	testkit.Must(r, err)
	return ids
}

// A consumer gives the events that it has been sent, in that order.
type consumer func() []int64

var decoded = regexp.MustCompile(`events: INSERT: id\[bigint\]:(\d+)\n`)

// receive runs pg_recvlogical. It also returns what that has complained of.
func (r *rig) receive(slot, dsn string) (_ consumer, complaints func() string) {
	dir := r.TempDir()
	errors, err := os.Create(filepath.Join(dir, "errors"))
	testkit.Must(r, err)
	defer errors.Close()
	cmd := testkit.Command(r, filepath.Join(r.Options.PGBin, "pg_recvlogical"), "-d", dsn, "-S", slot, "--start", "-F", "1", "-s", "1", "-f", filepath.Join(dir, "stream"))
	cmd.Stderr = errors
	testkit.Must(r, cmd.Start())
	r.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // not there at first
		return string(text)
	}
	testkit.LogOnFailure(r, func() string { return slot + ": " + read("errors") })
	return func() (ids []int64) {
		for _, match := range decoded.FindAllStringSubmatch(read("stream"), -1) {
			id, _ := strconv.ParseInt(match[1], 10, 64) // digits
			ids = append(ids, id)
		}
		return ids
	}, func() string { return read("errors") }
}

// lasting leaves out the slots of tables' first synchronizations. A crash just after one has been dropped can bring it back.
const lasting = `slot_name !~ '^pg_\d+_sync_'`

// subscribe starts a server of its own. The table's first synchronization may be under way at the first fault.
func (r *rig) subscribe(version int) consumer {
	server := testkit.StartPostgres(r, version, "wal_retrieve_retry_interval=100ms")
	pgtest.Exec(r, server.DSN, "create table events (id int8 primary key, arrived bigserial)",
		"create subscription subscriber connection '"+r.anyProxy()+"' publication events with (failover)")
	return func() []int64 { return r.ids(server.DSN, "select id from events order by arrived") }
}

// write commits events until it is told to stop, and then returns those that were acknowledged.
func (r *rig) write(writers int) (stop func() []int64) {
	ctx, cancel := context.WithCancel(r.Context())
	var group sync.WaitGroup
	var mu sync.Mutex
	var acknowledged []int64
	for writer := range writers {
		conn := testkit.Connect(r, r.DSN(writer%2))
		group.Go(func() {
			for id := int64(writer+1) * perWriter; wait.Sleep(ctx, 10*time.Millisecond) == nil; id++ {
				_, err := conn.Exec(r.Context(), "insert into events values ($1)", id)
				if _, refused := errors.AsType[*pgconn.PgError](err); err == nil {
					mu.Lock()
					acknowledged = append(acknowledged, id)
					mu.Unlock()
				} else if refused {
					r.Logf("event %d: %v", id, err)
				}
			}
		})
	}
	r.Cleanup(group.Wait)
	return func() []int64 {
		cancel()
		group.Wait()
		return acknowledged
	}
}

// awaitConsumers commits an event, and waits until all have it.
func (r *rig) awaitConsumers(consumers map[string]consumer) {
	r.Helper()
	r.probes++
	pgtest.Exec(r, r.DSN(0), fmt.Sprintf("insert into events values (%d)", r.probes))
	for name, events := range consumers {
		testkit.Eventually(r, name+" has a new event", func() error {
			for _, id := range events() {
				if id == r.probes {
					return nil
				}
			}
			time.Sleep(100 * time.Millisecond) // each look reads everything
			return fmt.Errorf("it lacks %d", r.probes)
		})
	}
}

func (r *rig) awaitAnswer(dsn, query, want string) {
	r.Helper()
	testkit.Eventually(r, query, func() error {
		if got := strings.Join(pgtest.Exec(r, dsn, query), ","); got != want {
			return fmt.Errorf("it gives %q, not %q", got, want)
		}
		return nil
	})
}

// crash kills the primary's host, and waits for the next epoch.
func (r *rig) crash() {
	name, before, err := r.Primary(testkit.Context(r))
	testkit.Must(r, errors.Join(err, r.Kill(name)))
	testkit.Eventually(r, "the next epoch", func() error {
		if _, epoch, err := r.Primary(testkit.Context(r)); err != nil || epoch == before {
			return errors.Join(err, errors.New("it has not opened"))
		}
		return nil
	})
}
