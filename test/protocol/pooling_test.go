package protocol

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// startSmall starts one proxy with few backends, and returns a superuser's DSN through it.
func startSmall(t *testing.T, version, backends int, configure ...func(*config.File)) (*testkit.Cluster, *pgtest.Tap, string) {
	cluster, tap := pgtest.StartTapped(t, local.Options{
		Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: backends,
		Configure: func(member string, f *config.File) {
			testkit.Patient(member, f)
			for _, change := range configure {
				change(f)
			}
		},
	})
	return cluster, tap, cluster.DSN(0)
}

// withoutAutovacuum is for a replay that needs nothing else to have committed, as an ANALYZE does.
func withoutAutovacuum(f *config.File) { f.Agent.Settings = map[string]any{"autovacuum": "off"} }

func wantRows(t *testing.T, client *pgtest.Client, step string, want ...string) {
	t.Helper()
	replies, err := client.Must(step)
	testkit.Must(t, err)
	if !slices.Equal(replies.Of("DataRow"), want) {
		t.Fatalf("%.200s: want the rows %q, got\n%s", step, want, replies)
	}
}

// With far more sessions than backends, any of these that kept its backend would starve the rest.
// Each session then has its state on a new primary.
func TestSessionStateHoldsNoBackend(t *testing.T) {
	const sessions, backends = 24, 10
	var settings, readings []string
	for i := range 256 {
		settings = append(settings, fmt.Sprintf("set app.s%d = '@'", i))
		readings = append(readings, fmt.Sprintf("(current_setting('app.s%d'))", i))
	}
	// The check of session @ must return @.
	kinds := []struct{ name, step, check string }{
		{"256 settings", "Query " + strings.Join(settings, "; "), "Query select distinct * from (values " + strings.Join(readings, ", ") + ") v"},
		{"setting from a function", "Query select remember('@')", "Query show app.a"},
		{"setting from a DO block", "Query do $$ begin set app.a = '@'; end $$", "Query show app.a"},
		{"named statement", "Parse s select @ | Sync", "Call s | Sync"},
		{"unnamed statement", "Parse - select @ | Sync", "Call - | Sync"},
		{"described with no Sync", "Parse s select @ | Describe S s | Flush | until RowDescription", "Call s | Sync"},
		{"PREPARE", "Query prepare q as select @", "Query execute q"},
		{"lastval through a trigger", "Query insert into logged values (@)", "Query select who from log where id = lastval()"},
		{"dropped temporary table", "Query create temp table scratch () | Query drop table scratch", "Query select @"},
		{"table dropped at commit", "Query begin; create temp table scratch () on commit drop; commit", "Query select @"},
		{"released advisory lock", "Query select pg_advisory_lock(@) | Query select pg_advisory_unlock(@)", "Query select @"},
		{"closed cursor", "Query declare h cursor with hold for select 1 | Query close h", "Query select @"},
		{"discarded", "Query do $$ begin execute 'create temp table ' || 'x ()'; end $$ | Query discard all", "Query select @"},
		{"stopped listening", "Query listen news | Query unlisten *", "Query select @"},
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, backends)
		pgtest.Exec(t, dsn, sharedSchema, `create table logged (who int); create table log (id serial, who int);
			create function log() returns trigger language plpgsql as $$ begin insert into log (who) values (new.who); return null; end $$;
			create trigger log after insert on logged for each row execute function log()`)
		var checks []func()
		for _, kind := range kinds {
			for range sessions {
				client, number := pgtest.Connect(t, dsn), len(checks)
				if _, err := client.Must(inSlot(kind.step, number)); err != nil {
					t.Fatalf("%s: %v", kind.name, err)
				}
				checks = append(checks, func() { wantRows(t, client, inSlot(kind.check, number), strconv.Itoa(number)) })
			}
		}
		var listeners []*pgtest.Client
		for range sessions {
			listeners = append(listeners, pgtest.Connect(t, dsn))
			listeners[len(listeners)-1].Exec(t, "listen news")
		}
		pgtest.Exec(t, dsn, "notify news")
		for _, listener := range listeners {
			_, err := listener.Must("until NotificationResponse")
			testkit.Must(t, err)
		}
		for _, check := range checks {
			check()
		}
		cluster.KillPrimary(t)
		for _, check := range checks {
			check()
		}
	})
}

