package patroni

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/peers"
	"holdfast/internal/testkit"
)

func TestANewPrimaryHasNoLogicalSlotThatPatroniDoesNotCarry(t *testing.T) {
	const slots = "select coalesce(string_agg(slot_name, ','), 'none') from pg_replication_slots where slot_type = 'logical'"
	r := startWith(t, peers.Object{"wal_level": "logical"})
	old, epoch := r.primary(), r.healthy().Epoch
	testkit.Must(t, r.rest(old, http.MethodPatch, "/config", `{"ignore_slots": [{"name": "feed"}], "synchronous_node_count": 2}`))
	next, err := r.synchronous()
	testkit.Must(t, err)

	// The standby gets a copy of the primary's slot, as from a tool that keeps them in step.
	testkit.Eventually(t, "the standby to have the slot", func() error {
		ctx := testkit.Context(t)
		answer(ctx, testkit.Connect(t, old.URL.String()), "select pg_create_logical_replication_slot('feed', 'pgoutput')::text")
		copying := testkit.Command(t, "cp", "-a", filepath.Join(old.DataDir, "pg_replslot/feed"), filepath.Join(next.DataDir, "pg_replslot"))
		if err := errors.Join(copying.Run(), r.rest(next, http.MethodPost, "/restart", "{}")); err != nil {
			return err
		}
		conn, err := pgx.Connect(ctx, next.URL.String())
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		if got := answer(ctx, conn, slots); got != "feed" {
			return fmt.Errorf("it has %q", got)
		}
		return nil
	})
	testkit.Eventually(t, "a switchover to it", func() error {
		epoch = r.healthy().Epoch
		return r.rest(old, http.MethodPost, "/switchover", fmt.Sprintf(`{"leader": %q, "candidate": %q}`, old.Name, next.Name))
	})
	r.awaitEpochAfter(epoch)
	if got := answer(testkit.Context(t), testkit.Connect(t, next.URL.String()), slots); got != "none" {
		t.Errorf("the new primary serves with the slot %s", got)
	}

	testkit.Must(t, r.rest(next, http.MethodPatch, "/config", `{"slots": {"carried": {"database": "postgres", "plugin": "pgoutput"}}}`))
	testkit.Eventually(t, "holdfast check names a permanent slot", func() error {
		output, err := testkit.Command(t, r.binary, "check", "--config", r.path(next.Name, ".toml")).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "Patroni carries the logical slot carried") {
			return errors.Join(err, errors.New(string(output)))
		}
		return nil
	})
}
