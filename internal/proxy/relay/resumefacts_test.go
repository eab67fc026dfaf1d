package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/shared/effects"
)

var bothProtocols = [...][]byte{simpleQuery(insertRow), runs(insertRow)}

// sendInBlock returns a client whose write is on its way to a backend, and is checkpointed so.
func sendInBlock(t *testing.T, request []byte) (*simulation, *keptClient) {
	w := newSimulation(t, 1, 2)
	c := w.newClient().keep()
	w.want("a first write", c.query(insertRow)+c.query("begin"), "")
	c.s.Receive(request)
	w.playUntil(func() bool { return c.s.w.flight.Pending() > 0 })
	c.checkpoint()
	return w, c
}

func TestASuccessorRunsNothingAgainBeforeTheFence(t *testing.T) {
	for _, request := range bothProtocols {
		w, c := sendInBlock(t, request)
		first := c.s.backend.id.PID
		c.inherit()
		w.playUntil(func() bool { return c.s.w.started })
		for _, s := range w.servers {
			w.want("the first run's backend lives", s.id.PID == first && !s.dead, false)
		}
		w.want("the answer", c.answer(), "")
	}
}

func TestAWriteRunsAgainAfterItsWorkerHasHung(t *testing.T) {
	const hang = time.Minute
	for _, request := range bothProtocols {
		w, c := sendInBlock(t, request)
		c.inherit(func(in *takeover.Inherited) { in.StillFor = hang })
		c.inherit()
		w.want("the agent is asked about all of the hang", c.s.kept.Heir().Doubt.Unwatched > hang, true)
		w.want("the answer", c.answer(), "")
	}
}

func TestAWriteThatMayHaveBeenTerminatedIsNotRunAgain(t *testing.T) {
	for _, request := range bothProtocols {
		w, c := sendInBlock(t, request)
		c.inherit(func(in *takeover.Inherited) { in.Unwatched = true })
		c.inherit()
		w.want("the answer", c.answer(), failure.CodeSerialization)
	}
}

func TestACancelWaitsForItsSessionToArrive(t *testing.T) {
	for _, request := range bothProtocols {
		for after, want := range map[time.Duration]string{time.Millisecond: failure.CodeCanceled, -time.Millisecond: ""} {
			cancel := func(c *keptClient) {
				began := c.s.w.clock.Began()
				c.w.now += time.Second
				c.inherit(func(in *takeover.Inherited) { c.w.relay.CancelBegunBy(in.Key, began+after) })
			}
			w, c := sendInBlock(t, request)
			cancel(c)
			w.want("the answer to what was sent", c.answer(), want)

			w = newSimulation(t, 1, 2)
			c = w.newClient().keep()
			w.relay.Pause("")
			c.s.Receive(request)
			c.checkpoint()
			cancel(c)
			w.relay.Resume("")
			w.want("the answer to what had waited", c.answer(), want)
		}
	}
}

func TestTheWaitForAPrimaryRunsOnAcrossWorkers(t *testing.T) {
	for _, request := range bothProtocols {
		w := newSimulation(t, 1, 2)
		c, hold := w.newClient().keep(), w.relay.cfg.Hold
		w.crash()
		w.wait(hold)
		c.s.Receive(request)
		for range 2 {
			w.wait(hold * 35 / 100)
			c.checkpoint()
			c.inherit()
		}
		w.want("before the limit", len(c.link.out), 0)
		w.wait(hold * 3 / 10)
		w.want("at the limit", c.answer(), failure.CodeNoPrimary)
	}
}

func TestOneCheckpointCarriesAWaitInAQueueToTheNextWorker(t *testing.T) {
	w := newSimulation(t, 1, 1)
	c, hold, checkpoints := w.newClient().keep(), w.relay.cfg.Hold, 0
	blockQueue(w)
	sent := w.now
	for c.s.Receive(simpleQuery(insertRow)); w.now-sent < hold*4/10; w.wait(sweepEvery) {
		if c.touched {
			c.checkpoint()
			c.touched, checkpoints = false, checkpoints+1
		}
	}
	w.want("checkpoints, with that of its input", checkpoints, 2)
	c.inherit()
	w.wait(hold / 2)
	w.want("before the limit", len(c.link.out), 0)
	w.wait(hold / 10)
	w.want("at the limit", c.answer(), failure.NoBackend.Code)
}

