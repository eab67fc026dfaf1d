package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/cluster"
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
		if err := errors.Join(os.MkdirAll(dir, 0o700), s.tools.own(dir)); err != nil {
			return err
		}
	}
	if s.tools.owner != nil {
		if err := os.Chmod(s.opts.Dir, 0o711); err != nil { // lets the server's user through
			return err
		}
	}
	passfile := "*:*:*:" + engine.AgentRole + ":" + s.opts.AgentPassword + "\n"
	if old, _ := os.ReadFile(s.serverPath("pgpass")); string(old) == passfile {
		return nil // so that an agent can start on a full disk
	}
	return s.tools.write(s.serverPath("pgpass"), []byte(passfile))
}

// inspectData reports whether there is a database, and adopts one if told to.
func (s *Server) inspectData(ctx context.Context) (bool, error) {
	version, err := os.ReadFile(s.dataPath("PG_VERSION"))
	if errors.Is(err, os.ErrNotExist) {
		return false, s.prepareDirs()
	}
	if err != nil {
		return false, err
	}
	if err := s.tools.checkRelease(s.opts.DataDir, version); err != nil {
		return false, err
	}
	text, err := os.ReadFile(s.dataPath(formatFile))
	if format, _ := strconv.Atoi(strings.TrimSpace(string(text))); format > dataFormat {
		return false, fmt.Errorf("%s has format %d, which needs a newer holdfast", s.opts.DataDir, format)
	}
	// A backup of one cluster, which is to found another, has the file too.
	if errors.Is(err, os.ErrNotExist) || exists(s.dataPath(recoverySignal)) || s.opts.Adopt && s.isSeed(ctx) {
		return true, s.adopt(ctx)
	}
	return true, err
}

func (s *Server) adopt(ctx context.Context) error {
	if s.isBackup() {
		return s.adoptBackup(ctx)
	}
	if !s.opts.Adopt {
		return fmt.Errorf("%s holds a database that Holdfast did not create; set adopt = true to take it over, or empty it", s.opts.DataDir)
	}
	control, err := s.controlData(ctx)
	if err != nil {
		return err
	}
	if state := control["Database cluster state"]; state != "shut down" || exists(s.dataPath(standbySignal)) {
		return fmt.Errorf("only a primary that was stopped cleanly can be adopted, and %s is %q", s.opts.DataDir, state)
	}
	s.opts.Log.Info("adopting the existing database", "data_dir", s.opts.DataDir)
	return s.install(ctx)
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
	const note = "# The agent writes the server's settings. Add your own under [agent.settings] in its file.\n"
	if err := s.tools.write(s.dataPath("postgresql.conf"), []byte(note)); err != nil {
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

// install gives a stopped primary the agent's role, without letting anyone connect.
func (s *Server) install(ctx context.Context, statements ...string) error {
	verifier, err := quickVerifier(s.opts.AgentPassword)
	if err != nil {
		return err
	}
	statements = append(statements,
		"DO $$BEGIN IF to_regrole('"+engine.AgentRole+"') IS NULL THEN CREATE ROLE "+engine.AgentRole+"; END IF; END$$",
		"ALTER ROLE "+engine.AgentRole+" SUPERUSER LOGIN REPLICATION PASSWORD "+literal(verifier),
		raiseSubscriptions)
	if !exists(s.dataPath("postgresql.conf")) { // Debian keeps it in /etc
		if err := s.tools.write(s.dataPath("postgresql.conf"), nil); err != nil {
			return err
		}
	}
	args := []string{"--single", "-D", s.opts.DataDir}
	for _, setting := range []string{
		"exit_on_error=on", "log_min_error_statement=panic", "log_statement=none", "password_encryption=scram-sha-256",
		"wal_level=replica", "synchronous_standby_names=", "default_transaction_read_only=off",
		"hot_standby=off", "recovery_target_action=promote", // for a backup
	} {
		args = append(args, "-c", setting)
	}
	cmd := s.tools.command(ctx, "postgres", append(args, "postgres")...)
	cmd.Stdin = strings.NewReader(strings.Join(statements, "\n") + "\n")
	if _, err := engine.Output(cmd); err != nil {
		return err
	}
	return errors.Join(s.tools.write(s.dataPath(archivedFile), markText(cluster.Position{})),
		s.tools.write(s.dataPath(formatFile), []byte(strconv.Itoa(dataFormat)+"\n")))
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
	if len(entries) > 0 && !exists(s.dataPath(formatFile)) && !exists(s.unfinishedPath()) {
		return nil, fmt.Errorf("%s is not empty, and holds no database of Holdfast's", s.opts.DataDir)
	}
	return entries, errors.Join(s.writeProgress(p), os.Chmod(s.opts.DataDir, 0o700))
}

// clearData empties the data directory, which may be a mount point.
func (s *Server) clearData(ctx context.Context) error {
	if _, err := s.claimData(ctx, progress{}); err != nil {
		return err
	}
	return errors.Join(s.emptyTablespaces("*"), s.keepOnly(".", nil))
}

// emptyTablespaces removes this database's files from those that match, whose links would leave them behind.
func (s *Server) emptyTablespaces(pattern string) (err error) {
	spaces, _ := filepath.Glob(s.dataPath("pg_tblspc", pattern, fmt.Sprintf("PG_%d_*", s.tools.version))) // fails only on a bad pattern
	for _, path := range spaces {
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
