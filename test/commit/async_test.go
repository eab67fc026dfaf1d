package commit

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// eachAsyncRig is eachRig beside a crowd of writers on one row, for whose sake
// the cluster lets commits skip the standbys. It checks their count too.
func eachAsyncRig(t *testing.T, test func(*testing.T, *rig), configure ...func(member string, f *config.File)) {
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.DSN(0), "create table hot as select 0 as n")
		var stop atomic.Bool
		var done, unknown atomic.Int64
		var crowd sync.WaitGroup
		for range 16 {
			writer := pgtest.Connect(t, r.DSN(0))
			writer.Exec(t, "set commit_delay = 5000", "set commit_siblings = 0") // so that waiting is what limits them, on any machine
			crowd.Go(func() {
				for ; !stop.Load(); time.Sleep(5 * time.Millisecond) {
					switch replies, err := writer.Do("Run update hot set n = n + 1 | Sync"); {
					case err != nil || writer.Ended || replies.Failure() != "" && replies.Failure() != inDoubt:
						t.Errorf("a writer of the crowd: %v\n%s", err, replies)
						return
					case replies.Failure() == "":
						done.Add(1)
					default:
						unknown.Add(1)
					}
				}
			})
		}
		dismiss := func() { stop.Store(true); crowd.Wait() }
		defer dismiss()
		r.async = true
		test(t, r)
		dismiss()
		n, err := strconv.ParseInt(pgtest.Exec(t, r.PrimaryNode(t).DSN, "select n from hot")[0], 10, 64)
		if testkit.Must(t, err); n < done.Load() || n > done.Load()+unknown.Load() {
			t.Errorf("the crowd's row counts %d, after %d acknowledged updates and %d unknown", n, done.Load(), unknown.Load())
		}
	}, configure...)
}

// awaitMode waits until commits skip the standbys, if they are meant to.
func (r *rig) awaitMode(t *testing.T) {
	t.Helper()
	testkit.Eventually(t, "commits skip the standbys", func() error {
		status, err := r.Control().Status(testkit.Context(t))
		if err == nil && r.async && status.Commits.Mode != commitmode.Async {
			return fmt.Errorf("they are %+v", status.Commits)
		}
		return err
	})
}

func TestCutAtEveryMessageOfAnAsyncCommit(t *testing.T) {
	eachAsyncRig(t, func(t *testing.T, r *rig) {
		attempts := r.everyCut(t, pgtest.ToServer, pgtest.ToProxy)
		wantEndings(t, r.runCuts(t, attempts, func(stopped []*attempt) {
			inParallel(stopped, func(a *attempt) { a.cut.Sever() })
		}), acknowledged, replayed, notReplayed, inDoubt)
	})
}

func TestCutAtEveryMessageOfAnAsyncCommitWithThePrimaryDead(t *testing.T) {
	eachAsyncRig(t, func(t *testing.T, r *rig) {
		attempts := r.everyCut(t, pgtest.ToServer, pgtest.ToProxy)
		wantEndings(t, r.runCuts(t, attempts, func([]*attempt) { r.KillPrimary(t) }), acknowledged, replayed, notReplayed, inDoubt)
	})
}

// strand keeps the log from the standbys, runs start, and returns once the primary itself shows the rows that start commits.
func (r *rig) strand(t *testing.T, rows int, start func()) (resume func()) {
	t.Helper()
	dsn := r.PrimaryNode(t).DSN
	primary := pgtest.Connect(t, dsn)
	r.awaitMode(t)
	resume = testkit.StopSenders(t, dsn, "true")
	start()
	testkit.Eventually(t, "the primary shows commits that no standby has", func() error {
		if shown := primary.Exec(t, "select tag from ledger where tag <> 'warm'"); len(shown) < rows {
			return fmt.Errorf("it shows %d of %d", len(shown), rows)
		}
		return nil
	})
	return resume
}

