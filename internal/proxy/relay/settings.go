package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/eager"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// eagerSettings returns those that a backend must have for any statement.
func (s *Session) eagerSettings() *eager.Settings {
	if a := s.class.db.Analyzer(); s.eager.Analyzer != a {
		s.eager.Of(&s.settings, a, login.IdleTimeout(&s.settings))
	}
	return &s.eager
}

// replaceSettings gives the session others altogether.
func (s *Session) replaceSettings(others session.Settings) {
	s.settings = others
	s.eager.Outdate()
}

// followSavepoint keeps the changes in step with a savepoint command that has
// succeeded. SAVEPOINT has left its mark when it was sent.
func (s *Session) followSavepoint(st *effects.Statement, sentAt int) {
	if w := s.w; st.Kind == effects.Release {
		w.delta.Release(st.Name, sentAt, w.flight.Pending() <= 1)
	} else {
		w.delta.RollBackTo(st.Name, sentAt)
		if w.putOffAgain(); !w.delta.Any(session.LentCursors) {
			s.cursors.TakeBack(&s.r.cursors)
		}
	}
}

// notYetBound stands for the Bind of a statement that is only being prepared or described.
var notYetBound = []byte{}

// noteSettings records the names that a statement may change.
func (s *Session) noteSettings(st *effects.Statement, bind []byte) {
	w := s.w
	if st.Kind == effects.Savepoint {
		w.delta.Append(session.Savepoint, st.Name)
	}
	if w.notePutOff(st); st.Flags&effects.ResetsAll != 0 && st.Kind != effects.DiscardAll {
		w.delta.Append(session.ResetAll, "")
		w.unreported = true
	}
	for _, set := range st.Sets {
		name, known := s.outline().SettingName(set, bind)
		switch {
		case !known:
			w.flags |= effects.Opaque
			w.doubts.SetsBlindly()
		case name == "transaction_isolation":
			w.snapshot = w.snapshot || st.Isolation != effects.ReadCommitted
		case name == "seed":
			w.doubts.LoseTrack()
		case name == "synchronous_commit":
			w.commit.Run(replay.Risk{Barrier: st.Flags&effects.Writes != 0})
			fallthrough
		case name != "" && session.Lasting(name):
			w.unreported = w.unreported || slices.ContainsFunc(session.ParseTime, func(other string) bool { return strings.EqualFold(name, other) })

			kind := session.Assigned
			if set = outline.WithBoundScope(set, bind); set.Local {
				kind = session.Localized
			}
			w.triggersMaySet = w.triggersMaySet || !set.Local && st.Flags&effects.Writes != 0
			if set.MayBeLocal {
				w.delta.Add(session.Unsure, name)
			}
			if (set.Local || set.MayBeLocal) && (set.MayBeNull || set.Reset || outline.ResetsInCode(set, bind)) {
				w.delta.Add(session.LocalDefault, name)
			}
			if st.Assigns && w.Script.Active() && !w.HasBlock() {
				// The text bounds how many repeats there are.
				w.delta.Append(kind, name)
			} else if set.Local {
				w.delta.Add(kind, name)
			} else {
				s.customs().Assign(name, set.Reset)
			}
			if !set.Local && !st.IsSet && (st.RunsCode || !st.SetsSure || set.MayBeNull || outline.ResetsInCode(set, bind)) {
				s.noteSetByCode(name)
			}
			if !set.Local {
				s.noteNumerals(st, set, name, bind)
			}
			if name == "session_authorization" {
				w.delta.Add(kind, "role")
			}
		}
	}
	if st.Flags&effects.ResetsAll != 0 && st.Kind != effects.DiscardAll {
		s.notePassedOver()
	}
}

// wanted calls want for each of the session's settings that the statements can
// read, or can change without replacing. It stops and returns true if that is all of them.
func (s *Session) wanted(stmts []effects.Statement, bind []byte, want func(name string)) (all bool) {
	stored, computed := s.class.db.Analyzer().StoredReads()
	for i := range stmts {
		st := &stmts[i]
		if st.IsLock && st.Flags&effects.Schema == 0 {
			continue // a loan would take the snapshot
		}
		if st.RunsCode || st.Flags&(effects.ReadsAnySetting|effects.Opaque) != 0 || st.SetsAny || s.w.flags&effects.Schema != 0 || s.w.stale {
			return true
		}
		if effects.TakesSnapshot(st) {
			if computed {
				return true
			}
			for _, name := range stored {
				want(name)
			}
			stored = nil
		}
		if i == 0 && s.onlyReplaces(stmts) {
			return false
		}
		if st.Flags&effects.NeedsBlock != 0 && len(st.Gets) == 0 && len(st.Sets) == 1 && st.Sets[0].Local && st.Sets[0].Param == 0 {
			continue // SET LOCAL replaces the value, and a loan would take the snapshot
		}
		for _, list := range [...][]effects.Setting{st.Gets, st.Sets} {
			for _, set := range list {
				name, known := s.outline().SettingName(set, bind)
				if !known {
					return true
				}
				want(name)
			}
		}
	}
	return false
}

// onlyReplaces reports whether the statements are SETs that make up a whole transaction.
func (s *Session) onlyReplaces(stmts []effects.Statement) bool {
	w := s.w
	return stmts[0].Assigns && w.Script.Active() && !w.HasBlock() && !w.executed &&
		(w.Script.Sets() != nil || len(stmts) == len(w.Script.Query().Statements)) &&
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool { return !st.Assigns })
}

