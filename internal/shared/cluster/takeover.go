package cluster

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A takeover is an operator's word that the home is gone. It gives the far region's nodes the votes without the consent of the old
// voters, so commits can be lost, and the old home may go on by itself until it hears of it. It skips epochs as a founding does.
// Records and messages are ordered by the latest takeover before anything else, so the old home's can undo nothing.

// Takeover is the latest that the record has had.
type Takeover struct {
	Floor  uint64 // every epoch that follows it is above this
	Former uint64 `json:",omitempty"` // the Floor before it, of those that led to an opening
	// Kept is where the history of its first open epoch leaves the old one.
	Kept Position `json:",omitzero"`
}

// Of returns the Floor of the takeover that an epoch follows. Sessions do not outlive a change of it.
func (t Takeover) Of(epoch uint64) uint64 {
	if epoch > t.Floor {
		return t.Floor
	}
	return t.Former
}

// TakingOver is true from a takeover until an epoch has opened.
func (r Record) TakingOver() bool { return r.Takeover.Floor > r.Epoch }

// Copy is what a node tells an operator who may take over.
type Copy struct {
	Name     string
	Record   Record
	Promised uint64
	Report   Report
	Hears    bool // a primary that commits
}

// Copy describes the node.
func (s *Snapshot) Copy(name string) Copy {
	return Copy{Name: name, Record: s.Record, Promised: s.Promised, Report: s.Self, Hears: s.HearsPrimary}
}

// Plan is a takeover that has yet to be stored.
type Plan struct {
	Record Record // the newest that the region knows
	Region string
	Voters []string
	Floor  uint64
	// Complete is a time before which one of the voters has every commit. It is zero if none knows.
	Complete time.Time
}

// ErrTakenOver means that there is nothing to do.
var ErrTakenOver = errors.New("that region is the home already")

// PlanTakeover goes by the nodes of that region that have answered.
func PlanTakeover(region string, copies []Copy) (Plan, error) {
	p := Plan{Region: region}
	for _, c := range copies {
		if c.Record.Newer(p.Record) {
			p.Record = c.Record
		}
	}
	r := p.Record
	switch {
	case r.Epoch == 0:
		return p, fmt.Errorf("no agent of region %s that answers knows of a cluster", region)
	case r.Home() == region && !r.TakingOver() && r.Relieved == nil:
		return p, ErrTakenOver
	}
	var reserves []string
	for _, c := range copies {
		member, _ := r.Member(c.Name)
		switch p.Floor = max(p.Floor, r.Claimed+foundingGap, c.Promised+foundingGap); {
		case member.Region != region || member.Leaving || c.Record.Rivals(r):
		case c.Hears && (r.Relieved == nil || r.Home() != region):
			return p, fmt.Errorf("%s hears the primary, so the home is not gone; 'holdfast switchover --region %s' loses nothing", c.Name, region)
		case c.Report.Ballot == nil || c.Report.Ballot.Holds == 0:
		case member.NonVoter || !c.Report.mayVote():
			reserves = append(reserves, c.Name)
		default:
			p.Voters, p.Complete = append(p.Voters, c.Name), later(p.Complete, c.Report.Complete)
		}
	}
	// One region's floors are odd and the other's even. So if both take over during one cut, one of them is the other's old home.
	if odd := slices.ContainsFunc(r.Members, func(m Member) bool { return m.Region > region }); odd != (p.Floor%2 == 1) {
		p.Floor++
	}
	if p.Voters == nil {
		p.Voters = reserves
	}
	if p.Voters == nil {
		return p, fmt.Errorf("no node of region %s that answers has a running database", region)
	}
	return p, nil
}

// Change stores the plan, unless another takeover has come first.
func (p Plan) Change(r *Record) bool {
	if r.Takeover.Floor != p.Record.Takeover.Floor || r.Claimed >= p.Floor {
		return false
	}
	r.Takeover = Takeover{Floor: p.Floor, Former: r.Takeover.Of(r.Epoch)}
	r.Claimed, r.Claimant, r.Ticket, r.Voters, r.Next, r.Move = p.Floor, "", 0, p.Voters, nil, Move{}
	r.Relieved = nil
	return true
}

// within keeps a change from a record that has had another takeover. Its versions and epochs may equal those that the change expects.
func (c Change) within(floor uint64) Change {
	return func(r *Record) bool { return r.Takeover.Floor == floor && c(r) }
}

// kept is Takeover.Kept, for the first epoch that opens after the given one.
func (h History) kept(opened uint64) Position {
	i := slices.IndexFunc(h, func(f Fork) bool { return f.Epoch > opened+foundingGap })
	if i < 1 {
		return Position{}
	}
	return Position{h[i-1].Epoch, h[i].Start}
}

// overtaken is what a node has heard of a takeover that its record lacks.
type overtaken struct {
	floor uint64
	askAt time.Time
}

// noteTakeover reports whether a message is from the other side of one. The sender, or else this node, then learns of it.
func (n *Node) noteTakeover(m Message) bool {
	if m.Opinion != nil && m.Opinion.Record != nil && m.Takeover > n.record.Takeover.Floor {
		n.learn(*m.Opinion.Record)
	}
	switch own := n.record.Takeover.Floor; {
	case m.Takeover == own:
		return false
	case m.Takeover < own:
		n.send(m.From, Message{})
	default:
		if n.overtaken.floor = max(n.overtaken.floor, m.Takeover); n.due(&n.overtaken.askAt, n.cfg.Lease) {
			n.out.Messages = append(n.out.Messages, n.sign(m.From, Message{Poll: &Poll{Stamp: n.stamp(), Recall: true}}))
		}
	}
	return true
}

// canRejoin is false if this node has gone through so many epochs in the old home that its timelines may be taken for the new one's.
func (n *Node) canRejoin(r Record) bool {
	if r.Takeover.Floor <= n.record.Takeover.Floor {
		return true
	}
	n.overtaken.floor = max(n.overtaken.floor, r.Takeover.Floor)
	return n.promised <= r.Takeover.Floor
}

// superseded says why this node may not lead, if it has only heard of a takeover.
func (n *Node) superseded() string {
	switch {
	case n.overtaken.floor <= n.record.Takeover.Floor:
		return ""
	case n.promised > n.overtaken.floor:
		return "the other region has taken over, and has used this node's timelines again; stop its agent, and empty agent.dir and data_dir"
	}
	return "the other region has taken over"
}
