package slots

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/wait"
)

// A backend remembers up to which xid dead catalog rows may go, since PostgreSQL never moves that horizon back. The anchor does.
// So after a promotion, a session that is older than a copy would prune rows that the slot needs, and decoding would pass over changes.
// Nothing makes a backend forget. Such sessions are ended before the promotion, unless the slot has passed all that they can remember.

const (
	// horizonMark holds a horizon from just after the copy was made.
	horizonMark = "holdfast.horizon"
	// exposedMark says that the server was promoted with such a session still there.
	exposedMark = "holdfast.exposed"
	// exitPatience is long, since its end costs a slot.
	exitPatience = 10 * time.Second

	tooManyConnections = "53300"

	// A login that is under way may not be listed yet, and the clock may have been set back.
	// A temporary slot or the anchor stands for a copy that may yet be finished.
	horizonQuery = `select xmax, (select greatest(clock_timestamp(), max(backend_start)) from pg_stat_get_activity(null)),
  (select json_object_agg(slot_name, ` + fullCatalogXmin + `) from pg_replication_slots
    where (failover or slot_name = '` + anchorSlot + `') and invalidation_reason is null)
  from ` + snapshotXmax

	// Only a process with a database reads the catalogs after its login.
	endReadersQuery = `select array_agg(pid), min(backend_start), count(pg_terminate_backend(pid))
  from pg_stat_get_activity(null) where datid is not null and backend_start <= '%s'`
)

// A horizon says that the sessions which had begun by then may take for dead whatever an earlier xid than Xmax has deleted.
type horizon struct {
	Xmax uint64
	At   time.Time
}

// readHorizon also returns the catalog_xmin of each copy.
func readHorizon(ctx context.Context, conn *pgnode.Session) (now horizon, needs map[string]uint64, err error) {
	err = conn.Row(ctx, horizonQuery, &now.Xmax, &now.At, &needs)
	return now, needs, err
}

// markHorizons gives each new copy its mark.
func (k *Keeper) markHorizons(ctx context.Context, conn *pgnode.Session, copies []listedCopy) error {
	copies = slices.DeleteFunc(slices.Clone(copies), func(slot listedCopy) bool { return pgnode.Exists(k.markPath(slot.Name, horizonMark)) })
	if len(copies) == 0 {
		return nil
	}
	now, _, err := readHorizon(ctx, conn)
	if err != nil {
		return err
	}
	mark, _ := json.Marshal(now) // it is plain data
	for _, slot := range copies {
		err = errors.Join(err, k.Tools.WriteQuickly(k.markPath(slot.Name, horizonMark), string(mark)))
	}
	return err
}

// markedHorizon takes a copy whose mark is missing or torn to have been made just now.
func (k *Keeper) markedHorizon(slot string, now horizon) (marked horizon) {
	if mark, err := os.ReadFile(k.markPath(slot, horizonMark)); err != nil || json.Unmarshal(mark, &marked) != nil {
		return now
	}
	return marked
}

// exposedCopies returns when each copy was made whose catalog rows an earlier session could prune.
func (k *Keeper) exposedCopies(ctx context.Context) (map[string]time.Time, error) {
	now, needs, err := readHorizon(ctx, k.host.Ops)
	made := map[string]time.Time{}
	for slot, xmin := range needs {
		// One that this node has had as a primary was there when the server started.
		if then := k.markedHorizon(slot, now); xmin < then.Xmax && !pgnode.Exists(k.markPath(slot, listedMark)) {
			made[slot] = then.At
		}
	}
	return made, err
}

// EndEarlyReaders comes before a promotion. If one will not go, the copies that it could spoil no longer count.
func (k *Keeper) EndEarlyReaders(ctx context.Context) error {
	if k.needless.Load() || k.With("state") == nil || !k.carriesSlots() || k.host.IsClosed() {
		return nil
	}
	made, err := k.exposedCopies(ctx)
	if err != nil || len(made) == 0 {
		return err
	}
	until := slices.MaxFunc(slices.Collect(maps.Values(made)), time.Time.Compare)
	k.Opts.Log.Info("ending the sessions that are older than the copy of a failover slot, since they could prune catalog rows that it needs", "copied", until)
	var oldest *time.Time
	if end := func() { oldest, err = k.endSessions(ctx, until) }; k.Opts.EndOnStandby != nil {
		k.Opts.EndOnStandby(ctx, end)
	} else {
		end()
	}
	if err != nil || oldest == nil {
		return err
	}
	if made, err = k.exposedCopies(ctx); err != nil { // another may have been finished meanwhile
		return err
	}
	maps.DeleteFunc(made, func(_ string, at time.Time) bool { return at.Before(*oldest) })
	lost := slices.Sorted(maps.Keys(made))
	k.Opts.Log.Warn("giving up failover slots, since a session that could prune their catalog rows does not end", "slots", lost, "backend_start", *oldest)
	return k.AddMarks(exposedMark, lost)
}

// endSessions ends those that had begun by then, and returns the start of the oldest that has outlasted exitPatience.
// The agent's own are among them, and log in again.
func (k *Keeper) endSessions(ctx context.Context, until time.Time) (oldest *time.Time, err error) {
	for began := time.Now(); ; {
		var pids []int
		late := time.Since(began) > exitPatience
		err = k.host.Ops.Row(ctx, fmt.Sprintf(endReadersQuery, until.Format(time.RFC3339Nano)), &pids, &oldest, nil)
		// A full server has room again only once one of them has exited.
		if late || len(pids) == 0 && !pgnode.HasCode(err, tooManyConnections) {
			return oldest, err
		}
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGCONT) // it may have ended
		}
		if err := wait.Sleep(ctx, time.Millisecond+time.Since(began)/100); err != nil {
			return nil, err
		}
	}
}
