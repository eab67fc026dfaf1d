package effects_test

import (
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// In each schema but public, seed() leaves what cannot be named.
const crowdedSchema = `create schema lodger; create schema side; create schema "Odd-name";
create type mood as enum ('calm'); create table orders (id int, m mood); create table plain (id int);
create function lodger.seed() returns bool language sql as 'select setseed(0) is null';
create function lodger.same(point, json) returns bool return lodger.seed();
create function lodger.same(mood, json) returns bool return lodger.seed();
create operator lodger.= (leftarg = point, rightarg = json, function = lodger.same);
create operator lodger.< (leftarg = mood, rightarg = json, function = lodger.same);
create operator lodger.+ (leftarg = point, rightarg = json, function = lodger.same);
create operator lodger.> (leftarg = int, rightarg = bigint, function = pg_terminate_backend);
create function lodger.now(int) returns bool return lodger.seed();
create function "Odd-name".abs(json) returns bool return lodger.seed();
create function lodger.id(plain) returns bool return lodger.seed();
create view lodger.orders as select lodger.seed();
create domain lodger.text as int check (lodger.seed());
create type lodger.own as enum ('x');
create function lodger.spell(lodger.own) returns text return lodger.seed()::text;
create function lodger.own(mood) returns lodger.own return case when lodger.seed() then 'x'::lodger.own end;
create cast (lodger.own as text) with function lodger.spell;
create cast (mood as lodger.own) with function lodger.own(mood) as implicit;
create table owned (o lodger.own);
create function side.same(int, json) returns bool return lodger.seed();
create function side.tame(int, json) returns bool return true;
create operator side.<> (leftarg = int, rightarg = json, function = side.same);
create operator side.= (leftarg = int, rightarg = json, function = side.tame, negator = operator(side.<>));
create view negated as select not 1 operator(side.=) '1'::json;
create view through as select lodger.now(1);
create function body() returns int language plpgsql as $$ begin if now() is null then return 1; end if; return 2; end $$;
create function strict() returns int language sql security definer set search_path = public as 'select body()';
create function led() returns int language sql set search_path = lodger, public as 'select body()';
create function follows() returns int language sql set search_path = "$user", public as 'select body()';
create function leads() returns int language plpgsql as $$ begin set local search_path = lodger; return 1; end $$;
create function names() returns bool language plpgsql as $$ begin execute 'select lodger.now(1)'; end $$;
create function computes(s text) returns bool language plpgsql as $$ begin execute format('select 1 from %I.orders', s); end $$;
create function lodgers() returns int language sql security definer as 'select body()'; alter function lodgers owner to lodger`

func TestOnlyWhatASessionCanFindCounts(t *testing.T) {
	// A text pins along the words "public", unless they stand ahead of it.
	const free = `select 1
		select now(), abs(1), 1 + 1, id::text, p.id from plain p where id > 0
		select * from orders where m < 'calm'
		insert into plain values (1) on conflict do nothing
		select body(), strict(), follows()
		pg_other_role public: select strict()
		create table fresh (id int); select 1
		set local search_path = public; select 1
		select set_config('search_path', $1, true)
		create index on plain (abs(id))`
	const pins = `lodger: select 1
		LODGER, public: select 1
		side: select 1
		"Odd-name": select abs(1)
		select 1 operator(lodger.=) 1
		select lodger.now(1)
		select "lodger" . now(1)
		select U&"lodger".now(1)
		select * from lodger.orders
		select 1::lodger.text
		select o::text from owned
		select * from through
		select * from negated
		select led()
		select leads()
		select names()
		select computes(lower('x'))
		select lodgers()
		set search_path = 'lodger'; select 1
		set role lodger; select 1
		select set_config('search_path', lower('x'), true); select 1
		select set_config('search_path', $1, true), body()
		execute p; select 1
		alter schema side rename to public; select 1
		pg_other_role public: select follows()
		select 1; select 'unclosed
		do $$ declare v lodger.text := 1; begin end $$
		create function f() returns int language sql set search_path = lodger as 'select 1'; select f()`
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, "drop role if exists lodger, clerk; create role lodger; create role clerk;"+crowdedSchema)
		var f follower
		f.read(t, conn, Changes{All: true})
		check := func(line string, wantPin bool) {
			words, text, has := strings.Cut(strings.TrimSpace(line), ": ")
			if !has {
				words, text = "public", words
			}
			q := f.analyzer.Along(words).Analyze([]byte(text), Lexing{})
			if flags := q.Statements[len(q.Statements)-1].Flags; wantPin && flags&Opaque == 0 || !wantPin && flags&(Opaque|Outside) != 0 {
				t.Errorf("along %s, %s gives %s", words, text, Describe(q, nil))
			}
		}
		for range 2 { // the second time from the cache
			for line := range strings.Lines(free) {
				check(line, false)
			}
			for line := range strings.Lines(pins) {
				check(line, true)
			}
		}
		if q := f.analyzer.Along("public").Analyze([]byte("select * from orders"), Lexing{}); q.Statements[0].Flags != 0 {
			t.Errorf("a read gives %s", Describe(q, nil))
		}

		clerk := LoggedIn(ParseOID(execute(t, conn, "select 'clerk'::regrole::oid")[0][0]))
		for _, c := range []struct {
			change string
			pins   bool
		}{
			{"select", false},
			{"grant usage on schema lodger to public", true},
			{"revoke usage on schema lodger from public; grant usage on schema lodger to lodger", false},
			{"grant lodger to clerk", true},
			{"revoke lodger from clerk; grant pg_read_all_data to clerk", true},
			{"revoke pg_read_all_data from clerk", false},
			{"alter role clerk superuser", true},
			{"alter role clerk nosuperuser", false},
		} {
			execute(t, conn, c.change)
			f.read(t, conn, Changes{All: true})
			check(clerk+" lodger: select 1", c.pins)
			check(clerk+" "+Anywhere+": select now()", c.pins)
			check(clerk+" public: select leads()", c.pins)
			check(clerk+" public: select 1", false)
			check(clerk+" public: select lodgers()", c.change != "select")
		}

		check("next: select abs(1)", false)
		execute(t, conn, `alter schema "Odd-name" rename to next`)
		f.read(t, conn, Changes{All: true})
		check("next: select abs(1)", true)

		execute(t, conn, `create function side.order(point, point) returns int return lodger.seed()::int;
			create operator class side.points default for type point using btree as function 1 side.order(point, point)`)
		f.read(t, conn, Changes{All: true})
		check("select 1", true) // an operator class is found by its type
	})
}
