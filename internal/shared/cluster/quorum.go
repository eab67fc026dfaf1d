package cluster

import (
	"maps"
	"slices"
	"strings"
	"time"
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

// FewestVoters is the smallest number that survives the loss of one.
const FewestVoters = 3

// Majority is the least number of that many voters of which any two sets overlap.
func Majority(voters int) int { return voters/2 + 1 }

// StandbysNeeded is how many standbys make a majority with the primary.
func StandbysNeeded(voters int) int { return Majority(voters) - 1 }

// commitQuorum is the quorum with which primary and standbys make a majority.
func commitQuorum(voters []string, primary string) Quorum {
	return Quorum{Standbys: without(voters, primary), Need: StandbysNeeded(len(voters))}
}

// met reports whether enough of the quorum's standbys satisfy ok.
func (q Quorum) met(ok func(name string) bool) bool { return count(q.Standbys, ok) >= q.Need }

// quorumTime returns the latest time, up to limit, that a quorum of the primary's standbys has reached in every set of voters.
func quorumTime(voterSets [][]string, primary string, limit time.Time, of func(standby string) time.Time) time.Time {
	for _, voters := range voterSets {
		quorum := commitQuorum(voters, primary)
		if quorum.Need == 0 {
			continue
		}
		times := make([]time.Time, len(quorum.Standbys))
		for i, name := range quorum.Standbys {
			times[i] = of(name)
		}
		slices.SortFunc(times, time.Time.Compare)
		if kth := times[len(times)-quorum.Need]; kth.Before(limit) {
			limit = kth
		}
	}
	return limit
}

func count(names []string, ok func(name string) bool) (n int) {
	for _, name := range names {
		if ok(name) {
			n++
		}
	}
	return n
}

// blocking is the size of the smallest set that meets every majority.
func blocking(voters []string) int { return len(voters) - Majority(len(voters)) + 1 }

// staleDisks is how many of these voters' disks may be old or empty at once: any minority, and one of two.
func staleDisks(voters []string) int { return min(len(voters)-1, max(1, blocking(voters)-1)) }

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
	return have[Absent]+forgotten < Majority(len(voters))
}

// canPromote reports whether a promotion may go ahead on these ballots.
// Until an epoch has opened, any member may hold a database that the operator
// brought along, so all are heard and none may be in doubt. Likewise after a takeover, when no majority need have the longest log.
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
	if r.Epoch == 0 || r.TakingOver() {
		return !slices.ContainsFunc(r.Voters, func(name string) bool { return standing(name) == Absent || standing(name) == Damaged })
	}
	return !slices.ContainsFunc(r.voterSets(), func(voters []string) bool { return !covers(voters, standing) })
}
