package patroni

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestAStandbyServesNoReadsWhileItOwesARestartpoint(t *testing.T) {
	r := start(t)
	r.healthy()
	primary := r.primary()
	awaitReadable := func(want int) {
		testkit.Eventually(t, fmt.Sprint(want, " standbys serve reads"), func() error {
			status, err := r.agents.Status(testkit.Context(t))
			streaming, readable := 0, 0
			for _, n := range status.Nodes {
				if n.Name != primary.Name && n.Streaming {
					if streaming++; n.Readable {
						readable++
					}
				}
			}
			if streaming != 2 || readable != want {
				return fmt.Errorf("%+v (error: %w)", status, err)
			}
			return nil
		})
	}
	job, admin := testkit.Connect(t, primary.URL.String()), testkit.Connect(t, primary.URL.String())
	r.run(job, "create table t (id int)")
	awaitReadable(2)

	slow := r.patroni.Members[0]
	if slow.Name == primary.Name {
		slow = r.patroni.Members[1]
	}
	checkpointer, err := strconv.Atoi(answer(testkit.Context(t), testkit.Connect(t, slow.URL.String()), "select pid::text from pg_stat_activity where backend_type = 'checkpointer'"))
	testkit.Must(t, err)
	testkit.Must(t, syscall.Kill(checkpointer, syscall.SIGSTOP))
	defer syscall.Kill(checkpointer, syscall.SIGCONT) //nolint:errcheck // in case the test ends early
	r.run(job, "begin; insert into t values (1)")
	r.run(admin, "checkpoint")
	awaitReadable(1)
	testkit.Must(t, syscall.Kill(checkpointer, syscall.SIGCONT))
	awaitReadable(2) // though the transaction is still open
}
