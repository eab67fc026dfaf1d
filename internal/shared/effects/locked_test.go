package effects_test

import (
	"slices"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// Each statement is followed by the tables that it surely locks, and a + if it needs more of its transaction.
const locks = `select id from counters where id = $1 -> counters
	select sum(n), extract(year from at) from public.counters c join orders on true where n in (select org from members) -> + members orders public"counters
	select n from counters c join orders on true, members -> counters members orders
	select (select count(*) from orders) from counters -> + counters orders
	select n from counters union select 1 from orders -> + counters orders
	with recent as (select from orders) select from recent, counters -> + counters orders
	with orders as (select id from counters) select * from orders -> counters
	select n::text, 'a' || n from counters order by 1 -> counters
	select 1 -> +
	select now() from counters -> + counters
	select from counters where at < 'today' -> + counters
	select who::text::timestamptz from members -> + members
	select cast(who::text as date) from members -> + members
	select date(who::text) from only members -> + members
	select who::text::stamp from members -> + members
	select who::text::public.stamp from members -> + members
	select who::text::pg_catalog.date from members -> + members
	select who::text::_timestamptz from members -> + members
	select who::text::orders from members -> + members
	select jsonb_populate_record(c, $1) from counters c -> + counters
	select * from events -> + events
	select * from early -> early
	select * from elder -> + elder
	select * from all_events -> + all_events
	select * from notes -> notes
	select * from summary -> summary
	select * from early_and_late -> + early_and_late
	select * from converted -> + converted
	select * from refilled -> + refilled
	select * from late -> + late
	select * from fenced -> + fenced
	select c.live, c.n::text::live from counters c -> counters
	select who::text::period from members -> + members
	select who::text::_stamp from members -> + members
	select timestamptz_in(textout(c::text), 0, -1) from counters c -> + counters
	select (c::text).date from counters c -> + counters
	select newest() from counters -> + counters
	select current_setting('app.tenant') from counters -> + counters
	select current_setting('transaction_read_only') from counters -> + counters
	select pg_backend_pid() from counters -> + counters
	select pg_relation_size('orders') from counters -> + counters
	select * from counters for share -> + counters
	explain select * from counters -> +`

func TestWhichTablesAReadLocks(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, tablesSchema+`; create domain stamp as timestamptz; create type live as enum ('yes'); create type period as range (subtype = stamp);
			create view summary as select n, (select count(*) from orders) from counters; create view early_and_late as select from early, all_events;
			create view converted as select who::text::stamp from members; create view refilled as select jsonb_populate_record(c, '{}') from counters c;
			create table fenced (id int); alter table fenced enable row level security; create policy known on fenced using (id in (table events))`)
		a := AnalyzerOf(t, load(t, conn))
		for line := range strings.Lines(locks) {
			text, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
			st := a.Analyze([]byte(text), Lexing{}).Statements[0]
			got := slices.Clone(st.Tables)
			if !st.Detachable {
				got = append(got, "+")
			}
			if slices.Sort(got); strings.Join(got, " ") != want {
				t.Errorf("%s locks %v, want %s", text, got, want)
			}
		}
	})
}
