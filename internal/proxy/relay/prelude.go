package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// prelude brings the backend to the session's state, ahead of a transaction.
// It is a transaction of its own, so that the client's rollback cannot undo it,
// and it has no Sync, so that the client's request is skipped if it fails.
// It returns false if the backend needed no lasting change.
func (s *Session) prelude(stmts []effects.Statement, bind []byte) (changed bool) {
	b, c, r := s.backend, s.carrying(), s.needing()
	needed, soiled := c.Needed(stmts, bind), b.reuse.Fit(r, b.offerTo(s)) >= reuse.Reset
	soiled = soiled || s.told == nil && s.pin == 0 && !s.class.logins.Private() && (settings.NeedsRights(&s.startup, s.class.db.Analyzer()) || s.w.loginDenials > 0)
	if b.reuse.BeginTransaction(b.replica); soiled {
		c.Scrubbed()
		b.reuse.ReviewPlans(s.class.db.Analyzer().Version(), &b.checks.Checks)
	}
	discards := b.reuse.Admit(r, &b.checks.Checks, stmts, bind)
	if s.w.givenAll && !s.class.db.Analyzer().Builtin() { // nothing of the proxy's may run later
		discards = true
		b.reuse.PlanFor(&s.user)
	}
	c.DoubtNamesakes()
	kept, borrows := needed, c.Borrows(needed, stmts)
	if borrows {
		kept = c.Kept()
	}
	// A statement that may commit must come first in its transaction, so nothing can be lent to it.
	first := len(stmts) > 0 && stmts[0].Flags&effects.OwnTransaction != 0 && s.needsSequences(stmts)
	modules, proves, names := b.reuse.Unloaded(r, stmts, bind, s.w.HasBlock()), s.provesAhead(stmts), s.namesCaller(stmts)
	if soiled || discards || first || proves || names || modules != nil || !kept.Within(&b.settings) || b.settings.Len() > kept.Len() && !b.settings.Within(&s.settings) {
		s.keepOwnSync()
		s.run(sqlBeginPrelude, exchange.Prelude)
		if soiled {
			b.scrub(c)
		}
		if discards {
			s.run(sqlDiscardPlans, exchange.Prelude)
			b.reuse.Discarded(b.reuse.DiscardSent())
		}
		if c.Apply(kept); modules != nil { // a module that is loaded in the transaction of a reset takes the value from before it
			s.run(sqlCommit, exchange.Prelude)
			s.run(sqlBeginPrelude, exchange.Prelude)
		}
		if s.backend.loadModules((*sender)(s), modules, exchange.Prelude); proves {
			s.proveProxy(exchange.Prelude)
		}
		if names {
			s.nameCaller(exchange.Prelude)
		}
		s.claimSequences(stmts, exchange.Prelude)
		s.run(sqlCommit, exchange.Prelude)
		s.w.flight.Committed()
		changed = true
	}
	if borrows {
		s.keepOwnSync()
		c.BorrowFor(&stmts[0], needed)
	}
	return changed
}

// forgetSettings follows the client's own DISCARD ALL.
func (b *Backend) forgetSettings() { b.settings = session.Settings{} }
