package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/wal"
)

// StoreHistories gives a command the history files of the cluster's timelines after one and up to the epoch, as the server would give them to archive_command.
// It returns the last that has been taken. They go upwards and stop at a refusal, so a restore fails at a placeholder, and never ends before one in silence.
func (s *Server) StoreHistories(ctx context.Context, command string, after, epoch uint64) (uint64, error) {
	history, err := s.wal.ReadHistory(epoch)
	if err != nil {
		return after, err
	}
	for timeline := max(after, wal.LastForeign(history)) + 1; timeline <= epoch; timeline++ {
		name := filepath.Base(s.wal.HistoryPath(timeline))
		text, err := os.ReadFile(s.wal.HistoryPath(timeline))
		if err == nil && !bytes.HasSuffix(text, []byte(wal.Format1Reason)) {
			_, err = engine.Output(s.archiveCommand(ctx, command, filepath.Join("pg_wal", name)))
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return timeline - 1, fmt.Errorf("%s: %w", name, err)
		}
	}
	return epoch, nil
}
