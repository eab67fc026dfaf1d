package protocol

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The tags of a case.
const (
	basicTag  = "basic"  // it stays within the built-in database's SQL
	pinsTag   = "pins"   // it holds state that a fault may lose
	timingTag = "timing" // a fault would rightly change its replies, so it runs without
	variesTag = "varies" // the versions answer differently, so only the direct replies count
)

var freshSchema = []string{
	"drop schema if exists public, other cascade; create schema public authorization alice; grant usage on schema public to public",
	"select lo_unlink(oid) from pg_largeobject_metadata",
	"alter role bob reset all; alter role bob in database second reset all; alter database second reset all; revoke clerk from bob",
	"set role alice; create table t (id int primary key, v text); grant select on t to clerk",
}

func loadCases(t *testing.T, dir string) ([]*pgtest.Transcript, []*pgtest.Case) {
	transcripts, err := pgtest.Load(dir)
	testkit.Must(t, err)
	var cases []*pgtest.Case
	for _, transcript := range transcripts {
		cases = append(cases, transcript.Cases...)
	}
	return transcripts, cases
}

// newStage empties the schema. Clients r and s are superusers.
func newStage(t *testing.T, dsns ...string) *pgtest.Stage {
	pgtest.Exec(t, pgtest.As(t, dsns[0], "boss"), freshSchema...)
	boss := map[string]string{"user": "boss"}
	stage := &pgtest.Stage{DSNs: dsns, Logins: map[string]map[string]string{"r": boss, "s": boss}}
	t.Cleanup(stage.Close)
	return stage
}

func do(t *testing.T, stage *pgtest.Stage, step pgtest.Step) pgtest.Replies {
	t.Helper()
	replies, err := stage.Do(step)
	if err != nil {
		t.Fatalf("%s: %v", step.Client, err)
	}
	return replies
}

// checkRecorded plays a case against its recorded replies, and returns them in full.
func checkRecorded(t *testing.T, stage *pgtest.Stage, c *pgtest.Case, record bool) []pgtest.Replies {
	defer stage.Close()
	var all []pgtest.Replies
	for i, step := range c.Steps {
		replies := do(t, stage, step)
		if record {
			c.Steps[i].Want = replies.Brief()
		} else if !c.Has(variesTag) && !slices.Equal(replies.Brief(), step.Want) {
			t.Errorf("%s\n  recorded:\n    %s\n  got:\n%s", step, strings.Join(step.Want, "\n    "), replies)
		}
		all = append(all, replies)
	}
	return all
}

// TestRecordedReplies checks the transcripts themselves. With -update it writes their replies.
func TestRecordedReplies(t *testing.T) {
	if !*update {
		t.Parallel()
	}
	testkit.EachVersion(t, func(t *testing.T, version int) {
		transcripts, cases := loadCases(t, "testdata")
		record := *update && version == testkit.Versions[0]
		direct := startDirect(t, version)
		for _, c := range cases {
			if record || !*update {
				t.Run(c.Name, func(t *testing.T) { checkRecorded(t, newStage(t, direct), c, record) })
			}
		}
		for _, transcript := range transcripts {
			if record {
				testkit.Must(t, transcript.Save())
			}
		}
	})
}

// TestKnownDifferences holds the proxy to what docs/compatibility.md says it does instead.
// With -update it writes the proxy's replies.
func TestKnownDifferences(t *testing.T) {
	t.Parallel()
	transcripts, cases := loadCases(t, "testdata/differences")
	r := startRig(t, testkit.Versions[len(testkit.Versions)-1])
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			proxied := checkRecorded(t, newStage(t, r.proxies[0]), c, *update)
			stage := newStage(t, r.direct)
			if !slices.ContainsFunc(c.Steps, func(step pgtest.Step) bool {
				next := proxied[0]
				proxied = proxied[1:]
				return !slices.Equal(do(t, stage, step), next)
			}) {
				t.Error("it no longer differs: move it to the other transcripts, and out of the docs")
			}
		})
	}
	if *update {
		testkit.Must(t, transcripts[0].Save())
	}
}

// comparison plays cases through a rig's proxies and compares every reply, in full, with the direct one.
type comparison struct {
	*rig
	cases  []*pgtest.Case
	wanted map[*pgtest.Case][]pgtest.Replies
}

func eachComparison(t *testing.T, test func(*testing.T, *comparison)) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, cases := loadCases(t, "testdata")
		test(t, &comparison{rig: startRig(t, version), cases: cases, wanted: map[*pgtest.Case][]pgtest.Replies{}})
	})
}

func (m *comparison) want(t *testing.T, c *pgtest.Case) []pgtest.Replies {
	if m.wanted[c] == nil {
		m.wanted[c] = checkRecorded(t, newStage(t, m.direct), c, false)
	}
	return m.wanted[c]
}

func (m *comparison) play(t *testing.T, c *pgtest.Case, stage *pgtest.Stage, beforeStep func()) {
	defer stage.Close()
	for i, want := range m.want(t, c) {
		beforeStep()
		if got := do(t, stage, c.Steps[i]); !slices.Equal(got, want) {
			t.Fatalf("step %d, %s", i+1, difference(c.Steps[i], got, want))
		}
	}
}

