package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Reserver is a Database that keeps reservations, as it keeps commits. On any other, each
// reply that may show a sequence's value waits for the quorum. A Barrier must follow each change.
type Reserver interface {
	// Reservations lists them.
	Reservations(ctx context.Context) ([]control.Reservation, error)
	// Reserve adds one, unless its sequence is gone, has not reached the floor or cannot spare the values.
	Reserve(ctx context.Context, r control.Reservation) (bool, error)
	// KeepReservations adds those that are missing and drops all the others, in one transaction. It fails if the server has
	// started again since Reservations: a crash loses draws that relied on them, and only the next epoch's seal makes up for those.
	KeepReservations(ctx context.Context, keep []control.Reservation) error
	// Seal brings each sequence as far as its floors, and moves it on by its widest Span, or to its end.
	// It passes over one that is gone, and returns ErrNoDatabase if their database is gone, or ErrSealRefused.
	Seal(ctx context.Context, database string, reserved []control.Reservation) error
}

// ErrSealRefused means that the server has answered, and will not draw on a sequence, as while a prepared transaction has its lock.
var ErrSealRefused = errors.New("the server refuses to draw on a sequence")

const (
	// sealPatience is how long an epoch waits for such a sequence, on which no client could draw either. For any other it waits without end.
	sealPatience = 5 * time.Second
	// Attempts that fail are ever further apart.
	firstSealRetry, lastSealRetry = 2 * time.Millisecond, time.Second
)

// seal keeps this node, as the primary of one epoch, from issuing a sequence value
// that an open transaction of an earlier epoch was shown.
type seal struct {
	*Server
	epoch    uint64
	end      context.CancelFunc
	first    chan struct{} // closed once the moves are safe; no lease is given before
	held     reservations
	timeline *timeline
	// barrier is one that has committed while the epoch was opening, so that the first verdicts wait for none.
	barrier atomic.Uint64
}

// keepSealing starts a seal as soon as the server has been promoted, so that it
// overlaps the wait for the standbys. It belongs to Run.
func (s *Server) keepSealing(ctx context.Context, state State) {
	if state.Opening != 0 {
		state.Epoch, state.Primary = state.Opening, s.node
	}
	mine := state.Primary == s.node
	if s.seal != nil && (s.seal.epoch != state.Epoch || !mine) {
		s.seal.end()
		s.seal = nil
	}
	if s.seal == nil && mine && state.Epoch > 0 {
		s.seal = &seal{Server: s, epoch: state.Epoch, first: make(chan struct{}), timeline: &timeline{promoted: time.Now()}}
		ctx, s.seal.end = context.WithCancel(ctx)
		go s.seal.run(ctx)
		if state.Opening != 0 {
			s.early.Store(s.newEarlyEvidence(ctx, state.Epoch))
			go s.seal.commitBarrier(ctx)
		}
	}
}

func (s *seal) commitBarrier(ctx context.Context) {
	if position, err := s.db.Barrier(ctx); err == nil { // or else a verdict asks for its own
		s.barrier.Store(uint64(position))
		s.timeline.note(barrierCommitted)
		_, _ = s.db.Positions(ctx) // the first reading of each standby is slow, and the first lease would wait for it
	}
}

func (s *seal) run(ctx context.Context) {
	began, restored := time.Now(), s.restoreUnlogged(ctx)
	release := sync.OnceFunc(func() {
		<-restored
		close(s.first)
		s.timeline.note(sequencesSealed)
	})
	defer release()
	db, able := s.db.(Reserver)
	if !able {
		return
	}
	var found []control.Reservation
	if !insist(ctx, func(ctx context.Context) (err error) {
		found, err = db.Reservations(ctx)
		return err
	}) {
		return
	}
	owed := map[string][]control.Reservation{}
	for _, r := range found {
		owed[r.Database] = append(owed[r.Database], r)
	}
	sealed := len(found) == 0 || insist(ctx, func(ctx context.Context) error {
		refusal, failure := s.move(ctx, db, owed)
		if refusal != nil && failure == nil && time.Since(began) > sealPatience {
			release()
		}
		err := errors.Join(refusal, failure)
		if err != nil && time.Since(began) > sealPatience/2 {
			s.log.Warn("cannot move a sequence past the values that interrupted transactions saw", "error", err)
		}
		return err
	})
	if sealed {
		s.held.adopt(ctx, db, s.db.Barrier, found)
		release()
		s.held.expire()
	}
}

// insist tells whether an attempt has succeeded. Otherwise the epoch is over.
func insist(ctx context.Context, attempt func(context.Context) error) bool {
	for pause := firstSealRetry; ; pause = min(2*pause, lastSealRetry) {
		within, cancel := context.WithTimeout(ctx, control.SlowQueryTimeout)
		err := attempt(within)
		if cancel(); err == nil || wait.Sleep(ctx, pause) != nil {
			return err == nil
		}
	}
}

// move takes out of owed the databases that it has done with.
func (s *seal) move(ctx context.Context, db Reserver, owed map[string][]control.Reservation) (refusal, failure error) {
	type result struct {
		database string
		err      error
	}
	results := make(chan result)
	for name, reserved := range owed {
		go func() { results <- result{name, db.Seal(ctx, name, reserved)} }()
	}
	for range len(owed) {
		if r := <-results; r.err == nil || errors.Is(r.err, control.ErrNoDatabase) {
			delete(owed, r.database)
		} else if errors.Is(r.err, ErrSealRefused) {
			refusal = errors.Join(refusal, r.err)
		} else {
			failure = errors.Join(failure, r.err)
		}
	}
	_, err := s.db.Barrier(ctx)
	return refusal, errors.Join(failure, err)
}
