package pgservices_test

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

const victim = "HOLDFAST_TEST_FREEZE"

func TestABackendGoesOnWhenTheAgentThatHoldsItStillIsKilled(t *testing.T) {
	if pid, err := strconv.Atoi(os.Getenv(victim)); err == nil { // this process plays the agent
		process, err := os.FindProcess(pid)
		testkit.Must(t, err)
		_, err = pgservices.Freeze(process)
		testkit.Must(t, err)
		time.Sleep(testkit.Patience)
		return
	}
	name := t.Name()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn := testkit.Connect(t, testkit.StartPostgres(t, version).DSN)
		pid := int(conn.PgConn().PID())
		agent := testkit.Command(t, os.Args[0], "-test.run=^"+name+"$")
		agent.Env = append(os.Environ(), fmt.Sprint(victim, "=", pid))
		testkit.Must(t, agent.Start())
		testkit.Eventually(t, "the backend to stop", func() error {
			if state := engine.State(pid); state != 'T' {
				return fmt.Errorf("its state is %c", state)
			}
			return nil
		})
		testkit.Must(t, agent.Process.Kill())
		_ = agent.Wait() // it was killed
		if engine.State(pid) == 'T' {
			t.Error("the backend is still stopped")
		}
		testkit.Must(t, conn.Ping(testkit.Context(t)))
	})
}
