package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestAnAcknowledgedAlterSystemSurvivesACrash(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := slotRig(t, version, local.Options{Configure: patient})
		r.Healthy(t)
		client, standbys := testkit.Connect(t, r.DSN(0)), r.Standbys(t)
		for i := range 10 {
			value := fmt.Sprintf("work_mem = '%dMB'", 10+i)
			if sql := "alter system set " + value; i%2 == 0 {
				testkit.Must(t, client.PgConn().Exec(r.ctx(), sql).Close())
			} else {
				testkit.Must(t, client.PgConn().ExecParams(r.ctx(), sql, nil, nil, nil, nil).Read().Err)
			}
			first, _ := os.ReadFile(filepath.Join(standbys[0].DataDir, "postgresql.auto.conf"))
			second, _ := os.ReadFile(filepath.Join(standbys[1].DataDir, "postgresql.auto.conf"))
			if !strings.Contains(string(first)+string(second), value) {
				t.Fatalf("%s was acknowledged, and no standby has it", value)
			}
		}

		for _, name := range []string{"app.rate$eur", "app.rate.eur"} {
			_, err := client.Exec(r.ctx(), "alter system set "+name+" = 5")
			if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "42602" {
				t.Fatalf("%s, which no settings file can hold, got %v", name, err)
			}
		}

		epoch, primary := r.epoch(), r.PrimaryNode(t)
		_, err := client.Exec(r.ctx(), "alter system set work_mem = '33MB'")
		r.powerOff(primary.Name)
		testkit.Must(t, err)
		r.powerOn(primary.Name)
		r.awaitEpochAfter(epoch)
		if got, err := ask(t, r.PrimaryNode(t).DSN, "current_setting('work_mem')"); got != "33MB" {
			t.Fatalf("after the failover, work_mem is %s (error: %v)", got, err)
		}

		// Standbys that cannot store a change do not say that they have it.
		r.Healthy(t)
		for _, standby := range r.Standbys(t) {
			shared := filepath.Join(r.dir(standby.Name), "server", "shared.conf")
			testkit.Eventually(t, "a folder stands in for the file", func() error { return errors.Join(os.RemoveAll(shared), os.Mkdir(shared, 0o755)) })
		}
		epoch, primary = r.epoch(), r.PrimaryNode(t)
		done := make(chan error, 1)
		go func() {
			_, err := client.Exec(r.ctx(), "alter system set work_mem = '44MB'")
			done <- err
		}()
		awaitProposal(t, primary)
		r.KillPrimary(t)
		if refusal, ok := errors.AsType[*pgconn.PgError](testkit.Receive(t, done)); !ok || refusal.Code != "08007" {
			t.Fatalf("a change that no standby had confirmed got %v", refusal)
		}
		r.awaitEpochAfter(epoch)

		// The option is never low, not even before the agent could look.
		_, err = client.Exec(r.ctx(), "begin; create subscription feed connection '' publication feed with (connect = false)")
		testkit.Must(t, err)
		var option string
		if err := client.QueryRow(r.ctx(), "select subsynccommit from pg_subscription").Scan(&option); option != "on" {
			t.Fatalf("a new subscription has synchronous_commit = %s (error: %v)", option, err)
		}
	})
}

func awaitProposal(t *testing.T, primary local.NodeInfo) {
	t.Helper()
	testkit.Eventually(t, "the gate holds the statement", func() error {
		_, err := os.Stat(filepath.Join(primary.DataDir, loggate.Proposed))
		return err
	})
}

func TestADirectAlterSystemWaitsForTheStandbys(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := slotRig(t, version, local.Options{Configure: patient})
		r.Healthy(t)
		primary, standbys := r.PrimaryNode(t), r.Standbys(t)
		client := testkit.Connect(t, primary.DSN)
		has := func(n local.NodeInfo, value string) bool {
			text, _ := os.ReadFile(filepath.Join(n.DataDir, "postgresql.auto.conf"))
			return strings.Contains(string(text), value)
		}
		start := func(value string) <-chan error {
			done := make(chan error, 1)
			go func() {
				_, err := client.Exec(r.ctx(), "alter system set "+value)
				done <- err
			}()
			return done
		}

		// A signal has the backend begin its call again.
		thaw := testkit.Freeze(t, primary.AgentPID)
		done := start("work_mem = '11MB'")
		awaitProposal(t, primary)
		testkit.Must(t, syscall.Kill(int(client.PgConn().PID()), syscall.SIGUSR1))
		if len(done) > 0 || has(primary, "11MB") {
			t.Fatal("the statement has not waited for the agent")
		}
		thaw()
		testkit.Must(t, testkit.Receive(t, done))
		if !has(primary, "11MB") || !has(standbys[0], "11MB") && !has(standbys[1], "11MB") {
			t.Fatal("the statement was acknowledged, and no quorum has its value")
		}

		// One standby's host does not allow so deep a stack.
		limit := unix.Rlimit{Cur: 4 << 20, Max: 4 << 20}
		testkit.Must(t, unix.Prlimit(standbys[0].AgentPID, unix.RLIMIT_STACK, &limit, nil))
		local.KillServer(standbys[0].DataDir)
		awaitAnswer(t, standbys[0].DSN, "select count(*) from pg_stat_wal_receiver where status = 'streaming'", "1")
		if refusal, ok := errors.AsType[*pgconn.PgError](testkit.Receive(t, start("max_stack_depth = '5MB'"))); !ok || refusal.Code != "42501" {
			t.Fatalf("a value that a voter refuses got %v", refusal)
		}
		testkit.Eventually(t, "no node has the value", func() error {
			if has(primary, "5MB") || has(standbys[0], "5MB") || has(standbys[1], "5MB") {
				return errors.New("one has")
			}
			return nil
		})

		// A standby that is away might refuse such a value, but not any other.
		testkit.Freeze(t, standbys[0].AgentPID)
		testkit.Must(t, testkit.Receive(t, start("work_mem = '12MB'")))
		if err := testkit.Receive(t, start("max_stack_depth = '6MB'")); err == nil || has(primary, "6MB") {
			t.Fatalf("a value that a voter has not judged got %v", err)
		}
	})
}
