// Package mutants keeps the drill's mutants from rotting. experiments/mutants/run.sh runs the drill on them.
package mutants

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"holdfast/internal/tools/testkit"
)

var patched = regexp.MustCompile(`(?m)^\+\+\+ b/(.+)$`)

func TestEveryMutantAppliesAndCompiles(t *testing.T) {
	root, err := filepath.Abs("../..")
	testkit.Must(t, err)
	patches, _ := filepath.Glob(filepath.Join(root, "experiments/mutants/*.patch"))
	if len(patches) == 0 {
		t.Fatal("found no mutant")
	}
	for _, patch := range patches {
		t.Run(filepath.Base(patch), func(t *testing.T) {
			t.Parallel()
			run := func(dir, program string, args ...string) {
				command := testkit.Command(t, program, args...)
				command.Dir = dir
				if output, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%s %v: %v\n%s", program, args, err, output)
				}
			}
			text, err := os.ReadFile(patch)
			testkit.Must(t, err)
			copies, replace := t.TempDir(), map[string]string{}
			build := []string{"build", "-overlay", filepath.Join(copies, "overlay.json")}
			for _, match := range patched.FindAllStringSubmatch(string(text), -1) {
				file := match[1]
				run(root, "cp", "--parents", file, copies)
				replace[filepath.Join(root, file)] = filepath.Join(copies, file)
				build = append(build, "./"+filepath.Dir(file))
			}
			run(copies, "git", "apply", patch)
			overlay, err := json.Marshal(struct{ Replace map[string]string }{replace})
			testkit.Must(t, err)
			testkit.Must(t, os.WriteFile(build[2], overlay, 0o600))
			run(root, "go", build...)
		})
	}
}
