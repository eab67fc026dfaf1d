// Package slots looks after a server's replication slots: those of its standbys, and the logical ones that follow a failover.
package slots

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/logicalslot"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// A logical slot with the option failover follows the primary. That takes three things:
//
//   - The primary holds its consumer back until a quorum has the log: see consumers.go.
//   - It lists the slots that it holds back, as rows of pg_replication_origin, which are in the log. This file does that.
//   - Each standby keeps a copy of the listed slots: see copies.go.
//
// A new primary keeps a copy only if it is whole (starts.go), and the last epoch that opened has listed the slot.
// journal/change-streams.md has the reasons.

const (
	// SettingsFile is the settings file for all of that.
	SettingsFile = "slots.conf"
	// idleSlotInterval is how often a server that has no failover slot is looked at.
	idleSlotInterval = 500 * time.Millisecond

	// A slot's confirmed position when it was first listed tells it from an earlier one of that name: see listedMark.
	listed = `(select roname, m[1]::int8 as epoch, m[2] as name, m[3]::pg_lsn as since
  from pg_replication_origin, regexp_match(roname, '^holdfast slot (\d{1,18}) (\w+) ([0-9A-F]{1,8}/[0-9A-F]{1,8})$') m where m is not null) listed`
	// A slot that has come through a failover also has its confirmed position at the start of the epoch: see levelMark.
	resumed = `(select roname as resumption, m[1]::int8 as resumed_in, m[2] as resumed_name, m[3]::pg_lsn as resumed_at
  from pg_replication_origin, regexp_match(roname, '^holdfast resumed (\d{1,18}) (\w+) ([0-9A-F]{1,8}/[0-9A-F]{1,8})$') m where m is not null) resumed`
	failoverSlots = `(select * from pg_replication_slots
  where failover and not temporary and invalidation_reason is null and confirmed_flush_lsn is not null) slots`

	relistQuery = `with slots as materialized (select slot_name::text, confirmed_flush_lsn, slot_name::text = any (string_to_array(%[2]s, ' ')) as known from ` + failoverSlots + ` where %[3]t),
wanted as materialized (
  select concat_ws(' ', 'holdfast slot %[1]d', slot_name, coalesce((select max(since) from ` + listed + ` where name = slot_name and known), confirmed_flush_lsn)) as entry from slots
  union select resumption from ` + resumed + ` join slots on slot_name = resumed_name and resumed_in = %[1]d
  union select concat_ws(' ', 'holdfast resumed %[1]d', slot_name, confirmed_flush_lsn) from ` + listed + ` join slots on slot_name = name and epoch < %[1]d)
select array(select slot_name from slots),
       (select count(pg_replication_origin_drop(roname)::text) from (select roname from ` + listed + ` union all select resumption from ` + resumed + `) present
         where roname not in (select entry from wanted)),
       (select count(pg_replication_origin_create(entry)) from wanted where entry not in (select roname from pg_replication_origin))`

	// From PostgreSQL 19 on, the last slot's drop ends decoding. A standby's copy is then invalid, and cannot be dropped until there is another slot.
	decodesNow = `current_setting('effective_wal_level', true) is distinct from 'replica'`

	StateQuery = `select ` + logicalslot.Possible + `, pg_is_in_recovery(),
  exists (select from pg_replication_slots where failover or synced and pg_is_in_recovery()) and ` + decodesNow + `
  or exists (select from pg_replication_origin where starts_with(roname, 'holdfast slot '))`
)

// Host is what the engine lends to a Keeper.
type Host struct {
	Ops, Status *pgnode.Session             // each is used only in its owner's calls
	IsClosed    func() bool                 // the standby takes no connections yet; it belongs to the ops
	Barrier     func(context.Context) error // returns once the quorum has the log so far
}

// New starts nothing.
func New(node *pgnode.Node, host Host) *Keeper {
	return &Keeper{Node: node, wal: wal.Dir{Node: node}, host: host}
}

