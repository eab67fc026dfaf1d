package postgres

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// dropOtherSummaries follows a rewind. A summary with a lost truncation hides earlier changes from an incremental backup.
// All go if one does, since the server would go on from the last that is left, and may no longer have that log.
func (s *Server) dropOtherSummaries(history cluster.History) error {
	dir := s.DataPath("pg_wal", "summaries")
	entries, err := os.ReadDir(dir)
	if os.IsNotExist(err) {
		return nil
	}
	if !slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		var start cluster.LSN
		var end cluster.Position
		n, _ := fmt.Sscanf(entry.Name(), "%8X%16X%16X", &end.Epoch, &start, &end.LSN)
		return n == 3 && !history.Contains(end)
	}) {
		return err
	}
	for _, entry := range entries { // the oldest first, so that an interrupted attempt is repeated
		err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
	}
	return errors.Join(err, pgnode.SyncDir(dir))
}
