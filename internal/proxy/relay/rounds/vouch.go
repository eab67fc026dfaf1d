package rounds

import (
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
)

// The log can take a round's place. A standby detaches before it promises, so the quorum cannot get anything that
// was still the primary's alone when a later epoch opened. If it gets what was so after a request arrived, none had opened by then.
// For a single write that is its own commit, and for a read on a replica anybody's.

const (
	// afterEmptyWrite is how many single writes take a round along, after one has had to ask for it afterwards.
	afterEmptyWrite = 32
	// Reads go without a round while the log vouches for most of them, by a count that goes up to twice this.
	logCredit = 16
)

// habits is what has lately made rounds needless. It decides only when one is sent.
type habits struct {
	waryWrites int // that are yet to take one along
	credit     int // of the log

	tickets [route.History]control.Round // the first to leave with each frontier request or after it
	ticket  route.Ticket                 // the latest of those
}

// AskWith comes as the frontier request of a ticket is sent. forReads says that it fetches the position that some read must see.
func (q *Voters) AskWith(t route.Ticket, forReads bool) {
	q.ticket, q.tickets[t%route.History] = t, q.next()
	if forReads && q.credit <= logCredit {
		q.Ask()
	}
}

// Vouch is the round on which an attempt's replies rest.
type Vouch struct {
	vouchedBy control.Round // the one that was asked for with its latest request
	owesRound bool          // none was
	arrival   route.Ticket  // a read shares that of this ticket instead
}

// Request is what is about to be sent to a backend.
type Request struct {
	Write bool // a single one
	// Later says that a round afterwards would cost it little: its reply is held in any case, or is not for the client.
	Later bool
	// Arrival is for a read on a replica. It is a ticket that was taken after the read arrived.
	Arrival route.Ticket
}

// Ask comes before a request is sent. A single write gets a round only if it turns out to commit nothing.
func (v *Vouch) Ask(q *Voters, on *Withheld, r Request) {
	v.arrival, v.owesRound = r.Arrival, r.Later || r.Write && q.waryWrites == 0 && q.next() != 0
	if r.Write && q.waryWrites > 0 {
		q.waryWrites--
	}
	if !v.owesRound && v.arrival == 0 {
		v.vouchedBy = q.Ask()
		on.round = v.vouchedBy
	}
}

// Owed reports whether the latest request went without.
func (v *Vouch) Owed() bool { return v.owesRound }

// AskOwed comes when such a write's replies begin to wait for their proof.
func (v *Vouch) AskOwed(q *Voters, c *replay.Commit) {
	if v.owesRound && (!c.Logged || c.Phase() != replay.Confirmed) {
		v.vouchedBy, q.waryWrites = q.Ask(), afterEmptyWrite
	}
}

// Awaits reports whether a reply that is held for a claim must go on waiting. It asks for the round if nothing else is lacking.
func (v *Vouch) Awaits(q *Voters, f *route.Frontier, claim route.Claim) bool {
	if _, proven := f.Proves(claim); !proven {
		return true
	}
	round := v.vouchedBy
	if v.arrival != 0 {
		if f.Outlived(v.arrival) {
			q.credit = min(q.credit+1, 2*logCredit)
			return false
		}
		if round = q.next(); v.arrival <= q.ticket {
			round = q.tickets[v.arrival%route.History] // or a later one, which has taken its place
		}
		if q.Stands(round) {
			q.credit = max(q.credit-1, 0)
		}
	}
	if q.Stands(round) {
		return false
	}
	q.wanted, q.awaited = max(q.wanted, round), true
	return true
}
