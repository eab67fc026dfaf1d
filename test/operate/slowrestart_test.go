package operate

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestASlowRestartOfItsAgentLeavesThePrimaryInPlace(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1})
	in.Healthy(t)
	primary := in.PrimaryNode(t)
	direct, conn := testkit.Connect(t, primary.DSN), testkit.Connect(t, in.DSN(0))
	run(t, conn, "create temp table work (id int)")
	l := startLoad(t, 1, func(ctx context.Context, _ int) error {
		_, err := conn.Exec(ctx, "insert into work values (1)")
		return err
	})
	in.install(fmt.Appendf(nil, "#!/bin/sh\ncase $* in *dry-run) ;; *) sleep 1.5;; esac\nexec %s \"$@\"\n", testkit.Binary(t)))
	in.logs(primary.Name, "still the primary", func() { testkit.Must(t, syscall.Kill(primary.AgentPID, syscall.SIGUSR2)) })
	l.advance(10)
	run(t, direct, "create table still_here ()")
}
