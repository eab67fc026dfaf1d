package relay

import (
	"testing"
	"time"
)

func TestALateCancelSparesALaterRequest(t *testing.T) {
	for late, want := range map[time.Duration]string{0: codeCanceled, time.Nanosecond: ""} {
		w := newSimulation(t, 1, 4)
		c := w.newClient()
		w.want("a first read", c.query(readCount), "")
		by := w.now - late
		c.s.Receive(longQuery)
		w.playUntil(func() bool { return c.s.w.pending > 0 })
		w.relay.CancelBegunBy(c.s.key, by)
		w.play(2 * longRead)
		w.want("the answer", c.answer(), want)
	}
}
