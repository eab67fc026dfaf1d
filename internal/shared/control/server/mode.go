package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const (
	// A permit that the traffic does not use up is filled with so much log at a time.
	paddingSize = 128 << 10
	// taskPause spaces the padding, and the looks at what a task waits for.
	taskPause = 10 * time.Millisecond
)

// modeKeeper carries out the rules of package commitmode for one term.
type modeKeeper struct {
	term *term
	wake chan struct{}

	mu        sync.Mutex
	agreement *commitmode.Agreement
	policy    commitmode.Policy
	safe      control.LSN
	switches  uint64
}

func newModeKeeper(t *term) *modeKeeper {
	k := &modeKeeper{term: t, wake: make(chan struct{}, 1), agreement: commitmode.NewAgreement(t.record.inherited(t.epoch))}
	if t.record.path != "" {
		k.resume()
		go k.observe()
		go k.work()
	}
	return k
}

// resume begins an epoch as the last one ended. It takes the usual first step, only ahead of the first
// answer. Then no proxy has leave to release replies, and the mode need not wait for that to lapse.
func (k *modeKeeper) resume() {
	if k.term.gate.follows == 0 { // the epoch is not new
		return
	}
	k.policy.Resume(k.term.fleet.lastHabit())
	if task := k.next(); task == commitmode.Record && k.do(task) == nil { // or else work tries again
		k.agreement.Done(task)
	}
}

// next returns the agreement's next task. It needs mu.
func (k *modeKeeper) next() commitmode.Task {
	return k.agreement.Next(k.policy.Wanted() && !k.term.exposures.sends())
}

// awaitSync follows the start of an exposure that sends. It returns once the primary shows no commit that has skipped the standbys.
func (k *modeKeeper) awaitSync(ctx context.Context) error {
	for {
		k.mu.Lock()
		task, mode := k.next(), k.agreement.Mode()
		k.mu.Unlock()
		if task != commitmode.None {
			wait.Nudge(k.wake)
		}
		if mode == commitmode.Sync {
			return nil
		}
		if err := wait.Sleep(ctx, taskPause); err != nil {
			return err
		}
	}
}

func (k *modeKeeper) now() time.Duration { return time.Since(k.term.fleet.origin) }

// stamp adds the mode to a frontier that has a lease.
func (k *modeKeeper) stamp(f *control.Frontier, inserted control.LSN) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.safe = max(k.safe, f.Safe)
	before := k.agreement.Mode()
	unheard := before == commitmode.Opening && len(k.term.mayNotHold()) > 0
	a := k.agreement.Answer(k.now(), commitmode.Request{Lease: f.Lease, End: uint64(inserted), Window: k.policy.Window(), Unheard: unheard})
	if a.Hold {
		f.Hold, f.Written, f.AsyncBelow = true, inserted, control.LSN(a.AsyncBelow)
	}
	if mode := k.agreement.Mode(); mode != before {
		if mode == commitmode.Async {
			k.switches++
		}
		wait.Nudge(k.wake)
	}
}

// observe shows the policy the fleet's traffic.
func (k *modeKeeper) observe() {
	t := k.term
	t.fleet.takeTraffic() // of other epochs
	var safe control.LSN
	for last := time.Now(); wait.Sleep(t.ctx, commitmode.Interval) == nil; {
		state, _ := t.host.State()
		o := commitmode.Observation{Traffic: t.fleet.takeTraffic(), Elapsed: time.Since(last), Barrier: time.Duration(t.evidence.took.Load()), Braking: state.Braking}
		last, o.Sending = last.Add(o.Elapsed), t.exposures.takeSent()

		k.mu.Lock()
		if o.Mode = k.agreement.Mode(); safe != 0 {
			o.Logged = uint64(k.safe - safe)
		}
		k.policy.Observe(o)
		curious, habit := k.policy.Curious(), k.policy.Habit()
		safe = k.safe
		k.mu.Unlock()
		t.fleet.setHabit(habit)

		if wait.Nudge(k.wake); curious {
			t.evidence.barrierSoon()
		}
	}
}

// work does the agreement's tasks.
func (k *modeKeeper) work() {
	t := k.term
	logged, failure := commitmode.Sync, ""
	for t.ctx.Err() == nil {
		k.mu.Lock()
		task, mode := k.next(), k.agreement.Mode()
		k.mu.Unlock()
		if mode != logged && (mode == commitmode.Sync || mode == commitmode.Async) {
			logged = mode
			t.log.Info("the commit mode has changed", "mode", mode)
		}
		if task != commitmode.None {
			err := k.do(task)
			if err == nil {
				k.mu.Lock()
				k.agreement.Done(task)
				k.mu.Unlock()
				continue
			}
			if err.Error() != failure && t.lease() > 0 {
				failure = err.Error()
				t.log.Warn("cannot change the commit mode", "error", err)
			}
		}
		select {
		case <-k.wake:
		case <-t.ctx.Done():
		}
	}
}

func (k *modeKeeper) do(task commitmode.Task) (err error) {
	t := k.term
	switch task {
	case commitmode.Record:
		err = t.record.write(t.ctx, t.epoch)
	case commitmode.Expire:
		err = k.expire()
	case commitmode.Outwait:
		err = k.outwait()
	case commitmode.Barrier:
		_, err = t.evidence.Barrier(t.ctx)
	case commitmode.Forget:
		err = t.record.remove(t.ctx)
	}
	return err
}

func (k *modeKeeper) expire() error {
	t := k.term
	for {
		s, _, err := t.frontier.samples.Ask(t.ctx, struct{}{})
		if err != nil {
			return err
		}
		k.mu.Lock()
		limit := control.LSN(k.agreement.Limit(uint64(s.Inserted)))
		k.mu.Unlock()
		if s.Inserted >= limit {
			return nil
		}
		if err := errors.Join(t.db.Flush(t.ctx, int(min(limit-s.Inserted, paddingSize))), wait.Sleep(t.ctx, taskPause)); err != nil {
			return err
		}
	}
}

func (k *modeKeeper) outwait() error {
	t := k.term
	awaited, err := t.db.Committing(t.ctx)
	for err == nil && len(awaited) > 0 {
		if err = wait.Sleep(t.ctx, taskPause); err == nil {
			var still []string
			still, err = t.db.Committing(t.ctx)
			awaited = slices.DeleteFunc(awaited, func(id string) bool { return !slices.Contains(still, id) })
		}
	}
	return err
}

func (k *modeKeeper) describe() control.CommitStatus {
	k.mu.Lock()
	defer k.mu.Unlock()
	return control.CommitStatus{Mode: k.agreement.Mode(), Switches: k.switches}
}
