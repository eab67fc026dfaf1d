package protocol

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// A direct connection terminates the proxy's only backend: first while it is idle, and then while it waits for a lock.
func TestATerminatedBackendEndsOnlyWorkThatItHasBegun(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		server, console := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), pgtest.Connect(t, strings.Replace(dsn, "/app", "/holdfast", 1))
		pgtest.Exec(t, dsn, "create table t (); create procedure add() language plpgsql as $$ begin insert into t default values; commit; end $$")
		for request, adds := range map[string]int{
			"Query table t": 0, "Run table t | Sync": 0, "Query insert into t default values": 1, "Query call add()": 1,
			"Query begin isolation level serializable; insert into t default values; commit": 1,
		} {
			client := pgtest.Connect(t, dsn)
			send := func() {
				_, err := client.Do(request + " | until nothing")
				testkit.Must(t, err)
			}
			pid := client.Exec(t, "set holdfast.pids = backend", "delete from t", "select pg_backend_pid()")[0]
			process, err := strconv.Atoi(pid)
			testkit.Must(t, err)
			awaitBackend(t, console, pid, "idle")
			func() {
				defer testkit.Freeze(t, process)()
				server.Exec(t, "select pg_terminate_backend("+pid+")")
				send()
				awaitBackend(t, console, pid, "active")
			}()
			wantRows(t, client, "until ReadyForQuery")
			wantRows(t, client, "Query select count(*) from t", strconv.Itoa(adds))

			server.Exec(t, "begin", "lock table t")
			send()
			testkit.Eventually(t, "the request to wait, and be terminated", func() error {
				if server.Exec(t, "select pg_terminate_backend(pid) from pg_locks where relation = 't'::regclass and not granted") == nil {
					return fmt.Errorf("%s does not wait", request)
				}
				return nil
			})
			replies, err := client.Do("until EOF")
			if testkit.Must(t, err); !slices.Contains(replies.Of("ErrorResponse"), "FATAL 57P01") {
				t.Fatalf("%s was terminated, and got\n%s", request, replies)
			}
			server.Exec(t, "rollback")
			wantRows(t, server, "Query select count(*) from t", strconv.Itoa(adds))
		}
	})
}

// awaitBackend waits until the proxy lists a backend in that state.
func awaitBackend(t *testing.T, console *pgtest.Client, pid, state string) {
	t.Helper()
	testkit.Eventually(t, "the backend is "+state, func() error {
		rows := console.Exec(t, "show servers")
		if !slices.ContainsFunc(rows, func(row string) bool { f := strings.Fields(row); return f[1] == pid && f[4] == state }) {
			return fmt.Errorf("the proxy lists %q", rows)
		}
		return nil
	})
}
