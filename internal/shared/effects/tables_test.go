package effects_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

const tablesSchema = dependencySchema + `;
create table counters (id int primary key, n int, at timestamptz, live bool);
create table orders (id int primary key, counter int, at timestamptz);
create function count_order() returns trigger language plpgsql as $$ begin
  new.at := now(); update counters set n = n + 1, at = now() where id = new.counter; insert into jobs (due) values (now()); return new; end $$;
create trigger t before insert on orders for each row execute function count_order();
create function bump_live(which int) returns void language sql as 'update counters set n = n + 1 where id = which and live';
create function bump_row(which int) returns void language sql as 'update counters c set n = n + 1 where id = which and c is not null';
create function take(which int) returns void language plpgsql as $$ declare had int; begin
  select n into had from counters where id = which for update; update counters set n = had - 1 where id = which; end $$;
create function take_some(which int) returns void language plpgsql as $$ begin perform from counters where id > which for update; end $$;
create table members (org int, who name);
create table notes (id int primary key, org int, v int); alter table notes enable row level security;
create policy member on notes using (org in (select org from members where who = current_user));
create table events (id int primary key) partition by range (id); create table early partition of events for values from (0) to (9);
create view all_events as select * from events;
create function peek(which int) returns void language plpgsql as $$ declare had int; begin
  select n into had from counters where id = which for key share; insert into heap values (had); end $$;
create function mark() returns bool language sql as 'insert into heap values (0) returning true';
create function kept(int, int) returns bool language sql as 'insert into heap values ($1) returning true';
create operator ### (leftarg = int, rightarg = int, function = kept);
create function coin() returns bool return random() < 0.5;
create function tried() returns bool return pg_try_advisory_xact_lock(1);
create function expire(t timestamptz default now()) returns int language sql as 'delete from jobs where due < t; select 1';
create view some_jobs as select * from jobs where random() < 0.5;
create materialized view overdue as select * from jobs where due < now();
create table sized (n int8 default pg_relation_size('jobs'));
create function veto() returns trigger language plpgsql as $$ begin insert into heap values (old.id); return null; end $$;
create function pass_new() returns trigger language plpgsql as $$ begin insert into heap values (old.id); return new; end $$;
create function blank() returns trigger language plpgsql as $$ begin insert into heap values (old.id); new = null; return new; end $$;
create table daily (day date primary key default current_date, n int, m int, at timestamptz default now(),
  constraint once unique (n) include (at), constraint "At once" unique (m, at));
create table soft (id int primary key, v int); create trigger t before update or delete on soft for each row execute function veto();
create table audited (like soft including all); create trigger t after update or delete on audited for each row execute function veto();
create table sloppy (like soft including all); create trigger t before update or delete on sloppy for each row execute function pass_new();
create table blanked (like soft including all); create trigger t before update on blanked for each row execute function blank();
create table split (id int, v int) partition by list (id); create table half partition of split default;
create trigger t before delete on half for each row execute function veto()`

