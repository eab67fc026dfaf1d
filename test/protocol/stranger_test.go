package protocol

import (
	"fmt"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// strangerView is all that a session could find of another on its backend. It reads
// custom settings leniently, or it would be given a backend that has never had them.
const strangerView = `select current_user, session_user,
 array[current_setting('work_mem'), current_setting('application_name'), current_setting('lock_timeout'), current_setting('timezone'), current_setting('datestyle'),
  current_setting('search_path'), current_setting('default_transaction_read_only'), current_setting('default_transaction_isolation')],
 nullif(current_setting('app.a', true), ''), nullif(current_setting('app.b', true), ''), nullif(current_setting('app.c', true), ''), nullif(current_setting('app.unseen', true), ''),
 (select count(*) from pg_class where relnamespace = pg_my_temp_schema()), (select count(*) from pg_cursors where name <> ''),
 (select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()), txid_current() > 0`

// unforeseen are steps whose effects no analysis of their text can find, or whose messages come in an unusual order.
var unforeseen = []string{
	"Query select splice($$set_config('{app.unseen|app.a|application_name|role}', 'clerk', false)$$)",
	"Query select splice($$pg_try_advisory_lock(@, 3)$$)",
	"Query select splice($$1; {create temp table if not exists hidden ()|declare hidden cursor with hold for select 1|set work_mem = '#MB'}$$)",
	"Close S late | Close P late | Parse late {savepoint x|reset all|set role clerk|set work_mem = '#MB'|set app.a = 'late'} | Bind late late | Sync",
	"Execute late | Sync",
}

// After each step of a random program, another session looks at the backend that was freed last.
func TestRandomProgramsLeaveNothingForAStranger(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.proxies[0], "create function splice(more text) returns void language plpgsql as $$ begin execute 'select 1 where 1 > 0 order by ' || '1, ' || more; end $$")
		stranger := pgtest.Connect(t, r.proxies[0])
		stranger.Exec(t, "set holdfast.pids = backend")
		look := "Query " + strings.ReplaceAll(strangerView, "\n", "") + " | Query select lastval()"
		clean, err := stranger.Do(look)
		testkit.Must(t, err)
		for i := range uint64(40 * *effort) {
			number := *seed + i
			g := generator{Rand: rand.New(rand.NewPCG(number, 2))}
			client, done := pgtest.Connect(t, r.proxies[0]), ""
			for _, step := range newProgram(number, features{snapshots: true, holdings: number%3 == 0, sequences: true}, programLength) {
				for _, step := range []string{step, g.fill(unforeseen[g.IntN(len(unforeseen))])}[:1+g.IntN(2)] {
					step = inSlot(strings.TrimPrefix(step, ifFailed), int(number%slots))
					_, err := client.Do(step)
					testkit.Must(t, err)
					done += "\na: " + step
					got, err := stranger.Do(look)
					if testkit.Must(t, err); !slices.Equal(got, clean) {
						t.Fatalf("seed %d:%s\nA stranger sees\n%s\nand not\n%s", number, done, got, clean)
					}
				}
			}
			client.Close()
		}
	})
}

// No proxy has heard of the change yet when the function is next called.
func TestAFunctionReplacedOnTheServerLeavesNothingForAStranger(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		server, caller, stranger := pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN), pgtest.Connect(t, r.proxies[0]), pgtest.Connect(t, r.proxies[0])
		stranger.Exec(t, "set holdfast.pids = backend")
		clean := stranger.Exec(t, strangerView)
		for i, body := range []string{"set_config('app.unseen', 'mine', false)", "set_config('role', 'clerk', false)", "pg_advisory_lock(1)::text"} {
			define := fmt.Sprintf("create or replace function f%d() returns text language sql as ", i)
			call := fmt.Sprintf("select f%d(), txid_current()", i)
			pgtest.Exec(t, r.cluster.DSN(0), define+"$$ select 'plain' $$")
			caller.Exec(t, call)
			server.Exec(t, define+"$$ select "+body+" $$")
			caller.Exec(t, call)
			if got := stranger.Exec(t, strangerView); !slices.Equal(got, clean) {
				t.Errorf("after %s a stranger sees %q, and not %q", body, got, clean)
			}
			caller.Exec(t, "discard all")
		}
	})
}

func TestAQueryThatChangesItsOwnReadingIsRefused(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		for text, want := range map[string]string{
			`set standard_conforming_strings = off; begin; select length('a\nb'); commit`:                           "ERROR 0A000",
			`set client_encoding = latin1; commit; select length('é')`:                                              "ERROR 0A000",
			`set client_encoding = utf8; set standard_conforming_strings = on; begin; select length('é\n'); commit`: "",
			`set standard_conforming_strings = off; begin; select length('é'); commit`:                              "",
		} {
			got, err := pgtest.Connect(t, r.proxies[0]).Do("Query " + text)
			testkit.Must(t, err)
			direct, err := pgtest.Connect(t, r.direct).Do("Query " + text)
			if testkit.Must(t, err); got.Failure() != want || want == "" && !slices.Equal(got, direct) {
				t.Errorf("%s\n%s", text, got)
			}
		}
	})
}
