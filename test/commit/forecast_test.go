package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestTheForecastListsWhatAFailoverWouldRefuse(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		client, other := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.DSN(0))
		console := pgtest.Connect(t, strings.Replace(r.DSN(0), "/app", "/holdfast", 1))
		client.Exec(t, strings.NewReplacer("count@", "tally", "@", "").Replace(readTables)+"; create table tickets (id serial)")
		for _, c := range []struct {
			write, meanwhile string
			listed           bool
		}{
			{"insert into tickets default values returning id", "", false},
			{"insert into target select count(*) from view", "insert into target values (1)", false},
			{"insert into target select count(*) from view; insert into source values (3)", "", false},
			{"insert into target select count(*) from view", "insert into source values (4)", true},
			{"insert into counted values (1)", "update source set n = 0 where id = 2", false},
			{"insert into counted values (1)", "insert into source values (5)", true},
			{"delete from target where random() < 0.5", "", true},
			{"create temp table scratch as select 1; commit; begin; table scratch", "", true},
		} {
			count := func() []string {
				return slices.DeleteFunc(console.Exec(t, "show stats"), func(row string) bool { return !strings.HasPrefix(row, "transactions_unreplayable") })
			}
			before := count()
			client.Exec(t, "begin", c.write)
			other.Exec(t, c.meanwhile)
			if client.Exec(t, "commit"); slices.Equal(before, count()) == c.listed {
				t.Errorf("%q beside %q: listed is %t", c.write, c.meanwhile, !c.listed)
			}
		}
	})
}

// differing show something that every run makes anew, or only seem to.
var differing = []generating{
	{name: "a sum with the wall clock", refused: replay.RepliesDiffer, before: []string{"Query insert into stamp values ('a', clock_timestamp() + '1 s') returning at"}},
	{name: "the wall clock, unseen", before: []string{"Query insert into stamp values ('a', clock_timestamp()) returning v, at is null, at < 'infinity'"}},
	{name: "chance in a query", refused: replay.RepliesDiffer, before: []string{insertOne, "Run select md5(r::text) from (select random() r) x | Sync"}},
	{name: "the xid", refused: replay.RepliesDiffer, before: []string{"Query insert into stamp values ('b') returning xmin"}},
	{name: "a computed default", refused: replay.RepliesDiffer, admin: "create table coded (v text, code text default md5(random()::text))",
		before: []string{"Query with c as (insert into coded (v) values ('a') returning *) select to_json(c) from c"}},
	{name: "a computed default, unseen", admin: "create table coded (v text, code text default md5(random()::text))",
		before: []string{"Query with c as (insert into coded (v) values ('a') returning *) select v, count(c) from c group by v"}},
	{name: "a hash of the id", refused: replay.RepliesDiffer, before: []string{"Query insert into t (v) values ('a') returning md5(id::text)"}},
	{name: "a function's id", refused: replay.RepliesDiffer, before: []string{"Query select place()"},
		admin: "create function place() returns int language sql as $$ insert into t default values returning id $$"},
	{name: "a function that shows nothing", before: []string{"Query select file()"},
		admin: "create function file() returns void language sql as $$ insert into t default values $$"},
	{name: "a trigger's token", refused: replay.RepliesDiffer, before: []string{"Query update keyed set n = 2 returning *"},
		admin: `create table keyed (n int, token uuid); insert into keyed values (1); create function rekey() returns trigger language plpgsql as
			$$ begin new.token := gen_random_uuid(); return new; end $$; create trigger rekey before update on keyed for each row execute function rekey()`},
	{name: "the newest id", refused: replay.RepliesDiffer, before: []string{"Query insert into t (v) values ('a')", "Query select sum(id) from t"}},
}

func TestWhatIsMadeAnewDiffers(t *testing.T) { replayEach(t, slices.Concat(differing, stamps)) }

// timedLock is MediaWiki's, whose reply a replay repeats.
var timedLock = generating{name: "the time of a lock", before: []string{"Query select case when pg_try_advisory_lock(5) then clock_timestamp() end", insertOne}}

// unforeseen are the traps whose outcome only a server can tell.
var unforeseen = []string{
	"a trigger sends some rows elsewhere", "a trigger replaces the value", "its sequence was restarted", "no right to the column",
	"a trigger replaces its stamp", "a stamp after the update", "a cascade's stamp",
	"a trigger returns the old row", "a later trigger returns the old row", "only the replay stamps",
}

// The other tests have a failover meet these same transactions.
func TestTheForecastAgreesWithAFailover(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin, console := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, strings.Replace(r.DSN(0), "/app", "/holdfast", 1))
		is18 := has18(t, admin)
		cases := slices.DeleteFunc(slices.Concat(keeping, differing, traps, stamps, []generating{timedLock}), func(c generating) bool {
			return c.needs18 && !is18 || slices.Contains(unforeseen, c.name)
		})
		schemas := "alter default privileges grant all on tables to public; alter default privileges grant usage on sequences to public;"
		for slot, c := range cases {
			schemas += fmt.Sprintf("create schema slot%d; grant usage on schema slot%[1]d to public; set local search_path = slot%[1]d; %s %s;", slot, valuesSchema, c.admin)
		}
		admin.Exec(t, schemas)
		for slot, c := range cases {
			client := pgtest.Connect(t, r.slotDSN(t, 0))
			client.Exec(t, fmt.Sprint("set search_path = slot", slot))
			console.Exec(t, "reset unreplayable app")
			for _, step := range slices.Concat([]string{"Query begin"}, c.before, c.after, []string{"Query commit"}) {
				_, err := client.Do(step)
				testkit.Must(t, err)
			}
			client.Close()
			if listed := console.Exec(t, "show unreplayable"); (listed != nil) != (c.refused != "") || listed != nil && !strings.HasPrefix(listed[0], "1 100 ") {
				t.Errorf("%s: a failover gives %q, and the console has %q", c.name, c.refused, listed)
			}
		}
		pgtest.Exec(t, strings.Replace(r.DSN(0), "/app", "/postgres", 1), "begin", "select random()", "commit")
		admin.Exec(t, "select 1")
		console.Exec(t, "reset unreplayable app")
		if listed := console.Exec(t, "show unreplayable"); len(listed) != 1 || !strings.HasPrefix(listed[0], "1 100 ") || !strings.HasSuffix(listed[0], " postgres") {
			t.Errorf("with one block in another database, the console has %q", listed)
		}
	})
}