func TestTranscriptsWhileBackendsChangeHands(t *testing.T) {
	eachComparison(t, func(t *testing.T, m *comparison) {
		n := m.startNeighbours(t)
		checkBackendsChangeHands(t, n)
		for _, c := range m.cases {
			t.Run(c.Name, func(t *testing.T) {
				stage := newStage(t, m.proxies[0])
				n.reset(t)
				m.play(t, c, stage, func() { n.swap(t) })
			})
		}
	})
}

func TestTranscriptsAcrossTwoProxies(t *testing.T) {
	eachComparison(t, func(t *testing.T, m *comparison) {
		for _, c := range m.cases {
			t.Run(c.Name, func(t *testing.T) { m.play(t, c, newStage(t, m.proxies...), func() {}) })
		}
	})
}

// playWithFault returns the error that ended the conversation, or "" if the fault was invisible.
func (m *comparison) playWithFault(t *testing.T, c *pgtest.Case, stage *pgtest.Stage, beforeStep func(i int)) string {
	defer stage.Close()
	allowed := []string{notReplayed, inDoubt}
	if c.Has(pinsTag) {
		allowed = append(allowed, stateLost)
	}
	for i, want := range m.want(t, c) {
		beforeStep(i)
		step := c.Steps[i]
		got := do(t, stage, step)
		if slices.Equal(got, want) {
			continue
		}
		if tookASetting(stage.Client(step.Client), got, want) {
			return stateLost
		}
		if failure, ok := faultError(got, want, allowed...); ok {
			if !c.Has(pinsTag) && !strings.Contains(step.Text, "until") {
				checkUsable(t, stage.Client(step.Client), failure)
			}
			return failure
		}
		if c.Has(pinsTag) && anotherLostItsState(stage, step.Client) {
			return stateLost
		}
		t.Fatalf("step %d, %s", i+1, difference(step, got, want))
	}
	return ""
}

// anotherLostItsState explains why a client may find a lock free: its holder has been told that it is gone.
func anotherLostItsState(stage *pgtest.Stage, name string) bool {
	return slices.ContainsFunc([]string{"a", "b", "c"}, func(other string) bool {
		if other == name || stage.Client(other) == nil {
			return false
		}
		replies, err := stage.Client(other).Do("Query select 1")
		return err == nil && replies.Failure() == stateLost
	})
}

func (m *comparison) casesForFaults() []*pgtest.Case {
	return slices.DeleteFunc(slices.Clone(m.cases), func(c *pgtest.Case) bool { return c.Has(timingTag) })
}

// severWhenFired ends the connection that a cut stops. The function returned disarms the cut.
func severWhenFired(cut *pgtest.Cut) (disarm func()) {
	over := make(chan struct{})
	go func() {
		select {
		case <-cut.Fired:
			cut.Sever()
		case <-over:
		}
	}()
	return func() {
		if _, fired := cut.Disarm(); fired {
			cut.Sever()
		}
		close(over)
	}
}

func (m *comparison) playWithCut(t *testing.T, c *pgtest.Case, after int) (ending string) {
	stage, cut := newStage(t, m.proxies[0]), m.tap.CutAny(after)
	defer severWhenFired(cut)()
	defer func() {
		if t.Failed() {
			t.Logf("the cut came after %d messages:\n%s", after, cut.Trail())
		}
	}()
	return m.playWithFault(t, c, stage, func(int) {})
}

// With an effort of some hundreds, each case is cut at every message.
func TestTranscriptsWithACutConnection(t *testing.T) {
	eachComparison(t, func(t *testing.T, m *comparison) {
		endings := map[string]int{}
		for i, c := range m.casesForFaults() {
			t.Run(c.Name, func(t *testing.T) {
				stage := newStage(t, m.proxies[0])
				counter := m.tap.CutAny(math.MaxInt)
				m.play(t, c, stage, func() {})
				messages, _ := counter.Disarm()
				places := rand.New(rand.NewPCG(*seed, uint64(i))).Perm(messages + 1)
				for _, after := range places[:min(*effort, len(places))] {
					endings[m.playWithCut(t, c, after)]++
				}
			})
		}
		t.Logf("endings: %v", endings)
	})
}

// A failover takes seconds to heal, so this samples the cases. The random programs share theirs.
func TestTranscriptsWithAFailover(t *testing.T) {
	eachComparison(t, func(t *testing.T, m *comparison) {
		random, cases := rand.New(rand.NewPCG(*seed, 0)), m.casesForFaults()
		for range 8 * *effort {
			c := cases[random.IntN(len(cases))]
			at := min(1+random.IntN(len(c.Steps)), len(c.Steps)-1) // before the first, there is no session
			t.Run(c.Name, func(t *testing.T) {
				m.cluster.Healthy(t)
				ending := m.playWithFault(t, c, newStage(t, m.proxies[0]), func(i int) {
					if i == at {
						m.cluster.KillPrimary(t)
					}
				})
				t.Logf("a failover before step %d ended with %q", at+1, ending)
			})
		}
	})
}
