package observe

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/tools/testkit"
)

func TestPromisesSurviveARestart(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "epochs.json"), time.Now()
	ask := func(r request) grant {
		g, err := loadGrantor(path, now)
		testkit.Must(t, err)
		answer, err := g.answer(r, now)
		testkit.Must(t, err)
		if answer.Wait != grantTerm {
			t.Errorf("a restarted grantor asks for a wait of %v", answer.Wait)
		}
		return answer
	}
	opened := func(epoch uint64, timeline uint32) request {
		return request{epoch, timeline, &record{Epoch: epoch, Timeline: timeline}}
	}
	for _, step := range []struct {
		what    string
		request request
		want    bool
	}{
		{"a claim", request{Epoch: 5, Timeline: 2}, true},
		{"the same claim again", request{Epoch: 5, Timeline: 2}, false},
		{"its renewal", opened(5, 2), true},
		{"an earlier epoch's renewal", opened(4, 2), false},
		{"a claim from an older timeline", request{Epoch: 6, Timeline: 1}, false},
		{"the renewal, after that", opened(5, 2), true},
		{"a later claim", request{Epoch: 6, Timeline: 3}, true},
		{"the renewal, once more", opened(5, 2), false},
	} {
		if got := ask(step.request).Granted; got != step.want {
			t.Errorf("%s: granted is %v", step.what, got)
		}
	}
	testkit.Must(t, os.WriteFile(path, []byte(`{"Version": 2}`), 0o600))
	if _, err := loadGrantor(path, now); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("a later format: %v", err)
	}
}

// Rivals claim and renew through lost messages and restarts of the grantors.
func TestNoEpochOpensUnderAnEarlierLease(t *testing.T) {
	type rival struct {
		epoch   uint64
		opensAt time.Time
		open    bool
		granted [3]time.Time
	}
	openings := 0
	for seed := range uint64(10) {
		random, now, dir := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0), t.TempDir()
		var grantors [3]*grantor
		restart := func(i int) {
			var err error
			grantors[i], err = loadGrantor(filepath.Join(dir, string(rune('a'+i))), now)
			testkit.Must(t, err)
		}
		ask := func(r request, each func(int, grant)) (granted int) {
			for i, g := range grantors {
				if random.IntN(4) == 0 {
					continue
				}
				answer, err := g.answer(r, now)
				if testkit.Must(t, err); answer.Granted {
					granted++
					each(i, answer)
				}
			}
			return granted
		}
		for i := range grantors {
			restart(i)
		}
		var rivals []*rival
		for range 500 {
			now = now.Add(time.Duration(random.Int64N(int64(renewInterval))))
			if random.IntN(20) == 0 {
				restart(random.IntN(3))
			}
			if random.IntN(20) == 0 {
				r := &rival{epoch: grantors[random.IntN(3)].current().Promised + 1}
				var wait time.Duration
				if ask(request{Epoch: r.epoch}, func(_ int, g grant) { wait = max(wait, g.Wait) }) >= 2 {
					r.opensAt, rivals = now.Add(wait), append(rivals, r)
				}
			}
			for _, r := range rivals[max(0, len(rivals)-3):] {
				if now.Before(r.opensAt) {
					continue
				}
				if !r.open {
					r.open, openings = true, openings+1
				}
				ask(request{Epoch: r.epoch, Opened: &record{Epoch: r.epoch}}, func(i int, _ grant) { r.granted[i] = now })
			}
			for _, r := range rivals {
				byAge := slices.SortedFunc(slices.Values(r.granted[:]), time.Time.Compare)
				if now.Sub(byAge[1]) < leaseTerm && slices.ContainsFunc(rivals, func(o *rival) bool { return o != r && o.open && o.epoch >= r.epoch }) {
					t.Fatalf("seed %d: epoch %d has a lease after its successor opened", seed, r.epoch)
				}
			}
		}
	}
	if openings < 50 {
		t.Fatalf("only %d epochs opened", openings)
	}
}

func TestQuorumOf(t *testing.T) {
	for rule, want := range map[string]int{"": 0, "*": 1, "db2": 1, `"2nd"`: 1, "2 (a,b)": 2, "ANY 3 (a,b,c,d)": 3, "first 1(a)": 1, "any2": 1} {
		if got := quorumOf(rule); got != want {
			t.Errorf("%q waits for %d, want %d", rule, got, want)
		}
	}
}

func TestPatroniSettings(t *testing.T) {
	for want, c := range map[string]dynamicConfig{
		"":                        {Synchronous: "quorum", Strict: "On"},
		"synchronous_mode is off": {Synchronous: "off", Strict: true},
		"synchronous_mode_strict": {Synchronous: 1.0},
		"standby cluster":         {Synchronous: true, Strict: true, StandbyCluster: map[string]any{"host": "x"}},
	} {
		if got := c.unsafe(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%+v: %q", c, got)
		}
	}
}
