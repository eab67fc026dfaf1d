package server

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"holdfast/internal/shared/control"
)

// unmovable is a database whose one reserved sequence cannot be drawn on.
type unmovable struct {
	Database
	Reserver
	err error
}

func (unmovable) Barrier(context.Context) (control.LSN, error) { return 1, nil }

func (unmovable) Reservations(context.Context) ([]control.Reservation, error) {
	return []control.Reservation{{Database: "app", Sequence: 1, Span: control.MinSpan}}, nil
}

func (db unmovable) Seal(context.Context, string, []control.Reservation) error { return db.err }

func TestAnEpochOpensUnsealedOnlyIfNoClientCouldDraw(t *testing.T) {
	for err, opens := range map[error]bool{ErrSealRefused: true, context.DeadlineExceeded: false, errors.New("too many connections"): false} {
		synctest.Test(t, func(t *testing.T) {
			s := &seal{Server: &Server{db: unmovable{err: err}, log: slog.New(slog.DiscardHandler)}, first: make(chan struct{}), timeline: &timeline{}}
			go s.run(t.Context())
			opened := false
			select {
			case <-s.first:
				opened = true
			case <-time.After(10 * sealPatience):
			}
			if opened != opens {
				t.Errorf("after %q, opened is %v", err, opened)
			}
		})
	}
}
