package postgres_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func TestAStandbyReplaysNothingIntoADirectoryThatItsPrimaryUses(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		space := filepath.Join(testkit.Dir(t), "space")
		testkit.Must(t, errors.Join(os.Mkdir(space, 0o700), os.Chmod(filepath.Dir(space), 0o755), a.Own(space)))
		wantRefused := func(n *node) {
			t.Helper()
			if err := errors.Join(n.Stop(n.ctx), n.Start(n.ctx)); !errors.Is(err, cluster.ErrNotTheData) || !strings.Contains(err.Error(), "in the same directory") {
				t.Fatalf("the start of %s gives %v", n.opts.Name, err)
			}
		}
		listen(b).Store(&cluster.Heartbeat{Upstream: up})
		c.exec("select pg_wal_replay_pause()")
		c.await("pg_get_wal_replay_pause_state() = 'paused'")

		// No agent reads a status, so the directory has no stamp, and no file either.
		a.exec("create tablespace space location '" + space + "'")
		testkit.Eventually(t, "the standby has ended", func() error {
			if len(b.exited) == 0 {
				return errors.New("it runs")
			}
			return nil
		})
		wantRefused(b)

		// This one has the record in its log when it starts.
		a.exec("create table placed tablespace space as select 1 id")
		wantRefused(c)

		// With a directory of its own it goes on, and needs no rebuild.
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Process.Stop(a.ctx), os.Rename(space, space+".a"), os.Mkdir(space, 0o700), a.Own(space), c.Start(c.ctx)))
		c.settle()
		c.want("select id from placed", "1")
	})
}

func TestAStandbyGoesOnThroughATablespaceOfItsOwn(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		space := filepath.Join(testkit.Dir(t), "space")
		empty := func() error {
			return errors.Join(os.Mkdir(space, 0o700), os.Chmod(filepath.Dir(space), 0o755), a.Own(space))
		}
		testkit.Must(t, empty())
		b.exec("select pg_wal_replay_pause()")
		b.await("pg_get_wal_replay_pause_state() = 'paused'")
		a.exec("create tablespace space location '"+space+"'", "create table placed tablespace space as select 1 id")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Process.Stop(a.ctx), os.Rename(space, space+".a"), empty()))
		b.exec("select pg_wal_replay_resume()")
		for range 2 { // after a crash, replay makes the link again
			b.settle()
			b.want("select id from placed", "1")
			testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Start(b.ctx)))
		}
	})
}

func TestReplayWaitsAtANewTablespaceUntilTheAgentIsBack(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		for _, shared := range []bool{true, false} {
			a, b := newPair(t, version)
			space := filepath.Join(testkit.Dir(t), "space")
			testkit.Must(t, errors.Join(os.Mkdir(space, 0o700), os.Chmod(filepath.Dir(space), 0o755), a.Own(space)))
			startup, err := strconv.Atoi(b.text("select pid from pg_stat_activity where backend_type = 'startup'"))
			testkit.Must(t, err)
			b.Close()
			a.exec("create tablespace space location '" + space + "'")
			testkit.Eventually(t, "replay is held", func() error {
				if engine.State(startup) != 'T' {
					return errors.New("it is not")
				}
				return nil
			})
			if shared {
				a.exec("create table placed () tablespace space")
			}
			next, err := postgres.New(*b.opts)
			testkit.Must(t, err)
			defer next.Close()
			_, err = next.Inspect(b.ctx)
			if testkit.Must(t, err); shared {
				testkit.Receive(t, b.exited)
			} else {
				b.await("exists (select from pg_tablespace where spcname = 'space')")
			}
		}
	})
}
