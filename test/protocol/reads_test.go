package protocol

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/probe"
	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

func TestReplicasServeFreshReadsWithAndWithoutProbes(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 20)
		createRoles(t, dsn)
		alice := pgtest.Connect(t, pgtest.As(t, dsn, "alice"))
		alice.Exec(t, "create table counter as select 0 as n")
		primary, writes, server := cluster.PrimaryNode(t).DSN, 0, ""
		readOwnWrites := func() {
			for range 10 {
				testkit.Eventually(t, "a replica to serve a read", func() error {
					writes++
					row := alice.Exec(t, "update counter set n = n + 1", "select n, inet_server_port() from counter")[0]
					n, port, _ := strings.Cut(row, " ")
					if n != fmt.Sprint(writes) {
						t.Fatalf("port %s showed %s after write %d", port, n, writes)
					}
					for _, node := range cluster.Info().Nodes {
						if strings.Contains(node.DSN, ":"+port+"/") {
							server = node.DSN
						}
					}
					if server == primary {
						return errors.New("the primary did")
					}
					return nil
				})
			}
		}
		readOwnWrites()

		// The probe needs no privilege, and trusts only a node that has a WAL receiver.
		receiving := func(dsn string) bool {
			return strings.HasPrefix(pgtest.Exec(t, pgtest.As(t, dsn, "alice"), probe.Position)[0], "t ")
		}
		if receiving(primary) {
			t.Error("the primary passes for a standby")
		}
		testkit.Eventually(t, "a standby to vouch for its positions", func() error {
			if !receiving(server) {
				return errors.New("it does not")
			}
			return nil
		})

		pgtest.Exec(t, dsn, "revoke execute on function pg_last_wal_replay_lsn from public")
		readOwnWrites()
	})
}
