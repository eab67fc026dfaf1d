package postgres

import (
	"os"
	"slices"
	"strings"

	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/sharing"
)

// A data directory holds more than the database: the server's messages, settings files, keys, core dumps and whatever
// an operator has put there. No other node has those, so a rebuild leaves them alone, and keeps the directory's access rights.

// databaseNames is what belongs to the database at the top of a data directory, beside what is omitted from a backup.
var databaseNames = []string{
	"PG_VERSION", "base", "global", "pg_commit_ts", "pg_logical", "pg_multixact", "pg_stat", "pg_tblspc", "pg_twophase", "pg_wal", "pg_xact",
	pgconf.AutoConf, pgnode.StandbySignal, recoverySignal, "promote", formatFile, restoringFile, archiver.MarkFile, archiver.ArchiversFile, originFile, orderFile, trialFile, serversFile, archiver.HoleFile, sharing.BaseFile,
}

// originFile is left from an earlier release.
const originFile = "holdfast.origin"

func isOmitted(name string) bool {
	return slices.ContainsFunc(omitted, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// ownFiles lists the rest. A directory that has never held a whole database has none.
func (s *Server) ownFiles() (names []string) {
	if !pgnode.Exists(s.DataPath(formatFile)) {
		return nil
	}
	entries, _ := os.ReadDir(s.Opts.DataDir) // a rebuild will say why not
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