// Each statement is followed by what it rests on: its own rows, chance, any commit, or some tables. A + stands for only a new key, and a - for only a freed one.
const restsOn = `insert into heap select id, 1 from jobs -> jobs
	update jobs set tries = (select count(*) from heap where v = $1) where id = $2 -> heap
	update jobs set tries = (select max(v) from heap) where id = 1 and exists (select from pairs) -> heap
	insert into heap select id from all_events -> all_events early events
	insert into heap select id from elder -> elder younger
	insert into priced default values -> heap
	insert into heap values (newest()) -> jobs
	delete from heap where book(v) -> heap
	merge into jobs using heap on jobs.id = heap.id when matched then delete -> heap jobs
	with jobs as (select 1 id) merge into jobs using heap on true when matched then delete -> heap jobs
	declare c cursor for select * from all_events -> all_events early events
	insert into heap values (length(lo_get(1))) -> any
	insert into heap select last_value from jobs_id_seq, jobs -> chance
	insert into heap select 1 from pg_tables, jobs -> any
	insert into heap select 1 from information_schema.tables, jobs -> any
	insert into heap select 1 from pg_statistic, jobs -> any
	insert into heap select 1 from missing, jobs -> any
	select pay(id) from jobs -> any
	select computed(state::name) from jobs -> any
	create table copied as select * from jobs -> any
	insert into heap select 1 from pg_class -> catalogs
	insert into granted default values -> catalogs
	insert into heap values (currval(pg_get_serial_sequence('jobs', 'id'))) -> catalogs
	insert into orders values (1, 1) -> counters+
	insert into counted (tries) values (1) -> heap
	select retry(1) -> jobs+
	select bump_live(1) -> counters
	select bump_row(1) -> counters
	select take(1) -> counters+
	select take_some(1) -> counters
	with c as (update counters set n = 1 where id = 1) insert into heap values (1) -> counters+
	with c as (update counters set n = 1 where id = 1 and n > 0) insert into heap values (1) -> counters
	with counters as (select 1), c as (delete from counters where id = 1) select 1 -> counters+
	insert into parts values (1), (2) on conflict do nothing -> parts-
	select ensure(1) -> parts-
	insert into parts select j.id, c.n from (select $1 as id, $2 as c, now() as at) j join counters c on j.c = c.id on conflict do nothing -> counters
	insert into parts select id, n from counters where id = $1 on conflict do nothing -> counters
	insert into parts select j.id, c.n from (select $1 as id) j join counters c on j.id = c.n on conflict do nothing -> counters parts-
	insert into parts select j.id, c.n from (select $1 as id) j right join counters c on j.id = c.id on conflict do nothing -> counters parts-
	insert into parts select a.id, b.n from counters a join counters b on a.id = b.id on conflict do nothing -> counters parts-
	with r as (select unnest($1::int[]) id) insert into jobs (id, due) select id, now() from r on conflict (id) do update set state = jobs.state returning id -> own
	with v (id) as (values (1)) update jobs set tries = tries + 1 from v where jobs.id = v.id -> own
	with jobs as (select id from jobs) insert into heap select id from jobs -> jobs
	with i as (insert into jobs (due) values (now()) returning id) insert into heap select id from i -> own
	with c as (update counters set n = n + 1, at = now() where n > 0 returning *) insert into heap select id, abs(n) from c -> own
	with c as (update counters set n = n + 1, at = now() where n > 0 returning *) select * from c -> own
	with c as (update counters set n = n + 1 where n > 0 returning *) insert into heap select max(n) from c -> counters
	with c as (update counters set n = n + 1 where n > 0 returning *) insert into heap select n from c where n > 5 -> counters
	with c as (update counters set n = n + 1 where n > 0 returning *) insert into heap select distinct n from c -> counters
	with c as (update counters set n = n + 1 where n > 0 returning *) insert into priced (id) select id from c -> counters heap
	with j as (update jobs set tries = tries + 1 where id = (select id from jobs limit 1 for update skip locked) returning *) select id, state from j -> own
	with j as (update jobs set tries = tries + 1 where id = (select id from jobs limit 1 for update skip locked) returning *) select state from j -> chance
	with j as (delete from jobs where id = (select id from jobs limit 1 for update skip locked) returning id) insert into heap select id from j -> chance
	with j as (select id from jobs where due < now() limit 5 for update skip locked) update jobs set tries = jobs.tries + tries from j where jobs.id = j.id returning jobs.id -> own
	with j as (select id, v from heap limit 5) update jobs set tries = v from j where jobs.id = j.id returning jobs.id -> chance
	insert into jobs (state, due) select lower($1), now() where not exists (select from jobs where state = $1) returning id -> own
	insert into jobs (tries) select count(*) where not exists (select from jobs) -> jobs
	insert into jobs (tries) select (select max(v) from heap) where not exists (select from pairs) -> heap pairs
	insert into jobs (tries) select 1 where exists (select from pairs for share) -> pairs
	insert into orders select 1, 1 where not exists (select from pairs) -> counters+ pairs
	insert into notes values (1, 1) -> own
	update notes set v = 1 where id = 1 -> own
	delete from notes where v = 1 returning id -> own
	update notes set v = 1 where v = 2 -> members
	update notes set v = (select count(*) from notes) where id = 1 -> members notes
	with n as (delete from notes where id = 1) select 1 -> members notes
	insert into heap select id from jobs order by due, id limit 1 -> jobs
	insert into heap select tries from jobs where id = $1 limit 1 -> jobs
	insert into heap select id from jobs order by due limit 1 -> chance
	insert into heap select tries as id from jobs order by id limit 1 -> chance
	update heap set v = 1 where exists (select from jobs limit 1) -> jobs
	update heap set v = 1 where id in (select distinct abs(tries) as n from jobs, pairs order by n desc offset 1) -> jobs pairs
	update heap set v = 1 where id in (select tries from jobs order by due offset 1) -> chance
	with s as (select sum(v) as tries from heap) update jobs set tries = (select tries from s) where id = 1 -> heap
	with s as (table heap) update jobs set tries = (select count(*) from s) where id = 1 -> heap
	with s as (table heap) update jobs set state = exists (select from s)::text where id = 1 -> heap
	with s as (select v as tries from heap) update jobs set tries = (select jobs.tries from s jobs) where id = 1 -> heap
	with k as (select (random() * 9)::int k), u as (update jobs set tries = 1 from k where id = k returning 1) select * from u -> chance
	select peek(1) -> counters
	select add(n) from counters where id = 1 for key share -> counters
	select add(n) from counters where id = 1 for share -> own
	select add(n) from counters where id = 1 for no key update -> own
	select add(v) from counters c, parts p where c.id = 1 and p.id = 1 for update of c -> counters parts
	select id from counters order by book((select max(v) from pairs)) for update -> counters pairs
	select n from counters where id = 1 for key share -> own
	select from counters where live for key share -> counters
	delete from jobs where id = 1 and exists (select from pairs where mark()) -> jobs pairs
	delete from jobs where book(tries) returning id -> jobs
	delete from jobs where tries ### 1 -> jobs
	insert into heap values (pg_sequence_last_value('jobs_id_seq')) -> chance
	insert into heap values (pg_relation_size('jobs')) -> chance
	insert into heap values (('jobs'::regclass).pg_table_size) -> chance
	insert into heap values (pg_stat_get_live_tuples(1)) -> chance
	insert into heap values (pg_relation_filenode(1)::int) -> chance
	insert into sized default values -> chance
	insert into heap select last_value from pg_sequences -> chance
	insert into heap select 1 from pg_stat_user_tables -> chance
	insert into heap values (pg_backend_pid(), txid_current()) -> own
	insert into heap values ((pg_sequence_parameters(1)).increment) -> catalogs
	insert into heap select level from pg_partition_tree('events') -> catalogs
	insert into heap values (length(pg_describe_object(1, 1, 1))) -> catalogs
	delete from heap where coin() -> chance
	insert into heap values (tried()::int) -> chance
	select book(pg_try_advisory_xact_lock(1)::int) -> chance
	select expire() -> chance
	insert into heap values (expire(now())) -> chance
	delete from some_jobs -> chance
	refresh materialized view overdue -> chance
	insert into heap select g from generate_series(1, 9) g where random() < 0.5 -> chance
	insert into parts values (generate_series(1, 2)) on conflict do nothing -> parts-
	insert into counters values (1) on conflict (id) do update set n = 1 where counters.at < now() -> own
	insert into counters values (1), (2) on conflict (id) do update set n = 1 where counters.at < now() -> chance
	insert into daily values (current_date, 1) on conflict (day) do update set n = 2 -> chance
	insert into daily (n, m, day) values ($1, $2, now()::date) on conflict (day) do update set n = 2 -> chance
	insert into daily (n) values (1) on conflict (day) do update set n = 2 -> chance
	insert into daily (day) values (today()) on conflict on constraint daily_pkey do update set n = 2 -> chance
	insert into daily (day, n) values ($1, random()) on conflict on constraint other do update set m = 2 -> chance
	insert into daily (day) select d from (values (now())) v (d) on conflict (day) do update set n = 2 -> chance
	insert into daily values (current_date, 1) on conflict (day) do update set n = 2 returning day -> own
	insert into daily (n, m, day, at) values ($1, $2, $3, now()) on conflict (day) do update set at = now() -> own
	insert into daily (day, at) select d, now() from unnest($1::date[]) d on conflict (day) do update set n = 2 -> own
	insert into daily values (current_date) on conflict do nothing -> own
	insert into daily (n) values (1) on conflict on constraint once do update set m = 2, at = now() -> own
	insert into daily (day, m) values ($1, 1) on conflict on constraint "At once" do update set n = 2 -> chance
	update jobs set state = case when due < now() then 'late' else state end where id = 1 -> chance
	update counters set live = at > now() where id = 1 -> chance
	update counters set live = now() between at and $1 where id = 1 -> chance
	update jobs set due = case when tries > 1 then now() end where id = 1 returning due < now() -> own
	insert into heap select count(*) filter (where due < now()) from jobs -> chance
	delete from jobs where id in (select id from (select id, row_number() over (partition by state) n from jobs) j where n > 1) -> chance
	delete from jobs where id in (select id from (select id, row_number() over (partition by state order by id) n from jobs) j where n > 1) -> jobs
	delete from jobs where id in (select id from (select id, rank() over (order by tries) n from jobs) j where n > 1) -> jobs
	delete from jobs where id in (select id from (select id, sum(tries) over w n from jobs window w as (rows 1 preceding)) j where n > 1) -> chance
	delete from jobs where id = (select (array_agg(id))[1] from jobs) -> chance
	delete from jobs where id = (array(select id from jobs))[1] -> chance
	delete from heap where id = any(array(select id from jobs)) -> jobs
	delete from heap where id = any((select array_agg(id order by id) from jobs)::int[]) -> jobs
	update jobs set state = (select string_agg(v::text, ',') from heap) where id = 1 -> chance
	update heap set v = length((select string_agg(state, ',' order by id) from jobs)) -> jobs
	with n as (delete from notes where id = 1 returning *) select json_agg(n), array(select id from n) from n -> members notes
	with o as (insert into daily default values returning *) delete from jobs where due in (select at from o) -> chance
	with j as (insert into jobs default values returning id) delete from heap where v in (select id from j) -> chance
	with j as (insert into jobs default values returning *), k as (select max(id) m from j) delete from heap using k where v = m -> chance
	with j as (insert into jobs default values returning *) update jobs set state = j.state from j where jobs.id = j.tries -> own
	delete from soft where v = 1 -> soft
	update soft set v = 2 where v = 1 returning id -> soft
	delete from soft where id = 1 -> soft+
	delete from audited where v = 1 -> own
	update sloppy set v = 2 where v = 1 -> own
	delete from sloppy where v = 1 -> sloppy
	update blanked set v = 2 where v = 1 -> blanked
	update split set id = 2 where v = 1 -> half split`

