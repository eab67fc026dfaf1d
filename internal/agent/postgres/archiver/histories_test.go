package archiver

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// offeredBy returns the timelines whose history files a new primary hands to its archiver, and the mark that it goes on from.
func offeredBy(t *testing.T, history cluster.History, marked bool, texts map[uint64]string) (offered []uint64, mark uint64) {
	s := New(&pgnode.Node{Opts: engine.Options{DataDir: t.TempDir()}}, Hooks{})
	s.known = marked
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	must(os.MkdirAll(s.DataPath("pg_wal", "archive_status"), 0o700))
	for timeline, text := range texts {
		must(os.WriteFile(s.wal.HistoryPath(timeline), []byte(text), 0o600))
	}
	last := history[len(history)-1]
	must(s.wal.WriteHistories(history, last.Epoch))
	from, err := s.takeOverArchive(cluster.Position{Epoch: last.Epoch, LSN: last.Start}, Settings{Mode: "on", SegmentSize: 1 << 20})
	must(err)
	for timeline := range last.Epoch {
		if pgnode.Exists(s.StatusPath(filepath.Base(s.wal.HistoryPath(timeline)), Ready)) {
			offered = append(offered, timeline)
		}
	}
	return offered, from.Epoch
}

// The restore began on timeline 2, found 3 and 4 in the archive, and so ended on 5.
func TestAClusterOnARestoreLeavesTheEarlierTimelinesAlone(t *testing.T) {
	offered, mark := offeredBy(t, cluster.History{{Epoch: 1}, {Epoch: 2, Start: 10}, {Epoch: 5, Start: 20}, {Epoch: 106, Start: 30}}, true, nil)
	if len(offered) != 101 || offered[0] != 5 || mark != 4 {
		t.Errorf("the mark is at %d, and it offers %v", mark, offered)
	}
}

func TestAHistoryFileOfFormat1IsNotOfferedAgain(t *testing.T) {
	offered, _ := offeredBy(t, cluster.History{{Epoch: 1}, {Epoch: 2, Start: 10}, {Epoch: 4, Start: 20}}, false, map[uint64]string{2: "1\t0/A\tpromotion\n"})
	if !slices.Equal(offered, []uint64{3}) {
		t.Errorf("it offers %v, want only the placeholder", offered)
	}
}

// The operator's mark comes after the agent has looked for one.
func TestAnOfferLeavesTheOperatorsMarkAlone(t *testing.T) {
	const name = "00000003.history"
	s := New(&pgnode.Node{Opts: engine.Options{DataDir: t.TempDir()}}, Hooks{})
	s.refusals.files = map[string]*refusal{name: {aside: true, disputed: true}}
	if err := errors.Join(os.MkdirAll(s.DataPath("pg_wal", "archive_status"), 0o700), s.SetStatus(name, Done), s.offerAgain(name)); err != nil {
		t.Fatal(err)
	}
	if !pgnode.Exists(s.StatusPath(name, Done)) {
		t.Error("the mark is gone")
	}
}
