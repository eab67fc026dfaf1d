package tenure

import (
	"encoding/binary"
	"testing"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// plain is a session whose statements are all that their analyses say.
type plain struct{}

func (plain) Unknown(*effects.Statement) bool { return false }

func (plain) InContext(st *effects.Statement) Statement {
	return Statement{Statement: st, AllFlags: st.Flags, InBlock: true}
}

var write = []effects.Statement{{Kind: effects.Plain, Flags: effects.Writes}}

func TestOnlyAFirstRunPutsOffTheQuestionForItsXID(t *testing.T) {
	for firstRun, want := range map[bool][2]probe.Facts{true: {0, probe.XIDIfAssigned}, false: {probe.XID, 0}} {
		var held Tenure
		a := Attempt{Reader: plain{}, InOpenBlock: true, HeardSettings: true, FirstRun: firstRun}
		before := held.AskBefore(write, a)
		a.Flags, a.SnapshotTaken = effects.Writes, true
		if got := [2]probe.Facts{before, held.AskAfter(a, 0)}; got != want || !held.AwaitsXID() {
			t.Errorf("a first run: %t. It asks %v, and not %v", firstRun, got, want)
		}
	}
}

func TestWithoutAnXIDAnyLaterCommitMayHaveHadTheLocks(t *testing.T) {
	const safe = 7
	for xid, want := range map[uint64]control.LSN{0: safe, 9: 0} {
		var held Tenure
		var basis replay.Basis
		var changes session.Delta
		held.Entered(safe)
		held.Sent(&write[0], effects.Writes)
		held.Replied(write, true, effects.Writes, false)
		held.GotXID(binary.BigEndian.AppendUint64(nil, xid))
		held.Answered(false, &changes)
		held.Offered()
		held.Shown(&basis, 1, false, &changes)
		if !basis.Doubt(replay.Run{Flags: effects.Writes}) {
			t.Fatal("its client is not taken to count on locks")
		}
		var d control.Doubt
		if held.AskAboutLocks(&d, &basis, effects.Writes); d.XID != xid || d.Sight.To != want || d.Held != (control.Position{Epoch: 1, LSN: safe}) {
			t.Errorf("with xid %d it asks %+v", xid, d)
		}
	}
}
