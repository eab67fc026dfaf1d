package major

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// firstKeepingStreams is the first release from which pg_upgrade keeps logical slots, and the state of subscriptions.
const firstKeepingStreams = 17

// loss is something that the new cluster would lack or get wrong. The upgrade goes on only if the operator has accepted it by name.
type loss struct{ name, text string }

func (u *Upgrade) accept(losses []loss) (err error) {
	for _, l := range losses {
		if slices.Contains(u.accepted, l.name) {
			u.say("%s", l.text)
		} else {
			err = errors.Join(err, fmt.Errorf("%s\nTo go on all the same, say --accept %q", l.text, l.name))
		}
	}
	return err
}

// checkLosses asks the old primary, or its copy.
func (u *Upgrade) checkLosses(ctx context.Context, login *pgx.ConnConfig) error {
	var physical, logical, subscriptions []string
	const slots = `array(select slot_name::text from pg_replication_slots where not temporary and not starts_with(slot_name, 'holdfast_') and slot_type = `
	if err := pgnode.Once(ctx, login, `select `+slots+`'physical'), `+slots+`'logical'), array(select subname::text from pg_subscription)`, &physical, &logical, &subscriptions); err != nil {
		return err
	}
	var losses []loss
	add := func(names []string, format string) {
		for _, name := range names {
			losses = append(losses, loss{name, fmt.Sprintf(format, name)})
		}
	}
	add(physical, "pg_upgrade keeps no physical slot, so %q must be made again")
	if u.old.Version < firstKeepingStreams {
		add(logical, "pg_upgrade keeps no logical slot from before PostgreSQL 17, so %q must be made again, and its consumer misses what it has not read")
		add(subscriptions, "pg_upgrade keeps no subscription's progress from before PostgreSQL 17, so %q is left out; "+
			"drop its slot on the publisher, empty its tables, and create it again")
	}
	return u.accept(losses)
}

// confirmSlots brings the copy's logical slots to where their consumers were when the agent stopped.
func (u *Upgrade) confirmSlots(ctx context.Context, login *pgx.ConnConfig) error {
	if u.old.Version < firstKeepingStreams {
		return nil
	}
	login = login.Copy()
	for _, slot := range postgres.ConfirmedAtStop(u.node, lastTimeline(u.node.DataDir)) {
		login.Database = slot.Database
		at := pgconf.Literal(slot.At)
		if err := pgnode.Once(ctx, login, "select pg_replication_slot_advance(slot_name, "+at+") from pg_replication_slots where slot_name = "+
			pgconf.Literal(slot.Name)+" and confirmed_flush_lsn < "+at); err != nil {
			return err
		}
	}
	return nil
}

// warning matches a check that has ended so, and its explanation up to the file that lists the objects.
var warning = regexp.MustCompile(`(?m)^(Checking .*?) +warning\n+((?:(?:[^C\n].*)?\n)*)`)

// warnings reads the report of pg_upgrade --check, which exits with 0 despite them. Each is named after its list among the logs, if it has one.
func warnings(report []byte, logs string) (losses []loss) {
	lists, _ := filepath.Glob(filepath.Join(logs, "*", "*.txt")) // fails only on a bad pattern
	for _, match := range warning.FindAllStringSubmatch(string(report), -1) {
		explanation, _, _ := strings.Cut(match[2], "*Clusters are compatible*")
		l := loss{match[1], "pg_upgrade warns: " + strings.TrimSpace(explanation)}
		for _, path := range lists {
			if before, _, names := strings.Cut(l.text, filepath.Base(path)); names {
				objects, _ := os.ReadFile(path) // it has just been listed
				l = loss{strings.TrimSuffix(filepath.Base(path), ".txt"), before[:strings.LastIndex(before, "\n")+1] + string(objects) +
					"Once the new cluster serves, REINDEX those indexes and test those constraints and partitions, before the applications start."}
			}
		}
		losses = append(losses, l)
	}
	return losses
}
