package simulation

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

// A proxy's worker dies after any turn, and a new relay takes its sessions over from their checkpoints.
// Half of the schedules retake only the locks that a proxy does by default.
func TestPromisesHoldWhenWorkersDie(t *testing.T) {
	wanted := []string{
		"a worker dies", "taken over", "taken over with input", "not taken over", "told 40001", "told 08007", "told 57014", "ended by 08006", "promotion",
	}
	seeded.Each(t, *seeded.Schedules, wanted, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newWorld(t, seed, seen)
		w.workersDie, w.provesDeaths, w.faults = true, w.oneIn(2), w.faults && !w.oneIn(3)
		w.start(w.pick(1, 1, 2), max(8, w.share*3/2))
		lifetime := w.pick(60, 200, 500)
		for range 1500 {
			if w.busyTurn(); w.oneIn(lifetime) {
				w.proxies[w.IntN(len(w.proxies))].replaceWorker()
			}
		}
		return w.finish()
	})
}

// A session that has been taken over has its later locks retaken after a failover. Only about one in a hundred of those schedules comes to this.
func TestAWorkersSuccessorRetakesLocks(t *testing.T) {
	playAroundALock(t, "locks retaken", func(w *world, a, b *client, step int) {
		a.proxy.replaceWorker()
		a.do(tryContested)
		w.killPrimary()
		w.pass(step * step)
		a.do(readRow)
		b.do(tryContested)
		retaken, visited := a.proxy.relay.Snapshot().Counters.LocksRetaken == 1, w.term.visited
		if retaken == visited || a.gone != visited || (b.contested == 1) != visited {
			w.failf("a direct connection came first: %t; retaken: %t; the holder is gone: %t; its rival has the lock %d times", visited, retaken, a.gone, b.contested)
		}
		a.do(freeContested)
		b.do(freeContested)
	})
}

// No lock outlives its worker, since another session can have it until the successor is up. The death comes before a failover, or in any part of the retaking.
func TestNoSessionGoesOnWithoutTheLockThatItsWorkerHeld(t *testing.T) {
	playAroundALock(t, "ended by 08006", func(w *world, a, b *client, step int) {
		if a.do(tryContested); a.contested != 1 {
			w.failf("the lock was not taken")
		}
		if step > 0 {
			w.killPrimary()
			w.passUntil(func() bool { return !w.dead })
			w.pass(2 * (step - 1))
		}
		ended := w.seen["ended by 08006"]
		a.proxy.replaceWorker()
		w.passUntil(func() bool { return a.gone })
		if b.do(tryContested); w.seen["ended by 08006"] != ended+1 || b.contested != 1 {
			w.failf("the holder should have 08006, and its rival the lock, which it holds %d times", b.contested)
		}
		b.do(freeContested)
	})
}

// killPrimary is an outage in which each backend hangs up, so that its locks may be retaken.
func (w *world) killPrimary() {
	w.outage(20 * time.Millisecond)
	w.silent = false
	for _, s := range w.servers {
		s.hungUp = s.hungUp || s.node == w.primary
	}
}

func playAroundALock(t *testing.T, wanted string, play func(w *world, a, b *client, step int)) {
	seeded.Each(t, 24, []string{"taken over", wanted}, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newWorld(t, seed, seen)
		w.workersDie, w.provesDeaths = true, w.oneIn(2)
		w.builtin, w.gateLimit = false, time.Second // or the lock may rightly be given up, as after a direct connection's commit
		return stage(w, seed, func(w *world, a, b *client, step int) {
			w.otherWriters = math.MaxInt32
			a.do(readRow)
			play(w, a, b, step)
		})
	})
}

