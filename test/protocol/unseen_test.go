package protocol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/proxy/session"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each of these changes a session in a way that its text does not show, and ends with no block open and nothing that
// pins. They are patterns as in program_test.go, and " / " separates statements.
var episodes = []string{
	"insert into {users|other.users|visits} (mail) values ('{bob.other.com|other.users|x}') {|-- other.users}",
	"insert into users (mail) select mail from other.users limit 1",
	"{set search_path = other, public|reset search_path} / select public.register()",
	"create temp table staging (v text) / create trigger note before insert on staging for each row execute function public.note() / " +
		"insert into staging values ('t#'){|| returning 1/0} / {drop table staging|discard temp}",
	"create temp view mine as table public.notes / begin / insert into mine values ('v#') / {commit|rollback} / drop view mine",
	"select public.run('set_config(''{app.a|app.b|application_name}'', ''s#'', {true|false|false}){||, 1/0}')",
	"select public.run('set_config(''work_mem'', {null|''#MB''}, false)')",
	"{set role clerk|reset role|select public.run('set_config(''role'', ''{clerk|none}'', false)')}",
	"begin / insert into public.notes values ('c#') / {commit|rollback} and chain / {select 1/0|set app.b = 'b#'|select public.register()} / commit",
	"set pg_trgm.similarity_threshold = {0.6666666|0.666667|0.#}",
}

const (
	episodesSchema = `create extension pg_trgm; create schema other; create table other.users (id serial, mail text); insert into other.users default values;
		create table users (id serial, mail text); create table visits (id serial, mail text); create table notes (v text);
		alter sequence users_id_seq restart 1000; alter sequence visits_id_seq restart 2000;
		create function register() returns void language sql set search_path = public as 'insert into users default values';
		create function note() returns trigger language plpgsql as $$ begin perform set_config('app.a', new.v, false); return new; end $$;
		create trigger note before insert on notes for each row execute function note();
		create function run(x text) returns void language plpgsql as $$ begin execute 'select ' || reverse(reverse(x)); end $$;
		grant all on schema other to public; grant all on all tables in schema public, other to public; grant all on all sequences in schema public, other to public`
	observeEpisodes = "select current_user, current_setting('app.a'), current_setting('app.b'), current_setting('application_name'), " +
		"current_setting('work_mem'), 'abcdefg' operator(public.%) 'abcdef'"
)

func TestRandomChangesThatNoTextShows(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		direct, proxied := newStage(t, r.direct), newStage(t, r.proxies[0])
		var played []string
		ranDDL := map[int]bool{} // since its last sure draw
		play := func(client int, text string) {
			t.Helper()
			step := pgtest.Step{Client: fmt.Sprint("a", client), Text: text}
			played = append(played, step.String())
			want, got := do(t, direct, step), do(t, proxied, step)
			ranDDL[client] = strings.Contains(text, "create ") || ranDDL[client] && !strings.Contains(text, "(mail)")
			lost := ranDDL[client] && strings.Contains(got.String(), session.Lost) // DDL may have dropped the sequence of a later draw
			if !slices.Equal(got.Brief(), want.Brief()) && !lost {
				t.Fatalf("%s\n%s", strings.Join(played, "\n"), difference(step, got, want))
			}
		}
		const sessions = 6
		play(0, "Query "+strings.Join(strings.Fields(episodesSchema), " "))
		for client := range sessions {
			play(client, "Query set app.a = a; set app.b = b; insert into visits default values")
		}
		endBackends := func() { pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN).Terminate(t, r.cluster, alicesIdle) }
		// Sequences skip values at a failover, so that comes last.
		faults := append(slices.Repeat([]func(){endBackends, func() { r.killWorker(t) }}, *effort), endBackends, func() { r.cluster.KillPrimary(t) })
		g := generator{Rand: rand.New(rand.NewPCG(*seed, 2)), patterns: episodes}
		for _, fault := range faults {
			for i := range 5 * sessions {
				for sql := range strings.SplitSeq(g.sql(), " / ") {
					play(i%sessions, fmt.Sprintf([]string{"Query %s", "Run %s | Sync"}[g.IntN(2)], sql))
				}
			}
			fault()
			for client := range sessions {
				play(client, "Query "+observeEpisodes)
				play(client, "Query select lastval()")
			}
		}
	})
}

// killWorker returns when the first proxy has another.
func (r *rig) killWorker(t *testing.T) {
	workers := func() []int { return local.WorkerPIDs(r.cluster.ConfigPath("proxy1")) }
	old := workers()
	testkit.Must(t, syscall.Kill(old[0], syscall.SIGKILL))
	testkit.Eventually(t, "the proxy has a new worker", func() error {
		if now := workers(); len(now) != 1 || now[0] == old[0] {
			return fmt.Errorf("it has %v", now)
		}
		return nil
	})
}
