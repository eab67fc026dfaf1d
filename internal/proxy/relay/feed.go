package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/feed"
	"holdfast/internal/proxy/relay/rounds"
	"holdfast/internal/shared/control"
)

type (
	// Feed is the connection on which the primary's agent publishes the frontier.
	Feed = feed.Conn
	// Voter is the connection to one voter's agent.
	Voter = rounds.Voter
)

// agents is the host of those connections.
type agents struct{ r *Relay }

func (a agents) Now() time.Duration               { return a.r.world.Now() }
func (a agents) DialFrontier(f *Feed)             { a.r.world.DialFrontier(f, a.r.view) }
func (a agents) DialVoter(to *Voter, node string) { a.r.world.DialVoter(to, a.r.view, node) }
func (a agents) Dropped()                         { a.r.frontier.Disconnected() }
func (a agents) Confirmed()                       { a.r.releaseConfirmed() }

func (a agents) Arrived() time.Duration {
	a.r.tick()
	return a.r.now
}

func (a agents) Answered(answer *control.Frontier) {
	r := a.r
	wasServing, catalog, demand := r.serving(), r.frontier.Latest.Catalog, r.frontier.Latest.Demand
	leaseEnd := r.frontier.Heard() + r.frontier.Latest.Lease
	if r.reaches.LeaveOut(answer); r.frontier.Answer(r.now, answer, r.view.Epoch) {
		if answer.Catalog != catalog {
			r.catalogs.Moved(catalog, leaseEnd)
		}
		if answer.Demand != 0 && answer.Demand != demand {
			r.frontier.Ticket() // a statement waits for the agent to hear it quoted
		}
		r.frontierMoved(!wasServing)
	}
}

// AskFrontier has the relay fetch the frontier now.
func (r *Relay) AskFrontier() { r.frontier.Ticket() }

// askFrontier sends a request if one is due, and returns the time to the next.
func (r *Relay) askFrontier() time.Duration {
	if !r.feed.Tend(r.now, r.view.Epoch != 0) {
		return feed.Retry
	}
	readers := r.catchup.Waiting() + r.unsafe.Len() + len(r.unshown)
	r.frontier.ReadersWait(readers, r.catchup.Waiting() > 0 || r.frontier.Moving() && r.unsafe.OfReplicas() || len(r.unshown) > 0)
	polling := r.sched.Count(pool.Unconfirmed) > 0
	polling = polling || r.sched.Count(pool.Carried) > 0 && r.catchup.Diverted() > 0 // for a standby to be listed again
	polling = polling || r.replays.Polls() || r.seals.Awaited()
	held, open := r.unsafe.OfPrimary()
	r.frontier.Pace(held || len(r.notifying) > 0 || r.logLag.StopsWrites(), open || r.logLag.StopsWrites())
	queueing := r.sched.PrimaryDelay
	if len(r.delegates.list) > 0 { // their blocks hold the backends that the queue waits for
		queueing = 0
	}
	r.frontier.Spare(r.now, queueing, r.sched.PrimaryStrain())
	if cause := r.frontier.Cause(polling); r.frontier.Due(r.now, polling) <= 0 {
		r.counters.CountFrontier(cause)
		r.rounds.AskWith(r.frontier.Sent(r.now))
		request := control.FrontierRequest{
			Catalog: r.catalogs.Quote(), Demand: r.frontier.Latest.Demand, NeedsVisible: r.visibility.NeedsLook(&r.frontier, r.now, len(r.unshown) > 0),
			NeedsFlush: r.seals.Awaited(),
		}
		r.tellOfReplays(&request)
		r.feed.Send(request)
	}
	return r.frontier.Due(r.now, polling)
}

// frontierMoved acts on a new answer.
func (r *Relay) frontierMoved(resumed bool) {
	r.logLag.Follow(&r.frontier, r.now)
	r.timeline.NoteAnswer(r.now, r.frontier.Latest.Replaying)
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
	r.catchup.Recall()
	r.catchup.Look(&r.frontier, r.now, true)
	if resumed {
		r.resume()
	}
}
