package postgres

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
)

// A tool that has failed or was killed can leave a data directory on which PostgreSQL starts, and which lacks tables or mixes two states.
// So one that is brought to a new cluster must agree with each account that it has of itself: its control file, its manifest and its catalog.

func (s *Server) errUnfinished(why string, args ...any) error {
	return fmt.Errorf("%s is unfinished: %s", s.Opts.DataDir, fmt.Sprintf(why, args...))
}

// checkFinished changes nothing, and comes before any server has run on the directory.
func (s *Server) checkFinished(ctx context.Context) (pgnode.ControlData, error) {
	// pg_basebackup and pgBackRest write the control file last, and pg_upgrade takes it from a directory whose files it has linked or moved.
	control, err := s.ControlData(ctx)
	if errors.Is(err, pgnode.ErrBadData) {
		return nil, s.errUnfinished("its control file cannot be read, so restore or copy it again (%v)", err)
	} else if err != nil {
		return nil, err
	}
	return control, errors.Join(s.checkManifest(), s.checkUpgrade(control), s.checkUntouched(control))
}

var backupStart = regexp.MustCompile(`^START WAL LOCATION: (\S+)`)

// checkManifest compares a backup with the list of files that it came with. The operator may have edited those at the top, and a recovery any.
func (s *Server) checkManifest() error {
	label, _ := os.ReadFile(s.DataPath("backup_label"))
	start := backupStart.FindSubmatch(label)
	if start == nil || pgnode.Exists(s.DataPath(restoringFile)) {
		return nil
	}
	if strings.Contains(string(label), "\nBACKUP METHOD: pg_rewind\n") { // it has its source's pages, and as a primary would replay the wrong timeline
		return s.errUnfinished("pg_rewind has left it to catch up as a standby; let it do that, promote it and stop it")
	}
	if pgnode.Exists(s.DataPath("backup_manifest.tmp")) {
		return s.errUnfinished("pg_basebackup or pg_combinebackup has not ended; run it again")
	}
	text, err := os.ReadFile(s.DataPath("backup_manifest"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	type walRange struct {
		Start string `json:"Start-LSN"`
	}
	var manifest struct {
		Files []struct {
			Path string
			Size int64
		}
		Ranges []walRange `json:"WAL-Ranges"`
	}
	if err := errors.Join(err, json.Unmarshal(text, &manifest)); err != nil {
		return s.errUnfinished("its backup_manifest cannot be read, so restore or copy it again (%v)", err)
	}
	if !slices.Contains(manifest.Ranges, walRange{string(start[1])}) { // the source was itself restored, and kept that backup's
		return nil
	}
	folders := []string{"base", "global", "pg_multixact", "pg_xact"}
	if !pgnode.Exists(s.DataPath("tablespace_map")) { // by which the server has yet to make the links
		folders = append(folders, "pg_tblspc")
	}
	for _, file := range manifest.Files {
		if top, _, _ := strings.Cut(file.Path, "/"); !slices.Contains(folders, top) {
			continue
		}
		if info, err := os.Stat(s.DataPath(file.Path)); err != nil || info.Size() < file.Size {
			return s.errUnfinished("%s is missing, or shorter than its backup_manifest says; restore or copy it again", file.Path)
		}
	}
	return nil
}

// checkUpgrade goes by the logs that pg_upgrade keeps in the new directory until it has succeeded.
func (s *Server) checkUpgrade(control pgnode.ControlData) error {
	const logs, initdbDatabases = "pg_upgrade_output.d", 3
	if control.Number("Latest checkpoint's TimeLineID") != 1 { // it has been promoted since
		return nil
	}
	if runs, _ := os.ReadDir(s.DataPath(logs)); len(runs) > 0 {
		text, _ := os.ReadFile(s.DataPath(logs, runs[len(runs)-1].Name(), "log", "pg_upgrade_internal.log")) // they are named by their time
		if !strings.Contains(string(text), "\nUpgrade Complete") {
			return s.errUnfinished("it has the logs of a pg_upgrade that did not complete; upgrade into a new directory, "+
				"or if a later run has ended with \"Upgrade Complete\", delete %s", s.DataPath(logs))
		}
	}
	lastStart, _ := os.ReadFile(s.DataPath(lastStartFile))
	databases, _ := filepath.Glob(s.DataPath("base", "[0-9]*")) // fails only on a bad pattern
	if strings.Contains(string(lastStart), `"-b"`) && control.Number("Latest checkpoint's NextOID") < firstUsersOID && len(databases) == initdbDatabases && !pgnode.Exists(s.DataPath(formatFile)) {
		return s.errUnfinished("pg_upgrade has only checked it, and it is as empty as initdb left it; run pg_upgrade without --check")
	}
	return nil
}

// checkUntouched finds the work of pg_rewind, rsync and the like, which leave no other sign. A server that stops writes its control file last.
func (s *Server) checkUntouched(control pgnode.ControlData) error {
	written := func(name string) (at time.Time) {
		if info, err := os.Stat(s.DataPath(name)); err == nil {
			at = info.ModTime()
		}
		return at
	}
	checkpoint, err := time.ParseInLocation(time.ANSIC, control["Time of latest checkpoint"], time.Local)
	keepsTimes := err == nil && written("PG_VERSION").Before(checkpoint)
	if !keepsTimes || s.isBackup() || !strings.HasPrefix(control["Database cluster state"], "shut down") {
		return nil
	}
	stopped := written(controlFile)
	for _, pattern := range []string{"base/*/*", "global/*", "pg_multixact/*/*", "pg_tblspc/*/PG_*/*/*", "pg_xact/*"} {
		names, _ := fs.Glob(os.DirFS(s.Opts.DataDir), pattern) // fails only on a bad pattern
		for _, name := range names {
			if written(name).After(stopped) {
				return s.errUnfinished("%s was written after its server had stopped, as by a pg_rewind or a copy that has not ended; restore or copy it again", name)
			}
		}
	}
	return nil
}

const (
	lacksFile = "the database %q lacks its file %s; restore or copy it again"

	databasesQuery = `select string_agg(encode(textsend(datname), 'hex'), ' ') from pg_database where datconnlimit <> -2`
	filelessQuery  = `select coalesce(min(path), '') from pg_class, pg_relation_filepath(oid) path where relpersistence = 'p' and path is not null and (pg_stat_file(path, true)).size is null`
)

// unarchivedArgs spare the log the segment that a server which archives begins as it stops, and keep all the others for the archive.
var unarchivedArgs = []string{"-c", "archive_mode=off", "-c", "wal_keep_size=2000000000"}

// checkCatalogs looks for the file of each relation of a primary that has stopped.
func (s *Server) checkCatalogs(ctx context.Context) error {
	names, err := s.askAloneWith(ctx, unarchivedArgs, databasesQuery)
	if err != nil {
		return err
	}
	for encoded := range strings.FieldsSeq(names[0]) {
		name, _ := hex.DecodeString(encoded) // the server has encoded it
		missing, err := s.askAloneIn(ctx, string(name), unarchivedArgs, filelessQuery)
		if err != nil {
			return fmt.Errorf("open the database %q in %s: %w", name, s.Opts.DataDir, err)
		}
		if missing[0] != "" {
			return s.errUnfinished(lacksFile, name, missing[0])
		}
	}
	return nil
}

// uncheckedPath exists from when a database that has not stopped cleanly is brought here, until checkRunningCatalogs has passed it.
func (s *Server) uncheckedPath() string { return s.ServerPath("unchecked") }

// checkRunningCatalogs is checkCatalogs for a standby that is about to be promoted. A single user's server would add to its log.
func (s *Server) checkRunningCatalogs(ctx context.Context) error {
	if !pgnode.Exists(s.uncheckedPath()) {
		return nil
	}
	var names, missing string
	if !s.isClosed() {
		if err := s.ops.Row(ctx, databasesQuery+" and datallowconn", &names); err != nil {
			return err
		}
	}
	for encoded := range strings.FieldsSeq(names) {
		name, _ := hex.DecodeString(encoded) // the server has encoded it
		session := s.sessionIn(string(name))
		err := session.Row(ctx, filelessQuery, &missing)
		if session.Close(); err != nil {
			return fmt.Errorf("open the database %q in %s: %w", name, s.Opts.DataDir, err)
		}
		if missing != "" {
			return s.errUnfinished(lacksFile, name, missing)
		}
	}
	return os.Remove(s.uncheckedPath())
}

// sessionIn also serves a snapshot from a cluster that had another secret.
func (s *Server) sessionIn(database string) *pgnode.Session {
	configs := append([]*pgx.ConnConfig{s.Login}, s.Rescue...)
	for i, config := range configs {
		configs[i] = config.Copy()
		configs[i].Database = database
	}
	return &pgnode.Session{Config: configs[0], Rescue: configs[1:]}
}
