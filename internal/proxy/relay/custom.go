package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/samevalues"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Here the relay gathers the facts for package custom, and waits where that must.

func (s *Session) customs() *custom.Scope {
	c := new(custom.Scope)
	(*asking)(s).describe(c)
	return c
}

// asking is a custom.Request, and pooled a custom.Pool.
type (
	asking Session
	pooled Session
)

func (o *asking) describe(c *custom.Scope) {
	s, w := (*Session)(o), o.w
	s.outlineInto(&c.Txn)
	c.Doubts, c.Unknown, c.Eager, c.User, c.Needs, c.Opener = &w.doubts, &s.unknown, &s.eager, &s.user, &w.needs, &w.opener
	c.Greeting, c.Login = s.greeted, s.class.User
	if b := s.backend; b != nil {
		c.Backend, c.Held, c.Triggers = &b.reuse, &b.settings, &b.triggers
	}
	c.Class, c.DB, c.Readers = &s.class.names, &s.class.db.names, &s.r.readers
	c.Sender, c.Request, c.Pool = (*sender)(s), o, (*pooled)(s)
	c.HadError, c.Erred, c.Inspects = w.hadError, w.erred, w.sets.Inspects()
}

func (o *asking) Hides(stmts []effects.Statement, bind []byte) bool {
	return (*Session)(o).hides(stmts, bind)
}
func (o *asking) InputDropped() bool { return o.w.journal.Dropped() }

func (o *asking) MeetsOwnChanges() bool { return o.w.query != nil && o.w.schema.Affects(o.w.query) }

func (o *asking) IsAllOfIt() bool {
	w := o.w
	return w.plan.Read() || w.plan.LoneWrite() || w.Script.Active() && len(w.Script.Query().Statements) == 1
}

func (o *asking) IsPastMoving() bool {
	w := o.w
	return w.journal.Told() || w.journal.Verifying() || w.history.Recovered() || w.flags&commit.Markable != 0 || w.basis.Bar(w.asRun()) != ""
}

func (o *asking) ReadsCommitted() bool {
	s, w := (*Session)(o), o.w
	level := w.OpenedBy().Effects.Isolation
	return level == effects.ReadCommitted || level == effects.DefaultIsolation && !s.eagerSettings().DefaultsToSnapshot(s.backend.snapshotDefault)
}

func (o *asking) BeginsBySetting(stmts []effects.Statement, i int, bind []byte, name string) bool {
	s := (*Session)(o)
	switch c := &s.w.Script; {
	case !slices.ContainsFunc(stmts[i].Sets, func(set effects.Setting) bool { return set.Name == name }):
		return false
	case bind != nil:
		return s.w.executing != nil && effects.BeginsBySetting(samevalues.BoundText(s.w.executing), name, s.w.executing.Parsed.Lexing)
	default:
		return c.Active() && c.Sets() == nil && c.Next()+i < len(c.Query().Statements) && &stmts[i] == &c.Query().Statements[c.Next()+i] &&
			effects.BeginsBySetting(s.statementText(c.Next()+i), name, s.told.Lexing)
	}
}

func (o *pooled) RoomToPin() bool { return (*Session)(o).hasRoomToPin() }
func (o *pooled) MayPin() bool    { return (*Session)(o).mayPin() }
func (o *pooled) CanSpare() bool  { return o.r.sched.CanSpare(o.class.Class) }

func (o *pooled) PinsRoutinely(stmts []effects.Statement) bool {
	return (*Session)(o).needing().PinsRoutinely(stmts)
}

func (o *pooled) HasDefault(name string) bool {
	_, has := o.class.logins.DefaultOf(name)
	return has
}

func (o *pooled) Configured(name string) (int64, bool) {
	hash, has := o.class.db.config.Values()[name]
	return hash, has
}

func (o *pooled) MayOpenPrimary() bool {
	c := o.class
	return (c.dials.PrimaryFailedAt() == 0 || o.r.now-c.dials.PrimaryFailedAt() >= time.Minute) && c.obstacle() == ""
}

// movable reports whether the transaction may start over on another backend.
func (s *Session) movable() bool {
	w := s.w
	return s.pin == 0 && w.basis.LockRefusal() == "" && w.flags&effects.Holds == 0 && (w.basis.Bar(w.asRun()) == "" || !w.snapshotTaken)
}

// noteReads comes ahead of the checks of statements.
func (s *Session) noteReads(stmts []effects.Statement, bind []byte) {
	if outline.NamesSettings(stmts) {
		s.customs().NoteUnsetReads(stmts, bind)
		s.backend.reuse.NoteLateModules(s.needing(), stmts, bind)
	}
}