// Every commit is over, and visible on the primary, when the log is cut off.
func TestVisibleCommitsAreAcknowledgedOnlyOnceTheyAreSafe(t *testing.T) {
	for _, fate := range []string{acknowledged, replayed} {
		t.Run(fate, func(t *testing.T) {
			eachAsyncRig(t, func(t *testing.T, r *rig) {
				var attempts []*attempt
				for slot, s := range shapes {
					if len(s.steps) == 1 && s.name != "commits-itself" || s.name == "libpq-simple" { // others are held before they commit
						attempts = append(attempts, &attempt{shape: s, direction: pgtest.ToProxy, after: math.MaxInt})
						t.Cleanup(attempts[len(attempts)-1].connect(t, r, slot))
					}
				}
				resume := r.strand(t, len(attempts), func() {
					for _, a := range attempts {
						go a.start()
					}
				})
				for _, a := range attempts {
					select {
					case <-a.done:
						t.Errorf("%s was answered while no standby had it", a.name)
					default:
					}
				}
				if fate == replayed {
					r.KillPrimary(t)
				} else {
					resume()
				}
				inParallel(attempts, func(a *attempt) { <-a.done })
				rows := r.rows(t)
				for _, a := range attempts {
					if ending := a.judge(t, rows); ending != fate {
						t.Errorf("%s ended as %q", a.name, ending)
					}
				}
			}, testkit.AwaitSenders)
		})
	}
}

// The server has answered, and takes the wait for the quorum for the client's idleness.
func TestAHeldReplyDoesNotEndItsSessionAsIdle(t *testing.T) {
	eachAsyncRig(t, func(t *testing.T, r *rig) {
		client, primary := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN)
		const open = "select pid from pg_stat_activity where application_name = 'patient' and xact_start is not null"
		client.Exec(t, "set application_name = patient", "begin", "insert into ledger values ('first')")
		backend, console := primary.Exec(t, open)[0], testkit.Connect(t, strings.Replace(r.DSN(0), "/app", "/holdfast", 1))
		var answer func() string
		resume := r.strand(t, 0, func() {
			answer = begin(client, "Query insert into ledger values ('second'); set local idle_in_transaction_session_timeout = 300")
		})
		testkit.Eventually(t, "the server ends the backend, and the proxy hears of it", func() error {
			if len(primary.Exec(t, open)) > 0 {
				return errors.New("its transaction is open")
			}
			rows, _ := console.Query(testkit.Context(t), "show clients")
			sessions, err := pgx.CollectRows(rows, pgx.RowToMap)
			if slices.ContainsFunc(sessions, func(s map[string]any) bool { return fmt.Sprint(s["remote_pid"]) == backend }) {
				return errors.New("the session still has it")
			}
			return err
		})
		resume()
		if got := answer(); got != notReplayed { // its locks have been freed
			t.Fatalf("the held statement got %q", got)
		}
		if client.Exec(t, "rollback", "insert into ledger values ('third')"); !maps.Equal(r.rows(t), map[string]int{"third": 1}) {
			t.Errorf("the table has %v", r.rows(t))
		}
	}, testkit.AwaitSenders)
}

// awaitHeld waits until the primary has answered what each client has sent since that time,
// or can get no further with it: for want of the standbys, or because the proxy takes no more.
func (r *rig) awaitHeld(t *testing.T, primary *pgtest.Client, since string, clients []*pgtest.Client) {
	t.Helper()
	console := testkit.Connect(t, strings.Replace(r.DSN(0), "/app", "/holdfast", 1))
	testkit.Eventually(t, "the primary has answered", func() error {
		rows, _ := console.Query(testkit.Context(t), "show clients")
		sessions, err := pgx.CollectRows(rows, pgx.RowToMap)
		testkit.Must(t, err)
		stopped := primary.Exec(t, "select pid from pg_stat_activity where query_start > to_timestamp("+since+") and wait_event in ('ClientRead', 'ClientWrite', 'SyncRep')")
		for i, client := range clients {
			if !slices.ContainsFunc(sessions, func(s map[string]any) bool {
				return fmt.Sprint(s["id"]) == fmt.Sprint(client.CancelRequest().ProcessID) &&
					(s["state"] == "waiting for the quorum" || s["state"] == "active" && slices.Contains(stopped, fmt.Sprint(s["remote_pid"])))
			}) {
				return fmt.Errorf("not client %d, among %v", i, sessions)
			}
		}
		return nil
	})
}

