package check

import (
	"time"

	"holdfast/internal/tools/drill/history"
)

// checkListeners requires that a connection hears of no transaction that did not commit, and exactly once
// of each that was sent after its LISTEN and acknowledged before its last round trip.
func (c *checker) checkListeners() {
	type connection struct {
		session int32
		logins  uint16
	}
	type listener struct {
		from, until time.Duration
		heard       map[int64]bool
	}
	listeners := map[connection]*listener{}
	var senders []*history.Op
	for i := range c.Ops {
		op := &c.Ops[i]
		if op.Hazard != history.Listeners || op.Kind == history.Inspect {
			continue
		}
		on := connection{op.Session, op.Logins}
		if op.Kind == history.Listen && listeners[on] == nil {
			listeners[on] = &listener{heard: map[int64]bool{}}
		}
		switch l := listeners[on]; {
		case op.Outcome != history.Acknowledged:
		case l == nil:
			senders = append(senders, op)
		case l.from == 0:
			l.from = op.Done
		default:
			l.until = op.Sent
		}
	}
	for _, n := range c.Heard {
		op := &c.Ops[c.index[n.Listen]]
		l := listeners[connection{op.Session, op.Logins}]
		if sender, sent := c.index[n.Sender]; !sent || c.fates[sender] != committed {
			c.blame(P7, op, "it was notified by operation %d, which did not commit", n.Sender)
		} else if l.heard[n.Sender] {
			c.blame(P3, op, "it was notified twice by operation %d", n.Sender)
		}
		l.heard[n.Sender] = true
	}
	for on, l := range listeners {
		for _, op := range senders {
			if op.Sent > l.from && op.Done < l.until && !l.heard[op.ID] {
				c.blame(P5, op, "session %d listened throughout, and was not notified", on.session)
			}
		}
	}
}
