package postgres_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"regexp"
	"runtime"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

// The server is one that no agent has started, and its standby never comes. The blow falls as soon as the worker waits.
func TestAWorkerWithoutAGateConfirmsNoCommitThatItWaitsFor(t *testing.T) {
	t.Parallel()
	for _, blow := range []string{"cancel", "postmaster"} {
		t.Run(blow, func(t *testing.T) {
			eachVersion(t, func(t *testing.T, version int) {
				ctx := testkit.Context(t)
				source := testkit.StartPostgres(t, version, "wal_level=logical")
				server := testkit.StartPostgres(t, version, "synchronous_standby_names=nobody", "synchronous_commit=local", "wal_retrieve_retry_interval=10")
				publisher, user := testkit.Connect(t, source.DSN), testkit.Connect(t, server.DSN)
				run := func(conn *pgx.Conn, sql string) {
					_, err := conn.Exec(ctx, sql)
					testkit.Must(t, err)
				}
				await := func(conn *pgx.Conn, condition string) {
					testkit.Eventually(t, condition, func() error { return holds(ctx, conn, condition) })
				}
				run(publisher, "create table t (); create publication feed for table t")
				run(user, "create table t ()")
				run(user, "create subscription feed connection '"+source.DSN+"' publication feed with (synchronous_commit = on, copy_data = off)")
				var watch subscription.Watch
				watch.Start(func() *pgx.ConnConfig {
					config := pgservices.Harden(user.Config())
					config.RuntimeParams["synchronous_commit"] = "local" // so no barrier holds the worker
					return config
				}, slog.New(slog.DiscardHandler), func() bool { return ctx.Err() == nil })

				// The second worker comes through the turnstile.
				await(user, "exists (select from pg_locks where classid = 'pg_subscription'::regclass and not granted) and (select pid > 0 from pg_stat_subscription)")
				var worker, postmaster int
				testkit.Must(t, user.QueryRow(ctx, "select pid from pg_stat_subscription where pg_terminate_backend(pid)").Scan(&worker))
				await(user, fmt.Sprintf("select pid <> %d and received_lsn is not null from pg_stat_subscription", worker))
				testkit.Must(t, user.QueryRow(ctx, `select pid, split_part(pg_read_file('postmaster.pid'), e'\n', 1)::int from pg_stat_subscription`).Scan(&worker, &postmaster))
				var position string
				testkit.Must(t, publisher.QueryRow(ctx, "with i as (insert into t default values returning 1) select pg_current_wal_insert_lsn()::text from i").Scan(&position))
				const waits = "exists (select from pg_stat_activity where wait_event = 'SyncRep')"
				await(user, waits)
				confirmed := "select confirmed_flush_lsn > '" + position + "' from pg_replication_slots"

				if blow == "postmaster" {
					defer server.Kill()
					testkit.Must(t, syscall.Kill(postmaster, syscall.SIGKILL))
					await(publisher, "select not active from pg_replication_slots")
				} else {
					run(user, fmt.Sprintf("select pg_cancel_backend(%d)", worker))
					testkit.Eventually(t, "the signal to be blocked or acted on", func() error {
						if status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", worker)); blocksCancels.Match(status) {
							return holds(ctx, user, waits)
						}
						return holds(ctx, publisher, confirmed)
					})
				}
				if holds(ctx, publisher, confirmed) == nil {
					t.Error("the publisher has been told that the row is safe")
				}
				testkit.Must(t, watch.Trouble())
			})
		})
	}
}

var blocksCancels = regexp.MustCompile(`SigBlk:\s+0*400002\n`)

// A process can have only one tracer, so the kernel answers as on a host that restricts ptrace.
func TestAWorkerThatCannotBeShieldedIsReported(t *testing.T) {
	t.Parallel()
	ctx := testkit.Context(t)
	server := testkit.StartPostgres(t, 18)
	silent, err := net.Listen("tcp", testkit.Addr(testkit.Ports(t, 1)))
	testkit.Must(t, err)
	defer silent.Close()
	user := testkit.Connect(t, server.DSN)
	_, err = user.Exec(ctx, "create subscription feed connection 'postgres://"+silent.Addr().String()+"' publication feed with (connect = false); alter subscription feed enable")
	testkit.Must(t, err)
	login, err := silent.Accept()
	testkit.Must(t, err)
	defer login.Close()
	var worker int
	testkit.Must(t, user.QueryRow(ctx, "select pid from pg_stat_subscription").Scan(&worker))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	testkit.Must(t, unix.PtraceSeize(worker))
	testkit.Must(t, unix.PtraceInterrupt(worker))
	_, err = unix.Wait4(worker, nil, unix.WALL, nil)
	testkit.Must(t, err)
	defer func() { testkit.Must(t, unix.PtraceDetach(worker)) }()

	var watch subscription.Watch
	watch.Start(func() *pgx.ConnConfig { return pgservices.Harden(user.Config()) }, slog.New(slog.DiscardHandler), func() bool { return ctx.Err() == nil })
	testkit.Eventually(t, "the refusal", func() error {
		if trouble := watch.Trouble(); !errors.Is(trouble, unix.EPERM) {
			return errors.Join(errors.New("it is not reported"), trouble)
		}
		return nil
	})
}
