package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Format is the version of the Record and of a node's Saved state.
const Format = 1

// keptFailovers bounds the record's size.
const keptFailovers = 50

// Member is one node of the cluster.
type Member struct {
	Name      string
	SQLAddr   string
	AgentAddr string
	Leaving   bool `json:",omitempty"` // it is removed once no quorum counts on it
	Placement
}

// Failover is one change of epoch, kept for operators.
type Failover struct {
	Epoch    uint64
	From, To string
	Reason   string
	At       time.Time
	Took     time.Duration
}

// Record is what the cluster has agreed on. It lives in a linearizable store,
// and its slices are never modified in place.
type Record struct {
	Format  int
	Version uint64 // rises with every change; zero before the cluster is founded
	System  string // see Settled.System; empty until an epoch has opened
	// Founding tells this cluster from another that was founded on the same database. An earlier release left it zero.
	Founding uint64 `json:",omitempty"`
	// Trial says that it was founded on a copy, and has not been told to replace the cluster which that came from. See TrialLimits.
	Trial bool `json:",omitempty"`

	// Claimed is the highest epoch that anyone has begun. No node has promised
	// more, so it stands in for any promise that a restarted node has lost.
	Claimed  uint64
	Claimant string
	Ticket   uint64 // lets the claimant recognise its claim when the reply is lost
	// Unclaimed are timelines above Epoch that were found on a disk, and that no claim had begun.
	Unclaimed []uint64 `json:",omitempty"`

	Epoch   uint64 // the newest that has opened
	Primary string // of that epoch

	Members []Member
	Voters  []string // the members that quorums are drawn from
	// Next is the set that is replacing Voters, if any. Commits may then rest
	// on either, so a promotion needs a quorum of each.
	Next       []string `json:",omitempty"`
	Removed    []string `json:",omitempty"` // these do not join again by themselves
	Readmitted []string `json:",omitempty"` // these were once removed

	Failovers []Failover `json:",omitempty"`

	// Relieved are the voters before a move, until most of them have a record of it. No primary has a lease till then.
	Relieved []string `json:",omitempty"`
	Move     Move     `json:",omitzero"`
	Takeover Takeover `json:",omitzero"`
}

// Change edits a copy of the record and reports whether to store it. It may be
// called more than once, on any goroutine, so it uses only what it captured.
type Change func(*Record) bool

// Apply returns the record after the change, and whether that differs.
func (r Record) Apply(change Change) (Record, bool) {
	next := r
	if !change(&next) {
		return r, false
	}
	next.Format, next.Version = Format, r.Version+1
	return next, true
}

// Newer orders records. A store that has forgotten an epoch can count its versions past those that had it.
func (r Record) Newer(other Record) bool {
	return r.compare(other) > 0 && !r.Ignores(other) && !r.Rivals(other)
}

func (r Record) compare(other Record) int {
	return cmp.Or(cmp.Compare(r.Takeover.Floor, other.Takeover.Floor), cmp.Compare(r.Claimed, other.Claimed), cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Version, other.Version))
}

// Ignores reports whether this record has never heard of one of the other's voters, so that it cannot have come from it.
func (r Record) Ignores(other Record) bool {
	return r.Epoch > 0 && other.Epoch > 0 && r.Takeover.Floor == other.Takeover.Floor &&
		slices.ContainsFunc(other.Voters, func(name string) bool { return !r.knows(name) })
}

// Forks reports whether this record has gone on from before the cluster grew to the other's voters. A node
// does that if it comes back with a disk, and a configuration, from when it was alone. Its epochs are not the cluster's.
func (r Record) Forks(other Record) bool { return r.compare(other) > 0 && r.Ignores(other) }

func (r Record) knows(name string) bool {
	_, listed := r.Member(name)
	return listed || slices.Contains(r.Removed, name) || slices.Contains(r.Readmitted, name)
}

// ranks reports whether a log that ends in that timeline can be compared with others, once epochs up to claimed have been begun.
// A recovery from a backup makes a timeline too, which is above the cluster's and may lack any of its commits.
func (r Record) ranks(timeline, claimed uint64) bool {
	alone := len(r.Voters) == 1 && r.Next == nil
	return r.Epoch == 0 || alone || timeline <= claimed && !slices.Contains(r.Unclaimed, timeline)
}

// Member finds a member by name.
func (r Record) Member(name string) (Member, bool) {
	i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Name == name })
	if i < 0 {
		return Member{}, false
	}
	return r.Members[i], true
}

// ErrTooFewLeft refuses a removal.
var ErrTooFewLeft = errors.New("too few of the other standbys are up to commit without it; bring them back, or remove them first")

// Remove marks a standby as leaving, if the rest can commit with the standbys that are up. The primary then takes it out of the quorum.
func (r *Record) Remove(name string, up []string) error {
	member, ok := r.Member(name)
	rest := slices.DeleteFunc(without(r.Voters, name), func(voter string) bool {
		other, _ := r.Member(voter)
		return other.Leaving
	})
	switch {
	case !ok:
		return fmt.Errorf("the cluster has no member %q", name)
	case r.Epoch == 0 || r.Claimed != r.Epoch:
		return fmt.Errorf("the cluster has no primary now")
	case name == r.Primary:
		return fmt.Errorf("%s is the primary; switch over to another member first", name)
	case r.Votes(name) && !commitQuorum(rest, r.Primary).met(func(voter string) bool { return slices.Contains(up, voter) }):
		return ErrTooFewLeft
	}
	member.Leaving = true
	r.put(member)
	return nil
}

// Readmit lets a removed member's agent join again, or takes back a removal that is under way.
func (r *Record) Readmit(name string) bool {
	if member, _ := r.Member(name); member.Leaving {
		member.Leaving = false
		r.put(member)
		return true
	}
	if !slices.Contains(r.Removed, name) {
		return false
	}
	r.Removed, r.Readmitted = without(r.Removed, name), append(without(r.Readmitted, name), name)
	return true
}

func (r *Record) put(member Member) {
	r.Members = slices.Clone(r.Members)
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Name == member.Name }); i >= 0 {
		r.Members[i] = member
	} else {
		r.Members = append(r.Members, member)
	}
}

// enrol founds the cluster, or makes sure that it lists self as it is now.
func enrol(self Member, founders []Member, founding uint64) Change {
	return func(r *Record) bool {
		if r.Version == 0 {
			r.Members, r.Voters, r.Founding = founders, foundingVoters(founders), founding
			return true
		}
		listed, _ := r.Member(self.Name)
		self := r.inRegion(self)
		if listed == self || listed.Leaving || slices.Contains(r.Removed, self.Name) {
			return false
		}
		r.put(self)
		return true
	}
}

// voterSets returns every set on which a commit may rest.
func (r Record) voterSets() [][]string {
	if r.Next == nil {
		return [][]string{r.Voters}
	}
	return [][]string{r.Voters, r.Next}
}

// Votes reports whether some quorum may count on the member.
func (r Record) Votes(name string) bool {
	return slices.Contains(r.Voters, name) || slices.Contains(r.Next, name)
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(n string) bool { return n == name })
}
