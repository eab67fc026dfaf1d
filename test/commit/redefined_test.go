package commit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The answer to the write's check for new definitions is lost with its backend.
func TestASettingOfANewTriggerIsNotLostInSilence(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		client, migration, primary := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN), pgtest.Connect(t, r.PrimaryNode(t).DSN)
		client.Exec(t, "create function tune() returns trigger language plpgsql as $$ begin set work_mem = '77MB'; return new; end $$")
		migration.Exec(t, "begin; lock ledger")
		cut := r.tap.CutTagged(pgtest.ToProxy, 0)
		ended := begin(client, "Query insert into ledger values ('"+cut.Tag+"')")
		(&scene{primary: primary}).awaitBackend(t, "relation")
		migration.Exec(t, "create trigger tune before insert on ledger for each row execute function tune()", "commit")
		(&scene{primary: primary}).await(t, tagged(cut.Tag))
		cut.Sever()
		if got := ended(); got != inDoubt {
			t.Errorf("the write got %q", got)
		}
		if replies, _ := client.Do("Query show work_mem"); !strings.Contains(replies.String(), "FATAL 08006") {
			t.Errorf("the session went on:\n%s", replies)
		}
	})
}

func TestAStatementMeetsSchemasThatHaveSwappedNames(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		direct := pgtest.Connect(t, r.PrimaryNode(t).DSN)
		for i := range 3 {
			named := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, named(`create schema live@; create schema staged@; create view live@.v as select 'old' as a;
				create view staged@.v as select set_config('work_mem', '77MB', false) as a`), "begin", named("table live@.v"), "commit", "begin", "table ledger")
			direct.Exec(t, named("alter schema live@ rename to retired@; alter schema staged@ rename to live@"))
			client.Exec(t, named("table live@.v"), "commit")
			stranger := pgtest.Connect(t, r.DSN(0)) // who takes the backend that was used last, and keeps it
			const show = "begin; select current_setting('work_mem') = '77MB' from txid_current()"
			if got := slices.Concat(stranger.Exec(t, show), client.Exec(t, show)); !slices.Equal(got, []string{"f", "t"}) {
				t.Errorf("whether a stranger and the session have the view's setting: %v", got)
			}
		}
	})
}

func TestWhatATransactionsOwnTriggerDefersWaitsItsTurn(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		client := pgtest.Connect(t, r.DSN(0))
		client.Exec(t, `create table parent (id int primary key); create table child (id int references parent initially deferred);
			create function adopt() returns trigger language plpgsql as $$ begin insert into child values (new.id); insert into parent values (new.id); return null; end $$`)
		const define = "create table t@ (id int); create constraint trigger adopt after insert on t@ initially deferred for each row execute function adopt(); insert into t@ values (@)"
		for i, form := range []string{"begin; %s; commit", "%s", "do $$ begin %s; end $$"} {
			client.Exec(t, strings.ReplaceAll(fmt.Sprintf(form, define), "@", fmt.Sprint(i)))
		}
		if got := client.Exec(t, "select count(*) from child"); got[0] != "3" {
			t.Errorf("%s triggers have fired", got[0])
		}
	})
}

func TestAHeldCursorIsReplayedUnlessItsTablesHaveChanged(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin, writer := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN)
		cases := []struct{ name, pending, meanwhile, want string }{
			{"a new child", "", "create table child@ () inherits (t@); insert into child@ values (3)", notReplayed},
			{"another table", "", "insert into ledger values ('other')", replayed},
			{"a new row", "", "insert into t@ values (3)", notReplayed},
			{"a deleted row", "", "delete from t@ where id = 2", notReplayed},
			{"an earlier write that commits", "insert into t@ values (3)", "", notReplayed},
		}
		for i := range cases {
			admin.Exec(t, fmt.Sprintf("create table t%d with (autovacuum_enabled = off) as select generate_series(1, 2) id; create view v%[1]d as table t%[1]d", i))
		}
		var clients []*pgtest.Client
		for i, c := range cases {
			named := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			client := pgtest.Connect(t, r.DSN(0))
			writer.Exec(t, "begin", named(c.pending))
			client.Exec(t, "begin", named("declare c scroll cursor with hold for select id from v@ order by id"), "fetch c")
			writer.Exec(t, named(c.meanwhile), "commit")
			admin.Exec(t, named("table v@")) // by which the proxy hears of a new child before the next block begins
			clients = append(clients, client)
		}
		r.KillPrimary(t)
		for i, c := range cases {
			t.Run(c.name, func(t *testing.T) {
				interrupted{want: c.want, next: "Query fetch all c", wantRows: []string{"2"}}.finish(t, clients[i])
			})
		}
	})
}

