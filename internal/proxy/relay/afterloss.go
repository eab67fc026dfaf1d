package relay

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/seal"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A transaction that may have committed can lose its backend before it is judged again. If it ran a new definition, that may
// have left something in the session. The session ends only once that is found, before its client is answered or at its next statement.

var errLostToDefinition = failure.StateLost(replay.SchemaChanged, "whatever a definition that had just changed has left in it")

// unjudged is such a transaction whose client could be kept waiting no longer.
type unjudged struct {
	relied []relied
	look   schemawatch.Refresh
	viewpoint
}

// viewpoint is how its session read texts.
type viewpoint struct {
	lexing effects.Lexing
	sight  string
}

func (s *Session) viewpoint() viewpoint { return viewpoint{s.told.Lexing, s.sight()} }

// judgedAfterLoss is for one that committed. Any definition that it ran has survived with it,
// so a refresh stands for its check. If that is yet to come it returns false, and decide runs again.
func (s *Session) judgedAfterLoss() bool {
	r, w, db := s.r, s.w, s.class.db
	if w.check == 0 || w.commit.Phase() != replay.Proven {
		return true
	}
	if w.refreshAfterLoss == 0 {
		var names []string
		for _, on := range w.relied {
			names = append(names, on.query.Names()...)
		}
		w.refreshAfterLoss = db.Refreshes().Request(effects.Changes{}, names...)
	}
	current, late := db.Current(w.refreshAfterLoss), db.firstUnanalysed(w.relied, s.viewpoint())
	if current && late == nil || r.now >= w.clock.Due() {
		return true
	}
	waiting := s.park(flow.ForVerdict)
	resume := func() {
		if waiting.valid() {
			s.guarded(func() { s.decide(nil) })
		}
	}
	if current {
		s.analyzeAfterLoss(late, s.viewpoint(), waiting, resume)
	} else {
		r.afterLoss = append(r.afterLoss, resume)
	}
	return false
}

// firstUnanalysed notes what each changed text does by now, and returns the first for which that takes time to find out.
func (db *database) firstUnanalysed(all []relied, as viewpoint) *relied {
	for i, a := 0, db.Analyzer(); i < len(all); i++ {
		if on := &all[i]; a.ChangedSince(on.query, on.version) && (on.now == nil || a.ChangedSince(on.now, on.nowAt)) {
			if on.now, on.nowAt = a.Along(as.sight).Quick(on.text, as.lexing), a.Version(); on.now == nil {
				return on
			}
		}
	}
	return nil
}

func (s *Session) analyzeAfterLoss(on *relied, as viewpoint, waiting waiter, resume func()) {
	r, a := s.r, s.class.db.Analyzer()
	r.world.Analyze(a.Along(as.sight), bytes.Clone(on.text), as.lexing, func(q *effects.Query) {
		switch r.tick(); {
		case !waiting.valid():
		case q == nil:
			s.endAfterPanic(nil)
		default:
			on.now, on.nowAt = q, a.Version()
			resume()
		}
	})
}

// leftUnjudged follows judgedAfterLoss. It reports whether the transaction is known to have run a definition that may have left state.
func (s *Session) leftUnjudged() bool {
	w, db := s.w, s.class.db
	if w.check == 0 || w.commit.Phase() == replay.Void {
		return false
	}
	if db.Refreshes().Ended(w.refreshAfterLoss) && db.firstUnanalysed(w.relied, s.viewpoint()) == nil {
		return leftState(w.relied, s.noteSequences)
	}
	s.unjudged = &unjudged{slices.Clone(w.relied), w.refreshAfterLoss, s.viewpoint()}
	for i, on := range w.relied {
		s.unjudged.relied[i].text = bytes.Clone(on.text)
	}
	return false
}

// leftState reports that of texts that have been analysed again. It calls ran for each statement that may have done more than was thought.
func leftState(all []relied, ran func(*effects.Statement)) bool {
	for _, on := range all {
		if on.now == nil {
			continue
		}
		for _, st := range moreThan(on.query, on.now) {
			if st.Flags&(effects.Acquires|effects.Opaque) != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !set.Local }) {
				return true
			}
			ran(&st)
		}
	}
	return false
}

// judgedLate comes ahead of the session's next statement. If it returns false, the session is waiting or has ended.
func (s *Session) judgedLate() bool {
	u, db := s.unjudged, s.class.db
	if !db.Current(u.look) {
		s.waitAtGate()
		return false
	}
	if late := db.firstUnanalysed(u.relied, u.viewpoint); late != nil {
		waiting := s.park(flow.ForParser)
		s.analyzeAfterLoss(late, u.viewpoint, waiting, waiting.wake)
		return false
	}
	s.unjudged = nil
	left := leftState(u.relied, s.loseSequencesOf)
	if left {
		s.fail(errLostToDefinition)
	}
	return !left
}

// loseSequencesOf is for a statement whose draws were not read back.
func (s *Session) loseSequencesOf(st *effects.Statement) {
	drawn := s.sequences.Affected(nil, st.Sequences)
	if st.Unseen {
		drawn = s.sequences.Affected(drawn, seal.AnySequence)
	}
	for _, oid := range drawn {
		s.sequences.Set(oid, session.Lost)
	}
}
