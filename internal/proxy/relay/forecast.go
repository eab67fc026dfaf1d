package relay

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/forecast"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// listUnreplayable counts a transaction once, under the first reason.
func (s *Session) listUnreplayable(cause replay.Cause) {
	s.r.forecast.Count(&s.w.listing, s.class.Database, s.w.query, cause.Explain())
}

// noteShown is told of each statement that has returned data.
func (s *Session) noteShown(stmts []effects.Statement) {
	if s.w.HasBlock() {
		s.w.listing.Trail.Shown(stmts)
	}
}

// rehearse has the transaction's replay planned, unless that of one like it has been.
func (s *Session) rehearse() {
	w, f := s.w, &s.r.forecast
	outline := w.listing.Trail.Outline(&w.values)
	if outline == 0 || w.listing.Listed() || w.history.Recovered() {
		return
	}
	kind := forecast.Kind{Database: s.class.Database, Outline: outline}
	r := f.Ended(kind, s.class.db.Analyzer().Version(), s.r.now, func() *generated.Rehearsal {
		scope := s.scope(s.told.Lexing)
		scope.Sight = s.sight()
		return w.listing.Trail.Rehearsal(&w.values, scope)
	})
	if r != nil {
		s.r.world.ComputeLater(r.Run, func() { f.Rehearsed(kind, r) })
	}
}

// ResetForecast forgets the counts of a database, or with "" of all.
func (r *Relay) ResetForecast(database string) { r.forecast.Reset(r.cfg.Database(database)) }

// foreseeChanges comes at the end of a transaction.
func (s *Session) foreseeChanges() {
	w, f := s.w, &s.r.forecast
	if first := w.resting.First(); first != nil && w.basis.Dependency() != effects.OnOwnRows &&
		f.Overtaken(&w.resting, forecast.Client{Database: s.class.Database, PID: s.key.PID}, w.tenure.Tables()) {
		f.Count(&w.listing, s.class.Database, first, replay.RowsChanged.Explain())
	}
	s.rehearse()
}
