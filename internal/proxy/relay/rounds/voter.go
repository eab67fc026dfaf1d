package rounds

import (
	"slices"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/shared/control"
)

// Voter is the connection to one voter's agent.
type Voter struct {
	all        *Voters
	node       control.Node
	link       outbox.Link
	dialing    bool
	redial     time.Duration
	lostAt     time.Duration // when its last connection ended
	in         []byte
	unanswered int
	heard      time.Duration // or when it was asked, if it owed nothing then
	asked      control.Round
	vouched    control.Round
}

func (v *Voter) isPrimary() bool { return v.node.Name == v.all.primary }

func (v *Voter) ask(round control.Round, now time.Duration) {
	q := v.all
	if v.link == nil {
		return
	}
	if v.unanswered == 0 {
		v.heard = now
	}
	v.asked, v.unanswered = round, v.unanswered+1
	q.question = control.AppendRoundQuestion(q.question[:0], round, q.epoch)
	v.link.Write(q.question)
}

// Connected hands the voter its connection.
func (v *Voter) Connected(link outbox.Link) {
	if v.link, v.dialing = link, false; v.node.Votes == 0 {
		link.Abort()
	}
}

// Receive takes input.
func (v *Voter) Receive(p []byte) {
	q := v.all
	now := q.host.Arrived()
	v.in, v.heard = append(v.in, p...), now
	before, rest := q.confirmed, v.in
	for ; len(rest) >= control.RoundAnswerSize && v.node.Votes != 0; rest = rest[control.RoundAnswerSize:] {
		v.unanswered--
		round, vouch := control.ParseRoundAnswer(rest)
		v.hear(round, vouch, now)
	}
	if v.in = v.in[:copy(v.in, rest)]; q.confirmed > before {
		q.movedAt = now
		q.host.Confirmed()
	}
}

func (v *Voter) hear(round control.Round, vouch control.Vouch, now time.Duration) {
	q := v.all
	switch {
	case q.Stands(round) || round > q.sent:
	case vouch == control.ForQuorum:
		q.confirmed = round
	case vouch == control.ForItself && !v.isPrimary():
		v.vouched = round
		copy(q.voters[1:], q.voters[:slices.Index(q.voters, v)])
		q.voters[0] = v
		timing := !q.Stands(q.timed)
		for _, other := range q.voters {
			if !q.Stands(other.vouched) && q.majority(func(v *Voter) bool { return v.vouched >= other.vouched }) {
				q.confirmed = other.vouched
			}
		}
		if timing && q.Stands(q.timed) {
			q.roundTrip += (min(now-q.timedAt, 2*q.roundTrip+askAllAfter, slowestRetry) - q.roundTrip) / 8 // one stall says little
		}
	}
}

// Drained does nothing: questions are tiny and few.
func (v *Voter) Drained() {}

// Closed says that the connection has ended, or could not be made.
func (v *Voter) Closed() {
	if v.link != nil {
		v.lostAt = v.all.host.Now()
	}
	v.link, v.dialing, v.in, v.unanswered, v.redial = nil, false, nil, 0, v.all.host.Now()+voterRedial
}
