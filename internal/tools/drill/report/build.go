package report

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"holdfast/internal/tools/drill/check"
	"holdfast/internal/tools/drill/history"
)

const (
	// An outage is a gap between acknowledged writes of at least minOutage, and
	// outageOdds mean gaps; chance alone gives one gap in three million that long.
	minOutage  = 40 * time.Millisecond
	outageOdds = 15

	// codeUnjudgeable keeps apart the unknown outcomes that no proxy could avoid.
	codeUnjudgeable = "08007-unjudgeable"
)

// gap is a time without an acknowledged write.
type gap struct{ from, to time.Duration }

func empty() *Report {
	return &Report{Format: formatVersion, Impact: Impact{Errors: map[string]int{}}, ErrorExamples: map[string]string{}, Hazards: map[string]*Hazard{}}
}

// Build checks and measures a record.
func Build(record *history.Record) *Report {
	result := check.Run(record)
	r := empty()
	r.Verdicts, r.Replayed, r.Sessions = result.Verdicts, result.Replayed, record.Sessions
	r.Problems = record.Problems
	r.Seconds = max(0, record.Length-record.Warmup).Seconds()
	for _, f := range record.Faults {
		r.Failovers += f.Failovers
		r.Faults = append(r.Faults, Fault{
			Name: f.Name, Target: f.Target, Failovers: f.Failovers, Replaced: f.Replaced, Async: f.Async, Impact: Impact{Errors: map[string]int{}},
			Start: record.Start.Add(f.Start).UnixMilli(), End: record.Start.Add(f.End).UnixMilli(),
		})
	}
	for _, h := range record.Hazards {
		r.hazard(h.String()).Violations = result.Blamed[h]
	}
	for _, h := range record.LeftOut {
		r.LeftOut = append(r.LeftOut, h.String())
	}
	windows := timeline{}
	for i := range record.Ops {
		op := &record.Ops[i]
		if op.Hazard != history.Ordinary {
			r.measureHazard(record, op)
			continue
		}
		// Under overload, what ends after the warm-up was mostly due within it.
		if op.Outcome == history.Acknowledged && op.Kind != history.Inspect && op.Done > record.Warmup && op.Done <= record.Length {
			r.TPS += 1 / r.Seconds
		}
		// An inspection is no part of the traffic, but may be the first to find a session gone.
		if op.Due >= record.Warmup && (op.Kind != history.Inspect || op.Outcome != history.Acknowledged) {
			r.measure(record, op, windows)
		}
	}
	if all := record.Served.Primary + record.Served.Replica; all > 0 {
		r.ReadsCounted, r.ReplicaReads = true, r.Reads*record.Served.Replica/all
		r.ZoneReads = r.Reads * record.Served.InZone / all
		r.FaultReads, r.FaultZoneReads = r.Reads*record.Served.InFault/all, r.Reads*record.Served.InFaultInZone/all
	}
	r.measureGaps(record)
	r.finish(windows)
	return r
}

// impacts returns the totals in which an event at that time counts: the whole
// run's, and those of the last fault to have started.
func (r *Report) impacts(record *history.Record, at time.Duration) []*Impact {
	started := sort.Search(len(record.Faults), func(i int) bool { return record.Faults[i].Start > at })
	if started == 0 {
		return []*Impact{&r.Impact}
	}
	return []*Impact{&r.Impact, &r.Faults[started-1].Impact}
}

func (r *Report) measure(record *history.Record, op *history.Op, windows timeline) {
	r.Operations++
	failure, failed := record.Failures[op.ID]
	if failure.Code == "08007" && op.Unjudgeable {
		failure.Code = codeUnjudgeable
	}
	lostProxy := record.LostProxy(op)
	for _, impact := range r.impacts(record, op.Done) {
		if impact.count(op, failure, lostProxy); op.Kind != history.Tally && inSparedZone(record, op) {
			impact.OtherZonesWait = max(impact.OtherZonesWait, millis(op.Wait()))
		}
	}
	if !lostProxy && op.Kind != history.Tally {
		due := windows.at(record.Start.Add(op.Due).UnixMilli())
		due.Waits.observe(op.Wait())
		due.Longest = max(due.Longest, millis(op.Wait()))
	}
	done := windows.at(record.Start.Add(op.Done).UnixMilli())
	switch {
	case failed:
		done.Errors++
		if !lostProxy {
			r.ErrorExamples[failure.Code] = failure.Message
		}
		return
	case op.Kind.Writes():
		done.Writes++
	default:
		done.Reads++
	}
	if op.Kind == history.Lookup {
		r.Reads++
	}
}

