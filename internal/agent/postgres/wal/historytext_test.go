package wal

import (
	"errors"
	"os"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

func TestAHistoryFileKeepsTheReasonOfARestore(t *testing.T) {
	const (
		restored = "1\t0/10\tno recovery target specified\n\n2\t0/20\tbefore 2030-01-31 12:00:00+00\n\n"
		founded  = restored + "\n3\t0/30\tno recovery target specified\n"
		next     = founded + "\n104\t0/40\tno recovery target specified\n"
	)
	s := &Dir{Node: &pgnode.Node{Opts: engine.Options{DataDir: t.TempDir()}}}
	history, err := cluster.ParseHistory([]byte(next), 105)
	if err := errors.Join(err, os.Mkdir(s.LogDir(), 0o700), os.WriteFile(s.HistoryPath(104), []byte(founded), 0o600)); err != nil {
		t.Fatal(err)
	}
	for i, want := range map[int]string{2: restored, 4: next} {
		if got := string(s.historyText(history, i)); got != want {
			t.Errorf("timeline %d gets %q, want %q", history[i].Epoch, got, want)
		}
	}
}

func TestAHistoryFileIsSpeltAsItsServerWritesIt(t *testing.T) {
	history := cluster.History{{Epoch: 1}, {Epoch: 2, Start: 0x3000158}, {Epoch: 4, Start: 0x1_0000_00A0}}
	for version, want := range map[int]string{
		18: "1\t0/3000158\tno recovery target specified\n\n2\t1/A0\tno recovery target specified\n",
		19: "1\t0/03000158\tno recovery target specified\n\n2\t1/000000A0\tno recovery target specified\n",
	} {
		s := &Dir{Node: &pgnode.Node{Opts: engine.Options{DataDir: t.TempDir()}, Tools: pgnode.Tools{Version: version}}}
		if got := string(s.historyText(history, 2)); got != want {
			t.Errorf("PostgreSQL %d gets %q, want %q", version, got, want)
		}
	}
}
