package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"holdfast/internal/commitmode"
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
	safe      LSN
	switches  uint64
}

func newModeKeeper(t *term) *modeKeeper {
	k := &modeKeeper{term: t, wake: make(chan struct{}, 1), agreement: commitmode.NewAgreement(t.record.inherited(t.epoch))}
	if t.record.path != "" {
		go k.observe()
		go k.work()
	}
	return k
}

func (k *modeKeeper) now() time.Duration { return time.Since(k.term.fleet.origin) }

// stamp adds the mode to a frontier that has a lease, or takes the lease away.
func (k *modeKeeper) stamp(f *Frontier, holds bool, inserted LSN) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.safe = max(k.safe, f.Safe)
	before := k.agreement.Mode()
	a := k.agreement.Answer(k.now(), commitmode.Request{Holds: holds, Lease: f.Lease, End: uint64(inserted), Window: k.policy.Window()})
	if a.Void {
		*f = Frontier{Epoch: f.Epoch}
	} else if a.Hold {
		f.Hold, f.Written, f.AsyncBelow = true, inserted, LSN(a.AsyncBelow)
	}
	if mode := k.agreement.Mode(); mode != before {
		if mode == commitmode.Async {
			k.switches++
		}
		nudge(k.wake)
	}
}

// observe shows the policy the fleet's traffic.
func (k *modeKeeper) observe() {
	t := k.term
	t.fleet.takeTraffic() // of other epochs
	var safe LSN
	for last := time.Now(); sleep(t.ctx, commitmode.Interval) == nil; {
		state, _ := t.host.State()
		o := commitmode.Observation{Traffic: t.fleet.takeTraffic(), Elapsed: time.Since(last), Barrier: time.Duration(t.evidence.took.Load()), Braking: state.Braking}
		last = last.Add(o.Elapsed)

		k.mu.Lock()
		if o.Mode = k.agreement.Mode(); safe != 0 {
			o.Logged = uint64(k.safe - safe)
		}
		k.policy.Observe(o)
		curious := k.policy.Curious()
		safe = k.safe
		k.mu.Unlock()

		if nudge(k.wake); curious {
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
		task, mode := k.agreement.Next(k.now(), k.policy.Wanted()), k.agreement.Mode()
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
	case commitmode.Census:
		err = k.census()
	case commitmode.Record:
		err = t.record.write(t.ctx, t.epoch)
	case commitmode.Expire:
		err = k.expire()
	case commitmode.Outwait:
		err = k.outwait()
	case commitmode.Barrier:
		_, err = t.evidence.barrier(t.ctx)
	case commitmode.Forget:
		err = t.record.remove(t.ctx)
	}
	return err
}

func (k *modeKeeper) census() error {
	t := k.term
	k.mu.Lock()
	suspect := k.agreement.Suspect()
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.ctx, queryTimeout)
	defer cancel()
	clients, err := t.db.Clients(ctx, t.fleet.origin.Add(suspect))
	if err != nil {
		return err
	}
	if strangers := t.fleet.strangers(clients); len(strangers) > 0 {
		t.log.Debug("commits stay synchronous", "unknown_backend", strangers[0].PID)
		k.mu.Lock()
		defer k.mu.Unlock()
		k.agreement.FoundStrangers(k.now())
	}
	return nil
}

func (k *modeKeeper) expire() error {
	t := k.term
	for {
		s, _, err := t.frontier.samples.ask(t.ctx, struct{}{})
		if err != nil {
			return err
		}
		k.mu.Lock()
		limit := LSN(k.agreement.Limit(uint64(s.Inserted)))
		k.mu.Unlock()
		if s.Inserted >= limit {
			return nil
		}
		if err := errors.Join(t.db.Flush(t.ctx, int(min(limit-s.Inserted, paddingSize))), sleep(t.ctx, taskPause)); err != nil {
			return err
		}
	}
}

func (k *modeKeeper) outwait() error {
	t := k.term
	awaited, err := t.db.Committing(t.ctx)
	for err == nil && len(awaited) > 0 {
		if err = sleep(t.ctx, taskPause); err == nil {
			var still []string
			still, err = t.db.Committing(t.ctx)
			awaited = slices.DeleteFunc(awaited, func(id string) bool { return !slices.Contains(still, id) })
		}
	}
	return err
}

func (k *modeKeeper) describe() CommitStatus {
	k.mu.Lock()
	defer k.mu.Unlock()
	status := CommitStatus{Mode: k.agreement.Mode(), Switches: k.switches}
	if k.policy.Wanted() {
		status.Obstacle = k.agreement.Obstacle(k.now())
	}
	return status
}
