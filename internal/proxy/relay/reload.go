package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// Package reloads says why a backend is asked when it last loaded the configuration.

var sqlLoadTime = session.Own(probe.LoadTime)

// askLoadTime follows a client's Parse, which the rest of the input follows.
func (s *Session) askLoadTime(name []byte, st *session.Statement, rest []byte) {
	db, stmts := s.class.db, st.Query.Statements
	if st.Alias == "" || db.Analyzer().Builtin() || len(stmts) != 1 || !effects.TakesSnapshot(&stmts[0]) || stmts[0].Flags&effects.OwnTransaction != 0 {
		return
	}
	if !s.w.HasBlock() && !outline.SyncsOrRuns(name, rest) {
		return // from PostgreSQL 18 the question would keep the batch's next statement from running outside a block
	}
	if db.reloads.MayAsk(s.backend.id.Node, s.r.now) {
		s.run(sqlLoadTime, exchange.Support).wants(want{reads: exchange.ConfigLoadTime, st: st})
	}
}

// gotLoadTime takes the answer.
func (b *Backend) gotLoadTime(st *session.Statement, value []byte) {
	r := &b.class.db.reloads
	if r.Hear(b.id.Node, value, st.Made) && b.statements.Has(st.Alias) && !st.Beside {
		b.statements.ParsedIn(st.Alias, r.Period()) // that Parse has just made it
	}
}

// heedReload comes ahead of statements that may run code by other sessions' plans. The backend discards
// those if it has had a reload that the proxy has yet to hear of.
func (s *Session) heedReload(stmts []effects.Statement, bind []byte) {
	b, db := s.backend, s.class.db
	if !b.reuse.RunsOthersPlans(&s.user) || bind != nil && len(bind) == 0 || s.w.query == nil || db.Analyzer().Builtin() {
		return
	}
	run, due := s.codeRuns.Due(&db.reloads, b.id.Node, s.w.query.ShapeID, stmts, s.r.now)
	if !due {
		return
	}
	discard := db.reloads.Discard(b.id.Node, b.firstLogin)
	if !db.Analyzer().RunsDo() {
		discard = sqlDiscardPlans
	}
	s.runAheadOf(stmts, func(role exchange.Role) {
		s.run(discard, role)
		s.run(sqlLoadTime, role).wants(want{reads: exchange.ReloadHeeded, oid: run})
	})
}

// firstLogin returns when the oldest of the proxy's backends on the same node started.
func (b *Backend) firstLogin() int64 {
	first := b.id.Started
	for _, other := range b.r.backends {
		if other.id.Node == b.id.Node && other.id.Started != 0 {
			first = min(first, other.id.Started)
		}
	}
	return first
}

// heededReload takes the answer. Other backends' plans from before a reload now go by the end of the period.
func (s *Session) heededReload(run uint32, value []byte) {
	s.class.db.reloads.Hear(s.backend.id.Node, value, s.r.world.Clock().UnixMicro())
	s.codeRuns.Add(run)
}
