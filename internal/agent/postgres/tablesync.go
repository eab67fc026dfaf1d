package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// A table's worker drops its slot on the publisher before it commits that it has caught up. If a failover loses that
// commit, its successors ask for the slot for ever. A copy of the subscription's own slot serves as well, unless that has been
// confirmed past changes which the table lacks. So a new primary makes the copy while its workers are hushed, and only if it is early enough.

const (
	mendPatience = 30 * time.Second

	// noteCaughtUp is part of a turnstile's barrier. A table's worker that streams comes there only to finish, or to disable its
	// subscription. The table is then whole up to what it has received, which PostgreSQL does not read in this state.
	noteCaughtUp = `savepoint note; set local lock_timeout = 50; update pg_subscription_rel set srsublsn = received_lsn
  from pg_stat_subscription w join pg_stat_get_activity(null) a using (pid) join pg_subscription s on s.oid = subid
 where (srsubid, srrelid, srsubstate) = (subid, relid, 'f') and not subdisableonerr and received_lsn is not null and backend_xid is null
   and case when wait_event = 'object' then %d = any (pg_blocking_pids(pid)) end`

	// Each table that is being synchronised has an origin, and those are listed in every database.
	syncingQuery = `select array(select distinct datname::text from pg_subscription s join pg_database d on d.oid = subdbid
  join pg_replication_origin on starts_with(roname, format('pg_%s_', s.oid)) where subenabled)`

	// A worker changes its row before it drops its slot. Without the lock, a table that has just finished would get a slot that nobody drops.
	// The agent would log in with its own files, which only a superuser may have it do.
	copiedQuery = `select json_agg(t) from (
  select srrelid::regclass::text as table, subconninfo as publisher, subslotname as source, greatest(remote_lsn, srsublsn) as whole,
         format('pg_%s_sync_%s_%s', srsubid, srrelid, (system_identifier + 2::numeric ^ 64)::numeric(20) % (2::numeric ^ 64)::numeric(20)) as slot
    from pg_subscription_rel sr join pg_subscription s on s.oid = srsubid join pg_roles r on r.oid = subowner, pg_control_system(), pg_replication_origin_status
   where srsubstate = 'f' and subenabled and rolsuper and external_id = format('pg_%s_%s', srsubid, srrelid) for share of sr) t`

	// The first copy stands still, so that it can be judged.
	copySlot = `select pg_catalog.pg_copy_logical_replication_slot(%[1]s, %[3]s, true)
  where not exists (select from pg_catalog.pg_replication_slots where slot_name = %[2]s);
select pg_catalog.pg_copy_logical_replication_slot(slot_name, %[2]s, false) from pg_catalog.pg_replication_slots
  where slot_name = %[3]s and confirmed_flush_lsn <= %[4]s`
)

// copiedTable has had its first copy, and has not caught up.
type copiedTable struct {
	Table, Publisher string
	Source, Slot     string // the subscription's slot, and the table's
	Whole            string // the position up to which it has all changes
}

// mendSlots gives each such table a slot if it has none.
func mendSlots(ctx context.Context, config *pgx.ConnConfig, log *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, mendPatience)
	defer cancel()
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
				err = errors.Join(err, t.mendSlot(ctx, log))
			}
			return err
		}))
		locker.close()
	}
	return err
}

func (t copiedTable) mendSlot(ctx context.Context, log *slog.Logger) error {
	config, err := pgconn.ParseConfig(t.Publisher)
	if err != nil || config.RuntimeParams["hostaddr"] != "" {
		return fmt.Errorf("the agent cannot read the connection string by which %s is subscribed", t.Table) // the error may quote it
	}
	// The driver would take libpq's other keywords, such as keepalives, for settings.
	config.RuntimeParams = map[string]string{"replication": "database", "application_name": "holdfast agent"}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, fmt.Sprintf(copySlot, literal(t.Source), literal(t.Slot), literal(t.Slot+"_trial"), literal(t.Whole))).ReadAll()
	switch {
	case err != nil, len(results[0].Rows) == 0:
	case len(results[1].Rows) == 0:
		log.Error("a subscription has passed over changes of a table that has lost its slot; copy the table again", "table", t.Table)
	default:
		log.Info("gave a subscription's table the slot that its last worker had dropped", "table", t.Table)
	}
	return err
}
