package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// heartbeats stands in for those of a primary's agent.
type heartbeats struct {
	atomic.Pointer[cluster.Heartbeat]
}

func listen(standbys ...*node) *heartbeats {
	beat := &heartbeats{}
	for _, n := range standbys {
		n.beats.Store(beat)
	}
	return beat
}

// send returns the ID of the primary's bulletin, once that is up to date.
func (beat *heartbeats) send(primary *node) (id string) {
	primary.t.Helper()
	testkit.Eventually(primary.t, "the primary has a bulletin", func() error {
		id = primary.Sharing.BulletinID()
		told, err := primary.Status(primary.ctx)
		if err == nil && (told.Bulletin == nil || told.Bulletin.ID != id) {
			return errors.New("not yet")
		}
		beat.Store(&cluster.Heartbeat{Bulletin: told.Bulletin})
		return err
	})
	return id
}

func (beat *heartbeats) tell(primary, standby *node) {
	primary.t.Helper()
	testkit.Eventually(primary.t, "the standby has the primary's bulletin", func() error {
		id := beat.send(primary)
		heard, err := standby.Status(standby.ctx)
		if err == nil && heard.Settings.Knows != id {
			err = errors.New("not yet")
		}
		return err
	})
}

func TestAStandbyStartsWithThePrimarysOverrides(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, _, _ := newTrio(t, version)
		beat := listen(b)
		a.exec("alter system set work_mem = '7MB'", "alter system set lock_timeout = '1min'")
		beat.tell(a, b)
		b.exec("alter system set random_page_cost = 2")

		// Its disk comes back old, and no primary is there to say what it lacks.
		old := filepath.Join(testkit.Dir(t), "data")
		testkit.Must(t, errors.Join(b.Quit(b.ctx), exec.Command("cp", "-a", b.opts.DataDir, old).Run(), b.Start(b.ctx)))
		a.exec("alter system set work_mem = '9MB'", "alter system reset lock_timeout")
		beat.tell(a, b)
		beat.Store(nil)
		testkit.Must(t, errors.Join(b.Quit(b.ctx), os.RemoveAll(b.opts.DataDir), os.Rename(old, b.opts.DataDir), b.Start(b.ctx)))
		b.want(settingsNamed("work_mem,lock_timeout,random_page_cost"), "9MB 0 2")

		// A mistake keeps it from starting, until the primary has taken it back.
		a.exec("alter system set shared_preload_libraries = mistyped")
		beat.tell(a, b)
		testkit.Must(t, b.Quit(b.ctx))
		if err := b.Start(b.ctx); err == nil {
			t.Fatal("it started without its library")
		}
		a.exec("alter system reset shared_preload_libraries")
		beat.send(a)
		testkit.Must(t, b.Start(b.ctx))
	})
}

func TestACopyTakesNoOverridesOfItsSourcesOwn(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		beat := listen(b, c)
		a.exec("alter system set work_mem = '7MB'")
		beat.tell(a, b)
		b.exec("alter system set cluster_name = reports", "alter system set lock_timeout = '77s'", "alter system set work_mem = '8MB'")
		b.await("exists (select from pg_stat_wal_receiver where status = 'streaming')")
		testkit.Must(t, errors.Join(c.Quit(c.ctx), os.RemoveAll(c.opts.DataDir), os.Mkdir(c.opts.DataDir, 0o700)))
		testkit.Must(t, c.Write(c.DataPath("holdfast.shared"), nil)) // as its agent may, before it sees that the server is gone
		up.SQLAddr = b.opts.Listen                                   // as if it had been chosen
		testkit.Must(t, c.Rebuild(c.ctx, up))
		c.want(settingsNamed("cluster_name,lock_timeout,work_mem"), "c 0 7MB")
	})
}

func TestAStandbyThatRefusesAnOverrideDoesNotSayThatItHasIt(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, _, _ := newTrio(t, version)
		beat := listen(b)
		// As a locale would be that only the primary's host has.
		testkit.Must(t, a.Write(a.DataPath("postgresql.auto.conf"), []byte("lc_time = 'xx_XX'\n")))
		for range 2 {
			testkit.Eventually(t, "the standby reports the setting", func() error {
				beat.send(a)
				heard, err := b.Status(b.ctx)
				if err == nil && (!strings.HasSuffix(heard.Warning, "on the primary: lc_time") || heard.Settings.Knows != "" || !heard.Settings.Differ) {
					err = fmt.Errorf("it says %+v and %q", heard.Settings, heard.Warning)
				}
				return err
			})
			testkit.Must(t, errors.Join(b.Quit(b.ctx), b.Start(b.ctx)))
		}
		a.exec("alter system reset lc_time")
		beat.tell(a, b)
	})
}

func TestOverridesWithOddNamesAreSharedOrUndone(t *testing.T) {
	t.Parallel()
	a, b, _, _ := newTrio(t, 18)
	beat := listen(b)
	for _, name := range []string{"app.rate$eur", "app.rate.eur", "wal_receiver_status_interval"} {
		a.exec("alter system set " + name + " = 5")
		a.tendUntil("not exists (select from pg_file_settings where sourcefile like '%auto.conf' and (error is not null or name ~ '^wal_rec'))" +
			" and pg_read_file('postgresql.auto.conf') !~ 'rate'")
	}
	a.exec(`alter system set app."GRÖSSE" = 5`, "select pg_reload_conf()")
	beat.tell(a, b)
	b.tendUntil("current_setting('app.GRÖSSE', true) = '5'")
}

func settingsNamed(names string) string {
	return "select string_agg(current_setting(name), ' ') from unnest('{" + names + "}'::text[]) name"
}

func TestTheWinnerTakesOverWhatOnlyAnotherStandbyHeard(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		beat := listen(b, c)
		tell := func(standby *node) { beat.tell(a, standby) }
		a.exec("alter system set work_mem = '7MB'", "alter system set lock_timeout = '1min'")
		tell(b)
		tell(c)
		a.exec("alter system set timezone = 'Asia/Tokyo'", "alter system set work_mem = '9MB'", "alter system reset lock_timeout")
		tell(b)
		beat.Store(nil)
		c.exec("alter system set random_page_cost = 2")
		if b.Overrides().Compare(c.Overrides()) <= 0 {
			t.Fatalf("%+v is no newer than %+v", b.Overrides(), c.Overrides())
		}

		c.Inherit(b.Overrides())
		c.promote(3, "b")
		c.want(settingsNamed("timezone,work_mem,lock_timeout,random_page_cost"), "Asia/Tokyo 9MB 0 2")
	})
}
