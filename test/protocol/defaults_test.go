package protocol

import (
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
