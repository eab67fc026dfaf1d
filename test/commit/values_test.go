package commit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// generating is a transaction that has seen generated values when the primary dies. Each has a role
// without privileges, and a schema of that name with the tables of valuesSchema.
type generating struct {
	name    string
	admin   string
	before  []string     // follow a BEGIN
	after   []string     // precede the COMMIT
	stored  string       // gives after the commit the rows that the client has seen in before and after
	holds   string       // is true after the commit, in the same session
	refused replay.Cause // if it must get 40001
	needs18 bool
}

const valuesSchema = `
create table t (id serial primary key, v text unique, n int);
create table child (id bigint generated always as identity primary key, parent int);
create table doc (gone int, id bigserial primary key, u uuid default gen_random_uuid(), v text, at timestamptz default now());
alter table doc drop gone;
create table stamp (v text, at timestamptz);
create sequence s;
create function touch() returns trigger language plpgsql as $$ begin new.at := now(); return new; end $$;`

const (
	insertOne = "Query insert into t (v) values ('a') returning id"
	allOfT    = "Query select id from t order by v"
	showTime  = "Query insert into doc (v) values ('a') returning at"
	oneTime   = "select count(distinct at) = 1 and count(*) > 1 from (select at from doc union all select at from stamp) both_tables"
)

var keeping = []generating{
	{name: "returning", before: []string{insertOne}, stored: allOfT, holds: "select lastval() = id and currval('t_id_seq') = id from t"},
	{name: "prepared, binary", stored: "Run select id, v from t order by v <- =>binary | Sync", before: []string{
		"Parse s insert into t (v, n) values ($1, $2) returning t.id, v | Sync", "Call s a 1 =>binary | Call s b 0x00000002 =>binary | Sync"},
		after: []string{"Call s c 3 =>binary | Sync"}},
	{name: "identity, several rows", before: []string{"Run insert into child (id, parent) values (default, $1), (default, 2) returning * <- 1 | Sync"},
		stored: "Query select * from child order by parent"},
	{name: "some rows have their own", before: []string{"Query insert into t values (default, 'a'), (-5, 'b'), (nextval('t_id_seq'), 'c') returning id"}, stored: allOfT},
	{name: "no column list", admin: "create table late (v text, n int, id serial)", before: []string{"Query insert into late values ('a') returning id", "Query insert into late default values returning id"},
		stored: "Query select id from late order by v"},
	{name: "one Query", before: []string{"Query select 1 where false; insert into t (v) values ('a') returning id; insert into t (v) values ('b'); select lastval()"}, stored: allOfT},
	{name: "first row only", before: []string{"Parse - insert into t (v) values ('a') returning id | Bind - - | Execute - 1 | Sync"}, stored: allOfT},
	{name: "large row", before: []string{"Query insert into doc (v) values ('a') returning id, repeat('x', 400000)"}, stored: "Query select id, repeat('x', 400000) from doc"},
	{name: "nextval", before: []string{"Run select nextval($1) <- s | Sync", "Query insert into t values (currval('s'), 'a')"}, stored: allOfT},
	{name: "a block of values", before: []string{"Query select nextval('s') from generate_series(1, 3)"}, holds: "select nextval('s') > 3"},
	{name: "currval", stored: "Query select id from t union all select id from child union all select id from doc", before: []string{
		"Query insert into t (v) values ('a')", "Query insert into child (parent) values (currval('t_id_seq'))", "Query insert into doc (v) values ('a')",
		"Run select currval($1) <- t_id_seq | Sync", "Query select currval(pg_get_serial_sequence('child', 'id'))", "Query select lastval()"},
		holds: "select parent = t.id from t, child"},
	{name: "lastval afterwards", before: []string{insertOne}, after: []string{"Query insert into child (parent) values (currval('t_id_seq'))",
		"Query insert into t (v) values ('b') on conflict do nothing", "Query select lastval()"},
		stored: allOfT, holds: "select parent = min(t.id) and lastval() = max(t.id) from t, child group by parent"},
	{name: "savepoints", admin: "insert into t values (-1, 'z')", stored: "Query select id from t where id > 0 order by v", before: []string{
		"Query savepoint a", "Query insert into t (v) values ('z') returning id", "Query rollback to a", insertOne, "Query release a"}},
	{name: "nothing inserted before", admin: "insert into t values (-1, 'z')", stored: "Query select id from t where id > 0",
		before: []string{"Query insert into t (v) values ('z') on conflict do nothing returning id", insertOne}},
	{name: "unnest", before: []string{"Run insert into t (v, n) select unnest($1::text[]), $2 returning id <- {a,b,c} 5 | Sync"}, stored: allOfT},
	{name: "sorted values", before: []string{"Query insert into t (v) select p from (values ('b', 1), ('a', 0)) x (p, i) order by i returning id"}, stored: allOfT},
	{name: "a grouped constant", before: []string{"Query insert into t (v) select 'a' group by rollup (1) returning id"}, holds: "select count(*) = 2 and count(v) = 1 from t"},
	{name: "in a CTE", before: []string{"Query with i as (insert into t (v) values ('a'), ('b') returning *) select id from i"}, stored: allOfT},
	{name: "upsert", admin: "insert into t values (-1, 'b')", stored: allOfT,
		before: []string{"Query insert into t (v) values ('a'), ('b'), ('c') on conflict (v) do update set n = 1 returning id"}},
	{name: "upsert on its id", before: []string{"Query insert into t (v) values ('a'), ('b') on conflict (id) do update set v = excluded.v returning id"}, stored: allOfT},
	{name: "a queue's upsert", admin: "create unique index on doc (v)", stored: "Run select *, false from doc order by v <- =>binary | Sync", before: []string{
		"Run with r as (select unnest($1::bigint[]) id, unnest($2::text[]) v, null::timestamptz at) insert into doc (id, v, at) " +
			"select coalesce(nullif(id, 0), nextval('doc_id_seq'::regclass)), v, coalesce(at, now()) as at from r " +
			"on conflict (v) do update set v = doc.v returning doc.*, xmax <> 0 <- {0,-7,0} {a,b,c} =>binary | Sync"}},
	{name: "partitions", admin: "create table p (id serial, v text) partition by list (v); create table p1 partition of p default",
		before: []string{"Query insert into p (v) values ('a') returning id"}, stored: "Query select id from p"},
	{name: "descending", admin: "alter sequence t_id_seq increment -1 cache 5 restart 900", before: []string{insertOne}, stored: allOfT},
	{name: "a trigger draws elsewhere", before: []string{"Query insert into audited default values returning id"}, stored: "Query select parent from child",
		admin: `create function audit() returns trigger language plpgsql as $$ begin insert into child (parent) values (new.id); return new; end $$;
			create table audited (id serial); create trigger audit before insert on audited for each row execute function audit()`},
	{name: "a trigger's time that was not shown", admin: "create table touched (id serial, at timestamptz); create trigger touch before insert on touched for each row execute function touch()",
		before: []string{"Query insert into touched default values returning id"}, stored: "Query select id from touched"},

	{name: "everything", before: []string{"Run insert into doc (v) values ($1), ($2) returning * <- a b | Sync"}, stored: "Query select * from doc order by v"},
	{name: "uuid calls", before: []string{"Query select gen_random_uuid()", "Query insert into doc (u) values (gen_random_uuid()) returning u"}},
	{name: "uuid of an update", admin: "insert into doc (v) values ('a')", before: []string{"Query update doc set u = gen_random_uuid(), at = now() returning u, at"}, stored: "Query select u, at from doc"},
	{name: "uuid of an extension", admin: `create extension "uuid-ossp"; create table keyed (id text default uuid_generate_v4())`,
		before: []string{"Query insert into keyed default values returning id"}, stored: "Query select * from keyed"},
	{name: "read back by key", admin: "alter sequence doc_id_seq restart 41", stored: "Query select id::text from doc; select u, at from doc", before: []string{
		"Query insert into doc (v) values ('a') returning id", "Query insert into child (parent) values (41)", "Query update doc set v = 'b' where id = 41",
		"Run select u, at from doc where doc.id = $1 limit 1 <- 0x0000000000000029 | Sync"}},
	{name: "read back by value", before: []string{"Query insert into doc (v) values ('a')", "Query select * from doc where v = 'a'"}, stored: "Query select * from doc"},
	{name: "read back together", admin: "create table line (like doc including all)", stored: "Query select * from line order by id", before: []string{
		"Run insert into line (v) values ($1), ($1) <- a | Sync", "Run select * from line where v in ($1) limit 21 offset $2 <- a 0 | Sync"}},
	{name: "read back by their keys in another order", admin: "create table part (u uuid default gen_random_uuid(), parent int, v text primary key)",
		stored: "Query select u, v from part order by v",
		before: []string{"Query insert into part (parent, v) values (1, 'b'), (1, 'a')", "Query select u, v from part where parent = 1 order by v"}},
	{name: "an unseen default agrees with now", before: []string{"Query select now()", "Query insert into doc (v) values ('right now')"},
		after:  []string{"Run insert into doc (v) select $1 <- a | Sync", "Query insert into stamp values ('b', current_timestamp); update doc set at = transaction_timestamp() where v = 'a'"},
		stored: "Query select distinct at from doc", holds: oneTime},
	{name: "prepared in another time zone", stored: "Query select id from doc order by v", holds: "select array_agg(extract(hour from at at time zone 'UTC') order by v) = '{3,17}' from doc",
		before: []string{"Query set timezone = 'Asia/Tokyo'", "Parse s insert into doc (v, at) values ('a', '2020-01-01 12:00') returning id | Sync",
			"Run set timezone = 'America/Lima' | Call s | Run insert into doc (v, at) values ('b', '2020-01-01 12:00') returning id | Sync"}},
	{name: "a trigger that sets text and another time", before: []string{showTime, "Query insert into post (v, at) values ('A', now())"}, stored: "Query select at from post",
		admin: `create table post (v text, at timestamptz, updated_at timestamptz); create function tidy() returns trigger language plpgsql as
			$$ begin new.v := lower(new.v); new.updated_at := greatest(new.at, clock_timestamp()); return new; end $$;
			create trigger tidy before insert on post for each row execute function tidy()`},
	{name: "time before any write", before: []string{"Query select now()"}, after: []string{"Query insert into doc default values"}, stored: "Query select at from doc"},
	{name: "forms of time", admin: `create table times (a timestamp(3) default current_timestamp, b timestamp default (now() at time zone 'Asia/Tokyo'), c date default current_date,
			d timestamptz default now() + interval '1 month -2 days 3 s', e time default localtime(2), f timestamptz default current_timestamp(1))`,
		before: []string{"Query set timezone = 'America/Lima'", "Query insert into times default values returning *, localtimestamp = now()::timestamp, current_time = now()::timetz"},
		stored: "Query select *, true, true from times"},
}

