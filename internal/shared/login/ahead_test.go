package login_test

import (
	"context"
	"net"
	"testing"

	"holdfast/internal/shared/login"
	"holdfast/internal/tools/testkit"
)

func TestALineThatIsOpenedAheadServesOneLoginOrIsClosed(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	served := make(chan net.Conn, 10)
	target := login.Target{Addr: "next", Dial: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		served <- theirs
		return ours, nil
	}}
	var ahead login.Ahead
	ahead.Prepare(ctx, target, 2)
	ahead.Prepare(ctx, target, 2)
	first, second := <-served, <-served
	line, err := ahead.Open(ctx, target)
	testkit.Must(t, err)
	if len(served) != 0 {
		t.Fatal("a third connection was opened")
	}
	end()
	reads := make(chan int)
	for _, server := range []net.Conn{first, second} {
		go func() {
			n, _ := server.Read(make([]byte, 1))
			reads <- n
		}()
	}
	<-reads // the one that nobody took is closed
	if _, err := line.Socket.Write([]byte{1}); err != nil || <-reads != 1 {
		t.Fatalf("the line that was taken has been closed: %v", err)
	}
}
