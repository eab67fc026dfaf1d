package relay

import (
	"holdfast/internal/proxy/relay/forecast"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// listUnreplayable counts a transaction once, under the first reason.
func (s *Session) listUnreplayable(cause replay.Cause) {
	s.r.forecast.Count(&s.w.listing, s.class.Database, s.w.query, cause.Explain())
}

// noteShown is told of each statement that has returned rows.
func (s *Session) noteShown(stmts []effects.Statement) {
	if w := s.w; w.HasBlock() && !w.listing.Listed() && s.valuesRun().Unkeepable(stmts) {
		s.listUnreplayable(replay.ShowsGenerated)
	}
}

// foreseeChanges comes at the end of a transaction.
func (s *Session) foreseeChanges() {
	w, f := s.w, &s.r.forecast
	if first := w.resting.First(); first != nil && w.basis.Dependency() != effects.OnOwnRows &&
		f.Overtaken(&w.resting, forecast.Client{Database: s.class.Database, PID: s.key.PID}, w.tenure.Tables()) {
		f.Count(&w.listing, s.class.Database, first, replay.RowsChanged.Explain())
	}
}
