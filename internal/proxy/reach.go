package proxy

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"holdfast/internal/shared/control"
)

// reachTimeouts are those of the attempts. A lost packet or two must not pass for a cut, and nor must a distant host.
var reachTimeouts = [...]time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}

func (w world) Reach(node control.Node, done func(reached bool)) {
	w.aside(callTimeout, func(ctx context.Context) func() {
		reached := answers(ctx, node.SQLAddr)
		return func() { done(reached) }
	})
}

// answers reports whether a host takes or refuses a connection.
func answers(ctx context.Context, addr string) bool {
	for _, timeout := range reachTimeouts {
		conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", addr)
		if err == nil {
			conn.Close()
		}
		failure, _ := errors.AsType[*net.OpError](err)
		_, unresolved := errors.AsType[*net.DNSError](err)
		if failure == nil || unresolved || !failure.Timeout() && !errors.Is(err, syscall.EHOSTUNREACH) && !errors.Is(err, syscall.ENETUNREACH) {
			return true
		}
	}
	return false
}
