package server

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

// longestSleep lets a watch see in time that its life runs out.
const longestSleep = 20 * time.Second

// schedule is when a watch next polls and passes of its own accord. It belongs to run.
type schedule struct {
	settled  bool          // all that polls have found has been read, and no change is under way
	owed     time.Time     // when a full pass is due for what polls cannot find, or zero
	polled   time.Time     // the polls so far are paid for by then
	rested   time.Time     // likewise the quick passes
	pollCost time.Duration // what the last takes from all databases' polls
}

// awaitCause reports whether there is one to poll.
func (w *watch) awaitCause(p *schedule) bool {
	if _, surveyed := w.term.db.(Surveyed); surveyed && p.settled {
		sleep := longestSleep
		if !p.owed.IsZero() {
			sleep = min(sleep, time.Until(p.owed))
		}
		select {
		case <-w.stirred:
		case <-time.After(sleep):
			if sleep == longestSleep {
				return false
			}
		case <-w.term.ctx.Done():
			return false
		}
	}
	_ = wait.Sleep(w.term.ctx, time.Until(p.polled)) // the next fails too
	err := wait.Sleep(w.term.ctx, w.surveys.reservePoll(max(pollSpacing, p.pollCost)))
	select {
	case <-w.stirred: // this poll does for that too
	default:
	}
	return err == nil
}

// tend does the next poll, and what follows from it.
func (w *watch) tend(p *schedule) error {
	if !w.awaitCause(p) {
		return nil
	}
	p.settled = false
	for _, change := range w.expired() {
		if _, err := w.end(w.term.ctx, change); err != nil {
			return err
		}
	}
	w.mu.Lock()
	watches, changing := len(w.watches), len(w.announced) > 0
	w.mu.Unlock()

	w.work.Lock()
	defer w.work.Unlock()
	began := time.Now()
	err := w.pollUnlessTraced()
	rest := min(pollDuty*time.Since(began), longestRest)
	p.polled, p.pollCost = time.Now().Add(max(pollInterval, rest)), min(rest, longestRest/20)
	if err == nil {
		err = w.followTrail()
	}
	if p.owed.IsZero() {
		p.owed = w.passedAt.Add(max(shortestIdleRest, idleDuty*w.passTook, idlePassSpacing*time.Duration(watches)))
	}
	switch {
	case err != nil:
	case w.unseen && !began.Before(p.rested):
		err = w.pass(effects.Changes{})
		rest := min(quickDuty*time.Since(began), longestRest)
		if earliest := began.Add(-quickBurst * rest); p.rested.Before(earliest) {
			p.rested = earliest
		}
		p.rested = p.rested.Add(rest)
	case w.invalidated && began.Sub(w.passedAt) > fullDuty*w.passTook, !began.Before(p.owed):
		if err = w.pass(effects.Changes{All: true}); err == nil {
			p.owed = time.Time{}
		}
	}
	p.settled = err == nil && !w.invalidated && !changing && (w.trail == nil || w.tracing.traced || isBrief(w.store.Load()))
	return err
}

// pass is read for the whole store. The caller holds work, and has just polled. Looks go on while a large catalog is scanned.
func (w *watch) pass(c effects.Changes) error {
	store := w.store.Load()
	db, able := w.term.db.(Surveyed)
	if !able || isBrief(store) {
		return w.read(store, c)
	}
	ctx, cancel := context.WithTimeout(w.term.ctx, control.SlowQueryTimeout)
	defer cancel()
	began, invalidations := time.Now(), w.invalidations
	w.work.Unlock()
	finish, err := db.ScanCatalog(ctx, w.database, store, c.All)
	w.work.Lock()
	if err != nil {
		return err
	}
	invalidated, unseen := w.invalidated, w.unseen
	if err = w.readBy(store, c, finish); err == nil && c.All {
		w.passTook = time.Since(began)
	}
	if w.invalidations != invalidations { // the scan may be older than those
		w.invalidated, w.unseen = invalidated, unseen
	}
	return err
}
