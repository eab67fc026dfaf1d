package relay

import (
	"testing"

	"holdfast/internal/proxy/relay/placing"
)

func TestThePrimaryServesAFewClientsOnlyBesideWrites(t *testing.T) {
	for name, c := range map[string]struct {
		clients           int
		writes, onPrimary bool
	}{"a few": {4, true, true}, "a few, and no writes": {4, false, false}, "more": {placing.FewClients + 1, true, false}} {
		w := newSimulation(t, 1, 8)
		if w.relay.cfg.ServesFew = true; c.writes {
			w.writeRate = 0.1
		}
		readers := w.newCrowd("u", readCount, c.clients)
		readers.perTurn = float64(c.clients)
		w.play(placing.LoneAfter*9/10, readers)
		w.want(name+": reads on the primary at first", w.relay.counters.PrimaryReads, uint64(0))
		w.play(placing.LoneAfter/5, readers)
		before := w.relay.counters
		w.play(10*placing.TrialGap, readers)
		primary, replica := w.relay.counters.PrimaryReads-before.PrimaryReads, w.relay.counters.ReplicaReads-before.ReplicaReads
		if (primary > 0) != c.onPrimary || replica < 9 || c.onPrimary && replica > 11 {
			t.Errorf("%s: %d reads on the primary and %d on the replica", name, primary, replica)
		}
	}
}
