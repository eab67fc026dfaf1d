package protocol

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// features widen a random program beyond what can always be replayed.
type features struct {
	snapshots bool // repeatable read and serializable
	holdings  bool // state that pins a backend
	sequences bool // values that a replay draws afresh
}

// In these patterns, {x|y} is a choice, # is a small number and @ is the
// program's slot, which names its own tables. Few names and few values make
// statements meet each other, and about a quarter of them fail.
var (
	controlSQL = []string{
		"{begin|begin|start transaction|begin read only|begin isolation level read committed}",
		"{commit|commit|commit|end|commit and chain}",
		"{rollback|rollback|rollback|abort|rollback and chain}",
		"{savepoint|savepoint|rollback to|release} {x|y}",
	}
	settingSQL = []string{
		"set {||local }app.{a|b|c} = 'v#'",
		"set {||local }{work_mem = '#MB'|application_name = 'n#'|lock_timeout = '#0s'|role clerk|role none}",
		"set {||local }{timezone = 'Etc/GMT+#'|datestyle = 'ISO, DMY'|datestyle = 'SQL, MDY'|search_path = public, p#}",
		"{reset {app.a|app.b|work_mem|timezone|application_name|all}|set default_transaction_read_only = {on|off|off}}",
		"select set_config('{app.a|app.c|application_name}', 'c#', {true|false|false})",
		"select remember('f#')",
		"do $$ begin set app.b = 'd#'; end $$",
	}
	dataSQL = []string{
		"insert into r@ values (#, 'i#'){| on conflict do nothing| on conflict do nothing returning id}",
		"insert into r@ values (#) on conflict (id) do update set v = excluded.v returning v",
		"update r@ set v = 'u#' where id {= #|> #|= # returning id}",
		"delete from r@ where id = #",
		"select * from r@ order by id{|| for update}",
		"select bump@()",
		"copy (select id from r@ order by id) to stdout",
	}
	otherSQL = []string{
		observeSQL, observeSQL, observeSQL,
		// Only their output depends on settings. The server may parse a prepared statement again at any time.
		"select '2020-01-02'::date, '2020-01-01 00:00+00'::timestamptz",
		"{select 1/0|select missing|selec|lock table r@|discard all|deallocate all}",
		"prepare {s|q} as {select #|select count(*) from r@|update r@ set v = 'p#'|select recall()}",
		"{execute|execute|deallocate} {s|q}",
		"{declare p cursor for select generate_series(1, 3)|fetch p|close p}",
	}
	snapshotSQL = []string{
		"begin isolation level repeatable read",
		"set {transaction|session characteristics as transaction} isolation level {repeatable read|read committed}",
	}
	holdingSQL = []string{
		"{create temp table scratch (id int)|insert into scratch values (#)|select count(*) from scratch|drop table scratch|discard temp}",
		"select pg_{try_advisory_lock|advisory_unlock}(@, {1|2})",
		"{declare h cursor with hold for select generate_series(1, 3)|fetch h|close h|close all}",
	}
	sequenceSQL = []string{
		"{select nextval('q@')|insert into r@ values (100 + nextval('q@'))|discard sequences}",
		"select {lastval()|currval('q@')}",
	}
)

const observeSQL = "select current_user, recall(), coalesce(current_setting('app.c', true), ''), " +
	"current_setting('work_mem'), current_setting('timezone'), current_setting('application_name'), " +
	"current_setting('search_path'), current_setting('lock_timeout')"

const sharedSchema = `
create function remember(v text) returns void language plpgsql as $$ begin perform set_config('app.a', v, false); end $$;
create function recall() returns text language sql stable as $$ select concat(current_setting('app.a', true), '/', current_setting('app.b', true)) $$;`

const slotSchema = `
create table r@ (id int primary key, v text default concat(current_setting('app.a', true)));
create sequence q@;
create function bump@() returns bigint language sql as $$ with u as (update r@ set v = v || '+' returning 1) select count(*) from u $$;
grant all on r@, q@ to clerk;`

