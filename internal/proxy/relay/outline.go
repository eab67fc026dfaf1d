package relay

import (
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Here are gathered the facts for the packages that decide on settings and on the reuse of backends. Each is made on its caller's stack.

func (s *Session) outline() *outline.Txn {
	t := new(outline.Txn)
	s.outlineInto(t)
	return t
}

func (s *Session) outlineInto(t *outline.Txn) {
	w := s.w
	t.Analyzer, t.Query, t.Settings, t.Startup, t.Delta, t.Source = s.class.db.Analyzer(), w.query, &s.settings, &s.startup, &w.delta, (*source)(s)
	t.Now, t.Flags, t.Pin, t.Greeted = s.r.now, w.flags, s.pin, s.told != nil
	t.Started, t.Executed, t.Block, t.InBlock, t.Failed = w.started, w.executed, w.HasBlock(), w.inBlock(), w.Status() == wire.Failed
	t.Simple, t.Read, t.Replica, t.Stale = w.Script.Active(), w.plan.Read(), w.replica, w.judgement.Stale()
	t.Snapshot, t.SnapshotTaken, t.Queried = w.snapshot, w.snapshotTaken, w.putBack.Queried()
}

// source is an outline.Source.
type source Session

func (o *source) Unseen(st *effects.Statement) bool     { return (*Session)(o).unseen(st) }
func (o *source) Skips(st *effects.Statement) bool      { return o.w.skips(st) }
func (o *source) Running() []byte                       { return o.w.running() }
func (o *source) Lexing() effects.Lexing                { return (*Session)(o).reported().Lexing }
func (o *source) Movable() bool                         { return (*Session)(o).movable() }
func (o *source) LoginValue(name string) (string, bool) { return o.class.logins.Value(name) }

func (o *source) Prepared(name string) []effects.Statement {
	return (*Session)(o).executes(&effects.Statement{Kind: effects.Execute, Name: name})
}

func (s *Session) needing() *reuse.Request {
	r := new(reuse.Request)
	(*serving)(s).describe(r)
	return r
}

// serving is a reuse.Server.
type serving Session

func (o *serving) describe(r *reuse.Request) {
	w, db := o.w, o.class.db
	(*Session)(o).outlineInto(&r.Txn)
	r.User, r.Needs, r.Class, r.DB, r.Reloads, r.Refreshes = &o.user, &w.needs, &o.class.reuse, &db.reuse, &db.reloads, db.Refreshes()
	r.First, r.Server, r.Unreported, r.LoggedIn = w.first, o, w.sets.Unreported(), o.since
}

func (o *serving) MayOpen() bool      { return !o.LoginFailed(true) && o.class.obstacle() == "" }
func (o *serving) MayStartOver() bool { return (*Session)(o).mayStartOver() }
func (o *serving) Computed() []string { return o.w.doubts.Computed() }

func (o *serving) LoginFailed(replica bool) bool {
	if replica {
		return o.class.dials.FailedAt() >= o.w.clock.Began()
	}
	return o.class.dials.PrimaryFailedAt() >= o.w.clock.Began()
}

func (o *serving) Planning(of reuse.Aspect) uint64 {
	return (*Session)(o).eagerSettings().Aspects[of] + o.class.db.config.Changes()<<2
}

func (o *serving) Path() string                 { return o.class.db.orDefaultPath((*Session)(o).searchPath()) }
func (o *serving) Configured(name string) int64 { return o.class.db.config.Values()[name] }

func (o *serving) RunsAsWritten(bind []byte) bool {
	c := &o.w.Script
	return c.Active() && c.Query().Statements[c.Next()].Kind == effects.Plain || bind != nil && frontend.RunsToItsEnd(bind, o.w.unread(), o.w.HasBlock())
}

func (o *serving) Hides(stmts []effects.Statement, bind []byte) bool {
	return (*Session)(o).hides(stmts, bind)
}
