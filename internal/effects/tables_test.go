package effects_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	. "holdfast/internal/effects"
	"holdfast/internal/testkit"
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
create view all_events as select * from events`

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
	insert into heap select last_value from jobs_id_seq, jobs -> any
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
	update heap set v = 1 where id in (select tries from jobs order by due offset 1) -> chance`

func TestWhichTablesAWriteRestsOn(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, tablesSchema)
		a := AnalyzerOf(t, load(t, conn))
		names := map[string]string{fmt.Sprint(SystemCatalogs): "catalogs"}
		for _, row := range execute(t, conn, "select oid, relname from pg_class") {
			names[string(row[0])] = string(row[1])
		}
		for line := range strings.Lines(restsOn) {
			text, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
			st := a.Analyze([]byte(text), Lexing{}).Statements[0]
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