// In each of these, a replay that just put the values in would give the same replies, and store something wrong.
var traps = []generating{
	{name: "a default that keeps a counter", refused: replay.RepliesDiffer, before: []string{"Query insert into invoice default values returning n"},
		admin: `create function number() returns int language sql as $$ insert into child default values returning id $$; create table invoice (n int default number())`},
	{name: "an upsert uses what it proposed", refused: replay.ShowsGenerated, admin: "insert into t values (-1, 'b')",
		before: []string{"Query insert into t (v) values ('a'), ('b') on conflict (v) do update set n = excluded.id returning id"}},
	{name: "some rows were skipped", refused: replay.ShowsGenerated, admin: "insert into t values (-1, 'b')",
		before: []string{"Query insert into t (v) values ('b'), ('a') on conflict (v) do update set n = 1 where false returning id"}},
	{name: "a trigger sends some rows elsewhere", refused: replay.RepliesDiffer, before: []string{"Query insert into routed (v) select unnest('{a,b}'::text[]) returning id"},
		admin: `create table routed (id serial, v text); create table elsewhere (id int); create function route() returns trigger language plpgsql as
			$$ begin if new.v = 'a' then return new; end if; insert into elsewhere values (new.id); return null; end $$;
			create trigger route before insert on routed for each row execute function route()`},
	{name: "a trigger replaces the value", holds: "select drawn > 0 from swapped", before: []string{"Query insert into swapped default values returning id"},
		admin: `create table swapped (id serial, drawn int); create function swap() returns trigger language plpgsql as
			$$ begin new.drawn := new.id; new.id := -1; return new; end $$; create trigger swap before insert on swapped for each row execute function swap()`},
	{name: "its sequence was restarted", holds: "select nextval('t_id_seq') = 2", before: []string{"Query select restart()", insertOne},
		admin: "create function restart() returns void language sql security definer set search_path from current as 'truncate t restart identity'"},
	{name: "a star fills several columns", refused: replay.HiddenClock, before: []string{"Query select now()", "Query insert into stops values (('(1,2)'::place).*)"},
		admin: "create type place as (lat int, lon int); create table stops (lat int, lon int, at timestamptz default now(), gone timestamptz)"},
	{name: "an unseen draw came first", refused: replay.ValuesReordered, before: []string{"Query insert into t (v) values ('0')", insertOne}},
	{name: "an unseen draw beside it", refused: replay.ValuesReordered, before: []string{"Query insert into t (n) values (nextval('t_id_seq')) returning n"}},
	{name: "an upsert's trigger sees what it proposed", refused: replay.ShowsGenerated,
		before: []string{"Query insert into tried (v) values ('a'), ('b') on conflict (v) do update set v = excluded.v returning id"},
		admin: `create table tried (id serial, v text unique); insert into tried values (-1, 'b'); create function try() returns trigger language plpgsql as
			$$ begin insert into stamp values (new.id); return new; end $$; create trigger try before insert on tried for each row execute function try()`},
	{name: "a deferred trigger's lastval", refused: replay.HiddenCurrval, before: []string{"Query insert into owed default values", insertOne},
		admin: `create table owed (id serial); create function settle() returns trigger language plpgsql as $$ begin insert into stamp values (lastval()); return new; end $$;
			create constraint trigger settle after insert on owed initially deferred for each row execute function settle()`},
	{name: "a function's currval", refused: replay.HiddenCurrval, admin: "create function link() returns void language sql as $$ insert into child (parent) values (currval('t_id_seq')) $$",
		before: []string{insertOne}, after: []string{"Query select link()"}},
	{name: "a function's lastval", refused: replay.HiddenCurrval, admin: "create function link_last() returns void language sql as $$ insert into stamp values (lastval()) $$",
		before: []string{"Query insert into child default values", insertOne, "Query select link_last()"}},
	{name: "lastval may be a trigger's", refused: replay.ShowsGenerated, before: []string{"Query insert into logged default values", "Query select lastval()"},
		admin: `create table logged (id serial); create function log() returns trigger language plpgsql as $$ begin perform nextval('s'); return new; end $$;
			create trigger log after insert on logged for each row execute function log()`},
	{name: "lastval beside a draw", refused: replay.HiddenCurrval, before: []string{insertOne, "Query insert into child (parent) values (lastval())"}},
	{name: "a trigger's time", refused: replay.HiddenClock, admin: stamped("period", "new.at := current_timestamp", ""),
		before: []string{showTime, "Query insert into period default values"}},
	{name: "a view's time afterwards", refused: replay.HiddenClock, admin: "create view clock as select now()", before: []string{showTime}, after: []string{"Run select * from clock | Sync"}},
	{name: "a default's time in a COPY", refused: replay.HiddenClock, before: []string{showTime, "Query copy doc (v) from stdin | CopyData a<0a> | CopyDone"}},
	{name: "a computed now", refused: replay.HiddenClock, before: []string{showTime, "Query insert into stamp values ('a', ('n' || 'ow')::timestamptz)"}},
	{name: "a function's stored now", refused: replay.HiddenClock, before: []string{showTime, "Query insert into stamp values ('a', stored())"},
		admin: "create table words as select 'now'::text w; create function stored() returns timestamptz language plpgsql as $$ begin return (select w from words); end $$"},
	{name: "the constant now", refused: replay.HiddenClock, before: []string{showTime, "Query insert into stamp values ('a', 'now')"}},
	{name: "the parameter now", refused: replay.HiddenClock, before: []string{showTime, "Run insert into stamp values ('a', $1) <- now | Sync"}},
	{name: "the parameter now chooses rows", refused: replay.RowsByChance, before: []string{"Run delete from stamp where at < $1 <- now | Sync"}},
	{name: "an argument of EXECUTE chooses rows", refused: replay.RowsByChance,
		before: []string{"Query prepare p (timestamptz) as delete from stamp where at < $1", "Query execute p (now())"}},
	{name: "a FETCH runs a write's portal", refused: replay.RowsByChance, before: []string{"Parse - delete from stamp returning v | Bind c - | Sync", "Query fetch c"}},
	{name: "no right to the column", refused: replay.ShowsGenerated, admin: "revoke insert on doc from public; grant insert (v) on doc to public",
		before: []string{"Query insert into stamp values ('a', now()) returning at"}, after: []string{"Query insert into doc (v) values ('a')"}},
}

