// Package seeded runs simulations that repeat exactly, and shows whether a change has altered them.
package seeded

import (
	"encoding/binary"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
)

const usualSchedules = 300

var (
	// Schedules is how many seeds a simulation runs, or a multiple of that.
	Schedules = flag.Int("schedules", usualSchedules, "number of seeded schedules to simulate")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first of them")
	comparing = flag.Uint64("compare-every", 11, "one schedule in so many runs again on the relay's full path")
)

const fullPath = "full-path"

// FullPath reports whether a schedule is being run again, by a relay that must leave no check out.
func FullPath(t testing.TB) bool { return strings.HasSuffix(t.Name(), "/"+fullPath) }

// Totals counts how often each thing has happened.
type Totals map[string]int

// Each runs count seeds side by side, and logs their totals and one digest.
// Unless only a few were run, it fails if something in wanted never happened.
func Each(t *testing.T, count int, wanted []string, run func(t *testing.T, seed uint64, seen Totals) (digest uint64)) {
	seen, digests := make([]Totals, count), make([]uint64, count)
	for i := range count {
		seed := *firstSeed + uint64(i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			seen[i] = Totals{}
			digests[i] = run(t, seed, seen[i])
			t.Logf("schedule digest %016x", digests[i])
			if seed%*comparing == 0 {
				t.Run(fullPath, func(t *testing.T) {
					if full := run(t, seed, Totals{}); full != digests[i] {
						t.Errorf("the relay's short path has changed the messages: without it the digest is %016x", full)
					}
				})
			}
		})
	}
	t.Cleanup(func() {
		all, digest, whole := Totals{}, uint64(0), *Schedules >= usualSchedules
		for i := range count {
			for what, n := range seen[i] {
				all[what] += n
			}
			digest, whole = fold(digest, digests[i]), whole && seen[i] != nil
		}
		t.Logf("%s: digest %016x, totals %v", t.Name(), digest, all)
		for _, what := range wanted {
			if whole && all[what] == 0 {
				t.Errorf("no schedule came to %q", what)
			}
		}
	})
}

func fold(sum, next uint64) uint64 {
	return xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, next), sum)
}
