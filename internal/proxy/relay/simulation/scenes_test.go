package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"holdfast/internal/tools/testkit/seeded"
)

// scenes are those that a random schedule seldom comes to. Each is played with its fault at
// every step, and the seed decides the rest. The clients make their usual checks.
var scenes = map[string]func(w *world, a, b *client, step int){
	"a replay is refused": func(w *world, a, _ *client, step int) {
		a.do(begin, insertRow, insertRow, insertRow, insertRow)
		w.failAt(step)
		w.outage(0)
		a.do(commit)
	},
	"the rollback behind an error fails": func(w *world, a, _ *client, step int) {
		w.failAt(step)
		a.plan = [][]shape{{insertRow, mistake}, {readState}}
	},
	"the schema check behind a change of a setting fails": func(w *world, a, _ *client, step int) {
		a.do(setByCall)
		w.failAt(step)
		a.plan = [][]shape{{setByCall}, {readState}}
	},
	"a discard is interrupted": func(w *world, a, _ *client, step int) {
		a.do(setMemory)
		a.ask([]shape{discardAll})
		w.pass(step / 4)
		w.outage(hold)
	},
	"the primary that a request has waited for dies too": func(w *world, a, _ *client, step int) {
		a.do(begin, insertRow)
		w.outage(hold / 2)
		a.ask([]shape{insertRow})
		w.passUntil(func() bool { return w.opened })
		w.pass(step * 2)
		w.outage(hold)
	},
	"a slow client cancels what has committed": func(w *world, a, _ *client, step int) {
		a.scale, a.stallsTo = 1<<20, w.now+time.Second
		a.ask(append(slices.Repeat([]shape{readState}, 8), insertRow))
		w.pass(step * 4)
		a.cancel()
	},
	"a large result waits for a slow look at the catalog": func(w *world, a, b *client, step int) {
		b.do(setTenant) // so that the backend differs from the session
		a.do(begin, insertRow)
		w.looksStallTo = w.now + time.Second/2
		a.ask([]shape{readMany})
		read := w.drawn[len(w.drawn)-1]
		read.chunks, read.size = hugeChunks, 30<<10
		if w.pass(step * 40); step%2 == 1 {
			w.outage(0)
		}
	},
	"a Sync comes late": func(w *world, a, _ *client, step int) {
		a.do(begin, setName)
		a.ask([]shape{rollback})
		sync := append([]byte(nil), a.in[len(a.in)-5:]...)
		a.in = a.in[:len(a.in)-5]
		w.pass(step)
		a.send(sync)
	},
	"a function comes to write under a call": func(w *world, a, b *client, step int) {
		w.redefineUnderCall(a, b)
		w.pass(step)
		w.outage(hold)
	},
	"a function writes only while a call runs": func(w *world, a, b *client, step int) {
		slow := w.redefineUnderCall(a, b)
		slow.paused = true
		w.pass(20)
		w.defineAs(b, doesNothing)
		w.pass(100)
		w.quorumStallsTo, slow.paused = w.now+time.Second, false // so its reply is held
		w.logBarrier()
		w.pass(step)
		w.outage(0)
	},
	"a function comes to take a lock, and nobody is told": func(w *world, a, b *client, step int) {
		a.do(call)
		w.unwatched = true
		w.redefineUnannounced(true)
		w.passUntil(func() bool { return len(w.unshown) == 0 })
		w.pass(step)
		a.do(call)
		b.do(readState)
	},
	"a lock passes to another before the failover": func(w *world, a, b *client, step int) {
		a.do(begin, lockRow)
		for _, s := range w.servers {
			if len(s.writes) > 0 {
				s.vanish(w.now + time.Second)
			}
		}
		b.ask([]shape{lockRow})
		w.pass(step * 2)
		w.outage(0)
		a.do(commit)
	},
}

