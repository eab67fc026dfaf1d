package postgres

import (
	"errors"
	"os"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/cluster"
)

func TestAHistoryFileKeepsTheReasonOfARestore(t *testing.T) {
	const (
		restored = "1\t0/10\tno recovery target specified\n\n2\t0/20\tbefore 2030-01-31 12:00:00+00\n\n"
		founded  = restored + "\n3\t0/30\tno recovery target specified\n"
		next     = founded + "\n104\t0/40\tno recovery target specified\n"
	)
	s := &Server{opts: engine.Options{DataDir: t.TempDir()}}
	history, err := cluster.ParseHistory([]byte(next), 105)
	if err := errors.Join(err, os.Mkdir(s.LogDir(), 0o700), os.WriteFile(s.historyPath(104), []byte(founded), 0o600)); err != nil {
		t.Fatal(err)
	}
	for i, want := range map[int]string{2: restored, 4: next} {
		if got := string(s.historyText(history, i)); got != want {
			t.Errorf("timeline %d gets %q, want %q", history[i].Epoch, got, want)
		}
	}
}
