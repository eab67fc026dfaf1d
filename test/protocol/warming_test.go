package protocol

import (
	"errors"
	"math"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestTheSuccessorPlansAWriteAndNeverRunsIt(t *testing.T) {
	t.Parallel()
	cluster, tap, dsn := startSmall(t, 18, 40)
	pgtest.Exec(t, dsn, "create table ledger (tag text)")
	clients := []*pgtest.Client{pgtest.Connect(t, dsn), pgtest.Connect(t, dsn), pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)}
	var cuts []*pgtest.Cut
	testkit.Eventually(t, "the successor to plan a write", func() error {
		planned := metric(t, cluster, "holdfast_successor_statements_planned_total")
		for _, client := range clients { // whose open blocks are a load that is worth a reserve
			cut := tap.CutTagged(pgtest.ToServer, math.MaxInt)
			cuts = append(cuts, cut)
			client.Exec(t, "commit", "begin", "insert into ledger values ('"+cut.Tag+"')")
		}
		if planned == 0 {
			return errors.New("it has planned none")
		}
		return nil
	})
	for _, cut := range cuts {
		if n := cut.Carriers(); n != 1 {
			t.Errorf("%s ran on %d connections", cut.Tag, n)
		}
	}
}
