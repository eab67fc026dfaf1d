package major

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"holdfast/internal/agent/engine"
)

func TestANodeThatIsCutBetweenTwoMovesIsTheOldClustersAgain(t *testing.T) {
	old := map[string]string{"state.json": "votes", "etcd/db": "record", "data/PG_VERSION": "15"}
	for _, primary := range []bool{true, false} {
		for cut, steps := 0, 1; cut < steps; cut++ {
			dir := t.TempDir()
			node, upgraded := engine.Options{Dir: dir, DataDir: filepath.Join(dir, "data")}, ""
			files := fstest.MapFS{}
			for name, text := range old {
				files[name] = &fstest.MapFile{Data: []byte(text)}
			}
			if primary {
				files["data.upgrading/new/PG_VERSION"], upgraded = &fstest.MapFile{Data: []byte("18")}, filepath.Join(dir, "data.upgrading/new")
			}
			err := os.CopyFS(dir, files)
			all := asideSteps(node, upgraded)
			for _, step := range all[:cut] {
				err = errors.Join(err, step())
			}
			steps = len(all)
			_, _, done := Awaiting(node)
			if err = errors.Join(err, Mend(node)); err != nil || done || !maps.Equal(filesOf(t, dir), old) {
				t.Fatalf("primary %t, after %d steps: done %t, %v, %v", primary, cut, done, err, filesOf(t, dir))
			}
		}
	}
}

// filesOf leaves out the work directory.
func filesOf(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() || strings.Contains(name, workSuffix) {
			return err
		}
		text, err := os.ReadFile(filepath.Join(dir, name))
		files[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}
