package commit

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// interrupted is a transaction that is open when its backend is lost. It
// inserts its tag, and then tries to go on and commit.
type interrupted struct {
	name      string
	admin     string // runs before the login; ROLE is the session's role
	login     map[string]string
	before    []string
	meanwhile string // runs in another session, just before the fault
	defines   bool   // that changes the schema, which bars every replay of a transaction that is open
	releases  string // a savepoint, first thing after the fault, which succeeds in a lost block too
	next      string // the first step after that
	wantRows  []string
	want      string // replayed or notReplayed
	forbidden bool   // a replay must not even be tried
}

const replaySchema = `
create table bulk (v text);
create table prices (item text primary key, price int);
insert into prices select item, 1 from unnest('{same,changed,deleted}'::text[]) item;
create unlogged table scratch (n int);
create sequence ids; create sequence spare;
create function careful(level text) returns void language plpgsql as $$ begin perform set_config('default_transaction_isolation', level, false); end $$;
create function stamp() returns trigger language plpgsql as $$ begin new.price := 7; return new; end $$;
create table stamped (price int); create trigger stamp before insert on stamped for each row execute function stamp();
create table jobs (id int primary key, state text); insert into jobs select g, 'new' from generate_series(10, 19) g;
grant all on jobs, bulk, prices, scratch, ids, spare, stamped to public`

