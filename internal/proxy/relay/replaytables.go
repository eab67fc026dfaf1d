package relay

import (
	"slices"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// firstRun returns the queries of an attempt that is lost, or nil unless they tell all that it has locked.
func (s *Session) firstRun() (queries []*effects.Query) {
	w := s.w
	if !s.keepsToRows() || len(w.relied) >= mostRelied/2 {
		return nil
	}
	for msg := range wire.Messages(w.journal.In) {
		if msg[0] == wire.FunctionCall { // as for a large object
			return nil
		}
	}
	for _, on := range w.relied {
		if s.class.db.Analyzer().ChangedSince(on.query, on.version) {
			return nil
		}
		queries = append(queries, on.query)
	}
	return queries
}

// keepsToRows reports whether the analyses that the attempt relies on tell all that it locks.
func (s *Session) keepsToRows() bool {
	w := s.w
	return w.flags&effects.BeyondRows == 0 && s.pin == 0 && !s.locks.Any() && !w.stale && !w.journal.Dropped()
}

// tablesOfReplays returns nil if other work must go on waiting, as when it could notify unheard.
func (r *Relay) tablesOfReplays(epoch uint64) *control.ReplayTables {
	if r.frontier.Latest.Epoch != epoch || r.claimsBehind() > 0 || len(r.claims) > 0 {
		return nil
	}
	return r.replays.Tables(epoch, (*Session).asReplay)
}

// keepForReplays lets work on all other tables go on.
func (r *Relay) keepForReplays(tables *control.ReplayTables) {
	if tables.Epoch != r.frontier.Latest.Epoch || !r.frontier.Latest.Replaying {
		return
	}
	if r.replays.Keep(tables) {
		r.resume()
	} else {
		r.openGate()
	}
}

// avoidsReplays reports whether the attempt, with these statements, keeps off the tables of all the fleet's replays.
func (s *Session) avoidsReplays(stmts []effects.Statement) bool {
	kept, named := s.r.replays.Kept(s.class.db.Name())
	if !named || !s.keepsToRows() || effects.AnyOf(stmts, effects.BeyondRows) || !s.class.db.Whole() {
		return false
	}
	return !slices.ContainsFunc(s.w.relied, func(on relied) bool { return on.query.DependsOn(&kept) || !on.query.StaysWithinTables() })
}
