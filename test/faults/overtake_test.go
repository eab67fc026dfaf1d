package faults_test

import (
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestADirectCommitAheadOfAReplay(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version)})
		for _, o := range pgtest.Overtakings {
			t.Run(o.Name, func(t *testing.T) {
				c.Healthy(t)
				var standbys []string
				for _, n := range c.Standbys(t) {
					standbys = append(standbys, n.DSN)
				}
				o.Play(t, c.DSN(0), standbys, func() string { return crashForNext(t, c).DSN })
			})
		}
	})
}

// crashForNext does not make work wait for the replays, so they may take any time.
func crashForNext(t *testing.T, c *testkit.Cluster) (next local.NodeInfo) {
	old := c.KillPrimary(t)
	for next.Name == "" || next.Name == old && pgtest.Exec(t, next.DSN, "select pg_is_in_recovery()")[0] != "f" {
		next = c.PrimaryNode(t)
	}
	return next
}

func TestADirectCommitAheadOfAReplayOnTheBuiltinDatabase(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin", Proxies: 1})
	c.Healthy(t)
	client := pgtest.Connect(t, c.DSN(0))
	client.Exec(t, "create table prices (id int primary key, price int)", "insert into prices values (1, 1)", "begin", "update prices set price = 3 where id = 1")
	resume := testkit.Freeze(t, c.ProxyPIDs("proxy1")...)
	pgtest.Exec(t, crashForNext(t, c).DSN, "update prices set price = 2 where id = 1")
	resume()
	wantFailure(t, client, "commit", "ERROR 40001")
}
