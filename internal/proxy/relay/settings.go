package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/eager"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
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
		if w.putBack.RolledBackTo(w.delta.Len()); !w.delta.Any(session.LentCursors) {
			s.cursors.TakeBack(&s.r.cursors)
		}
	}
}

// notYetBound stands for the Bind of a statement that is only being prepared or described.
var notYetBound = []byte{}

// noteSettings records the names that a statement may change, now or later.
func (s *Session) noteSettings(st *effects.Statement, bind []byte) {
	w, c := s.w, s.carrying()
	noted := c.Note(st, bind)
	if w.putBack.Note(st, w.delta.Len()); noted.Blind {
		w.mayHaveDone(effects.Opaque)
	}
	if w.mayKeepSnapshot(noted.Snapshot); noted.Commits {
		w.commit.Run(replay.Risk{Barrier: st.Flags&effects.Writes != 0})
	}
	if st.Fetches {
		w.noteFetchedPortals()
	}
	c.NoteLateSets(st)
}

// lend gives the backend, in the middle of a transaction, the custom settings
// that the next statements need.
func (s *Session) lend(stmts []effects.Statement, bind []byte) {
	w := s.w
	shows := func(st effects.Statement) bool { return st.Shows || st.Flags&effects.Unparsed != 0 }
	if bind != nil && len(bind) == 0 && !w.HasBlock() && !w.flight.Implicit() && !slices.ContainsFunc(stmts, shows) {
		// Nothing has run yet, and from PostgreSQL 18 a query of the proxy's would
		// keep the rest of the batch from running outside a block.
		return
	}
	if borrower := w.sets.Borrower(); borrower == nil {
		s.carrying().Lend(stmts, bind)
	} else if len(stmts) > 0 && &stmts[0] != borrower { // those stacked behind it count on the backend's settings staying as they are
		c := s.carrying()
		if c.Borrow(c.Needed(stmts, bind)); w.seat.Limited() {
			s.run(sqlLimitTime, exchange.Support)
		}
	}
	s.claimSequences(stmts, exchange.Support)
}

// readSettings asks for the values of the settings that the client may have changed.
func (s *Session) readSettings(role exchange.Role) {
	if w := s.w; w.delta.Len()+len(w.delta.Made) > 0 || w.doubts.RanUnnamed() {
		s.carrying().ReadSettings(role)
	}
}

// keepChanges makes a committed transaction's changes the session's. held is the backend's settings, if it is still there.
func (s *Session) keepChanges(held *session.Settings) {
	c := s.carrying()
	c.KeepChanges(held, func(change session.Event) { s.listening.Keep(change) })
	if d := s.w.Script.Sets(); d != nil {
		c.KeepConstants(d.All, d.List)
	}
	if limit := s.r.cfg.MaxSettings; s.settings.Len() > limit && s.settings.Count() > limit {
		s.doom.Seal(failure.Limit("the number of settings", limit))
	}
}

// gotLoadedAt takes when the backend last loaded its configuration, and the hash of its settings if that follows in the row.
func (w *work) gotLoadedAt(b *Backend, shared *settings.Shared, at, hash []byte) flow.Step {
	hash, known := b.given.GotLoadedAt(at, hash, &w.sets, shared)
	if !known || len(hash) != 8 {
		return flow.Step{}
	}
	w.own.Note(exchange.HeardSettings)
	if cause := w.tenure.WritesUnder(&w.basis, [8]byte(hash)); cause != "" {
		return flow.GiveUpWith(failure.NotReplayed(cause))
	}
	return flow.Step{}
}

func (s *Session) hasRoomToPin() bool { return s.pin != 0 || s.r.pinned < pool.Most(s.r.view.Share) }

func (s *Session) carrying() *settings.Scope {
	c := new(settings.Scope)
	(*host)(s).describe(c)
	return c
}

// host is a settings.Host.
type host Session

func (o *host) describe(c *settings.Scope) {
	(*asking)(o).describe(&c.Scope)
	if b := o.backend; b != nil {
		c.Given = &b.given
	}
	c.Attempt, c.Shared, c.Scratch, c.Applied, c.Host = &o.w.sets, &o.class.sets, &o.r.sets, &o.r.counters.SettingsApplied, o
	c.GivenAll, c.SecondTry = o.w.givenAll, o.w.history.Misfits() == 1
}

func (o *host) Eager() *eager.Settings    { return (*Session)(o).eagerSettings() }
func (o *host) Share(value []byte) string { return o.r.texts.Share(value) }
func (o *host) Doom(e *wire.Error)        { o.doom.Seal(e) }

func (o *host) OnlyReplaces(stmts []effects.Statement) bool {
	w := o.w
	return stmts[0].Assigns && w.Script.Active() && !w.HasBlock() && !w.executed &&
		(w.Script.Sets() != nil || len(stmts) == len(w.Script.Query().Statements)) &&
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool { return !st.Assigns })
}

// MayBorrow is false for a Query, unless that writes and so is wrapped anyway.
func (o *host) MayBorrow(st *effects.Statement) bool {
	s, w := (*Session)(o), o.w
	return w.plan.Read() && w.stackable() && !w.Script.Active() || s.r.mayStackWrite(w) && placing.StackableWrite(st)
}