var replays = []interrupted{
	{name: "reads", want: replayed, before: []string{"Query begin", "Query select price from prices where item = 'same'"}},
	{name: "own-writes", want: replayed, before: []string{"Query begin; insert into prices values ('own', 5)"},
		next: "Query select price from prices where item = 'own'", wantRows: []string{"5"}},
	{name: "trigger", want: replayed, before: []string{"Query begin; insert into stamped values (1) returning price"}},
	{name: "settings", want: replayed, login: map[string]string{"app.a": "1"},
		before: []string{"Query set app.b = '2'", "Query begin", "Query select current_setting('app.b')", "Query set app.b = '3'; set local work_mem = '9MB'"},
		next:   "Query select current_setting('app.a'), current_setting('app.b'), current_setting('work_mem')", wantRows: []string{"1 3 9MB"}},
	{name: "errors-and-savepoints", want: replayed,
		before:   []string{"Query begin; savepoint s", "Query select 1/0", "Query rollback to s", "Query do $$ begin raise notice 'once'; end $$"},
		releases: "s"},
	{name: "statements", want: replayed,
		before: []string{"Parse s select 1 | Sync", "Query begin", "Call s | Close S s | Parse s select 2 | Sync", "Query prepare q as select 3"},
		next:   "Call s | Run execute q | Sync", wantRows: []string{"2", "3"}},
	{name: "portal-and-cursor", want: replayed,
		before: []string{"Query begin; declare c cursor for select generate_series(1, 3); fetch c", "Parse s select generate_series(4, 6) | Bind p s | Execute p 2 | Sync"},
		next:   "Run fetch c | Execute p | Sync", wantRows: []string{"2", "6"}},
	{name: "table-and-advisory-locks", want: replayed, before: []string{"Query begin; lock bulk in row exclusive mode", "Run select pg_advisory_xact_lock(1) | Sync"}},
	{name: "copy", want: replayed, before: []string{"Query begin; copy prices from stdin | CopyData copied<09>4<0a> | CopyDone"},
		next: "Query select price from prices where item = 'copied'", wantRows: []string{"4"}},
	{name: "large-copy", want: replayed,
		before: []string{"Query begin; copy bulk from stdin | until CopyInResponse", "CopyData <20000*many<0a>> | CopyData <20000*more<0a>> | CopyDone | until ReadyForQuery"},
		next:   "Query select count(*) from bulk group by v", wantRows: []string{"20000", "20000"}},
	{name: "unseen-sequence-value", want: replayed, before: []string{"Query begin; insert into prices values ('drawn', nextval('ids'))"}},
	{name: "writes-by-key-or-by-condition", want: replayed, meanwhile: "insert into jobs values (30, 'done')", before: []string{"Query begin",
		"Query update jobs set state = 'mine' where id = 19 and now() is not null", "Query delete from jobs where id between 18 and 19 and state = 'new'"}},
	{name: "a-limit-that-returns-its-key", want: replayed, meanwhile: "insert into jobs values (31, 'done')",
		before: []string{"Query begin; update jobs set state = 'mine' where id = (select id from jobs where id between 16 and 17 order by id limit 1) returning id"}},
	{name: "read-committed-over-a-default", want: replayed,
		before: []string{"Query set default_transaction_isolation = serializable", "Query begin isolation level read committed"}},

	{name: "row-changed", want: notReplayed, before: []string{"Query begin", "Query select price from prices where item = 'changed'"},
		meanwhile: "update prices set price = 2 where item = 'changed'"},
	{name: "row-deleted", want: notReplayed, before: []string{"Run begin | Run select 1 from prices where item = $1 <- deleted | Sync"},
		meanwhile: "delete from prices where item = 'deleted'"},
	{name: "count-in-the-tag-changed", want: notReplayed, before: []string{"Query begin", "Query update prices set price = 3 where item = 'late'"},
		meanwhile: "insert into prices values ('late', 1)"},
	{name: "a-limit-would-hit-another-row", want: notReplayed, forbidden: true, meanwhile: "insert into jobs values (1, 'new')",
		before: []string{"Query begin", "Query update jobs set state = 'mine' where id = (select id from jobs where state = 'new' order by id limit 1 for update skip locked)"}},
	{name: "a-subselect-would-hit-another-row", want: notReplayed, forbidden: true, meanwhile: "insert into jobs values (14000, 'new')",
		before: []string{"Run begin | Run delete from jobs where id = (select max(id) from jobs where id % 14 = 0) | Sync"}},
	{name: "a-copy-would-take-later-data", want: notReplayed, forbidden: true, meanwhile: "update jobs set state = 'later' where id = 15",
		before: []string{"Query begin; prepare copy as insert into prices select state, id from jobs where id = 15", "Query execute copy"}},
	{name: "a-count-was-not-shown", want: notReplayed, meanwhile: "insert into jobs values (40, 'done')",
		before: []string{"Query begin; with gone as (delete from jobs where id = 40) select 1"}},
	{name: "its-own-trigger-would-read-later-data", want: notReplayed, forbidden: true, meanwhile: "update jobs set state = 'later' where id = 13",
		admin: `create table fresh (v text); grant all on fresh to public; create function look() returns trigger language plpgsql as
			$$ begin select state into new.v from jobs where id = 13; return new; end $$`,
		before: []string{"Query begin; create trigger look before insert on fresh for each row execute function look()", "Query insert into fresh values ('')"}},
	{name: "it-filled-a-plain-table-of-its-own", want: replayed, admin: "grant create on schema public to ROLE",
		before: []string{"Query begin; create table staged (id int primary key, at timestamptz default now())", "Query insert into staged values (1)"}},
	{name: "a-drop-would-find-a-table", defines: true, want: notReplayed, forbidden: true, meanwhile: "create table report ()",
		before: []string{"Query begin; set local client_min_messages = warning; drop table if exists report"}},
	{name: "a-setting-would-take-later-data", want: notReplayed, forbidden: true, meanwhile: "update jobs set state = 'later' where id = 12",
		before: []string{"Query begin; select set_config('app.state', state, true) is null from jobs where id = 12"}},
	{name: "an-argument-would-take-later-data", want: notReplayed, forbidden: true, meanwhile: "update jobs set state = 'later' where id = 11",
		admin:  "create function state() returns text language sql stable as 'select state from jobs where id = 11'",
		before: []string{"Query begin; prepare keep(text) as insert into bulk values ($1)", "Query execute keep(state())"}},
	{name: "a-function-was-replaced", defines: true, want: notReplayed, admin: "create function rate() returns int language plpgsql as 'begin return 1; end'",
		before:    []string{"Query begin; insert into prices values ('rated', rate())"},
		meanwhile: "create or replace function rate() returns int language plpgsql as 'begin return 2; end'"},
	{name: "a-cursor-would-give-later-rows", want: notReplayed, forbidden: true, meanwhile: "insert into jobs values (50, 'done')",
		before: []string{"Query begin; declare c cursor for select id from jobs where id >= 10 order by id; fetch c"}},
	{name: "a-portal-would-give-later-rows", want: notReplayed, forbidden: true, meanwhile: "insert into jobs values (51, 'done')",
		before: []string{"Query begin", "Parse s select id from jobs where id >= 10 order by id | Bind p s | Execute p 1 | Sync"}},
	{name: "a-portal-that-has-not-run", want: notReplayed, forbidden: true, meanwhile: "insert into jobs values (53, 'done')",
		before: []string{"Query begin", "Parse s select id from jobs where id >= 10 order by id | Bind p s | Sync"}},
	{name: "a-portal-that-is-over", want: replayed, meanwhile: "insert into jobs values (52, 'done')",
		before: []string{"Query begin", "Parse s select id from jobs where id = 10 | Bind p s | Execute p 1 | Sync", "Execute p 1 | Bind - s | Execute - 1 | Sync"}},
	{name: "error-now-succeeds", defines: true, want: notReplayed, before: []string{"Query begin; savepoint s; select * from soon", "Query rollback to s"},
		meanwhile: "create table soon (); grant all on soon to public"},
	{name: "notice-changed", want: notReplayed, before: []string{"Query begin; do $$ begin raise notice '%', gen_random_uuid(); end $$"}},
	{name: "seen-sequence-value", want: replayed, before: []string{"Query begin; select nextval('ids')"},
		meanwhile: "select setval('ids', 1000)"},
	{name: "setval", want: notReplayed, forbidden: true, before: []string{"Query begin; select setval('spare', 5)"}},
	{name: "sequence-set-back", want: notReplayed, admin: "create sequence back start 50; grant all on back to public",
		before: []string{"Query begin; select nextval('back')"}, meanwhile: "select setval('back', 1)"},
	{name: "seen-time", want: replayed, before: []string{"Query begin; select now()"}},
	{name: "seen-clock", want: notReplayed, before: []string{"Query begin; select clock_timestamp()"}},
	{name: "unlogged-table", want: notReplayed, forbidden: true, before: []string{"Query begin; insert into scratch values (1)"}},
}

