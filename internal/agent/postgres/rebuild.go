package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"holdfast/internal/cluster"
)

const (
	// rebuildName is in no quorum, so that a server in doubt acknowledges nothing.
	rebuildName = "holdfast rebuilding"
	// shutdownPatience covers the checkpoint of a clean shutdown.
	shutdownPatience = 5 * time.Minute
	// firstWithoutCheckpoint is the version from which pg_rewind sees a new
	// timeline before the primary's first checkpoint in it.
	firstWithoutCheckpoint = 16
)

// Rebuild implements engine.Engine.
func (s *Server) Rebuild(ctx context.Context, upstream cluster.Upstream) error {
	diverged := s.settled != nil && !upstream.History.Contains(*s.settled)
	if err := s.checkSource(ctx, upstream, diverged); err != nil {
		return err
	}
	// Both ways copy the primary's file, and ALTER SYSTEM is each server's own.
	own, _ := os.ReadFile(s.dataPath(autoConf))
	if diverged {
		err := s.rewind(ctx, upstream, own)
		if err == nil || ctx.Err() != nil || errors.Is(err, errNotBegun) {
			return err
		}
		s.opts.Log.Warn("the rewind failed, so the database is copied afresh", "error", err)
	}
	if err := s.clearData(ctx); err != nil {
		return err
	}
	if _, err := s.process.Run(s.tools.command(ctx, "pg_basebackup", "-D", s.opts.DataDir, "-d", s.conninfo(upstream.SQLAddr, rebuildName),
		"--checkpoint=fast", "--wal-method=stream", "--no-manifest", "--no-password")); err != nil {
		return err
	}
	return s.finishRebuild(ctx, upstream, own)
}

// sourceQuery fails on a standby.
const sourceQuery = `select system_identifier, ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint from pg_control_system()`

// checkSource makes sure, before anything here is destroyed, that the upstream
// still is that epoch's primary, and of the same database.
func (s *Server) checkSource(ctx context.Context, upstream cluster.Upstream, diverged bool) error {
	source, err := s.connConfig(upstream.SQLAddr)
	if err != nil {
		return err
	}
	source.ConnectTimeout = 5 * time.Second
	var system, timeline int64
	if err := once(ctx, source, sourceQuery, &system, &timeline); err != nil {
		return err
	}
	if uint64(timeline) != upstream.Epoch {
		return fmt.Errorf("%s is no longer the primary of epoch %d", upstream.Name, upstream.Epoch)
	}
	if control, err := s.controlData(ctx); err == nil && !exists(s.unfinishedPath()) {
		if _, corrupt := control["WARNING"]; !corrupt && control.number("Database system identifier") != uint64(system) {
			return fmt.Errorf("%s holds another cluster's database; empty it to let this member join", s.opts.DataDir)
		}
	}
	if diverged && s.tools.version < firstWithoutCheckpoint {
		return once(ctx, source, "checkpoint")
	}
	return nil
}

// errNotBegun is a rewind that has changed nothing, and is worth trying again. A
// primary that has just been promoted may be too busy to take the connection.
var errNotBegun = errors.New("the rewind could not begin")

// noConnectionMessage is how pg_rewind fails in its first step.
const noConnectionMessage = "pg_rewind: error: connection to server"

func (s *Server) rewind(ctx context.Context, upstream cluster.Upstream, own []byte) error {
	// A standby has no commits in waiting, so it may stop cleanly, as pg_rewind needs.
	s.ops.close()
	if err := s.process.Shutdown(ctx, syscall.SIGINT, shutdownPatience); err != nil {
		return err
	}
	if err := s.tools.write(s.unfinishedPath(), nil); err != nil {
		return err
	}
	output, err := s.process.Run(s.tools.command(ctx, "pg_rewind", "-D", s.opts.DataDir, "--no-ensure-shutdown",
		"--source-server", s.conninfo(upstream.SQLAddr, rebuildName)))
	if err != nil && bytes.HasPrefix(output, []byte(noConnectionMessage)) {
		return errors.Join(fmt.Errorf("%w: %w", errNotBegun, err), removeIfExists(s.unfinishedPath()))
	}
	if err != nil {
		return err
	}
	return s.finishRebuild(ctx, upstream, own)
}

// finishRebuild replays the copy until it is consistent, and believes it only
// once it has been seen to lie on the upstream's history.
func (s *Server) finishRebuild(ctx context.Context, upstream cluster.Upstream, own []byte) error {
	if own != nil {
		if err := s.tools.write(s.dataPath(autoConf), own); err != nil {
			return err
		}
	}
	if err := errors.Join(s.writeHistories(upstream.History, upstream.Epoch),
		s.launch(ctx, role{conninfo: s.conninfo(upstream.SQLAddr, rebuildName)})); err != nil {
		return err
	}
	settled, err := s.settle(ctx)
	if err != nil {
		return err
	}
	if !upstream.History.Contains(settled.Position) {
		return fmt.Errorf("the log still ends at %s, off the surviving history", settled.Position)
	}
	return s.finishData()
}
