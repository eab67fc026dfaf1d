package relay

import (
	"time"

	"holdfast/internal/control"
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
		wasServing, catalog := r.serving(), r.frontier.Latest.Catalog
		if r.frontier.Answer(r.now, &f.answer, r.view.Epoch) {
			r.frontierMoved(!wasServing, catalog != f.answer.Catalog)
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
	polling := len(r.stale)+len(r.unconfirmed) > 0 || r.frontier.Moving() && r.awaitsSafe()
	polling = polling || len(r.carried) > 0 && r.diverted.len() > 0 // for a standby to be listed again
	r.frontier.Pace(r.unsafeFrom.primary || len(r.notifying) > 0 || r.writesAwait != 0)
	if r.frontier.Due(r.now, polling) <= 0 {
		r.frontier.Sent(r.now)
		r.scratch = control.AppendFrontierRequest(r.scratch[:0], r.frontier.Latest.Catalog)
		r.feed.link.Write(r.scratch)
		if r.frontier.WantsWitnesses() && (len(r.stale) > 0 || r.awaitsSafe()) {
			r.askWitnesses(r.scratch)
		}
	}
	return r.frontier.Due(r.now, polling)
}

// frontierMoved acts on a new answer.
func (r *Relay) frontierMoved(resumed, newCatalog bool) {
	if newCatalog {
		r.schemaTicket = r.frontier.Ticket() // the agent waits to hear the new value quoted
	}
	r.noteLogLag()
	r.resizeWindow(r.now - r.frontier.Heard())
	r.dropUnlistedReplicas()
	r.claimCarried()
	r.confirmBackends()
	r.releaseSafe()
	r.recallDiverted()
	r.routeStale(true)
	if resumed {
		r.resume()
	}
}