// deathScenes are those that a random schedule seldom comes to.
var deathScenes = map[string]func(w *world, a, b *client, step int){
	"a listener's SET waits for the hub": func(w *world, a, b *client, step int) {
		a.do(listen)
		a.plan, b.plan = slices.Repeat([][]shape{{setTenant}}, 20), slices.Repeat([][]shape{{notify}}, 4)
		w.pass(1 + step)
		a.proxy.replaceWorker()
	},
	"a block moves in the turn in which its client hears of a Parse": func(w *world, a, _ *client, step int) {
		a.do(beginSnapshot)
		a.ask([]shape{resetAll})
		a.ask([]shape{setByCall})
		w.passUntil(func() bool { return a.gone || len(a.asked) < 2 })
		w.pass(step % 2)
		a.proxy.replaceWorker()
		a.do(rollback, resetAll, resetAll)
	},
	"a request waits behind a replay": func(w *world, a, _ *client, step int) {
		a.do(begin, insertRow)
		w.outage(2 * hold)
		w.pass(step)
		a.ask([]shape{insertRow})
		w.passUntil(func() bool { return w.now >= w.outageTo-3*hold/2 })
		a.proxy.replaceWorker()
	},
	"a cancelled request outlives many workers": func(w *world, a, _ *client, step int) {
		a.ask([]shape{insertRow})
		w.pass(step)
		w.outage(2 * hold)
		a.cancel()
		for range 6 {
			w.pass(4)
			a.proxy.replaceWorker()
		}
	},
}

func TestWorkersDieInRareScenes(t *testing.T) {
	for name, play := range deathScenes {
		t.Run(name, func(t *testing.T) {
			seeded.Each(t, max(1, *seeded.Schedules/2), nil, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
				w := newWorld(t, seed, seen)
				w.workersDie = true
				return stage(w, seed, play)
			})
		})
	}
}

// worker is what a proxy has for the life of one relay.
type worker struct {
	dead      bool
	dialing   int
	judgesTo  time.Duration // a successor has a tenth of the limit for a verdict, however long a request has waited
	exposures []func()      // each ends one

	memory []byte
	arena  *checkpoint.Arena // nil if workers do not die
	logins []relay.Login     // a note holds an index
	dirty  []*keptLink
}

func (w *world) must(err error) {
	if err != nil {
		w.failf("%v", err)
	}
}

func (p *proxy) startWorker() {
	k := &worker{}
	p.worker, p.relay = k, relay.New(p.config, p, slog.New(slog.NewTextHandler(&p.errorLog, &slog.HandlerOptions{Level: slog.LevelError})))
	if !p.w.workersDie {
		return
	}
	memory, err := syscall.Mmap(-1, 0, checkpoint.Size/4, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_NORESERVE)
	p.w.must(err)
	p.w.t.Cleanup(k.unmap)
	k.memory, k.arena = memory, checkpoint.NewArena(memory, func([]byte) {})
	p.relay.KeepIn(k.arena, func(l relay.Login) []byte {
		k.logins = append(k.logins, l)
		return []byte(strconv.Itoa(len(k.logins) - 1))
	})
}

func (k *worker) unmap() {
	_ = syscall.Munmap(k.memory)
	k.memory = nil
}

// later is the world's, for as long as the present worker lives.
func (p *proxy) later(run func()) {
	by := p.worker
	p.w.later(func() {
		if !by.dead {
			run()
		}
	})
}

// ask is the world's. The agent goes on with a dead worker's request.
func (p *proxy) ask(within time.Duration, body func(*request) error, done func(error)) {
	by := p.worker
	p.w.ask(within, body, func(err error) {
		if !by.dead {
			done(err)
		}
	})
}

// keptLink is a client's link as one worker has it. Only what has been touched is checkpointed, as by the event loop.
type keptLink struct {
	*link
	worker  *worker
	session *relay.Session
	slot    *checkpoint.Slot
}

func (c *client) attach(s *relay.Session) relay.Link {
	if !c.w.workersDie {
		return c.link
	}
	c.kept = &keptLink{link: c.link, worker: c.proxy.worker, session: s}
	c.handler = c.kept
	return c.kept
}

func (l *keptLink) Keep() *checkpoint.Slot {
	if l.slot != nil {
		l.slot.Close()
	}
	l.slot = l.worker.arena.NewSlot()
	l.Touch()
	return l.slot
}

func (l *keptLink) Touch() {
	if !slices.Contains(l.worker.dirty, l) {
		l.worker.dirty = append(l.worker.dirty, l)
	}
}

func (l *keptLink) Write(p []byte)   { l.Touch(); l.link.Write(p) }
func (l *keptLink) Lend(p []byte)    { l.Write(p) }
func (l *keptLink) Receive(p []byte) { l.Touch(); l.session.Receive(p) }
func (l *keptLink) Drained()         { l.session.Drained() }
func (l *keptLink) Closed()          { l.session.Closed() }

func (l *keptLink) checkpoint() {
	if l.slot != nil && !l.over {
		l.slot.Commit(l.session.Checkpoint(nil))
	}
}

