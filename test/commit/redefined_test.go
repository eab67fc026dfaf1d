package commit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/testkit"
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
			{"another table", "", "insert into ledger values ('other')", replayed},
			{"a new row", "", "insert into t@ values (3)", notReplayed},
			{"a deleted row", "", "delete from t@ where id = 2", notReplayed},
			{"a new child", "", "create table child@ () inherits (t@); insert into child@ values (3)", notReplayed},
			{"an earlier write that commits", "insert into t@ values (3)", "", notReplayed},
		}
		var clients []*pgtest.Client
		for i, c := range cases {
			named := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			client := pgtest.Connect(t, r.DSN(0))
			admin.Exec(t, named("create table t@ with (autovacuum_enabled = off) as select generate_series(1, 2) id; create view v@ as table t@"))
			writer.Exec(t, "begin", named(c.pending))
			client.Exec(t, "begin", named("declare c scroll cursor with hold for select id from v@ order by id"), "fetch c")
			writer.Exec(t, named(c.meanwhile), "commit")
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

func TestAWriteIsNotReplayedIntoAnotherTable(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin, direct := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN)
		cases := []struct {
			write, meanwhile, want string
			by                     *pgtest.Client
		}{
			{"insert into t@ values (1)", "create table front.other ()", replayed, admin},
			{"insert into t@ values (1)", "create table front.t@ (id int)", notReplayed, admin},
			{"insert into t@ values (1)", "create table tenant.t@ (id int)", replayed, admin},
			{"insert into public.t@ values (1)", "create table front.t@ (id int)", replayed, admin},
			{"drop table t@", "create table tenant.t@ (id int)", replayed, admin},
			{"drop table t@", "create table front.t@ (id int)", notReplayed, admin},
			{"select set_config('search_path', 'tenant, public', true); insert into t@ values (1)", "create table tenant.t@ (id int)", notReplayed, admin},
			{"execute put", "create table front.t@ (id int)", notReplayed, admin},
			{"create table copied@ as execute get", "insert into t@ values (1)", notReplayed, admin},
			{"insert into t@ values (1)", "create table front.t@ (id int)", notReplayed, direct},
		}
		admin.Exec(t, "create schema front; create schema tenant")
		var clients []*pgtest.Client
		for i, c := range cases {
			named := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, named("create table public.t@ (id int)"), "select set_config('search_path', E'\\nfront, public', false)",
				named("prepare put as insert into t@ values (1)"), named("prepare get as select max(id) from t@"), "begin", named(c.write))
			c.by.Exec(t, named(c.meanwhile))
			clients = append(clients, client)
		}
		r.KillPrimary(t)
		for i, c := range cases {
			t.Run(c.write, func(t *testing.T) { interrupted{want: c.want}.finish(t, clients[i]) })
		}
	})
}

func TestDDLIsNotReplayedOnANamesake(t *testing.T) {
	const (
		index   = "create index x@ on public.t@ (id)"
		another = "create table front@.other (id int); create index x@ on front@.other (id)"
		class   = "operator class %s.x@ for type int using btree as operator 1 <, operator 3 =, function 1 btint4cmp(int, int)"
		server  = "create server x@ foreign data wrapper w"
	)
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		cases := []struct{ before, write, meanwhile, want string }{
			{index, "drop index x@", another, notReplayed},
			{index, "alter table x@ rename to y@", another, notReplayed},
			{"create " + fmt.Sprintf(class, "public"), "create index on t@ (id x@)", "create " + fmt.Sprintf(class, "front@"), notReplayed},
			{server, "alter server x@ owner to current_user", "alter server x@ rename to y@; " + server, notReplayed},
			{"create publication x@", "alter publication x@ owner to current_user", "alter publication x@ rename to y@; create publication x@", notReplayed},
			{"create statistics public.x@ on id, v from t@", "drop statistics x@", "create table u@ (like t@); create statistics x@ on id, v from u@", notReplayed},
			{"", "drop role if exists x@", "create role x@", notReplayed},
			{`create collation public.x@ from "C"`, "alter table t@ add w text collate x@", `create collation x@ from "POSIX"`, notReplayed},
			{"create text search configuration public.x@ (copy = simple)", "insert into t@ values (1, to_tsvector('x@', 'cats'))",
				"create text search configuration x@ (copy = english)", notReplayed},
			{index, "create index on t@ using hash (v); alter table t@ add w text", another, replayed},
		}
		admin.Exec(t, "create foreign data wrapper w")
		var clients []*pgtest.Client
		for i, c := range cases {
			named := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			client, path := pgtest.Connect(t, r.DSN(0)), named("set search_path = front@, public; set client_min_messages = error")
			admin.Exec(t, path, named("create schema front@; create table public.t@ (id int, v text)"), named(c.before))
			client.Exec(t, path, "begin", named(c.write))
			admin.Exec(t, named(c.meanwhile))
			clients = append(clients, client)
		}
		r.KillPrimary(t)
		for i, c := range cases {
			t.Run(c.write, func(t *testing.T) { interrupted{want: c.want}.finish(t, clients[i]) })
		}
	})
}

