package server

import (
	"context"
	"sync"

	"holdfast/internal/shared/control"
)

// What an earlier epoch has left is fixed by the promotion. So the WAL is searched for it while the standbys
// connect. The verdicts leave only once the epoch has opened, which puts all of that WAL on the quorum.

// Ending is a Database that can end a range for Search without the standbys.
type Ending interface {
	// LocalBarrier is Barrier, but only this server need have flushed it.
	LocalBarrier(ctx context.Context) (control.LSN, error)
}

// earlyEvidence is the Evidence of an epoch that is opening. It does only for other nodes' backends of earlier epochs.
type earlyEvidence struct {
	*scans
	epoch uint64
	end   func() (control.LSN, error)
}

// newEarlyEvidence returns nil if the database has none. ctx ends with the epoch.
func (s *Server) newEarlyEvidence(ctx context.Context, epoch uint64) *earlyEvidence {
	db, able := s.db.(Ending)
	if !able {
		return nil
	}
	e := &earlyEvidence{s.newScans(ctx), epoch, sync.OnceValues(func() (control.LSN, error) { return db.LocalBarrier(ctx) })}
	go e.FirstBarrier()
	return e
}

// FirstBarrier implements Evidence.
func (e *earlyEvidence) FirstBarrier() control.LSN {
	if end, err := e.end(); err == nil {
		return end
	}
	return 0
}

// Fence implements Evidence.
func (*earlyEvidence) Fence(context.Context, control.Backend) error { return control.ErrNotServing }

// Barrier implements Evidence.
func (*earlyEvidence) Barrier(context.Context) (control.LSN, error) { return 0, control.ErrNotServing }

// resolveAll is for doubts that need no fence, of which none takes much longer than the rest.
func (s *Server) resolveAll(ctx context.Context, doubts []control.Doubt) ([]control.Outcome, error) {
	outcomes := make([]control.Outcome, len(doubts))
	each := func(settle func(control.Doubt, *control.Outcome)) {
		var all sync.WaitGroup
		for i, d := range doubts {
			all.Go(func() { settle(d, &outcomes[i]) })
		}
		all.Wait()
	}
	state, _ := s.host.State()
	if e := s.early.Load(); e != nil && e.epoch == state.Opening {
		each(func(d control.Doubt, o *control.Outcome) {
			o.Verdict, _ = Judge{s.node, e.epoch, e}.Settle(ctx, d) // after an error, the term tries again
		})
	}
	return inTerm(s, func(t *term, ctx context.Context, _ struct{}) ([]control.Outcome, error) {
		each(func(d control.Doubt, o *control.Outcome) {
			if o.Epoch == t.epoch {
				return
			}
			var err error
			if o.Verdict, err = t.resolve(ctx, d); err != nil {
				o.Error, o.Status = err.Error(), control.StatusOf(err)
			}
		})
		t.timeline.note(lastVerdict)
		return outcomes, nil
	})(ctx, struct{}{})
}