func TestBackendKeepsABoundedNumberOfStatements(t *testing.T) {
	const statements, limit = 3000, 500
	t.Parallel()
	_, _, dsn := startSmall(t, 18, 10)
	client := pgtest.Connect(t, dsn)
	// pg_prepared_statements describes the session, so the backend's are counted by their memory.
	wantBounded := func() {
		t.Helper()
		kept, err := strconv.Atoi(client.Exec(t, "select count(*) from pg_backend_memory_contexts where name = 'CachedPlanSource' and txid_current() > 0")[0])
		if testkit.Must(t, err); kept < limit/2 || kept > limit+limit/10 {
			t.Errorf("the backend has %d statements, and its limit is %d", kept, limit)
		}
	}
	client.Exec(t, "begin", "select txid_current()") // one backend throughout
	for i := range statements {
		wantRows(t, client, inSlot("Parse s@ select @ | Call s@ | Sync", i), strconv.Itoa(i))
	}
	wantBounded()
	client.Exec(t, "commit")
	for i := range statements {
		wantRows(t, client, inSlot("Call s@ | Run select 1 where txid_current() < 0 | Sync", i), strconv.Itoa(i))
	}
	wantBounded()
	wantRows(t, client, "Query select count(*) from pg_prepared_statements", strconv.Itoa(statements))
}

// The backend that has just made one is the only idle one, so each asker is offered that first.
func TestAPlainSelectIsNotShownAnothersTemporarySchema(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		dsn := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version), Replicas: testkit.None, Proxies: 1, Backends: 1}).DSN(0)
		maker := pgtest.Connect(t, dsn)
		for sql, want := range map[string]string{
			"select pg_my_temp_schema()":                                        "0",
			"select current_schemas(true)":                                      "{pg_catalog,public}",
			"select count(*) from pg_namespace where oid = pg_my_temp_schema()": "0",
		} {
			for _, step := range []string{"Query " + sql, "Run " + sql + " | Sync"} {
				asker := pgtest.Connect(t, dsn)
				maker.Exec(t, "create function pg_temp.f() returns int language sql as 'select 1'; select pg_temp.f(); drop function pg_temp.f()")
				wantRows(t, asker, step, want)
			}
		}
	})
}

func TestLostStateEndsTheSessionAndIsNamed(t *testing.T) {
	holdings := map[string]string{
		"temporary": "create temp table scratch ()",
		"advisory":  "select pg_advisory_lock(n) from generate_series(1, 257) n",
		"cursor":    "declare h cursor with hold for select generate_series(1, 2001)",
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 40)
		// The client sends nothing: the holder of a lock must hear of its loss unasked.
		wantEnded := func(client *pgtest.Client, word string) {
			replies, err := client.Do("until EOF")
			if err != nil || replies.Failure() != stateLost || !strings.Contains(replies[0].Detail, word) {
				t.Errorf("want %s that says %q, got %v\n%s", stateLost, word, err, replies)
			}
		}
		listener := pgtest.Connect(t, dsn)
		listener.Exec(t, "listen news")
		pgtest.Connect(t, cluster.PrimaryNode(t).DSN).Terminate(t, cluster,
			"from pg_stat_activity where backend_type = 'client backend' and usename !~ '^holdfast' and pid <> pg_backend_pid()")
		wantEnded(listener, "notificat")
		clients := map[string]*pgtest.Client{}
		for word, sql := range holdings {
			clients[word] = pgtest.Connect(t, dsn)
			clients[word].Exec(t, sql)
		}
		cluster.KillPrimary(t)
		for word, client := range clients {
			wantEnded(client, word)
		}
	})
}

