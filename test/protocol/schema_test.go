package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The agent polls for such changes, and these statements come before it has.
func TestSchemaChangeMadeDirectlyIsSeenAtOnce(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		direct := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		a, b := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		for i := range 10 {
			direct.Exec(t, fmt.Sprintf(`create table t%[1]d (n int);
				create function f%[1]d() returns int language sql as 'select %[1]d';
				create function g%[1]d() returns trigger language plpgsql as $$ begin set app.last = '%[1]d'; return null; end $$;
				create trigger g after insert on t%[1]d execute function g%[1]d()`, i))
			a.Exec(t, fmt.Sprintf("insert into t%[1]d values (f%[1]d())", i))
			// If a had kept the only backend, or left its setting there, b would notice.
			wantRows(t, b, "Query select coalesce(current_setting('app.last', true), '') = ''", "t")
			wantRows(t, a, "Query show app.last", fmt.Sprint(i))
		}
	})
}

// Nothing that these statements name has changed, and their functions are older.
func TestASettingIsKeptWhateverUnnamedObjectMadeIt(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		direct, stranger := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), pgtest.Connect(t, dsn)
		const cast = "create cast (mood@ as text) with function tune@"
		for i, c := range []struct{ before, change, statement string }{
			{"", cast, "select m::text from t@"},
			{"", cast, "select 'calm'::mood@::text"},
			{"begin isolation level repeatable read; table t@", cast, "select m::text from t@"},
			{"", "alter domain note@ set default tune@('calm')", "insert into t@ (m) values (null)"},
			{"", "alter domain note@ add check (tune@('calm') <> value) not valid", "insert into t@ values (null, '')"},
			{"", "create event trigger e on ddl_command_end execute function fire@()", "grant select on t@ to public"},
		} {
			named, client := strings.NewReplacer("@", fmt.Sprint(i)).Replace, pgtest.Connect(t, dsn)
			client.Exec(t, named(`create type mood@ as enum ('calm'); create domain note@ as text; create table t@ (m mood@, n note@); insert into t@ values ('calm');
				create function tune@(mood@) returns text language sql as $$ select set_config('work_mem', '77MB', false) $$;
				create function fire@() returns event_trigger language plpgsql as $$ begin set work_mem = '77MB'; end $$`))
			client.Exec(t, "begin", named(c.statement), "commit", named(c.statement), named(c.before))
			direct.Exec(t, named(c.change))
			client.Exec(t, named(c.statement), "commit")
			stranger.Exec(t, "select txid_current()")
			if got := client.Exec(t, "show work_mem"); got[0] != "77MB" {
				t.Errorf("after %s, %s left a work_mem of %s", c.change, c.statement, got)
			}
		}
	})
}

// schemaForms are changes after which a statement does more than it did. In each, @ is a name of its own.
// The statement then answers "new", and the check tells that the session has what it did.
var schemaForms = []struct{ name, change, statement, check string }{
	{"setting", replaceWith("perform set_config('app.@', 'new', false)"), "select f@() from t@", "select current_setting('app.@', true)"},
	{"write", replaceWith("insert into log@ values (1)"), "select f@() from t@", "select case count(*) when 1 then 'new' end from log@"},
	{"lock", replaceWith("perform pg_advisory_lock(hashtext('@'))"), "select f@() from t@", "select case when pg_advisory_unlock(hashtext('@')) then 'new' end"},
	{"temp", replaceWith("create temp table mine@ as select 'new'::text"), "select f@() from t@", "table mine@"},
	{"sequence", replaceWith("perform nextval('s@')"), "select f@() from t@", "select case currval('s@') when 1 then 'new' end"},
	{"computed", `do $$ begin execute format('create or replace view %I as select set_config(%L, ''new'', false) as v from t@', current_setting('test.view'), 'app.@'); end $$`,
		"select v from v@", "select current_setting('app.@', true)"},
	{"unknown", "select run(sql) from (values ($f$" + replaceWith("perform set_config('app.@', 'new', false)") + "$f$)) v (sql)",
		"select f@() from t@", "select current_setting('app.@', true)"},
	{"view", "create or replace view v@ as select set_config('app.@', 'new', false) as v from t@", "select v from v@", "select current_setting('app.@', true)"},
	{"default", "alter table t@ alter v set default set_config('app.@', 'new', false)",
		"insert into t@ default values returning v", "select current_setting('app.@', true)"},
	{"reading default", "alter table t@ alter v set default replace(current_setting('app.tenant', true), 'old', 'new')",
		"insert into t@ default values returning v", "select 'new'"},
	{"trigger", `create function g@() returns trigger language plpgsql as $$ begin set work_mem = '77MB'; new.v = 'new'; return new; end $$;
		create trigger g before update on t@ for each row execute function g@()`,
		"update t@ set v = 'old' returning v", "select case current_setting('work_mem') when '77MB' then 'new' end"},
	{"policy", "alter table t@ enable row level security; create policy p on t@ using (v = current_setting('app.tenant', true))",
		"select case when row_security_active('t@') then 'new' else 'old' end from t@", "select 'new'"},
}

