package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestTimelineIsTheEpochAndCommitsWaitFromTheStart(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec("insert into t values (1)")
		a.awaitReplay(b, c)
		// A frozen primary must not keep its standbys from detaching.
		for _, pid := range local.ServerPIDs(a.opts.DataDir) {
			testkit.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
		}
		brief, cancel := context.WithTimeout(a.ctx, time.Second)
		defer cancel()
		if _, err := a.Status(brief); err == nil {
			t.Error("a frozen server reports its status")
		}
		winner, other := b, c
		if c.settle().Compare(b.settle()) > 0 {
			winner, other = c, b
		}
		up := winner.promote(7, other.opts.Name)
		winner.want("left(pg_walfile_name(pg_current_wal_lsn()), 8)", "00000007")
		done := winner.wantStuck("insert into t values (2)")
		other.follow(up)
		testkit.Must(t, testkit.Receive(t, done))
		winner.awaitReplay(other)
		other.want(ids, "1,2")
		if at := other.settle(); at.Epoch != 7 {
			t.Errorf("the follower is at %s, want epoch 7", at)
		}
		testkit.Must(t, a.Stop(a.ctx))
		a.awaitGone()
	})
}

// Each of these keeps a standby acknowledging after its settings say that it is detached.
func TestSettleOvercomesWhatHoldsReplayBack(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		c.settle()
		a.exec("create table locked ()")
		a.awaitReplay(b)
		for i, obstacle := range []struct {
			name  string
			place func()
		}{
			{"a recovery conflict", func() {
				b.exec("alter system set max_standby_streaming_delay = -1", "select pg_reload_conf()")
				b.begin("begin; select from locked; select pg_sleep(1000)")
				b.await("exists (select from pg_stat_activity where wait_event = 'PgSleep')")
				a.exec("drop table locked")
				b.await("exists (select from pg_stat_activity where backend_type = 'startup' and wait_event_type = 'Lock')")
			}},
			{"a pause", func() { b.exec("select pg_wal_replay_pause()") }},
			{"a delay", func() {
				b.exec("alter system set recovery_min_apply_delay = '1h'", "select pg_reload_conf()")
				b.await("current_setting('recovery_min_apply_delay') = '1h'")
			}},
		} {
			obstacle.place()
			a.exec(fmt.Sprintf("insert into t values (%d)", i))
			b.settle()
			if got := b.text(fmt.Sprintf("select count(*) from t where id = %d", i)); got != "1" {
				t.Fatalf("after %s, the settled standby lacks a commit that it acknowledged", obstacle.name)
			}
			done := a.wantStuck("insert into t values (100)")
			b.follow(up)
			testkit.Must(t, testkit.Receive(t, done))
		}
		testkit.Eventually(t, "the user's delay is back", func() error {
			if _, err := b.Status(b.ctx); err != nil || b.text("current_setting('recovery_min_apply_delay')") != "1h" {
				return errors.Join(err, errors.New("not yet"))
			}
			return nil
		})
	})
}

func TestFollowerShortOfTheForkHoldsTheOldEpoch(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec("insert into t values (1)")
		a.awaitReplay(b, c)
		short := c.settle()
		a.exec("insert into t select 2, repeat('x', 1000) from generate_series(1, 3000)")
		testkit.Must(t, a.Stop(a.ctx))
		up := b.promote(3, "c")
		testkit.Must(t, b.Stop(b.ctx))

		c.follow(up)
		testkit.Eventually(t, "the follower aims at the new timeline", func() error {
			if !strings.Contains(string(c.Process.LogSince(0)), "new target timeline is 3") {
				return errors.New("not yet")
			}
			return nil
		})
		if at := c.settle(); at != short {
			t.Fatalf("the follower settles at %s, want %s", at, short)
		}
		up = c.promote(4)
		if up.History.Contains(cluster.Position{Epoch: 3}) {
			t.Fatalf("history %v passes through an epoch that the winner never reached", up.History)
		}
		c.exec("insert into t values (3)")

		// The winner of the abandoned epoch is on a branch of its own.
		testkit.Must(t, b.Start(b.ctx))
		if at := b.settle(); at.Epoch != 3 || up.History.Contains(at) {
			t.Fatalf("the abandoned winner is at %s", at)
		}
		b.rebuild(up)
		c.awaitReplay(b)
		b.want(ids, "1,3")
	})
}

func TestOldPrimaryComesBackAsAStandbyAndIsRewound(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec("insert into t values (1)", "create table big as select generate_series(1, 1000)", "alter system set work_mem = '7MB'")
		untouched := a.DataPath(a.text("pg_relation_filepath('big')"))
		a.awaitReplay(b, c)
		b.settle()
		c.settle()
		done := a.wantStuck("insert into t values (2)")
		a.want(ids, "1")
		testkit.Must(t, a.Stop(a.ctx))
		if err := testkit.Receive(t, done); err == nil {
			t.Fatal("stopping the server acknowledged a commit that no standby has")
		}
		before, err := os.Stat(untouched)
		testkit.Must(t, err)

		up := b.promote(3, "a")
		testkit.Must(t, a.Start(a.ctx))
		a.want("pg_is_in_recovery()", "true")
		if at := a.settle(); up.History.Contains(at) {
			t.Fatalf("the old primary at %s passes for a prefix of %v", at, up.History)
		}
		done = b.wantStuck("insert into t values (3)")

		// A rewind that cannot connect costs nothing.
		away, _ := through(t, up, func(int64) bool { return true })
		if err := a.Rebuild(a.ctx, away); err == nil {
			t.Fatal("the rewind needs no source")
		}
		testkit.Must(t, a.Stop(a.ctx))
		if found, err := a.Inspect(a.ctx); err != nil || !found.HasData {
			t.Fatalf("a rewind that never began has cost the database: %+v, %v", found, err)
		}
		testkit.Must(t, a.Start(a.ctx))
		a.settle()
		testkit.Must(t, a.Rebuild(a.ctx, up))
		b.want(commitWaiting, "true") // nothing is acknowledged during a rebuild
		a.follow(up)
		testkit.Must(t, testkit.Receive(t, done))
		b.awaitReplay(a)
		a.want(ids, "1,3")
		a.want("current_setting('work_mem')", "7MB")
		if after, err := os.Stat(untouched); err != nil || !os.SameFile(before, after) || strings.Contains(a.log.String(), "equal the source's") {
			t.Errorf("the database was copied, not rewound: %v", err)
		}
	})
}

