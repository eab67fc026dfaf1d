package streams

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

func TestASlotThatIsMadeDuringASwitchoverFollows(t *testing.T) {
	t.Parallel()
	r := start(t, 18, 2)
	old, holder, switched := r.PrimaryNode(t), pgtest.Connect(t, r.DSN(0)), make(chan error, 1)
	holder.Exec(t, "begin", "lock events in row exclusive mode") // the drain waits for it, and it has no xid
	go func() { switched <- r.Switchover(t.Context(), "") }()
	testkit.Eventually(t, "the switchover has looked for slots", func() error {
		if log, err := os.ReadFile(r.LogPath(old.Name)); !bytes.Contains(log, []byte("beginning a switchover")) {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
	pgtest.Exec(t, old.DSN, "select pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)")
	holder.Exec(t, "commit")
	testkit.Must(t, testkit.Receive(t, switched))
	pgtest.Exec(t, r.DSN(0), "select pg_logical_slot_peek_changes('feed', null, null)")
}