// These read an older row. The new one must not get its values.
var otherRows = []generating{
	{name: "an empty set hides the new row", before: []string{"Query insert into doc (v) values ('old')", "Query select u, generate_series(id, -1) from doc where v = 'old'"}},
	{name: "a view moves the keys", admin: "create view keys as select id k from doc", before: []string{"Query insert into doc (id) values (5)",
		"Query update keys set k = 6 where k = 5", "Query update keys set k = 5 where k = -1", "Query select u from doc where id = 5"}},
	{name: "a trigger moves the keys", admin: `create table moved (like doc including all); insert into moved table doc;
		create function shift() returns trigger language plpgsql as $$ begin new.id := old.id + 6; return new; end $$;
		create trigger shift before update on moved for each row execute function shift()`, before: []string{"Query insert into moved (id) values (5)",
		"Query update moved set v = '' where id = 5", "Query update moved set v = '' where id = -1", "Query select u from moved where id = 5"},
		holds: "select count(distinct u) = 2 from moved"},
	{name: "a function moves the keys", admin: "create function swap_keys() returns void language sql as $$ update doc set id = 6 where id = 5; update doc set id = 5 where id = -1 $$",
		before: []string{"Query insert into doc (id) values (5)", "Query select swap_keys()", "Query select u from doc where id = 5"}},
	{name: "another time zone", admin: "update doc set at = 'Jan 1 2020 00:00+09'", before: []string{"Query set timezone = utc", "Query insert into doc (at) values ('Jan 1 2020')",
		"Query set timezone = 'Asia/Tokyo'", "Query select u from doc where at = 'Jan 1 2020'"}},
	{name: "another key", before: []string{"Query insert into doc (v) values ('a') returning id", "Query select u from doc where id = -1"}},
	{name: "one of two", before: []string{"Query insert into doc (v) values ('old')", "Query select u from doc where v = 'old' order by id limit 1"}},
	{name: "the new row is skipped", before: []string{"Query insert into doc (v) values ('old')", "Query select u from doc where v = 'old' order by id desc offset 1"}},
	{name: "as many rows, but not the same", holds: "select count(distinct u) = 3 from doc",
		before: []string{"Query insert into doc (id, v) values (5, 'old'), (6, 'new')", "Query select id, u from doc where v = 'old' order by id"}},
	{name: "changed since", before: []string{"Query insert into doc (v) values ('old')", "Query update doc set v = 'new' where id > 0", "Query select u from doc where v = 'old'"}},
	{name: "overwritten", before: []string{"Query insert into doc (id) values (5)", "Query insert into stamp select u from doc where id = 5",
		"Query update doc set u = '00000000-0000-4000-8000-000000000001' where id = 5", "Query select u from doc where id = 5", "Query delete from doc where id = 5"}},
}

