package budget

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// world is a keeper and its proxies, a millisecond at a time. Messages keep
// their order on each link, and take up to maxDelay steps.
type world struct {
	t        *testing.T
	rng      *rand.Rand
	total    int
	maxDelay int
	keeper   *Keeper
	now      time.Duration
	proxies  []*model
	born     int
	opened   int // connections, since the start
}

// model is a proxy. It opens connections at once, and lets them go one a step.
type model struct {
	id                  string
	share, held, wanted int
	pinned              int // connections that it cannot let go
	holdsFor            int // how many steps each is in use at a time, on average
	seq                 uint64
	frozen, joined      bool
	grants              []delayed[Grant]
	reports             []delayed[claim]
}

type claim struct {
	Report
	share int
}

type delayed[T any] struct {
	due     time.Duration
	message T
}

func newWorld(t *testing.T, seed uint64, total, proxies int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 1)), total: total, maxDelay: 1, keeper: NewKeeper(total, 0)}
	w.keeper.Release(total)
	for range proxies {
		w.add()
	}
	return w
}

func (w *world) add() *model {
	w.born++
	m := &model{id: strconv.Itoa(w.born)}
	w.proxies = append(w.proxies, m)
	return m
}

// evict is the end of a proxy whose connections have been swept.
func (w *world) evict(i int) {
	m := w.proxies[i]
	if w.proxies = append(w.proxies[:i], w.proxies[i+1:]...); m.joined {
		w.keeper.Leave(m.id)
	} else {
		w.keeper.Release(max(m.share, m.held))
	}
}

// failOver replaces the keeper, and loses whatever was on its way.
func (w *world) failOver() {
	w.keeper = NewKeeper(w.total, w.keeper.seq)
	for _, m := range w.proxies {
		m.joined, m.seq, m.grants, m.reports = false, 0, nil, nil
	}
}

func (w *world) due() time.Duration {
	return w.now + time.Duration(1+w.rng.IntN(w.maxDelay))*time.Millisecond
}

func (w *world) run(d time.Duration) {
	w.t.Helper()
	for end := w.now + d; w.now < end; w.now += time.Millisecond {
		held, allJoined := 0, true
		for _, m := range w.proxies {
			w.stepProxy(m)
			w.deliverReports(m)
			held, allJoined = held+m.held, allJoined && m.joined
		}
		if held > w.total {
			w.t.Fatalf("at %s the proxies hold %d of %d", w.now, held, w.total)
		}
		if allJoined {
			w.keeper.Release(w.total)
		}
		for _, g := range w.keeper.Plan(w.now) {
			for _, m := range w.proxies {
				if m.id == g.Proxy {
					m.grants = append(m.grants, delayed[Grant]{w.due(), g})
				}
			}
		}
	}
}

func (w *world) stepProxy(m *model) {
	if m.frozen {
		return
	}
	for ; len(m.grants) > 0 && m.grants[0].due <= w.now; m.grants = m.grants[1:] {
		m.share, m.seq = m.grants[0].message.Share, m.grants[0].message.Seq
	}
	if usable := min(m.share, m.wanted); usable > m.held {
		w.opened, m.held = w.opened+usable-m.held, usable
	} else if m.holdsFor > 0 {
		if m.held > m.share && w.rng.IntN(m.holdsFor) < m.held {
			m.held--
		}
	} else if m.held > max(m.share, m.pinned) {
		m.held -= (m.held - max(m.share, m.pinned) + 1) / 2
	}
	r := Report{Seq: m.seq, Bound: max(m.share, m.held), Wanted: m.wanted}
	m.reports = append(m.reports, delayed[claim]{w.due(), claim{r, m.share}})
}

func (w *world) deliverReports(m *model) {
	for ; len(m.reports) > 0 && m.reports[0].due <= w.now; m.reports = m.reports[1:] {
		if r := m.reports[0].message; m.joined {
			w.keeper.Report(m.id, r.Report)
		} else {
			m.joined, m.grants = true, append(m.grants, delayed[Grant]{w.due(), w.keeper.Join(m.id, r.share, r.Report)})
		}
	}
}

