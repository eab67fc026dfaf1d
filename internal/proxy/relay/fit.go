package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// checkFit says whether statements may run on the session's backend.
func (s *Session) checkFit(r *reuse.Request, stmts []effects.Statement, bind []byte) flow.Step {
	w := s.w
	if w.Status() == wire.Failed {
		return flow.Step{}
	}
	b := s.backend
	if v := b.reuse.CheckTempBuffers(r, &b.settings, stmts); v.Kind != flow.Proceed {
		return v
	}
	if v := b.reuse.CheckTemporarySchema(r, stmts); v.Kind != flow.Proceed {
		return v
	}
	if next := s.w.checkText(stmts); next.Kind != flow.Proceed {
		return next
	}
	if next := s.checkShadowed(stmts); next.Kind != flow.Proceed {
		return next
	}
	if v := s.checkNames(stmts, bind); v.Kind != flow.Proceed {
		return v
	}
	if !w.started && w.needs.Picky() && s.backend.Fit(s) == reuse.Replace {
		return flow.RestartWith(flow.Needs{})
	}
	return b.reuse.CheckModules(r, stmts, bind)
}

// checkSchemaRights follows the checkout, which gives the backend the session's role.
func (s *Session) checkSchemaRights(stmts []effects.Statement, bind []byte) flow.Step {
	if s.w.Status() != wire.Failed && !reuse.NeedRights(stmts) {
		return flow.Step{}
	}
	v, lists := s.backend.reuse.CheckSchemaRights(s.needing(), stmts, bind, s.w.isStacked())
	if lists != nil {
		s.runAheadOf(stmts, func(role exchange.Role) {
			for _, list := range lists {
				s.run(reuse.RightsQuestion(s.class.db.Analyzer()), role, list).readAs(exchange.SchemaClosed)
			}
		})
	}
	return v
}

// require adds to the needs of the transaction's later attempts.
func (s *Session) require(more flow.Needs) {
	if s.needing().Require(more); more.Startup != nil {
		s.joinWithStartup(more.Startup)
	}
	if len(more.Unset) > 0 {
		s.r.counters.UnsetMoves++
		s.class.reuse.Sought(s.r.now)
	}
	if s.w.started && !more.Spare {
		s.customs().NoteHabits(more.Unset, false)
	}
}

// Fit says whether the backend suits a session, as far as the needs of its transaction are known.
func (b *Backend) Fit(s *Session) reuse.Fitness { return b.reuse.Fit(s.needing(), b.offerTo(s)) }

func (b *Backend) offerTo(s *Session) reuse.Offer {
	return reuse.Offer{Last: b.lastUser == s, Replica: b.replica}
}

// Rate says how well a backend would serve the session.
func (a *asker) Rate(pb *pool.Backend) int {
	s, b := (*Session)(a), backendOf(pb)
	offer := b.offerTo(s)
	offer.SameSchemas = b.lastSchemas == s.eager.Schemas
	return b.reuse.Rate(s.needing(), offer, a, pb)
}

// Spoils reports whether the session would take a backend from its owner, or from those who need it as it is.
func (a *asker) Spoils(pb *pool.Backend) bool {
	s, b := (*Session)(a), backendOf(pb)
	if b.reuse.Private() {
		return b.lastUser != s && !b.lastUser.closed
	}
	return b.reuse.Spoils(s.needing())
}

func (a *asker) Insists() bool   { return a.w.request.Urgent && !a.w.history.Recovered() }
func (a *asker) Migrating() bool { return a.migrating }

func (a *asker) HasLazySettings() bool {
	return a.settings.Len() != (*Session)(a).eagerSettings().Len()
}

// isStacked reports whether other requests share the backend, so that it cannot be asked and waited for.
func (w *work) isStacked() bool { return w.seat != placing.Alone || w.train.Joined() > 0 }
