package server

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/trail"
	"holdfast/internal/shared/effects"
)

// Trailing is a Database whose log tells which objects have changed.
type Trailing interface {
	// Trail is for one term.
	Trail() Trail
	// ReadObjects is ReadCatalog for a whole store, and for what the trail has given.
	ReadObjects(ctx context.Context, database string, into *effects.Store, changes trail.Changes) error
}

// Trail follows a primary's log.
type Trail interface {
	// Changes returns those of a database's that have come to show since the last call for it. If they are not whole, anything may have changed.
	Changes(ctx context.Context, database string) (changes trail.Changes, whole bool, err error)
}

// tracing is how a watch stands to the trail. It is guarded by work, which the callers of this file's methods hold.
type tracing struct {
	takes  int
	steady bool // the last was whole
	traced bool // the store has all that has been taken, and all before that

	otherAt time.Time // when more than relations and types was last read by it
}

func (w *watch) takeTrail() trail.Changes {
	ctx, cancel := context.WithTimeout(w.term.ctx, control.SlowQueryTimeout)
	defer cancel()
	changes, whole, err := w.trail.Changes(ctx, w.database)
	if err != nil {
		w.term.log.Debug("cannot follow the log for schema changes", "database", w.database, "error", err)
	}
	w.tracing.takes++
	w.tracing.steady, w.tracing.traced = whole, whole && w.tracing.traced
	return changes
}

// beginTracing comes ahead of a full pass. Once that has succeeded, passed has the trail carry on from it.
func (w *watch) beginTracing() (passed func()) {
	if w.trail == nil || w.tracing.traced {
		return func() {}
	}
	w.takeTrail()
	takes := w.tracing.takes
	return func() { w.tracing.traced = w.tracing.traced || w.tracing.takes == takes }
}

// readAndTrace is a full pass.
func (w *watch) readAndTrace(store *effects.Store) error {
	passed := w.beginTracing()
	err := w.read(store, effects.Changes{All: true})
	if err == nil {
		passed()
	}
	return err
}

// catchUp brings all of the store up to date by the trail, and reports whether it could.
// polled says that a poll has found an invalidation, which may be of the configuration.
func (w *watch) catchUp(polled bool) (bool, error) {
	if !w.tracing.traced {
		return false, nil
	}
	changes := w.takeTrail()
	if !w.tracing.traced {
		w.noteInvalidated()
		return false, nil
	}
	if !changes.Empty() {
		w.invalidations++
	}
	if changes.Other = changes.Other || polled || w.surveys.reloadedSince(w.tracing.otherAt); changes.Other {
		w.tracing.otherAt = time.Now()
	}
	if !changes.Empty() {
		ctx, cancel := context.WithTimeout(w.term.ctx, control.SlowQueryTimeout)
		defer cancel()
		store := w.store.Load()
		edits := store.Edits()
		if err := w.term.db.(Trailing).ReadObjects(ctx, w.database, store, changes); err != nil {
			w.tracing.traced = false
			w.noteInvalidated()
			return false, err
		}
		if store.Edits() != edits {
			w.publish(func() {})
		}
	}
	w.invalidated, w.unseen = false, false
	return true, nil
}

// pollUnlessTraced spares a large catalog the poll, which scans its types and keeps looks waiting.
func (w *watch) pollUnlessTraced() error {
	if w.tracing.traced && !isBrief(w.store.Load()) {
		return nil
	}
	return w.poll()
}

// followTrail follows that. It reads what that has found, and keeps a large catalog on the trail. A small one can afford a pass whenever it needs one.
func (w *watch) followTrail() error {
	switch {
	case w.trail == nil, !w.invalidated && isBrief(w.store.Load()):
	case w.tracing.traced:
		_, err := w.catchUp(w.invalidated)
		return err
	case !w.tracing.steady:
		w.takeTrail()
	case time.Since(w.passedAt) > quickDuty*w.passTook:
		passed := w.beginTracing()
		if err := w.pass(effects.Changes{All: true}); err != nil {
			return err
		}
		passed()
	}
	return nil
}
