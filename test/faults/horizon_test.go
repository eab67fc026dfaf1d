package faults_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"holdfast/internal/config"
	"holdfast/internal/control"
	"holdfast/internal/control/client"
	"holdfast/internal/local"
	"holdfast/internal/testkit"
)

// A next primary reads only what is newer than the horizon that a proxy quotes, and it uses again the xids that it never saw.
func TestTheCatalogsHorizonStaysBelowWhatTheStandbysWouldHandOut(t *testing.T) {
	t.Parallel()
	cluster, _ := startWorker(t, local.Options{PGBin: testkit.PGBin(t, 18)})
	primary, standby := testkit.Connect(t, cluster.PrimaryNode(t).DSN), testkit.Connect(t, cluster.Standbys(t)[0].DSN)
	file, err := config.Load(cluster.ConfigPath("db1"))
	testkit.Must(t, err)
	agents, err := client.New(file.Control(slog.New(slog.DiscardHandler)))
	testkit.Must(t, err)
	go agents.Run(t.Context(), client.Events{})
	look := control.Look{Database: primary.Config().Database}
	horizon := func() int {
		looked, err := agents.LookAtCatalog(testkit.Context(t), look)
		testkit.Must(t, err)
		return int(looked.Horizon)
	}
	above := func(xid int) {
		testkit.Eventually(t, "the horizon moves on", func() error {
			if horizon() <= xid {
				return errors.New("it has not")
			}
			return nil
		})
	}
	above(0)

	resume := testkit.StopSenders(t, cluster.PrimaryNode(t).DSN, "true")
	execute(t, primary, "SET synchronous_commit = off", "DO $$ BEGIN FOR i IN 1..1000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$", "CREATE TABLE u ()")
	const next = "SELECT txid_snapshot_xmax(txid_current_snapshot())::int"
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; time.Sleep(50 * time.Millisecond) {
		if told, unused := horizon(), number(t, standby, next); told > unused {
			t.Errorf("the horizon is %d, and a standby would go on from %d", told, unused)
			break
		}
	}
	resume()
	above(number(t, primary, "SELECT xmin::text::int FROM pg_class WHERE relname = 'u'"))
}
