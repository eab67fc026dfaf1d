package control

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

var exampleFrontier = Frontier{Epoch: 3, Fresh: 90, Safe: 80, Lease: time.Second, Catalog: 5, Replicas: []Replica{{"db2", 70}, {"db3", 60}}}

func TestAFrontierIsReadWholeOrNotAtAll(t *testing.T) {
	frame := AppendFrontier(nil, &exampleFrontier)
	var f Frontier
	for n := range len(frame) {
		if got, err := ParseFrontier(frame[:n], &f); got != 0 || err != nil {
			t.Fatalf("%d of %d bytes gave %d, %v", n, len(frame), got, err)
		}
	}
	allocations := testing.AllocsPerRun(10, func() {
		if n, err := ParseFrontier(frame, &f); n != len(frame) || err != nil {
			t.Fatalf("the whole frame gave %d, %v", n, err)
		}
	})
	if !reflect.DeepEqual(f, exampleFrontier) || allocations != 0 {
		t.Errorf("read %+v, with %v allocations", f, allocations)
	}
}

func FuzzParseFrontier(f *testing.F) {
	f.Add(AppendFrontier(nil, &exampleFrontier))
	f.Add([]byte{0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, p []byte) {
		var read Frontier
		if n, err := ParseFrontier(p, &read); err == nil && n > 0 && !bytes.Equal(AppendFrontier(nil, &read), p[:n]) {
			t.Errorf("%x was read as %+v", p[:n], read)
		}
	})
}

func TestProgress(t *testing.T) {
	const page = 10 * walPageSize
	at := func(name string, flushed, replayed LSN) Standby { return Standby{name, flushed, replayed, true} }
	type step struct {
		after    time.Duration
		flushed  LSN
		standbys []Standby

		safe                LSN
		replicas            int
		quorumLost, barrier bool
	}
	for name, steps := range map[string][]step{
		"safe is what two of the counted standbys have": {
			{0, 90, []Standby{at("a", 90, 0), at("b", 70, 0), at("c", 50, 0), {"backup", 90, 90, false}}, 70, 3, false, false},
		},
		"safe stays when a standby acknowledges and dies": {
			{0, 90, []Standby{at("a", 90, 0), at("b", 90, 0), at("c", 50, 0)}, 90, 3, false, false},
			{0, 90, []Standby{at("a", 90, 0), at("c", 50, 0)}, 90, 2, false, false},
		},
		"a frozen standby leaves the list, and a slow one stays": {
			{0, 90, []Standby{at("a", 90, 0), at("b", 60, 0), at("c", 50, 0)}, 60, 3, false, false},
			{stallLimit, 95, []Standby{at("a", 95, 0), at("b", 61, 0), at("c", 50, 0)}, 61, 2, false, false},
		},
		"an idle standby is not frozen": {
			{0, 90, []Standby{at("a", 90, 90), at("b", 90, 90)}, 90, 2, false, false},
			{time.Hour, 95, []Standby{at("a", 90, 90), at("b", 90, 90)}, 90, 2, false, false},
		},
		"too few standbys lose the quorum after a while": {
			{0, 90, []Standby{at("a", 90, 90), at("b", 90, 90)}, 90, 2, false, false},
			{0, 90, []Standby{at("a", 90, 90)}, 90, 1, false, false},
			{stallLimit, 90, []Standby{at("a", 90, 90)}, 90, 1, true, false},
			{0, 90, []Standby{at("a", 90, 90), at("c", 90, 90)}, 90, 2, false, false},
		},
		"a stall inside a record gets one barrier": {
			{0, page, []Standby{at("a", page, page-8), at("b", page, page-8)}, page, 2, false, false},
			{midRecordPatience, page, []Standby{at("a", page, page-8), at("b", page, page-8)}, page, 2, false, true},
			{midRecordPatience, page, []Standby{at("a", page, page-8), at("b", page, page-8)}, page, 2, false, false},
		},
		"a stall of safe gets a barrier": {
			{0, 90, []Standby{at("a", 80, 80), at("b", 80, 80)}, 80, 2, false, false},
			{unsafePatience, 90, []Standby{at("a", 80, 80), at("b", 80, 80)}, 80, 2, false, true},
		},
	} {
		var p progress
		now := time.Now()
		for i, want := range steps {
			now = now.Add(want.after)
			got := p.observe(now, State{Quorum: 2, Admitted: []string{"a", "b", "c"}}, Positions{Flushed: want.flushed, Standbys: want.standbys}, 0)
			if got.safe != want.safe || len(got.replicas) != want.replicas || got.quorumLost != want.quorumLost || got.needsBarrier != want.barrier {
				t.Errorf("%s: step %d gave %+v", name, i, got)
			}
		}
	}
}

