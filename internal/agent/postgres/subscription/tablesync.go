package subscription

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/wait"
)

// A table's worker drops its slot on the publisher before it commits that it has caught up. If a failover loses that
// commit, its successors ask for the slot for ever. A copy of the subscription's own slot serves as well, unless that has been
// confirmed past changes which the table lacks. So a new primary makes the copy while its workers are hushed, and only if it is early enough.
// Otherwise the table is copied again: see undocopy.go.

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
	syncing = ` from pg_subscription s join pg_replication_origin on starts_with(roname, format('pg_%s_', s.oid))
  and subenabled and current_setting('max_logical_replication_workers') <> '0' `
	// syncingQuery gives those subscriptions by database, and syncWorkersQuery each origin's worker, or zero.
	syncingQuery     = `select json_object_agg(datname, ids) from (select subdbid, array_agg(distinct s.oid::int8) ids` + syncing + `group by 1) s join pg_database d on d.oid = subdbid`
	syncWorkersQuery = `select json_object_agg(roname, coalesce(pid, 0))` + syncing + `left join pg_stat_subscription on roname = format('pg_%s_%s', subid, relid)`
	originsQuery     = `select array(select format('pg_%s_%s', srsubid, srrelid) from pg_subscription_rel where srsubstate = 'f' and srsubid = any ($1))`

	// A worker changes its row before it drops its slot. Without the lock, a table that has just finished would get a slot that nobody drops.
	copiedQuery = `select to_json(t) from (
  select srrelid::regclass::text as table, nspname as schema, relname as name, relowner::regrole::text as owner, external_id as origin,
         srsubid::int8 as subscription, subpublications::text as publications, subslotname as source, greatest(remote_lsn, srsublsn) as whole,
         array(select attname from pg_attribute where attrelid = srrelid and attnum > 0 and not attisdropped and attgenerated = '')::text as columns,
         format('pg_%s_sync_%s_%s', srsubid, srrelid, (system_identifier + 2::numeric ^ 64)::numeric(20) % (2::numeric ^ 64)::numeric(20)) as slot
    from pg_subscription_rel sr join pg_subscription s on s.oid = srsubid join pg_class c on c.oid = srrelid join pg_namespace n on n.oid = relnamespace,
         pg_control_system(), pg_replication_origin_status
   where srsubstate = 'f' and external_id = $1 and external_id = format('pg_%s_%s', srsubid, srrelid) for update of sr) t`

	// The first copy stands still, so that it can be judged.
	copyTrial = `select * from pg_copy_logical_replication_slot(%s, %s, true)`
	copySlot  = `select copied.* from (select slot_name from pg_replication_slots where slot_name = %s and confirmed_flush_lsn <= %s offset 0) trial,
  pg_copy_logical_replication_slot(trial.slot_name, %s, false) copied`
	findSlot  = `select slot_name, plugin from pg_replication_slots where slot_name = `
	findTable = `select pubname, tablename from pg_publication_tables where pubname = any (%s) and schemaname = %s and tablename = %s`
	// Added to findTable, this finds a publication from which a second copy need not bring back what the first has stored:
	// it leaves out some kind of change, or one of those columns. Before version 15 there are no column lists.
	isPartial = ` and not ((select pubinsert and pubupdate and pubdelete and pubtruncate from pg_publication p where p.pubname = pg_publication_tables.pubname)
  and to_jsonb(%s::text[]) <@ coalesce(to_jsonb(pg_publication_tables) -> 'attnames', (select jsonb_agg(attname) from pg_attribute
       where attrelid = format('%%I.%%I', schemaname, tablename)::regclass and attgenerated = '')))`
)

// copiedTable has had its first copy, and has not caught up.
type copiedTable struct {
	Table, Owner string // quoted for SQL
	Schema, Name string
	Origin       string
	Publications string // an array
	Columns      string // the same, without the generated ones
	Subscription uint32
	Source, Slot string // the subscription's slot, and the table's
	Whole        string // the position up to which it has all changes
}

// MendSlots gives each such table of a new primary a slot if it has none. It keeps trying for a while, as long as the server runs.
func MendSlots(ctx context.Context, config *pgx.ConnConfig, log *slog.Logger, runs func() bool) {
	patience, cancel := context.WithTimeout(ctx, mendPatience)
	defer cancel()
	for logged := ""; runs(); {
		err := MendOnce(patience, config, log)
		if err == nil || ctx.Err() != nil || !runs() {
			return
		}
		if err.Error() != logged {
			logged = err.Error()
			log.Warn("cannot mend subscriptions' tables that may have lost their slot", "error", err)
		}
		if wait.Sleep(patience, pgnode.RetryPause) != nil {
			return
		}
	}
}