// checkNames says whether statements would find the custom settings of the session's backend as on one of its own.
func (s *Session) checkNames(stmts []effects.Statement, bind []byte) flow.Step {
	if b := s.backend; !b.triggers.MayRead(stmts) && !b.reuse.DefinesAny() {
		return flow.Step{}
	}
	c := s.customs()
	if v := c.CheckComputed(stmts, bind); v.Kind != flow.Proceed {
		return v
	}
	if v, needsFresh := c.CheckUnnamed(stmts, bind, s.hiddenOn.homeFor(s)); needsFresh != nil {
		return s.needing().NeedsFreshBackend(needsFresh)
	} else if v.Kind != flow.Proceed {
		return v
	}
	return c.CheckNames(stmts, bind)
}

// homeFor is of the backend that has run all of a session's hidden code, which may be nil.
func (b *Backend) homeFor(s *Session) custom.Home {
	switch {
	case b == s.backend:
		return custom.Here
	case b != nil && b.State < pool.Closing:
		return custom.Elsewhere
	}
	return custom.Gone
}

// askUnnamed asks about the settings that hidden code may have made, once the backend has the session's state.
func (s *Session) askUnnamed(stmts []effects.Statement, bind []byte) flow.Step {
	if !s.backend.triggers.MayRead(stmts) {
		return flow.Step{}
	}
	v, names := s.customs().AskUnnamed(stmts, bind, s.hiddenOn.homeFor(s), s.w.isStacked())
	if names != nil {
		s.runAheadOf(stmts, func(role exchange.Role) { setbatch.Read((*sender)(s), names, role) })
	}
	return v
}

// noteUnnamed follows a statement that is being executed.
func (s *Session) noteUnnamed(st *effects.Statement, bind []byte) {
	if s.class.db.Analyzer().Builtin() {
		return
	}
	text, hidden := &s.w.holdings.text, st.Splices && s.w.hidesText(s.class.db.Analyzer(), st, bind)
	can := s.customs().NoteUnnamed(st, bind, hidden)
	text.watch.NoteRun(st, hidden || text.ran && st.Fetches)
	text.unasked = text.unasked || can.Text || text.ran && st.Fetches
	if s.w.exposed.Any() && (st.Splices || st.Fetches || s.w.firesText(st)) {
		s.backend.statements.Doubt()
	}
	if can.First {
		s.hiddenOn = s.backend
	} else if can.Any && s.hiddenOn != s.backend {
		s.hiddenOn = nil
	}
}

// askDoubts has the watch give the session's seed back, and the names that are in doubt read, ahead of the next statements.
func (s *Session) askDoubts(next []effects.Statement, bind []byte) flow.Step {
	w := s.w
	if watch := &w.holdings.text.watch; watch.Owes() && w.Status() != wire.Failed && !w.erred {
		if w.flight.Pending() == 0 {
			watch.GiveBack(s.customs(), exchange.Support)
		}
		if w.flight.Pending() > 0 {
			return flow.WaitUntil(flow.ForReplies)
		}
	}
	k := &w.doubts
	if !k.Open() && !outline.NamesSettings(next) {
		return flow.Step{}
	}
	c := s.customs()
	if c.ReadDoubts(next, bind); k.Asked() && w.flight.Pending() > 0 {
		return flow.WaitUntil(flow.ForReplies)
	} else if k.Open() {
		c.Settle()
	}
	return flow.Step{}
}

// askWhatItMade is askDoubts ahead of the commit. The rest are read too, since their backend may die in that.
func (s *Session) askWhatItMade() flow.Step {
	if next := s.askDoubts(nil, nil); next.Kind != flow.Proceed {
		return next
	}
	if s.w.doubts.HasRest() && s.customs().ReadTheRest() {
		s.askWhatTextHolds()
		s.w.holdings.text.watch.Ask(s.customs(), exchange.Support, true)
		s.flush()
	}
	return flow.Step{}
}

// keepMade gives the session the names that its transaction has made, or may have.
func (s *Session) keepMade() {
	w := s.w
	if earlier := w.history.Made(); len(w.delta.Made)+len(earlier.Made)+len(earlier.MayMake)+len(s.unknown)+len(w.doubts.Computed()) > 0 || w.doubts.RanUnnamed() {
		s.customs().KeepMade(!w.commit.LeftNothing() || w.frozen.Place().HasBlock(), earlier.Made, earlier.MayMake)
	}
}

// noteMade follows a statement that has run, or has failed and may have got far enough.
func (s *Session) noteMade(e *expect, st *effects.Statement) {
	if outline.NamesSetting(st) {
		s.customs().NoteMade(st, int(e.changes), e.sent == wire.Execute, s.w.cutShort)
	}
}
