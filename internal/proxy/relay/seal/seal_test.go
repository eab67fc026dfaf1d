package seal

import (
	"testing"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

type granting struct{ asked int }

func (*granting) Now() time.Duration { return time.Hour }

func (g *granting) Reserve(_ control.Reservation, done func(bool)) {
	g.asked++
	done(true)
}

// seal has the quorum take the open round.
func (c *Rounds) seal(agent Agent) {
	var frontier route.Frontier
	c.Close(&frontier)
	c.upTo, frontier.Latest.Safe = 1, 1
	c.Tend(&frontier, agent)
}

func TestAValueWaitsUnlessAReservationCoversIt(t *testing.T) {
	var c Rounds
	agent := &granting{}
	waits := func(value int64, current bool) bool {
		var d Draws
		c.Read(&d, Reading{control.Reservation{Database: "d", Sequence: 1}, value}, 0, current, agent.Now(), agent)
		return d.Unsealed(&c, false)
	}
	n := int64(0)
	reserve := func() {
		t.Helper()
		for range worthReserving {
			n++
			waits(n, true)
		}
		c.seal(agent)
		if n++; waits(n, true) {
			t.Fatalf("%d waits, after %d requests for a reservation", n, agent.asked)
		}
	}
	if !waits(n, true) {
		t.Error("the first value does not wait")
	}
	for name, waitsAfter := range map[string]func() bool{
		"a jump":              func() bool { defer waits(n, false); return waits(n+control.MaxSpan+1, true) },
		"a step back":         func() bool { return waits(n-worthReserving, true) },
		"an outdated catalog": func() bool { return waits(n, false) },
		"a setval":            func() bool { c.Setval(&Draws{}, "d", true); return waits(n, true) },
		"a new epoch":         func() bool { c.NewEpoch(); return waits(n, true) },
	} {
		if reserve(); !waitsAfter() {
			t.Errorf("a value does not wait after %s", name)
		}
	}
}

func TestADrawThatIsNotReadWaitsForItsRound(t *testing.T) {
	var c Rounds
	var d Draws
	d.Run(&effects.Statement{Sequences: []uint32{1}}, Circumstances{})
	if !d.Unsealed(&c, false) {
		t.Error("it does not wait")
	}
	if c.seal(&granting{}); d.Unsealed(&c, false) {
		t.Error("it still waits")
	}
}