func TestWorkOnAnotherServerIsNeverRepeated(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, tap, dsn := startSmall(t, version, 40)
		remote := testkit.StartPostgres(t, version)
		// A sequence counts each attempt, even one that is rolled back.
		pgtest.Exec(t, remote.DSN, "create sequence visits; create view visit as select nextval('visits') > 0 as ok")
		host, port, _ := strings.Cut(remote.Addr, ":")
		pgtest.Exec(t, dsn, fmt.Sprintf(`create extension dblink; create extension postgres_fdw;
			create server far foreign data wrapper postgres_fdw options (host '%s', port '%s', dbname 'app');
			create user mapping for public server far options (user 'postgres', password '%s');
			create foreign table visit (ok bool) server far;
			create view innocent as select * from visit;
			create function call_out() returns bool language sql stable as $$ select ok from dblink('far', 'table visit') as r (ok bool) $$;
			create table ledger (tag text); create table calling (ok bool default call_out())`, host, port, remote.Password))
		visits := []string{"select * from visit", "select * from innocent", "select call_out()", "insert into calling default values"}
		var open []*pgtest.Client
		var cuts []*pgtest.Cut
		for _, sql := range visits {
			client, cut := pgtest.Connect(t, dsn), tap.CutTagged(pgtest.ToServer, math.MaxInt)
			client.Exec(t, "begin", "insert into ledger values ('"+cut.Tag+"')", sql)
			open, cuts = append(open, client), append(cuts, cut)
		}
		wantRows(t, pgtest.Connect(t, remote.DSN), "Query select last_value from visits", fmt.Sprint(len(visits)))
		cluster.KillPrimary(t)
		for i, client := range open {
			replies, err := client.Do("Query commit")
			if err != nil || !slices.Contains([]string{notReplayed, inDoubt, stateLost}, replies.Failure()) || cuts[i].Carriers() != 1 {
				t.Errorf("%s: sent on %d connections: %v\n%s\n%s", visits[i], cuts[i].Carriers(), err, replies, cuts[i].Carried())
			}
		}
		for _, sql := range visits {
			client, cut := pgtest.Connect(t, dsn), tap.CutTagged(pgtest.ToProxy, 0)
			disarm := severWhenFired(cut)
			replies, err := client.Do("Query " + sql + " -- " + cut.Tag)
			disarm()
			if err != nil || replies.Failure() != inDoubt || cut.Carriers() != 1 {
				t.Errorf("%s, alone: sent on %d connections: %v\n%s", sql, cut.Carriers(), err, replies)
			}
		}
		wantRows(t, pgtest.Connect(t, remote.DSN), fmt.Sprintf("Query select last_value <= %d from visits", 2*len(visits)), "t")
	})
}

// The read waits on a standby, for a lock that the primary has handed down, while it holds one on t.
func TestReadOutlivesItsStandbyBackend(t *testing.T) {
	const waiting = "select pid from pg_stat_activity where wait_event_type = 'Lock' and application_name = 'reader'"
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 20)
		primary := cluster.PrimaryNode(t).DSN
		pgtest.Exec(t, dsn, "create table t as select 1 as id; create table gate as select 1 as open")
		faults := map[string]func(standby, pid string){
			"termination":       func(standby, pid string) { pgtest.Exec(t, standby, "select pg_terminate_backend("+pid+")") },
			"recovery conflict": func(string, string) { pgtest.Exec(t, primary, "alter table t add extra int") },
		}
		for name, fault := range faults {
			client, gate := pgtest.Connect(t, dsn), pgtest.Connect(t, primary)
			var standby, pid string
			testkit.Eventually(t, "the read to run on a standby", func() error {
				gate.Exec(t, "begin; lock table gate")
				pgtest.Exec(t, dsn, "update t set id = 1") // which flushes the lock's record too
				client.Exec(t, "set application_name = reader")
				_, err := client.Do("Query select id from t, gate | until nothing")
				testkit.Must(t, err)
				testkit.Eventually(t, "the read to wait", func() error {
					for _, node := range cluster.Info().Nodes {
						if pids := pgtest.Exec(t, node.DSN, waiting); pids != nil {
							standby, pid = node.DSN, pids[0]
							return nil
						}
					}
					return errors.New("it is not there yet")
				})
				if standby != primary {
					return nil
				}
				gate.Exec(t, "rollback")
				wantRows(t, client, "until ReadyForQuery", "1")
				return errors.New("it ran on the primary")
			})
			fault(standby, pid)
			testkit.Eventually(t, "the "+name+" to end the read", func() error {
				if slices.Contains(pgtest.Exec(t, standby, waiting), pid) {
					return errors.New("it still waits")
				}
				return nil
			})
			gate.Exec(t, "rollback")
			wantRows(t, client, "until ReadyForQuery", "1")
		}
	})
}
