package relay

import (
	"slices"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
)

// A lease is measured on this host's clock, which may stand still while the host is paused. So a reply also waits until
// a majority of the voters, asked after its request arrived, has promised no later epoch. The primary counts
// without being asked, since its server or its frontier has answered as that epoch's.
//
// A round leaves with the requests that it is for, and goes to as few standbys' agents as will do.
// It costs the primary's host nothing unless they are silent. See journal/rounds.md.

const (
	roundGap       = 250 * time.Microsecond // the least before a round may follow one that is unanswered
	askAllAfter    = time.Millisecond       // once an answer is that much overdue, every standby is asked
	askPrimaryFrom = 20 * time.Millisecond  // and then the primary, which vouches for them after its next heartbeat
	slowestRetry   = 25 * time.Millisecond
	askAllEvery    = 64 // rounds, to find a nearer standby
	mostUnanswered = 32 // questions to one standby
	voterRedial    = 100 * time.Millisecond
)

// rounds is the relay's questions to the voters.
type rounds struct {
	voters                  []*Voter // those that have answered in time come first
	wanted, sent, confirmed control.Round
	open                    bool          // a round that is wanted has been sent
	sentAt, movedAt         time.Duration // movedAt is when that was, or when one was last confirmed
	awaited                 bool          // a held reply lacks only its round
	withholding             []*Backend

	roundTrip time.Duration // until the standbys confirm a round, smoothed
	timed     control.Round // one at a time
	timedAt   time.Duration
}

// Voter is the connection to one voter's agent.
type Voter struct {
	r          *Relay
	node       control.Node
	link       Link
	dialing    bool
	redial     time.Duration
	lostAt     time.Duration // when its last connection ended
	in         []byte
	unanswered int
	heard      time.Duration // or when it was asked, if it owed nothing then
	asked      control.Round
	vouched    control.Round
}

// ask returns a round that has yet to be sent, or zero if the primary is a majority by itself.
func (q *rounds) ask() control.Round {
	if len(q.voters) < 2 {
		return 0
	}
	q.wanted = q.sent + 1
	return q.wanted
}

func (q *rounds) stands(round control.Round) bool { return round <= q.confirmed }

// setVoters follows a new view. A connection outlasts a change of epoch.
func (r *Relay) setVoters() {
	q := &r.rounds
	q.voters = slices.DeleteFunc(q.voters, func(v *Voter) bool {
		node, _ := r.node(v.node.Name)
		if node.Votes != 0 && node.AgentAddr == v.node.AgentAddr {
			v.node = node
			return false
		}
		if v.node.Votes = 0; v.link != nil {
			v.link.Abort()
		}
		return true
	})
	for _, node := range r.view.Nodes {
		if node.Votes != 0 && !slices.ContainsFunc(q.voters, func(v *Voter) bool { return v.node.Name == node.Name }) {
			q.voters = append(q.voters, &Voter{r: r, node: node})
		}
	}
	if len(q.voters) < 2 {
		q.sent = max(q.sent, q.wanted)
		q.confirmed = q.sent
	}
}

func (v *Voter) isPrimary() bool { return v.node.Name == v.r.view.Primary }

