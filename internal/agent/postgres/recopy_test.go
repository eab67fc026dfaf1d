package postgres_test

import (
	"errors"
	"os"
	"testing"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func (n *node) in(database, sql string) (value string) {
	n.t.Helper()
	config := n.Admin()
	config.Database, config.RuntimeParams["search_path"] = database, "public"
	conn, err := pgnode.Connect(n.ctx, config)
	testkit.Must(n.t, err)
	defer conn.Close(n.ctx)
	results, err := conn.PgConn().Exec(n.ctx, sql).ReadAll()
	if testkit.Must(n.t, err); len(results[0].Rows) > 0 {
		value = string(results[0].Rows[0][0])
	}
	return value
}

func TestNoReplayCopiesADatabaseFromItsTemplatesLaterFiles(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const count = "select count(*) from t"
		a, b, c, up := newTrio(t, version)
		a.exec("create database live")
		a.in("live", "create table t with (autovacuum_enabled = off) as select generate_series(1, 100) id")
		a.exec("checkpoint")
		a.awaitReplay(b, c)
		b.exec("checkpoint")
		c.exec("checkpoint")
		a.exec("create database january template live strategy file_copy")
		a.in("live", "delete from t where id > 40")
		a.exec("create database february template live strategy file_copy") // which writes the template's pages out
		copied := a.text("pg_current_wal_flush_lsn()")
		a.awaitReplay(b, c)

		// A standby crashes with no restartpoint behind the copy.
		testkit.Must(t, c.Stop(c.ctx))
		err := c.Start(c.ctx)
		if !errors.Is(err, cluster.ErrUnreplayable) || errors.Is(err, cluster.ErrNotTheData) {
			t.Fatalf("its start gives %v", err)
		}
		log, _ := errors.AsType[cluster.SoundLogError](err)
		if log.End.Epoch != up.Epoch || log.System != a.text("select system_identifier from pg_control_system()") {
			t.Errorf("its log is said to be %+v", log)
		}
		a.want("'"+log.End.LSN.String()+"' between '"+copied+"'::pg_lsn + 1 and pg_current_wal_flush_lsn()", "true")
		c.rebuild(up)
		a.awaitReplay(b, c)
		if got := c.in("january", count); got != "100" {
			t.Errorf("the rebuilt standby has %s rows of 100", got)
		}

		// A rewind would begin at its source's restartpoint, which is before the copy.
		b.settle()
		c.settle()
		a.exec(locally, "insert into t values (1)")
		testkit.Must(t, a.Stop(a.ctx))
		up = c.promote(3)
		b.follow(up)
		c.awaitReplay(b)
		a.readsFrom(b, never)
		a.rebuild(up)
		c.awaitReplay(a)
		if got := a.in("january", count); got != "100" {
			t.Errorf("the former primary has %s rows of 100", got)
		}

		// Its agent puts a copy behind a standby, which can then crash.
		a.tendUntil("true")
		c.exec("create database march template live strategy file_copy")
		made := c.text("select redo_lsn from pg_control_checkpoint()")
		c.in("live", "delete from t")
		c.awaitReplay(a)
		a.tendUntil("select redo_lsn >= '" + made + "' from pg_control_checkpoint()")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		if got := a.in("march", count); got != "40" {
			t.Errorf("the restarted standby has %s rows of 40", got)
		}
	})
}

func TestAStandbyStartsIfItsTemplateHasChangedOnlyInTheLog(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		a.exec("create database live")
		a.in("live", "create table t with (autovacuum_enabled = off) as select generate_series(1, 100) id")
		a.awaitReplay(b)
		b.exec("select pg_wal_replay_pause()")
		b.await("pg_get_wal_replay_pause_state() = 'paused'")
		a.exec("create database january template live strategy file_copy")
		a.in("live", "delete from t where id > 40")
		// As if the power had gone in the middle of the copy.
		begun := b.DataPath("base/" + a.text("select oid from pg_database where datname = 'january'"))
		testkit.Must(t, errors.Join(b.Stop(b.ctx), os.Mkdir(begun, 0o700), b.Own(begun), b.Start(b.ctx)))
		b.settle()
		if got := b.in("january", "select count(*) from t"); got != "100" {
			t.Errorf("it has %s rows of 100", got)
		}
	})
}
