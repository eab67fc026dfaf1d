package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

var (
	sqlChanged = session.Own(probe.Changed)
	sqlPlaces  = session.Own(probe.Places, exchange.OIDText)
)

// mayChangeSchema comes ahead of statements. One that may commit by itself is announced before it starts. So is
// one that alters an object, though as Early: whatever queues behind its locks runs the new definition, and
// cannot be given a setting once it has been sent.
func (s *Session) mayChangeSchema(stmts []effects.Statement, uses *effects.Footprint) bool {
	w, commits, alters := s.w, false, false
	for i := range stmts {
		w.schema.Add(&stmts[i])
		w.schema.Expect(&stmts[i], uses)
		commits = commits || stmts[i].Flags&effects.OwnTransaction != 0 && (!w.inBlock() || stmts[i].ShowsText && stmts[i].Flags&effects.Unparsed != 0)
		alters = alters || stmts[i].Flags&effects.Schema != 0 && !w.history.Recovered() && s.class.db.Analyzer().Alters(stmts[i].Changes)
	}
	return !commits && !alters || s.announced(!commits && !w.commit.ByItself())
}

// mayCommitSchema comes ahead of a commit. The statements finish first, since they can take hours.
func (s *Session) mayCommitSchema() bool {
	w := s.w
	c := &w.schema
	if w.flags&effects.Schema == 0 || c.Empty() || w.commit.ByItself() || w.erred || w.commit.Failed() {
		return true
	}
	if c.AsksNames(s.class.db.Copy) {
		s.run(sqlChanged, exchange.Closing).readAs(exchange.ChangedNames)
	}
	if names := c.AsksPlaces(s.class.db.Copy); names != nil {
		s.run(sqlPlaces, exchange.Closing, names).readAs(exchange.ChangedPlaces)
	}
	return s.caughtUp() && s.announced(false)
}

// announced reports whether every proxy knows of the attempt's changes, and else parks the session.
func (s *Session) announced(early bool) bool {
	r := s.r
	known := s.w.schema.Announce(s.class.db.Copy, early, func() string {
		return string(r.tokens.AppendSecret(nil, r.tokens.Serial()))
	})
	if !known {
		s.waitAtGate()
	}
	return known
}

// publishedSchema reports whether every proxy has what a transaction that is over did to the
// schema, so that none judges this client's next statement without it. If not, acknowledge runs again when they have.
func (s *Session) publishedSchema() bool {
	w := s.w
	if !w.schema.OwesEnd(w.flags&effects.Schema != 0 && (!w.commit.Failed() || w.commit.ByItself())) {
		return true
	}
	change := w.schema.End()
	w.ruleOut(effects.Schema)
	var waiting waiter
	undone := w.commit.Failed() && w.commit.LeftNothing()
	if !undone { // a rollback must not wait for a primary that is gone
		waiting = s.park(flow.ForTask)
		w.schema.AwaitFleet()
	}
	s.class.db.Publish(change, func() {
		if !undone && waiting.valid() {
			s.acknowledge()
		}
	})
	return undone
}

// provesAhead reports whether the prelude must tell the event trigger that DDL comes from a proxy, since a statement that may commit comes first in its transaction.
func (s *Session) provesAhead(stmts []effects.Statement) bool {
	return !s.w.HasBlock() && effects.AnyOf(stmts, effects.OwnTransaction) && s.class.db.OwesProof(stmts)
}

// proveProxy tells it. Without that, DDL only takes as long as on a direct connection.
func (s *Session) proveProxy(role exchange.Role) {
	s.carrying().Set(probe.AnnouncedSetting, new(s.class.db.Proof(s.backend.id.PID)), role != exchange.Prelude, role)
}