// majority reports whether the primary and the voters that count are most of each set of voters.
func (q *rounds) majority(counts func(*Voter) bool) bool {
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

// tendVoters is part of the sweep.
func (r *Relay) tendVoters() {
	for _, v := range r.rounds.voters {
		switch {
		case v.link != nil && v.unanswered > 0 && r.now-v.heard > feedSilence:
			v.link.Abort()
		case v.link == nil && !v.dialing && r.now >= v.redial && len(r.rounds.voters) > 1:
			v.dialing = true
			r.world.DialVoter(v, r.view, v.node.Name)
		}
	}
}

// sendRound sends one if that is due, and returns the time to the next.
func (r *Relay) sendRound() time.Duration {
	q := &r.rounds
	if q.stands(q.wanted) {
		q.open = false
		return sweepEvery
	}
	if !q.open || q.confirmed == q.sent {
		q.open, q.movedAt = true, r.now
	} else if wait := q.sentAt + q.gap(r.now) - r.now; wait > 0 {
		return wait
	}
	if q.wanted > q.sent { // or it only repeats the last
		r.counters.Rounds++
	}
	q.sent, q.sentAt = q.sent+1, r.now
	if q.stands(q.timed) {
		q.timed, q.timedAt = q.sent, r.now
	}

	overdue, asked := q.overdue(r.now), func(v *Voter) bool { return v.asked == q.sent }
	for _, v := range q.voters {
		if !v.isPrimary() && v.unanswered < mostUnanswered && (overdue >= askAllAfter || q.sent%askAllEvery == 0 || !q.majority(asked)) {
			v.ask(q.sent)
		}
	}
	for _, v := range q.voters {
		if v.isPrimary() && v.unanswered == 0 && overdue >= askPrimaryFrom {
			v.ask(q.sent)
		}
	}
	return q.gap(r.now)
}

// overdue is negative while an answer may well be on its way.
func (q *rounds) overdue(now time.Duration) time.Duration { return now - q.movedAt - 2*q.roundTrip }

// gap is the time between rounds while none is answered. One that only repeats the last may take its time.
func (q *rounds) gap(now time.Duration) time.Duration {
	if q.wanted > q.sent {
		return max(roundGap, q.roundTrip/2)
	}
	return askAllAfter + max(-q.overdue(q.sentAt), min(q.overdue(now)/4, slowestRetry), 0)
}

func (v *Voter) ask(round control.Round) {
	r := v.r
	if v.link == nil {
		return
	}
	if v.unanswered == 0 {
		v.heard = r.now
	}
	v.asked, v.unanswered = round, v.unanswered+1
	r.scratch = control.AppendRoundQuestion(r.scratch[:0], round, r.view.Epoch)
	v.link.Write(r.scratch)
}

// Connected hands the voter its connection.
func (v *Voter) Connected(link Link) {
	if v.link, v.dialing = link, false; v.node.Votes == 0 {
		link.Abort()
	}
}

// Receive takes input.
func (v *Voter) Receive(p []byte) {
	r, q := v.r, &v.r.rounds
	r.now = r.world.Now()
	v.in, v.heard = append(v.in, p...), r.now
	before, rest := q.confirmed, v.in
	for ; len(rest) >= control.RoundAnswerSize && v.node.Votes != 0; rest = rest[control.RoundAnswerSize:] {
		v.unanswered--
		v.hear(control.ParseRoundAnswer(rest))
	}
	if v.in = v.in[:copy(v.in, rest)]; q.confirmed > before {
		q.movedAt = r.now
		r.releaseConfirmed()
	}
}

func (v *Voter) hear(round control.Round, vouch control.Vouch) {
	q := &v.r.rounds
	switch {
	case q.stands(round) || round > q.sent:
	case vouch == control.ForQuorum:
		q.confirmed = round
	case vouch == control.ForItself && !v.isPrimary():
		v.vouched = round
		copy(q.voters[1:], q.voters[:slices.Index(q.voters, v)])
		q.voters[0] = v
		timing := !q.stands(q.timed)
		for _, other := range q.voters {
			if !q.stands(other.vouched) && q.majority(func(v *Voter) bool { return v.vouched >= other.vouched }) {
				q.confirmed = other.vouched
			}
		}
		if timing && q.stands(q.timed) {
			q.roundTrip += (min(v.r.now-q.timedAt, 2*q.roundTrip+askAllAfter, slowestRetry) - q.roundTrip) / 8 // one stall says little
		}
	}
}

// Drained does nothing: questions are tiny and few.
func (v *Voter) Drained() {}

// Closed says that the connection has ended, or could not be made.
func (v *Voter) Closed() {
	if v.link != nil {
		v.lostAt = v.r.world.Now()
	}
	v.link, v.dialing, v.in, v.unanswered, v.redial = nil, false, nil, 0, v.r.world.Now()+voterRedial
}
