package postgres_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"holdfast/internal/cluster"
	"holdfast/internal/testkit"
)

func TestTheWinnerTakesOverWhatOnlyAnotherStandbyHeard(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		var beat atomic.Pointer[cluster.Heartbeat]
		b.opts.Leader, c.opts.Leader = beat.Load, beat.Load
		tell := func(standby *node) {
			testkit.Eventually(t, "the standby has the primary's bulletin", func() error {
				id := a.BulletinID()
				told, err := a.Status(a.ctx)
				testkit.Must(t, err)
				beat.Store(&cluster.Heartbeat{Bulletin: told.Bulletin})
				heard, err := standby.Status(standby.ctx)
				if err == nil && (id == "" || heard.Settings.Knows != id) {
					err = errors.New("not yet")
				}
				return err
			})
		}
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
		c.want("select string_agg(current_setting(name), ' ') from unnest('{timezone,work_mem,lock_timeout,random_page_cost}'::text[]) name", "Asia/Tokyo 9MB 0 2")
	})
}