// The same, once an Execute with a row limit has left the statement suspended.
const restsOnIfCut = `delete from jobs where state = $1 returning id -> jobs
	update jobs set tries = 1 where id = any($1) returning * -> jobs+
	update jobs set tries = 1 where id = $1 returning * -> own
	insert into jobs (state) values ($1), ($2) returning id -> own
	with gone as (delete from heap where v = 1 returning *) select * from gone -> heap
	update jobs set tries = 1 where id = (select id from jobs where due < now() order by due limit 1 for update skip locked) returning id -> own
	update jobs set tries = 1 where id in (select id from jobs limit 5 for update skip locked) returning id -> chance
	update jobs j set tries = 1 where id = (select max(id) from jobs where state = j.state) returning id -> jobs
	delete from notes where v = 1 returning id -> members notes
	select tries from jobs where state = $1 for update -> own
	select add(tries) from jobs where state = $1 for update -> jobs`

func TestWhichTablesAWriteRestsOn(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, tablesSchema)
		a := AnalyzerOf(t, load(t, conn))
		names := map[string]string{fmt.Sprint(SystemCatalogs): "catalogs"}
		for _, row := range execute(t, conn, "select oid, relname from pg_class") {
			names[string(row[0])] = string(row[1])
		}
		cut := false
		for line := range strings.Lines(restsOn + "\n" + restsOnIfCut) {
			text, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
			st := a.Analyze([]byte(text), Lexing{}).Statements[0]
			if cut = cut || strings.HasPrefix(restsOnIfCut, line); cut && st.IfCut != nil {
				st.Dependency, st.RestsOn = st.IfCut.Dependency, st.IfCut.RestsOn
			}
			got := []string{[...]string{OnOwnRows: "own", OnOtherRows: "any", OnChance: "chance"}[st.Dependency]}
			if st.Dependency == OnOtherRows && st.RestsOn != nil {
				got = nil
				for _, table := range st.RestsOn {
					got = append(got, names[fmt.Sprint(table.OID)]+map[RowChanges]string{NewKey: "+", FreedKey: "-"}[table.Changes])
				}
			}
			if slices.Sort(got); strings.Join(got, " ") != want {
				t.Errorf("%s rests on %v, want %s", text, got, want)
			}
		}
	})
}

