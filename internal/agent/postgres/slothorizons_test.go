package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

const (
	// publishedTables fill some pages of pg_publication_rel, since only a full page is pruned.
	publishedTables = "400"
	publishedRows   = `select count(*) from pg_logical_slot_peek_binary_changes('feed', null, null, 'proto_version', '1', 'publication_names', 'feed')
		where get_byte(data, 0) = ascii('I')`
	prunePublication = "select count(*) from pg_publication_rel"
)

// readBeforeTheCopy leaves a slot that needs dead catalog rows, and returns a session that has worked out its horizon before the standby had a copy.
func readBeforeTheCopy(primary, standby *node) *pgx.Conn {
	each := func(sql string) string {
		return fmt.Sprintf("do $$begin for i in 1..%s loop execute format('%s', i); end loop; end$$", publishedTables, sql)
	}
	primary.exec("create publication feed", each("create table t%1$s (id int); alter publication feed add table t%1$s"),
		"select pg_create_logical_replication_slot('feed', 'pgoutput', failover => true)",
		each("insert into t%s values (1)"), each("alter publication feed drop table t%s"), "alter table t1 add note text")
	primary.awaitReplay(standby)
	early := standby.connect()
	_, err := early.Exec(standby.ctx, "select * from t1")
	testkit.Must(standby.t, err)
	standby.copySlots(primary, 2, "feed")
	return early
}

func TestASessionThatIsOlderThanACopyPrunesNothingThatItNeeds(t *testing.T) {
	t.Parallel()
	for name, marked := range map[string]bool{"marked": true, "with its mark lost": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := newPair(t, 18, decodes)
			early := readBeforeTheCopy(a, b)
			late := b.connect()
			if !marked {
				mark := b.DataPath("pg_replslot/feed/holdfast.horizon")
				testkit.Must(t, os.WriteFile(mark, nil, 0o600)) // the agent would replace a missing one
			}
			b.promote(3)
			testkit.Must(t, b.Barrier(b.ctx))
			_, _ = early.Exec(b.ctx, prunePublication) // it may have been ended
			if _, err := late.Exec(b.ctx, prunePublication); marked && err != nil {
				t.Errorf("a session that is newer than the copy was ended: %v", err)
			}
			b.want(publishedRows, publishedTables)
		})
	}
}

func TestNoSessionIsEndedForACopyWhoseConsumerHasCaughtUp(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	a.exec(makeSlot("feed"), "insert into t values (1)")
	a.awaitReplay(b)
	early := b.connect()
	b.copySlots(a, 2, "feed")
	passed := "select catalog_xmin::text::int8 > " + a.text("pg_current_xact_id()") + " from pg_replication_slots where slot_name = 'feed'"
	testkit.Eventually(t, "the copy has moved on", func() error {
		a.exec("select pg_log_standby_snapshot()", "insert into t values (1)", slotRows("get", "feed"))
		b.beats.Load().Store(&cluster.Heartbeat{Upstream: cluster.Upstream{SQLAddr: a.opts.Listen, Epoch: 2}})
		if b.text(passed) != "true" {
			return errors.New("it has not")
		}
		return nil
	})
	a.awaitReplay(b)
	b.promote(3)
	_, err := early.Exec(b.ctx, "select")
	testkit.Must(t, err)
}

func TestAStoppedSessionCostsNeitherThePromotionNorTheSlot(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	backend, err := os.FindProcess(int(readBeforeTheCopy(a, b).PgConn().PID()))
	testkit.Must(t, err)
	testkit.Must(t, backend.Signal(syscall.SIGSTOP))
	defer backend.Signal(syscall.SIGCONT) //nolint:errcheck // it should have ended
	b.promote(3)
	testkit.Must(t, b.Barrier(b.ctx))
	b.want(publishedRows, publishedTables)
}

func TestASessionThatCannotEndCostsOnlyTheCopiesThatItCouldSpoil(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	a.exec(makeSlot("before"), "insert into t values (1)")
	b.copySlots(a, 2, "before")

	// A backend takes no interrupt while it reads a pipe.
	path := b.DataPath("pipe")
	testkit.Must(t, errors.Join(syscall.Mkfifo(path, 0o644), os.Chmod(path, 0o644)))
	stuck := b.connect().PgConn()
	stuck.Exec(context.Background(), "load '"+path+"'")
	var pipe *os.File
	testkit.Eventually(t, "the backend has opened the pipe", func() (err error) {
		pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	defer pipe.Close()
	testkit.Must(t, os.Remove(path))

	a.exec(makeSlot("later"), "insert into t values (2)")
	b.copySlots(a, 2, "before later")
	b.promote(3)
	testkit.Must(t, b.Barrier(b.ctx))
	b.want("select string_agg(slot_name, ' ') from pg_replication_slots where failover", "before")
}
