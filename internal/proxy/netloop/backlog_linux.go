package netloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// A turn reads from every server, and from only a few clients. Their requests are then answered before many more are
// begun, so the state of those at work stays in the processor's cache. See journal/short-path.md.
const (
	clientsPerTurn = 32
	// longestPutOff bounds the time in the socket that this adds, which no deadline sees. Refusals are sent early by more.
	longestPutOff = 100 * time.Millisecond
)

// backlog is the clients' events of the last full poll that no turn has taken yet.
type backlog struct {
	events []unix.EpollEvent
	taken  int
	polled time.Duration // when that poll ended
	due    time.Duration // when all must be taken
}

func (b *backlog) empty() bool { return b.taken == len(b.events) }

// begin follows a full poll. The input that it has found came after the one before.
func (b *backlog) begin(now time.Duration) {
	b.events, b.taken, b.polled, b.due = b.events[:0], 0, now, b.polled+longestPutOff
}

// take returns a turn's events, the oldest first.
func (b *backlog) take(now time.Duration) []unix.EpollEvent {
	rest := b.events[b.taken:]
	if now < b.due {
		rest = rest[:min(len(rest), clientsPerTurn)]
	}
	b.taken += len(rest)
	return rest
}

func (e *epoll) hurry() { e.backlog.due = 0 }