// Each of these writes is followed by whether it may choose its rows by a time or an id of jobs that a replay makes anew.
const ranking = `delete from orders where at in (select due from jobs) -> true
	delete from heap where v < all (select id from jobs) -> true
	delete from heap where v = (select max(id) from jobs) -> true
	delete from heap where v in (select extract(second from due) from jobs) -> true
	delete from heap where id in (select j.tries from jobs j join (select 1 due) k using (due)) -> true
	delete from heap where id in (select tries from jobs natural join pairs) -> true
	delete from heap where v in (select b from jobs j (a, b)) -> true
	delete from heap where v in (select n + 1 from (select id as n from jobs) j) -> true
	delete from heap where v in (select length(j::text) from jobs j) -> true
	delete from heap where v in (select length(w::text) from (select null::date w union select due from jobs) j) -> true
	delete from heap where v in (select tries from jobs order by due, id limit 1) -> true
	with j (a) as (select * from jobs) delete from heap using j where v > a -> true
	insert into counters (id) select id from jobs on conflict (id) do update set n = 0 -> true
	delete from heap where v in (select id from jobs where due is null and state = $1) -> false
	delete from heap using (select * from jobs) j where j.id = heap.id and j.due = $1 -> false
	delete from heap where exists (select * from jobs where tries > v and jobs.id = any($1)) -> false
	delete from heap where v = (select id from jobs order by id desc limit 1) -> false
	update counters set at = (select max(due) from jobs where tries = $1), n = (select count(*) from jobs) where id = $1 -> false
	insert into orders select id, tries, due + '1 day' from jobs order by due -> false`

