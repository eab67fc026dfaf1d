package protocol

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

const (
	programLength = 40
	slots         = 24 // programs that can run at once
)

func eachProgramRig(t *testing.T, test func(*testing.T, *rig)) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		schema := sharedSchema
		for slot := range slots {
			schema += inSlot(slotSchema, slot)
		}
		for _, dsn := range []string{r.direct, r.proxies[0]} {
			pgtest.Exec(t, dsn, schema)
		}
		test(t, r)
	})
}

// trial is one program, run directly and through a proxy in step.
type trial struct {
	*rig
	steps      []string
	slot       int
	allowed    []string       // errors that a fault may cause
	losesLocks *regexp.Regexp // the statements whose locks the fault may cost their transaction
	beforeStep func(i int)
}

var (
	takesAnyLock   = regexp.MustCompile(`insert|update|delete|bump|from stdin|lock table|do \$\$`)
	takesTableLock = regexp.MustCompile(`lock table`)
	prepares       = regexp.MustCompile(`Parse |prepare `)
	runsPrepared   = regexp.MustCompile(`Call |Execute |execute `)
)

// ranIn returns the text of the steps from began up to end, and of what they may have run by name.
func (p trial) ranIn(began, end int) string {
	ran := strings.Join(p.steps[began:end], "\n")
	if runsPrepared.MatchString(ran) {
		for _, step := range p.steps[:began] {
			if prepares.MatchString(step) {
				ran += "\n" + step
			}
		}
	}
	return ran
}

// allowedIn returns the errors that may end the transaction which runs from step began to step now.
// A step that fails directly frees the locks of those before it, and the fault may come before the client hears that.
func (p trial) allowedIn(began, now int, failsDirectly bool) []string {
	allowed, ran := slices.Clone(p.allowed), p.ranIn(began, now+1)
	if p.losesLocks == nil {
		return allowed
	}
	earlier := ran
	if commitsOnlyAtItsEnd(p.steps[now]) {
		earlier = p.ranIn(began, now)
	}
	if p.losesLocks.MatchString(ran) || failsDirectly && takesAnyLock.MatchString(earlier) {
		allowed = append(allowed, locksLost)
	}
	if strings.Contains(ran, "bump") { // whose count of rows is not shown
		allowed = append(allowed, rowsChanged)
	}
	return allowed
}

// run returns the allowed error that ended the program, or a difference.
func (p trial) run(t *testing.T) (ending, problem string) {
	var sessions [2]*pgtest.Client
	for i, dsn := range []string{p.direct, p.proxies[0]} {
		client, err := pgtest.Dial(dsn, nil)
		testkit.Must(t, err)
		defer client.Close()
		// The last program in this slot may not have let go of its locks yet.
		client.Exec(t, inSlot("select pg_advisory_xact_lock(@, 1), pg_advisory_xact_lock(@, 2); delete from r@", p.slot),
			inSlot("select setval('q@', 1, false); discard sequences", p.slot))
		sessions[i] = client
	}
	direct, proxied := sessions[0], sessions[1]
	began := 0
	for i, text := range p.steps {
		if p.beforeStep(i); direct.Status == 'I' {
			began = i
		}
		text, conditional := strings.CutPrefix(text, ifFailed)
		if conditional && direct.Status != 'E' {
			continue
		}
		step := pgtest.Step{Client: "a", Text: inSlot(text, p.slot)}
		got, err := proxied.Do(step.Text)
		if err != nil {
			return "", err.Error()
		}
		// 40001 says that nothing was committed, so the tables must agree before the direct session goes on.
		if got.Failure() == notReplayed && commitsOnlyAtItsEnd(text) {
			rows := inSlot("select * from r@ order by id", p.slot)
			if kept, want := pgtest.Exec(t, p.proxies[0], rows), pgtest.Exec(t, p.direct, rows); !slices.Equal(kept, want) {
				return "", fmt.Sprintf("%s\ngot 40001, but the table holds %q and not %q", step, kept, want)
			}
		}
		want, err := direct.Do(step.Text)
		testkit.Must(t, err)
		if slices.Equal(got, want) {
			continue
		}
		if len(p.allowed) > 0 && tookASetting(proxied, got, want) {
			return stateLost, ""
		}
		failure, ok := faultError(got, want, p.allowedIn(began, i, want.Failure() != "" && !strings.Contains(want.Failure(), "25P02"))...)
		if !ok {
			return "", fmt.Sprintf("step %d, %s", i+1, difference(step, got, want))
		}
		if !slices.Contains(p.allowed, stateLost) {
			checkUsable(t, proxied, failure)
		}
		return failure, ""
	}
	return "", ""
}

