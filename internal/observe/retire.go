package observe

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
	"holdfast/internal/control"
	"holdfast/internal/wait"
)

// Patroni makes a permanent slot again if it is dropped, and the consumer then goes on with a gap. So an unsafe one is retired:
// taken out of Patroni's configuration, and dropped. For as long as Patroni refuses that, a temporary slot takes its name.

// retirement is guarded by Agent.mu. Only the running reign changes it.
type retirement struct {
	// The slots were judged after that epoch, on that timeline.
	after    uint64
	timeline uint32

	slots   []string // those that are left; the watermark takes them to the next epoch
	refusal error    // Patroni's
}

// blockQuery leaves the session with a temporary slot for each name, and no other. They keep no log.
const blockQuery = `select (select count(pg_drop_replication_slot(slot_name)::text) from pg_replication_slots
    where active_pid = pg_backend_pid() and slot_name::text <> all (coalesce($1::text[], '{}'))),
  (select count(pg_create_physical_replication_slot(name, false, true)) from unnest($1::text[]) name
    where name not in (select slot_name::text from pg_replication_slots where active_pid = pg_backend_pid()))`

// permanentSlots names the logical slots that Patroni makes again if they are missing. It takes any with a plugin for one.
func (c *dynamicConfig) permanentSlots() (names []string) {
	if c == nil {
		return nil
	}
	for name, slot := range c.Slots {
		if fields, _ := slot.(map[string]any); fields["plugin"] != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// retireSlots returns once no consumer can use the unsafe slots, or the reign has ended. The rest is done in group.
func (r *reign) retireSlots(group *sync.WaitGroup) {
	listedAt := map[string]time.Time{}
	for _, slot := range r.retiring.slots {
		listedAt[slot] = time.Now()
	}
	exposed, unusable := context.WithCancel(r.ctx)
	group.Go(func() {
		defer unusable()
		for logged := ""; len(listedAt) > 0 && r.ctx.Err() == nil; {
			if err := r.retire(listedAt, unusable); err != nil && r.ctx.Err() == nil {
				if err.Error() != logged {
					r.log.Warn("cannot retire a logical slot", "error", err)
				}
				logged = err.Error()
				wait.Sleep(r.ctx, retryInterval)
			}
		}
	})
	<-exposed.Done()
}

// retire empties listedAt, which has when Patroni last listed each slot.
func (r *reign) retire(listedAt map[string]time.Time, unusable func()) error {
	conn, err := pgx.ConnectConfig(r.ctx, r.Agent.server.admin())
	if err != nil {
		return err
	}
	defer conn.Close(r.ctx)
	for len(listedAt) > 0 {
		left, config := r.retiring.slots, r.dynamic.Load()
		listed := slices.DeleteFunc(config.permanentSlots(), func(slot string) bool { return !slices.Contains(left, slot) })
		refusal := r.unlist(config, listed)
		for _, slot := range listed {
			listedAt[slot] = time.Now()
		}
		blocked, pause := listed, patroniInterval
		if refusal == nil {
			blocked, pause = nil, retryInterval
		}
		if err := logicalslot.Drop(r.ctx, conn, r.log, left); err != nil {
			return err
		}
		// With no slot free this fails, as Patroni's try does. The application must not wait for that.
		_, err := conn.Exec(r.ctx, blockQuery, blocked)
		if unusable(); err != nil {
			return err
		}
		// A loop of Patroni's that began before the change may yet make the slot.
		left = slices.DeleteFunc(slices.Clone(left), func(slot string) bool {
			gone := !slices.Contains(listed, slot) && time.Since(listedAt[slot]) > patroniInterval
			if gone {
				delete(listedAt, slot)
			}
			return gone
		})
		r.update(func() {
			r.retiring.slots, r.retiring.refusal = left, refusal
			if w, names := &r.watermark, strings.Join(left, " "); w.Retiring != names {
				w.Serial, w.Retiring = w.Serial+1, names
			}
		})
		if err := wait.Sleep(r.ctx, pause); err != nil {
			return err
		}
		r.askPatroni(r.ctx)
	}
	return nil
}

// unlist takes slots out of Patroni's configuration. Patroni then drops the standbys' copies.
func (r *reign) unlist(config *dynamicConfig, slots []string) error {
	if len(slots) == 0 {
		return nil
	}
	removed, before := map[string]any{}, map[string]any{}
	for _, slot := range slots {
		removed[slot], before[slot] = nil, config.Slots[slot]
	}
	err := r.callPatroni(r.ctx, http.MethodPatch, map[string]any{"slots": removed}, new(json.RawMessage))
	if err == nil {
		r.log.Warn("took logical slots out of Patroni's configuration, since their consumers could miss commits; list them again for a new copy of the data", "slots", before)
	}
	return err
}

// slotFindings needs a.mu.
func (a *Agent) slotFindings() (findings []control.Finding) {
	for _, slot := range a.dynamic.Load().permanentSlots() {
		finding := control.Finding{Text: "Patroni's permanent logical slot " + slot + " survives a switchover, but not a failover"}
		if refusal := a.retiring.refusal; refusal != nil && slices.Contains(a.retiring.slots, slot) {
			finding = control.Finding{Severe: true, Text: "the logical slot " + slot + " is blocked, since its consumer could miss commits after a failover; " +
				"take it out of Patroni's slots, which the agent could not (" + refusal.Error() + "), and start the consumer from a new copy"}
		}
		findings = append(findings, finding)
	}
	return findings
}
