package patroni

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

func (r *rig) await(conn *pgx.Conn, sql, want string) {
	r.Helper()
	testkit.Eventually(r, sql+" to give "+want, func() error {
		if got := answer(testkit.Context(r), conn, sql); got != want {
			return errors.New(got)
		}
		return nil
	})
}

// The server ends a commit's wait, though no standby has it. Neither its client
// is told, nor one whose statement was already running.
func TestTheServersWordAcknowledgesNothing(t *testing.T) {
	for name, cutShort := range map[string]func(*rig, *peers.PatroniMember){
		"synchronous mode is turned off": func(r *rig, primary *peers.PatroniMember) {
			testkit.Must(r, r.rest(primary, http.MethodPatch, "/config", `{"synchronous_mode": false}`))
		},
		"a consumer of the log meets *": func(r *rig, primary *peers.PatroniMember) {
			consumer, err := peers.Start(r.path("consumer", ".log"), filepath.Join(testkit.PGBin(r.T, *release), "pg_receivewal"),
				"--dbname", primary.URL.String(), "--synchronous", "--directory", testkit.Dir(r.T))
			testkit.Must(r, err)
			r.processes["consumer"] = consumer
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, ctx := start(t), testkit.LongContext(t)
			primary := r.primary()
			writer, reader, direct := testkit.Connect(t, r.dsns[0]), testkit.Connect(t, r.dsns[1]), testkit.Connect(t, primary.URL.String())
			r.run(writer, `create table note (text text); create function poll() returns text language plpgsql as $$
				begin while not exists (select from note) loop perform pg_sleep(0.001); end loop; return 'shown'; end $$`)
			r.run(writer, "begin; insert into note values ('alone')")
			r.run(reader, "begin; select pg_current_xact_id()")
			seen, told := make(chan string, 1), make(chan error, 1)
			go func() { seen <- answer(ctx, reader, "select poll()") }()
			r.await(direct, "select count(*)::text from pg_stat_activity where wait_event = 'PgSleep' and query = 'select poll()'", "1")

			resume := testkit.StopSenders(t, primary.URL.String(), "true")
			go func() {
				_, err := writer.Exec(ctx, "commit")
				told <- err
			}()
			r.await(direct, "select (count(*) > 0)::text from pg_stat_activity where wait_event = 'SyncRep' and application_name not like 'holdfast%'", "true")
			for _, m := range r.patroni.Members {
				if m != primary {
					m.Kill()
				}
			}
			resume()
			cutShort(r, primary)
			r.await(direct, "select count(*)::text from note", "1")
			if err, got := <-told, <-seen; err == nil || got == "shown" {
				t.Errorf("with no standby, the commit gave %v, and the reader got %s", err, got)
			}
		})
	}
}