func (k *worker) endTurn() {
	if k.arena == nil {
		return
	}
	for _, l := range k.dirty {
		l.checkpoint()
	}
	k.dirty = k.dirty[:0]
	k.arena.EndTurn()
}

// replaceWorker comes right after a turn. The backends live on until they have read what had left the dead worker.
func (p *proxy) replaceWorker() {
	w, old, pauses := p.w, p.worker, p.relay.Pauses()
	defer old.unmap()
	w.note("a worker dies")
	old.dead, old.memory[checkpoint.KilledAt] = true, 1
	for _, end := range old.exposures {
		end()
	}
	for _, s := range w.servers {
		if s.proxy != p || s.over {
			continue
		}
		if w.oneIn(3) {
			s.cut()
		}
		if s.Close(); w.oneIn(4) {
			s.stall(w.now + 100*w.tick)
		}
		s.over = true
	}
	w.term.readers[&proxy{}], w.term.readers[p] = w.term.readers[p], &reader{} // the old lease runs out
	p.feeds, p.analyzer = nil, nil
	p.startWorker()
	p.worker.judgesTo = w.now + hold/10 + hold/100 // and a sweep
	for _, database := range pauses {
		p.relay.Pause(database)
	}
	p.tellView()

	source, err := checkpoint.NewSource(old.memory)
	w.must(err)
	blank, err := effects.NewAnalyzer(effects.BuildCatalog(nil, nil, nil))
	w.must(err)
	for _, text := range w.texts {
		blank.Analyze([]byte(text), effects.Lexing{Encoding: "UTF8"}) // see warm
	}
	p.analyzer = blank
	restorer := session.NewRestorer(blank)
	for _, c := range slices.Concat(w.clients, w.leaving) {
		if c.proxy == p && !c.over {
			old.arena.EndTurn() // or the real time that has passed could make it a worker that hung
			c.takeOver(source, restorer, blank)
		}
	}
	p.worker.endTurn()
}

func (c *client) takeOver(source *checkpoint.Source, restorer *session.Restorer, blank *effects.Analyzer) {
	w, old := c.w, c.kept
	c.struck, c.paused = c.struck || c.hasSomethingToLose(), false
	if old.slot == nil && !c.eof {
		if c.key.PID != 0 {
			c.failf("has logged in, and has no checkpoint")
		}
		c.hangUp()
	}
	if old.slot == nil || c.dropped {
		c.dismiss(nil)
		return
	}
	saved, err := source.Read(old.slot.Cell())
	if w.must(err); len(saved.Record) == 0 {
		c.dismiss(nil)
		return
	}
	in, farewell, err := takeover.Inherit(saved.Record, saved, restorer, func(cell uint32) (relay.Login, error) {
		note, err := source.Note(cell)
		w.must(err)
		i, err := strconv.Atoi(string(note))
		return old.worker.logins[i], err
	})
	if in == nil {
		if fatal := new(*wire.Error); !errors.As(err, fatal) || strings.Contains((*fatal).Message+(*fatal).Detail, "damaged") {
			c.failf("cannot be taken over: %v", err)
		}
		w.note("not taken over")
		c.dismiss(farewell)
		return
	}
	w.seen["taken over"]++
	w.must(c.proxy.relay.TakeOver(in, blank, func(s *relay.Session) (relay.Link, error) { return c.attach(s), nil }, func() {
		if n := w.IntN(len(c.in) + 1); n > 0 { // the dead worker had read it
			w.seen["taken over with input"]++
			part := c.in[:n:n]
			c.in = c.in[n:]
			c.kept.Receive(part)
		}
		c.kept.checkpoint()
	}))
}

func (c *client) dismiss(farewell []byte) {
	c.Write(farewell)
	c.Close()
	c.over = true
}

// hasSomethingToLose is false for a client that must not notice its worker's death.
func (c *client) hasSomethingToLose() bool {
	holds := func(what shape) bool {
		return what == makeTemp || what == tryContested || what == listen || what == call
	}
	return len(c.asked) > 0 || c.status != wire.Idle || slices.ContainsFunc(c.w.mix.shapes, holds) || c.proxy.config.MaxMemory < 1<<20
}

// faulted reports whether the client may get the errors of a fault.
func (c *client) faulted() bool { return c.w.faults || c.struck }
