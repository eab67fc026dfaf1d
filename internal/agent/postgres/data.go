package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/engine"
)

const (
	standbySignal  = "standby.signal"
	recoverySignal = "recovery.signal"
	// formatFile marks a data directory as Holdfast's, and holds dataFormat.
	formatFile = "holdfast.format"
	dataFormat = 1
)

func (s *Server) prepareDirs() error {
	for _, dir := range []string{s.serverPath(""), s.opts.DataDir} {
		if err := os.MkdirAll(filepath.Dir(dir), 0o711); err != nil {
			return err
		}
		if info, err := os.Stat(dir); err == nil && s.tools.owns(info) {
			continue // it keeps its group
		}
		if err := errors.Join(os.MkdirAll(dir, 0o700), s.tools.own(dir)); err != nil {
			return err
		}
	}
	if s.tools.owner != nil {
		if err := os.Chmod(s.opts.Dir, 0o711); err != nil { // lets the server's user through
			return err
		}
	}
	passfile := passfileEntry + strings.Join(s.passwords(), "\n"+passfileEntry) + "\n"
	if old, _ := os.ReadFile(s.serverPath("pgpass")); string(old) == passfile {
		return nil // so that an agent can start on a full disk
	}
	return s.tools.write(s.serverPath("pgpass"), []byte(passfile))
}

// Init implements engine.Engine.
func (s *Server) Init(ctx context.Context) error {
	if exists(s.dataPath("PG_VERSION")) && !exists(s.unfinishedPath()) {
		return fmt.Errorf("%s already holds a database", s.opts.DataDir)
	}
	if err := s.clearData(ctx); err != nil {
		return err
	}
	// Promotion copies a segment and every standby streams it again, so small ones halve a failover.
	if _, err := s.process.Run(s.tools.command(ctx, "initdb", "-D", s.opts.DataDir, "-U", engine.Superuser,
		"--auth-local=peer", "--auth-host=scram-sha-256", // for a restored backup; the agent has rules of its own
		"-E", "UTF8", "--locale=C.UTF-8", "--data-checksums", "--wal-segsize=1")); err != nil {
		return err
	}
	if err := s.tools.write(s.dataPath("postgresql.conf"), []byte(ownConfNote)); err != nil {
		return err
	}
	statements := []string{"CREATE DATABASE " + engine.Database + " STRATEGY file_copy"}
	if s.opts.SuperuserPassword != "" {
		statements = append(statements, "ALTER ROLE "+engine.Superuser+" PASSWORD "+literal(s.opts.SuperuserPassword))
	}
	if err := s.install(ctx, statements...); err != nil {
		return err
	}
	return s.finishData()
}

// claimData marks the data directory as unfinished, and lists it. It refuses one that it cannot tell to be Holdfast's own.
func (s *Server) claimData(ctx context.Context, p progress) ([]os.DirEntry, error) {
	if err := errors.Join(s.Stop(ctx), s.process.Stop(ctx), s.prepareDirs()); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(s.opts.DataDir)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(entries, s.isContent) && !exists(s.dataPath(formatFile)) && !exists(s.unfinishedPath()) {
		return nil, fmt.Errorf("%s is not empty, and holds no database of Holdfast's", s.opts.DataDir)
	}
	return entries, errors.Join(s.writeProgress(p), os.Chmod(s.opts.DataDir, s.tools.dirMode()))
}

// isContent is false for what the operator may leave in an empty data directory: an empty place for the log, and a disk's own directory.
// It is also false for the notes that the agent may have been writing as the directory was emptied, under their temporary names too.
func (s *Server) isContent(entry os.DirEntry) bool {
	if name := strings.TrimPrefix(strings.TrimPrefix(entry.Name(), tempPrefix), "."); strings.HasPrefix(name, baseFile) || strings.HasPrefix(name, archivedFile) {
		return false
	}
	if entry.Name() == "pg_wal" {
		names, err := s.walFiles()
		return err != nil || slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" })
	}
	return entry.Name() != "lost+found"
}

// clearData empties the data directory, which may be a mount point.
func (s *Server) clearData(ctx context.Context) error {
	if entries, _ := os.ReadDir(s.opts.DataDir); len(entries) > 0 && !exists(s.unfinishedPath()) {
		return fmt.Errorf("%s is not empty, and holds no database of Holdfast's", s.opts.DataDir)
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

// checkRelease compares the programs with the content of a data directory's PG_VERSION.
func (t tools) checkRelease(dataDir string, version []byte) error {
	if made, err := strconv.Atoi(strings.TrimSpace(string(version))); err == nil && made != t.version {
		return fmt.Errorf("%s was made by PostgreSQL %d, but %s has %d", dataDir, made, t.bin, t.version)
	}
	return nil
}

// CheckData fails if dataDir holds a database that those programs cannot run.
func CheckData(binDir, runAs, dataDir string) error {
	version, err := os.ReadFile(filepath.Join(dataDir, "PG_VERSION"))
	if err != nil {
		return nil // there is none, or the agent will say what is wrong with it
	}
	t, err := findTools(engine.Options{BinDir: binDir, RunAs: runAs})
	if err != nil {
		return err
	}
	return t.checkRelease(dataDir, version)
}
