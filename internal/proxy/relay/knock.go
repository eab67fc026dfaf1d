package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/wire"
)

// A backend that is terminated while it is idle may be handed out before its FATAL has arrived. That FATAL
// looks like one for a statement that waits for a lock, and has sent nothing yet. So a message that cannot
// wait goes first. A server sends the replies that it has kept ahead of a FATAL, and that tells the two apart.

var closeNothing = wire.AppendText(nil, wire.Close, "S"+exchange.NoStatement)

// knock starts an attempt on a backend that was idle. A standby's FATAL ends no session, and a pinned backend's is always its session's.
func (s *Session) knock() {
	if b := s.backend; !b.replica && s.pin == 0 && b.queue.Len() == 0 {
		s.send(closeNothing, exchange.Prelude).readAs(exchange.Knocked)
	}
}

// endedWith takes the server's FATAL. One that comes in answer to a knock was meant for nobody, and nothing has run.
func (b *Backend) endedWith(cause *wire.Error) {
	if b.queue.Len() == 0 || b.queue.Front().reads != exchange.Knocked {
		b.lose(cause)
		return
	}
	b.turnedAway()
}
