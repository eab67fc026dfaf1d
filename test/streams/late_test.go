package streams

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestASlotThatIsMadeDuringASwitchoverIsNotLeftBehind(t *testing.T) {
	t.Parallel()
	r := start(t, 18, 2, func(_ string, f *config.File) { f.Agent.Settings["hot_standby_feedback"] = false }) // so no standby can copy it
	old, holder, switched := r.PrimaryNode(t), pgtest.Connect(t, r.DSN(0)), make(chan error, 1)
	holder.Exec(t, "begin", "lock events in row exclusive mode") // the drain waits for it, and it has no xid
	switchover := testkit.Command(t, testkit.Binary(t), "switchover", "--timeout", "10s", "--config", r.ConfigPath(old.Name))
	go func() { switched <- switchover.Run() }()
	testkit.Eventually(t, "the switchover has looked for slots", func() error {
		if log, err := os.ReadFile(r.LogPath(old.Name)); !bytes.Contains(log, []byte("beginning a switchover")) {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
	pgtest.Exec(t, old.DSN, "select pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)")
	holder.Exec(t, "commit")
	if testkit.Receive(t, switched) == nil {
		t.Error("the switchover was not refused")
	}
	pgtest.Exec(t, r.DSN(0), "select pg_logical_slot_peek_changes('feed', null, null)")
}
