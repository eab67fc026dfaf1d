package protocol

import (
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// A backend checks the first login with each set of startup settings, and each backend has the setting.
func TestALoginIsNotRefusedForAnotherSessionsSetting(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 2)
		createRoles(t, dsn)
		pgtest.Exec(t, dsn, "create role loader; grant set on parameter session_replication_role to loader; grant loader to clerk; alter role clerk noinherit; revoke loader from clerk; grant loader to clerk")
		alice := pgtest.As(t, dsn, "alice")
		const show = "Query select current_setting('session_replication_role') from txid_current()"
		loaders := []*pgtest.Client{pgtest.Connect(t, alice), pgtest.Connect(t, alice)}
		for _, loader := range loaders {
			loader.Exec(t, "set role loader", "set session_replication_role = replica")
		}
		for _, name := range []string{"first", "second"} {
			for _, loader := range loaders {
				loader.Exec(t, "begin")
				wantRows(t, loader, show, "replica")
			}
			for _, loader := range loaders {
				loader.Exec(t, "commit")
			}
			newcomer, err := pgtest.Dial(alice, map[string]string{"application_name": name})
			testkit.Must(t, err)
			wantRows(t, newcomer, show, "origin")
			newcomer.Close()
		}
	})
}
