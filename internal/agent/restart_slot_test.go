package agent_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestAPlannedStopKeepsThePrimaryAndItsLogicalSlots(t *testing.T) {
	for name, touched := range map[string]bool{"with its log": false, "with another log": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 18, local.Options{Configure: withSettings(map[string]string{"wal_level": "logical"})})
			r.Healthy(t)
			epoch, first := r.epoch(), r.PrimaryNode(t).Name // a tie would go to that one
			r.powerOff(first)
			r.awaitEpochAfter(epoch)
			r.powerOn(first)
			r.Healthy(t)
			primary := r.PrimaryNode(t)
			_, err := testkit.Connect(t, primary.DSN).Exec(r.ctx(), "select pg_create_logical_replication_slot('cdc', 'test_decoding')")
			testkit.Must(t, err)
			r.exec("insert into t values (-1)")
			r.Stop()
			if touched {
				segments, _ := filepath.Glob(filepath.Join(primary.DataDir, "pg_wal", "????????????????????????"))
				testkit.Must(t, os.Chtimes(segments[0], time.Time{}, time.Unix(1, 0)))
			}
			again := testkit.StartCluster(t, r.Options)
			if now := again.PrimaryNode(t).Name; (now == primary.Name) == touched {
				t.Fatalf("the primary was %s, and is %s", primary.Name, now)
			}
			if !touched {
				awaitAnswer(t, primary.DSN, "select count(*) from pg_logical_slot_peek_changes('cdc', null, null) where data like 'table public.t:%'", "1")
			}
		})
	}
}

func TestALossOfPowerKeepsThePrimaryAndItsLogicalSlots(t *testing.T) {
	r := newRig(t, 18, local.Options{Configure: withSettings(map[string]string{"wal_level": "logical"})})
	r.Healthy(t)
	epoch, primary := r.epoch(), r.PrimaryNode(t)
	_, err := testkit.Connect(t, primary.DSN).Exec(r.ctx(), "select pg_create_logical_replication_slot('cdc', 'test_decoding')")
	testkit.Must(t, err)
	r.exec("insert into t values (-1)")
	var all []string
	for _, node := range r.Info().Nodes {
		all = append(all, node.Name)
	}
	r.powerOff(all...)
	r.powerOn(all...)
	r.awaitEpochAfter(epoch)
	if now := r.PrimaryNode(t).Name; now != primary.Name {
		t.Fatalf("the primary was %s, and is %s", primary.Name, now)
	}
	awaitAnswer(t, primary.DSN, "select count(*) from pg_logical_slot_peek_changes('cdc', null, null) where data like 'table public.t:%'", "1")
}