// fromTables come last, since any later commit to those tables would bar their replays.
var fromTables = []generating{
	{name: "unless it exists", stored: "Query select id, at from doc", before: []string{
		"Parse - insert into doc (v, u) select $1, $2 where not exists (select 1 from t where v = $1) returning id, at | Describe S - | Sync",
		"Bind - - a NULL | Execute - | Sync"}},
	{name: "a queue's job", admin: "insert into t values (-1, 'q')", stored: "Query select u from doc", holds: "select v = u::text from doc", before: []string{
		"Run insert into doc (u, v, at) select u, j.u::text, due from (select coalesce($1::uuid, gen_random_uuid()) as u, $2::int as queue, now() + '1s' as due) j " +
			"join t on j.queue = t.id on conflict do nothing returning u <- NULL -1 | Sync"}},
	{name: "from a table", admin: "insert into stamp values ('a'), ('b')", before: []string{"Query insert into t (v) select v from stamp order by v returning id"}, stored: allOfT},
}

func TestReplayKeepsGeneratedValues(t *testing.T) {
	cases := slices.Concat(keeping, traps, fromTables)
	for _, c := range otherRows {
		c.admin = "insert into doc values (-1, '00000000-0000-4000-8000-000000000001', 'old');" + c.admin
		c.holds = cmp.Or(c.holds, "select count(*) = 2 and count(distinct u) = 2 from (select u::text from doc union all select v from stamp) both_tables")
		c.before = append([]string{insertOne}, c.before...) // or the replay would look for nothing to keep
		cases = append(cases, c)
	}
	replayEach(t, cases)
}

