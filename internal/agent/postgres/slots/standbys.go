package slots

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// PostgreSQL's quorum counts senders, not standbys. A receiver whose connection is
// reset makes a new one at once, and if the primary has not heard of the reset, the
// old sender and the new one would confirm a commit twice. So each standby streams
// through a replication slot, which takes one sender at a time.
//
// Every server has a slot for every other member, so that a promotion need make
// none. One that keeps anything for a standby that is away or far behind is replaced
// by a new one, which keeps nothing until it is used. But the slots of the standbys that
// are furthest ahead stay, as many as a commit needs, since nobody else has that log.

const (
	slotPrefix = loggate.SlotPrefix
)

// Name allows for a slot's name being shorter than a node's, and having no hyphen.
func Name(node string) string {
	return fmt.Sprintf("%s%.36s_%08x", slotPrefix, strings.ReplaceAll(node, "-", "_"), crc32.ChecksumIEEE([]byte(node)))
}

// slotsQuery lists the slots: all, those with no sender, and of those that the quorum can do without, the ones that
// have had a sender and the ones whose sender is further behind the quorum than the server could have kept its log without them.
const slotsQuery = `
with slots as (
  select *, wal_status <> 'lost' and strpos(quorum, '"' || member || '@') > 0 as votes, substring(quorum from '^ANY (\d+)')::int as need
    from pg_replication_slots left join (select * from unnest(array[%s]::text[], array[%s]::text[])) named(member, slot) on slot = slot_name,
         current_setting('synchronous_standby_names') quorum
   where starts_with(slot_name, '` + slotPrefix + `')
), needed as (
  select slot_name, restart_lsn from slots where votes order by restart_lsn desc, active desc limit coalesce((select max(need) from slots), 0)
)
select array_agg(slot_name::text),
       array_agg(slot_name::text) filter (where not active),
       array_agg(slot_name::text) filter (where spare and not active and num_nonnulls(wal_status, xmin, catalog_xmin) > 0),
       array_agg(slot_name::text) filter (where spare and active and
         coalesce((select min(restart_lsn) from needed), case when pg_is_in_recovery() then pg_last_wal_replay_lsn() else pg_current_wal_lsn() end) - restart_lsn
           > pg_size_bytes(current_setting('wal_keep_size')) + pg_size_bytes(current_setting('max_wal_size')))
  from (select *, slot_name not in (select slot_name from needed) as spare from slots) judged`

// standbySlots is the state of the work on those.
type standbySlots struct {
	checkedAt  time.Time
	checkedFor []string // the server's instance, and the members
	changing   atomic.Bool
	due        bool // the slots have yet to be listed
}

// TendStandbys makes its changes beside Status, since they wait for the disk.
func (k *Keeper) TendStandbys(ctx context.Context, instance string, due bool) {
	own, members := &k.standbys, k.Opts.Members()
	subject := append([]string{instance}, members...)
	if own.due = own.due || due; len(members) == 0 || own.changing.Load() || time.Since(own.checkedAt) < pgnode.CheckInterval && slices.Equal(subject, own.checkedFor) {
		return
	}
	own.checkedAt = time.Now()
	if k.endNamesakes(ctx, members); !own.due && slices.Equal(subject, own.checkedFor) {
		return
	}
	own.due, own.checkedFor = false, subject
	var all, idle, used, behind, wanted, names, slots []string
	for _, member := range members {
		if member != k.Opts.Name {
			wanted, names, slots = append(wanted, Name(member)), append(names, pgconf.Literal(member)), append(slots, pgconf.Literal(Name(member)))
		}
	}
	if err := k.host.Status.Row(ctx, fmt.Sprintf(slotsQuery, strings.Join(names, ","), strings.Join(slots, ",")), &all, &idle, &used, &behind); err != nil {
		k.Opts.Log.Debug("cannot list the replication slots", "error", err)
		return
	}
	drop := slices.DeleteFunc(idle, func(slot string) bool { return slices.Contains(wanted, slot) && !slices.Contains(used, slot) })
	create := slices.DeleteFunc(wanted, func(slot string) bool {
		return slices.Contains(all, slot) && !slices.Contains(drop, slot) && !slices.Contains(behind, slot)
	})
	if len(drop)+len(behind)+len(create) == 0 {
		return
	}
	own.changing.Store(true)
	go func() {
		defer own.changing.Store(false)
		if err := k.changeSlots(drop, behind, create); err != nil && instance == k.Instance() {
			k.Opts.Log.Warn("cannot renew the standbys' replication slots", "error", err)
			time.Sleep(pgnode.RetryPause)
		}
	}()
}

// changeSlots ends with the server at the latest. It goes on after a failure, so that one slot does not hold up the rest.
func (k *Keeper) changeSlots(drop, behind, create []string) (err error) {
	ctx, conn := context.Background(), pgnode.Session{Config: k.Login}
	defer conn.Close()
	for _, slot := range drop {
		err = errors.Join(err, conn.Exec(ctx, "select pg_drop_replication_slot(slot_name) from pg_replication_slots where not active and slot_name = "+pgconf.Literal(slot)))
	}
	for _, slot := range behind {
		k.Opts.Log.Warn("a standby is too far behind for its log to be kept", "slot", slot)
		attempt, cancel := context.WithTimeout(ctx, pgnode.Patience)
		err = errors.Join(err, conn.Await(attempt, `select count(case when active then pg_terminate_backend(active_pid)::text
			else pg_drop_replication_slot(slot_name)::text end) = 0 from pg_replication_slots where slot_name = `+pgconf.Literal(slot)))
		cancel()
	}
	makeSlots := func(late bool) {
		for _, slot := range create {
			if slices.Contains(behind, slot) == late {
				err = errors.Join(err, conn.Exec(ctx, "select pg_create_physical_replication_slot("+pgconf.Literal(slot)+
					") where not exists (select from pg_replication_slots where slot_name = "+pgconf.Literal(slot)+")"))
			}
		}
	}
	makeSlots(false)
	if len(behind) > 0 {
		// The log must go first, or the standby would come back and hold it again.
		err = errors.Join(err, conn.Exec(ctx, "checkpoint"))
		makeSlots(true)
	}
	return err
}

// MakeRoom adds a slot for every sender to the number that the user has asked
// for, wherever that was. Only the command line would outrank ALTER SYSTEM.
func (k *Keeper) MakeRoom(ctx context.Context, args []string) ([]string, error) {
	room := 0
	for _, name := range []string{"max_replication_slots", "max_wal_senders"} {
		value, known, err := k.SettingAtStart(ctx, name, args)
		if !known {
			return args, err
		}
		n, err := strconv.Atoi(value)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		room += n
	}
	return append(args, "-c", "max_replication_slots="+strconv.Itoa(room)), nil
}

// Remove is for a server that has stopped. Whatever starts it next may have no room for them, or never drop them.
func (k *Keeper) Remove() (err error) {
	slots, _ := filepath.Glob(k.DataPath("pg_replslot", slotPrefix+"*")) // fails only on a bad pattern
	for _, path := range slots {
		// The server deletes a half-removed slot under this name, and would not start with one under its own.
		doomed := strings.TrimSuffix(path, ".tmp") + ".tmp"
		if path != doomed {
			err = errors.Join(err, os.RemoveAll(doomed), os.Rename(path, doomed), pgnode.SyncDir(filepath.Dir(path)))
		}
		err = errors.Join(err, os.RemoveAll(doomed))
	}
	return err
}