// withLevel lists every way to give a transaction an isolation level.
func withLevel(level string) []interrupted {
	const begin = "Query begin"
	quoted := "'" + level + "'"
	ways := []interrupted{
		{name: "begin", before: []string{"Query begin isolation level " + level}},
		{name: "start", before: []string{"Run START TRANSACTION READ WRITE, ISOLATION /**/ LEVEL " + level + " | Sync"}},
		{name: "second-begin", before: []string{begin, "Query begin isolation level " + level}},
		{name: "set-transaction", before: []string{begin, "Query set transaction isolation level " + level}},
		{name: "set-before-begin", before: []string{"Query set transaction isolation level " + level + "; begin"}},
		{name: "set", before: []string{"Query begin; set transaction_isolation = " + quoted}},
		{name: "set-local", before: []string{begin, "Run set local transaction_isolation to " + quoted + " | Sync"}},
		{name: "chain", before: []string{"Query begin isolation level " + level, "Query select 1", "Query commit and chain"}},
		{name: "rollback-chain", before: []string{"Query begin isolation level " + level + "; select 1", "Query rollback and chain"}},
		{name: "characteristics", before: []string{"Query set session characteristics as transaction isolation level " + level, begin}},
		{name: "default", before: []string{"Query set default_transaction_isolation = " + quoted + "; commit; begin"}},
		{name: "default-changed-since", before: []string{"Query set default_transaction_isolation = " + quoted, begin, "Query reset default_transaction_isolation"}},
		{name: "set-config", before: []string{"Run select set_config($1, $2, false) <- default_transaction_isolation " + quoted + " | Sync", begin}},
		{name: "function", before: []string{"Query select careful(" + quoted + ")", begin}},
		{name: "startup", login: map[string]string{"default_transaction_isolation": level}, before: []string{begin}},
		{name: "options", login: map[string]string{"options": "--default-transaction-isolation=" + strings.ReplaceAll(level, " ", `\ `)}, before: []string{begin}},
		{name: "role", admin: "alter role ROLE set default_transaction_isolation = " + quoted, before: []string{begin}},
		{name: "role-in-database", admin: "alter role ROLE in database app set default_transaction_isolation = " + quoted, before: []string{begin}},
	}
	for i := range ways {
		ways[i].name, ways[i].want, ways[i].forbidden = level+"/"+ways[i].name, notReplayed, true
	}
	return ways
}

