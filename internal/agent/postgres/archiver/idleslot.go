package archiver

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/postgres/pgnode"
)

// No stream uses the archive's slot, and the mark stands still while the archive fails. So idle_replication_slot_timeout would
// invalidate it. While that is set, the agent uses the slot, and leaves a backend running that does so whenever the agent does not.

const (
	firstWithIdleSlots = 18
	slotUserName       = "holdfast archive slot"

	useSlot = `pg_replication_slot_advance(slot_name, restart_lsn) from pg_replication_slots where slot_name = '` + Slot + `'
  and wal_status <> 'lost' and not active and restart_lsn <= coalesce(case when pg_is_in_recovery() then pg_last_wal_replay_lsn() end, restart_lsn)`
	// The shortest timeout is a second. The commit lets go of the snapshot.
	useSlotForEver = `do $$ begin loop
  perform ` + useSlot + ` and inactive_since < clock_timestamp() - interval '0.5 s';
  perform pg_sleep(0.1); commit; end loop; end $$`

	// The backend cannot read a new setting, so it is ended.
	slotUserQuery = `select wanted, (select count(case when wanted then true else pg_terminate_backend(pid) end) > 0
    from pg_stat_activity where application_name = '` + slotUserName + `' and usename = session_user)
  from (select current_setting('idle_replication_slot_timeout') <> '0' as wanted) setting`
)

func (k *Keeper) keepSlotInUse(ctx context.Context) error {
	if k.Tools.Version < firstWithIdleSlots || time.Since(k.usedAt) <= pgnode.RetryPause/4 {
		return nil
	}
	k.usedAt = time.Now()
	var wanted, runs bool
	if err := k.conn.Row(ctx, slotUserQuery, &wanted, &runs); err != nil || !wanted {
		return err
	}
	if err := k.conn.Exec(ctx, "select "+useSlot); err != nil || runs {
		return err
	}
	if err := k.startSlotUser(ctx); err != nil { // the slot is still to be looked after
		k.Opts.Log.Debug("cannot start the backend that keeps the archive's slot in use", "error", err)
	}
	return nil
}

// startSlotUser hangs up at once. The backend does not notice, since it sends nothing.
func (k *Keeper) startSlotUser(ctx context.Context) error {
	user := pgnode.Session{Config: k.Admin()}
	defer user.Close()
	user.Config.RuntimeParams["application_name"], user.Config.RuntimeParams["client_connection_check_interval"] = slotUserName, "0"
	return user.Use(ctx, func(_ context.Context, conn *pgx.Conn) error {
		conn.PgConn().Frontend().Send(&pgproto3.Query{String: useSlotForEver})
		return conn.PgConn().Frontend().Flush()
	})
}
