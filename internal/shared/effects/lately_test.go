package effects

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
)

// Every name shares one stamp here, as some name of a table with thousands of partitions always does.
func TestRecentChangesAreKnownByName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var (
		l      lately
		stamp  atomic.Uint32
		used   []string
		latest uint32 // the last version that changed one of used
	)
	for i := range 2 * mostLatelyNames {
		used = append(used, fmt.Sprint("part", i))
	}
	slices.Sort(used)
	exact := 0
	for version := uint32(2); version < 4000; version += 2 {
		var names []string
		for range []int{0, 1, 1, 2, 3, 3, 40}[random.IntN(7)] + random.IntN(500)/499*mostLatelyNames {
			names = append(names, fmt.Sprint("other", random.Int()))
		}
		if random.IntN(100) == 0 {
			names, latest = append(names, used[random.IntN(len(used))]), version
		}
		l = l.after(version-2, names)
		stamp.Store(version)
		for _, since := range []uint32{version - 2, version - 1 - random.Uint32N(min(version, 50)), version - 1 - random.Uint32N(min(version, 600))} {
			changed := l.anyChanged(used, since, func(string) *atomic.Uint32 { return &stamp }, func(string) bool { return true })
			switch {
			case !changed && (latest > since || since%2 == 1): // an odd version is of another line of revisions
				t.Fatalf("version %d misses a change since %d", version, since)
			case changed && since == version-2 && latest < version && len(names) <= mostLatelyNames:
				t.Fatalf("version %d takes another name for a used one", version)
			case !changed:
				exact++
			}
		}
	}
	if exact < 2000 || len(l.names) > mostLatelyNames || len(l.marks) > mostLatelyMarks+1 {
		t.Errorf("%d exact answers, from %d names and %d marks", exact, len(l.names), len(l.marks))
	}
}
