package cluster

import (
	"maps"
	"slices"
	"strings"
)

// Standing is how far a node's log can be relied on in a promotion.
type Standing int

const (
	// Absent cannot say where its log ends.
	Absent Standing = iota
	// Blank has no database.
	Blank
	// Damaged has a database that is being rebuilt, or a log that has no rank.
	Damaged
	// Restarted has a log that may be older than what it once acknowledged.
	Restarted
	// Trusted holds everything that it has ever acknowledged.
	Trusted
)

// Ballot is what a node brings to a promotion.
type Ballot struct {
	Standing Standing
	Holds    uint64 // the epoch in which its log ends; zero if it has none
	// Requires is the epoch that the winner must hold for this ballot to count,
	// because the node has discarded its log in favour of that epoch's.
	Requires uint64 `json:",omitempty"`
	// Bound is where the log of an Absent node ends, if it knows that without its server.
	Bound Position `json:",omitzero"`
}

// tally has the ballots of the voters that have answered.
type tally map[string]Ballot

func (t tally) String() string {
	words := [...]string{Absent: "not ready", Blank: "empty", Damaged: "damaged", Restarted: "restarted", Trusted: "ready"}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(t)) {
		parts = append(parts, name+" is "+words[t[name].Standing])
	}
	return strings.Join(parts, ", ")
}

func (t tally) best() (epoch uint64) {
	for _, b := range t {
		epoch = max(epoch, b.Holds)
	}
	return epoch
}

// commitQuorum is the quorum with which primary and standbys make a majority.
func commitQuorum(voters []string, primary string) Quorum {
	return Quorum{Standbys: without(voters, primary), Need: len(voters) / 2}
}

// met reports whether enough of the quorum's standbys satisfy ok.
func (q Quorum) met(ok func(name string) bool) bool { return count(q.Standbys, ok) >= q.Need }

func count(names []string, ok func(name string) bool) (n int) {
	for _, name := range names {
		if ok(name) {
			n++
		}
	}
	return n
}

// blocking is the size of the smallest set that meets every majority.
func blocking(voters []string) int { return len(voters) - len(voters)/2 }

// staleDisks is how many of these voters' disks may be old or empty at once: any minority, and one of two.
func staleDisks(voters []string) int { return min(len(voters)-1, max(1, (len(voters)-1)/2)) }

// covers reports whether the best log among these voters must hold every acknowledged commit.
//
// Every commit is on a majority. It can be missed only if that whole majority is absent or has forgotten.
// A voter with no log has forgotten, and so may one that has restarted, up to staleDisks in all.
func covers(voters []string, standing func(name string) Standing) bool {
	var have [Trusted + 1]int
	for _, name := range voters {
		have[standing(name)]++
	}
	lost := have[Blank] + have[Damaged]
	forgotten := max(lost, min(lost+have[Restarted], staleDisks(voters)))
	return have[Absent]+forgotten <= len(voters)/2
}

// canPromote reports whether a promotion may go ahead on these ballots.
// Until an epoch has opened, any member may hold a database that the operator
// brought along, so all are heard and none may be in doubt.
func (r Record) canPromote(ballots tally) bool {
	best := ballots.best()
	if best == 0 {
		return false
	}
	standing := func(name string) Standing {
		if ballots[name].Requires > best {
			return Absent
		}
		return ballots[name].Standing
	}
	if r.Epoch == 0 {
		return !slices.ContainsFunc(r.Voters, func(name string) bool { return standing(name) == Absent || standing(name) == Damaged })
	}
	return !slices.ContainsFunc(r.voterSets(), func(voters []string) bool { return !covers(voters, standing) })
}
