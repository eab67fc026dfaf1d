package operate

import (
	"fmt"
	"net"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// lockOrders returns a direct connection whose block keeps every write to a new table waiting.
func lockOrders(t *testing.T, in *installation) *pgx.Conn {
	run(t, testkit.Connect(t, in.DSN(0)), "create table orders (id int primary key)")
	direct := testkit.Connect(t, in.PrimaryNode(t).DSN)
	run(t, direct, "begin", "insert into orders values (1)")
	return direct
}

func awaitTrue(t *testing.T, conn *pgx.Conn, condition string) {
	t.Helper()
	testkit.Eventually(t, condition, func() error {
		if got := value(t, conn, "select ("+condition+")::text"); got != "true" {
			return fmt.Errorf("it is %s", got)
		}
		return nil
	})
}

const orderWaits = "exists (select from pg_locks where not granted and locktype = 'transactionid')"

func TestACancelOutlivesTheWorkerThatNeverSawIt(t *testing.T) {
	t.Parallel()
	in, ctx := startInstallation(t, local.Options{Proxies: 2, Replicas: testkit.None}), testkit.Context(t)
	direct := lockOrders(t, in)
	for through := range 2 {
		conn, ended := testkit.Connect(t, in.DSN(0)), make(chan error, 1)
		address := testkit.Connect(t, in.DSN(through)).PgConn().Conn().RemoteAddr().String()
		request, err := (&pgproto3.CancelRequest{ProcessID: conn.PgConn().PID(), SecretKey: conn.PgConn().SecretKey()}).Encode(nil)
		testkit.Must(t, err)
		go func() {
			_, err := conn.Exec(ctx, "insert into orders values (1)")
			ended <- err
		}()
		awaitTrue(t, direct, orderWaits)
		testkit.Freeze(t, in.only(local.WorkerPIDs, 0))
		cancel, err := net.Dial("tcp", address)
		testkit.Must(t, err)
		_, err = cancel.Write(request)
		if testkit.Must(t, err); through == 1 {
			_, _ = cancel.Read(make([]byte, 1)) // until that proxy has given up on the frozen one
		}
		in.killWorker()
		// A worker that is seconds late refuses the write in any case.
		if err := testkit.Receive(t, ended); err == nil || allowed(err, "57014", "40001") != nil {
			t.Errorf("the write that was cancelled through proxy %d got %v", through+1, err)
		}
		cancel.Close()
		awaitTrue(t, direct, "not "+orderWaits)
	}
}

func TestAWriteOutlivesItsClientAndThenItsWorker(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	direct := lockOrders(t, in)
	client, err := testkit.Connect(t, in.url(0, "disable")).PgConn().Hijack()
	testkit.Must(t, err)
	defer client.Conn.Close()
	client.Frontend.Send(&pgproto3.Query{String: "insert into orders values (1)"})
	client.Frontend.Send(&pgproto3.Terminate{})
	testkit.Must(t, client.Frontend.Flush())
	testkit.Must(t, client.Conn.(*net.TCPConn).CloseWrite())
	awaitTrue(t, direct, orderWaits)
	in.killWorker()
	run(t, direct, "rollback")
	reply, err := client.Frontend.Receive()
	testkit.Must(t, err)
	want := "1"
	if e, failed := reply.(*pgproto3.ErrorResponse); failed && e.Code == "40001" {
		want = "0"
	}
	if got := value(t, direct, "select count(*)::text from orders"); got != want {
		t.Errorf("there are %s rows after %+v", got, reply)
	}
}
