package postgres_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/procfs"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func TestACommitWhoseWaitIsCutStaysHiddenUntilTheQuorumHasIt(t *testing.T) {
	settings := map[int]map[string]string{
		15: {"logging_collector": "on", "log_destination": "csvlog", "log_error_verbosity": "terse"},
		18: {"log_destination": "syslog", "log_min_messages": "panic", "update_process_title": "off", "log_line_prefix": "%a waiting for 0/1"},
	}
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, func(o *engine.Options) { maps.Copy(o.Settings, settings[version]) })
		up, reader := a.upstream(2), a.connect()
		a.exec("alter system set log_min_messages = error", "select pg_reload_conf()")
		a.tendUntil("pg_read_file('postgresql.auto.conf') !~ 'log_min_messages'")
		a.await("current_setting('log_min_messages') = 'warning'")
		for i, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
			b.settle()
			pid, done := a.cutWait(reader, i, signal)
			// Another signal interrupts the write, which then begins again.
			testkit.Must(t, syscall.Kill(pid, syscall.SIGHUP))
			a.exec("do $$ begin raise warning 'canceling wait for synchronous replication due to user request waiting for 0/1'; end $$")
			a.wantHeld(reader, pid, i)
			b.follow(up)
			if err := testkit.Receive(t, done); (err != nil) != (signal == syscall.SIGTERM) {
				t.Errorf("after %v the commit gives %v", signal, err)
			}
			b.await(fmt.Sprintf("exists (select from t where id = %d)", i))
		}

		a.exec("alter database app set log_min_messages = error")
		if faults, err := a.Silenced(a.ctx); err != nil || len(faults) != 1 || !strings.HasPrefix(faults[0], "the database app has log_min_messages = error") {
			t.Errorf("the faults are %q (%v)", faults, err)
		}
	})
}

func TestTheGateIsWokenOrTakesItsServerDown(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create table t (id int)")
		gate, reader := a.gate(), a.connect()

		testkit.Must(t, errors.Join(syscall.Kill(gate, syscall.SIGTERM), syscall.Kill(gate, syscall.SIGSTOP)))
		logged := a.begin("do $$ begin raise log 'a line'; end $$")
		testkit.Eventually(t, "the line to be logged", func() error {
			if status, err := a.Status(a.ctx); err != nil || status.Warning != "" || len(logged) == 0 {
				return fmt.Errorf("the warning is %q, and the error %w", status.Warning, err)
			}
			return <-logged
		})

		testkit.Must(t, a.SetQuorum(a.ctx, cluster.Quorum{Standbys: []string{"b"}, Need: 1}))
		pid, _ := a.cutWait(reader, 1, syscall.SIGINT)
		testkit.Must(t, syscall.Kill(gate, syscall.SIGKILL))
		testkit.Receive(t, a.exited)
		a.wantHeld(reader, pid, 1)
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))

		// A process that is held does not keep the server from stopping tidily, and the gate goes with it.
		a.promote(3, "b")
		gate = a.gate()
		a.cutWait(a.connect(), 2, syscall.SIGINT)
		testkit.Must(t, a.Quit(a.ctx))
		if _, err := os.Stat(a.DataPath("postmaster.pid")); err == nil {
			t.Error("the postmaster had to be killed")
		}
		testkit.Eventually(t, "the gate to end", func() error {
			if engine.State(gate) != 0 {
				return errors.New("it has not")
			}
			return nil
		})
	})
}