// Keeper is the state of the work on slots.
type Keeper struct {
	*pgnode.Node
	wal  wal.Dir
	host Host

	standbys standbySlots

	instance  string // whose slots are being watched; it belongs to Status, as does stop
	stop      context.CancelFunc
	Promoting atomic.Bool // the copies are yet to be marked
	admitting atomic.Bool // see admitConsumers
	bounding  atomic.Bool // see Bound
	needless  atomic.Bool // the instance decodes nothing
	hadGate   atomic.Bool // when Status first saw the instance
	copies    atomic.Pointer[copyState]
	syncing   atomic.Pointer[context.CancelFunc] // see InterruptSync

	// mu is held to change the listing or SettingsFile, and throughout a change of the quorum.
	mu sync.Mutex
}

// lock can be given up, since the holder may be waiting for a frozen server.
func (k *Keeper) lock(ctx context.Context) (err error) {
	for err == nil && !k.mu.TryLock() {
		err = wait.Sleep(ctx, time.Millisecond)
	}
	return err
}

// carriesSlots is false of a server that an earlier release has started, whose gate holds no consumer.
func (k *Keeper) carriesSlots() bool {
	settings, _ := os.ReadFile(k.ServerPath("postgresql.conf")) // it has been written at the start
	return k.Tools.HasFailoverSlots() && bytes.Contains(settings, []byte(SettingsFile))
}

// TendFailover is Status's part.
func (k *Keeper) TendFailover(status *cluster.Status, instance string, standby bool) {
	if k.instance != instance {
		k.Close()
		var ctx context.Context
		ctx, k.stop = context.WithCancel(context.Background())
		k.instance = instance
		k.copies.Store(nil)
		k.needless.Store(false)
		k.hadGate.Store(loggate.Above(k.Process.PID()) != 0)
		go k.watchFailoverSlots(ctx, instance)
	}
	if standby && !k.Opts.ForReports {
		k.copies.Load().report(status)
	}
}

func (k *Keeper) Close() {
	if k.instance = ""; k.stop != nil {
		k.stop()
	}
}

