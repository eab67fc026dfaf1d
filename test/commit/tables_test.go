package commit

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each case has tables of its own, so that the commits of all the others are there to be excused.
const readTables = `create table source@ (id int primary key, n int, u int, big text); create index on source@ (u); insert into source@ values (1, 1), (2, 2);
create table target@ (id int); create view view@ as table source@;
create table parted@ (id int) partition by list (id); create table part@ partition of parted@ for values in (1); create table loose@ (id int); insert into loose@ values (2);
create table slots@ as select generate_series(1, 199) n, 0 as owner;
create table counted@ (id int); create table stamped@ (id serial primary key, at timestamptz default now(), v int, u uuid default gen_random_uuid());
create view older@ as select * from stamped@ where at < (select max(at) from stamped@);
create view first@ as select * from stamped@ where id < 3; create view ones@ as select * from stamped@ where v = 1;
create view spelt@ as select * from stamped@ where v::text = '1'; create view matched@ as select * from stamped@ where id::text ~ '1';
create view stocked@ as select * from stamped@ where v > 0; create view joined@ as select v from source@, stamped@ s where n > 0 and exists (select from target@ where s.id > 0);
create table renumbered@ (id int primary key, n int); insert into renumbered@ values (1), (2);
create function renumber@() returns trigger language plpgsql as $$ begin select 1, new.n into new.n, new.id; return new; end $$;
create trigger t before update on renumbered@ for each row execute function renumber@();
create table derived@ (n int, id int generated always as (n + 1) stored primary key); insert into derived@ values (1), (2);
create function count@() returns trigger language plpgsql as $$ begin update source@ set n = n + 1 where id = new.id; return new; end $$;
create trigger t after insert on counted@ for each row execute function count@()`

func TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged(t *testing.T) {
	const (
		copied   = "insert into target@ select count(*) from view@"
		parted   = "insert into target@ select count(*) from parted@"
		skipping = "insert into source@ values (2), (5) on conflict do nothing"
		tallied  = "insert into target@ values ((select count(*) from source@ s where n = 1 and id > 0))"
		hidden   = "with given as (select 1 n), w as (update source@ s set u = 1 from given where s.n = given.n) select count(*) from source@ join given using (n) where id = 1"
		stamp    = "insert into stamped@ (v) values (1);"
		byTarget = "with gone as (delete from source@ where id < (select max(id) from target@)) select"
		drawn    = "select set_config('app.lot', (5 + random() * 9)::int::text, true) is null;"
		booking  = "update slots@ set owner = 1 where n in "
		booked   = "update slots@ set owner = 2 where n > 1"
		late     = "insert into source@ values (3)"
	)
	cases := []struct{ name, pending, write, meanwhile, want string }{
		// The log does not tell what it changed, so it would refuse all that came before it.
		{"a prepared transaction", late, copied, "prepare transaction 'p'|commit prepared 'p'", notReplayed},
		{"another table", "", copied, "insert into target@ values (1)", replayed},
		{"an earlier write to another table", "insert into target@ values (1)", copied, "", replayed},
		{"a write that is rolled back", "", copied, late + "|rollback", replayed},
		{"a new row", "", copied, late, notReplayed},
		{"a deleted row", "", copied, "delete from source@ where id = 2", notReplayed},
		{"a large value", "", copied, "update source@ set big = (select string_agg(md5(g::text), '') from generate_series(1, 999) g) where id = 1", notReplayed},
		{"an earlier write", late, copied, "", notReplayed},
		{"a subtransaction", "", copied, "savepoint s|" + late + "|release s", notReplayed},
		{"a partition's row", "", parted, "insert into part@ values (1)", notReplayed},
		{"a new partition", "", parted, "alter table parted@ attach partition loose@ for values in (2)", notReplayed},
		{"a counter beside a busy one", "", "insert into counted@ values (1)", "update source@ set n = 9 where id = 2|update source@ set u = 9 where id = 2", replayed},
		{"a counter that has come", "", "insert into counted@ values (3)", late, notReplayed},
		{"a counter that has taken the key", "", "insert into counted@ values (3)", "update source@ set id = 3 where id = 2", notReplayed},
		{"skipping, beside a new row", "", skipping, late, replayed},
		{"skipping a row that has gone", "", "with s as (" + skipping + ") select", "delete from source@ where id = 2", notReplayed},
		{"an insert whose count shows its condition", "", "insert into source@ select 7 where not exists (select from source@ where id = 7)", late, replayed},
		{"a new row that a subselect passes over", "", tallied, late, replayed},
		{"a new row that it counts", "", tallied, "savepoint s|insert into source@ values (3, 1)", notReplayed},
		{"a row that has left it", "", tallied, "update source@ set n = 5 where id = 1", notReplayed},
		{"a new row that it counts, where no guard can go", "", "select 1; " + tallied, "insert into source@ values (3, 1)", notReplayed},
		{"a changed row that a CTE passes over", "", hidden, "update source@ set n = 5 where id = 2", replayed},
		{"a changed row that it writes", "", hidden, "update source@ set n = 1 where id = 2", notReplayed},
		{"a new key, and then an update of its row", "", "with gone as (delete from source@ where id = 3) select", late + "|commit|begin|update source@ set n = 5 where id = 3", notReplayed},
		{"a time that it stored chooses rows", "", stamp + "with gone as (delete from stamped@ where at < (select max(at) from stamped@)) select", "", notReplayed},
		{"it does under another name", "", stamp + "delete from source@ using (select v, at t from stamped@) a, (select at t from stamped@) b where a.t < b.t and n = v", "", notReplayed},
		{"it does in a period", "", stamp + "delete from stamped@ a using stamped@ b where (a.at, a.at) overlaps (b.at, b.at)", "", notReplayed},
		{"it does in a window", "", stamp + "delete from stamped@ where id in (select id from (select id, rank() over (order by at) from stamped@) r where rank > 1)", "", notReplayed},
		{"a UUID that it stored orders rows", "", stamp + "delete from stamped@ where id in (select id from stamped@ order by u, id limit 1)", "", notReplayed},
		{"an id that it stored does", "", stamp + "delete from stamped@ where id in (select id from stamped@ order by id desc offset 9)", "", replayed},
		{"an id that it stored is matched in another table", "", stamp + booking + "(select id from stamped@)", booked, notReplayed},
		{"that table has not changed", "", stamp + booking + "(select id from stamped@)", "insert into target@ values (1)", replayed},
		{"a copy of the id is", "", stamp + "insert into target@ select id from stamped@;" + booking + "(table target@)", booked, notReplayed},
		{"a time that it stored as a number chooses rows", "", "insert into target@ values (extract(epoch from now()));" + byTarget, "", notReplayed},
		{"a random number that it stored does", "", "insert into target@ values (random() * 9);" + byTarget, "", notReplayed},
		{"a constant that it stored does", "", "insert into target@ values (2);" + byTarget, "", replayed},
		{"a view chooses rows by a time that it stored", "", stamp + "with gone as (delete from older@) select", "", notReplayed},
		{"its own row is ranked in a CTE", "", stamp + "with gone as (delete from stamped@ where id < 3) select", "", notReplayed},
		{"another's row could make up for its own", "", stamp + "delete from stamped@ where id < 3", stamp, notReplayed},
		{"its own row is chosen by another column", "", stamp + "delete from stamped@ where v < 3", "insert into stamped@ (v) values (3)", replayed},
		{"a view ranks an id that it stored", "", stamp + "insert into target@ select max(v) from first@", "", notReplayed},
		{"another's row could make up for its own in that view", "", stamp + "delete from first@", stamp, notReplayed},
		{"a view only equates", "", stamp + "insert into target@ select max(v) from ones@", "", replayed},
		{"a view equates a number's text", "", stamp + "insert into target@ select max(v) from spelt@", "", replayed},
		{"a view ranks a plain number", "", stamp + "update stocked@ set v = v + 1; update stocked@ set v = 4", "", replayed},
		{"it has drawn an id for that column", "", "insert into stamped@ (v) values (nextval('stamped@_id_seq')); update stocked@ set v = 4", "", notReplayed},
		{"it has copied one there", "", stamp + "update stamped@ set v = id; update stocked@ set v = 4", "", notReplayed},
		{"a view's subquery ranks an id", "", stamp + "insert into target@ select max(v) from joined@", "", notReplayed},
		{"a view matches an id's text", "", stamp + "insert into target@ select max(v) from matched@", "", notReplayed},
		{"a random setting chooses rows", "", drawn + "delete from source@ where id = current_setting('app.lot')::int", "", notReplayed},
		{"it is only stored", "", drawn + "update source@ set n = current_setting('app.lot')::int where id = 1", "", replayed},
		{"a constant setting chooses rows", "", "set local app.lot = 1; delete from source@ where id = current_setting('app.lot')::int", "", replayed},
		{"a trigger makes the key that it returns", "", "update renumbered@ set n = 9 where id = (select max(id) - 1 from source@) returning id", late, notReplayed},
		{"a generated column is that key", "", "update derived@ set n = 9 where n = (select max(id) - 1 from source@) returning id", late, notReplayed},
		{"a reading of statistics", "", "insert into target@ select tuple_count from pgstattuple('source@')", "", notReplayed},
		{"one through a view", "", "insert into target@ table pages", "", notReplayed},
		{"one through a view, beside a computed name", "", "do $$ begin execute format('insert into %I table pages', lower('target@')); end $$", "", notReplayed},
		{"one in computed SQL", "", "do $$ begin execute format('insert into target@ select pg_relpages(%L)', lower('source@')); end $$", "", notReplayed},
		{"a comment", "", "insert into target@ values (length(obj_description('source@'::regclass)))", "comment on table source@ is 'new'", notReplayed},
		{"the catalog, beside a new row", "", "insert into target@ values (length(obj_description('source@'::regclass)))", late, replayed},
	}
	bound := []struct{ name, write, then, want string }{
		{"a bound time that it stored chooses rows", "insert into stamped@ values (1, $1, 1, null) <- now", "delete from stamped@ where at = (select min(at) from stamped@)", notReplayed},
		{"a bound time chooses rows", "update stamped@ set v = $1 where at = $2 <- 1 today", "", notReplayed},
		{"the same word as text", "update source@ set big = $1 where n = $2 and big = $3 <- today 1 now", "", replayed},
	}
	eachRig(t, func(t *testing.T, r *rig) {
		admin, writer := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN)
		admin.Exec(t, "create extension pgstattuple; create view pages as select pg_relpages('pg_am')")
		for i := range len(cases) + len(bound) {
			admin.Exec(t, strings.ReplaceAll(readTables, "@", fmt.Sprint(i)))
		}
		var clients []*pgtest.Client
		for i, c := range cases {
			named := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			client := pgtest.Connect(t, r.DSN(0))
			writer.Exec(t, "begin", named(c.pending))
			client.Exec(t, "begin", named(c.write))
			writer.Exec(t, strings.Split(named(c.meanwhile)+"|commit", "|")...)
			clients = append(clients, client)
		}
		for _, c := range bound {
			named, client := strings.NewReplacer("@", fmt.Sprint(len(clients))).Replace, pgtest.Connect(t, r.DSN(0))
			client.Exec(t, "begin")
			if got, err := client.Do("Run " + named(c.write) + " | Sync"); err != nil || got.Failure() != "" {
				t.Fatal(got, err)
			}
			client.Exec(t, named(c.then))
			clients = append(clients, client)
		}
		r.KillPrimary(t)
		for i, c := range bound {
			t.Run(c.name, func(t *testing.T) { interrupted{want: c.want}.finish(t, clients[len(cases)+i]) })
		}
		for i, c := range cases {
			t.Run(c.name, func(t *testing.T) { interrupted{want: c.want}.finish(t, clients[i]) })
		}
	}, func(_ string, f *config.File) {
		f.Agent.Settings = map[string]any{"autovacuum": "off", "max_prepared_transactions": 1}
	})
}

