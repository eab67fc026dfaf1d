package observe

import (
	"context"
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Patroni makes a permanent slot again if it is dropped, and the consumer then goes on with a gap. So an unsafe one is retired:
// taken out of Patroni's configuration, and dropped. For as long as Patroni refuses that, a file takes its name.

// retirement is guarded by Agent.mu. Only the running reign changes it.
type retirement struct {
	// The slots were judged after that epoch, on that timeline.
	after    uint64
	timeline uint32

	slots   []string // those that are left; the watermark takes them to the next epoch
	refusal error    // Patroni's
}

// A server makes a slot in a directory with this suffix, and cannot if a file has that name. It passes over such a file when it starts.
const blockedQuery = `select array(select left(name, -4) from pg_ls_dir('pg_replslot') name
  where name ~ '^\w+\.tmp$' and not (pg_stat_file('pg_replslot/' || name, true)).isdir),
  array(select slot_name::text from pg_replication_slots)`

const blockTries = 10

var slotName = regexp.MustCompile(`^[a-z0-9_]+$`)

// blockSlots keeps anybody from making a slot with just those names. That outlasts the agent and the server.
// It leaves out those that exist, which could not be dropped otherwise, and reports whether all was as wanted before.
func blockSlots(ctx context.Context, conn *pgx.Conn, names []string) (settled bool, err error) {
	var blocked, existing []string
	if err := conn.QueryRow(ctx, blockedQuery).Scan(&blocked, &existing); err != nil {
		return false, err
	}
	settled = true
	for _, name := range slices.Concat(names, blocked) {
		wanted, program := slices.Contains(names, name), "rm -f "
		if wanted && slices.Contains(existing, name) {
			wanted, settled = false, false
		}
		if wanted == slices.Contains(blocked, name) || !slotName.MatchString(name) {
			continue
		} else if wanted {
			program = "dd if=/dev/null conv=fsync status=none of="
		}
		if _, err := conn.Exec(ctx, "copy (select where false) to program '"+program+"pg_replslot/"+name+".tmp'"); err != nil {
			return false, err
		}
		settled = false
	}
	return settled, nil
}

// unblockStandby lets Patroni copy slots to a server that was blocking them as the primary.
func (a *Agent) unblockStandby(ctx context.Context) {
	for done := false; ctx.Err() == nil; wait.Sleep(ctx, patroniInterval) {
		if seen := a.server.latest.Load(); !seen.Up || seen.Primary {
			done = false
		} else if !done {
			if conn, err := pgx.ConnectConfig(ctx, a.server.admin()); err == nil {
				done, _ = blockSlots(ctx, conn, nil) // it is tried again
				conn.Close(ctx)
			}
		}
	}
}

// permanentSlots names the logical slots that Patroni makes again if they are missing. It takes any with a plugin for one.
func (c *dynamicConfig) permanentSlots() (names []string) {
	if c == nil {
		return nil
	}
	for _, list := range c.slotLists() {
		for name, slot := range list {
			if fields, _ := slot.(map[string]any); fields["plugin"] != nil {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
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
		// The application must not wait for a block that fails.
		// Patroni may make a slot between its drop and its block.
		var err error
		for try, settled := 0, false; !settled && try < blockTries; try++ {
			settled, err = blockSlots(r.ctx, conn, blocked)
			if err := logicalslot.Drop(r.ctx, conn, r.log, left); err != nil {
				return err
			}
		}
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

// removal returns the patch that takes those slots out under every key, and what it takes.
func (c *dynamicConfig) removal(slots []string) (patch map[string]map[string]any, before map[string]any) {
	patch, before = map[string]map[string]any{}, map[string]any{}
	for key, list := range c.slotLists() {
		removed := map[string]any{}
		for _, slot := range slots {
			if definition, listed := list[slot]; listed {
				removed[slot], before[key+"."+slot] = nil, definition
				patch[key] = removed
			}
		}
	}
	return patch, before
}

// unlist takes slots out of Patroni's configuration. Patroni then drops the standbys' copies.
func (r *reign) unlist(config *dynamicConfig, slots []string) error {
	if len(slots) == 0 {
		return nil
	}
	removal, before := config.removal(slots)
	err := r.callPatroni(r.ctx, http.MethodPatch, removal, new(json.RawMessage))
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