// watchFailoverSlots ends with the instance, or at once if that can have none.
func (k *Keeper) watchFailoverSlots(ctx context.Context, instance string) {
	if !k.carriesSlots() {
		return
	}
	conn := k.ListingSession()
	defer conn.Close()
	var chooser standbyChooser
	copier := slotCopier{Keeper: k}
	for logged := ""; instance == k.Instance(); {
		var decodes, standby, some bool
		pause, err := pgnode.CheckInterval, conn.Row(ctx, StateQuery, &decodes, &standby, &some)
		switch {
		case err != nil:
			err = nil // Status reports a server that does not answer
		case !decodes:
			k.needless.Store(true)
			return
		case !some:
			k.copies.Store(nil)
			pause, err = idleSlotInterval, k.stopHoldingConsumers(ctx, conn, standby)
		case standby:
			err = errors.Join(k.turnConsumersAway(ctx, conn), copier.step(ctx, conn))
		default:
			err = errors.Join(k.chooseStandbys(ctx, conn, &chooser), k.Relist(ctx, conn))
			k.admitConsumers(ctx)
		}
		if err != nil && ctx.Err() == nil && err.Error() != logged {
			logged = err.Error()
			k.Opts.Log.Warn("cannot look after the failover slots", "error", err)
		}
		if wait.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// ListingSession does not wait for the standbys. Whatever rests on the listing has a barrier of its own.
func (k *Keeper) ListingSession() *pgnode.Session {
	conn := pgnode.LocalSession(k.Admin())
	conn.Rescue = k.Rescue
	return conn
}

// ListSlots is that of engine.SlotCarrier.
func (k *Keeper) ListSlots(ctx context.Context) (cluster.Slots, error) {
	if k.With("state") == nil && !pgnode.Exists(k.DataPath(loggate.Consumers)) || !k.carriesSlots() {
		return cluster.Slots{}, nil
	}
	conn := k.ListingSession()
	defer conn.Close()
	if err := k.Relist(ctx, conn); err != nil {
		return cluster.Slots{}, err
	}
	state, err := k.readCopies(ctx, conn)
	return state.slots(), err
}

// Relist brings a primary's listing up to date. It leaves the last epoch's for DropStaleSlots to go by.
func (k *Keeper) Relist(ctx context.Context, conn *pgnode.Session) error {
	if err := k.lock(ctx); err != nil {
		return err
	}
	defer k.mu.Unlock()
	epoch, _ := k.Epochs()
	if epoch == 0 || k.Promoting.Load() || k.With(StaleMark) != nil {
		return nil
	}
	var names []string
	if err := conn.Row(ctx, "select array(select slot_name::text from "+failoverSlots+")", &names); err != nil {
		return err
	}
	known := k.With(listedMark)
	isKnown := func(slot string) bool { return slices.Contains(known, slot) }
	gated, err := k.holdsConsumers()
	if err != nil {
		return err
	}
	some := len(names) > 0 && gated
	if some {
		if err := cmp.Or(k.holdConsumers(), k.AddMarks(levelMark(epoch), names), k.AddMarks(seenMark, slices.DeleteFunc(names, isKnown))); err != nil {
			return err
		}
	}
	if err := conn.Row(ctx, fmt.Sprintf(relistQuery, epoch, pgconf.Literal(strings.Join(known, " ")), some), &names, nil, nil); err != nil {
		return err
	}
	return k.changeMarks(seenMark, listedMark, slices.DeleteFunc(names, isKnown))
}

var errDying = errors.New("the server is ending with its gate")

// holdsConsumers is false only of a server that goes on without a working gate. One whose gate has been killed is an orphan
// until it has died too. It lets no consumer begin, so its listing stays true.
func (k *Keeper) holdsConsumers() (bool, error) {
	if k.Ungated() == "" {
		return true, nil
	} else if k.hadGate.Load() && loggate.Above(k.Process.PID()) == 0 {
		return false, errDying
	}
	return false, nil
}

// inheritedSlots names the slots of a new primary whose consumers have read nothing beyond its fork.
// An epoch lists them before it opens. A winner that died before that has let no consumer begin. A founding has no quorum to prove anything.
func (k *Keeper) inheritedSlots(ctx context.Context, conn *pgnode.Session) (names []string, err error) {
	if !k.carriesSlots() {
		return nil, nil
	}
	epoch, _ := k.Epochs()
	history, err := k.wal.ReadHistory(epoch)
	if err != nil || len(history) < 2 {
		return nil, err
	}
	state, err := k.readCopies(ctx, conn)
	if err != nil {
		return nil, err
	}
	for _, slot := range state.has {
		if last := history[len(history)-2].Epoch; slot.Epoch < last || cluster.Founds(last, epoch) {
			if record, err := k.Opts.Record(ctx); err != nil {
				return nil, err
			} else if slot.Epoch < record.Epoch || record.Epoch == 0 || record.TakingOver() {
				continue
			}
		}
		names = append(names, slot.Name)
	}
	return names, nil
}

// FirstSettings lets no consumer read anything after a promotion, until chooseStandbys has run.
func (k *Keeper) FirstSettings() string {
	if !k.Tools.HasFailoverSlots() {
		return ""
	}
	return pgconf.Format(map[string]string{pgconf.AwaitedSlots: noStandby, "sync_replication_slots": "off"})
}

// setSlotSetting removes it if value is nil. The caller holds the keeper's lock.
func (k *Keeper) setSlotSetting(name string, value *string) error {
	text, err := os.ReadFile(k.ServerPath(SettingsFile))
	if err != nil {
		return err
	}
	settings := pgconf.Parse(text)
	before := settings[name]
	if delete(settings, name); value != nil {
		settings[name] = pgconf.Quote(*value)
	}
	if settings[name] == before {
		return nil
	}
	return errors.Join(k.Tools.WriteQuickly(k.ServerPath(SettingsFile), string(settings.Text())), k.Reload())
}
