package sessions

import (
	"fmt"
	"regexp"
	"strings"
)

// In the forms below, {e} is an expression of type text, {o} the new object's name, and {k} an integer that no other step has.

// functions return {e}, each through another of a backend's caches. Some show the type that a name had when they were compiled.
var functions = []string{
	"language sql {traits} as {q}select {e}{q}",
	"language sql {traits} as {q}select {e}{q}",
	"language sql {traits} as {q}select {e} from generate_series(1, 1) where n is not null{q}",
	"language sql {traits} as {q}select 1; select {e}{q}",
	"language sql {traits} return {e}",
	"language sql {traits} begin atomic select {e}; end",
	"language plpgsql {traits} as {q}begin return {e}; end{q}",
	"language plpgsql {traits} as {q}begin return {e}; end{q}",
	"language plpgsql {traits} as {q}declare x text = {e}; begin return x; end{q}",
	"language plpgsql {traits} as {q}declare x text; begin select {e} into x from generate_series(1, 1); return x; end{q}",
	"language plpgsql {traits} as {q}declare x text; begin execute $e{n}$select {e}$e{n}$ into x; return x; end{q}",
	"language plpgsql {traits} as {q}begin if n % 2 = 0 then return 'even'; end if; return {e}; end{q}",
	"language plpgsql {traits} as {q}begin return {e}; exception when others then return sqlstate; end{q}",
	"language plpgsql {traits} as {q}declare r record; begin for r in select {e} x loop return r.x; end loop; end{q}",
	"language plpgsql {traits} as {q}declare c cursor for select {e}; x text; begin open c; fetch c into x; close c; return x; end{q}",
	"language plpgsql {traits} as {q}declare x {variable} = '1.25'; begin return concat(x, {e}); end{q}",
	"language plpgsql {traits} as {q}declare r {row}; begin r.v = 1.25; return concat(r, {e}); end{q}",
}

// holder is an object that keeps {e}, with the expressions or statements that show what it gives.
type holder struct {
	create      string
	expressions []string
	statements  []string
	changes     []string
	// immutable ones accept only a function that is labelled so.
	immutable bool
}

const (
	table      = "create table {o} (k int, v text); grant all on {o} to public; "
	insertion  = "insert into {o} (k) values ({k}) returning v"
	duplicates = "insert into {o} (k) values ({k}), ({k})" // the error shows the index's key
	touch      = "alter table {o} set (fillfactor = 90)"
)

var holders = []holder{
	{
		create:      "create view {o} {options} as select {e} v; grant all on {o} to public",
		expressions: []string{"(select v from {o})"}, statements: []string{"table {o}"},
		changes: []string{"create or replace view {o} as select {e} v", "alter view {o} owner to {role}", "alter view {o} set (security_invoker)"},
	},
	{
		create:      table + "insert into {o} values (1, 'row'); alter table {o} enable row level security; create policy p on {o} using (lib.tell({e}))",
		expressions: []string{"(select min(v) from {o})"},
		changes:     []string{"alter policy p on {o} to {role}", "alter policy p on {o} using (md5({e}) < '8')"},
	},
	{
		create:      "create domain {o} as int check (lib.tell({e}))",
		expressions: []string{"1::{o}::text", "('{1}'::text::{o}[])::text"}, statements: []string{"select {k}::{o}"},
		changes: []string{"alter domain {o} add check (value > 0)"},
	},
	{
		create:      "create domain {o} as int check (md5({e}) < '8'); create function {o}_f(n int) returns text language plpgsql as {q}declare x {o} = n; begin return 'fits'; end{q}",
		expressions: []string{"1::{o}::text", "{o}_f(1)"},
	},
	{
		create:     "create domain {o}_d as text default {e} check (lib.tell({e})); create domain {o}_e as {o}_d; create table {o} (k int, v {o}_e); grant all on {o} to public",
		statements: []string{insertion},
	},
	{create: table + "create unique index on {o} (k, ({e}))", statements: []string{duplicates}, changes: []string{touch}, immutable: true},
	{create: table + "create unique index on {o} (k) where md5({e}) < '8'", statements: []string{duplicates}, changes: []string{touch}, immutable: true},
	{create: table + "alter table {o} add exclude (k with =, ({e}) with =)", statements: []string{duplicates}, immutable: true},
	{create: "create table {o} (k int, v text generated always as ({e}) stored); grant all on {o} to public", statements: []string{insertion}, immutable: true},
	{create: "create table {o} (k int, v text) partition by list ((coalesce(v, {e}))); grant all on {o} to public", statements: []string{insertion}, immutable: true},
	{create: table + "alter table {o} add check (lib.tell({e}))", statements: []string{insertion}, changes: []string{touch}},
	{create: table + "alter table {o} alter v set default {e}", statements: []string{insertion}, changes: []string{"alter table {o} alter v set default 'plain'"}},
	{
		create: table + "create function {o}_f() returns trigger language plpgsql as {q}begin new.v = {e}; return new; end{q}; " +
			"create trigger t before insert on {o} for each row execute function {o}_f()",
		statements: []string{insertion}, changes: []string{"alter table {o} disable trigger t", "alter table {o} enable always trigger t"},
	},
	{
		create: table + "create function {o}_f() returns trigger language plpgsql as {q}begin perform lib.tell({e}); return null; end{q}; " +
			"create constraint trigger t after insert on {o} initially deferred for each row execute function {o}_f()",
		statements: []string{insertion},
	},
	{create: table + "create rule r as on insert to {o} do instead select {e}", statements: []string{"insert into {o} (k) values ({k})"}},
	{
		create:     "create procedure {o}(n int, inout v text default null) language plpgsql as {q}begin v = {e}; end{q}",
		statements: []string{"call {o}({k})"},
	},
	{
		create:      "create function {o}(v text default {e}) returns text language sql {volatility} as 'select v'",
		expressions: []string{"{o}()"},
	},
	{
		create:      "create function {o}() returns setof text language sql {volatility} as {q}select {e}{q}",
		expressions: []string{"(select * from {o}())"}, statements: []string{"select * from {o}()"},
	},
	{
		create:      "create function {o}(int, int) returns text language sql {volatility} as {q}select {e}{q}; create operator lib.{operator} (leftarg = int, rightarg = int, function = {o})",
		expressions: []string{"(1 operator(lib.{operator}) 1)"},
	},
}

