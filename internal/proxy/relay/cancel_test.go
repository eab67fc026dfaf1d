package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"
)

func TestALateCancelSparesALaterRequest(t *testing.T) {
	for late, want := range map[time.Duration]string{0: failure.CodeCanceled, time.Nanosecond: ""} {
		w := newSimulation(t, 1, 4)
		c := w.newClient()
		w.want("a first read", c.query(readCount), "")
		by := w.now - late
		c.s.Receive(longQuery)
		w.playUntil(func() bool { return c.s.w.flight.Pending() > 0 })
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
		for limit := w.now + time.Second; w.signals == 0 && w.now < limit; {
			w.turn(1)
		}
		w.rowHolder = nil // the simulated write does not end at a signal
		w.wait(time.Second)
		w.want("the signals that reached the write after "+name, w.signals, 1)
	}
}

// The simulated server drops a signal for a write, as a real one does if that has yet to arrive.
func TestAWriteThatOutlastsItsCancelIsSignalledAgain(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.rowHolder = &server{}
	w.want("the blocked write", c.query("begin")+c.query(lockRow), noAnswer)
	w.relay.Cancel(c.s.key)
	w.wait(time.Second)
	w.want("more than one signal", w.signals > 1, true)
}

func TestAQueryStopsThoughItsSignalWasDropped(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.want("the block", c.query("begin")+c.query(insertRow), "")
	c.s.Receive(simpleQuery("savepoint a;" + insertRow))
	w.relay.Cancel(c.s.key)
	w.want("the Query", c.answer(), failure.CodeCanceled)
	w.want("the next requests", c.query("rollback")+c.query(insertRow), "")
}
