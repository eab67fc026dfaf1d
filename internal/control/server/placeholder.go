package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/probe"
)

// A server keeps no record of who has had an advisory lock. But a standby grants them too, and its sessions outlast a promotion.
// So a voter's agent takes the locks of the fleet's sessions before its server can be promoted, and the winner's passes each straight to its holder.

// Placeholder has advisory locks on a server for sessions that are yet to come back.
type Placeholder interface {
	// Take counts only the locks that it gets while the server is a standby.
	Take(ctx context.Context, database string, locks []probe.AdvisoryLock) error
	// Pass is as in ClaimEvidence.
	Pass(ctx context.Context, to control.Backend, locks []probe.AdvisoryLock) (bool, error)
	// Release returns once all are free.
	Release()
}

const (
	// placeholderLife bounds the time from a vote or a promotion to the last claim.
	placeholderLife = 10 * time.Second
	// takingPatience is the longest that a promotion waits for locks which are being taken.
	takingPatience = 50 * time.Millisecond
)

// places is the Server's use of its Placeholder.
type places struct {
	taking atomic.Int32

	mu     sync.Mutex
	expiry *time.Timer // nil unless places are held
	ctx    context.Context
	end    context.CancelFunc
}

// HoldPlaces comes when this node may be about to be promoted. It does not wait.
func (s *Server) HoldPlaces() {
	db, able := s.db.(Witness)
	if !able {
		return
	}
	p := &s.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.expiry == nil {
		p.ctx, p.end = context.WithCancel(context.Background())
		p.expiry = time.AfterFunc(placeholderLife, s.ReleasePlaces)
	}
	p.expiry.Reset(placeholderLife)
	ctx := p.ctx
	go s.fleet.pollEach(ctx, control.Question{Locks: true}, func(a control.Answer) { //nolint:errcheck // a silent proxy's claims are refused
		for database, locks := range a.Locks {
			p.taking.Add(1)
			go func() {
				defer p.taking.Add(-1)
				if err := db.Placeholder().Take(ctx, database, locks); err != nil && ctx.Err() == nil {
					s.log.Warn("cannot keep advisory locks for their holders", "database", database, "error", err)
				}
			}()
		}
	})
}

// AwaitPlaces comes just before a promotion. It waits for no proxy.
func (s *Server) AwaitPlaces(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, takingPatience)
	defer cancel()
	_ = waitUntil(ctx, func() bool { return s.places.taking.Load() == 0 }) // Take goes on, and may yet be in time
	s.HoldPlaces()                                                         // a primary that lives may have granted more since the vote
}

// ReleasePlaces comes when this node has not won, or the replays are over.
func (s *Server) ReleasePlaces() {
	p := &s.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.expiry != nil {
		p.expiry.Stop()
		p.end()
		p.expiry = nil
		s.db.(Witness).Placeholder().Release()
	}
}
