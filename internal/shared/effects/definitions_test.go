package effects_test

import (
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

const redefinedSchema = `create role clerk; create role keeper; create schema front; create schema other;
create type mood as enum ('sad'); create domain ref as regclass; create type other.pair as (a int, b int);
create table plain (id serial primary key, at timestamptz default now(), v text); create table other.plain (id serial); create table unrelated (id int primary key);
create table moods (m mood); create table refs (r ref[]); create table pairs (p other.pair); create table named (n text default to_regclass('late')::text);
create table twice (id int); create table front.twice (id int);
create table secured (id int); alter table secured enable row level security; create policy p on secured to keeper using (true);
create function rate() returns int language sql return 1;
create function look() returns trigger language plpgsql as $$ declare r regclass := new.v; begin return new; end $$;
create table looked (v text); create trigger t before insert on looked for each row execute function look()`

// These are affected by any change at all.
var lookingUp = []string{
	"insert into refs values ($1)", "insert into named default values", "insert into looked values ('x')", "insert into plain (v) values ($1::regtype)",
	"insert into plain (id) values (nextval($1))", "insert into plain (v) values (current_schema)", "insert into plain (v) values (enum_last(null::mood))",
	"insert into plain (v) values (pg_catalog.pg_has_role('clerk', 'member'))", "insert into plain (v) values (('x'::text).to_regclass)",
	"insert into plain default values on conflict on constraint plain_pkey do nothing", "drop table plain cascade", "create table fresh (id int default nextval('s'))", "update missing set v = 1",
	"create table fresh (r regclass default 'plain')", "create table fresh (r ref)", "alter table refs add check (r <> '{plain}')",
}

func TestWhichStatementsAChangeOfTheSchemaAffects(t *testing.T) {
	const (
		plain, qualified, locked = "insert into plain (v) values (lower($1))", "insert into other.plain default values", "lock plain"
		moods, pairs, twice      = "insert into moods values ($1)", "insert into pairs values ($1)", "delete from twice"
		secured, rated, cast     = "delete from secured", "select pg_notify('a', rate()::text)", "select pg_notify('a', 'sad'::mood::text)"
		altered                  = "alter table plain alter v drop default"
		made                     = "create table fresh (id serial primary key, m mood, at date default now())"
	)
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn := connect(t, testkit.StartPostgres(t, version).DSN) // since it changes roles
		execute(t, conn, redefinedSchema)
		var f follower
		f.read(t, conn, Changes{All: true})
		all := []string{plain, qualified, locked, moods, pairs, twice, secured, rated, cast, made, altered}
		for _, change := range [][]string{
			{"create table another (id serial primary key)"}, {"alter table unrelated add v text"}, {"create index on unrelated (v)"}, {"reindex table concurrently unrelated"},
			{"drop table another"}, {"create role visitor"}, {"drop role visitor"}, {"create type color as enum ('red')"}, {"alter type mood add value 'glad'"},
			{"create function another() returns int return 1"}, {"alter default privileges grant select on tables to clerk", made, altered},
			{"create schema tenant; grant usage on schema tenant to clerk; create table tenant.plain (id serial); create type tenant.mood as enum ()"},
			{"drop schema tenant cascade"},
			{"alter table other.plain add v text", qualified},
			{"alter type other.pair rename attribute a to c", pairs},
			{"create or replace function rate() returns int language sql return 2", rated},
			{"grant usage on schema front to clerk", twice, plain, qualified, locked, made, altered},
			{"grant keeper to clerk", twice, plain, qualified, locked, secured, made, altered},
			{"alter role clerk bypassrls", twice, plain, qualified, locked, secured, made, altered},
			{"create table front.plain (id int)", plain, qualified, locked, altered},
			{"create type front.mood as enum ()", moods, cast, made},
			append([]string{"alter type mood rename value 'sad' to 'blue'"}, all...),
			append([]string{`create collation front.c from "C"`}, all...),
			append([]string{"alter schema other rename to former"}, all...),
			append([]string{"create cast (mood as int) with inout"}, all...),
		} {
			earlier := f.analyzer
			execute(t, conn, change[0])
			f.read(t, conn, Changes{All: true})
			want := map[string]bool{}
			for _, text := range append(change[1:], lookingUp...) {
				want[text] = true
			}
			for _, text := range append(all, lookingUp...) {
				mayName := func(schema string) bool {
					return schema == "public" || schema == "front" || strings.Contains(text, schema)
				}
				q := f.analyzer.Analyze([]byte(text), Lexing{})
				if got := f.analyzer.Since(earlier).Affects(q, &q.Statements[0], mayName); got != want[text] {
					t.Errorf("%q affects %q: %t", change[0], text, got)
				}
			}
			if since := f.analyzer.Since(earlier); !since.AffectsType(2205) || since.AffectsType(25) {
				t.Errorf("%q must affect a parameter that is a regclass, and not a text", change[0])
			}
		}
	})
}

// The list of those goes by their names.
func TestEveryFunctionOfAnObjectsNameLooksItUp(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		a := AnalyzerOf(t, load(t, conn))
		rows := execute(t, conn, `select distinct proname from pg_proc p join pg_type t on t.oid = any(proargtypes::oid[] || prorettype)
			where p.oid < 16384 and typname ~ '^_?(reg|aclitem)' and typname !~ 'regconfig|regdictionary' and proname <> 'nextval'`)
		for _, row := range rows {
			if st := a.Analyze([]byte("select txid_current(), pg_catalog."+string(row[0])+"(null)"), Lexing{}).Statements[0]; !st.LooksUp {
				t.Errorf("%s does not count", row[0])
			}
		}
		if len(rows) < 50 {
			t.Errorf("only %d functions were found", len(rows))
		}
	})
}

func TestANewEnumLabelAffectsWhatHidesAnInputsError(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, `create type mood as enum ('sad'); create table t (ok bool, m mood default json_value('"glad"', '$' returning mood))`)
	var f follower
	f.read(t, conn, Changes{All: true})
	earlier := f.analyzer
	execute(t, conn, "alter type mood add value 'glad'")
	f.read(t, conn, Changes{All: true})
	for _, text := range []string{
		"insert into t default values", "insert into t (m) values (json_value($1::jsonb, '$' returning mood null on error))",
		"insert into t (m) select m from json_table($1::jsonb, '$' columns (m mood))", "insert into t (ok, m) values (jsonb_populate_record_valid(null::t, $1), null)",
	} {
		if q := f.analyzer.Analyze([]byte(text), Lexing{}); !f.analyzer.Since(earlier).Affects(q, &q.Statements[0], func(string) bool { return true }) {
			t.Errorf("%s is not affected", text)
		}
	}
}
