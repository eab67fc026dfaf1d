package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"holdfast/internal/tools/drill/check"
)

// figure is one line of the summary.
type figure struct{ Name, Value string }

func (r *Report) figures() []figure {
	dropped := fmt.Sprintf("%d of %d", r.Dropped, r.Sessions)
	if r.DroppedWithProxy > 0 {
		dropped += fmt.Sprintf(", and %d with their own proxy", r.DroppedWithProxy)
	}
	if n := r.DroppedHolders(); n > 0 {
		dropped += fmt.Sprintf(", and %d with a lock or a cursor", n)
	}
	if r.DroppedListeners > 0 {
		dropped += fmt.Sprintf(", and %d with a LISTEN", r.DroppedListeners)
	}
	onReplicas := "not known without the proxies' console"
	if r.ReadsCounted || r.ReplicaReads > 0 || r.Reads == 0 {
		onReplicas = fmt.Sprintf("%.1f%% of %d", 100*r.ReplicaShare, r.Reads)
	}
	figures := []figure{
		{"Longest wait of any client", r.LongestWait.String()},
		{"Errors", describeErrors(r.Errors)},
		{"Dropped sessions", dropped},
		{"Longest gap between writes", r.LongestWriteGap.String()},
		{"p99 back to normal after", r.P99NormalAfter.String()},
		{"Throughput", fmt.Sprintf("%.0f a second for %.0f s; p50 %v, p99 %v", r.TPS, r.Seconds, r.P50, r.P99)},
		{"Reads served by replicas", onReplicas},
		{"Open transactions rescued", r.describeRescues()},
	}
	if r.OtherZonesWait > 0 {
		figures = append(figures, figure{"Longest wait outside a lost zone", r.OtherZonesWait.String()})
	}
	if r.ZoneReads > 0 {
		figures = append(figures, figure{"Reads that stayed in their zone", fmt.Sprintf("%.1f%%; between faults, %.1f%%", 100*r.ZoneShare, 100*r.CalmZoneShare)})
	}
	if n := r.Replaced(); n > 0 {
		figures = append(figures, figure{"Workers and keepers ended", fmt.Sprint(n)})
	}
	if n := r.AsyncFaults(); n > 0 {
		figures = append(figures, figure{"Faults under asynchronous commits", fmt.Sprintf("%d of %d", n, len(r.Faults))})
	}
	if len(r.LeftOut) > 0 {
		figures = append(figures, figure{"Hazards left out", strings.Join(r.LeftOut, ", ") + ", for lack of PostgreSQL"})
	}
	return figures
}

func (r Rescue) String() string { return fmt.Sprintf("%d of %d", r.Rescued, r.Interrupted) }

// describeRescues gives the sum, and then its parts.
func (r *Report) describeRescues() string {
	var all Rescue
	var parts []string
	for _, part := range []struct {
		Rescue
		name string
	}{{r.Ordinary, "plain"}, {r.Generated, "that had seen a generated id"}, {r.Repeatable, "at repeatable read"}} {
		if all.add(part.Rescue); part.Interrupted > 0 {
			parts = append(parts, part.String()+" "+part.name)
		}
	}
	if len(parts) == 0 {
		return "none was interrupted"
	}
	return fmt.Sprintf("%v (%s)", all, strings.Join(parts, ", "))
}

func describeErrors(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d x %s", counts[code], code))
	}
	return strings.Join(parts, ", ")
}

func describeVerdict(v check.Verdict) string {
	switch {
	case v.Violations > 0:
		return "VIOLATED"
	case v.Checked == 0:
		return "not tested"
	default:
		return "held"
	}
}

// faultKind sums up every fault of one name.
type faultKind struct {
	Name                      string
	Count, Failovers, Dropped int
	Holders, Listeners        int
	MedianWait, LongestWait   Millis
	Errors                    string
}

func (r *Report) faultKinds() []faultKind {
	byName := map[string][]Fault{}
	for _, f := range r.Faults {
		byName[f.Name] = append(byName[f.Name], f)
	}
	var kinds []faultKind
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		kind, errors := faultKind{Name: name}, map[string]int{}
		var waits []Millis
		for _, f := range byName[name] {
			kind.Count++
			kind.Failovers += f.Failovers
			kind.Dropped += f.Dropped
			kind.Holders += f.DroppedHolders()
			kind.Listeners += f.DroppedListeners
			addCounts(errors, f.Errors)
			waits = append(waits, f.LongestWait)
		}
		slices.Sort(waits)
		kind.MedianWait, kind.LongestWait, kind.Errors = waits[len(waits)/2], waits[len(waits)-1], describeErrors(errors)
		kinds = append(kinds, kind)
	}
	return kinds
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(r.Faults) > 1 {
		fmt.Fprintln(out, "Fault\tTimes\tFailovers\tLongest wait: median\tworst\tDropped\tHolders\tListeners\tErrors")
		for _, k := range r.faultKinds() {
			fmt.Fprintf(out, "%s\t%d\t%d\t%v\t%v\t%d\t%d\t%d\t%s\n", k.Name, k.Count, k.Failovers, k.MedianWait, k.LongestWait, k.Dropped, k.Holders, k.Listeners, k.Errors)
		}
		fmt.Fprintln(out)
	}
	r.writeHazards(out)
	for _, f := range r.figures() {
		fmt.Fprintf(out, "%s\t%s\n", f.Name, f.Value)
	}
	fmt.Fprintln(out)
	for _, code := range slices.Sorted(maps.Keys(r.ErrorExamples)) {
		fmt.Fprintf(out, "An example of %s: %q\n", code, r.ErrorExamples[code])
	}
	if len(r.ErrorExamples) > 0 {
		fmt.Fprintln(out)
	}
	for _, v := range r.Verdicts {
		fmt.Fprintf(out, "%s\t%s\t%s\t%d violations in %d operations\n", v.Promise, v.Statement, describeVerdict(v), v.Violations, v.Checked)
	}
	for _, v := range r.Verdicts {
		for _, example := range v.Examples {
			fmt.Fprintf(out, "%s: %s\n", v.Promise, example)
		}
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(out, "Problem: %s\n", problem)
	}
	fmt.Fprintf(out, "\n%s\n", r.headline())
	return out.Flush()
}

func (r *Report) headline() string {
	if !r.Passed() {
		return "FAILED"
	}
	if r.Failovers == 1 {
		return "PASSED: no violation across 1 failover"
	}
	if r.Failovers > 1 {
		return fmt.Sprintf("PASSED: no violation across %d failovers", r.Failovers)
	}
	return "PASSED: no violation"
}
