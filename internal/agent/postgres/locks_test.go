package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/tools/testkit"
)

func TestAStandbySaysSoWhileItHasADeadTransactionsLock(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		prepares := func(o *engine.Options) { o.Settings["max_prepared_transactions"] = "2" }
		a, b, c, _ := newTrio(t, version, prepares)
		a.exec("create table other (id int)", "begin; insert into other values (1); prepare transaction 'old'")
		_, err := a.connect().Exec(a.ctx, "begin; alter table t add more int")
		testkit.Must(t, err)
		a.awaitReplay(b, c)
		testkit.Must(t, a.Stop(a.ctx))
		c.settle()
		c.follow(b.promote(3, "c"))
		b.awaitReplay(c)
		awaitLocked := func(want bool) {
			testkit.Eventually(t, fmt.Sprint("Locked is ", want), func() error {
				if status, err := c.Status(c.ctx); err != nil || !status.Streaming || status.Locked != want {
					return errors.Join(err, errors.New("it is not"))
				}
				return nil
			})
		}
		awaitLocked(true)
		b.exec("commit prepared 'old'", "checkpoint")
		awaitLocked(false)
		c.want("select count(*) from t", "0")
	})
}
