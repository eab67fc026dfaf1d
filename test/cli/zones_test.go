package cli

import (
	"fmt"
	"syscall"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// The zones are db1 and db4, db2 and db5, and db3. Only the first three vote, and db4 is for reports.
func TestZonesAndDuties(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version), Replicas: 4, Zones: 3, Configure: func(member string, f *config.File) {
			testkit.Patient(member, f)
			f.Nodes[1].Priority, f.Nodes[2].Priority = new(3), new(2)
			f.Nodes[3].Voter, f.Nodes[4].Voter, f.Nodes[3].Reads = new(false), new(false), new(false)
		}})
		dir, nodes, file := c.Options.Dir, c.Info().Nodes, c.ConfigPath("db1")
		awaitQuorum := func(want int) {
			testkit.Eventually(t, "the voters change", func() error {
				if s := status(t, dir); s.Quorum != want || s.Primary != "db2" || s.Successor != "db3" || !s.Nodes[3].NoVote {
					return fmt.Errorf("%+v", s)
				}
				return nil
			})
		}
		awaitQuorum(1)
		expect(t, 0, "commits wait for 1 of 2 standbys", "status", "--dir", dir)
		expect(t, 0, "proxy2  zone2", "status", "--dir", dir)
		expect(t, 1, "db4 has voter = false", "switchover", "--config", file, "--to", "db4")

		const node = "select substr(current_setting('holdfast.node'), 3)::int8"
		testkit.Eventually(t, "each proxy reads in its zone", func() error {
			for i := range 20 {
				execute(t, c.DSN(i%2), "select pg_current_xact_id()") // the primary would take a run of lone reads
				if n := number(t, c.DSN(i%2), node); n == 4 {
					t.Fatal("the node for reports served a read")
				} else if n != []int64{1, 5}[i%2] {
					return fmt.Errorf("db%d served a read", n)
				}
			}
			return nil
		})

		// A report holds up its node's replay, and neither the primary's vacuum nor anyone's commit.
		execute(t, c.DSN(0), "create table sales as select 1 as n")
		report := testkit.Connect(t, nodes[3].DSN+"?target_session_attrs=standby")
		testkit.Eventually(t, "the table arrives", func() error {
			_, err := report.Exec(testkit.Context(t), "rollback; begin isolation level repeatable read; select from sales")
			return err
		})
		execute(t, c.DSN(0), "truncate sales")
		if n := number(t, c.DSN(1), "select count(*) from sales"); n != 0 {
			t.Errorf("a read saw %d rows", n)
		}
		if number(t, nodes[1].DSN, "select count(*) from pg_replication_slots where slot_name like '%db4%' and active and xmin is null") != 1 {
			t.Error("the report holds back the primary's vacuum")
		}
		var rows int
		if testkit.Must(t, report.QueryRow(testkit.Context(t), "select count(*) from sales").Scan(&rows)); rows != 1 {
			t.Errorf("the report sees %d rows", rows)
		}

		// Only db5's own file gives it a vote.
		rewrite(t, c.ConfigPath("db5"), c.ConfigPath("db5"), func(f *config.File) { f.Nodes[4].Voter = nil })
		testkit.Must(t, syscall.Kill(nodes[4].AgentPID, syscall.SIGUSR2))
		awaitQuorum(2)
		expect(t, 0, "at present, zone zone2 has 2 of the 4 voters", "check", "--config", file)
		expect(t, 0, "db5 runs with another zone, priority, voter or reads", "check", "--config", file)
	})
}