func TestTheTimeBeforeAnOutageCountsAcrossWorkers(t *testing.T) {
	for _, request := range bothProtocols {
		w := newSimulation(t, 1, 2)
		c, hold := w.newClient().keep(), w.relay.cfg.Hold
		w.wait(hold)
		w.crash()
		c.s.Receive(request)
		began := c.s.w.clock.Began() - hold*35/100 // as if it had been running
		c.s.w.clock.Answered()
		c.s.w.clock.Awaited(began)
		w.wait(hold * 12 / 100)
		c.checkpoint()
		c.inherit()
		w.wait(hold * 43 / 100)
		w.want("before the limit", len(c.link.out), 0)
		w.wait(hold / 10)
		w.want("at the limit", c.answer(), failure.CodeNoPrimary)
	}
}

func TestASuccessorHasAMomentForAVerdictWhateverTheRequestHasWaited(t *testing.T) {
	w, c := sendInBlock(t, simpleQuery(insertRow))
	w.crash()
	w.now += w.relay.cfg.Hold
	c.inherit(func(in *takeover.Inherited) { in.Owed, in.WaitingSince = true, w.Clock().Add(-w.relay.cfg.Hold) })
	w.wait(w.relay.longWait() / 2)
	w.want("it still waits", c.s.kept.Heir().Waits(), true)
}

func TestAWaitForAnInheritedVerdictRunsOnAcrossWorkers(t *testing.T) {
	w, c := sendInBlock(t, simpleQuery(insertRow))
	w.crash()
	c.inherit()
	w.wait(w.relay.cfg.Hold / 2)
	c.checkpoint()
	c.inherit()
	w.wait(w.relay.cfg.Hold / 2)
	w.want("it still waits", c.s.kept.Heir().Waits(), false)
}

func TestIdleTimeRunsOnAcrossWorkers(t *testing.T) {
	for setting, last := range map[string]string{"idle_session_timeout": readCount, "idle_in_transaction_session_timeout": "begin"} {
		for _, asksAgain := range []bool{false, true} {
			w := newSimulation(t, 1, 2)
			c := w.newClient().keep()
			c.s.settings.Set(setting, "12s")
			c.s.eager.Outdate()
			w.want("the last request", c.query(last), "")
			for range 3 {
				c.checkpoint()
				w.wait(3 * time.Second)
				c.inherit()
			}
			if asksAgain {
				c.query("")
			}
			w.wait(2 * time.Second)
			w.want(setting+" has ended it early", c.s.closed, false)
			w.wait(2 * time.Second)
			w.want(setting+" has ended it", c.s.closed, !asksAgain)
		}
	}
}

func TestASuccessorDoesNotAcknowledgeACommitWithoutItsNotices(t *testing.T) {
	for defers, want := range map[bool]string{false: "", true: failure.CodeOutcomeUnknown} {
		w, c := sendInBlock(t, simpleQuery(insertRow))
		w.want("the write", c.answer(), "")
		c.s.Receive(simpleQuery("commit"))
		w.playUntil(func() bool { return c.s.w.commit.Token != 0 })
		c.s.w.triggers.Note(&effects.Statement{DefersNotices: defers})
		c.checkpoint()
		c.s.client.Attach(nil) // the worker is dead
		w.playUntil(func() bool { return w.rows[insertRow] == 2 })
		c.inherit()
		w.want("the answer", c.answer(), want)
	}
}

func TestAnOutageThatBeginsWhileAWorkerHangsCountsFromThen(t *testing.T) {
	for _, request := range bothProtocols {
		w, c := sendInBlock(t, request)
		hold := w.relay.cfg.Hold
		w.crash()
		c.inherit(func(in *takeover.Inherited) { in.Began, in.StillFor = in.Began.Add(-hold/2), hold/2 })
		w.wait(hold * 4 / 10)
		w.want("before the limit", len(c.link.out), 0)
		w.wait(hold / 10)
		w.want("it still waits at the limit", len(c.link.out) == 0, false)
	}
}