func (w *world) want(wanted ...int) {
	for i, n := range wanted {
		w.proxies[i].wanted = n
	}
}

func (w *world) expectShare(i, least, most int) {
	w.t.Helper()
	if share := w.proxies[i].share; share < least || share > most {
		w.t.Errorf("at %s proxy %d has a share of %d, not %d to %d", w.now, i, share, least, most)
	}
}

func TestTheBudgetIsNeverExceededAndAlwaysComesBack(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 2))
		w := newWorld(t, seed, []int{1, 2, 5, 17, 100, 400}[seed%6], 1+rng.IntN(12))
		w.maxDelay = 1 + rng.IntN(8)
		for range 60 {
			i := rng.IntN(len(w.proxies))
			switch m := w.proxies[i]; rng.IntN(12) {
			case 0:
				w.add()
			case 1:
				if len(w.proxies) > 1 {
					w.evict(i)
				}
			case 2:
				m.frozen = !m.frozen
			case 3:
				m.pinned = rng.IntN(m.held + 1)
			case 4:
				w.failOver()
			case 5, 6:
				m.wanted = 0
			default:
				m.wanted = rng.IntN(2*w.total + 1)
			}
			w.run(time.Duration(rng.IntN(30)) * time.Millisecond)
		}
		for _, m := range w.proxies {
			m.frozen, m.pinned, m.wanted = false, 0, 0
		}
		w.want(w.total)
		w.run(2 * time.Second)
		if got := w.proxies[0].held; got != w.total {
			t.Fatalf("seed %d: the only busy proxy holds %d of %d", seed, got, w.total)
		}
	}
}

func TestSlackIsSpreadAheadOfDemand(t *testing.T) {
	w := newWorld(t, 1, 400, 12)
	w.run(20 * time.Millisecond)
	for i := range w.proxies {
		w.expectShare(i, 33, 34)
	}
	w.want(60)
	w.run(time.Second)
	w.expectShare(0, 150, 250)
	w.expectShare(1, 10, 25)
}

func TestASurgeIsMetWithinAFewMessages(t *testing.T) {
	w := newWorld(t, 1, 400, 12)
	w.run(time.Second)
	w.want(310)
	w.run(8 * time.Millisecond)
	w.expectShare(0, 310, 400)
}

func TestAFloodedProxyLeavesTheOthersAFloor(t *testing.T) {
	w := newWorld(t, 1, 400, 3)
	w.want(40_000, 20, 0)
	w.run(100 * time.Millisecond)
	w.expectShare(0, 380, 380)
	w.expectShare(1, 20, 20)
}

func TestOverloadedProxiesShareInProportion(t *testing.T) {
	w := newWorld(t, 1, 400, 2)
	w.want(3000, 1000)
	w.run(time.Second)
	w.expectShare(0, 270, 300)
	w.expectShare(1, 100, 130)
}

func TestWhatAStuckProxyHoldsDoesNotStarveANewcomer(t *testing.T) {
	for _, stick := range []func(*model){func(m *model) { m.frozen = true }, func(m *model) { m.pinned = m.held }} {
		w := newWorld(t, 1, 100, 2)
		w.want(60, 40)
		w.run(time.Second)
		stick(w.proxies[0])
		w.add().wanted = 40
		w.run(100 * time.Millisecond)
		w.expectShare(2, 5, 22)
		w.run(1400 * time.Millisecond)
		w.expectShare(1, 18, 22)
		w.expectShare(2, 18, 22)
	}
}

func TestProxiesTakeTurnsWhenThereAreTooFewConnections(t *testing.T) {
	for _, total := range []int{1, 2, 3} {
		w := newWorld(t, 1, total, 5)
		w.want(9, 1, 100, 1, 4)
		lastHeld := make([]time.Duration, len(w.proxies))
		for w.now < 5*time.Second {
			w.run(time.Millisecond)
			for i, m := range w.proxies {
				if m.held > 0 {
					lastHeld[i] = w.now
				}
				if waited := w.now - lastHeld[i]; waited > 6*turnLength {
					t.Fatalf("with %d connections, proxy %d has waited %s", total, i, waited)
				}
			}
		}
	}
}