func inSlot(text string, slot int) string { return strings.ReplaceAll(text, "@", strconv.Itoa(slot)) }

// generator writes the steps of one session.
type generator struct {
	*rand.Rand
	patterns []string
}

// ifFailed starts a step that runs only in a failed block, where little else could happen.
const ifFailed = "if failed: "

// newProgram returns steps that still hold @. One seed always gives the same steps.
func newProgram(seed uint64, with features, length int) []string {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	for _, group := range []struct {
		on       bool
		patterns []string
	}{
		{true, controlSQL}, {true, controlSQL}, {true, settingSQL}, {true, dataSQL}, {true, otherSQL},
		{with.snapshots, snapshotSQL}, {with.holdings, holdingSQL}, {with.sequences, sequenceSQL},
	} {
		if group.on {
			g.patterns = append(g.patterns, group.patterns...)
		}
	}
	var steps []string
	for range length {
		if steps = append(steps, g.step()); g.IntN(3) > 0 {
			steps = append(steps, ifFailed+g.fill("Query {rollback|rollback|rollback to x|commit}"))
		}
	}
	return append(steps, "Query commit", "Query "+observeSQL, "Query select * from r@ order by id")
}

var (
	choice     = regexp.MustCompile(`\{[^{}]*\}|#`)
	preparable = regexp.MustCompile(`^(sel|insert|update|delete)`)
)

func (g generator) fill(pattern string) string {
	for choice.MatchString(pattern) {
		pattern = choice.ReplaceAllStringFunc(pattern, func(match string) string {
			if match == "#" {
				return strconv.Itoa(1 + g.IntN(9))
			}
			options := strings.Split(match[1:len(match)-1], "|")
			return options[g.IntN(len(options))]
		})
	}
	return pattern
}

func (g generator) sql() string { return g.fill(g.patterns[g.IntN(len(g.patterns))]) }

func (g generator) several(item func() string, separator string) string {
	items := []string{item()}
	for range g.IntN(4) {
		items = append(items, item())
	}
	return strings.Join(items, separator)
}

func (g generator) step() string {
	if g.IntN(10) == 0 {
		return g.several(g.request, " | ")
	}
	return g.request()
}

// request is answered by exactly one ReadyForQuery.
func (g generator) request() string {
	switch n := g.IntN(40); {
	case n < 14:
		return "Query " + g.sql()
	case n < 20:
		return "Query " + g.several(g.sql, "; ")
	case n < 27:
		return "Run " + g.sql() + " | Sync"
	case n < 28:
		return g.fill("Query copy r@ (id) from stdin | CopyData 1#<0a> | {CopyDone|CopyDone|CopyFail no}")
	}
	return g.several(g.extended, " | ") + " | Sync"
}

func (g generator) extended() string {
	name, sql := g.fill("{s|q|w|-}"), g.sql()
	// SQL's EXECUTE can name s and q, and is meant only for what PREPARE accepts.
	for (name == "s" || name == "q") && !preparable.MatchString(sql) {
		sql = g.sql()
	}
	switch g.IntN(12) {
	case 0, 1, 2:
		return "Run " + sql
	case 3, 4:
		return fmt.Sprintf("Close S %s | Parse %[1]s %s", name, sql)
	case 5:
		return fmt.Sprintf("Parse %s %s | Flush", name, sql)
	case 6:
		return g.fill("Run select set_config($1, $2, $3) <- {app.a|app.b|application_name} b# {t|f}")
	case 7:
		return g.fill("{Close S " + name + "|Close P p|Bind p {s|q}|Execute p {0|1}}")
	case 8:
		if name == "s" || name == "q" {
			return "Describe S " + name
		}
		// The first statement keeps the others out of a failed block, where the proxy may not know their columns.
		return "Close S d | Parse d select 1 | Describe S " + name
	}
	return "Call " + name
}
