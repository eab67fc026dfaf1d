// Package sessions runs random schemas and random sessions on a few shared backends, and checks
// that each session gets what it gets on a direct connection of its own.
//
//	go test ./test/generated/sessions -timeout 0 -v -seed 1000 -for 1h -reduce 1m
package sessions

import (
	"flag"
	"os"
	"testing"
	"time"

	"holdfast/internal/tools/testkit"
)

var (
	firstSeed = flag.Uint64("seed", 1, "of the first program")
	programs  = flag.Uint64("programs", 12, "how many to run")
	duration  = flag.Duration("for", 0, "run programs for this long instead")
	reduction = flag.Duration("reduce", 0, "spend up to this long on shortening each program that fails")
	file      = flag.String("program", "", "run the program in this file, as a failure prints it")
)

func TestRandomSessionsGetWhatTheyGetDirectly(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := &rig{startReference(t, version), startCluster(t, version)}
		if *file != "" {
			text, err := os.ReadFile(*file)
			testkit.Must(t, err)
			r.judge(t, *file, parseProgram(string(text)))
			return
		}
		var count uint64
		var steps, agreed int
		for start := time.Now(); time.Since(start) < *duration || *duration == 0 && count < *programs; count++ {
			p := generate(*firstSeed + count)
			steps, agreed = steps+len(p), agreed+r.judge(t, *firstSeed+count, p)
		}
		t.Logf("%d programs from seed %d: %d of %d steps agreed", count, *firstSeed, agreed, steps)
		if count >= 10 && agreed < steps*3/4 {
			t.Error("too many programs ended early")
		}
	})
}

// judge returns how many steps agreed.
func (r *rig) judge(t *testing.T, seed any, p program) int {
	d, agreed := r.check(p)
	if d == nil {
		return agreed
	}
	if *reduction > 0 {
		shorter := r.reduce(p, d, *reduction)
		if same, _ := r.compare(shorter, briefly); same != nil {
			p, d = shorter, same
		}
	}
	t.Errorf("seed %v differs at %s", seed, d.describe(p))
	return agreed
}
