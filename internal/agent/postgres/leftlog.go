package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// Only a primary archives. Another server cannot do so in its place, since the crashed one may have had more in the same segment.
// So a server that is stopped with no primary in sight says if its log has commits beyond the archive's mark.

// lastWords tells the standbys that this primary acknowledges no more, and answers for the archive by its own exit status.
const lastWords = `select pg_logical_emit_message(false, 'holdfast', 'stop')`

var lastWordsRecord = fmt.Appendf(nil, `MESSAGE non-transactional, prefix "holdfast"; payload (4 bytes): % X`, "stop")

// ArchiveLog implements engine.Archiver.
func (s *Server) ArchiveLog(ctx context.Context, last bool) error {
	instance, epoch := s.Instance(), s.Leads()
	if !last {
		return s.archive.Finish(ctx, instance, epoch, nil)
	}
	if epoch == 0 || instance == "" {
		return s.checkLeftLog(ctx)
	}
	return s.archive.Finish(ctx, instance, epoch, func(ctx context.Context, conn *pgnode.Session) error {
		// Nothing is acknowledged from now on. Commits begin to wait once the checkpointer has read the setting.
		nobody := role{quorum: &cluster.Quorum{Standbys: []string{"no standby"}, Need: 1}, epoch: epoch}
		return errors.Join(s.writeRole(nobody), s.Reload(), wait.Sleep(ctx, reloadMargin), conn.Exec(ctx, lastWords))
	})
}

// checkLeftLog stops the server if it has to read the log.
func (s *Server) checkLeftLog(ctx context.Context) error {
	mark, known := s.archive.ReadMark()
	if !known || !pgnode.Exists(s.DataPath(archiver.ArchiversFile)) || pgnode.Exists(s.unfinishedPath()) || s.findsPrimary(ctx) {
		return nil
	}
	a, err := s.openArchive(ctx, s.serverArgs())
	if a == nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(a.dir), s.Quit(ctx)); err != nil {
		return err
	}
	var commits, answered bool
	l, err := s.readOwnLog(ctx, nil)
	if err == nil {
		err = l.Dump(ctx, max(mark.LSN, l.wal.OldestKept()), wal.Endless, func(line []byte) bool {
			r := wal.ParseRecord(line)
			commits = commits || r.Decides() != 0
			answered = r.At >= l.History[len(l.History)-1].Start && bytes.HasPrefix(r.Description, lastWordsRecord)
			return !answered
		})
	}
	if answered || !commits && err == nil {
		return nil
	}
	return errors.Join(fmt.Errorf("no primary answers, and the archive may lack the commits from %s on, so keep %s until a primary has archived them",
		mark.LSN, s.Opts.DataDir), err)
}

func (s *Server) findsPrimary(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, pgnode.Patience)
	defer cancel()
	peers := s.Opts.Peers()
	answers := make(chan bool, len(peers))
	for _, addr := range peers {
		go func() {
			var leads bool
			config, err := s.ConnConfig(addr)
			answers <- err == nil && pgnode.Once(ctx, config, "select not pg_is_in_recovery()", &leads) == nil && leads
		}()
	}
	for range peers {
		if <-answers {
			return true
		}
	}
	return false
}
