package relay

import (
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Most checks are there for statements that set something, run code or change the schema. An attempt that has only had ordinary
// ones takes the short path, which leaves those checks out and decides nothing by itself. So a call may stand under short() only
// if it would do nothing there. The simulations run both paths, and want the same messages. See journal/short-path.md.

// short reports whether the attempt is on that path, up to the statements that enter was last given.
func (s *Session) short() bool { return s.ordinary() && !s.r.cfg.FullPath }

// ordinary reports whether those and all before them are, in a session and on a backend that add nothing to them.
func (s *Session) ordinary() bool {
	w := s.w
	return !w.unusual && w.flags&^effects.OrdinaryFlags == 0 && s.pin == 0 && !w.judgement.Stale() && w.Status() != wire.Failed &&
		(s.backend == nil || !s.backend.triggers.Attached())
}

// meet comes ahead of any check of statements. q has them, or is nil.
func (w *work) meet(q *effects.Query, stmts []effects.Statement) {
	w.unusual = w.unusual || len(stmts) > 0 && (q == nil || !q.Ordinary())
}
