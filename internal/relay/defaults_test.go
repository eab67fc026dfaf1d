package relay

import (
	"testing"

	"holdfast/internal/control"
)

// A session that logs in after a change to the catalog of defaults may use what
// an older backend has told, only if a lookup has cleared that backend.
func TestWhatADoubtfulBackendToldReachesNoLaterSession(t *testing.T) {
	for _, proven := range []bool{false, true} {
		w := newSimulation(t, 1, 2)
		logIn := func(edits int64) *Session {
			s := w.relay.NewSession(&Client{})
			s.Start(&pipe{}, Identity{User: "u", Database: "d", Edits: control.Edits{Before: edits, After: edits}})
			return s
		}
		first := logIn(1)
		for first.told == nil {
			w.turn(1)
		}
		b := w.relay.backends[0]
		if proven {
			b.DefaultsAre("", first.class.Edits)
		}
		b.retire()
		later := logIn(2)
		w.want("greeted at once", later.told != nil, proven)
		w.want("taken to be read committed", !later.class.snapshotDefault, proven)
		for later.told == nil {
			w.turn(1)
		}
		w.want("taken to be repeatable read in the end", later.class.snapshotDefault, false)
	}
}
