package protocol

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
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
		admin.Exec(t, "create table items (id int)", "grant select on items to bob", "alter database app set default_transaction_isolation = 'repeatable read'")
		first, second := pgtest.Connect(t, bob), pgtest.Connect(t, bob)
		first.Exec(t, "begin", "select txid_current()") // so that the second needs a new backend
		admin.Exec(t, waiting, "alter role bob set app.between = 'seen'", "alter role bob set default_text_search_config = 'simple'",
			"alter role bob set default_transaction_isolation = 'read committed'")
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
		first.Exec(t, "commit") // so that no further backend is needed
		later := pgtest.Connect(t, bob)
		later.Exec(t, "begin read only", "select count(*) from items")
		admin.Exec(t, "insert into items values (1)")
		wantRows(t, later, "Query select count(*) from items | Query commit", "0") // its reads are repeatable
		wantRows(t, later, "Query select coalesce(current_setting('app.between', true), 'none') where txid_current() > 0", "none")
	})
}

// A reload changes the level of the backends that are open, and ALTER SYSTEM reaches only one server.
func TestNewSessionsHaveTheIsolationLevelOfThePrimarysConfiguration(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 40)
		admin := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		admin.Exec(t, "create table items (id int)")
		pgtest.Connect(t, dsn).Exec(t, "select txid_current()")
		admin.Exec(t, "alter system set default_transaction_isolation = 'repeatable read'", "select pg_reload_conf()")
		testkit.Eventually(t, "the reload is done", func() error {
			if level := pgtest.Exec(t, cluster.PrimaryNode(t).DSN, "show default_transaction_isolation")[0]; !strings.Contains(level, "repeatable") {
				return errors.New(level)
			}
			return nil
		})
		client, eager := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		eager.Exec(t, "set default_transaction_isolation = 'read committed'")
		for _, when := range []string{"at first", "once a standby has served the same user"} {
			before := client.Exec(t, "begin read only", "select count(*) from items")
			admin.Exec(t, "insert into items values (1)")
			after := client.Exec(t, "select count(*) from items")
			if client.Exec(t, "commit"); !slices.Equal(before, after) {
				t.Fatalf("%s, one transaction counted %s and then %s", when, before, after)
			}
			testkit.Eventually(t, "a standby serves a read", func() error {
				if eager.Exec(t, "select count(*) from items"); !hasBackendOnAStandby(t, cluster) {
					return errors.New("none has")
				}
				return nil
			})
		}
	})
}

func hasBackendOnAStandby(t *testing.T, cluster *testkit.Cluster) bool {
	return slices.ContainsFunc(cluster.Info().Nodes, func(node local.NodeInfo) bool {
		return len(pgtest.Exec(t, node.DSN, "select pid from pg_stat_activity where pg_is_in_recovery() and datname = 'app' and pid <> pg_backend_pid() and query ~ 'items|lsn'")) > 0
	})
}
