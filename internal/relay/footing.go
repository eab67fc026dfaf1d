package relay

import (
	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
)

// The same reply does not show that a write did the same again, unless its footing is firm.
// Once the client has been answered for one that rests on other rows, its transaction is replayed
// only if the old primary's history has no commit that the write did not see. After one that
// rests on chance it never is.

// longestSnapshot is of some tens of open transactions. Among so many, one is sure to commit.
const longestSnapshot = 400

var barredBy = [...]string{
	effects.Firm:     barredLocks,
	effects.OnData:   "another transaction may have changed rows that its writes depend on, or had its locks",
	effects.OnChance: "the rows that it wrote or locked were chosen by LIMIT, SKIP LOCKED, the time or chance",
}

var sqlSnapshot = session.Own(probe.Snapshot)

// ground is what an attempt's writes rest on.
type ground struct {
	sentFooting effects.Footing // the weakest
	sight       control.Sight   // of the first that is not firm, or earlier
}

func (s *Session) footingOf(st *effects.Statement) effects.Footing {
	w, named := s.w, st.Kind == effects.Execute
	if body := s.executes(st); body != nil {
		st = &body[0]
	}
	switch own := &w.schema; {
	case st.Kind == effects.Prepare:
		return effects.Firm
	case st.Flags&(effects.Writes|effects.Schema) != effects.Writes || w.flags&effects.Schema == 0:
	case own.untold || named || w.query == nil || w.query.DependsOn(&own.changes):
		return max(st.Footing, effects.OnData) // the catalog does not show what the transaction's own DDL has it set off
	}
	return st.Footing
}

// noteFooting follows a statement that is being executed.
func (s *Session) noteFooting(st *effects.Statement) {
	w := s.w
	if w.sentFooting = max(w.sentFooting, s.footingOf(st)); w.sentFooting != effects.Firm && w.sight.To == 0 {
		w.sight.To = s.r.surelySeen()
	}
	if w.block && st.Footing != effects.Firm && st.Kind != effects.Prepare {
		s.listUnreplayable(barredBy[st.Footing])
	}
}

// surelySeen is a position up to which any statement that is sent now sees every commit.
func (r *Relay) surelySeen() control.LSN {
	return max(1, min(r.visibility.visible, r.frontier.Latest.Safe))
}

// askSnapshot comes ahead of the first write that rests on other rows. Without it, the commits of the last few milliseconds would count as unseen.
func (s *Session) askSnapshot(next []effects.Statement) {
	w := s.w
	if w.sight.To != 0 || w.barred() != "" || !w.snapshotTaken && !takesSnapshot(&next[0]) {
		return
	}
	for i := range next {
		if s.footingOf(&next[i]) == effects.OnData {
			w.sight.To = s.r.surelySeen()
			s.run(sqlSnapshot, support).reads = snapshotText
			return
		}
	}
}

func (g *ground) gotSnapshot(text []byte) {
	if len(text) <= longestSnapshot {
		g.sight.Snapshot = string(text)
	}
}

// mustHaveSeen says which commits do not count against the transaction, if all others do.
func (w *work) mustHaveSeen() control.Sight {
	switch {
	case w.footing != effects.Firm:
		return w.sight
	case w.xid == 0: // the log does not show when it lost its locks, so any commit may have had them
		return control.Sight{To: w.heldAbove}
	}
	return control.Sight{}
}
