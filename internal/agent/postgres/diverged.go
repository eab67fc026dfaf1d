package postgres

import (
	"errors"
	"os"
	"slices"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// divergedDir, in the log's directory, has the segments that the latest rebuild of a diverged server took out of its log.
// No client was told that their commits had succeeded, unless an operator has overruled an election.
const divergedDir = "holdfast_diverged"

// leaves reports whether a file of the log is a segment that reaches beyond what the history has of its timeline.
func leaves(name string, history cluster.History, segmentSize cluster.LSN) (start cluster.LSN, other bool) {
	start, isSegment := wal.SegmentStart(name, segmentSize)
	return start, isSegment && !history.Contains(cluster.Position{Epoch: wal.TimelineOf(name), LSN: start + segmentSize})
}

// keepDiverged moves such segments aside. Those of an earlier rebuild make room for them.
func (m *mender) keepDiverged(history cluster.History, segmentSize cluster.LSN) error {
	names, _ := m.wal.Files() // there may be no log
	names = slices.DeleteFunc(names, func(name string) bool {
		start, other := leaves(name, history, segmentSize)
		if other {
			_, other = m.wal.ReadHeader(wal.TimelineOf(name), uint64(start), uint64(segmentSize)) // or else it is a spare
		}
		return !other
	})
	if len(names) == 0 {
		return nil
	}
	dir := m.DataPath("pg_wal", divergedDir)
	if !m.resumed {
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	err := m.MakeDir(dir)
	for _, name := range names {
		if kept := m.DataPath("pg_wal", divergedDir, name); err == nil && !pgnode.Exists(kept) {
			err = errors.Join(os.Rename(m.DataPath("pg_wal", name), kept), m.archive.SetStatus(name, ""))
		}
	}
	return errors.Join(err, pgnode.SyncDir(dir))
}
