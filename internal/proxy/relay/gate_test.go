package relay

import (
	"cmp"
	"encoding/binary"
	"time"

	"holdfast/internal/shared/control"
)

// replayGate models the agent's side of letting replays go first, and checks its purpose.
type replayGate struct {
	lastOpened uint64        // the latest epoch to have served
	follows    uint64        // zero once the gate is open
	opensAt    time.Duration // zero while nobody waits
	gateLimit  time.Duration // overrides the usual one

	xids      uint64
	heldToEnd map[uint64]bool // the xids that were open at a crash

	// A row that a client has been told of in an open transaction stands for a lock.
	toldOf, retakenLate map[string]bool
}

func (s *server) assignXID() []byte {
	if s.xid == 0 {
		s.world.xids++
		s.xid = s.world.xids
	}
	return binary.BigEndian.AppendUint64(nil, s.xid)
}

func (w *simulation) noteCrash() {
	if w.heldToEnd == nil {
		w.heldToEnd = map[uint64]bool{}
	}
	for _, s := range w.servers {
		if !s.standby && !s.dead && s.xid != 0 {
			w.heldToEnd[s.xid] = true
		}
	}
}

func (w *simulation) keptLocks(d control.Doubt) bool {
	return d.Backend.Epoch < w.view.Epoch && w.heldToEnd[d.XID]
}

func (w *simulation) closeGate() {
	w.follows, w.lastOpened, w.opensAt = max(w.lastOpened, 1), w.view.Epoch, 0
}

// gated adds the gate to the answer to a request.
func (w *simulation) gated(asked control.FrontierRequest, f *control.Frontier) *control.Frontier {
	if asked.Waiting && w.opensAt == 0 {
		w.opensAt = w.now + cmp.Or(w.gateLimit, time.Second)
	}
	f.Follows, f.Inserted = w.follows, w.flushed
	if f.Replaying = w.follows != 0 && asked.Replaying && (w.opensAt == 0 || w.now < w.opensAt); !f.Replaying {
		w.follows = 0
	}
	return f
}

func (w *simulation) noteTold(row string) {
	if w.toldOf == nil {
		w.toldOf, w.retakenLate = map[string]bool{}, map[string]bool{}
	}
	w.toldOf[row] = true
}

// noteWrite takes a row that a server is inserting.
func (w *simulation) noteWrite(row string) {
	if w.toldOf[row] && w.follows == 0 {
		w.retakenLate[row] = true
	}
}

// checkUninterrupted takes a row that is being committed.
func (w *simulation) checkUninterrupted(row string) {
	if w.retakenLate[row] {
		w.t.Errorf("%q was replayed after other work had been let in, and committed", row)
	}
	if w.follows != 0 && !w.down {
		w.t.Errorf("%q was committed while replays had the primary to themselves", row)
	}
}