// eachFault runs test once with connections cut and once with the primary killed.
func eachFault(t *testing.T, test func(t *testing.T, r *rig, kill bool)) {
	t.Parallel()
	for name, kill := range map[string]bool{"cut": false, "failover": true} {
		t.Run(name, func(t *testing.T) {
			eachRig(t, func(t *testing.T, r *rig) { test(t, r, kill) })
		})
	}
}

func TestOpenTransactionIsReplayedOrRefused(t *testing.T) {
	eachFault(t, func(t *testing.T, r *rig, kill bool) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, replaySchema)
		cases := slices.Concat(replays, withLevel("repeatable read"), withLevel("serializable"))
		first := slices.DeleteFunc(slices.Clone(cases), func(c interrupted) bool { return !c.defines })
		cases = append(first, slices.DeleteFunc(cases, func(c interrupted) bool { return c.defines })...)
		for slot, c := range cases {
			admin.Exec(t, strings.ReplaceAll(c.admin, "ROLE", fmt.Sprint("slot", slot)))
		}
		var clients []*pgtest.Client
		var cuts []*pgtest.Cut
		for slot, c := range cases {
			client, err := pgtest.Dial(r.slotDSN(t, slot), c.login)
			testkit.Must(t, err)
			t.Cleanup(client.Close)
			for _, step := range c.before {
				_, err := client.Do(step)
				testkit.Must(t, err)
			}
			cut := r.tap.CutTagged(pgtest.ToServer, math.MaxInt)
			client.Exec(t, "insert into ledger values ('"+cut.Tag+"')")
			admin.Exec(t, c.meanwhile)
			clients, cuts = append(clients, client), append(cuts, cut)
		}
		if kill {
			r.KillPrimary(t)
		}
		for _, cut := range cuts {
			if !kill {
				cut.SeverCarriers()
			}
		}
		for i, c := range cases {
			if !kill { // the primary has freed its locks, and anybody may have had them
				c.want, c.forbidden = notReplayed, true
			}
			t.Run(c.name, func(t *testing.T) {
				c.finish(t, clients[i])
				rows, sent := r.rows(t)[cuts[i].Tag], cuts[i].Carriers()
				if c.want == replayed && (rows != 1 || sent != 2) || c.want == notReplayed && rows != 0 || c.forbidden && sent != 1 {
					t.Errorf("%d rows, sent on %d connections", rows, sent)
				}
			})
		}
	})
}

