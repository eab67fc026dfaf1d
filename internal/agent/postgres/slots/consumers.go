package slots

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// A failover slot's sender waits for every standby in synchronized_standby_slots. Any voters, as many as a commit needs, make a majority
// with the primary. So the agent names just that many, and swaps one that falls behind for another.

const (
	// noStandby is no slot's name, so the senders wait.
	noStandby = "holdfast_awaits_a_quorum"
	// swapAfter is how far behind the quorum a standby may be. It is up to twice that before it is swapped.
	swapAfter = 250 * time.Millisecond

	// Only a standby that has been told of this epoch has a priority. Another may claim to have log that is of an older one.
	votersQuery = `select coalesce(substring(current_setting('synchronous_standby_names') from '^ANY (\d+)')::int, 0),
  string_to_array(current_setting('` + pgconf.AwaitedSlots + `'), ','),
  (select json_object_agg(slot_name, (flush_lsn - '0/0')::int8) from pg_stat_get_wal_senders() join pg_replication_slots on active_pid = pid
    where starts_with(slot_name, '` + slotPrefix + `') and state = 'streaming' and sync_priority > 0 and restart_lsn <= pg_current_wal_flush_lsn() and flush_lsn is not null)`
)

// standbyChooser remembers where the quorum has been.
type standbyChooser struct {
	due, next cluster.LSN // a standby that lacks the first is behind
	at        time.Time   // when the quorum had next
}

// choose returns the slots to wait for. It keeps the present ones unless there is reason to change, since that takes a reload.
func (c *standbyChooser) choose(now time.Time, need int, present []string, flushed map[string]cluster.LSN) []string {
	if need == 0 {
		return nil
	} else if len(flushed) < need { // whoever takes an absent standby's slot next may be of another epoch
		return []string{noStandby}
	}
	best := slices.SortedFunc(maps.Keys(flushed), func(a, b string) int { return cmp.Or(cmp.Compare(flushed[b], flushed[a]), cmp.Compare(a, b)) })[:need]
	if now.Sub(c.at) >= swapAfter {
		c.due, c.next, c.at = c.next, flushed[best[need-1]], now
	}
	if len(present) == need && !slices.ContainsFunc(present, func(slot string) bool { return flushed[slot] < max(c.due, 1) }) {
		return present
	}
	return best
}

func (k *Keeper) chooseStandbys(ctx context.Context, conn *pgnode.Session, c *standbyChooser) error {
	if err := k.lock(ctx); err != nil {
		return err
	}
	defer k.mu.Unlock()
	var need int
	var present []string
	var flushed map[string]cluster.LSN
	if err := conn.Row(ctx, votersQuery, &need, &present, &flushed); err != nil {
		return err
	}
	if chosen := c.choose(time.Now(), need, present, flushed); !slices.Equal(chosen, present) {
		return k.setSlotSetting(pgconf.AwaitedSlots, new(strings.Join(chosen, ",")))
	}
	return nil
}

// WithoutChosenStandbys is for a change of the quorum, after which they may no longer be enough.
func (k *Keeper) WithoutChosenStandbys(ctx context.Context, change func() error) error {
	if err := k.lock(ctx); err != nil {
		return err
	}
	defer k.mu.Unlock()
	if k.carriesSlots() {
		if err := k.setSlotSetting(pgconf.AwaitedSlots, new(noStandby)); err != nil {
			return err
		}
	}
	return change()
}

// holdConsumers has the gate do so from now on, and after any restart.
func (k *Keeper) holdConsumers() error {
	dir := k.DataPath(loggate.Consumers)
	if pgnode.Exists(dir) {
		return nil
	}
	draft := dir + ".new"
	return cmp.Or(os.MkdirAll(draft, 0o700), k.Tools.Own(draft), os.Rename(draft, dir), pgnode.SyncDir(k.Opts.DataDir))
}

// stopHoldingConsumers is for a server that has no failover slot and lists none. The quorum must know that first.
func (k *Keeper) stopHoldingConsumers(ctx context.Context, conn *pgnode.Session, standby bool) error {
	dir := k.DataPath(loggate.Consumers)
	if !pgnode.Exists(dir) {
		return nil
	}
	if !standby {
		if err := k.host.Barrier(ctx); err != nil {
			return err
		}
	}
	if err := k.lock(ctx); err != nil {
		return err
	}
	defer k.mu.Unlock()
	var some bool
	if err := conn.Row(ctx, StateQuery, nil, nil, &some); some || err != nil {
		return err
	}
	if err := os.RemoveAll(dir); !errors.Is(err, syscall.ENOTEMPTY) { // another has just come, and goes next time
		return err
	}
	return nil
}

func (k *Keeper) heldConsumers() []fs.DirEntry {
	held, _ := os.ReadDir(k.DataPath(loggate.Consumers)) // there need be no such directory
	return held
}

// admitConsumers lets those go on that a primary's gate holds, once the quorum has the listing and all log that they can know of.
// It does not wait for that.
func (k *Keeper) admitConsumers(ctx context.Context) {
	if k.admitting.Load() { // a file that is listed meanwhile may go, and come again for the process's next command
		return
	}
	held := k.heldConsumers()
	if len(held) == 0 || k.Promoting.Load() || !k.admitting.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer k.admitting.Store(false)
		err := k.host.Barrier(ctx)
		for _, consumer := range held {
			if err == nil {
				err = pgnode.RemoveIfExists(k.DataPath(loggate.Consumers, consumer.Name()))
			}
		}
		if err != nil && ctx.Err() == nil {
			k.Opts.Log.Warn("a logical slot's consumer has to wait", "error", err)
			time.Sleep(pgnode.RetryPause)
		}
	}()
}

// turnConsumersAway is for a former primary. As a standby it would send them the end of its log, which the quorum may lack.
func (k *Keeper) turnConsumersAway(ctx context.Context, conn *pgnode.Session) error {
	for _, consumer := range k.heldConsumers() {
		pid, slot, _ := strings.Cut(consumer.Name(), ".")
		var standby bool
		if err := conn.Row(ctx, `select pg_is_in_recovery(), count(pg_terminate_backend(pid)) from pg_stat_get_wal_senders(), pg_replication_slots
			where failover and pid::text = `+pgconf.Literal(pid)+` and slot_name = `+pgconf.Literal(slot), &standby, nil); err != nil || !standby {
			return err
		}
		if err := pgnode.RemoveIfExists(k.DataPath(loggate.Consumers, consumer.Name())); err != nil {
			return err
		}
	}
	return nil
}
