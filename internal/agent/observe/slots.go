package observe

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
	"holdfast/internal/shared/cluster"
)

// A server that has taken over keeps a logical slot only if its consumer cannot have read log that is lost: see package logicalslot.
//
//	                    From before the promotion         Made since
//	Patroni's permanent Kept after a clean shutdown       Retired: Patroni makes a missing one, and tells nobody
//	Any other           Dropped                           Kept
//
// One of unknown age fares as in the worse column. So does a copy that is not proved whole.

// judgeSlots comes before the first barrier, which may wait for seconds while consumers reconnect.
// It drops the unsafe slots, but for the permanent ones, which it leaves in Agent.retiring.
func (r *reign) judgeSlots(known reply) error {
	last := known.Record
	if r.retiring.after == last.Epoch && r.retiring.timeline == r.server.Timeline {
		return nil
	}
	unsafe := strings.Fields(known.Watermark.Retiring)
	forks := slices.DeleteFunc(slices.Clone(r.history), func(f cluster.Fork) bool { return f.Epoch <= uint64(last.Timeline) })
	// A history does not say who was promoted in between.
	if last.Epoch > 0 && (last.Primary != r.self.Name || len(forks) > 1) {
		permanent, err := r.dropInheritedSlots(len(forks) == 1)
		if err != nil {
			return err
		}
		unsafe = append(unsafe, permanent...)
	}
	slices.Sort(unsafe)
	r.update(func() {
		r.retiring = retirement{after: last.Epoch, timeline: r.server.Timeline, slots: slices.Compact(unsafe)}
	})
	return nil
}

// dropInheritedSlots returns the unsafe permanent slots. direct says that this server is the next after the last that served.
func (r *reign) dropInheritedSlots(direct bool) ([]string, error) {
	conn, err := pgx.ConnectConfig(r.ctx, r.Agent.server.admin())
	if err != nil {
		return nil, err
	}
	defer conn.Close(r.ctx)
	fork := r.history[len(r.history)-1]
	ages, err := logicalslot.AgesAt(r.ctx, conn, r.log, fork)
	if err != nil {
		return nil, err
	}
	if len(ages) > 0 { // a permanent one must not pass for another
		r.askPatroni(r.ctx)
	}
	permanent := r.dynamic.Load().permanentSlots()
	var stale, carried []string
	for slot, age := range ages {
		if isPermanent := slices.Contains(permanent, slot); isPermanent && age == logicalslot.Older {
			carried = append(carried, slot)
		} else if !isPermanent && age != logicalslot.Younger {
			stale = append(stale, slot)
		}
	}
	if err := logicalslot.Drop(r.ctx, conn, r.log, stale); err != nil || carried == nil || !direct {
		return permanent, err
	}
	clean, err := r.db.ShutDownAt(r.ctx, fork.Start)
	if err != nil {
		r.log.Warn("cannot tell whether the last primary shut down cleanly", "error", err)
	}
	if !clean {
		return permanent, r.ctx.Err()
	}
	carried = slices.DeleteFunc(carried, func(slot string) bool {
		whole, err := r.db.SlotIsWhole(r.ctx, slot)
		if !whole {
			r.log.Warn("Patroni's copy of a logical slot may pass over changes, since it has no snapshot where it begins", "slot", slot, "error", err)
		}
		return !whole
	})
	// The last primary may have started again with no standby. It served nobody then, but it logged
	// a few records, and told its consumers how far. This epoch begins a whole segment further on.
	_, err = conn.Exec(r.ctx, "select pg_switch_wal(); select pg_logical_emit_message(false, 'holdfast', ''); select pg_switch_wal()")
	return slices.DeleteFunc(permanent, func(slot string) bool { return slices.Contains(carried, slot) }), err
}