// The lost transaction is repeatable read, so no replay brings its row back.
func TestNobodyLearnsOfACommitThatIsThenLost(t *testing.T) {
	const (
		seen     = "(select count(*) from ledger where tag = 'lost')"
		onTheRow = " from ledger where tag = 'anchor' for key share" // which keeps it on the primary
	)
	// A witness that was sent behind a commit of the crowd would never run, once that waits for the standbys.
	unstacked := func(_ string, f *config.File) { f.Proxy.StackDepth = 1 }
	eachAsyncRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.DSN(0), `create sequence numbers; create unique index on ledger (tag) where tag = 'lost'; insert into ledger values ('anchor');
			create function tell(n bigint) returns int language plpgsql as $$ begin raise notice 'seen %', n; return 1; end $$`)
		witnesses := []struct{ before, step, want string }{
			{"", "Query select " + seen + onTheRow, "DataRow 0"},
			{"", "Run select tell(" + seen + ")" + onTheRow + " | Sync", "seen 0"},
			{"", "Query select 1 / (1 - " + seen + ")" + onTheRow, "DataRow 1"},
			{"", "Query update ledger set tag = tag where tag = 'anchor' and " + seen + " = 0", "CommandComplete UPDATE 1"},
			{"", "Query copy (select 'seen' || " + seen + ", repeat('.', n) from generate_series(1, 2000) n where (select true" + onTheRow + ")) to stdout", "seen0"},
			{"", "Query select set_config('application_name', 'seen' || " + seen + ", false)" + onTheRow, "application_name=seen0"},
			{"begin", "Query select " + seen, "DataRow 0"},
			{"begin", "Run select " + seen + " | Flush | until CommandComplete", "DataRow 0"},
			{"create temporary table mine ()", "Query select " + seen, "08006"},
			{"listen news", "until NotificationResponse", "08006"},
		}
		loser := pgtest.Connect(t, r.DSN(0))
		loser.Exec(t, "select nextval('numbers')", "begin isolation level repeatable read",
			"insert into ledger values ('lost')", "select nextval('numbers')", "notify news")
		clients := make([]*pgtest.Client, len(witnesses))
		for i, w := range witnesses {
			clients[i] = pgtest.Connect(t, r.DSN(0))
			clients[i].Exec(t, w.before)
		}
		primary := pgtest.Connect(t, r.PrimaryNode(t).DSN)
		var commit func() string
		r.strand(t, 2, func() { commit = begin(loser, "Query commit") })
		began := primary.Exec(t, "select extract(epoch from now())")[0]
		var group sync.WaitGroup
		for i, w := range witnesses {
			group.Go(func() {
				replies, err := clients[i].Do(w.step)
				if heard := replies.Of("NotificationResponse"); len(heard) == 1 && strings.Contains(heard[0], "afterwards") {
					return // the listener has gone on, and has missed only what was lost
				}
				all := strings.Join(replies.Brief(), "\n") + replies.String()
				if !strings.Contains(all, w.want) || slices.ContainsFunc([]string{"seen 1", "seen1", "Notification"}, func(leak string) bool { return strings.Contains(all, leak) }) {
					t.Errorf("%.100s: %v, want %q in\n%.500s", w.step, err, w.want, all)
				}
			})
		}
		r.awaitHeld(t, primary, began, clients[:len(clients)-1]) // the listener was notified as the commit became visible
		r.KillPrimary(t)
		pgtest.Exec(t, r.DSN(0), "notify news, 'afterwards'")
		if group.Wait(); commit() != notReplayed {
			t.Error("the lost commit did not get 40001")
		}
		if replies, _ := loser.Do("Query select lastval()"); replies.Failure() == "" {
			t.Errorf("lastval outlived the commit that drew it:\n%s", replies)
		}
	}, unstacked, testkit.AwaitSenders)
}
