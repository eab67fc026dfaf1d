package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/pool"
)

func (w *simulation) setQuotas(quotas ...pool.Rule) {
	cfg := w.relay.cfg
	cfg.Quotas = quotas
	w.relay.Reconfigure(cfg)
}

func (w *simulation) inUseBy(users ...string) (n int) {
	for _, b := range w.relay.backends {
		for _, user := range users {
			if b.class.User == user && len(b.users) > 0 {
				n++
			}
		}
	}
	return n
}

func TestAMaximumHoldsForAllThatItCoversAndStarvesNone(t *testing.T) {
	w := newSimulation(t, 1, 16)
	crowds := []*crowd{w.newCrowd("u", insertRow, 50), w.newCrowd("u", readCount, 50), w.newCrowd("v", insertRow, 50)}
	w.setQuotas(pool.Rule{Database: "d", Quota: pool.Quota{Most: 0.125, Weight: 1}})
	for range 1000 {
		for _, c := range crowds {
			c.perTurn = 50
		}
		if w.play(time.Millisecond, crowds...); w.inUseBy("u", "v") > 2 {
			t.Fatalf("%d backends are in use", w.inUseBy("u", "v"))
		}
	}
	for i, c := range crowds {
		if c.served < 100 || c.refused > 0 {
			t.Errorf("crowd %d: %+v", i, c.outcome)
		}
	}
	w.setQuotas()
	if w.play(time.Second, crowds...); w.inUseBy("u", "v") <= 2 {
		t.Error("the quota has outlasted a reload without it")
	}
}

func TestAMinimumIsKeptFromTransactionsThatNeverEnd(t *testing.T) {
	w := newSimulation(t, 1, 16)
	w.setQuotas(pool.Rule{User: "v", Quota: pool.Quota{Least: 0.5, Most: 1, Weight: 1}})
	first, second := w.newCrowd("u", lockRow, 50), w.newCrowd("v", lockRow, 50)
	w.rowHolder, first.perTurn, second.perTurn = &server{}, 50, 50
	w.play(time.Second, first)
	if w.play(time.Second, first, second); w.inUseBy("u") != 8 || w.inUseBy("v") < 7 {
		t.Errorf("the users have %d and %d backends", w.inUseBy("u"), w.inUseBy("v"))
	}
}

func TestFloodsDivideTheShareByTheirWeights(t *testing.T) {
	w := newSimulation(t, 1, 16)
	w.setQuotas(pool.Rule{User: "v", Quota: pool.Quota{Most: 1, Weight: 3}})
	light, heavy := w.newCrowd("u", insertRow, 200), w.newCrowd("v", insertRow, 200)
	light.perTurn, heavy.perTurn = 200, 200
	w.play(2*time.Second, light, heavy)
	light.outcome, heavy.outcome = outcome{}, outcome{}
	if w.play(time.Second/2, light, heavy); heavy.served < 2*light.served || heavy.served > 4*light.served {
		t.Errorf("they were served %d and %d times", light.served, heavy.served)
	}
}