func TestAWriteIsReplayedAcrossUnrelatedDDL(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, "create table t (id serial); create table u (id int primary key); create schema one; create table one.t (id serial); create table oids (o oid)")
		cases := []struct{ session, write, want string }{
			{"", "Query insert into t default values", replayed},
			{"set search_path = one, public", "Run insert into t values ($1) <- 1 | Sync", replayed},
			{"prepare put as insert into oids values (1)", "Query lock oids in row share mode; execute put", replayed},
			{"set search_path = two, one", "Query insert into t values (1)", notReplayed},
			{"begin; set local search_path = two, one", "Query insert into t values (1)", notReplayed},
			{"", "Query insert into oids values ('u'::regclass)", notReplayed},
		}
		var clients []*pgtest.Client
		for _, c := range cases {
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, c.session, "begin")
			_, err := client.Must(c.write)
			testkit.Must(t, err)
			clients = append(clients, client)
		}
		admin.Exec(t, "create role visitor", "create table unrelated (id serial primary key)", "alter table u add v text", "create index on u (v)",
			"create schema two; create table two.t (id serial)")
		r.KillPrimary(t)
		for i, c := range cases {
			t.Run(c.write, func(t *testing.T) { interrupted{want: c.want}.finish(t, clients[i]) })
		}
	})
}