func TestPromisesHoldInRareScenes(t *testing.T) {
	for name, play := range scenes {
		t.Run(name, func(t *testing.T) {
			seeded.Each(t, max(1, *seeded.Schedules/4), nil, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
				return stage(newWorld(t, seed, seen), seed, play)
			})
		})
	}
}

// In these schedules the call's reply is still held when its time runs out.
func TestACallThatHasComeToWriteIsNotCalledHarmless(t *testing.T) {
	for _, seed := range []uint64{182, 536, 539, 1017, 1910} {
		w := newWorld(t, seed, seeded.Totals{})
		w.builtin = true
		stage(w, seed, scenes["a function comes to write under a call"])
	}
}

func stage(w *world, seed uint64, play func(w *world, a, b *client, step int)) uint64 {
	const steps = 24
	w.faults, w.share, w.tick, w.otherWriters = true, 8, time.Millisecond/2, 1000
	w.start(1, 2)
	w.calmDown()
	w.tick = time.Millisecond / 2
	play(w, w.clients[0], w.clients[1], int(seed%steps))
	return w.finish()
}

// The scheduler sets such writers aside, and must not forget them.
func TestWritersThatPileUpOnOneRowAreAllServed(t *testing.T) {
	seeded.Each(t, max(1, *seeded.Schedules/20), nil, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newWorld(t, seed, seen)
		w.faults, w.users, w.share = false, 1, w.pick(8, 16, 64)
		w.start(1, 2*w.share)
		w.calmDown()
		w.tick = time.Millisecond
		w.clients[0].do(begin, lockRow)
		for _, c := range w.clients[1:] {
			c.ask([]shape{lockRow})
		}
		w.pass(400)
		digest := w.finish()
		if len(w.lockings) != len(w.clients)-1 {
			t.Errorf("%d of %d have committed", len(w.lockings), len(w.clients)-1)
		}
		return digest
	})
}

// do sends each statement as a request, and waits for the answers. It leaves a block open.
func (c *client) do(statements ...shape) {
	c.w.holdsBlocks = true
	for _, what := range statements {
		c.plan = append(c.plan, []shape{what})
	}
	c.w.passUntil(func() bool { return c.gone || len(c.plan)+len(c.asked) == 0 })
}

func (w *world) pass(turns int) {
	for range turns {
		w.recover(false)
		w.turn(false)
	}
}

func (w *world) passUntil(over func() bool) {
	for began := w.now; !over(); w.pass(1) {
		if w.now-began > 3*hold {
			w.failf("the scene is stuck")
		}
	}
}

// redefineUnderCall has the function come to write while a call is on its way to the server that it returns.
func (w *world) redefineUnderCall(caller, definer *client) *server {
	w.quorumStallsTo = w.now + time.Second // so the primary serves the call
	w.logBarrier()
	caller.ask([]shape{call})
	w.passUntil(func() bool { return w.isSent("f(") != nil })
	slow := w.isSent("f(")
	slow.stall(w.now + hold)
	w.quorumStallsTo = 0
	w.defineAs(definer, writesRow)
	slow.stallsTo, w.serverStallsTo = 0, 0
	return slow
}

func (w *world) defineAs(definer *client, wanted behaviour) {
	for behaviour(len(w.drawn))%behaviours != wanted {
		definer.newStatement(readState)
	}
	before := len(w.definitions)
	definer.ask([]shape{define})
	w.passUntil(func() bool { return len(w.definitions) > before && len(w.unshown) == 0 })
}

func (w *world) outage(least time.Duration) {
	w.crash()
	w.outageTo = w.now + least
}

// failAt has every backend refuse that one of its next messages.
func (w *world) failAt(message int) {
	w.newFailIn = message
	for _, s := range w.servers {
		s.failsIn = message
	}
}

// isSent returns the server that has yet to read a text.
func (w *world) isSent(text string) *server {
	for _, s := range w.servers {
		if bytes.Contains(s.out, []byte(text)) {
			return s
		}
	}
	return nil
}
