package server

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

func TestProgress(t *testing.T) {
	const page = 10 * walPageSize
	at := func(name string, flushed, replayed control.LSN) control.Standby {
		return control.Standby{Name: name, Flushed: flushed, Replayed: replayed, Counts: true}
	}
	type step struct {
		after    time.Duration
		flushed  control.LSN
		standbys []control.Standby

		safe                control.LSN
		replicas            int
		quorumLost, barrier bool
	}
	for name, steps := range map[string][]step{
		"safe is what two of the counted standbys have": {
			{0, 90, []control.Standby{at("a", 90, 0), at("b", 70, 0), at("c", 50, 0), {Name: "backup", Flushed: 90, Replayed: 90}}, 70, 3, false, false},
		},
		"safe stays when a standby acknowledges and dies": {
			{0, 90, []control.Standby{at("a", 90, 0), at("b", 90, 0), at("c", 50, 0)}, 90, 3, false, false},
			{0, 90, []control.Standby{at("a", 90, 0), at("c", 50, 0)}, 90, 2, false, false},
		},
		"a frozen standby leaves the list, and a slow one stays": {
			{0, 90, []control.Standby{at("a", 90, 0), at("b", 60, 0), at("c", 50, 0)}, 60, 3, false, false},
			{stallLimit, 95, []control.Standby{at("a", 95, 0), at("b", 61, 0), at("c", 50, 0)}, 61, 2, false, false},
		},
		"an idle standby is not frozen": {
			{0, 90, []control.Standby{at("a", 90, 90), at("b", 90, 90)}, 90, 2, false, false},
			{time.Hour, 95, []control.Standby{at("a", 90, 90), at("b", 90, 90)}, 90, 2, false, false},
		},
		"too few standbys lose the quorum after a while": {
			{0, 90, []control.Standby{at("a", 90, 90), at("b", 90, 90)}, 90, 2, false, false},
			{0, 90, []control.Standby{at("a", 90, 90)}, 90, 1, false, false},
			{stallLimit, 90, []control.Standby{at("a", 90, 90)}, 90, 1, true, false},
			{0, 90, []control.Standby{at("a", 90, 90), at("c", 90, 90)}, 90, 2, false, false},
		},
		"there is no quorum until some position is safe": {
			{0, 90, []control.Standby{at("a", 90, 90)}, 0, 1, true, false},
			{0, 90, []control.Standby{at("a", 90, 90), at("b", 0, 0)}, 0, 2, true, false},
			{0, 90, []control.Standby{at("a", 90, 90), at("b", 90, 90)}, 90, 2, false, false},
		},
		"a stall inside a record gets one barrier": {
			{0, page, []control.Standby{at("a", page, page-8), at("b", page, page-8)}, page, 2, false, false},
			{midRecordPatience, page, []control.Standby{at("a", page, page-8), at("b", page, page-8)}, page, 2, false, true},
			{midRecordPatience, page, []control.Standby{at("a", page, page-8), at("b", page, page-8)}, page, 2, false, false},
		},
		"a stall of safe gets a barrier": {
			{0, 90, []control.Standby{at("a", 80, 80), at("b", 80, 80)}, 80, 2, false, false},
			{unsafePatience, 90, []control.Standby{at("a", 80, 80), at("b", 80, 80)}, 80, 2, false, true},
		},
	} {
		var p progress
		now := time.Now()
		for i, want := range steps {
			now = now.Add(want.after)
			got := p.observe(now, State{Quorum: 2, Admitted: []string{"a", "b", "c"}}, control.Positions{Flushed: want.flushed, Standbys: want.standbys}, 0)
			if got.safe != want.safe || len(got.replicas) != want.replicas || got.quorumLost != want.quorumLost || got.needsBarrier != want.barrier {
				t.Errorf("%s: step %d gave %+v", name, i, got)
			}
		}
	}
}

func TestTheWayToTheQuorumIsTimed(t *testing.T) {
	var p progress
	var s sample
	const behind = 6 // readings, a millisecond apart
	for i := range 1000 {
		reading := control.Positions{Flushed: control.LSN(1 + behind + i), Standbys: []control.Standby{{Name: "a", Flushed: control.LSN(1 + i), Counts: true}}}
		s = p.observe(time.Unix(1, int64(i)*1e6), State{Quorum: 1}, reading, 0)
	}
	if s.transit.Round(time.Millisecond) != behind*time.Millisecond {
		t.Errorf("a flush is said to take %s", s.transit)
	}
}
