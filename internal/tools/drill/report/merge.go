package report

import (
	"maps"
	"slices"

	"holdfast/internal/tools/drill/check"
)

// Merge joins the reports of shards that ran at the same time. It needs one at least.
//
// Their clocks need agree only to within a window. The longest write gap is the
// least of the shards' own: any gap common to all lies inside one of each, so
// that bounds it from above without comparing clocks.
func Merge(shards []*Report) *Report {
	r := empty()
	r.LongestWriteGap = shards[0].LongestWriteGap
	r.Verdicts = make([]check.Verdict, len(shards[0].Verdicts))
	windows := timeline{}
	for _, shard := range shards {
		for i, verdict := range shard.Verdicts {
			sum := r.Verdicts[i]
			verdict.Checked += sum.Checked
			verdict.Violations += sum.Violations
			verdict.Examples = slices.Concat(sum.Examples, verdict.Examples)
			verdict.Examples = verdict.Examples[:min(len(verdict.Examples), check.MaxExamples)]
			r.Verdicts[i] = verdict
		}
		r.addTotals(shard)
		for _, w := range shard.Timeline {
			sum := windows.at(w.Start)
			sum.Reads += w.Reads
			sum.Writes += w.Writes
			sum.Errors += w.Errors
			sum.Longest = max(sum.Longest, w.Longest)
			addCounts(sum.Waits, w.Waits)
		}
	}
	r.finish(windows)
	return r
}

func (r *Report) addTotals(shard *Report) {
	r.Problems = append(r.Problems, shard.Problems...)
	r.Faults = append(r.Faults, shard.Faults...)
	r.Failovers += shard.Failovers
	r.Sessions += shard.Sessions
	r.Seconds = max(r.Seconds, shard.Seconds)
	r.Operations += shard.Operations
	r.TPS += shard.TPS
	r.LongestWait = max(r.LongestWait, shard.LongestWait)
	r.LongestWriteGap = min(r.LongestWriteGap, shard.LongestWriteGap)
	addCounts(r.Errors, shard.Errors)
	maps.Copy(r.ErrorExamples, shard.ErrorExamples)
	r.ReadErrors += shard.ReadErrors
	r.Dropped += shard.Dropped
	r.DroppedWithProxy += shard.DroppedWithProxy
	r.DroppedWithState += shard.DroppedWithState
	r.DroppedListeners += shard.DroppedListeners
	r.DroppedForASet += shard.DroppedForASet
	r.Reads += shard.Reads
	r.ReadsCounted = r.ReadsCounted || shard.ReadsCounted
	r.ReplicaReads += shard.ReplicaReads
	r.ZoneReads += shard.ZoneReads
	r.FaultReads += shard.FaultReads
	r.FaultZoneReads += shard.FaultZoneReads
	r.Ordinary.add(shard.Ordinary)
	r.Generated.add(shard.Generated)
	r.Repeatable.add(shard.Repeatable)
	r.addHazards(shard)
	r.Replayed += shard.Replayed
}
