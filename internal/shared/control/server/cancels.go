package server

import (
	"context"
	"errors"
	"time"

	"holdfast/internal/shared/control"
)

const (
	// maxKeptCancels is how many of the latest a proxy gets when it links, as it does to an agent that has just started.
	maxKeptCancels = 256
	// longestChangeOfWorker is from one's last turn to the start of the next.
	longestChangeOfWorker = 30 * time.Second
)

func (s *Server) cancelStatement(ctx context.Context, b control.Backend) (control.Signalled, error) {
	err := s.db.Cancel(ctx, b)
	if errors.Is(err, control.ErrNothingToCancel) {
		return control.Signalled{Idle: true}, nil
	}
	return control.Signalled{}, err
}

// keptCancel is for a request that began before it came to its first proxy.
type keptCancel struct {
	control.Cancel
	came time.Time
}

// broadcast returns once every proxy has acted on the key. Drivers send their next
// statement when the cancel request ends, and a late cancel would hit that one. So a proxy
// that is too slow is told when, by its own clock, the wait for it ended.
func (f *fleet) broadcast(ctx context.Context, cancel control.Cancel) (struct{}, error) {
	offered := min(time.Since(f.origin), cancel.Offered) // it may be an earlier agent's
	by := f.origin.Add(offered - cancel.Age)
	f.mu.Lock()
	f.keptCancels = append(f.keptCancels[max(0, len(f.keptCancels)+1-maxKeptCancels):], keptCancel{cancel, by})
	f.mu.Unlock()
	if cancel.Age == 0 {
		by = by.Add(control.CancelPatience)
	}
	owed := map[*member]uint64{}
	f.tell(func(m *member) {
		if m.queueCancel(cancel, by) {
			owed[m] = m.cancelled
		}
	})
	ctx, stop := context.WithTimeout(ctx, control.CancelPatience)
	defer stop()
	defer context.AfterFunc(ctx, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.cancelsMoved.Broadcast()
	})()
	f.mu.Lock()
	defer f.mu.Unlock()
	for m, n := range owed {
		for m.last.Cancelled < n && ctx.Err() == nil {
			f.cancelsMoved.Wait()
		}
	}
	return struct{}{}, nil
}

// passKeptCancels follows a link's first report. The caller holds f.mu.
func (f *fleet) passKeptCancels(m *member) {
	for _, kept := range f.keptCancels {
		m.queueCancel(kept.Cancel, kept.came)
	}
}

// queueCancel reports whether the proxy will get it. That takes a reading of its clock.
// A worker that started later gets it too, since it may have the session of one that died.
func (m *member) queueCancel(cancel control.Cancel, by time.Time) bool {
	if cancel.By = m.last.Clock + by.Sub(m.heard); m.heard.IsZero() || cancel.By == 0 || cancel.By < -longestChangeOfWorker || len(m.cancels) >= maxQueuedCancels {
		return false
	}
	m.cancels, m.cancelled = append(m.cancels, cancel), m.cancelled+1
	return true
}
