package cluster

import "fmt"

// EpochTaken refuses a founding's promotion, since another cluster may have had that epoch or a later one. Its value is the least that will do.
type EpochTaken uint64

func (e EpochTaken) Error() string {
	return fmt.Sprintf("the archive has timelines of another cluster, so this one begins with epoch %d", uint64(e))
}

// FoundedOn returns the timeline of the database on which the cluster was founded.
// The timelines below it are another cluster's, or a restore's.
func (h History) FoundedOn() uint64 {
	for i := len(h) - 1; i > 0; i-- {
		if Founds(h[i-1].Epoch, h[i].Epoch) {
			return h[i-1].Epoch
		}
	}
	return 1
}

// Founds reports whether a step from a timeline to a later epoch is as long as that of a founding.
func Founds(timeline, epoch uint64) bool { return epoch-timeline > foundingGap }

// TrialLimits tells the operator what Record.Trial means.
const TrialLimits = "it archives nothing, runs no subscriptions, and is served only by proxies whose credential names it, until 'holdfast adopt --replace'"

// EndTrial is a Change.
func (r *Record) EndTrial() bool {
	was := r.Trial
	r.Trial = false
	return was
}
