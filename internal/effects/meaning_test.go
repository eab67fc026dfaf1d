package effects_test

import (
	"slices"
	"testing"

	. "holdfast/internal/effects"
	"holdfast/internal/testkit"
)

func TestWhatGivesAStatementAnotherMeaning(t *testing.T) {
	const (
		ambiguous, qualified, unique = "insert into note values (1)", "insert into public.note values (1)", "insert into memo values ($1)"
		creates, drops, dropsAny     = "create table made ()", "drop function live.f", "drop function g"
	)
	all := []string{ambiguous, qualified, unique, creates, drops, dropsAny}
	onPath := func(schema string) bool { return schema == "later" || schema == "front" || schema == "public" }
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn := connect(t, testkit.StartPostgres(t, version).DSN) // since it renames roles
		execute(t, conn, `create role clerk; create role keeper; create schema front authorization keeper; create table front.note (id int); create table note (id int);
			create type mood as enum ('sad'); create table memo (m mood); create collation plain from "C"; create schema live; create schema staged;
			create function live.f() returns int return 1; create function staged.g() returns int return 1`)
		var f follower
		f.read(t, conn, Changes{All: true})
		for _, step := range []struct {
			sql  string
			bars []string
		}{
			{"create role tenant; create schema tenant; alter role clerk password 'x'; grant all on schema tenant to clerk", nil},
			{"grant all on schema tenant to keeper; alter type mood add value 'calm'; create temp table scratch (); grant all on memo to clerk", nil},
			{"drop schema tenant; drop role tenant; create role tenant", nil},
			{"grant usage on schema front to clerk", []string{ambiguous, creates, drops, dropsAny}},
			{"grant keeper to clerk", []string{ambiguous, creates, drops, dropsAny}},
			{"revoke keeper from clerk", []string{ambiguous, creates, drops, dropsAny}},
			{"create schema later", []string{creates, drops, dropsAny}},
			{"alter schema live rename to old; alter schema staged rename to live", []string{drops}},
			{"alter function live.g set schema front", []string{dropsAny}},
			{"alter role keeper rename to former", all},
			{"alter type mood rename value 'sad' to 'blue'", all},
			{"alter collation plain rename to simple", all},
			{`create collation old.simple from "C"; create text search configuration old.words (copy = simple)`, nil},
			{`create collation front.simple from "C"`, all},
			{"drop collation front.simple", all},
			{"create text search dictionary front.words (template = simple)", all},
			{"alter text search dictionary front.words (stopwords = english)", all},
			{"alter text search configuration old.words alter mapping for asciiword with english_stem", all},
			{"create operator front.=== (leftarg = int, rightarg = int, function = int4mi)", all},
			{"create function old.h(point) returns int return 1; create operator front.=== (rightarg = point, function = old.h)", []string{creates, drops, dropsAny}},
			{"alter language plpgsql rename to other", all},
		} {
			earlier := f.analyzer
			execute(t, conn, step.sql)
			// A new primary has only what it has been asked for.
			next := follower{analyzer: earlier}
			next.read(t, conn, Changes{Names: []string{"g"}})
			f.read(t, conn, Changes{All: true})
			var bars []string
			for _, text := range all {
				if next.analyzer.FindsOthers(earlier.Analyze([]byte(text), Lexing{}), []byte(text), earlier, onPath) {
					bars = append(bars, text)
				}
			}
			if !slices.Equal(bars, step.bars) {
				t.Errorf("%s bars %q, want %q", step.sql, bars, step.bars)
			}
		}
	})
}