var queries = []string{
	"select {e}", "select {e}", "select {e}", "select {e}, {k}::int", "select {e} from generate_series(1, 2) where {k} > 0",
	"with w as materialized (select {e} v) table w", "values ({e})",
}

var placeholder = regexp.MustCompile(`\{[a-z]+\}`)

// fill replaces placeholders by the given pairs, and draws the others, once each. It leaves {k}.
func (g *generator) fill(form string, pairs ...string) string {
	g.count++
	known := map[string]string{"{k}": "{k}", "{n}": fmt.Sprint(g.count), "{q}": fmt.Sprintf("$q%d$", g.count)}
	for i := 0; i < len(pairs); i += 2 {
		known[pairs[i]] = pairs[i+1]
	}
	return placeholder.ReplaceAllStringFunc(form, func(name string) string {
		if _, ok := known[name]; !ok {
			known[name] = g.draw(name)
		}
		return known[name]
	})
}

func (g *generator) draw(name string) string {
	switch name {
	case "{e}":
		return pick(g, g.expressions)
	case "{schema}":
		return g.oneOf("one", "two")
	case "{role}":
		return g.oneOf("red", "blue", "alice")
	case "{volatility}":
		return g.oneOf("volatile", "stable", "immutable")
	case "{options}":
		return g.oneOf("", "with (security_invoker)", "with (security_barrier)")
	case "{variable}":
		return g.oneOf("kind", "t.v%type", "one.kind")
	case "{row}":
		return g.oneOf("t", "t%rowtype", "one.t")
	}
	panic("no such placeholder: " + name)
}

// function defines one around an expression, and returns the call.
func (g *generator) function(inner, volatility string) string {
	name := g.fill("lib.f{n}")
	define := func(verb, inner string) string {
		traits := volatility + g.oneOf("", "", "", "", " strict", " security definer", " parallel safe")
		if s := pick(g, g.settings); g.chance(10) {
			traits += " " + s.assignment("set", pick(g, s.values))
		}
		return verb + " function " + name + "(n int) returns text " + g.fill(pick(g, functions), "{e}", inner, "{traits}", traits)
	}
	g.definitions = append(g.definitions, define("create", inner))
	g.changes = append(g.changes, define("create or replace", pick(g, g.leaves)), g.oneOf(
		"alter function "+name+" {volatility}", "alter function "+name+" owner to {role}", "alter function "+name+" security definer",
		"revoke all on function "+name+" from public; grant all on function "+name+" to {role}"))
	return name + g.oneOf("(1)", "(1)", "(3)")
}

// object builds on a leaf or on an earlier object.
func (g *generator) object() {
	inner := pick(g, g.leaves)
	if g.chance(30) {
		inner = pick(g, g.expressions)
	}
	if g.chance(35) {
		g.expressions = append(g.expressions, g.function(inner, g.draw("{volatility}")))
		return
	}
	h := pick(g, holders)
	if h.immutable {
		inner = g.function(inner, "immutable")
	} else if g.chance(70) {
		inner = g.function(inner, g.draw("{volatility}"))
	}
	pairs := []string{"{o}", g.fill("lib.o{n}"), "{operator}", strings.Repeat("#", len(g.definitions)+1), "{e}", inner}
	g.definitions = append(g.definitions, g.fill(h.create, pairs...))
	for _, form := range h.expressions {
		g.expressions = append(g.expressions, g.fill(form, pairs...))
	}
	for _, form := range h.statements {
		g.statements = append(g.statements, g.fill(form, pairs...))
	}
	for _, form := range h.changes {
		g.changes = append(g.changes, g.fill(form, pairs...))
	}
}

// schema draws the objects, and the statements that the sessions share.
func (g *generator) schema() {
	g.expressions = []string{pick(g, g.leaves), pick(g, g.leaves)}
	for range 3 + g.IntN(4) {
		g.object()
	}
	for _, e := range g.expressions {
		g.statements = append(g.statements, g.fill(pick(g, queries), "{e}", e))
	}
}

// foundation returns the statements that make what a program's text refers to.
func (g *generator) foundation(text string) []string {
	made := []string{strings.Join(fixtures, "; ")}
	for _, s := range [][]string{{"one", "text", "'low', 'high'", "english"}, {"two", "numeric(9, 1)", "'high', 'low'", "simple"}, {"red", "text", "'low', 'high'", "simple"}} {
		made = append(made, g.fill(namesakes, "{schema}", s[0], "{type}", s[1], "{levels}", s[2], "{language}", s[3]))
	}
	for _, o := range optional {
		if regexp.MustCompile(o.mention).MatchString(text) {
			made = append(made, g.fill(o.sql))
		}
	}
	return made
}
