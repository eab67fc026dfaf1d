package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/tools/testkit"
)

type thing struct {
	Name   string        `json:"name"`
	Count  uint64        `json:"count"`
	Ready  bool          `json:"ready"`
	Waited time.Duration `json:"waited"`
	At     time.Time     `json:"at"`
	Hidden int
}

var (
	things   = []thing{{"a\xff", 7, true, 1500 * time.Millisecond, time.Unix(1e9, 0), 1}, {}}
	commands = []Command{
		View("SHOW THINGS", "", func(context.Context) ([]thing, error) { return things, nil }),
		{Name: "KILL", Argument: "name", Run: func(_ context.Context, name string) ([][]any, error) {
			return nil, errors.New("cannot kill <" + name + ">")
		}},
	}
)

func connect(t *testing.T) *pgx.Conn {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Must(t, err)
	defer l.Close()
	go func() {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		b := pgproto3.NewBackend(conn, conn)
		_, _ = b.ReceiveStartupMessage()
		b.Send(&pgproto3.AuthenticationOk{})
		_ = b.Flush()
		_ = Serve(t.Context(), conn, commands)
	}()
	return testkit.Connect(t, "postgres://x@"+l.Addr().String()+"/x?sslmode=disable")
}

func TestViewInEveryProtocolMode(t *testing.T) {
	conn := connect(t)
	testkit.Must(t, conn.Ping(t.Context()))
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		tx, err := conn.Begin(t.Context())
		testkit.Must(t, err)
		rows, _ := tx.Query(t.Context(), "/* x; */ show  Things; -- y", mode)
		got, err := pgx.CollectRows(rows, pgx.RowToMap)
		testkit.Must(t, errors.Join(err, tx.Commit(t.Context())))
		got[0]["at"] = got[0]["at"].(time.Time).Unix()
		if want := "[map[at:1000000000 count:7 name:a\uFFFD ready:true waited:1.5] map[at:<nil> count:0 name: ready:false waited:0]]"; fmt.Sprint(got) != want {
			t.Errorf("%v: %v", mode, got)
		}
	}
}

func TestACommandsSequelWaitsForItsWholeAnswer(t *testing.T) {
	for name, request := range map[string][]pgproto3.FrontendMessage{
		"simple":   {&pgproto3.Query{String: "stop"}},
		"extended": {&pgproto3.Parse{Query: "stop"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}},
	} {
		var in, out bytes.Buffer
		client := pgproto3.NewFrontend(nil, &in)
		for _, msg := range request {
			client.Send(msg)
		}
		testkit.Must(t, client.Flush())
		var sent []string
		stop := Command{Name: "STOP", Run: func(context.Context, string) ([][]any, error) { return nil, nil }, After: func() { sent = append(sent, out.String()) }}
		testkit.Must(t, Serve(t.Context(), struct {
			io.Reader
			io.Writer
		}{&in, &out}, []Command{stop}))
		if len(sent) != 1 || !strings.HasSuffix(sent[0], "STOP\x00Z\x00\x00\x00\x05I") {
			t.Errorf("%s: it ran after %q", name, sent)
		}
	}
}

func TestErrorsLeaveTheSessionUsable(t *testing.T) {
	conn := connect(t)
	for text, want := range map[string]string{
		"select 1":         "unknown command: select 1",
		"kill":             "usage: KILL name",
		`kill ""`:          "usage: KILL name",
		"show things now":  "usage: SHOW THINGS",
		`KILL "a ""b"";c"`: `cannot kill <a "b";c>`,
		"kill Sales":       "cannot kill <Sales>",
	} {
		_, simple := conn.Exec(t.Context(), text)
		extended := conn.PgConn().ExecParams(t.Context(), text, nil, nil, nil, nil).Read().Err
		if !strings.Contains(fmt.Sprint(simple), want) || !strings.Contains(fmt.Sprint(extended), want) {
			t.Errorf("%s: %v and %v, want %q", text, simple, extended, want)
		}
	}
}

func play(input []byte) string {
	var output bytes.Buffer
	_ = Serve(context.Background(), struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(input), &output}, commands)
	var kinds []string
	for f := pgproto3.NewFrontend(&output, nil); ; {
		msg, err := f.Receive()
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return strings.ReplaceAll(strings.Join(kinds, " "), "*pgproto3.", "")
		} else if err != nil {
			return "unreadable: " + err.Error()
		}
		kinds = append(kinds, fmt.Sprintf("%T", msg))
	}
}

func suspending() (input []byte) {
	for _, msg := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "show things"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Execute{MaxRows: 1},
		&pgproto3.Describe{ObjectType: 'P', Name: "none"}, &pgproto3.Query{String: "skipped"}, &pgproto3.Sync{},
	} {
		input, _ = msg.Encode(input)
	}
	return input
}

func TestSuspensionAndSkipping(t *testing.T) {
	want := "ReadyForQuery ParseComplete BindComplete DataRow PortalSuspended DataRow CommandComplete ErrorResponse ReadyForQuery"
	if got := play(suspending()); !strings.HasSuffix(got, want) {
		t.Fatal(got)
	}
}

func FuzzServe(f *testing.F) {
	f.Add(suspending())
	f.Add([]byte("Q\x00\x00\x00\x0bkill '\x00Q\x7f\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if got := play(input); strings.HasPrefix(got, "unreadable") {
			t.Fatal(got)
		}
	})
}

func TestASessionThatTheProxyEndsIsToldSo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var out bytes.Buffer
	_ = Serve(ctx, struct {
		io.Reader
		io.Writer
	}{iotest.ErrReader(net.ErrClosed), &out}, commands)
	if !bytes.Contains(out.Bytes(), []byte("C57P01\x00")) {
		t.Errorf("it got %q", out.Bytes())
	}
}