// lend gives the backend, in the middle of a transaction, the custom settings
// that the next statements need.
func (s *Session) lend(stmts []effects.Statement, bind []byte) {
	w, b := s.w, s.backend
	shows := func(st effects.Statement) bool { return st.Shows || st.Flags&effects.Unparsed != 0 }
	if bind != nil && len(bind) == 0 && !w.HasBlock() && !w.flight.Implicit() && !slices.ContainsFunc(stmts, shows) {
		// Nothing has run yet, and from PostgreSQL 18 a query of the proxy's would
		// keep the rest of the batch from running outside a block.
		return
	}
	if w.borrower != nil {
		// Those stacked behind it count on the backend's settings staying as they are.
		if len(stmts) > 0 && &stmts[0] != w.borrower {
			if s.borrow(s.neededSettings(stmts, bind)); w.seat.Limited() {
				s.run(sqlLimitTime, exchange.Support)
			}
		}
		s.claimSequences(stmts, exchange.Support)
		return
	}
	one := func(name string) {
		value, has := s.settings.Get(name)
		switch have, held := b.settings.Get(name); {
		case !has, held && have == value:
		case !w.delta.Settled(name):
			s.set(name, &value, false, exchange.Support)
			w.delta.Append(session.Lent, name)
		case !held && outline.IsCustom(name) && !w.delta.Has(session.Lent|session.Changed, name):
			s.set(name, nil, true, exchange.Support) // RESET ALL has left it empty, but the backend may not know it
		}
	}
	s.lendBeneath(stmts, bind)
	if s.wanted(stmts, bind, one) && !w.delta.Stands(session.LentAll, "") {
		for name := range s.settings.All() {
			one(name)
		}
		w.delta.Append(session.LentAll, "")
	}
	s.claimSequences(stmts, exchange.Support)
}

// undoesStartup reports whether a statement resets a setting from the startup
// packet. The backend did not get that packet, and would go back too far.
func (s *Session) undoesStartup(st *effects.Statement) bool {
	if s.startup.Len() == 0 {
		return false
	}
	return st.Flags&effects.ResetsAll != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		_, has := s.startup.Get(set.Name)
		return set.Reset && has
	})
}

// restoreStartup follows a RESET with the values from the startup packet.
func (s *Session) restoreStartup(st *effects.Statement) {
	if !s.undoesStartup(st) || !s.w.flight.Open() && !s.w.HasBlock() && !s.w.backendBlock.Wrapped() {
		return
	}
	for name, value := range s.startup.All() {
		i := slices.IndexFunc(st.Sets, func(set effects.Setting) bool { return set.Reset && set.Name == name })
		if i >= 0 {
			s.setAgain(name, value, st.Sets[i].Local)
		} else if st.Flags&effects.ResetsAll != 0 && !session.Identity(name) {
			s.setAgain(name, value, false)
			s.w.delta.Add(session.Assigned, name)
		}
	}
}

// readSettings asks for the values of the settings that the client may have changed.
func (s *Session) readSettings(role exchange.Role) {
	names := s.r.names[:0]
	for c := range s.w.delta.Each(session.Assigned) {
		if !outline.Privileged(c.Name) {
			names = append(names, c.Name)
		}
	}
	if role == exchange.Epilogue {
		names = s.customs().AppendUnsure(names)
	}
	s.r.names = names
	setbatch.Read((*sender)(s), names, role)
	s.readRoles(role)
	if s.readSources(role); role == exchange.Epilogue {
		s.customs().ReadUnnamed(role)
	}
	for c := range s.w.delta.Each(session.Assigned) {
		if outline.Privileged(c.Name) && role == exchange.Epilogue {
			s.set("session_authorization", nil, true, role)
			s.set("role", nil, true, role)
			s.readPrivileged(c.Name)
		}
	}
}

// keepChanges makes a committed transaction's changes the session's. held is
// the backend's settings, if it is still there.
func (s *Session) keepChanges(held *session.Settings) {
	w := s.w
	for c := range w.delta.Each(session.Lent | session.Defaulted | session.Outlasting) {
		switch c.Kind {
		case session.Lent:
			value, _ := s.settings.Get(c.Name)
			held.Set(c.Name, value)
		case session.ResetAll:
			s.customs().ResetTo(s.settings.Only(session.Identity))
			*held = held.Only(session.Identity)
		case session.Assigned:
			s.keepSetting(c.Name, held)
		case session.Defaulted:
			s.dropSetting(c.Name, held)
		case session.Listened, session.Unlistened:
			s.listening.Keep(c)
		}
	}
	if d := w.Script.Sets(); d != nil {
		s.keepConstants(d.All, d.List)
	}
	if limit := s.r.cfg.MaxSettings; s.settings.Len() > limit && s.settings.Count() > limit {
		s.doom.Seal(failure.Limit("the number of settings", limit))
	}
}

func (s *Session) dropSetting(name string, held *session.Settings) {
	s.settings.Delete(name)
	if first, has := s.startup.Get(name); has {
		s.settings.Set(name, first)
	}
	held.Delete(name)
	s.eager.Outdate()
}

func (s *Session) keepSetting(name string, held *session.Settings) {
	if s.w.delta.AtDefault(name) {
		s.dropSetting(name, held)
		return
	}
	value, _ := s.w.delta.Value(name)
	if fate := s.w.delta.Fate(name); value == nil || fate == session.Skipped || fate == session.Doubted {
		return // a conditional change that did not happen, or may not have
	}
	if a := s.eager.Analyzer; a != nil && !a.Inert(name) {
		s.eager.Outdate()
	}
	if session.Identity(name) {
		s.keepRole(name, *value, held)
	}
	exact := s.exactValue(name, *value)
	if held.Set(name, exact); session.Lasting(name) {
		s.settings.Set(name, exact)
	}
}
