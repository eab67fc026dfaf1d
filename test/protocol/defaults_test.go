package protocol

import (
	"errors"
	"testing"

	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

// No login sees the time in between, but a backend is opened in it.
func TestDefaultsThatComeBackReachANewSession(t *testing.T) {
	const (
		setDefault = "alter role bob set role clerk"
		noDefault  = "alter role bob reset all"
	)
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 40)
		createRoles(t, dsn)
		primary, bob := cluster.PrimaryNode(t).DSN, pgtest.As(t, dsn, "bob")
		pgtest.Exec(t, primary, "grant clerk to bob")
		changeAndChangeBack(t, primary, bob, noDefault, setDefault, "bob")
		changeAndChangeBack(t, primary, bob, setDefault, noDefault, "clerk")
	})
}

func changeAndChangeBack(t *testing.T, primary, bob, usual, between, wantUser string) {
	pgtest.Exec(t, primary, usual)
	var early []*pgtest.Client
	for range 8 {
		early = append(early, pgtest.Connect(t, bob))
	}
	pgtest.Exec(t, primary, between)
	for _, client := range early { // each holds one backend, so the last gets a new one
		client.Exec(t, "begin", "select txid_current()")
	}
	early[len(early)-1].Exec(t, "commit")
	pgtest.Connect(t, pgtest.As(t, bob, "alice")).Close() // its role is looked up after the new backends' were
	pgtest.Exec(t, primary, usual)
	wantRows(t, pgtest.Connect(t, bob), "Query select current_user where txid_current() > 0", wantUser) // on the primary
}

// No lookup sees the time in between. A lock holds a backend in the middle of
// applying its defaults, until they have been taken back.
func TestDefaultsOfOneBackendsLoginReachNoLaterSession(t *testing.T) {
	const waiting = "select pid from pg_locks where relation = 'pg_ts_config'::regclass and not granted"
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 40)
		createRoles(t, dsn)
		primary, bob := cluster.PrimaryNode(t).DSN, pgtest.As(t, dsn, "bob")
		admin, holder := pgtest.Connect(t, primary), pgtest.Connect(t, primary)
		first, second := pgtest.Connect(t, bob), pgtest.Connect(t, bob)
		first.Exec(t, "begin", "select txid_current()") // so that the second needs a new backend
		admin.Exec(t, waiting, "alter role bob set app.between = 'seen'", "alter role bob set default_text_search_config = 'simple'")
		holder.Exec(t, "begin", "lock pg_ts_config")
		answered := make(chan error, 1)
		go func() {
			_, err := second.Must("Query select txid_current()")
			answered <- err
		}()
		testkit.Eventually(t, "a backend waits in its login", func() error {
			if len(admin.Exec(t, waiting)) == 0 {
				return errors.New("none does")
			}
			return nil
		})
		admin.Exec(t, "alter role bob reset all")
		holder.Exec(t, "commit")
		testkit.Must(t, testkit.Receive(t, answered))
		wantRows(t, pgtest.Connect(t, bob), "Query select coalesce(current_setting('app.between', true), 'none') where txid_current() > 0", "none")
	})
}