// With no commit since, a write that reads other rows does the same again, and nobody can have had a lock.
func TestMoreIsReplayedIfNothingHasBeenCommittedSince(t *testing.T) {
	const firstRow = "Parse - select id from jobs order by id | Bind - - | Execute - 1 | Sync" // as asyncpg's fetchrow sends
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, replaySchema)
		cases := []interrupted{
			{name: "lock, overtaken", want: notReplayed, before: []string{"Query begin; lock scratch_pad"}},
			{name: "first row only, overtaken", want: replayed, before: []string{"Query begin", firstRow}},
			{name: "first row and then the rest, overtaken", want: notReplayed, before: []string{"Query begin", firstRow}, next: "Execute - | Sync"},
			{name: "notify", want: replayed, before: []string{"Query begin", "Query notify news"}, meanwhile: "insert into bulk values ('news')"},
			{name: "copy", want: replayed, before: []string{"Query begin", "Query insert into prices select state, id from jobs where id = 15"},
				next: "Query select item from prices where price = 15", wantRows: []string{"new"}},
			{name: "portal", want: replayed, before: []string{"Query begin", "Parse s select id from jobs where id < 12 order by id | Bind p s | Execute p 1 | Sync"},
				next: "Execute p | Sync", wantRows: []string{"11"}},
			{name: "cursor", want: replayed, before: []string{"Query begin", "Query declare c cursor for select id from jobs order by id", "Query fetch c"},
				next: "Query fetch c", wantRows: []string{"11"}},
			{name: "subselect", want: replayed, before: []string{"Run begin | Run delete from jobs where id = (select max(id) from jobs) | Sync"}},
			{name: "lock", want: replayed, before: []string{"Query select pg_sleep(0.2)", "Query begin", "Query lock stamped"},
				next: "Query set transaction isolation level serializable; select 'on'", wantRows: []string{"on"}},
		}
		admin.Exec(t, "create table scratch_pad ()")
		var clients []*pgtest.Client
		for _, c := range cases {
			client := pgtest.Connect(t, r.DSN(0))
			for _, step := range c.before {
				_, err := client.Must(step)
				testkit.Must(t, err)
			}
			admin.Exec(t, c.meanwhile)
			clients = append(clients, client)
		}
		r.KillPrimary(t)
		for i, c := range cases {
			t.Run(c.name, func(t *testing.T) { c.finish(t, clients[i]) })
		}
	}, func(_ string, f *config.File) { f.Agent.Settings = map[string]any{"autovacuum": "off"} }) // whose ANALYZE commits too
}

func (c interrupted) finish(t *testing.T, client *pgtest.Client) {
	if c.next == "" {
		c.next, c.wantRows = "Query select 'on'", []string{"on"}
	}
	if c.releases != "" {
		if replies, err := client.Do("Query release " + c.releases); err != nil || !slices.Equal(replies.Brief(), []string{"CommandComplete RELEASE", "ReadyForQuery T"}) {
			t.Fatalf("RELEASE: %v\n%s", err, replies)
		}
	}
	replies, err := client.Do(c.next)
	testkit.Must(t, err)
	wantEnd := []string{"CommandComplete COMMIT", "ReadyForQuery I"}
	if c.want == notReplayed {
		wantEnd = []string{"ErrorResponse " + notReplayed, "ReadyForQuery I"}
		if got := replies.Brief(); !slices.Equal(got, []string{"ErrorResponse " + notReplayed, "ReadyForQuery E"}) {
			t.Fatalf("want 40001 and a failed transaction, got\n%s", replies)
		}
		if replies, err = client.Do(insertText); err != nil || replies.Failure() != notReplayed {
			t.Fatalf("the failed transaction went on: %v\n%s", err, replies)
		}
	} else if client.Status != 'T' || !slices.Equal(replies.Of("DataRow"), c.wantRows) ||
		replies.Of("NoticeResponse") != nil || replies.Of("ParameterStatus") != nil {
		t.Fatalf("want the rows %q and nothing else, got\n%s", c.wantRows, replies)
	}
	if replies, err = client.Do("Query commit"); err != nil || !slices.Equal(replies.Brief(), wantEnd) {
		t.Fatalf("COMMIT should answer %q: %v\n%s", wantEnd, err, replies)
	}
	client.Exec(t, "select 1")
}

