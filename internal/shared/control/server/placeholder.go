package server

import (
	"context"
	"sync"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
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

// placeholderLife bounds the time from a vote or a promotion to the last claim.
const placeholderLife = 10 * time.Second

// places is the Server's use of its Placeholder.
type places struct {
	mu     sync.Mutex
	expiry *time.Timer // nil unless places are held
	ctx    context.Context
	end    context.CancelFunc
	served *sync.Map // the IDs of the proxies whose locks have been taken since the vote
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
	ctx, served := p.ctx, &sync.Map{}
	p.served = served
	take := func(a control.Answer) {
		var all sync.WaitGroup
		for database, locks := range a.Locks {
			all.Go(func() {
				if err := db.Placeholder().Take(ctx, database, locks); err != nil && ctx.Err() == nil {
					s.log.Warn("cannot keep advisory locks for their holders", "database", database, "error", err)
				}
			})
		}
		all.Wait()
		served.Store(a.Proxy, nil)
	}
	go s.fleet.pollEach(ctx, control.Question{Locks: true}, func(a control.Answer) { go take(a) }) //nolint:errcheck // a silent proxy's claims are refused
}

// AwaitPlaces comes just before a promotion. It waits only for live proxies whose sessions use such locks.
func (s *Server) AwaitPlaces(ctx context.Context) {
	s.places.mu.Lock()
	served := s.places.served
	s.places.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	_ = waitUntil(ctx, func() bool { return served == nil || s.fleet.hasLocksOnlyAmong(served) }) // the rest may yet be in time
	s.HoldPlaces()                                                                                // a primary that lives may have granted more since the vote
}

// placesSilence is how long a proxy must have been silent for a promotion not to wait for it. One that is only slow keeps reporting.
const placesSilence = 4 * control.Heartbeat

// hasLocksOnlyAmong passes over a silent proxy, as one on the primary's host may be.
func (f *fleet) hasLocksOnlyAmong(proxies *sync.Map) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, m := range f.members {
		if _, among := proxies.Load(id); !among && m.last.Locks && m.conn != nil && time.Since(m.heard) < placesSilence {
			return false
		}
	}
	return true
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
