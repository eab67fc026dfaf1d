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
		whoAmI     = "Query select current_user where txid_current() > 0" // on the primary
	)
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 20)
		createRoles(t, dsn)
		primary, bob := cluster.PrimaryNode(t).DSN, pgtest.As(t, dsn, "bob")
		pgtest.Exec(t, primary, "grant clerk to bob", setDefault)
		var early []*pgtest.Client
		for range 8 {
			early = append(early, pgtest.Connect(t, bob))
		}
		pgtest.Exec(t, primary, "alter role bob reset all")
		for _, client := range early { // each holds one backend, so the last gets a new one
			client.Exec(t, "begin", "select txid_current()")
		}
		early[len(early)-1].Exec(t, "commit")
		pgtest.Exec(t, primary, setDefault)
		wantRows(t, pgtest.Connect(t, bob), whoAmI, "clerk")
	})
}
