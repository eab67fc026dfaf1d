package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"holdfast/internal/tools/drill/history"
)

// Hazard is what became of the operations of one hazard. They wait for locks and
// provoke errors on purpose, so the other figures leave them out.
type Hazard struct {
	Acknowledged int            `json:"acknowledged"`
	Errors       map[string]int `json:"errors"`
	Violations   int            `json:"violations"`
}

func (r *Report) hazard(name string) *Hazard {
	if r.Hazards[name] == nil {
		r.Hazards[name] = &Hazard{Errors: map[string]int{}}
	}
	return r.Hazards[name]
}

func (r *Report) measureHazard(record *history.Record, op *history.Op) {
	h := r.hazard(op.Hazard.String())
	if failure, failed := record.Failures[op.ID]; failed {
		h.Errors[failure.Code]++
	} else {
		h.Acknowledged++
	}
	for _, impact := range r.impacts(record, op.Done) {
		impact.countDrop(op, record.Failures[op.ID], record.LostProxy(op))
	}
}

func (r *Report) addHazards(shard *Report) {
	for name, h := range shard.Hazards {
		sum := r.hazard(name)
		sum.Acknowledged += h.Acknowledged
		sum.Violations += h.Violations
		addCounts(sum.Errors, h.Errors)
	}
}

func (r *Report) writeHazards(out io.Writer) {
	if len(r.Hazards) == 0 {
		return
	}
	fmt.Fprintln(out, "Hazard\tAcknowledged\tViolations\tErrors")
	for _, name := range slices.Sorted(maps.Keys(r.Hazards)) {
		h := r.Hazards[name]
		fmt.Fprintf(out, "%s\t%d\t%d\t%s\n", name, h.Acknowledged, h.Violations, describeErrors(h.Errors))
	}
	fmt.Fprintln(out)
}
