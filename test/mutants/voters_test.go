package mutants

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

var brokenPromise = regexp.MustCompile(`seed \d+: .*(without the acknowledged commit|after a later one was announced|under its lease)`)

func TestTheClustersSimulationCatchesUnsafeChangesOfVoters(t *testing.T) {
	for name, m := range map[string]struct{ file, from, to string }{
		"an election goes by what the files ask for": {
			"quorum.go", "return !covers(voters, standing) })",
			"return !covers(slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return r.placement(name).NonVoter }), standing) })",
		},
		"the voters change in one step": {"membership.go", "rec.Next = next", "rec.Voters = next"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("../../internal/shared/cluster", m.file))
			testkit.Must(t, err)
			text, err := os.ReadFile(path)
			testkit.Must(t, err)
			if !strings.Contains(string(text), m.from) {
				t.Fatalf("%s no longer has %q", m.file, m.from)
			}
			mutant, overlay := filepath.Join(t.TempDir(), m.file), filepath.Join(t.TempDir(), "overlay.json")
			replace, err := json.Marshal(struct{ Replace map[string]string }{map[string]string{path: mutant}})
			testkit.Must(t, err)
			testkit.Must(t, os.WriteFile(overlay, replace, 0o600))
			testkit.Must(t, os.WriteFile(mutant, []byte(strings.Replace(string(text), m.from, m.to, 1)), 0o600))
			output, _ := testkit.Command(t, "go", "test", "-overlay", overlay, filepath.Dir(path), "-cpu", "1", "-run", "FilesDisagreeAboutVoters").CombinedOutput()
			if t.Logf("%s", brokenPromise.Find(output)); !brokenPromise.Match(output) {
				t.Errorf("the simulation found no broken promise:\n%s", output[max(0, len(output)-1000):])
			}
		})
	}
}
