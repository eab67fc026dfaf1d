package commit

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

var writesSeed = flag.Uint64("writes-seed", 1, "of TestGeneratedWritesCommitWhatTheyFirstWrote")

// Each write has objects of its own, whose names end as @ is replaced. It may change t, read s, and add to log.
const writtenSchema = `create table t@ (id int primary key, g int, v int); insert into t@ select i, i % 2, i from generate_series(1, 6) i;
create table s@ (like t@ including all); insert into s@ table t@; create table log@ (v int8); create sequence q@; select nextval('q@');
create function keep@(int) returns bool language sql as 'insert into log@ values ($1) returning $1 < 3';
create function total@() returns int8 language sql stable return (select sum(v) from s@);
create function purge@(which int) returns void language plpgsql as 'begin delete from t@ where g = which; end';
create function copy@(which int) returns void language plpgsql as
  'declare had int; begin select v into had from s@ where id = which LOCK; insert into log@ values (had); end'`

const writtenRows = `select 't', t::text from t@ t union all select 's', s::text from s@ s union all select 'log', l::text from log@ l order by 1, 2`

// writePart is one choice among those that make up a write. The write is plainly safe if all of its parts are.
type writePart struct {
	text string
	safe bool
}

var (
	writeForms = []writePart{
		{"insert into t@ values (100, 0, VALUE) RETURNING", true},
		{"insert into t@ values (KEY, 0, VALUE) on conflict (id) do update set v = t@.v + excluded.v RETURNING", true},
		{"update t@ set v = v + VALUE where ROWS RETURNING", true},
		{"delete from t@ where ROWS RETURNING", true},
		{"delete from t@ where g = 0 returning id", false},
		{"update t@ set v = 0 where g = 0", false},
		{"insert into t@ values (5, 0, 0), (6, 0, 0), (100, 0, VALUE) on conflict do nothing", false},
		{"insert into log@ select sum(v) from s@", false},
		{"with c as (select sum(v) as v from s@) update t@ set v = (select v from c) where id = KEY RETURNING", false},
		{"with c as (select from s@ where v > 5) update t@ set v = (select count(*) from c) where id = KEY RETURNING", false},
		{"with w as (delete from t@ where ROWS returning *) select * from w", false},
		{"with w as (update t@ set v = VALUE where ROWS returning *) insert into log@ select v from w", false},
		{"with w as (update t@ set v = VALUE where ROWS) select", false},
		{"update t@ set v = s.v from s@ s where t@.id = s.id and t@.id = KEY", false},
		{"merge into t@ using s@ s on t@.id = s.id when matched then update set v = s.v + 1", false},
		{"select keep@(v) is null from s@ where id = KEY LOCK", false},
		{"select keep@(s.v) is null from t@ t, s@ s where t.id = KEY and s.id = KEY for update of t", false},
		{"delete from t@ where keep@(v) returning id", false},
		{"select copy@(KEY)", false},
		{"select purge@(0)", false},
	}
	writeSlots = map[string][]writePart{
		"VALUE": {{"7", true}, {"abs(-7)", true}, {"length(concat(1, 2))", true}, {"(select max(v) from s@)", false}, {"total@()", false}, {"pg_sequence_last_value('q@')", false}},
		"ROWS":  {{"id = KEY", true}, {"id = KEY and v > 0", true}, {"g = 0", false}, {"id in (select id from s@ where v < 4)", false}, {"id = (select max(id) from t@)", false}},

		"RETURNING": {{"", true}, {"returning id", true}, {"returning 1", true}},
		"KEY":       {{"1", true}, {"2", true}, {"3", true}},
	}
	writeLocks = []string{"for key share", "for share", "for no key update", "for update"}

	writeTriggers = []writePart{
		{"", true},
		{"before insert or update: new.v := new.v + 1; return new", true},
		{"after insert or update or delete: insert into log@ values (old.v); return null", true},
		{"before update or delete: insert into log@ values (old.v); return null", false},
		{"before insert or update: select v into new.v from s@ where id = 1 LOCK; return new", false},
	}

	// A rival passes over what the write has locked, so that it never waits.
	rivalWrites = []string{
		"insert into t@ values (8, 0, 8)", "insert into s@ values (8, 0, 8)", "select nextval('q@')",
		"update s@ set v = v + 10 where id in (select id from s@ for no key update skip locked)",
		"update t@ set g = 0 where id in (select id from t@ where id = 5 for no key update skip locked)",
		"delete from t@ where id in (select id from t@ where id = 6 for update skip locked)",
	}
)

type generatedWrite struct {
	schema, step string
	rivals       []string
	safe         bool
}

