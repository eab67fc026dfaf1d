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

// noteShown is told of each statement that has returned rows. A replay keeps no value of one whose text or objects it does not have, nor one that code makes.
func (s *Session) noteShown(stmts []effects.Statement) {
	if w := s.w; !w.HasBlock() || w.listing.Listed() {
		return
	}
	for i := range stmts {
		if body := s.executes(&stmts[i]); body != nil && len(body[0].Sequences) > 0 || generated.Unkeepable(&stmts[i], s.unseen(&stmts[i])) {
			s.listUnreplayable(replay.ShowsGenerated)
		}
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
