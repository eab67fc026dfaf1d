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
	lasted time.Duration // until when a turn last left some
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
	if b.taken += len(rest); !b.empty() {
		b.lasted = now
	}
	return rest
}

func (e *epoll) hurry() { e.backlog.due = 0 }

// crowded reports whether clients have had to wait lately.
func (b *backlog) crowded() bool { return b.lasted != 0 && b.polled-b.lasted < longestPutOff }

// favour follows output to a client in a crowd. If others wait for that one, its answer is read as soon as a server's would be.
// Otherwise each statement of a block would queue behind all the new requests, with its backend and its locks held.
func (k *epollLink) favour() {
	if k.dialled || !k.epoll.backlog.crowded() {
		return
	}
	h, may := k.conn.handler.(Holder)
	if k.favoured = may && h.KeepsOthersWaiting(); !k.favoured {
		return
	}
	op := unix.EPOLL_CTL_MOD
	if !k.amongServers {
		op = unix.EPOLL_CTL_ADD
	}
	if k.controlIn(k.epoll.serversFD, op, unix.EPOLLIN|unix.EPOLLONESHOT) == nil { // or else it waits its turn
		k.amongServers = true
	}
}
