package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/loggate"
	"holdfast/internal/tools/testkit"
)

// outlivingTheGate returns programs whose postmaster is not killed with its gate. That draws out the moment before it would die.
func outlivingTheGate(t *testing.T, bin string) string {
	dir := testkit.Dir(t)
	programs, err := os.ReadDir(bin)
	testkit.Must(t, err)
	for _, program := range programs {
		if name := program.Name(); name != "postgres" {
			testkit.Must(t, os.Symlink(filepath.Join(bin, name), filepath.Join(dir, name)))
		}
	}
	// Another process writes it, since a file that one of ours has open for writing cannot be run.
	script := fmt.Sprintf("#!/bin/sh\nexec setpriv --pdeathsig clear %s/postgres \"$@\"\n", bin)
	testkit.Must(t, testkit.Command(t, "sh", "-c", `printf %s "$1" >"$0" && chmod 755 "$0"`, filepath.Join(dir, "postgres"), script).Run())
	return dir
}

func TestAServerThatDiesWithItsGateUnlistsNoSlot(t *testing.T) {
	t.Parallel()
	const listed = "(select count(*) from pg_replication_origin where roname ~ '^holdfast slot 2 feed ')"
	a := newNode(t, 18, "a", decodes, func(o *engine.Options) { o.BinDir = outlivingTheGate(t, o.BinDir) })
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	a.exec("select pg_create_logical_replication_slot('feed', 'pgoutput', failover => true)")
	a.tendUntil(listed + " = 1")
	conn, relist := a.connect(), a.Relister()
	testkit.Must(t, relist(a.ctx))

	gate := loggate.Above(a.Process.PID())
	if gate == 0 {
		t.Fatal("the server has no gate")
	}
	testkit.Must(t, syscall.Kill(gate, syscall.SIGKILL))
	testkit.Eventually(t, "the postmaster is an orphan", func() error {
		if a.Ungated() == "" {
			return errors.New("it has its gate")
		}
		return nil
	})
	failure := relist(a.ctx)
	if err := holds(a.ctx, conn, listed+" = 1"); err != nil || failure == nil {
		t.Errorf("the listing: %v; the look at the slots: %v", err, failure)
	}
}
