package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
)

const (
	feedRetry   = 10 * time.Millisecond
	feedSilence = time.Second // after which the connection is replaced
)

// Feed is the connection on which the primary's agent publishes the frontier.
type Feed struct {
	r      *Relay
	link   Link
	in     []byte
	answer control.Frontier
	heard  time.Duration
}

// Connected hands the feed its connection.
func (f *Feed) Connected(link Link) {
	if f.r.feed != f {
		link.Abort()
		return
	}
	f.link, f.heard = link, f.r.world.Now()
}

// Receive takes input.
func (f *Feed) Receive(p []byte) {
	r := f.r
	r.now = r.world.Now()
	f.in, f.heard = append(f.in, p...), r.now
	for r.feed == f {
		n, err := control.ParseFrontier(f.in, &f.answer)
		if err != nil {
			r.log.Warn("bad frontier", "error", err)
			r.dropFeed()
		}
		if n == 0 {
			return
		}
		f.in = f.in[:copy(f.in, f.in[n:])]
		wasServing, catalog, demand := r.serving(), r.frontier.Latest.Catalog, r.frontier.Latest.Demand
		leaseEnd := r.frontier.Heard() + r.frontier.Latest.Lease
		if r.reaches.leaveOut(&f.answer); r.frontier.Answer(r.now, &f.answer, r.view.Epoch) {
			if f.answer.Catalog != catalog {
				r.catalogMoved(catalog, leaseEnd)
			}
			if f.answer.Demand != 0 && f.answer.Demand != demand {
				r.frontier.Ticket() // a statement waits for the agent to hear it quoted
			}
			r.frontierMoved(!wasServing)
		}
	}
}

// Drained does nothing: requests are tiny and few.
func (f *Feed) Drained() {}

// Closed says that the connection has ended, or could not be made.
func (f *Feed) Closed() {
	if f.r.feed == f {
		f.r.dropFeed()
		f.r.redial = f.r.world.Now() + feedRetry
	}
}

func (r *Relay) dropFeed() {
	if r.feed != nil && r.feed.link != nil {
		r.feed.link.Abort()
	}
	r.feed, r.redial = nil, 0
	r.frontier.Disconnected()
}

// AskFrontier has the relay fetch the frontier now.
func (r *Relay) AskFrontier() { r.frontier.Ticket() }

// askFrontier sends a request if one is due, and returns the time to the next.
func (r *Relay) askFrontier() time.Duration {
	if f := r.feed; f != nil && f.link != nil && r.now-f.heard > feedSilence {
		r.dropFeed()
	}
	if r.feed == nil && r.view.Epoch != 0 && r.now >= r.redial {
		r.feed = &Feed{r: r}
		r.world.DialFrontier(r.feed, r.view)
	}
	if r.feed == nil || r.feed.link == nil {
		return feedRetry
	}
	readers := len(r.stale) + len(r.unsafe) + len(r.visibility.waiters)
	r.frontier.ReadersWait(readers, len(r.stale) > 0 || r.frontier.Moving() && r.awaitsSafe() || r.awaitsVisible())
	polling := r.sched.Count(pool.Unconfirmed) > 0
	polling = polling || r.sched.Count(pool.Carried) > 0 && r.diverted.Len() > 0 // for a standby to be listed again
	polling = polling || r.replays.Polls() || r.seals.Awaited()
	r.frontier.Pace(r.unsafeFrom.primary || len(r.notifying) > 0 || r.writesAwait != 0, r.unsafeFrom.open || r.writesAwait != 0)
	if r.frontier.Spare(r.now, r.sched.PrimaryDelay); r.frontier.Due(r.now, polling) <= 0 {
		if !r.frontier.Awaited(polling) {
			r.counters.Heartbeats++
		}
		r.frontier.Sent(r.now)
		request := control.FrontierRequest{
			Catalog: r.catalogQuote(), Demand: r.frontier.Latest.Demand, NeedsVisible: r.needsVisible(),
			NeedsFlush: r.seals.Awaited(),
		}
		r.tellOfReplays(&request)
		r.scratch = control.AppendFrontierRequest(r.scratch[:0], request)
		r.feed.link.Write(r.scratch)
		r.counters.FrontierRequests++
	}
	return r.frontier.Due(r.now, polling)
}

// frontierMoved acts on a new answer.
func (r *Relay) frontierMoved(resumed bool) {
	r.noteLogLag()
	r.timeline.noteAnswer(r.now, r.frontier.Latest.Replaying)
	r.boundGaps()
	r.tendReplays()
	r.tendSeals()
	r.sched.RoundTrip(r.now - r.frontier.Heard())
	r.zone.Follow(r.cfg.Zone, &r.view, &r.frontier, r.cfg.ReplicaWait)
	r.dropUnlistedReplicas()
	r.claimCarried()
	r.confirmBackends()
	r.noteVisible()
	r.releaseSafe()
	r.recallDiverted()
	r.routeStale(true)
	if resumed {
		r.resume()
	}
}