// A standby that is ahead of the fork reports its position as flushed on the new timeline.
func TestStandbyWithoutAnAgentAcknowledgesNothingInALaterEpoch(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		b.settle()
		a.exec("insert into t select 1, repeat('x', 100) from generate_series(1, 500)") // only c has it
		a.awaitReplay(c)
		testkit.Must(t, a.Stop(a.ctx))
		b.promote(3, "c")
		// c still calls the address that it was given in epoch 2, where b now answers.
		testkit.Must(t, c.Follow(c.ctx, cluster.Upstream{SQLAddr: b.opts.Listen, Epoch: 2}))
		b.wantStuck("insert into t values (2)")
	})
}

// A standby left with the head of a record asks the next timeline for the rest,
// if that lies in another segment, and so skips the commits after the fork.
func TestFollowerGivesUpATornRecord(t *testing.T) {
	for _, size := range []int{3 << 20, 50 << 10} { // cut at the end of a segment, and inside one
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			eachVersion(t, func(t *testing.T, version int) {
				a, b, c, _ := newTrio(t, version)
				a.exec("select pg_switch_wal()", "insert into t values (1)")
				a.awaitReplay(b, c)
				whole := b.settle()
				c.settle()
				a.exec("set synchronous_commit = local", fmt.Sprintf("select pg_logical_emit_message(true, 'x', repeat('y', %d))", size))
				testkit.Must(t, a.Stop(a.ctx))
				for _, standby := range []*node{b, c} {
					standby.receive(a, whole, size*2/3)
					if at := standby.settle(); at.LSN > whole.LSN+1000 {
						t.Fatalf("%s settles at %s, inside the record that begins near %s", standby.opts.Name, at, whole)
					}
				}
				c.follow(b.promote(3, "c"))
				b.exec("insert into t values (2)")
				if at := c.settle(); at.Epoch != 3 {
					t.Fatalf("the follower has acknowledged a commit of epoch 3, and votes with %s", at)
				}
				c.want(ids, "1,2")
			})
		})
	}
}

// receive gives a detached standby about that many more bytes of the source's log, as if
// the stream had been cut there. Beyond a segment, the cut is at the end of one.
func (n *node) receive(source *node, from cluster.Position, size int) {
	const segment, page = 1 << 20, 8 << 10
	end := (int(from.LSN) + size) / page * page
	if size > segment {
		end -= end % segment
	}
	for start := int(from.LSN) / segment * segment; start < end; start += segment {
		name := fmt.Sprintf("pg_wal/%08X%08X%08X", from.Epoch, 0, start/segment)
		log, err := os.ReadFile(source.DataPath(name))
		testkit.Must(n.t, err)
		clear(log[min(segment, end-start):])
		testkit.Must(n.t, n.Write(n.DataPath(name), log))
	}
}

func TestBarrierNeverPassesWithoutTheQuorum(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("alter role all set log_min_messages = error") // or else the gate on the log would not let the wait be cut
		testkit.Must(t, a.Barrier(a.ctx))
		testkit.Must(t, a.SetQuorum(a.ctx, cluster.Quorum{Standbys: []string{"b"}, Need: 1}))

		ctx, cancel := context.WithCancel(a.ctx)
		done := make(chan error)
		go func() { done <- a.Barrier(ctx) }()
		a.await(commitWaiting)
		cancel()
		if err := testkit.Receive(t, done); !errors.Is(err, context.Canceled) {
			t.Fatalf("an abandoned barrier returns %v", err)
		}
		go func() { done <- a.Barrier(a.ctx) }()
		a.await("(select count(*) from pg_stat_activity where wait_event = 'SyncRep') = 2") // the first was not signalled
		a.exec("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'")
		if err := testkit.Receive(t, done); err == nil {
			t.Fatal("a barrier that somebody cancelled counts as passed")
		}
	})
}

func TestOperatorCannotWeakenTheQuorumOrPromoteByHand(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		b.settle()
		c.settle()
		a.exec("alter system set synchronous_standby_names = ''", "alter system set fsync = off", "alter system set work_mem = '7MB'")
		_, err := a.Status(a.ctx)
		testkit.Must(t, err)
		a.exec("select pg_reload_conf()")
		a.await("current_setting('work_mem') = '7MB'")
		a.want("current_setting('fsync')", "on")
		done := a.wantStuck("insert into t values (1)")

		b.exec("select pg_promote()")
		b.wantStuck("insert into t values (2)")
		if _, err := b.Status(b.ctx); err == nil {
			t.Fatal("a standby that was promoted by hand reports as usual")
		}
		testkit.Receive(t, b.exited)
		if found, err := b.Inspect(b.ctx); err != nil || found != (cluster.Found{Remains: true}) {
			t.Fatalf("its data passes for a database: %+v, %v", found, err)
		}
		b.rebuild(up)
		testkit.Must(t, testkit.Receive(t, done))
		a.awaitReplay(b)
		b.want(ids, "1")
	})
}
