package postgres

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A data directory holds more than the database: the server's messages, settings files, keys, core dumps and whatever
// an operator has put there. No other node has those, so a rebuild leaves them alone, and keeps the directory's access rights.

// databaseNames is what belongs to the database at the top of a data directory, beside what is omitted from a backup.
var databaseNames = []string{
	"PG_VERSION", "base", "global", "pg_commit_ts", "pg_logical", "pg_multixact", "pg_stat", "pg_tblspc", "pg_twophase", "pg_wal", "pg_xact",
	autoConf, standbySignal, recoverySignal, "promote", formatFile, restoringFile, archivedFile, archiversFile, originFile, orderFile, trialFile, holeFile, baseFile,
}

// originFile is left from an earlier release.
const originFile = "holdfast.origin"

func isOmitted(name string) bool {
	return slices.ContainsFunc(omitted, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// ownFiles lists the rest. A directory that has never held a whole database has none.
func (s *Server) ownFiles() (names []string) {
	if !exists(s.dataPath(formatFile)) {
		return nil
	}
	entries, _ := os.ReadDir(s.opts.DataDir) // a rebuild will say why not
	for _, entry := range entries {
		if name := entry.Name(); !slices.Contains(databaseNames, name) && !slices.Contains(emptied, name) && !isOmitted(name) {
			names = append(names, name)
		}
	}
	return names
}

// isLog is false for what an operator keeps in the log's directory, which may be a whole volume.
func isLog(name string) bool {
	const timelineDigits = 8
	return len(name) >= timelineDigits && strings.Trim(name[:timelineDigits], "0123456789ABCDEF") == "" || isOmitted(name) ||
		strings.HasPrefix(name, "xlogtemp.") || slices.Contains([]string{"archive_status", "summaries", "RECOVERYXLOG", "RECOVERYHISTORY"}, name)
}

// groupAccess is the mode of a data directory in which PostgreSQL lets its group read every file.
const groupAccess = 0o750

// dirMode is that of the database's directories.
func (t tools) dirMode() fs.FileMode {
	if info, err := os.Stat(t.dataDir); err == nil && info.Mode().Perm() == groupAccess {
		return groupAccess | info.Mode()&fs.ModeSetgid
	}
	return 0o700
}

// fileMode is for a file at that path. Those outside the data directory may have secrets.
func (t tools) fileMode(path string) fs.FileMode {
	if rel, err := filepath.Rel(t.dataDir, path); err != nil || !filepath.IsLocal(rel) {
		return 0o600
	}
	return t.dirMode() & 0o666
}

// owns reports whether the file is the server's user's.
func (t tools) owns(info fs.FileInfo) bool {
	return t.owner == nil || info.Sys().(*syscall.Stat_t).Uid == t.owner.Uid
}
