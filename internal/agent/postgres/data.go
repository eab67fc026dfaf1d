package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/entrance"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/sharing"
)

const (
	recoverySignal = "recovery.signal"
	// formatFile marks a data directory as Holdfast's, and holds dataFormat.
	formatFile = "holdfast.format"
	dataFormat = 1
)

func (s *Server) prepareDirs() error {
	for _, dir := range []string{s.ServerPath(""), s.Opts.DataDir} {
		if err := os.MkdirAll(filepath.Dir(dir), 0o711); err != nil {
			return err
		}
		if info, err := os.Stat(dir); err == nil && s.Tools.Owns(info) {
			continue // it keeps its group
		}
		if err := errors.Join(os.MkdirAll(dir, 0o700), s.Tools.Own(dir)); err != nil {
			return err
		}
	}
	if s.Tools.Owner != nil {
		if err := os.Chmod(s.Opts.Dir, 0o711); err != nil { // lets the server's user through
			return err
		}
	}
	passfile := entrance.PassfileEntry + strings.Join(s.Entrance.Passwords(), "\n"+entrance.PassfileEntry) + "\n"
	if old, _ := os.ReadFile(s.ServerPath("pgpass")); string(old) == passfile {
		return nil // so that an agent can start on a full disk
	}
	return s.Tools.Write(s.ServerPath("pgpass"), []byte(passfile))
}

// Init implements engine.Engine.
func (s *Server) Init(ctx context.Context) error {
	if pgnode.Exists(s.DataPath("PG_VERSION")) && !pgnode.Exists(s.unfinishedPath()) {
		return fmt.Errorf("%s already holds a database", s.Opts.DataDir)
	}
	if err := s.clearData(ctx); err != nil {
		return err
	}
	// Promotion copies a segment and every standby streams it again, so small ones halve a failover.
	if _, err := s.Process.Run(s.Tools.Command(ctx, "initdb", "-D", s.Opts.DataDir, "-U", engine.Superuser,
		"--auth-local=peer", "--auth-host=scram-sha-256", // for a restored backup; the agent has rules of its own
		"-E", "UTF8", "--locale=C.UTF-8", "--data-checksums", "--wal-segsize=1")); err != nil {
		return err
	}
	if err := s.Tools.Write(s.DataPath("postgresql.conf"), []byte(ownConfNote)); err != nil {
		return err
	}
	statements := []string{"CREATE DATABASE " + engine.Database + " STRATEGY file_copy"}
	if s.Opts.SuperuserPassword != "" {
		statements = append(statements, "ALTER ROLE "+engine.Superuser+" PASSWORD "+pgconf.Literal(s.Opts.SuperuserPassword))
	}
	if err := s.install(ctx, statements...); err != nil {
		return err
	}
	return s.finishData()
}

// claimData marks the data directory as unfinished, and lists it. It refuses one that it cannot tell to be Holdfast's own.
func (s *Server) claimData(ctx context.Context, p progress) ([]os.DirEntry, error) {
	if err := errors.Join(s.Stop(ctx), s.Process.Stop(ctx), s.prepareDirs()); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(s.Opts.DataDir)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(entries, s.isContent) && !pgnode.Exists(s.DataPath(formatFile)) && !pgnode.Exists(s.unfinishedPath()) {
		return nil, fmt.Errorf("%s is not empty, and holds no database of Holdfast's", s.Opts.DataDir)
	}
	return entries, errors.Join(s.writeProgress(p), os.Chmod(s.Opts.DataDir, s.Tools.DirMode()))
}

// isContent is false for what the operator may leave in an empty data directory: an empty place for the log, and a disk's own directory.
// It is also false for the notes that the agent may have been writing as the directory was emptied, under their temporary names too.
func (s *Server) isContent(entry os.DirEntry) bool {
	if name := strings.TrimPrefix(strings.TrimPrefix(entry.Name(), pgnode.TempPrefix), "."); strings.HasPrefix(name, sharing.BaseFile) || strings.HasPrefix(name, archiver.MarkFile) || strings.HasPrefix(name, serversFile) {
		return false
	}
	if entry.Name() == "pg_wal" {
		names, err := s.wal.Files()
		return err != nil || slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" })
	}
	return entry.Name() != "lost+found"
}

// clearData empties the data directory, which may be a mount point.
func (s *Server) clearData(ctx context.Context) error {
	if entries, _ := os.ReadDir(s.Opts.DataDir); len(entries) > 0 && !pgnode.Exists(s.unfinishedPath()) {
		return fmt.Errorf("%s is not empty, and holds no database of Holdfast's", s.Opts.DataDir)
	}
	if _, err := s.claimData(ctx, progress{}); err != nil {
		return err
	}
	return s.keepOnly(".", nil)
}

// emptyTablespace removes this database's files from one, whose link would leave them behind.
func (s *Server) emptyTablespace(oid string) (err error) {
	for _, path := range s.tablespaces(oid) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
