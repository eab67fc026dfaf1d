package route

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

// run has sessions read in turn for a second, and the agent answer at once. It returns the requests, and the longest wait for one.
func run(sessions, proxies int, between time.Duration) (requests int, longest time.Duration) {
	const tick, start = 10 * time.Microsecond, time.Minute
	var f Frontier
	var since time.Duration
	readers, next, waiting := make([]Reader, sessions), 0, 0
	for now := start; now < start+time.Second; now += tick {
		if now%between == 0 && waiting < sessions {
			f.NoteReader(now, &readers[next%sessions])
			f.ReadTicket()
			if next, waiting = next+1, waiting+1; waiting == 1 {
				since = now
			}
		}
		if f.ReadersWait(waiting, false); f.Due(now, false) > 0 {
			continue
		}
		f.Sent(now)
		f.Answer(now, &control.Frontier{Epoch: 1, Lease: time.Second, BusyProxies: proxies}, 1)
		if requests++; waiting > 0 {
			longest, waiting = max(longest, now-since), 0
		}
	}
	return requests, longest
}

func TestTheFleetsRequestsAreBoundedHoweverMuchIsRead(t *testing.T) {
	for proxies, most := range map[int]int{0: 1050, 1: 1050, 4: 2400, 12: 3400, 31: 4200} {
		for _, between := range []time.Duration{10 * time.Microsecond, 200 * time.Microsecond} {
			if requests, _ := run(1000, proxies, between); requests*max(1, proxies) > most {
				t.Errorf("each of %d proxies with a read every %v sends %d requests a second", proxies, between, requests)
			}
		}
	}
}

func TestReadsWaitOnlyWhereThatSavesRequests(t *testing.T) {
	for _, c := range []struct {
		sessions      int
		between, most time.Duration
	}{
		{1000, 2 * time.Millisecond, 0},
		{1, 100 * time.Microsecond, 0},
		{4, 50 * time.Microsecond, 150 * time.Microsecond},
		{1000, 10 * time.Microsecond, time.Millisecond},
	} {
		if _, longest := run(c.sessions, 1, c.between); longest > c.most {
			t.Errorf("with %d sessions and a read every %v, one waited %v", c.sessions, c.between, longest)
		}
	}
}

func TestOtherTicketsDoNotWaitForReads(t *testing.T) {
	var f Frontier
	for range 100 {
		f.NoteReader(time.Minute, new(Reader))
		f.Sent(time.Minute)
		f.Answer(time.Minute, &control.Frontier{Epoch: 1, Lease: time.Second}, 1)
	}
	if f.ReadTicket(); f.Due(time.Minute, false) <= 0 {
		t.Error("a read's request is not spaced")
	}
	if f.Ticket(); f.Due(time.Minute, false) > 0 {
		t.Error("an urgent request waits")
	}
}

func TestReadsAskLessOftenOnlyWhileThePrimaryHasAQueue(t *testing.T) {
	var f Frontier
	for _, c := range []struct{ at, queueing, gap time.Duration }{
		{time.Second, 4 * time.Millisecond, time.Millisecond},
		{2 * time.Second, 24 * time.Millisecond, 3 * time.Millisecond},
		{3 * time.Second, time.Second, 5 * time.Millisecond},
		{4 * time.Second, time.Second, time.Millisecond}, // no request has renewed it
	} {
		if f.Spare(c.at, c.queueing, 0); f.readGap() != c.gap {
			t.Errorf("at %v, a queue of %v gives a gap of %v, want %v", c.at, c.queueing, f.readGap(), c.gap)
		}
	}
	if f.VisibleGap() != 0 {
		t.Errorf("without a queue the locks are read only every %v", f.VisibleGap())
	}
}

func TestALargeFleetPollsNoMoreThanASmallOne(t *testing.T) {
	const proxies = 12
	var f Frontier
	requests := 0
	f.Pace(true, true)
	for now := time.Minute; now < time.Minute+time.Second; now += 10 * time.Microsecond {
		if f.Due(now, true) <= 0 {
			f.Sent(now)
			f.Answer(now, &control.Frontier{Epoch: 1, Lease: time.Second, BusyProxies: proxies}, 1)
			requests += proxies
		}
	}
	if requests > 3400 {
		t.Errorf("%d proxies send %d requests a second", proxies, requests)
	}
	if f.Ticket(); f.Due(f.Heard(), false) > 0 {
		t.Error("an urgent request waits")
	}
}

func TestACommitsConfirmationDoesNotWaitForALargeFleet(t *testing.T) {
	for hold, want := range map[bool]time.Duration{false: time.Millisecond, true: 3600 * time.Microsecond} {
		var f Frontier
		f.Sent(time.Minute)
		f.Answer(time.Minute, &control.Frontier{Epoch: 1, Lease: time.Second, BusyProxies: 12, Wary: true, Hold: hold}, 1)
		if f.Pace(true, false); f.Due(time.Minute, false) != want {
			t.Errorf("with Hold %v it is due after %v, want %v", hold, f.Due(time.Minute, false), want)
		}
	}
}

func TestEvenAFewReadersWaitForAStrainedPrimary(t *testing.T) {
	for strain, want := range map[float64]time.Duration{0: 0, 0.5: strainedGap / 2, 1: strainedGap} {
		var f Frontier
		f.Spare(time.Minute, 0, strain)
		for range readBurst + 2 {
			f.Sent(time.Minute)
			f.Answer(time.Minute, &control.Frontier{Epoch: 1, Lease: time.Second}, 1)
		}
		f.NoteReader(time.Minute, new(Reader))
		if f.ReadTicket(); f.Due(time.Minute, false) != want {
			t.Errorf("under a strain of %v the request is due after %v, want %v", strain, f.Due(time.Minute, false), want)
		}
	}
}
