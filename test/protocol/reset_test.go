package protocol

import (
	"errors"
	"fmt"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The backend did not log in with the session's values, and the proxy must put them back.
func TestAResetOfAStartupSettingTakesNoSnapshot(t *testing.T) {
	const (
		begin  = "Query begin isolation level repeatable read"
		level  = "Query set transaction isolation level serializable"
		secret = `it's \ é`
	)
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 8)
		server := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		pgtest.Exec(t, dsn, `create schema "Odd one"; create table "Odd one".invoices (); create table others ()`)
		server.Exec(t, `set search_path = "Odd one"`)
		for i, c := range []struct {
			name  string
			steps []string
			locks bool // the insert commits while the session waits for its lock
			seen  bool
		}{
			{"a lock", []string{begin, "Query reset app.key"}, true, true},
			{"a lock after RESET ALL", []string{begin, "Run reset all | Sync"}, true, true},
			{"a second lock", []string{begin, "Query lock others", "Query reset all"}, true, true},
			{"a pinned session", []string{"Query create temp table basket ()", begin, "Run reset all | Sync"}, true, true},
			{"SET CONSTRAINTS", []string{begin, "Query reset all", "Query set constraints all deferred"}, true, true},
			{"NOTIFY", []string{begin, "Query reset all", "Query notify news"}, true, true},
			{"a level in a pinned session", []string{"Query create temp table basket ()", "Query begin", "Query reset app.key", level}, true, true},
			{"a level after NOTIFY", []string{"Query begin", "Query notify news", "Query reset app.key", level}, true, true},
			{"NOTIFY and then a level", []string{"Query begin", "Query reset app.key", "Query notify news", level}, true, true},
			{"a later query", []string{begin, "Query set local app.key to default"}, false, true},
			{"an earlier set_config", []string{begin, "Query select set_config('app.other', random()::text, true)", "Query reset all"}, false, false},
			{"an earlier Parse", []string{begin, "Parse s select 1 | Sync", "Query reset all"}, false, false},
		} {
			t.Run(c.name, func(t *testing.T) {
				key := fmt.Sprint(secret, i) // so that no backend has logged in with it
				client, err := pgtest.Dial(dsn, map[string]string{"app.key": key, "search_path": `"Odd one",PUBLIC`})
				testkit.Must(t, err)
				defer client.Close()
				client.Exec(t, "set app.key = other")
				want := server.Exec(t, fmt.Sprintf("select count(*) + %t::int from invoices", c.seen))
				for _, step := range c.steps {
					_, err := client.Must(step)
					testkit.Must(t, err)
				}
				if shown := server.Exec(t, "select query from pg_stat_activity where query like 'SET%app%'"); shown != nil {
					t.Errorf("pg_stat_activity shows %q", shown)
				}
				server.Exec(t, "begin", "lock invoices", "insert into invoices default values")
				if c.locks {
					_, err = client.Do("Query lock invoices | until nothing")
					testkit.Must(t, err)
					testkit.Eventually(t, "the lock to wait", func() error {
						if server.Exec(t, "select from pg_locks where relation = 'invoices'::regclass and mode = 'AccessExclusiveLock' and not granted") == nil {
							return errors.New("it does not")
						}
						return nil
					})
				}
				if server.Exec(t, "commit"); c.locks {
					wantRows(t, client, "until ReadyForQuery")
				}
				wantRows(t, client, "Query select count(*) from invoices", want...)
				if got := client.Exec(t, "select current_setting('app.key') = $$"+key+"$$, current_schemas(false) = '{Odd one,public}'; commit"); got[0] != "t t" {
					t.Errorf("whether the key and the path are back: %q", got)
				}
			})
		}
	})
}