// watchTables mends those whose workers keep failing, whatever has cost them their slot, until ctx ends.
// With disable_on_error there is only one failure, so it also looks as soon as a subscription is enabled.
func watchTables(ctx context.Context, config *pgx.ConnConfig, log *slog.Logger, enabled <-chan struct{}) {
	conn := pgnode.Session{Config: config}
	defer conn.Close()
	var last map[string]int
	for pause, due := pgnode.RetryPause, false; ; due = false {
		select {
		case <-ctx.Done():
			return
		case <-enabled:
			due = true
		case <-time.After(pause):
		}
		var workers map[string]int
		_ = conn.Row(ctx, syncWorkersQuery, &workers) // the watch beside this one reports it
		for origin, pid := range workers {
			before, seen := last[origin]
			due = due || seen && (pid == 0 || pid != before)
		}
		if last = workers; !due || workers == nil {
			pause = pgnode.RetryPause
			continue
		}
		began := time.Now()
		if err := MendOnce(ctx, config, log); err != nil && ctx.Err() == nil {
			log.Warn("cannot mend subscriptions' tables that may have lost their slot", "error", err)
		}
		pause = max(min(2*pause, mendPatience), 2*time.Since(began))
	}
}

func MendOnce(ctx context.Context, config *pgx.ConnConfig, log *slog.Logger) error {
	var databases map[string][]uint32
	err := pgnode.Once(ctx, config, syncingQuery, &databases)
	for database, subscriptions := range databases {
		locker := pgnode.Session{Config: config.Copy()}
		locker.Config.Database = database
		err = errors.Join(err, locker.Use(ctx, func(uncut context.Context, conn *pgx.Conn) error {
			var origins []string
			err := conn.QueryRow(uncut, originsQuery, subscriptions).Scan(&origins)
			for _, origin := range origins {
				var news string
				var t copiedTable
				failure := pgx.BeginFunc(uncut, conn, func(pgx.Tx) (err error) {
					if err = conn.QueryRow(uncut, copiedQuery, origin).Scan(&t); err == nil {
						news, err = t.mend(ctx, config, conn)
					}
					return err
				})
				if failure == nil && news != "" {
					log.Info(news, "table", t.Table)
				} else if !errors.Is(failure, pgx.ErrNoRows) { // it has finished
					err = errors.Join(err, failure)
				}
			}
			return err
		}))
		locker.Close()
	}
	return err
}

// mend says what it has done, if anything. conn has locked the table's state.
func (t copiedTable) mend(ctx context.Context, config *pgx.ConnConfig, conn *pgx.Conn) (news string, err error) {
	visit, cancel := context.WithTimeout(ctx, mendPatience)
	defer cancel()
	var found, copied, published, partial bool
	err = visitPublisher(visit, config, t.Subscription, func(p *publisher) (err error) {
		if found, err = p.any(visit, findSlot+pgconf.Literal(t.Slot)); found || err != nil {
			return err
		}
		trial := pgconf.Literal(t.Slot + "_trial")
		if _, err = p.any(visit, fmt.Sprintf(copyTrial, pgconf.Literal(t.Source), trial)); err != nil {
			return err
		}
		if copied, err = p.any(visit, fmt.Sprintf(copySlot, trial, pgconf.Literal(t.Whole), pgconf.Literal(t.Slot))); copied || err != nil {
			return err
		}
		publications := fmt.Sprintf(findTable, pgconf.Literal(t.Publications), pgconf.Literal(t.Schema), pgconf.Literal(t.Name))
		if published, err = p.any(visit, publications); err == nil {
			partial, err = p.any(visit, publications+fmt.Sprintf(isPartial, pgconf.Literal(t.Columns)))
		}
		return err
	})
	switch {
	case found || err != nil:
		return "", err
	case copied:
		return "gave a subscription's table the slot that its last worker had dropped", nil
	case partial:
		err = errors.New("not all of its changes and columns are published")
	case published:
		err = t.undoCopy(context.WithoutCancel(ctx), conn)
	default:
		err = errors.New("it is no longer published")
	}
	if err != nil {
		return "", fmt.Errorf("%s has lost its slot, and the agent cannot copy the table again: %w", t.Table, err)
	}
	return "a subscription's table has lost its slot and may have missed changes, so it is copied again", nil
}