// The proxy's loop hears of a view later than the client does, and may open
// connections under the old share meanwhile.
func TestALoweredShareIsBoundedByTheOldOneUntilItIsQuoted(t *testing.T) {
	var s share
	high, low := View{Grant: 1, Share: 50}, View{Grant: 2, Share: 10}
	s.shown(high, false)
	s.shown(low, false)
	for _, step := range []struct {
		usage Usage
		bound int
	}{{Usage{Grant: 1, Held: 5}, 50}, {Usage{Grant: 2, Held: 30}, 30}, {Usage{Grant: 2, Held: 5}, 10}} {
		if s.used(step.usage, low); s.report(low, true).Bound != step.bound {
			t.Errorf("after %+v the bound is %d, not %d", step.usage, s.report(low, true).Bound, step.bound)
		}
	}
}

func TestTheWayToTheQuorumIsTimed(t *testing.T) {
	var p progress
	var s sample
	const behind = 6 // readings, a millisecond apart
	for i := range 1000 {
		reading := Positions{Flushed: LSN(1 + behind + i), Standbys: []Standby{{Name: "a", Flushed: LSN(1 + i), Counts: true}}}
		s = p.observe(time.Unix(1, int64(i)*1e6), State{Quorum: 1}, reading, 0)
	}
	if s.transit.Round(time.Millisecond) != behind*time.Millisecond {
		t.Errorf("a flush is said to take %s", s.transit)
	}
}

func TestSettledTravelsWithAndWithoutHold(t *testing.T) {
	for _, hold := range []bool{false, true} {
		want, got := exampleFrontier, Frontier{}
		if want.Settled, want.Hold = 7, hold; hold {
			want.Written, want.AsyncBelow = 95, 99
		}
		if _, err := ParseFrontier(AppendFrontier(nil, &want), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v was read as %+v, %v", want, got, err)
		}
	}
}

func TestSettlement(t *testing.T) {
	state := func(version uint64, voters ...string) State {
		return State{Version: version, Voters: voters, Quorum: QuorumOf(len(voters))}
	}
	first, changing, second := state(1, "a", "b"), State{Quorum: 1}, state(3, "a", "b")
	var settled settlement
	for i, step := range []struct {
		what          string
		before, after State
		rule          string
		listed        []string
		want          LSN
	}{
		{"the first reading", first, first, "", []string{"a", "b"}, 10},
		{"no change", first, first, "", []string{"a", "b"}, 10},
		{"a voter is not listed", first, first, "", []string{"a"}, 0},
		{"another standby in its place", first, first, "", []string{"a", "c"}, 0},
		{"it is back", first, first, "", []string{"a", "b"}, 10},
		{"a change begins", first, changing, "", []string{"a", "b"}, 0},
		{"it ends during the reading", changing, second, "", []string{"a", "b"}, 0},
		{"the same voters after a change", second, second, "", []string{"a", "b"}, 80},
		{"the server's rule is edited", second, second, "other", []string{"a", "b"}, 90},
		{"a voter does not count", state(4, "a", "idle"), state(4, "a", "idle"), "", []string{"a", "idle"}, 0},
	} {
		s := sample{Positions: Positions{Flushed: LSN(10 * (i + 1)), Rule: step.rule}}
		for _, name := range step.listed {
			s.Standbys, s.replicas = append(s.Standbys, Standby{Name: name, Counts: name != "idle"}), append(s.replicas, Replica{Name: name})
		}
		if got := settled.observe(step.before, step.after, s); got != step.want {
			t.Errorf("%s: %d, not %d", step.what, got, step.want)
		}
	}
}
