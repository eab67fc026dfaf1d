package commit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// These are the writes of TestGeneratedWritesCommitWhatTheyFirstWrote whose replies have generated values somewhere within them.

// The first run draws 101 and on, and the columns n and other have values that could be taken for those.
const showingSchema = `create table made@ (n int default 102, id int generated always as identity (start 101), v text,
	other uuid default '00000000-0000-4000-8000-000000000001', u uuid default UUID, at timestamptz default now(), touched timestamptz)`

var (
	showingWrites = []string{"(v) values ('a')", "(v) values ('a'), ('b'), ('c')", "(v) select unnest('{a,b}'::text[])"}
	showingValues = []writePart{
		{"x", true}, {"row(n, id, u, at)", true}, {"row(x.*)", true}, {"json_build_object('n', n, 'id', id, 'key', u)", true}, {"id", true}, {"u", true},
		{"array[n, id]", true}, {"'no. ' || id || ': ' || v", true}, {"id * 3 - n * 0", false}, {"id + 7", true}, {"to_jsonb(x) - 'v'", true},
		{"greatest(id, n)", false}, {"id % 100", false}, {"least(u::text, other::text)", false}, {"to_jsonb(x) || jsonb_build_object('id', n, 'u', other)", false},
	}
	showingSteps = []writePart{
		{"%s", true}, {"to_json(%s)", true}, {"to_jsonb(%s)", true}, {"(%s)::text", true}, {"row(n, %s)", true}, {"jsonb_build_array(other, %s)", true},
		{"json_build_object('id', n, 'row', %s)", true}, {"(select y from (select n as id, %s as value) y)", true}, {"md5((%s)::text)", false},
	}
	showingClocks  = []writePart{{"", true}, {"now()", true}, {"transaction_timestamp()", true}, {"current_timestamp", false}}
	showingQueries = []writePart{
		{"select %s from x", true}, {"select json_agg(%s) from x", true}, {"select coalesce(jsonb_agg(y), '[]')::text from (select %s as value from x) y", true},
		{"select %s from x, (select 1) one", true}, {"select %s from x order by v desc", false}, {"select %s from x limit 1", false},
	}
)

type showingWrite struct {
	client       *pgtest.Client
	schema, step string
	again        string // gives the same rows from the table
	shown        []string
	safe         bool
}

func generateShowing(random *rand.Rand, n int, has18 bool) showingWrite {
	w := showingWrite{schema: strings.Replace(showingSchema, "UUID", "gen_random_uuid()", 1), safe: true}
	pick := func(parts []writePart) string {
		part := parts[random.IntN(len(parts))]
		for n%2 == 0 && !part.safe {
			part = parts[random.IntN(len(parts))]
		}
		w.safe = w.safe && part.safe
		return part.text
	}
	query := fmt.Sprintf(pick(showingQueries), fmt.Sprintf(pick(showingSteps), fmt.Sprintf(pick(showingSteps), pick(showingValues))))
	returning := "*"
	if has18 {
		returning = []string{"*", "new.*", "with (old as o, new as added) added.*"}[random.IntN(3)]
		if random.IntN(2) == 0 {
			w.schema = strings.Replace(showingSchema, "UUID", "uuidv7()", 1)
		}
	}
	if clock := pick(showingClocks); clock != "" {
		w.schema += `; create function touch@() returns trigger language plpgsql as 'begin new.touched := ` + clock + `; return new; end';
			create trigger touch before insert on made@ for each row execute function touch@()`
	}
	protocol := []string{"Query %s", "Run %s | Sync", "Run %s <- =>binary | Sync"}[n%3]
	w.step = fmt.Sprintf(protocol, "with x as (insert into made@ "+showingWrites[random.IntN(len(showingWrites))]+" returning "+returning+") "+query)
	w.again = fmt.Sprintf(protocol, "with x as (select * from made@ order by v) "+query)
	own := strings.NewReplacer("@", fmt.Sprint(n)).Replace
	w.schema, w.step, w.again = own(w.schema), own(w.step), own(w.again)
	return w
}

// beginShowing leaves them open.
func beginShowing(t *testing.T, r *rig, random *rand.Rand) []showingWrite {
	admin, writes, schema := pgtest.Connect(t, r.DSN(0)), make([]showingWrite, 48), ""
	is18 := has18(t, admin)
	for n := range writes {
		writes[n] = generateShowing(random, n, is18)
		schema += writes[n].schema + ";"
	}
	admin.Exec(t, schema)
	for n := range writes {
		w := &writes[n]
		w.client = pgtest.Connect(t, r.DSN(0))
		w.client.Exec(t, "begin")
		replies, err := w.client.Must(w.step)
		testkit.Must(t, err)
		w.shown = replies.Of("DataRow")
	}
	return writes
}

// Ids are those of the first run, or else all new, if the reply did not depend on them.
const showingHolds = `select bool_and(id = 100 + place) or bool_and(id > 110), bool_and(u <> other) and count(distinct u) = count(*) and count(distinct at) = 1,
	bool_and(touched is null or touched = at) from (select *, row_number() over (order by v) place from made%d) m`

func checkShowing(t *testing.T, admin *pgtest.Client, writes []showingWrite) {
	var answers []pgtest.Replies
	for _, w := range writes {
		replies, err := w.client.Do("Query commit")
		testkit.Must(t, err)
		answers = append(answers, replies)
	}
	committed := 0
	for n, w := range writes {
		stored, err := admin.Must(w.again)
		testkit.Must(t, err)
		switch answer := answers[n].Failure(); {
		case answer == notReplayed && !w.safe && admin.Exec(t, fmt.Sprint("table made", n)) == nil:
		case answer == "" && slices.Equal(stored.Of("DataRow"), w.shown) && admin.Exec(t, fmt.Sprintf(showingHolds, n))[0] == "t t t":
			committed++
		default:
			t.Errorf("%s\n%s\nshowed %q, got %s (plainly safe: %v), and left %q\n%s", w.schema, w.step, w.shown, cmp.Or(answer, "COMMIT"), w.safe, admin.Exec(t, fmt.Sprint("table made", n)), answers[n])
		}
	}
	t.Logf("%d of %d writes that showed generated values committed", committed, len(writes))
}