// The client has the first rows of each result, and the connection has stopped halfway.
func TestResultIsCutInTheMiddle(t *testing.T) {
	const (
		rows   = 20_000
		steady = "select g, repeat('x', 90), 'TAG' = '' from generate_series(1, 20000) g"
		random = "select g, repeat('x', 90), 'TAG' = '' or random() < 0.5 from generate_series(1, 20000) g"
		write  = "insert into ledger values ('TAG')"
		begin  = "Query begin; " + write
		first  = " | until 100 DataRow"
	)
	type result struct {
		name    string
		steps   []string
		written int
		failure string
	}
	// A replay that must get its locks back has a second from when other work begins to wait for it. So each
	// group meets a fault of its own, and nothing of a group can wait while such a replay is behind.
	groups := [][]result{{
		{"read", []string{"Query " + steady + first}, 0, ""},
		{"in a block that only reads", []string{"Query begin; " + steady + first}, 0, ""},
		{"copy out in a block that only reads", []string{"Query begin; copy (" + steady + ") to stdout | until 100 CopyData"}, 0, ""},
		{"diverging in a block that only reads", []string{"Query begin; " + random + first}, 0, notReplayed},
		{"repeatable read that only reads", []string{"Query begin isolation level repeatable read; select 1", "Query " + steady + first}, 0, notReplayed},
		{"diverging read", []string{"Query " + random + first}, 0, notReplayed},
		{"diverging", []string{begin, "Query " + random + first}, 0, notReplayed},
		{"repeatable read", []string{"Query begin isolation level repeatable read; " + write, "Query " + steady + first}, 0, notReplayed},
	}, {
		{"in a block", []string{begin, "Query " + steady + first}, 1, ""},
		{"extended", []string{"Run begin | Run " + write + " | Run " + steady + " | Sync" + first}, 1, ""},
		{"copy out", []string{begin, "Query copy (" + steady + ") to stdout | until 100 CopyData"}, 1, ""},
	}, {
		{"second of a string", []string{"Query begin", "Query " + write + "; " + steady + "; select 1" + first}, 1, ""},
	}}
	rest := []string{"until ReadyForQuery", "Query commit"}
	interrupt := func(t *testing.T, r *rig, kill bool, cases []result) {
		run := func(client *pgtest.Client, steps []string, tag string) pgtest.Replies {
			replies, err := runSteps(client, steps, tag)
			testkit.Must(t, err)
			return replies
		}
		var cuts []*pgtest.Cut
		var checks []func()
		var unread sync.WaitGroup
		for slot, c := range cases {
			if !kill && c.written > 0 { // the primary has freed its locks
				c.written, c.failure = 0, notReplayed
			}
			client := pgtest.Connect(t, r.slotDSN(t, slot))
			usual := run(client, slices.Concat(c.steps, rest), "warm")
			cut := r.tap.CutTagged(pgtest.ToProxy, rows/2)
			got := run(client, c.steps, cut.Tag)
			// A read that went ahead of the frontier is run again if a write beat it,
			// before its client has any of it. The cut would hit the abandoned run.
			for deadline := time.Now().Add(pgtest.Patience); c.written == 0 && len(c.steps) == 1 && cut.Carriers() > 1; {
				if time.Now().After(deadline) {
					t.Fatalf("%s: every run was abandoned, so none could be cut", c.name)
				}
				if _, fired := cut.Disarm(); fired {
					cut.Sever()
				}
				run(client, rest, cut.Tag)
				cut = r.tap.CutTagged(pgtest.ToProxy, rows/2)
				got = run(client, c.steps, cut.Tag)
			}
			unread.Add(1)
			cuts, checks = append(cuts, cut), append(checks, func() {
				remainder, err := runSteps(client, rest[:1], cut.Tag)
				unread.Done()
				testkit.Must(t, err)
				unread.Wait()
				if got = append(got, remainder...); got.Failure() == "" {
					got = append(got, run(client, rest[1:], cut.Tag)...)
				}
				written := r.rows(t)[cut.Tag]
				if got.Failure() != c.failure || written != c.written || c.failure == "" && !slices.Equal(got, usual) {
					t.Errorf("%s: %d rows written\n%s", c.name, written, got)
				}
			})
		}
		// Back-pressure may keep a result from reaching its cut until its client reads on.
		var reading sync.WaitGroup
		for _, check := range checks {
			reading.Go(check)
		}
		for _, cut := range cuts {
			select {
			case <-cut.Fired:
			case <-time.After(pgtest.Patience):
				t.Fatal("a cut did not fire")
			}
		}
		if kill {
			r.KillPrimary(t)
		}
		for _, cut := range cuts {
			cut.Sever() // a read may be on a standby, which the kill leaves alone
		}
		reading.Wait()
	}
	eachFault(t, func(t *testing.T, r *rig, kill bool) {
		for _, cases := range groups {
			r.Healthy(t)
			interrupt(t, r, kill, cases)
		}
	})
}