// generateWrite goes through the forms in turn, and each time round takes another lock and another protocol.
func generateWrite(random *rand.Rand, n int) generatedWrite {
	form, round := writeForms[n%len(writeForms)], n/len(writeForms)
	w, text := generatedWrite{schema: writtenSchema, safe: form.safe}, form.text
	pick := func(parts []writePart) string {
		if form.safe && round%2 == 0 {
			parts = slices.DeleteFunc(slices.Clone(parts), func(p writePart) bool { return !p.safe })
		}
		part := parts[random.IntN(len(parts))]
		w.safe = w.safe && part.safe
		return part.text
	}
	for _, slot := range []string{"VALUE", "ROWS", "RETURNING", "KEY"} {
		if strings.Contains(text, slot) {
			text = strings.ReplaceAll(text, slot, pick(writeSlots[slot]))
		}
	}
	if when, body, has := strings.Cut(pick(writeTriggers), ": "); has {
		w.schema += fmt.Sprintf(`; create function fire@() returns trigger language plpgsql as 'begin %s; end';
			create trigger fire %s on t@ for each row execute function fire@()`, body, when)
	}
	limited := "Parse - %s | Bind - - | Execute - "
	w.step = fmt.Sprintf([]string{"Query %s", "Run %s | Sync", limited + "1 | Sync", limited + "2 | Close P - | Sync"}[round%4], text)
	locked := strings.NewReplacer("LOCK", writeLocks[(round+n)%len(writeLocks)]).Replace
	w.schema, w.step = locked(w.schema), locked(w.step)
	w.rivals = slices.DeleteFunc(slices.Clone(rivalWrites), func(string) bool { return random.IntN(5) == 0 })
	return w
}

// Each write runs twice, on objects that are alike: directly, where it commits at once, and through a proxy, where a failover comes first.
func TestGeneratedWritesCommitWhatTheyFirstWrote(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		random := rand.New(rand.NewPCG(*writesSeed, 0))
		writes := make([]generatedWrite, 4*len(writeForms))
		admin, rival, direct := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN), pgtest.Connect(t, r.PrimaryNode(t).DSN)
		of := func(text, twin string, n int) string { return strings.ReplaceAll(text, "@", fmt.Sprint(twin, n)) }
		for n := range writes {
			writes[n] = generateWrite(random, n)
			admin.Exec(t, of(writes[n].schema, "_direct", n)+";"+of(writes[n].schema, "_proxied", n))
		}
		rival.Exec(t, "set session_replication_role = replica") // a trigger could wait
		open := func(client *pgtest.Client, twin string, n int) {
			client.Exec(t, "begin")
			_, err := client.Must(of(writes[n].step, twin, n))
			testkit.Must(t, err)
			rival.Exec(t, of(strings.Join(writes[n].rivals, ";"), twin, n))
		}
		var clients []*pgtest.Client
		var outcomes []map[string][]string // the rows that must be there, by the answer to COMMIT
		for n := range writes {
			open(direct, "_direct", n)
			direct.Exec(t, "commit")
			clients = append(clients, pgtest.Connect(t, r.DSN(0)))
			open(clients[n], "_proxied", n)
			outcomes = append(outcomes, map[string][]string{
				"": rival.Exec(t, of(writtenRows, "_direct", n)), notReplayed: rival.Exec(t, of(writtenRows, "_proxied", n)),
			})
		}
		showing := beginShowing(t, r, random)
		r.KillPrimary(t)
		var safe, committed int
		var answers []pgtest.Replies // all come first: other work that waited would put a limit on the replays' time
		for _, client := range clients {
			replies, err := client.Do("Query commit")
			testkit.Must(t, err)
			answers = append(answers, replies)
		}
		checkShowing(t, admin, showing)
		for n, w := range writes {
			replies := answers[n]
			answer := replies.Failure()
			if got := admin.Exec(t, of(writtenRows, "_proxied", n)); !slices.Equal(got, outcomes[n][answer]) || w.safe && answer != "" {
				t.Errorf("%s%s\ngot %s (plainly safe: %v), and left\n%v, want\n%v\n%s",
					w.step, w.schema[strings.LastIndex(w.schema, "values (had)"):], cmp.Or(answer, "COMMIT"), w.safe, got, outcomes[n][answer], replies)
			}
			if answer == "" {
				committed++
			}
			if w.safe {
				safe++
			}
		}
		if t.Logf("%d of %d committed, of which %d were plainly safe", committed, len(writes), safe); safe < 8 {
			t.Error("too few were plainly safe")
		}
	}, func(_ string, f *config.File) { f.Agent.Settings = map[string]any{"autovacuum": "off"} })
}
