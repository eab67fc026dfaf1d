package patroni

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

const slots = "select coalesce(string_agg(slot_name, ',' order by slot_name), 'none') from pg_replication_slots where slot_type = 'logical'"

func TestANewPrimaryHasNoLogicalSlotThatPatroniDoesNotCarry(t *testing.T) {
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
}

// ask answers a query on a connection of its own, or says why there is none.
func (r *rig) ask(m *peers.PatroniMember, sql string) string {
	ctx := testkit.Context(r)
	conn, err := pgx.Connect(ctx, m.URL.String())
	if err != nil {
		return err.Error()
	}
	defer conn.Close(ctx)
	return answer(ctx, conn, sql)
}

func (r *rig) awaitAnswer(m *peers.PatroniMember, sql, want string) {
	r.Helper()
	testkit.Eventually(r, sql, func() error {
		if got := r.ask(m, sql); got != want {
			return fmt.Errorf("%s answers %q, not %q", m.Name, got, want)
		}
		return nil
	})
}

// awaitBothSynchronous returns the epoch. A commit through a proxy shows that the agents have stored the standbys' names.
func (r *rig) awaitBothSynchronous(primary *peers.PatroniMember) uint64 {
	r.Helper()
	r.awaitAnswer(primary, "select count(*)::text from pg_stat_replication where sync_state in ('sync', 'quorum')", "2")
	r.healthy()
	r.run(testkit.Connect(r, r.dsns[0]), "create table on_"+primary.Name+" ()")
	return r.healthy().Epoch
}

// switchOver needs no agent.
func (r *rig) switchOver(old *peers.PatroniMember) (next *peers.PatroniMember) {
	r.Helper()
	testkit.Eventually(r, "a switchover", func() (err error) {
		if next, err = r.synchronous(); err != nil {
			return err
		}
		return r.rest(old, http.MethodPost, "/switchover", fmt.Sprintf(`{"leader": %q, "candidate": %q}`, old.Name, next.Name))
	})
	r.awaitAnswer(next, "select pg_is_in_recovery()::text", "false")
	return next
}

func TestLogicalSlotsOutliveAnUnseenSwitchoverButNoFailover(t *testing.T) {
	r := startWith(t, peers.Object{"wal_level": "logical"})
	old := r.primary()
	testkit.Must(t, r.rest(old, http.MethodPatch, "/config",
		`{"slots": {"carried": {"database": "postgres", "plugin": "pgoutput"}}, "ignore_slots": [{"name": "young"}], "synchronous_node_count": 2}`))
	for _, m := range r.patroni.Members {
		r.awaitAnswer(m, slots, "carried")
	}
	epoch := r.awaitBothSynchronous(old)
	for _, m := range r.patroni.Members {
		r.processes[m.Name].Kill()
	}
	next := r.switchOver(old)
	direct := testkit.Connect(t, next.URL.String())
	r.run(direct, "set output_plugin_libraries = pgoutput") // the standby's agent has left none
	r.run(direct, "select pg_create_logical_replication_slot('young', 'pgoutput')")
	testkit.Eventually(t, "a consumer to leave no sign of the older slot's age in its positions", func() error {
		r.run(direct, "checkpoint")
		r.run(direct, "select pg_replication_slot_advance('carried', pg_current_wal_flush_lsn())")
		if first := r.ask(next, "select slot_name::text from pg_replication_slots where slot_type = 'logical' order by restart_lsn limit 1"); first != "young" {
			return errors.New(first)
		}
		return nil
	})
	for _, m := range r.patroni.Members {
		r.launch(m.Name)
	}
	r.awaitEpochAfter(epoch)
	if got := r.ask(next, slots); got != "carried,young" {
		t.Fatalf("after a switchover the slots are: %s", got)
	}

	epoch = r.awaitBothSynchronous(next)
	next.Kill()
	r.expireLock()
	r.awaitEpochAfter(epoch)
	status, err := r.agents.Status(testkit.Context(t))
	testkit.Must(t, err)
	for _, m := range r.patroni.Members {
		if m.Name == status.Primary && r.ask(m, slots+" and restart_lsn < pg_last_wal_replay_lsn()") != "none" {
			t.Error("the new primary serves with the dead one's slot")
		}
	}
	for _, m := range r.patroni.Members { // Patroni drops a standby's copy once it no longer lists the slot
		if m != next {
			r.awaitAnswer(m, slots, "none")
		}
	}
}

func TestAnUnsafeSlotIsBlockedWhilePatroniKeepsIt(t *testing.T) {
	const (
		listing          = `{"slots": {"feed": {"database": "postgres", "plugin": "test_decoding"}}, "synchronous_node_count": 2}`
		consume          = "select (count(*) >= 0)::text from pg_logical_slot_peek_changes('feed', null, null)"
		create           = "select pg_create_logical_replication_slot('feed', 'test_decoding')::text"
		missing, blocked = "42704", "58P02"
	)
	r := startWith(t, peers.Object{"wal_level": "logical"})
	old, epoch := r.primary(), r.healthy().Epoch
	testkit.Must(t, r.rest(old, http.MethodPatch, "/config", listing))
	for _, m := range r.patroni.Members {
		readOnly := http.NewServeMux()
		readOnly.Handle("GET /", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: m.API}))
		api := httptest.NewServer(readOnly)
		t.Cleanup(api.Close)
		text, err := os.ReadFile(r.path(m.Name, ".toml"))
		testkit.Must(t, errors.Join(err, os.WriteFile(r.path(m.Name, ".toml"), []byte(strings.ReplaceAll(string(text), "http://"+m.API, api.URL)), 0o600)))
		r.processes[m.Name].Kill()
		r.launch(m.Name)
	}
	for _, m := range r.patroni.Members {
		r.awaitAnswer(m, slots, "feed")
	}
	r.awaitEpochAfter(epoch)
	epoch = r.awaitBothSynchronous(old)
	old.Kill()
	r.expireLock()

	var next *peers.PatroniMember
	for restarts := range 2 {
		if restarts > 0 {
			r.processes[next.Name].Kill()
			testkit.Must(t, r.rest(next, http.MethodPost, "/restart", "{}"))
			r.awaitAnswer(next, create, blocked)
			r.awaitAnswer(next, consume, missing)
			r.launch(next.Name)
		}
		r.awaitEpochAfter(epoch)
		status, err := r.agents.Status(testkit.Context(t))
		testkit.Must(t, err)
		epoch, next = status.Epoch, r.patroni.Members[slices.IndexFunc(r.patroni.Members, func(m *peers.PatroniMember) bool { return m.Name == status.Primary })]
		r.awaitAnswer(next, consume, missing)
	}
	output, err := testkit.Command(t, r.binary, "check", "--config", r.path(next.Name, ".toml")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "the logical slot feed is blocked") {
		t.Errorf("holdfast check gives %v:\n%s", err, output)
	}

	testkit.Must(t, r.rest(next, http.MethodPatch, "/config", `{"slots": null}`))
	r.awaitAnswer(next, "select (pg_stat_file('pg_replslot/feed.tmp', true) is null)::text", "true")
	testkit.Must(t, r.rest(next, http.MethodPatch, "/config", listing))
	r.awaitAnswer(next, consume, "true")
}