func commitsOnlyAtItsEnd(step string) bool {
	return strings.Count(step, "Query ")+strings.Count(step, "Sync") == 1 && !strings.Contains(step, ";") &&
		(strings.HasPrefix(step, "Query ") || strings.HasPrefix(step, "Run ") && strings.Count(step, " | ") == 1)
}

// shrink drops every step without which the program still shows a difference.
func (p trial) shrink(t *testing.T, problem string) string {
	for i := len(p.steps) - 1; i >= 0 && !strings.Contains(problem, " within "); i-- {
		shorter := p
		shorter.steps = slices.Delete(slices.Clone(p.steps), i, i+1)
		if _, still := shorter.run(t); still != "" {
			p, problem = shorter, still
		}
	}
	return p.describe(problem)
}

func (p trial) describe(problem string) string {
	return fmt.Sprintf("a: %s\n%s", inSlot(strings.Join(p.steps, "\na: "), p.slot), problem)
}

func TestRandomProgramsWhileBackendsChangeHands(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		n := r.startNeighbours(t)
		for i := range uint64(100 * *effort) {
			number := *seed + i
			t.Run(fmt.Sprint("seed=", number), func(t *testing.T) {
				with := features{snapshots: true, holdings: number%3 == 0, sequences: number%2 == 0}
				p := trial{rig: r, steps: newProgram(number, with, programLength), beforeStep: func(i int) {
					if i == 0 {
						n.reset(t)
					}
					n.swap(t)
				}}
				if _, problem := p.run(t); problem != "" {
					t.Fatal(p.shrink(t, problem))
				}
			})
		}
	})
}

// faultTrial allows only the errors that the program gives cause for. Its table
// is its own, so a replay at read committed always matches.
func (r *rig) faultTrial(number uint64) trial {
	with := features{snapshots: number%4 == 0, holdings: number%4 == 1}
	p := trial{rig: r, steps: newProgram(number, with, programLength), allowed: []string{inDoubt}, beforeStep: func(int) {}}
	if with.snapshots || with.holdings {
		p.allowed = append(p.allowed, notReplayed)
	}
	if with.holdings {
		p.allowed = append(p.allowed, stateLost)
	}
	return p
}

func TestRandomProgramsWithACutConnection(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		endings := map[string]int{}
		for i := range uint64(100 * *effort) {
			number := *seed + i
			t.Run(fmt.Sprint("seed=", number), func(t *testing.T) {
				p, random := r.faultTrial(number), rand.New(rand.NewPCG(number, 1))
				p.losesLocks = takesAnyLock // the primary lives on, and has freed them
				at, after := random.IntN(len(p.steps)), random.IntN(30)
				cut := r.tap.CutAny(math.MaxInt)
				disarm := severWhenFired(cut)
				defer func() { disarm() }()
				p.beforeStep = func(i int) {
					if i == at {
						disarm()
						cut = r.tap.CutAny(after)
						disarm = severWhenFired(cut)
					}
				}
				ending, problem := p.run(t)
				if problem != "" {
					t.Fatalf("cut %d messages after the start of step %d\n%s\n%s", after, at+1, p.describe(problem), cut.Trail())
				}
				endings[ending]++
			})
		}
		t.Logf("endings: %v", endings)
	})
}

// Each program waits at a random step of its own. The primary is killed as they all go on.
func TestRandomProgramsWithAFailover(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		for round := range 4 * *effort {
			r.cluster.Healthy(t)
			var waiting, finished sync.WaitGroup
			resume := make(chan struct{})
			waiting.Add(slots)
			for slot := range slots {
				number := *seed + uint64(round*slots+slot)
				arrive := sync.OnceFunc(waiting.Done)
				finished.Go(func() {
					defer arrive()
					t.Run(fmt.Sprint("seed=", number), func(t *testing.T) {
						p := r.faultTrial(number)
						at := rand.New(rand.NewPCG(number, 1)).IntN(len(p.steps))
						p.losesLocks = takesTableLock // it may have had no xid yet, and the other programs commit all the time
						p.slot, p.beforeStep = slot, func(i int) {
							if i == at {
								arrive()
								<-resume
							}
						}
						if _, problem := p.run(t); problem != "" {
							t.Fatalf("failover from step %d on\n%s", at+1, p.describe(problem))
						}
					})
				})
			}
			waiting.Wait()
			resumeAll := sync.OnceFunc(func() { close(resume) })
			if round%2 == 0 { // in the other rounds they sleep through the death
				resumeAll()
			}
			r.cluster.KillPrimary(t)
			resumeAll()
			finished.Wait()
		}
	})
}