func TestALoneConnectionFollowsTheDemand(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	for turn := range 30 {
		w.want(0, 0, 0)
		w.proxies[turn%3].wanted = 1
		w.run(10 * time.Millisecond)
		w.expectShare(turn%3, 1, 1)
	}
}

func TestAFailoverMovesNothing(t *testing.T) {
	w := newWorld(t, 1, 400, 4)
	w.want(200, 100, 60, 40)
	w.run(time.Second)
	before := w.opened
	w.maxDelay = 5
	w.failOver()
	w.run(time.Second)
	if w.opened != before {
		t.Errorf("%d connections were closed and opened again", w.opened-before)
	}
}

// While there is no primary a proxy can use nothing, whatever its load.
func TestSharesOutlastTheLullOfAFailover(t *testing.T) {
	w := newWorld(t, 1, 400, 4)
	w.want(200, 100, 60, 40)
	w.run(time.Second)
	before := w.opened
	w.want(1, 1, 1, 1)
	w.failOver()
	w.run(50 * time.Millisecond)
	w.want(200, 100, 60, 40)
	w.run(time.Second)
	if w.opened != before {
		t.Errorf("%d connections were closed and opened again", w.opened-before)
	}
}

// A busy proxy's queue comes and goes within tenths of a second.
func TestBurstyDemandMovesFewConnections(t *testing.T) {
	w := newWorld(t, 1, 400, 12)
	run := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.run(100 * time.Millisecond) {
			for _, m := range w.proxies {
				m.wanted = []int{8, 60}[w.rng.IntN(2)]
			}
		}
	}
	run(2 * time.Second)
	before := w.opened
	run(10 * time.Second)
	if rate := (w.opened - before) / 10; rate > 20 {
		t.Errorf("%d logins a second", rate)
	}
}

func TestALowerBudgetIsMet(t *testing.T) {
	w := newWorld(t, 1, 100, 2)
	w.want(100, 100)
	w.run(time.Second)
	w.keeper.SetTotal(40)
	w.run(20 * time.Millisecond)
	w.total = 40
	w.run(time.Second)
	w.expectShare(0, 20, 20)
}

// Demand is Poisson-like noise about Zipf means. Every move costs a login on the server.
func TestNoisyDemandMovesFewConnections(t *testing.T) {
	for _, c := range []struct{ mean, mostPerSecond int }{{100, 10}, {310, 100}, {380, 100}, {2000, 100}} {
		w := newWorld(t, 1, 400, 12)
		var wanted, unmet int
		step := func() {
			for i, m := range w.proxies {
				mean := float64(c.mean) / 3.1 / float64(i+1)
				m.wanted = max(0, int(mean+w.rng.NormFloat64()*math.Sqrt(mean)+0.5))
			}
			w.run(2 * time.Millisecond)
			for _, m := range w.proxies {
				wanted, unmet = wanted+m.wanted, unmet+max(0, m.wanted-m.held)
			}
		}
		for w.now < 2*time.Second {
			step()
		}
		before := w.opened
		for wanted, unmet = 0, 0; w.now < 12*time.Second; {
			step()
		}
		rate := (w.opened - before) / 10
		t.Logf("mean demand %d: %d logins a second, %.2f%% of demand queued", c.mean, rate, 100*float64(unmet)/float64(wanted))
		if rate > c.mostPerSecond {
			t.Errorf("mean demand %d: %d logins a second", c.mean, rate)
		}
	}
}

// In an overloaded fleet each proxy's queue swells and shrinks, and its connections are held by long transactions.
func TestAnOverloadedFleetMovesFewConnections(t *testing.T) {
	w := newWorld(t, 1, 400, 12)
	w.maxDelay = 20
	run := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.run(200 * time.Millisecond) {
			for i, m := range w.proxies {
				m.holdsFor, m.wanted = 200, 15+i+w.rng.IntN(20*(i+1))
			}
		}
	}
	run(5 * time.Second)
	before := w.opened
	run(10 * time.Second)
	if rate := (w.opened - before) / 10; rate > 10 {
		t.Errorf("%d logins a second", rate)
	}
	w.expectShare(0, 10, 25)
	w.expectShare(11, 40, 70)
}
