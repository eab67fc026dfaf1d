package minidb

import (
	"log/slog"
	"time"

	"holdfast/internal/agent/minidb/query"
	"holdfast/internal/agent/minidb/settings"
	"holdfast/internal/agent/minidb/sqlerr"
)

// upgradeTables mends what an earlier release has defined, through the log, so that every node has the same.
// A primary does so once, when its commits can complete and before it serves.
func (s *server) upgradeTables() {
	t := s.store.Attach(0)
	defer t.Detach()
	sql := &query.Context{Host: s, Store: s.store, Txn: t, Settings: settings.New(s.store, t, nil, nil), TransactionStart: time.Now()}
	for _, table := range t.Relations() {
		if err := sqlerr.Catch(func() {
			sql.FixDefaults(table)
			t.Commit(false)
		}); err != nil {
			t.Rollback()
			slog.Warn("cannot fix the times in the defaults of a table from an earlier release", "table", table.Name, "error", err)
		}
	}
}
