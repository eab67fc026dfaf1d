package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/wait"
)

// A table's worker drops its slot on the publisher before it commits that it has caught up. If a failover loses that
// commit, its successors ask for the slot for ever. A copy of the subscription's own slot serves as well, unless that has been
// confirmed past changes which the table lacks. So a new primary makes the copy while its workers are hushed, and only if it is early enough.

const (
	mendPatience = 30 * time.Second

	// noteCaughtUp is part of a turnstile's barrier. A table's worker that streams comes there only to finish, or to disable its
	// subscription, for which it has opened that catalog. If it is finishing, the table is whole up to what it has received.
	// PostgreSQL does not read that column in this state.
	noteCaughtUp = `savepoint note; set local lock_timeout = 50; update pg_subscription_rel set srsublsn = received_lsn
  from pg_stat_subscription w join pg_stat_get_activity(null) a using (pid) join pg_subscription s on s.oid = subid
 where (srsubid, srrelid, srsubstate) = (subid, relid, 'f') and received_lsn is not null and backend_xid is null
   and case when wait_event = 'object' then %d = any (pg_blocking_pids(pid)) end
   and not (subdisableonerr and exists (select from pg_locks l where l.pid = w.pid and relation = 'pg_subscription'::regclass))`

	// Each table that is being synchronised has an origin, and those are listed in every database.
	syncingQuery = `select array(select distinct datname::text from pg_subscription s join pg_database d on d.oid = subdbid
  join pg_replication_origin on starts_with(roname, format('pg_%s_', s.oid)) where subenabled)`

	// A worker changes its row before it drops its slot. Without the lock, a table that has just finished would get a slot that nobody drops.
	copiedQuery = `select json_agg(t) from (
  select srrelid::regclass::text as table, srsubid::int8 as subscription, subslotname as source, greatest(remote_lsn, srsublsn) as whole,
         format('pg_%s_sync_%s_%s', srsubid, srrelid, (system_identifier + 2::numeric ^ 64)::numeric(20) % (2::numeric ^ 64)::numeric(20)) as slot
    from pg_subscription_rel sr join pg_subscription s on s.oid = srsubid, pg_control_system(), pg_replication_origin_status
   where srsubstate = 'f' and subenabled and external_id = format('pg_%s_%s', srsubid, srrelid) for share of sr) t`

	// The first copy stands still, so that it can be judged.
	copyTrial = `select * from pg_copy_logical_replication_slot(%s, %s, true)`
	copySlot  = `select copied.* from (select slot_name from pg_replication_slots where slot_name = %s and confirmed_flush_lsn <= %s offset 0) trial,
  pg_copy_logical_replication_slot(trial.slot_name, %s, false) copied`
	findSlot = `select slot_name, plugin from pg_replication_slots where slot_name = `
)

// copiedTable has had its first copy, and has not caught up.
type copiedTable struct {
	Table        string
	Subscription uint32
	Source, Slot string // the subscription's slot, and the table's
	Whole        string // the position up to which it has all changes
}

// MendSlots gives each such table of a new primary a slot if it has none. It keeps trying for a while, as long as the server runs.
func MendSlots(ctx context.Context, config *pgx.ConnConfig, log *slog.Logger, runs func() bool) {
	patience, cancel := context.WithTimeout(ctx, mendPatience)
	defer cancel()
	for logged := ""; runs(); {
		err := mendSlots(patience, config, log)
		if err == nil || ctx.Err() != nil || !runs() {
			return
		}
		if err.Error() != logged {
			logged = err.Error()
			log.Warn("cannot look for subscriptions' tables that have lost their slot", "error", err)
		}
		if wait.Sleep(patience, slotRetry) != nil {
			return
		}
	}
}

func mendSlots(ctx context.Context, config *pgx.ConnConfig, log *slog.Logger) error {
	var databases []string
	err := once(ctx, config, syncingQuery, &databases)
	for _, database := range databases {
		locker := session{config: config.Copy()}
		locker.config.Database = database
		err = errors.Join(err, locker.use(ctx, func(uncut context.Context, conn *pgx.Conn) (err error) {
			var tables []copiedTable
			if _, err = conn.Exec(uncut, "begin"); err == nil {
				err = conn.QueryRow(uncut, copiedQuery).Scan(&tables)
			}
			for _, t := range tables {
				err = errors.Join(err, visitPublisher(ctx, config, t.Subscription, func(p *publisher) error { return t.mendSlot(ctx, p, log) }))
			}
			return err
		}))
		locker.close()
	}
	return err
}

func (t copiedTable) mendSlot(ctx context.Context, p *publisher, log *slog.Logger) error {
	if found, err := p.any(ctx, findSlot+literal(t.Slot)); found || err != nil {
		return err
	}
	trial := literal(t.Slot + "_trial")
	if _, err := p.any(ctx, fmt.Sprintf(copyTrial, literal(t.Source), trial)); err != nil {
		return err
	}
	copied, err := p.any(ctx, fmt.Sprintf(copySlot, trial, literal(t.Whole), literal(t.Slot)))
	switch {
	case err != nil:
	case copied:
		log.Info("gave a subscription's table the slot that its last worker had dropped", "table", t.Table)
	default:
		log.Error("a subscription has passed over changes of a table that has lost its slot; copy the table again", "table", t.Table)
	}
	return err
}