// inSparedZone reports whether the operation ran while a zone other than its proxy's was struck.
func inSparedZone(record *history.Record, op *history.Op) bool {
	return slices.ContainsFunc(record.Faults, func(f history.Fault) bool {
		return len(f.InZone) > 0 && op.Done >= f.Start && op.Due <= f.End && !slices.Contains(f.InZone, op.Address)
	})
}

func (i *Impact) count(op *history.Op, failure history.Failure, lostProxy bool) {
	code := failure.Code
	if i.countDrop(op, failure, lostProxy); lostProxy {
		return
	}
	if op.Kind != history.Tally {
		i.LongestWait = max(i.LongestWait, millis(op.Wait()))
	}
	if code != "" {
		i.Errors[code]++
		if (op.Kind == history.Lookup || op.Kind == history.Peek) && !lostState(op, code) {
			i.ReadErrors++
		}
	}
}

// lostState reports whether the session was ended for what it held, and not for the statement that met the error.
func lostState(op *history.Op, code string) bool { return op.Dropped && op.Holds && code == "08006" }

func (i *Impact) countDrop(op *history.Op, failure history.Failure, lostProxy bool) {
	switch {
	case op.Dropped && lostProxy:
		i.DroppedWithProxy++
	case lostState(op, failure.Code):
		if i.DroppedWithState++; op.Listens {
			i.DroppedListeners++
		}
	case op.Dropped:
		if i.Dropped++; strings.Contains(failure.Message, "no server was free to change its settings") {
			i.DroppedForASet++
		}
	}
}

// measureGaps finds the times without a write, and what became of the
// transactions that were open during them.
func (r *Report) measureGaps(record *history.Record) {
	acks := []time.Duration{record.Warmup, record.Length}
	writes := 0
	for i := range record.Ops {
		if op := &record.Ops[i]; op.Kind.Writes() && op.Hazard == history.Ordinary && op.Done > record.Warmup {
			if writes++; op.Outcome == history.Acknowledged {
				acks = append(acks, op.Done)
			}
		}
	}
	if writes == 0 {
		return
	}
	slices.Sort(acks)
	long := max(minOutage, outageOdds*(record.Length-record.Warmup)/time.Duration(writes))
	var outages []gap
	for i := 1; i < len(acks); i++ {
		g := gap{acks[i-1], acks[i]}
		for _, impact := range r.impacts(record, g.to) {
			impact.LongestWriteGap = max(impact.LongestWriteGap, millis(g.length()))
		}
		if g.length() >= long {
			outages = append(outages, g)
		}
	}
	if record.Watched {
		outages = failoverGaps(outages, record.Faults)
	}
	for i := range record.Ops {
		op, code := &record.Ops[i], record.Failures[record.Ops[i].ID].Code
		interrupts := func(g gap) bool { return g.interrupts(op, code) }
		if op.Hazard == history.Ordinary && slices.ContainsFunc(outages, interrupts) && !record.LostProxy(op) {
			r.countRescue(op)
		}
	}
}

func (g gap) length() time.Duration { return g.to - g.from }

// failoverGaps keeps the longest gap for each failover. The others are stalls of
// a busy machine, which interrupt nothing and would all count as rescues.
func failoverGaps(gaps []gap, faults []history.Fault) (kept []gap) {
	for _, f := range faults {
		during := slices.DeleteFunc(slices.Clone(gaps), func(g gap) bool { return g.to <= f.Start || g.from >= f.End })
		slices.SortFunc(during, func(a, b gap) int { return cmp.Compare(b.length(), a.length()) })
		kept = append(kept, during[:min(len(during), f.Failovers)]...)
	}
	return kept
}

// interrupts reports whether the transaction had done work before the outage
// and had not ended. The midpoint stands for "before", since the last write may
// have been acknowledged a little ahead of the failure. One that is told
// to try again was interrupted, even if it was in its first statement.
func (g gap) interrupts(op *history.Op, code string) bool {
	return op.Done > g.from && (op.First > 0 && op.First < (g.from+g.to)/2 || code == "40001" && op.Sent < g.to)
}

func (r *Report) countRescue(op *history.Op) {
	rescue := &r.Ordinary
	switch op.Kind {
	case history.Booking:
		rescue = &r.Generated
	case history.Survey:
		rescue = &r.Repeatable
	default:
	}
	if rescue.Interrupted++; op.Outcome == history.Acknowledged {
		rescue.Rescued++
	}
}
