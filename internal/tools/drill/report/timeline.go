package report

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// A window's p99 is normal up to twice the median window's, or up to
	// normalSlack above it if that is more.
	normalSlack Millis = 10
	// settled is how long it must stay normal.
	settled = time.Second
)

// timeline holds windows by their start. They are aligned to Unix time, so that
// those of different processes coincide.
type timeline map[int64]*Window

func (t timeline) at(unixMilli int64) *Window {
	start := unixMilli - unixMilli%window.Milliseconds()
	if t[start] == nil {
		t[start] = &Window{Start: start, Waits: Histogram{}}
	}
	return t[start]
}

// finish derives the figures that cannot be added up.
func (r *Report) finish(windows timeline) {
	if r.Reads > 0 {
		r.ReplicaShare = float64(r.ReplicaReads) / float64(r.Reads)
		r.ZoneShare = float64(r.ZoneReads) / float64(r.Reads)
	}
	if calm := r.Reads - r.FaultReads; calm > 0 {
		r.CalmZoneShare = min(1, float64(r.ZoneReads-r.FaultZoneReads)/float64(calm))
	}
	all := Histogram{}
	var p99s []Millis
	for _, start := range slices.Sorted(maps.Keys(windows)) {
		w := windows[start]
		w.P50, w.P99 = w.Waits.quantile(0.5), w.Waits.quantile(0.99)
		addCounts(all, w.Waits)
		r.Timeline, p99s = append(r.Timeline, *w), append(p99s, w.P99)
	}
	if len(p99s) == 0 {
		return
	}
	r.P50, r.P99 = all.quantile(0.5), all.quantile(0.99)
	slices.Sort(p99s)
	usual := p99s[len(p99s)/2]
	normal := max(2*usual, usual+normalSlack)

	for i := range r.Faults {
		f := &r.Faults[i]
		f.P99NormalAfter = r.normalAfter(f.Start, normal)
		r.P99NormalAfter = max(r.P99NormalAfter, f.P99NormalAfter)
	}
	if len(r.Faults) == 0 {
		worst := slices.MaxFunc(r.Timeline, func(a, b Window) int { return cmp.Compare(a.Longest, b.Longest) })
		r.P99NormalAfter = r.normalAfter(worst.Start, normal)
	}
}

// normalAfter returns how long after that time the last abnormal window ended,
// of those that came before a settled stretch.
func (r *Report) normalAfter(unixMilli int64, normal Millis) Millis {
	end := unixMilli
	for _, w := range r.Timeline {
		if w.Start >= end+settled.Milliseconds() {
			break
		}
		if w.P99 > normal {
			end = max(end, w.Start+window.Milliseconds())
		}
	}
	return Millis(end - unixMilli)
}
