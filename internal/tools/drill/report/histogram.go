package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

// binsPerDoubling makes each bin about 2% wider than the last.
const binsPerDoubling = 32

// Histogram counts waits by bin. Histograms add up, which percentiles do not,
// so reports carry them in order to be merged.
type Histogram map[int]int

func (h Histogram) observe(wait time.Duration) {
	h[int(math.Ceil(math.Log2(max(1, float64(wait.Microseconds())))*binsPerDoubling))]++
}

// quantile returns the upper edge of the bin that holds the quantile.
func (h Histogram) quantile(q float64) Millis {
	left := q * float64(total(h))
	for _, bin := range slices.Sorted(maps.Keys(h)) {
		if left -= float64(h[bin]); left <= 0 {
			return Millis(math.Round(math.Exp2(float64(bin)/binsPerDoubling)) / 1000)
		}
	}
	return 0
}

func total[K comparable](counts map[K]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func addCounts[K comparable](to, from map[K]int) {
	for key, count := range from {
		to[key] += count
	}
}
