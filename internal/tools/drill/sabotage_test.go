package drill_test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/tools/drill"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/testkit"
)

// These tests prove that the drill can fail. Each puts real traffic on a real
// PostgreSQL, breaks one promise in the way that a faulty proxy would, and
// requires the verdict on that promise, and on no other, to say so.

// A misdeed rewrites a query. It is given the transaction's earlier statements.
type misdeed func(query string, earlier []string) string

// saboteur relays simple-protocol clients to a server, and commits the misdeed
// on every third query that it would change.
func saboteur(t *testing.T, server string, deed misdeed) string {
	listener, err := (&net.ListenConfig{}).Listen(testkit.Context(t), "tcp", "127.0.0.1:0")
	testkit.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	var chances atomic.Int64
	relay := func(client net.Conn) error {
		defer client.Close()
		upstream, err := (&net.Dialer{}).DialContext(testkit.Context(t), "tcp", server)
		if err != nil {
			return err
		}
		defer upstream.Close()
		go func() { _, _ = io.Copy(client, upstream); client.Close() }()
		from, to := pgproto3.NewBackend(client, client), pgproto3.NewFrontend(upstream, upstream)
		var earlier []string
		message, err := from.ReceiveStartupMessage()
		for auth := []uint32{pgproto3.AuthTypeSASLContinue, pgproto3.AuthTypeSASL}; err == nil; message, err = from.Receive() {
			if query, ok := message.(*pgproto3.Query); ok {
				sent := query.String
				if changed := deed(sent, earlier); changed != sent && chances.Add(1)%3 == 0 {
					query.String = changed
				}
				if strings.HasPrefix(sent, "BEGIN") || earlier != nil && sent != "COMMIT" && sent != "ROLLBACK" {
					earlier = append(earlier, sent)
				} else {
					earlier = nil
				}
			} else if last := len(auth) - 1; last >= 0 {
				_ = from.SetAuthType(auth[last]) // both are valid
				auth = auth[:last]
			}
			to.Send(message)
			if err := to.Flush(); err != nil {
				return err
			}
		}
		return err
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() { _ = relay(client) }() // it ends when either side hangs up
		}
	}()
	return listener.Addr().String()
}

func on(prefix string, inTransaction bool, change func(query string, earlier []string) string) misdeed {
	return func(query string, earlier []string) string {
		if strings.HasPrefix(query, prefix) && (earlier != nil) == inTransaction {
			return change(query, earlier)
		}
		return query
	}
}

func becomes(format string) misdeed {
	return func(query string, _ []string) string { return strings.ReplaceAll(format, "QUERY", query) }
}

// rerun replays transactions that contain the word, and compares nothing.
func rerun(word string) misdeed {
	return on("COMMIT", true, func(query string, earlier []string) string {
		if all := strings.Join(earlier, "; "); strings.Contains(all, word) {
			return "ROLLBACK; SELECT pg_sleep(0.05); COMMIT; " + all + "; COMMIT"
		}
		return query
	})
}

// jumpAgain repeats a transaction's setval. That shows only if another session draws after each of the
// two, so it waits for both draws, unless the traffic has ended. A jump goes to a multiple of 2^24.
var jumpAgain = on("COMMIT", true, func(query string, earlier []string) string {
	const awaitDraw = "DO $$ BEGIN FOR i IN 1..200 LOOP EXIT WHEN (SELECT last_value % (1 << 24) > 0 FROM drill_setval_0); PERFORM pg_sleep(0.01); END LOOP; END $$"
	if all := strings.Join(earlier, "; "); strings.Contains(all, "setval('") {
		return "ROLLBACK; " + awaitDraw + "; COMMIT; " + all + "; " + awaitDraw + "; COMMIT"
	}
	return query
})

// amend changes a transaction's receipts once it has them all.
func amend(change, lines string) misdeed {
	return on("INSERT INTO drill_receipts (id, op, line, parent)", true, becomes("QUERY; UPDATE drill_receipts SET "+change+" WHERE at = now() AND "+lines))
}

const lowerIDs = "SELECT setval('drill_receipts_id_seq', (1e16 - 1e6 * extract(epoch FROM clock_timestamp()))::bigint)"

const raise40001 = "DO $$ BEGIN RAISE SQLSTATE '40001'; END $$"

func smallLoad(dsns ...string) drill.Load {
	cfg := traffic.Defaults()
	cfg.DSNs, cfg.Sessions, cfg.Rate, cfg.Writes, cfg.Settings = dsns, 8, 500, 0.6, 4
	return drill.Load{Traffic: cfg, Duration: 2 * time.Second}
}

func violated(t *testing.T, load drill.Load, watched bool) (promises []string, r *report.Report) {
	t.Helper()
	record, err := load.Run(testkit.Context(t))
	testkit.Must(t, err)
	record.Watched = watched
	r = report.Build(record)
	for _, verdict := range r.Verdicts {
		if verdict.Violations > 0 {
			promises = append(promises, verdict.Promise)
			t.Logf("%s: %s", verdict.Promise, verdict.Examples[0])
		}
	}
	return promises, r
}

