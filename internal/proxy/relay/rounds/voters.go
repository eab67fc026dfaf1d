// Package rounds confirms that the primary is still the primary, by asking the voters. It decides whom to ask and when,
// and which of a backend's input may be read meanwhile.
//
// A lease is measured on this host's clock, which may stand still while the host is paused. So a reply also waits until
// a majority of the voters, asked after its request arrived, has promised no later epoch. The primary counts
// without being asked, since its server or its frontier has answered as that epoch's.
//
// A round leaves with the requests that it is for, or with the frontier request that they wait for, unless the log
// will prove as much. It goes to as few standbys' agents as will do.
// It costs the primary's host nothing unless they are silent. See journal/rounds.md.
package rounds

import (
	"math"
	"slices"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
)

const (
	roundGap       = 250 * time.Microsecond // the least before a round may follow one that is unanswered
	askAllAfter    = time.Millisecond       // once an answer is that much overdue, every standby is asked
	askPrimaryFrom = 20 * time.Millisecond  // and then the primary, which vouches for them after its next heartbeat
	slowestRetry   = 25 * time.Millisecond
	askAllEvery    = 64          // rounds, to find a nearer standby
	mostUnanswered = 32          // questions to one standby
	longestSilence = time.Second // after which a connection is replaced
	voterRedial    = 100 * time.Millisecond
)

// Host is the relay, as the voters' connections need it.
type Host interface {
	Now() time.Duration
	// Arrived says that input has come, and returns the time.
	Arrived() time.Duration
	// DialVoter calls the voter's Connected or Closed later.
	DialVoter(to *Voter, node string)
	// Confirmed says that more rounds stand.
	Confirmed()
}

// Voters is the relay's questions to the voters.
type Voters struct {
	host     Host
	primary  string
	epoch    uint64
	question []byte

	voters                  []*Voter // those that have answered in time come first
	wanted, sent, confirmed control.Round
	open                    bool          // a round that is wanted has been sent
	sentAt, movedAt         time.Duration // movedAt is when that was, or when one was last confirmed
	awaited                 bool          // a held reply lacks only its round

	roundTrip time.Duration // until the standbys confirm a round, smoothed
	timed     control.Round // one at a time
	timedAt   time.Duration

	habits
}

// Ask returns a round that has yet to be sent, or zero if the primary is a majority by itself.
func (q *Voters) Ask() control.Round {
	q.wanted = max(q.wanted, q.next())
	return q.next()
}

// next is Ask for a round that may never be needed.
func (q *Voters) next() control.Round {
	if len(q.voters) < 2 {
		return 0
	}
	return q.sent + 1
}

// Stands reports whether a round is confirmed.
func (q *Voters) Stands(round control.Round) bool { return round <= q.confirmed }

// Follow takes a new view. A connection outlasts a change of epoch.
func (q *Voters) Follow(host Host, view *control.View) {
	q.host, q.primary, q.epoch = host, view.Primary, view.Epoch
	q.voters = slices.DeleteFunc(q.voters, func(v *Voter) bool {
		i := slices.IndexFunc(view.Nodes, func(node control.Node) bool { return node.Name == v.node.Name })
		if i >= 0 && view.Nodes[i].Votes != 0 && view.Nodes[i].AgentAddr == v.node.AgentAddr {
			v.node = view.Nodes[i]
			return false
		}
		if v.node.Votes = 0; v.link != nil {
			v.link.Abort()
		}
		return true
	})
	for _, node := range view.Nodes {
		if node.Votes != 0 && !slices.ContainsFunc(q.voters, func(v *Voter) bool { return v.node.Name == node.Name }) {
			q.voters = append(q.voters, &Voter{all: q, node: node})
		}
	}
	if len(q.voters) < 2 {
		q.sent = max(q.sent, q.wanted, slices.Max(q.tickets[:]))
		q.confirmed = q.sent
	}
}

// majority reports whether the primary and the voters that count are most of each set of voters.
func (q *Voters) majority(counts func(*Voter) bool) bool {
	for set := uint8(1); set <= 2; set <<= 1 {
		members, counted := 0, 0
		for _, v := range q.voters {
			if v.node.Votes&set != 0 {
				if members++; v.isPrimary() || counts(v) {
					counted++
				}
			}
		}
		if members > 0 && counted < cluster.Majority(members) {
			return false
		}
	}
	return true
}

// Tend is part of the sweep.
func (q *Voters) Tend(now time.Duration) {
	for _, v := range q.voters {
		switch {
		case v.link != nil && v.unanswered > 0 && now-v.heard > longestSilence:
			v.link.Abort()
		case v.link == nil && !v.dialing && now >= v.redial && len(q.voters) > 1:
			v.dialing = true
			q.host.DialVoter(v, v.node.Name)
		}
	}
}

// Send sends a round if that is due, and returns the time to the next. isNew is false if it has sent none, or only repeated the last.
func (q *Voters) Send(now time.Duration) (next time.Duration, isNew bool) {
	if q.Stands(q.wanted) {
		q.open = false
		return math.MaxInt64, false
	}
	if !q.open || q.confirmed == q.sent {
		q.open, q.movedAt = true, now
	} else if wait := q.sentAt + q.gap(now) - now; wait > 0 {
		return wait, false
	}
	isNew = q.wanted > q.sent
	q.sent, q.sentAt = q.sent+1, now
	if q.Stands(q.timed) {
		q.timed, q.timedAt = q.sent, now
	}

	overdue, asked := q.overdue(now), func(v *Voter) bool { return v.asked == q.sent }
	for _, v := range q.voters {
		if !v.isPrimary() && v.unanswered < mostUnanswered && (overdue >= askAllAfter || q.sent%askAllEvery == 0 || !q.majority(asked)) {
			v.ask(q.sent, now)
		}
	}
	for _, v := range q.voters {
		if v.isPrimary() && v.unanswered == 0 && overdue >= askPrimaryFrom {
			v.ask(q.sent, now)
		}
	}
	return q.gap(now), isNew
}

// overdue is negative while an answer may well be on its way.
func (q *Voters) overdue(now time.Duration) time.Duration { return now - q.movedAt - 2*q.roundTrip }

// gap is the time between rounds while none is answered. One that only repeats the last may take its time.
func (q *Voters) gap(now time.Duration) time.Duration {
	if q.wanted > q.sent {
		return max(roundGap, q.roundTrip/2)
	}
	return askAllAfter + max(-q.overdue(q.sentAt), min(q.overdue(now)/4, slowestRetry), 0)
}

// TakeAwaited reports whether a held reply has lacked only its round since the last call.
func (q *Voters) TakeAwaited() (awaited bool) {
	awaited, q.awaited = q.awaited, false
	return awaited
}

// LostAt returns when a connection to a voter's agent last ended, or zero.
func (q *Voters) LostAt(node string) time.Duration {
	for _, v := range q.voters {
		if v.node.Name == node {
			return v.lostAt
		}
	}
	return 0
}
