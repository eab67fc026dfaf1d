// Package replays interrupts random programs, and compares what they are told and what they store with an
// undisturbed run on a bare server. grammar.txt has their forms.
//
//	go test ./test/generated/replays -v -timeout 0 -for 1h -seed 1000   search from that seed on
//	go test ./test/generated/replays -v -reduce -seed 1234              run one program, and shorten it if it fails
package replays

import (
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	firstSeed = flag.Int("seed", 0, "begin with the round that has this seed")
	duration  = flag.Duration("for", 0, "run for this long, in place of a fixed number of rounds")
	version   = flag.Int("postgres", 18, "the release of PostgreSQL")
	include   = flag.String("include", "", "keep the steps of this exclusion")
	reduce    = flag.Bool("reduce", false, "run only the program of -seed, and drop what its failure does not need")
)

const usualRounds = 6

// exclusions are the steps that a known issue breaks, under the name of its case in test/known/cases.
// Each is matched against a step, a line break and its undisturbed answer.
var exclusions = map[string]*regexp.Regexp{
	"stale_currval_in_a_suspended_portal": regexp.MustCompile(`(?s)(currval|lastval).* Bind x\d+ (.*\nsuspended|[^|]*\| Sync\n)`),
}

var testsTheTime = regexp.MustCompile(`(<|>=) now\(\)`)

func excluded(s step, got answer) bool {
	for name, form := range exclusions {
		if name != *include && form.MatchString(s.text+"\n"+strings.Join(got.lines, "\n")) {
			return true
		}
	}
	return s.mayHaveTwoTimes() && testsTheTime.MatchString(s.text)
}

func TestAnInterruptedProgramEndsAsAnUndisturbedOneOrIsRefused(t *testing.T) {
	r := startRig(t, *version)
	if *reduce {
		r.reduce(t, generate(*firstSeed))
		return
	}
	outcomes, interrupted, rescued := map[string]int{}, map[fault]int{}, map[fault]int{}
	first, began := *firstSeed/perRound, time.Now()
	for round := first; *duration == 0 && round < first+usualRounds || time.Since(began) < *duration; round++ {
		var programs []*program
		for i := range perRound {
			programs = append(programs, generate(round*perRound+i))
		}
		for _, run := range r.play(t, programs) {
			verdict := run.judge()
			if verdict != "" {
				t.Errorf("seed %d: %s\n%v", run.seed, verdict, run)
			}
			outcomes[run.refusal.failure]++
			if kind := faultOf(run.seed); run.interrupted {
				if interrupted[kind]++; verdict == "" && len(run.answers) == len(run.steps) {
					rescued[kind]++
				}
			}
		}
	}
	t.Logf("%d programs ran to their end", outcomes[""])
	delete(outcomes, "")
	t.Logf("the others got %v", outcomes)
	for _, kind := range slices.Sorted(maps.Keys(interrupted)) {
		t.Logf("%s interrupted %d, of which %d%% were rescued", kind, interrupted[kind], 100*rescued[kind]/interrupted[kind])
	}
	if rescued[crash]*20 <= interrupted[crash] {
		t.Errorf("only %d of %d programs were rescued from a crash, so little was compared", rescued[crash], interrupted[crash])
	}
}

// reduce drops one step after another for as long as the program fails. A round tries all the candidates.
func (r *rig) reduce(t *testing.T, p *program) {
	var shortest *run
	for candidates := []*program{p}; len(candidates) > 0; {
		runs := r.play(t, candidates)
		i := slices.IndexFunc(runs, func(run *run) bool { return run.judge() != "" })
		if i < 0 {
			break
		}
		shortest, candidates = runs[i], nil
		for i := range shortest.steps {
			less := shortest.without(i)
			less.name = fmt.Sprintf("_%d_%d", less.seed, i)
			candidates = append(candidates, less)
		}
	}
	if shortest != nil {
		t.Errorf("seed %d: %s\n%v", p.seed, shortest.judge(), shortest)
	}
}