// Each block that must be refused has a database of its own, so that nothing but its own case can be the cause.
func TestAWriteIsNotReplayedAcrossAChangeOfTheSchema(t *testing.T) {
	const (
		schema   = "create schema front; create table t (id int, named regclass, words tsvector); create table u (); create table staging (); create sequence s"
		namesake = "create table front.t (id int)"
		flushed  = "Run insert into t values (1) | Flush | until CommandComplete"
	)
	eachRig(t, func(t *testing.T, r *rig) {
		cases := []struct {
			write, meanwhile string
			direct           bool
		}{
			{"Run begin | Run insert into t values (1, $1) <- u | Sync", "create table front.u ()", false},
			{"Query begin; insert into t values (1, 'u')", "create index u on front.indexed (id)", false},
			{"Query begin; insert into t values (1, null, to_tsvector('english', 'cats'))", "alter text search configuration english drop mapping for asciiword", false},
			{"Query prepare put as insert into t values (1); begin; execute put", namesake, false},
			{"Query begin; drop table t", namesake, true},
			{"Query begin; insert into t values (1)", namesake, true},
		}
		open := func(dsn, step string) *pgtest.Client {
			client := pgtest.Connect(t, dsn)
			client.Exec(t, "set search_path = front, public")
			_, err := client.Must(step)
			testkit.Must(t, err)
			return client
		}
		admin := pgtest.Connect(t, r.DSN(0))
		in := func(dsn string, i int) string { return strings.Replace(dsn, "/app", fmt.Sprint("/app", i), 1) }
		admin.Exec(t, schema)
		for i := range cases {
			admin.Exec(t, fmt.Sprint("create database app", i))
			pgtest.Exec(t, in(r.DSN(0), i), schema+"; create table front.indexed (id int)")
		}
		spared := []*pgtest.Client{open(r.DSN(0), "Query begin; insert into t values (1, 'u')"), open(r.DSN(0), "Query begin; create table made ()")}
		admin.Exec(t, "analyze", "vacuum u", "truncate staging", "select setval('s', 5)",
			"create temp table scratch (id serial)", "create index on scratch (id)", "drop table scratch")
		var refused []*pgtest.Client
		for i, c := range cases {
			refused = append(refused, open(in(r.DSN(0), i), c.write))
			by := r.DSN(0)
			if c.direct {
				by = r.PrimaryNode(t).DSN
			}
			pgtest.Exec(t, in(by, i), c.meanwhile)
		}
		unsynced := open(r.DSN(0), flushed) // it has no xid, so nothing may commit after it
		r.KillPrimary(t)
		for _, client := range spared {
			interrupted{want: replayed}.finish(t, client)
		}
		if _, err := unsynced.Must("Sync"); err != nil {
			t.Errorf("a write ahead of its first Sync: %v", err)
		}
		for i, c := range cases {
			t.Run(c.write, func(t *testing.T) { interrupted{want: notReplayed}.finish(t, refused[i]) })
		}
	})
}

func TestAWriteIsNotReplayedUnderAnotherConfiguration(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, "create table times (at timestamptz); create schema green; create table green.times (at timestamptz)")
		const write, zone, path = "insert into times values ('2020-01-01 12:00')", "set timezone = 'UTC'", "set search_path = public"
		const rated = "insert into ledger values (current_setting('app.rate', true))"
		cases := []struct{ session, block, want string }{
			{path, write, notReplayed},
			{zone, write, notReplayed},
			{zone + ";" + path, write, replayed},
			{zone + ";" + path, "set local datestyle = german; " + write, replayed},
			{"", "select 1", replayed},
			{path, "set local timezone = 'Asia/Kolkata'; " + write + "; set local timezone to default; " + write, notReplayed},
			{zone + ";" + path, write + "; reset all; " + write, notReplayed},
			{zone + ";" + path, rated, notReplayed},
			{zone + ";" + path, "insert into ledger values (current_setting('work_mem'))", notReplayed},
			{zone + ";" + path, "insert into ledger values (current_setting('app.' || 'rate', true))", notReplayed},
			{zone + ";" + path + "; set app.rate = 'own'", rated, replayed},
			{zone + ";" + path, "insert into ledger values (current_setting('app.other', true))", replayed},
		}
		var clients []*pgtest.Client
		for _, c := range cases {
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, c.session, "begin", c.block)
			clients = append(clients, client)
		}
		admin.Exec(t, "select set_config('app.rate', '', false), pg_advisory_lock(1)", "alter system set app.rate = 'new'") // PostgreSQL 15 must know the name
		admin.Exec(t, "alter system set work_mem = '9MB'", "alter system set timezone = 'Asia/Tokyo'", "alter system set search_path = green, public", "select pg_reload_conf()")
		for _, node := range r.Info().Nodes {
			testkit.Eventually(t, node.Name+" has reloaded", func() error {
				if got := pgtest.Exec(t, node.DSN, "select current_setting('timezone'), current_setting('search_path')"); got[0] != `Asia/Tokyo "green, public"` {
					return fmt.Errorf("it has %s", got[0])
				}
				return nil
			})
		}
		r.KillPrimary(t)
		for i, c := range cases {
			replies, err := clients[i].Do("Query commit")
			if testkit.Must(t, err); cmp.Or(replies.Failure(), replayed) != c.want {
				t.Errorf("%s; %s: want %s, got\n%s", c.session, c.block, c.want, replies)
			}
		}
	})
}

func TestALargeObjectIsNotReplayedWithLaterData(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, "select lo_from_bytea(777, '1'); create table one with (autovacuum_enabled = off) as select; create view content as select lo_get(777) from one")
		clients := map[string]*pgtest.Client{}
		for _, step := range []string{"Query declare c cursor with hold for select lo_get(777) from one", "Query declare c cursor with hold for table content",
			"Query select lo_open(777, 262144)", "FunctionCall 952 777 262144"} {
			clients[step] = pgtest.Connect(t, r.DSN(0))
			clients[step].Exec(t, "begin")
			if replies, err := clients[step].Do(step); err != nil || replies.Failure() != "" {
				t.Fatalf("%s: %v\n%s", step, err, replies)
			}
		}
		admin.Exec(t, "select lo_put(777, 0, '2')")
		r.KillPrimary(t)
		for step, client := range clients {
			t.Run(step, func(t *testing.T) { interrupted{want: notReplayed}.finish(t, client) })
		}
	})
}

func TestABlockThatHasLockedACatalogGoesOn(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Connect(t, r.DSN(0)).Exec(t, "insert into ledger values ('a')", "begin", "lock pg_proc", "analyze ledger", "table ledger", "commit")
	})
}
