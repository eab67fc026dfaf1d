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

func TestASignalThatFailedIsSentAgain(t *testing.T) {
	for name, stop := range map[string]func(*Relay, *Session){
		"a cancel": func(r *Relay, s *Session) { r.Cancel(s.key) },
		"a hangup": func(_ *Relay, s *Session) { s.Closed() },
	} {
		w := newSimulation(t, 1, 2)
		c := w.newClient()
		w.rowHolder, w.failedSignals = &server{}, 3
		w.want("the blocked write", c.query("begin")+c.query(lockRow), noAnswer)
		stop(w.relay, c.s)
		w.wait(time.Second)
		w.want("the signals that reached the write after "+name, w.signals, 1)
	}
}
