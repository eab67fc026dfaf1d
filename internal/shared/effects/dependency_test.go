package effects_test

import (
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

const dependencySchema = `
create table jobs (id serial primary key, state text, tries int, due timestamptz default now());
create table pairs (a int, b int, v int, primary key (a, b) include (v));
create table heap (id int, v int);
create table parts (id int primary key references jobs on delete cascade, v int);
create table elder (id int primary key, v int); create table younger () inherits (elder);
create table stamped (like jobs including all); create table counted (like jobs including all); create table priced (like jobs including all);
create function stamp() returns trigger language plpgsql as $$ begin new.due := now(); insert into heap values (new.id); return new; end $$;
create function tally() returns trigger language plpgsql as $$ begin update heap set v = v + 1 where id = new.tries; return new; end $$;
create function price() returns trigger language plpgsql as $$ begin select max(v) into new.tries from heap; return new; end $$;
create trigger t before update on stamped for each row execute function stamp();
create trigger t before insert on counted for each row execute function tally();
create trigger t before insert on priced for each row execute function price();
create function add(int) returns void language sql as 'insert into heap values ($1)';
create function purge() returns void language plpgsql as $$ declare t timestamptz := now(); begin delete from jobs where due < t; end $$;
create function newest() returns int language sql stable return (select max(id) from jobs);
create function today() returns date language sql stable as 'select current_date';
create function enter() returns void language plpgsql as $$ begin perform set_config('app.tenant', max(state), true) from jobs; end $$;
create function stamp_now() returns timestamptz language sql stable return now();
create function retry(int) returns void language sql as 'update jobs set tries = 1 where id = $1';
create function ensure(int) returns void language sql as 'insert into parts values ($1) on conflict do nothing';
create function pay(int) returns void language plpgsql as $$ begin insert into parts values ($1); exception when unique_violation then null; end $$;
create function nightly() returns void language plpgsql as $$ begin if pg_try_advisory_xact_lock(1) then insert into heap values (1); end if; end $$;
create function hourly() returns void language plpgsql as $$ begin lock heap nowait; insert into heap values (1); exception when others then null; end $$;
create function report(c refcursor) returns void language plpgsql as $$ begin open c for select * from jobs; end $$;
create function constant() returns void language plpgsql as $$ begin execute 'insert into heap ' || 'values ($1)' using 1; end $$;
create function computed(t name) returns void language plpgsql as $$ begin execute format('insert into heap values (%L)', t); end $$;
create function book(int) returns bool language sql as 'insert into heap values ($1) returning true';
create table granted (ok bool default has_table_privilege('jobs', 'select'));
create domain latest int default newest();
create view first_job as select * from jobs limit 1;
create view late as select * from jobs where due < now();
create table tenants (like jobs including all); alter table tenants enable row level security;
create policy own on tenants using (state = current_setting('app.tenant'))`

var dependencies = map[Dependency]string{
	OnOwnRows: `select * from jobs limit 1
		insert into jobs (state, due) values ('new', now()), ($1, default) returning id
		insert into jobs (id) values (1), (2) on conflict (id) do update set tries = jobs.tries + 1, due = now()
		insert into heap select * from unnest($1::int[], $2::int[])
		insert into heap select p0, p1 from (values (1, 2), (3, 4)) v (p0, p1) order by 1
		update jobs set tries = tries + 1, due = now() where id = $1
		update jobs set state = 'taken' where lower(state) = 'new' and tries in (1, 2)
		update heap set v = 1
		delete from jobs where id = any($1)
		update stamped set state = 'x' where state = 'y'
		update tenants set due = now() where id = 1
		update jobs j set state = 'x' where j.id = $1::int and due < now() and exists (select from heap)
		update pairs set v = 1 where a = 1 and b = 2 and random() < 0.5
		update jobs set tries = tries + 1 where id = (select id from jobs limit 1 for update skip locked) returning id
		with j as (select id from jobs limit 1 for update skip locked) update jobs set state = 'x' from j where jobs.id = j.id returning jobs.*
		delete from heap where ctid = (select ctid from heap limit 1) returning *
		select 1 from heap where v = 1 for update
		select state from jobs where id = 1 limit 1 for update
		select id, state from jobs order by due limit 1 for update skip locked
		select j.id, p.id from jobs j join parts p using (id) for update of j
		select add(1), nextval('jobs_id_seq'), pg_advisory_xact_lock(1)
		prepare p as delete from jobs where id = $1
		copy heap from stdin
		select constant()
		lock jobs
		lock jobs nowait
		select pg_try_advisory_xact_lock(1)
		insert into parts values (1) on conflict do nothing
		insert into parts select $1, 2 on conflict do nothing
		insert into jobs (state, due) select state, due + '1s' from (select $1 as state, now() as due) j on conflict do nothing
		update jobs set id = 2 where id = 1 and exists (select from heap)
		declare c cursor for select generate_series(1, 3)
		select set_config('app.tenant', $1, true)
		truncate heap
		create index on heap using hash (v)
		create table fresh (id int primary key, v text collate "C") using heap
		alter table jobs replica identity full
		alter function add(int) owner to current_user
		grant select on jobs to public
		alter default privileges grant select on tables to public
		comment on column jobs.id is ''
		create publication p for table jobs
		drop table heap
		alter table jobs add column more int`,
	OnOtherRows: `update jobs set state = 'x' where id = (select min(id) from jobs)
		update jobs set state = 'x' where id in (select id from heap) returning state
		update jobs set tries = (select max(v) from heap) where id = 1
		update jobs set tries = v from heap where jobs.id = 1 returning jobs.id
		update jobs set tries = newest() where id = 1
		update pairs set v = 1 where a = 1 and exists (select from heap)
		update elder set v = 1 where id = 1 and exists (select from heap)
		update jobs set state = 'x' where id = 1 or exists (select from heap)
		delete from jobs using heap where heap.id = 1 returning heap.*
		insert into heap select id, 1 from jobs where due is not null
		insert into jobs (tries, due) select v, now() from heap
		insert into heap values (newest())
		insert into jobs (state) values (has_table_privilege('jobs', 'select')::text)
		insert into jobs (state) values (obj_description('jobs'::regclass, 'pg_class'))
		update jobs set state = pg_get_serial_sequence('jobs', 'id') where id = 1
		insert into jobs (id) values (1) on conflict (id) do update set tries = (select max(v) from heap)
		with gone as (delete from heap where v = 1) select 1
		with copied as (insert into heap select id from jobs) delete from jobs where id = 1
		merge into jobs using heap on jobs.id = heap.id when matched then delete
		insert into counted (tries) values (1)
		insert into priced default values
		insert into granted default values
		do 'begin update jobs set tries = 1 where id = 1; end'
		select count(*) from (select from jobs for update) locked
		select 1 from jobs join heap using (id) for update of jobs
		select pg_advisory_xact_lock(id) from jobs
		create table copied as select * from jobs
		select enter()
		select computed('1')
		delete from jobs where id = 1 and book((select max(v) from heap))
		delete from jobs where id = 1 and set_config('app.tenant', (select max(state) from jobs), true) is not null
		alter table heap add seen latest
		drop table if exists heap
		drop index i
		alter index i set (fillfactor = 50)
		alter table i rename to j
		alter table jobs rename column tries to runs
		alter table jobs owner to current_user
		alter table heap set (fillfactor = 50)
		alter table heap cluster on i
		alter table heap replica identity using index i
		alter table heap add primary key using index i
		alter table heap add exclude (v ops with =)
		alter table heap set access method columnar
		create index on heap (v ops)
		create index on heap using bloom (v)
		create table fresh (v int) partition by range (v ops)
		create type span as range (subtype = int, subtype_opclass = ops)
		alter operator family f using btree drop operator 1 (int, int)
		drop operator === (int, int)
		alter conversion c set schema public
		alter statistics s set statistics 10
		create text search configuration c (parser = p)
		create server s foreign data wrapper w
		create user mapping for public server s
		grant usage on foreign server s to public
		alter publication p add table jobs
		alter publication p owner to current_user
		alter event trigger e disable
		alter extension e add table heap
		comment on database d is ''
		alter database d set work_mem = 100
		grant clerk to keeper
		reindex index i
		do 'begin drop index i; end'
		create table if not exists fresh ()
		alter table jobs drop column if exists tries
		grant select on all tables in schema public to public
		select set_config('app.tenant', state, true) is null from jobs
		select ensure(1)
		select pay(1)
		with x as (insert into parts values (1) on conflict do nothing) insert into heap values (1)
		insert into parts values (1), (2) on conflict do nothing
		insert into parts select unnest($1::int[]) on conflict do nothing
		insert into parts select n from (select generate_series(1, 2) as n) j on conflict do nothing
		insert into jobs (tries, due) select v, j.due from (select $1 as id, now() as due) j join parts p on j.id = p.id on conflict do nothing
		insert into jobs (tries, due) select v, at from (select v, now() as at from heap) j
		insert into parts values (1), (2), (3), (4), (5), (6), (7), (8), (9) on conflict do nothing
		update jobs set id = 99 where id = (select min(id) from jobs) returning id
		update heap set id = 99 where id = (select min(id) from heap) returning *
		insert into heap values (length(lo_get(1)))
		declare c cursor for select * from jobs limit 5
		select report('c')
		select retry(1)
		delete from jobs where id = newest()
		insert into missing values (1)`,
	OnChance: `update jobs set state = 'x' where id = (select id from jobs order by due limit 1)
		update jobs set state = 'x' where id in (select id from jobs for update skip locked) returning state
		update heap set v = 1 where id = (select id from heap limit 1) returning id
		with j as (select id from jobs fetch first row only) delete from jobs using j where jobs.id = j.id returning j.id
		delete from jobs where due < now()
		delete from jobs where due < 'now'
		delete from jobs where due::date = today()
		delete from heap where random() < 0.5
		delete from heap where current of c
		delete from late
		insert into heap select id from (select now() as at) j join jobs on due < j.at
		insert into heap select id from (select now() as at) j, jobs where due < at
		insert into heap select id from (select now() as due) j join jobs using (due)
		insert into heap select id from (select now() as due) j natural join jobs
		insert into heap select id from (select now() as at) j (t), jobs where due < t
		insert into heap select id from (select now() as at) j, jobs where state < j::text
		insert into heap select id from (select now() as at) j, jobs where state < j.concat
		insert into heap select id from (select now() as at) j, lateral (select id from jobs where due < at) l
		insert into heap select (select count(*) from jobs where due < at) from (select now() as at) j
		insert into heap select case when at > due then 1 end from (select now() as at) j, jobs
		insert into heap select v from (select case when now() > due then 1 end as v from jobs) j
		insert into heap select id from (select id, random() as r from jobs order by 2 limit 1) j
		insert into heap select id from (select generate_series(due, now(), '1 day') as d, id from jobs) j
		insert into parts select n from (select (random() * v)::int as n from heap) j on conflict do nothing
		delete from jobs where due < stamp_now()
		insert into heap select id from jobs where due > current_date
		insert into heap select id from first_job
		insert into heap select id from jobs tablesample bernoulli (1)
		insert into heap select distinct on (tries) id from jobs
		select 1 from jobs limit 1 for update
		select state from jobs for update skip locked
		select add(id) from jobs limit 1
		select purge()
		delete from heap where id = nextval('jobs_id_seq')
		select nightly()
		select hourly()
		with x as (insert into heap select 1 where pg_try_advisory_xact_lock(2)) select 1
		prepare p as delete from jobs where due < now()`,
}

func TestDependencies(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, dependencySchema)
		a := AnalyzerOf(t, load(t, conn))
		for want, texts := range dependencies {
			for text := range strings.Lines(texts) {
				if st := a.Analyze([]byte(text), Lexing{}).Statements[0]; st.Dependency != want || st.Flags&Unparsed != 0 {
					t.Errorf("%s has dependency %d, want %d", strings.TrimSpace(text), st.Dependency, want)
				}
			}
		}
	})
}