func has18(t *testing.T, admin *pgtest.Client) bool {
	return admin.Exec(t, "select current_setting('server_version_num')::int >= 180000")[0] == "t"
}

// replayEach has all the transactions meet the same two failovers.
func replayEach(t *testing.T, all []generating) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin, cases := pgtest.Connect(t, r.DSN(0)), all
		if !has18(t, admin) {
			cases = slices.DeleteFunc(slices.Clone(all), func(c generating) bool { return c.needs18 })
		}
		admin.Exec(t, "alter default privileges grant all on tables to public", "alter default privileges grant usage on sequences to public")
		for slot, c := range cases {
			admin.Exec(t, fmt.Sprintf("create schema slot%d; grant usage on schema slot%[1]d to public; set local search_path = slot%[1]d; %s %s", slot, valuesSchema, c.admin))
		}
		clients, seen := make([]*pgtest.Client, len(cases)), make([][]string, len(cases))
		for slot, c := range cases {
			clients[slot] = pgtest.Connect(t, r.slotDSN(t, slot))
			for _, step := range append([]string{"Query begin"}, c.before...) {
				replies, err := clients[slot].Do(step)
				if testkit.Must(t, err); replies.Failure() == "42601" {
					t.Fatalf("%s: %s", c.name, replies)
				}
				seen[slot] = append(seen[slot], replies.Of("DataRow")...)
			}
			if clients[slot].Status != 'T' {
				t.Fatalf("%s has failed with no fault", c.name)
			}
		}
		for range 2 {
			r.Healthy(t)
			r.KillPrimary(t)
			admin.Exec(t, "insert into ledger values ('waits for the replays')")
		}
		for slot, c := range cases {
			t.Run(c.name, func(t *testing.T) { c.finish(t, clients[slot], seen[slot]) })
		}
	}, func(_ string, f *config.File) { f.Agent.Settings = map[string]any{"autovacuum": "off"} })
}