func TestEachBrokenPromiseIsCaught(t *testing.T) {
	t.Parallel()
	pg := testkit.StartPostgres(t, 15, "max_connections=300")
	admin := testkit.Connect(t, pg.DSN)
	for i, c := range []struct {
		name string
		deed misdeed
		want string
		also []string // that the same misdeed may break as well
	}{
		{"honest relay", becomes("QUERY"), "", nil},
		{"honest refusal", on("COMMIT", true, becomes("ROLLBACK; "+raise40001)), "", nil},
		{"honest doubt", on("COMMIT", true, becomes("COMMIT; DO $$ BEGIN RAISE SQLSTATE '08007'; END $$")), "", nil},
		{"acknowledges an insert that it lost", on("INSERT", false, becomes("BEGIN; QUERY; ROLLBACK")), "P1", nil},
		{"acknowledges an update that it lost", on("UPDATE", false, becomes("QUERY; ROLLBACK")), "P1", []string{"P6"}},
		{"loses part of a transaction", on("INSERT INTO drill_pings", true, becomes("SELECT 1")), "P1", nil},
		{"calls a committed transaction aborted", on("COMMIT", true, becomes("COMMIT; "+raise40001)), "P2", nil},
		{"calls a committed update aborted", on("UPDATE", false, becomes("BEGIN; QUERY; COMMIT; "+raise40001)), "P2", []string{"P3", "P7"}},
		{"hangs up on a commit", on("COMMIT", true, becomes("COMMIT; SELECT pg_terminate_backend(pg_backend_pid())")), "P2", nil},
		{"doubles an insert", on("INSERT", false, becomes("QUERY; QUERY")), "P3", nil},
		{"doubles an update", on("UPDATE", false, becomes("QUERY; QUERY")), "P3", nil},
		{"replays past a different id", rerun("RETURNING id"), "P4", []string{"P6", "P7"}},
		{"replays repeatable read", rerun("REPEATABLE"), "P4", nil},
		{"swallows a failed commit", on("COMMIT", true, becomes("ROLLBACK")), "P4", nil},
		{"forgets a setting", on("INSERT", false, becomes("QUERY; RESET app.s003")), "P5", nil},
		{"runs another session's text", on("SELECT moves", false, func(query string, _ []string) string {
			return strings.Replace(query, "last_op, ", "last_op, 1 + ", 1)
		}), "P5", nil},
		{"shows a write that never commits", on("SELECT moves", false, func(query string, _ []string) string {
			return strings.Replace(query, "moves, last_op", "moves + 1, 77", 1)
		}), "P7", nil},
		{"leaks an error of its own", on("SELECT moves", false, becomes("SELECT 1/0")), "P7", nil},
	} {
		database := fmt.Sprint("case", i)
		_, err := admin.Exec(testkit.Context(t), "CREATE DATABASE "+database)
		testkit.Must(t, err)
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			direct := pg.URL(database)
			testkit.Must(t, traffic.CreateTables(testkit.Context(t), direct, 200, 0))
			load := smallLoad(strings.Replace(direct, pg.Addr, saboteur(t, pg.Addr, c.deed), 1))
			load.Traffic.Drivers, load.AuditDSNs = []string{"pgx-simple"}, []string{direct}
			got, r := violated(t, load, true)
			got = slices.DeleteFunc(got, func(p string) bool { return slices.Contains(c.also, p) })
			if strings.Join(got, " ") != c.want || r.Passed() != (c.want == "") {
				t.Errorf("violated %q, want %q; passed: %t", got, c.want, r.Passed())
			}
		})
	}
}

