package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// scrub opens a prelude by clearing all that sessions have left on the backend.
func (b *Backend) scrub(c *settings.Scope) {
	b.sequences.Clear()
	b.checks.Cleared() // or a read that fails, and so has no check, would run again for ever behind its own last attempt
	b.r.counters.Scrubs++
	if c.Scrub() {
		b.statements.Clear()
	}
}

var sqlDiscardPlans = session.Own("DISCARD PLANS")

// discardPlans is for the middle of a request, where an earlier error would have it skipped.
func (s *Session) discardPlans(role exchange.Role) {
	s.run(sqlDiscardPlans, role).wants(want{reads: exchange.PlansDiscarded, oid: s.backend.reuse.DiscardSent()})
}

// runAheadOf sends statements of the proxy's just before the client's. One that may commit, or that fails outside a block, must be the first to run in its transaction.
func (s *Session) runAheadOf(stmts []effects.Statement, send func(exchange.Role)) {
	if w := s.w; w.executed || !w.comesFirstInTransaction(stmts) && (w.inBlock() || !effects.AnyOf(stmts, effects.NeedsBlock)) {
		send(exchange.Support)
		return
	}
	s.run(sqlBegin, exchange.Prelude) // with no level, since a Parse may have taken the snapshot
	send(exchange.Prelude)
	s.run(sqlCommit, exchange.Prelude)
	s.w.flight.Committed()
}

// idleApart returns the backend that has been set apart, suits the session and was used last, or nil.
func (s *Session) idleApart(l *pool.Line) (latest *pool.Backend) {
	for _, b := range s.r.backends {
		if b.reuse.IsApart() && b.Line == l && b.State == pool.Idle && (latest == nil || b.Since > latest.Since) && b.Fit(s) != reuse.Replace {
			latest = &b.Backend
		}
	}
	return latest
}

// noteSchemaAsked has the epilogue look for a temporary schema that current_schema() may make under a path which ends with the transaction.
func (w *work) noteSchemaAsked(st *effects.Statement) {
	if st.Traits&effects.AsksSchema != 0 && !w.replica && (st.Traits&effects.HasTemporaryPath != 0 || w.steering.MayNameTemporary()) {
		w.mayHaveDone(effects.Holds)
	}
}

var discardTemp = wire.AppendText(nil, wire.Query, []byte("DISCARD TEMP"))

// dropTemporaries drops the temporary objects of a session that ends between transactions, as its own process would, if the backend can then serve another.
func (s *Session) dropTemporaries() {
	b := s.backend
	if b == nil || s.pin != session.TemporaryObjects || s.w != nil && s.w.started || b.State != pool.Busy || !b.reuse.Shared() || b.settings.Has("temp_buffers") {
		return
	}
	b.sendAlone(discardTemp, expect{role: exchange.Support}) // what made them has left it to be scrubbed
	s.setPin(0)
}

// loadModules has the backend load the libraries of these functions.
func (b *Backend) loadModules(to exchange.Sender, functions []uint32, role exchange.Role) {
	db := b.class.db
	for _, oid := range functions {
		to.Ask(to.Command([]byte(probe.Load(oid, db.Analyzer().RunsDo()))), role, exchange.ModuleLoaded, "")
		if b.changesSeen() >= db.Changes() { // or a standby may yet lack the function
			b.reuse.Loads(oid)
		}
	}
}
