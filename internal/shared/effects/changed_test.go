package effects_test

import (
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// A replay is refused if the definitions differ, so their number must move for all that can give a name another meaning, and for no upkeep.
func TestWhatCountsAsAChangeOfTheSchema(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn := connect(t, testkit.StartPostgres(t, version).DSN) // since it renames roles
		execute(t, conn, `create role clerk; create role keeper; create schema front authorization keeper; create table front.note (id int); create table note (id int);
			create type mood as enum ('sad'); create table memo (m mood); create collation plain from "C"; create schema live; create schema staged;
			create function live.f() returns int return 1; create function staged.g() returns int return 1`)
		var f follower
		f.read(t, conn, Changes{All: true})
		changes := func(sql string) bool {
			earlier := f.analyzer
			execute(t, conn, sql)
			// A new primary has only what it has been asked for.
			next := follower{analyzer: earlier}
			next.read(t, conn, Changes{Names: []string{"g", "note", "scratch"}})
			f.read(t, conn, Changes{All: true})
			differs := func(a *Analyzer) bool {
				return a.Since(earlier).Any()
			}
			if differs(next.analyzer) != differs(f.analyzer) {
				t.Errorf("after %s, a new primary does not agree with one that has read all", sql)
			}
			return differs(f.analyzer)
		}
		for _, sql := range []string{
			"analyze", "vacuum full note", "truncate note", "reindex table note", "alter role clerk password 'x'", "create database unrelated",
			"create temp table scratch (id serial primary key, m mood); create index on scratch (m); create temp view seen as table note",
			"create function pg_temp.h() returns int language plpgsql as 'begin return 1; end'; drop table scratch",
			"create function pg_temp.page(text, int8) returns bytea strict language c as '$libdir/pageinspect', 'get_raw_page_1_9'", // as each agent does
		} {
			if changes(sql) {
				t.Errorf("%s counts", sql)
			}
		}
		for _, sql := range []string{
			"grant usage on schema front to clerk", "grant keeper to clerk", "revoke keeper from clerk", "alter role keeper rename to former",
			"create schema later", "create table later.note ()", "drop table later.note", "create index memo on front.note (id)", "alter index front.memo rename to other",
			"alter schema live rename to old; alter schema staged rename to live", "alter function live.g set schema front",
			"alter type mood rename value 'sad' to 'blue'", "alter collation plain rename to simple", `create collation front.simple from "C"`, "drop collation front.simple",
			"create text search configuration old.words (copy = simple)", "alter text search configuration old.words alter mapping for asciiword with english_stem",
			"create text search dictionary front.words (template = simple)", "alter text search dictionary front.words (stopwords = english)",
			"alter text search configuration english drop mapping for asciiword", "alter text search dictionary english_stem (stopwords = german)",
			"create operator front.=== (leftarg = int, rightarg = int, function = int4mi)", "alter language plpgsql rename to other",
			"alter function front.g strict", "alter function front.g owner to clerk", "alter default privileges grant select on tables to clerk",
			"create cast (mood as int) with inout", "create operator class front.ints for type int using btree as operator 1 <, function 1 btint4cmp(int, int)",
		} {
			if !changes(sql) {
				t.Errorf("%s does not count", sql)
			}
		}
	})
}
