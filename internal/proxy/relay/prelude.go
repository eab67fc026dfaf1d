package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

var (
	sqlResetAll        = session.Own("RESET ALL")
	sqlResetSearchPath = session.Own("RESET search_path")
)

// prelude brings the backend to the session's state, ahead of a transaction.
// It is a transaction of its own, so that the client's rollback cannot undo it,
// and it has no Sync, so that the client's request is skipped if it fails.
// It returns false if the backend needed no lasting change.
func (s *Session) prelude(stmts []effects.Statement, bind []byte) (changed bool) {
	b, needed, soiled := s.backend, s.neededSettings(stmts, bind), s.backend.Fit(s) >= reuse.Reset
	soiled = soiled || s.told == nil && s.pin == 0 && !s.class.logins.Private() && (s.needsRights() || s.w.loginDenials > 0)
	if b.reuse.BeginTransaction(); soiled {
		b.settings, b.schemas = session.Settings{}, 0
		b.reuse.ReviewPlans(s.class.db.Analyzer().Version(), &b.checks.Checks)
	}
	discards := b.reuse.Admit(s.needing(), &b.checks.Checks, stmts, bind)
	if s.w.givenAll && !s.class.db.Analyzer().Builtin() { // nothing of the proxy's may run later
		discards = true
		b.reuse.PlanFor(&s.user)
	}
	s.doubtNamesakes()
	kept, borrows := needed, s.borrows(needed, stmts)
	if borrows {
		kept = &s.r.kept
		kept.Keep(&s.eager.Settings, func(name string) bool { return !lendable(name) })
	}
	// A statement that may commit must come first in its transaction, so nothing can be lent to it.
	first := len(stmts) > 0 && stmts[0].Flags&effects.OwnTransaction != 0 && s.needsSequences(stmts)
	modules, proves, names := s.backend.reuse.Unloaded(s.needing(), stmts, bind, s.w.HasBlock()), s.provesAhead(stmts), s.namesCaller(stmts)
	if soiled || discards || first || proves || names || modules != nil || !kept.Within(&b.settings) || b.settings.Len() > kept.Len() && !b.settings.Within(&s.settings) {
		s.run(sqlBeginPrelude, exchange.Prelude)
		if soiled {
			s.scrub()
		}
		if discards {
			s.discardPlans(exchange.Prelude)
		}
		if s.applySettings(kept); b.settings.Has("search_path") {
			b.schemas = s.eager.Schemas
		}
		if s.loadModules(modules, exchange.Prelude); proves {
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
		s.w.borrower = &stmts[0]
		s.borrow(needed)
	}
	return changed
}

// maxGivenWhole is the most settings that a backend is given whether or not anything is known to read
// them. With 256 that leaves a twelfth of the speed: see journal/session-settings.md.
// A replica is given none of those, since a read there can always run again.
const maxGivenWhole = 64

// neededSettings returns the session's settings that a backend must have for the
// statements. The result is valid until the next call.
func (s *Session) neededSettings(stmts []effects.Statement, bind []byte) *session.Settings {
	eager, more := &s.eagerSettings().Settings, &s.r.needed
	more.Clear()
	all := s.wanted(stmts, bind, func(name string) {
		if value, has := s.settings.Get(name); has {
			more.Set(name, value)
		}
	})
	switch {
	case all, s.w.givenAll, s.pin != 0: // the latter could not run again for lack of one
		return &s.settings
	case s.settings.Len() <= maxGivenWhole && !s.w.replica && s.told != nil && (len(stmts) == 0 || !s.onlyReplaces(stmts)):
		more.Merge(&s.settings) // a copy, which may be borrowed
		return more
	case more.Len() == 0:
		return eager
	}
	more.Merge(eager)
	return more
}

// applySettings gives the backend the needed values, and clears those that are someone else's.
func (s *Session) applySettings(needed *session.Settings) {
	b, batch := s.backend, s.batch(false, exchange.Prelude)
	defer batch.Send()
	s.resetAhead(needed)
	// Another role may lack the right to make the changes, so it goes first and comes last.
	for _, name := range outline.Identity {
		if b.settings.Delete(name) {
			batch.add(name, nil)
		}
	}
	for name, value := range needed.Unlike(&b.settings) {
		if name == "datestyle" && b.settings.Has(name) {
			batch.add(name, nil) // a DateStyle may be partial, and keep the rest
		}
		if s.mayNeedRole(name) {
			batch.addWithRights(name, &value)
		} else if !session.Identity(name) {
			batch.add(name, &value)
		}
	}
	if b.settings.Merge(needed); b.settings.Len() > needed.Len() {
		names := s.r.names[:0]
		for name := range b.settings.Unlike(&s.settings) {
			names = append(names, name)
		}
		for _, name := range names {
			if b.settings.Delete(name); s.mayNeedRole(name) {
				batch.addWithRights(name, nil)
			} else {
				batch.add(name, nil)
			}
		}
		s.r.names = names
	}
	for i, name := range outline.Identity {
		value, has := needed.Get(name)
		if b.roles[i] = s.unknown.RoleOID(name, value); has {
			batch.add(name, &value)
		}
	}
}

// resetAhead clears with one command what would be costly to change with set_config.
func (s *Session) resetAhead(needed *session.Settings) {
	b, schemas, foreign := s.backend, s.eagerSettings().Schemas, 0
	if b.settings.Len() > 2*needed.Len()+setbatch.AtOnce {
		for range b.settings.Unlike(&s.settings) {
			foreign++
		}
	}
	switch {
	case foreign > 2*needed.Len()+setbatch.AtOnce && !b.settings.Has("temp_buffers"):
		s.run(sqlResetAll, exchange.Prelude)
		b.settings = b.settings.Only(session.Identity)
	case b.schemas != schemas && b.holdsAnother("search_path", needed):
		// Otherwise the server plans the proxy's statement again, under each tenant's path in turn.
		s.run(sqlResetSearchPath, exchange.Prelude)
		b.settings.Delete("search_path")
	}
	if !b.settings.Has("search_path") {
		b.schemas = 0
	}
}

// holdsAnother reports whether the backend has a value for a setting, and not the needed one.
func (b *Backend) holdsAnother(name string, needed *session.Settings) bool {
	have, held := b.settings.Get(name)
	want, wanted := needed.Get(name)
	return held && (!wanted || have != want)
}