func TestWhichWritesChooseByFreshValues(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, tablesSchema)
	a := AnalyzerOf(t, load(t, conn))
	for line := range strings.Lines(ranking) {
		text, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		if got := a.Analyze([]byte(text), Lexing{}).Statements[0].Fresh&RanksFresh != 0; fmt.Sprint(got) != want {
			t.Errorf("%s: got %t", text, got)
		}
	}
}

func TestAQueryMixesItsClocksOnlyIfOneChoosesRows(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, tablesSchema)
	a := AnalyzerOf(t, load(t, conn))
	for text, whole := range map[string]bool{
		"update counters set at = now() where id = 1":                  false,
		"update counters set at = now() where n > 0":                   false,
		"update counters set n = 1 where at < now() returning id":      true,
		"update counters set live = at < now() where id = 1":           true,
		"insert into heap select id from counters where at <= now()":   true,
		"delete from counters where at < current_timestamp and id = 1": true,
	} {
		if got := a.Analyze([]byte("insert into counters (id, at) values (1, statement_timestamp()); "+text), Lexing{}).Statements; (len(got) == 1) != whole {
			t.Errorf("%s: it is %d statements", text, len(got))
		}
	}
}

// Any statement with an operator has a stand-in among its names, which is a catalog's name too.
func TestAnOperatorIsNoTableOfAReplay(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, "create table orders (id int)")
	a := AnalyzerOf(t, load(t, conn))
	if got := a.TablesOf(a.Analyze([]byte("update orders set id = id + 1 where id = '1'::int"), Lexing{})); got.All || !slices.Equal(got.Names, []string{"orders"}) {
		t.Errorf("its tables are %v", got)
	}
}