func TestWhatAnInsertIntoANewTableRestsOn(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, dependencySchema)
	a := AnalyzerOf(t, load(t, conn))
	for text, want := range map[string]bool{
		"create table t (id serial primary key, job int references jobs, at timestamptz default now(), v varchar(9) check (v <> ''))": true,
		"create index on t (lower(v))": true, "alter table t add more numeric(9, 2)": true,
		"create table t (id int default newest())": false, "create table t (id latest)": false, "create table t (id unheard_of)": false,
		"create table t (like priced including all)": false, "create table t () inherits (elder)": false,
		"create table t (id int default nextval('jobs_id_seq'))": false, "alter table t enable row level security": false,
		"create trigger t before insert on t for each row execute function price()": false,
		"insert into t values (1, now())":                                           true, "copy t from stdin": true, "insert into t values (newest())": false,
		"create table t of jobs": false, "create table t (b bytea default lo_get(1))": false,
		"insert into t table t": false, "insert into t values (nextval($1))": false, "insert into priced default values": false,
	} {
		if st := a.Analyze([]byte(text), Lexing{}).Statements[0]; (st.Inert || st.Into != "") != want {
			t.Errorf("%s: Inert is %v, and Into %q", text, st.Inert, st.Into)
		}
	}
}

func TestADomainsNewDefaultIsAChange(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, "create domain priced int default 1; create table t (v priced)")
	before := AnalyzerOf(t, load(t, conn))
	q := before.Analyze([]byte("insert into t default values"), Lexing{})
	execute(t, conn, "alter domain priced set default 2")
	after, err := before.Update(load(t, conn))
	if testkit.Must(t, err); !after.ChangedSince(q, before.Version()) {
		t.Error("the domain counts as unchanged")
	}
}

// A replay goes by that to know whether it would run other code.
func TestAStoredBodyThatGivesAnotherValueIsAChange(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, "create function rate() returns int return 1")
	before := AnalyzerOf(t, load(t, conn))
	q := before.Analyze([]byte("select rate()"), Lexing{})
	execute(t, conn, "create or replace function rate() returns int return 2")
	after, err := before.Update(load(t, conn))
	if testkit.Must(t, err); !after.ChangedSince(q, before.Version()) {
		t.Error("the function counts as unchanged")
	}
}