// Each misdeed is seen only through one hazard, so the rest of the traffic must pass.
func TestEachHazardCatchesItsMisdeed(t *testing.T) {
	t.Parallel()
	pg := testkit.StartPostgres(t, 18, "max_connections=300")
	admin := testkit.Connect(t, pg.DSN)
	for i, c := range []struct {
		hazard history.Hazard
		deed   misdeed
		want   string
	}{
		{history.Swallow, on("DEALLOCATE", true, becomes(raise40001)), "P1"},
		{history.Locks, rerun("pg_advisory_xact_lock"), "P4"},
		{history.Locks, rerun("FOR UPDATE"), "P4"},
		{history.Locks, rerun("UPDATE drill_jobs"), "P4"},
		{history.Isolation, rerun("transaction_isolation')"), "P4"},
		{history.Sequences, on("SELECT nextval", false, becomes("SELECT last_value FROM drill_sequences_0")), "P3"},
		{history.Setval, jumpAgain, "P3"},
		{history.Values, rerun("drill_receipts"), "P4"},
		{history.Values, amend("token = gen_random_uuid()", "line = 1"), "P4"},
		{history.Values, amend("at = clock_timestamp()", "line = 0"), "P4"},
		{history.Values, amend("parent = parent + 1", "line = 0"), "P4"},
		{history.Values, on("WITH held", true, becomes("QUERY; "+lowerIDs)), "P4"},
		{history.Leaders, on("SELECT pg_advisory_lock", false, becomes("QUERY; SELECT pg_advisory_unlock_all()")), "P4 P5"},
		{history.Listeners, on("NOTIFY", true, becomes("SELECT")), "P5"},
		{history.Listeners, on("NOTIFY", true, func(query string, _ []string) string { return query + "; " + strings.Replace(query, "'", "'+", 1) }), "P3"},
		{history.Listeners, on("NOTIFY", true, becomes("QUERY; NOTIFY drill_loads_0, '1'")), "P7"},
	} {
		database := fmt.Sprint("case", i)
		_, err := admin.Exec(testkit.Context(t), "CREATE DATABASE "+database)
		testkit.Must(t, err)
		t.Run(c.hazard.String(), func(t *testing.T) {
			t.Parallel()
			direct := pg.URL(database)
			testkit.Must(t, traffic.CreateTables(testkit.Context(t), direct, 200, 0))
			load := smallLoad(strings.Replace(direct, pg.Addr, saboteur(t, pg.Addr, c.deed), 1))
			load.Traffic.Drivers, load.Traffic.Hazards, load.AuditDSNs = []string{"pgx-simple"}, []history.Hazard{c.hazard}, []string{direct}
			load.Traffic.Rate = 200
			got, r := violated(t, load, true)
			if strings.Join(got, " ") != c.want || r.Hazards[c.hazard.String()].Violations == 0 {
				t.Errorf("violated %q, want %q; hazards: %+v", got, c.want, r.Hazards[c.hazard.String()])
			}
		})
	}
}

func TestStaleReplicaBreaksP6(t *testing.T) {
	t.Parallel()
	pg := testkit.StartPostgres(t, 15)
	testkit.Must(t, traffic.CreateTables(testkit.Context(t), pg.DSN, 200, 0))
	standby := pg.StartStandby(t, "late", "recovery_min_apply_delay=1s")
	load := smallLoad(pg.DSN, standby.DSN)
	got, r := violated(t, load, false)
	// The standby's sessions also have their writes refused, which breaks P7.
	if !slices.Equal(got, []string{"P6", "P7"}) || r.ReadsCounted {
		t.Errorf("violated %q, with reads counted by a console: %t", got, r.ReadsCounted)
	}
}

func TestPromotingAnAsynchronousStandbyBreaksP1AndP7(t *testing.T) {
	t.Parallel()
	pg := testkit.StartPostgres(t, 15)
	testkit.Must(t, traffic.CreateTables(testkit.Context(t), pg.DSN, 200, 0))
	standby := pg.StartStandby(t, "behind")
	_, err := testkit.Connect(t, standby.DSN).Exec(testkit.Context(t), "SELECT pg_promote()")
	testkit.Must(t, err)
	load := smallLoad(pg.DSN)
	load.AuditDSNs = []string{standby.DSN}
	if got, _ := violated(t, load, false); !slices.Equal(got, []string{"P1", "P7"}) {
		t.Errorf("violated %q", got)
	}
}

// A server that ends connections at random keeps every promise that it can be
// held to, and leaves many outcomes unknown. Two shards and a second run share
// its tables, and the second has every hazard.
func TestNoFalseAlarmFromUnknownOutcomes(t *testing.T) {
	t.Parallel()
	pg := testkit.StartPostgres(t, 18, "max_connections=200")
	testkit.Must(t, traffic.CreateTables(testkit.Context(t), pg.DSN, 10, 0))
	admin := testkit.Connect(t, pg.DSN)
	for run := range 2 {
		var shards []*traffic.Traffic
		for shard := range 2 {
			cfg := smallLoad(pg.DSN).Traffic
			cfg.Shard, cfg.Shards, cfg.Rate, cfg.Varied = shard, 2, 0, true
			if run > 0 {
				cfg.Hazards = history.Hazards()
			}
			clients, err := traffic.Open(testkit.Context(t), cfg)
			testkit.Must(t, err)
			clients.Start(testkit.Context(t), 0)
			shards = append(shards, clients)
		}
		for range 100 {
			time.Sleep(20 * time.Millisecond)
			_, err := admin.Exec(testkit.Context(t), `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
				WHERE query ~ '^(COMMIT|UPDATE|INSERT)' AND random() < 0.3`)
			testkit.Must(t, err)
		}
		var reports []*report.Report
		for _, clients := range shards {
			record := clients.Finish(testkit.Context(t))
			var err error
			record.After, err = clients.ReadTables(testkit.Context(t), pg.DSN)
			testkit.Must(t, err)
			reports = append(reports, report.Build(record))
		}
		if r := report.Merge(reports); !r.Passed() || r.Dropped == 0 || r.Sessions != []int{16, 94}[run] {
			t.Errorf("run %d: %d of %d sessions dropped; verdicts %+v", run, r.Dropped, r.Sessions, r.Verdicts)
		}
	}
}
