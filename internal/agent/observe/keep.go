package observe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/wait"
)

const (
	ownSlot      = "holdfast_archive"
	keepInterval = time.Second
	// outdatedBy is how far the log may get ahead of the watermark before no agent is taken to keep count any more.
	outdatedBy = 1 << 30

	// The slot is temporary, so Patroni leaves it alone and it ends with the agent. It leaves Patroni room for its own.
	keepQuery = `select pg_create_physical_replication_slot('%[1]s', true, true)
  where not exists (select from pg_replication_slots where slot_name = '%[1]s')
    and (select count(*) from pg_replication_slots) + %[2]d <= current_setting('max_replication_slots')::int;
select pg_replication_slot_advance(slot_name, goal) from pg_replication_slots,
    least('%[3]s', case when pg_is_in_recovery() then pg_last_wal_replay_lsn() end) goal
  where slot_name = '%[1]s' and restart_lsn < goal`
)

// keepLog has the local server keep the log that the archive may lack, up to max_slot_wal_keep_size, in case it is promoted.
func (a *Agent) keepLog(ctx context.Context) {
	var conn *pgx.Conn
	release := func() {
		if conn != nil {
			conn.PgConn().Conn().Close()
			conn = nil
		}
	}
	defer release()
	var cleared context.Context // the server's life in which nothing is left aside
	for logged := ""; ctx.Err() == nil; wait.Sleep(ctx, keepInterval) {
		seen, w := a.server.latest.Load(), a.witness.hear(watermark{})
		var err error
		switch {
		case !seen.Up && conn == nil:
		case w.Unarchived.Keep == 0:
			if release(); w.Epoch > 0 && seen.Up && cleared != seen.life {
				cleared, err = seen.life, a.dropAside(ctx)
			}
		case max(seen.flushed, seen.replayed) > w.Safe+outdatedBy:
			release()
		default:
			if conn == nil {
				conn, err = pgx.ConnectConfig(ctx, a.server.admin())
			}
			if conn != nil {
				needed, asideErr := setAside(ctx, conn, w.Unarchived, seen)
				if _, err = conn.Exec(ctx, fmt.Sprintf(keepQuery, ownSlot, len(a.cfg.Nodes), needed)); err != nil {
					release()
				}
				err = errors.Join(err, asideErr)
			}
		}
		if err != nil && err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			a.log.Warn("cannot keep the log that the archive lacks", "error", err)
		}
	}
}
