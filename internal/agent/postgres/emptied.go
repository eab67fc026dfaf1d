package postgres

import (
	"context"
	"maps"
	"slices"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
)

// TRUNCATE, DROP and a rewrite empty a relation's old file once their commit is flushed, and VACUUM once its own record is.
// If the log has then come back old, no page shows it. But the catalog still uses a file that was emptied with no record.

// emptiedFiles names a crashed primary's files that became empty after its log's last write, unless the log has made or truncated them.
// Those of a relation whose end is in the log are among them, so only the catalog can tell, after replay.
func (l *ownLog) emptiedFiles(ctx context.Context) ([]string, error) {
	if pgnode.Exists(l.stampPath(l.Opts.DataDir)) && l.stampOf(l.Opts.DataDir) == 0 { // a copy has given the files new times
		return nil, nil
	}
	sizes, emptied := l.relationSizes(), map[string]string{}
	logged, checkpointed := l.lastWrite(), changedAt(l.DataPath("global", "pg_control"))
	for name, size := range sizes {
		if file := parseRelationFile(name); size == 0 && file.part == 0 && isLogged(name, sizes) {
			if at := changedAt(l.DataPath(name)); at.After(checkpointed) && !at.Before(logged) {
				emptied[file.relation] = name
			}
		}
	}
	if len(emptied) == 0 {
		return nil, nil
	}
	err := l.Dump(ctx, l.Written.Redo, wal.Endless, func(line []byte) bool {
		if m := wal.StoragePattern.FindSubmatch(wal.ParseRecord(line).Description); m != nil {
			delete(emptied, parseRelationFile(string(m[1])).relation)
		}
		return len(emptied) > 0
	}, "--rmgr=Storage")
	return slices.Sorted(maps.Values(emptied)), err
}
