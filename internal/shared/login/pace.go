package login

import (
	"io"
	"net"
	"sync"
	"time"
)

const (
	// refusalGap is more than a server needs for a wrong password, since it starts a process for each.
	refusalGap = 10 * time.Millisecond
	// longestRefusal lets a client that has mistyped its password hear so during a flood.
	longestRefusal = time.Second
)

// pace spaces out the refusals of wrong passwords. No right one ever waits for it.
type pace struct {
	mu   sync.Mutex
	last time.Time
}

// turn returns when the next refusal is due.
func (p *pace) turn(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = now.Add(min(max(0, p.last.Sub(now))+refusalGap, longestRefusal))
	return p.last
}

// wait ends early if the client hangs up, so that a flood ties up no more sockets than it holds itself.
func (p *pace) wait(conn net.Conn) {
	if conn.SetDeadline(p.turn(time.Now())) == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}