// Whoever waits for a row must not get it ahead of a replay: ids drawn under its lock would be
// out of order, and an upsert would bring a deleted row back with its old id.
func TestKeptValuesStayBehindTheirLocks(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin, first, second := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, valuesSchema, "insert into t values (-1, 'old')")
		seen := first.Exec(t, "begin", "insert into t (v) values ('old'), ('a') on conflict (v) do update set n = 1 returning id")
		_, err := second.Do("Query delete from t where v = 'old'; insert into t (v) values ('b') returning id | until nothing")
		testkit.Must(t, err)
		testkit.Eventually(t, "the second waits", func() error {
			if pgtest.Exec(t, r.PrimaryNode(t).DSN, "select 1 from pg_locks where not granted") == nil {
				return errors.New("not yet")
			}
			return nil
		})
		r.KillPrimary(t)
		first.Exec(t, "commit")
		replies, err := second.Must("until ReadyForQuery")
		testkit.Must(t, err)
		want := []string{seen[1] + " a", replies.Of("DataRow")[0] + " b"}
		if got := admin.Exec(t, "select id, v from t order by id"); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func (c generating) finish(t *testing.T, client *pgtest.Client, seen []string) {
	for _, step := range append(slices.Clone(c.after), "Query commit") {
		replies, err := client.Do(step)
		testkit.Must(t, err)
		if replies.Failure() == notReplayed && c.refused != "" && strings.Contains(replies.String(), c.refused.Explain()) {
			return
		} else if replies.Failure() != "" {
			t.Fatalf("%s: want %s, got\n%s", step, cmp.Or(c.refused, replayed), replies)
		}
		seen = append(seen, replies.Of("DataRow")...)
	}
	if c.refused != "" {
		t.Fatalf("it has committed, but should get %s", c.refused)
	}
	if c.stored != "" {
		replies, err := client.Must(c.stored)
		if testkit.Must(t, err); !slices.Equal(replies.Of("DataRow"), seen) {
			t.Errorf("the client saw %q, and %q is stored", seen, replies.Of("DataRow"))
		}
	}
	if c.holds != "" && !slices.Equal(client.Exec(t, c.holds), []string{"t"}) {
		t.Errorf("not true: %s", c.holds)
	}
}