// A connection that has streamed through b's slot, and stays, stands for a sender that has freed the slot on its way out.
func TestAStandbysSenderStartsOnlyOnceItsFormerOneHasGone(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		b.settle()
		a.await("not exists (select from pg_stat_replication)")
		config := a.Admin().Config
		config.RuntimeParams["replication"] = "true"
		former, err := pgconn.ConnectConfig(a.ctx, &config)
		testkit.Must(t, err)
		defer former.Conn().Close()
		former.Frontend().Send(&pgproto3.Query{String: `START_REPLICATION SLOT "` + slots.Name("b") + `" ` + a.text("pg_current_wal_flush_lsn()")})
		former.Frontend().Send(&pgproto3.CopyDone{})
		testkit.Must(t, former.Frontend().Flush())
		for ready := false; !ready; {
			message, err := former.ReceiveMessage(a.ctx)
			testkit.Must(t, err)
			_, ready = message.(*pgproto3.ReadyForQuery)
		}

		const streams = "exists (select from pg_stat_replication where application_name = 'b@2' and state <> 'startup')"
		offset := b.Process.LogSize()
		b.follow(a.upstream(2))
		testkit.Eventually(t, "the standby to be refused twice", func() error {
			if a.want(streams, "false"); bytes.Count(b.Process.LogSince(offset), []byte("could not start WAL streaming")) < 2 {
				return errors.New("it has not been")
			}
			return nil
		})
		former.Conn().Close()
		a.await(streams)
	})
}

func TestAServerWithoutAGateSaysSo(t *testing.T) {
	t.Parallel()
	a := newNode(t, testkit.Versions[0], "a")
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	command, err := procfs.NewProc(a.Process.PID())
	testkit.Must(t, err)
	args, err := command.CmdLine()
	testkit.Must(t, errors.Join(err, a.Quit(a.ctx)))
	testkit.Must(t, a.Process.Start(a.Command(t.Context(), "postgres", append(args[1:], "-c", "log_replication_commands=off")...)))
	testkit.Eventually(t, "its status to say so", func() error {
		if status, err := a.Status(a.ctx); err != nil || !strings.Contains(status.Warning, "started without holdfast-gate") {
			return fmt.Errorf("the warning is %q, and the error %w", status.Warning, err)
		}
		return nil
	})
	if faults, err := a.Silenced(a.ctx); faults != nil || err != nil {
		t.Errorf("its settings are faulted too: %q (%v)", faults, err)
	}
	testkit.Must(t, a.Quit(a.ctx))
}

// upstream is for a primary of the first history that it has written.
func (n *node) upstream(epoch uint64) cluster.Upstream {
	n.t.Helper()
	text, err := os.ReadFile(n.DataPath(fmt.Sprintf("pg_wal/%08X.history", epoch)))
	testkit.Must(n.t, err)
	history, err := cluster.ParseHistory(text, epoch)
	testkit.Must(n.t, err)
	return cluster.Upstream{Name: n.opts.Name, SQLAddr: n.opts.Listen, Epoch: epoch, History: history}
}

// gate is the postmaster's parent.
func (n *node) gate() int {
	n.t.Helper()
	postmaster, err := procfs.NewProc(n.Process.PID())
	testkit.Must(n.t, err)
	stat, err := postmaster.Stat()
	testkit.Must(n.t, err)
	if stat.PPID == os.Getpid() {
		n.t.Fatal("the server has no gate")
	}
	return stat.PPID
}

// cutWait inserts a row that no standby acknowledges, and signals its backend.
func (n *node) cutWait(reader *pgx.Conn, id int, signal syscall.Signal) (pid int, done <-chan error) {
	n.t.Helper()
	done = n.begin(fmt.Sprintf("insert into t values (%d)", id))
	n.await(commitWaiting)
	pid = n.signal("pg_stat_activity where wait_event = 'SyncRep'", signal)
	n.wantHeld(reader, pid, id)
	return pid, done
}

// wantHeld waits until the backend sleeps in a write to its standard error. Its row must not show.
func (n *node) wantHeld(reader *pgx.Conn, pid, id int) {
	n.t.Helper()
	testkit.Eventually(n.t, "the backend to be held", func() error {
		call, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/syscall")
		if shown := holds(n.ctx, reader, fmt.Sprintf("not exists (select from t where id = %d)", id)); shown != nil {
			n.t.Fatalf("a commit that no standby has is shown: %v", shown)
		}
		if !bytes.HasPrefix(call, fmt.Appendf(nil, "%d 0x2 ", syscall.SYS_WRITE)) {
			return fmt.Errorf("it is in %s (%w)", call, err)
		}
		return nil
	})
}