func replaceWith(code string) string {
	return "create or replace function f@() returns text language plpgsql as $$ begin " + code + "; return 'new'; end $$"
}

func isReadable(t *testing.T, cluster *testkit.Cluster, node string) bool {
	output, _ := testkit.Command(t, testkit.Binary(t), "status", "--json", "--config", cluster.ConfigPath(node)).Output() // a warning is no failure here
	var status control.Status
	testkit.Must(t, json.Unmarshal(output, &status))
	return !slices.ContainsFunc(status.Nodes, func(n control.NodeStatus) bool { return n.Name == node && !n.Readable })
}

const schemaBefore = `create table t@ (v text default 'old'); insert into t@ values ('old'); create table log@ (n int); create sequence s@;
	create view v@ as select v from t@; create function f@() returns text language plpgsql as $$ begin return 'old'; end $$;
	set test.view = v@; grant all on t@, log@, s@, v@ to alice`

func TestAStatementThatMeetsASchemaChange(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Backends: 30})
		createRoles(t, cluster.DSN(0))
		deploy, dsn := pgtest.Connect(t, cluster.DSN(1)), pgtest.As(t, cluster.DSN(0), "alice")
		deploy.Exec(t, "create function run(sql text) returns void language plpgsql as 'begin execute sql; end'")
		var servers []*pgtest.Client
		for _, node := range cluster.Info().Nodes {
			servers = append(servers, pgtest.Connect(t, node.DSN))
		}
		blocked := func() error {
			for _, server := range servers {
				if len(server.Exec(t, "select 1 from pg_locks where not granted")) > 0 {
					return nil
				}
			}
			return errors.New("nothing waits for a lock")
		}
		direct := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		for _, way := range []string{"load", "lock", "block", "direct_lock", "direct_block", "direct_after", "unseen_lock", "unseen_block", "unseen_after"} {
			if strings.HasPrefix(way, "unseen_") {
				direct.Exec(t, "set holdfast.node = none") // the event trigger lets it pass, and leaves it to the check
			}
			for i, form := range schemaForms {
				t.Run(way+"/"+form.name, func(t *testing.T) {
					named, deploy := strings.NewReplacer("@", fmt.Sprint(way, i)).Replace, deploy
					how := way[strings.Index(way, "_")+1:]
					if deploy.Exec(t, named(schemaBefore)); how != way {
						deploy = direct
						deploy.Exec(t, named("set test.view = v@"))
					}
					client, answer := pgtest.Connect(t, dsn), make(chan string, 1)
					defer client.Close()
					client.Exec(t, "set app.tenant = 'old'")
					client.Exec(t, named(form.statement))
					call := func(step string) {
						for {
							replies, err := client.Must(step)
							if last := strings.Join(replies.Of("DataRow"), " "); err != nil || last != "old" || how != "load" {
								answer <- fmt.Sprint(last, err)
								return
							}
						}
					}
					switch how {
					case "load":
						go call("Run " + named(form.statement) + " | Sync")
						deploy.Exec(t, named("begin; "+form.change+"; commit"))
					case "after":
						deploy.Exec(t, named(form.change))
						call("Run " + named(form.statement) + " | Sync")
					case "block":
						client.Exec(t, "begin")
						fallthrough
					case "lock": // it has been judged, and waits on a server until the change commits
						deploy.Exec(t, named("begin; lock t@; "+form.change))
						pgtest.Exec(t, cluster.PrimaryNode(t).DSN, "select txid_current(), pg_logical_emit_message(true, '', '')") // the standbys get the lock too
						go call("Query " + named(form.statement))
						testkit.Eventually(t, "the statement waits for the lock", blocked)
						deploy.Exec(t, "commit")
					}
					if got := testkit.Receive(t, answer); got != "new<nil>" {
						t.Fatalf("the statement answered %s", got)
					}
					if how == "block" {
						client.Exec(t, "commit")
					}
					// A stranger takes the backend if it is free, and keeps it.
					stranger := pgtest.Connect(t, dsn)
					defer stranger.Close()
					wantRows(t, stranger, named(`Query begin; select txid_current() > 0, current_setting('app.@', true) = 'new' is not true, current_setting('work_mem') <> '77MB',
						to_regclass('mine@') is null, not pg_advisory_unlock(hashtext('@'))`), "t t t t t")
					wantRows(t, client, "Query "+named(form.check), "new")
				})
			}
		}

		t.Run("a read on the primary whose function has come to write", func(t *testing.T) {
			named := strings.NewReplacer("@", "turned").Replace
			deploy.Exec(t, named(schemaBefore))
			client := pgtest.Connect(t, dsn)
			client.Exec(t, "set app.tenant = 'mine'; set default_transaction_isolation = 'repeatable read'", named("select f@()")) // which keeps its reads there
			direct.Exec(t, named(replaceWith("insert into log@ values (length(current_setting('app.tenant', true)))")))
			wantRows(t, client, named("Query select f@()"), "new")
			wantRows(t, client, named("Query table log@"), "4")
		})

		// It is sent before anybody knows of the change, and waits for something else.
		t.Run("a statement has the setting that its function has come to read", func(t *testing.T) {
			named := strings.NewReplacer("@", "early").Replace
			deploy.Exec(t, named(schemaBefore))
			client, gate, answer := pgtest.Connect(t, dsn), pgtest.Connect(t, cluster.PrimaryNode(t).DSN), make(chan pgtest.Replies, 1)
			client.Exec(t, "set app.other = 'mine'", named("begin; update t@ set v = v"))
			gate.Exec(t, named("begin; lock log@"))
			go func() {
				replies, _ := client.Do(named("Query insert into log@ values (length(f@()))"))
				answer <- replies
			}()
			testkit.Eventually(t, "the statement waits", blocked)
			deploy.Exec(t, named(replaceWith("return current_setting('app.other', true)")))
			gate.Exec(t, "commit")
			if replies := testkit.Receive(t, answer); replies.Failure() != "" {
				t.Fatalf("got\n%s", replies)
			}
			wantRows(t, client, named("Query table log@"), "4")
			client.Exec(t, "rollback")
		})

		t.Run("a write that lacked a setting runs again before it commits", func(t *testing.T) {
			named := strings.NewReplacer("@", "lone").Replace
			deploy.Exec(t, named(schemaBefore))
			client, answer := pgtest.Connect(t, dsn), make(chan pgtest.Replies, 1)
			client.Exec(t, "set app.other = 'mine'")
			direct.Exec(t, named("begin; lock log@"))
			go func() {
				replies, _ := client.Do(named("Query insert into log@ values (length(f@()))"))
				answer <- replies
			}()
			testkit.Eventually(t, "the statement waits", blocked)
			deploy.Exec(t, named(replaceWith("return current_setting('app.other', true)")))
			direct.Exec(t, "commit")
			testkit.Receive(t, answer)
			wantRows(t, client, named("Query table log@"), "4")
		})

		t.Run("a large result does not begin under a policy that lacks its setting", func(t *testing.T) {
			deploy.Exec(t, `create table large as select n, repeat('x', 100) from generate_series(1, 20000) n; grant select on large to alice;
				alter table large enable row level security; create policy p on large using (n = 1)`)
			client := pgtest.Connect(t, dsn)
			for i, before := range []string{"", "begin; "} {
				client.Exec(t, fmt.Sprintf("set app.large%d = 7", i), "select n from large")
				direct.Exec(t, fmt.Sprintf("alter policy p on large using (n = coalesce(nullif(current_setting('app.large%d', true), '')::int, n))", i))
				if rows := client.Exec(t, before+"table large"); len(rows) != 1 {
					t.Errorf("%q: got %d rows", before, len(rows))
				}
			}
			client.Close()
		})

		t.Run("a change that waits for a transaction does not stop it", func(t *testing.T) {
			client, done := pgtest.Connect(t, dsn), make(chan error, 1)
			deploy.Exec(t, "create function twice(text) returns text immutable language sql as 'select $1 || $1'")
			client.Exec(t, "begin; insert into tload0 values ('a')")
			go func() {
				_, err := deploy.Must("Query create index concurrently on tload0 (twice(v))")
				done <- err
			}()
			testkit.Eventually(t, "the index waits", blocked)
			client.Exec(t, "insert into tload0 values ('b'); commit")
			testkit.Must(t, testkit.Receive(t, done))
		})

		// It would run there unseen, as a read that was too early, and leave its setting.
		t.Run("a replica that has the old definition is not used", func(t *testing.T) {
			named := strings.NewReplacer("@", "lag").Replace
			deploy.Exec(t, named(schemaBefore+";"+replaceWith("perform set_config('app.@', 'new', false)")))
			standby := cluster.Standbys(t)[0]
			paused, client := pgtest.Connect(t, standby.DSN), pgtest.Connect(t, dsn)
			paused.Exec(t, "select pg_wal_replay_pause()")
			defer paused.Exec(t, "select pg_wal_replay_resume()")
			deploy.Exec(t, named("create or replace function f@() returns text language sql as $$ select 'read' $$"))
			for range 20 {
				got := client.Exec(t, named("select f@(), current_setting('holdfast.node')"))[0]
				// After a second's pause it is left out of all reads, and the other may have this one.
				if got != "read "+cluster.PrimaryNode(t).Name && (got != "read "+cluster.Standbys(t)[1].Name || isReadable(t, cluster, standby.Name)) {
					t.Fatalf("got %q", got)
				}
			}
		})

		t.Run("a function that keeps changing through a failover", func(t *testing.T) {
			named := strings.NewReplacer("@", "flip").Replace
			deploy.Exec(t, named(schemaBefore))
			var stop atomic.Bool
			var written, unknown atomic.Int32
			var running sync.WaitGroup
			for range 3 {
				client := pgtest.Connect(t, dsn)
				running.Go(func() {
					for !stop.Load() && !client.Ended {
						if replies, _ := client.Do(named("Query select f@() from t@")); slices.Equal(replies.Of("DataRow"), []string{"new"}) && replies.Failure() == "" {
							written.Add(1)
						} else if replies.Failure() == inDoubt {
							unknown.Add(1)
						}
					}
				})
			}
			flipper, flips := pgtest.Connect(t, cluster.DSN(1)), make(chan struct{}, 1)
			running.Go(func() {
				for i := 0; !stop.Load(); i++ {
					_, _ = flipper.Do("Query " + named(replaceWith([]string{"insert into log@ values (1)", "return 'old'"}[i%2]))) // the failover may fail one
					select {
					case flips <- struct{}{}:
					default:
					}
				}
			})
			for i := range 40 {
				if testkit.Receive(t, flips); i == 20 {
					cluster.KillPrimary(t)
				}
			}
			stop.Store(true)
			running.Wait()
			rows, _ := strconv.Atoi(pgtest.Connect(t, dsn).Exec(t, named("select count(*) from log@"))[0])
			if n := int(written.Load()); n == 0 || rows < n || rows > n+int(unknown.Load()) {
				t.Errorf("%d rows, for %d writes that were acknowledged and %d that are unknown", rows, n, unknown.Load())
			}
			cluster.Healthy(t)
		})

		t.Run("a change that the old primary never found", func(t *testing.T) {
			client := pgtest.Connect(t, dsn)
			pgtest.Exec(t, cluster.DSN(1), strings.ReplaceAll(schemaBefore, "@", ""))
			wantRows(t, client, "Query select f()", "old")
			pgtest.Connect(t, cluster.PrimaryNode(t).DSN).Exec(t, strings.ReplaceAll(replaceWith("set work_mem = '77MB'"), "@", ""))
			cluster.KillPrimary(t)
			pgtest.Exec(t, cluster.DSN(1), "do $$ begin execute (select 'select 1'); end $$") // it is answered once every proxy has the whole catalog
			wantRows(t, client, "Query select f()", "new")
			wantRows(t, client, "Query show work_mem", "77MB")
		})
	})
}