func TestANewTenantDoesNotBarAReplayUnderTheServersPath(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, "create role clerk; create table note (id int); grant all on note to clerk; create schema clerk authorization clerk")
		blocks := []struct{ role, write, want string }{
			{"none", "insert into note values (1)", replayed}, {"none", "create table made ()", replayed}, {"clerk", "insert into note values (1)", notReplayed},
		}
		var clients []*pgtest.Client
		for _, b := range blocks {
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, "set role "+b.role, "begin", b.write)
			clients = append(clients, client)
		}
		admin.Exec(t, "create schema tenant create table note (id int); set local role clerk; create table clerk.note (id int)")
		r.KillPrimary(t)
		for i, b := range blocks {
			t.Run(b.write, func(t *testing.T) { interrupted{want: b.want}.finish(t, clients[i]) })
		}
	})
}

// Its backend has given no ReadyForQuery by when the replay needs its search path.
func TestANewTenantDoesNotBarAReplayBeforeItsFirstSync(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		const insert = "Run insert into note values (1) | Flush | until CommandComplete"
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, "create role clerk; create table note (id int); grant all on note to clerk; create schema clerk authorization clerk")
		cases := []struct{ role, before, after, want string }{
			{"none", insert, "Sync", ""},
			{"none", insert, "Run insert into note values (1) | Sync", ""},
			{"none", insert, "Query insert into note values (1) | Sync", ""},
			{"none", "Run begin | Flush | until CommandComplete | " + insert, "Run commit | Sync", ""},
			{"clerk", insert, "Sync", notReplayed},
		}
		var clients []*pgtest.Client
		for _, c := range cases {
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, "set role "+c.role)
			for step := range strings.SplitAfterSeq(c.before, "until CommandComplete | ") {
				_, err := client.Must(strings.TrimSuffix(step, " | "))
				testkit.Must(t, err)
			}
			clients = append(clients, client)
		}
		admin.Exec(t, "create schema tenant create table note (id int); set local role clerk; create table clerk.note (id int)")
		r.KillPrimary(t)
		for i, c := range cases {
			if replies, err := clients[i].Do(c.after); err != nil || replies.Failure() != c.want || clients[i].Status != 'I' {
				t.Errorf("%s, and then %s: %v\n%s", c.before, c.after, err, replies)
			}
		}
		if got := admin.Exec(t, "select (select count(*) from note), count(*) from clerk.note"); got[0] != "6 0" {
			t.Errorf("the tables have %s rows", got[0])
		}
	})
}

func TestAReplayDoesNotFollowANewGrant(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Connect(t, r.DSN(0)).Exec(t, `create role clerk; create schema front; create table front.note (id int); create table note (id int);
			grant all on schema public to clerk; grant all on front.note, note to clerk`)
		blocks := map[string]string{"insert into note values (1)": notReplayed, "create table made ()": notReplayed, "insert into ledger values ('a')": replayed}
		clients := map[string]*pgtest.Client{}
		for write := range blocks {
			clients[write] = pgtest.Connect(t, r.DSN(0))
			clients[write].Exec(t, "set role clerk", "set search_path = front, public", "begin", write)
		}
		pgtest.Connect(t, r.PrimaryNode(t).DSN).Exec(t, "grant all on schema front to clerk")
		r.KillPrimary(t)
		for write, want := range blocks {
			t.Run(write, func(t *testing.T) { interrupted{want: want}.finish(t, clients[write]) })
		}
	})
}

func TestAWriteIsNotReplayedUnderAnotherConfiguration(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, "create table times (at timestamptz); create schema green; create table green.times (at timestamptz)")
		const write, zone, path = "insert into times values ('2020-01-01 12:00')", "set timezone = 'UTC'", "set search_path = public"
		cases := []struct{ session, block, want string }{
			{path, write, notReplayed},
			{zone, write, notReplayed},
			{zone + ";" + path, write, replayed},
			{zone + ";" + path, "set local datestyle = german; " + write, replayed},
			{"", "select 1", replayed},
		}
		var clients []*pgtest.Client
		for _, c := range cases {
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, c.session, "begin", c.block)
			clients = append(clients, client)
		}
		admin.Exec(t, "alter system set timezone = 'Asia/Tokyo'", "alter system set search_path = green, public", "select pg_reload_conf()")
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
