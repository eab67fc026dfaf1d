package server

import (
	"context"
	"sync/atomic"

	"holdfast/internal/shared/control"
)

// prologue is the time between this node's promotion and its term, in which the
// standbys connect and the first barrier commits. Proxies are told of the epoch
// already, so that their handshakes and logins overlap that wait. To them it is
// an epoch whose primary has no lease, in which they send and release nothing.
type prologue struct {
	epoch uint64 // belongs to Run
	end   context.CancelFunc
	ctx   atomic.Pointer[context.Context] // nil if there has been none
}

// announce begins or ends a prologue, and returns the state that proxies are told.
func (s *Server) announce(ctx context.Context, state State) State {
	p := &s.prologue
	if p.epoch != state.Opening {
		if p.epoch != 0 {
			p.end()
		}
		if p.epoch = state.Opening; p.epoch != 0 {
			lasts, end := context.WithCancel(ctx)
			p.end = end
			p.ctx.Store(&lasts)
			// These outlast the prologue, since to call one off would close the connection that it warms.
			go s.db.Roles(ctx, []control.Login{{}}) //nolint:errcheck // each new backend will wait for a lookup, and the first is slow
			go s.db.Search(ctx, control.Search{})   //nolint:errcheck // it only gets ready: the fleet will wait for the replays' verdicts
			go s.db.Positions(ctx)                  //nolint:errcheck // likewise
			s.copies.notePromotion()
		}
	}
	if state.Opening != 0 {
		state.Epoch, state.Primary = state.Opening, s.node
	}
	return state
}

// awaitTerm returns the term, or nil. A request that comes during a prologue is
// held, since one that was refused would come back late.
func (s *Server) awaitTerm(ctx context.Context) *term {
	if lasts := s.prologue.ctx.Load(); lasts != nil {
		select {
		case <-(*lasts).Done():
		case <-ctx.Done():
		}
	}
	return s.term.Load()
}

// databases returns those in which proxies have backends. One of an earlier release tells only of this node's.
func (f *fleet) databases() map[string]bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	names := map[string]bool{}
	for _, m := range f.members {
		for _, b := range m.backends {
			names[b.Database] = true
		}
		for _, database := range m.databases {
			names[database] = true
		}
	}
	return names
}
