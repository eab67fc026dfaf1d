package relay

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/proxy/pool"
)

func TestTheWinnersBackendOutlivesTheEpochWithReadsOnIt(t *testing.T) {
	w, readers, writers := newFleetShare(t)
	readers.perTurn = 1
	onStandby := func(b *Backend) bool { return b.id.Node == "b" && b.State == pool.Busy && len(b.users) > 0 }
	for deadline := w.now + time.Second; !slices.ContainsFunc(w.relay.backends, onStandby); w.play(time.Microsecond, readers) {
		if w.now > deadline {
			t.Fatal("no read runs on the standby")
		}
	}
	kept := w.openOn("b")
	w.loginCost = time.Hour
	w.crash()
	w.promote()
	readers.perTurn, writers.perTurn = 0.2, 0.05
	w.play(200*time.Millisecond, readers, writers)
	if now := w.openOn("b"); !slices.Equal(now, kept) || writers.served < 40 {
		t.Errorf("%d of %d backends are left, and %d writes were served", len(now), len(kept), writers.served)
	}
}
