package postgres_test

import (
	"syscall"
	"testing"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// The shutdown terminates a cancelled session too, but that one has already chosen to answer its client.
func TestACleanShutdownAcknowledgesNoHeldCommit(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, a.Init(a.ctx))
		testkit.Must(t, a.Start(a.ctx))
		a.promote(2)
		a.want("current_setting('recovery_end_command')", "")
		a.exec("create table t (id int)", "create unlogged table cache as select 1 id")
		_, err := a.connect().Exec(a.ctx, "create temporary table dropped_by_a_last_commit (id int)")
		testkit.Must(t, err)
		testkit.Must(t, a.SetQuorum(a.ctx, cluster.Quorum{Standbys: []string{"b"}, Need: 1}))
		reader := a.connect()
		_, cancelled := a.cutWait(reader, 1, syscall.SIGINT)
		_, terminated := a.cutWait(reader, 2, syscall.SIGTERM)
		waiting := a.wantStuck("insert into t values (3)")

		testkit.Must(t, a.Shelve(a.ctx))
		for name, done := range map[string]<-chan error{"cancelled": cancelled, "terminated": terminated, "waiting": waiting} {
			if testkit.Receive(t, done) == nil {
				t.Errorf("the %s commit was acknowledged, and no standby has it", name)
			}
		}
		testkit.Must(t, a.Start(a.ctx))
		a.promote(3)
		a.want("select count(*) from cache", "1")
	})
}

func TestACleanShutdownLeavesNothingOwedToTheArchive(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, _ := newArchiving(t, version, "cp %p DIR/%f")
		a.promote(2)
		a.awaitArchived(2)
		a.exec("create unlogged table cache as select 1 id")
		testkit.Must(t, a.Shelve(a.ctx))
		testkit.Must(t, a.ArchiveLog(a.ctx, true))
	})
}
