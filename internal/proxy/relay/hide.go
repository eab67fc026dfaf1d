package relay

import (
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/shared/effects"
)

// Here the input is searched for whether a statement can be lent the names that it must not find: see custom.Scope.LendHidden.

// hides reports whether statements get NULL from their Hideable reads for a name that the session lacks.
func (s *Session) hides(stmts []effects.Statement, bind []byte) bool {
	if !custom.MayHide(stmts) || s.unseen(&stmts[0]) {
		return false
	}
	if c := &s.w.Script; c.Active() {
		return c.Unfinished() && &stmts[0] == &c.Query().Statements[c.Next()] // and not what an EXECUTE runs
	}
	return bind != nil && (len(bind) == 0 || frontend.RunsToItsEnd(bind, s.w.unread(), s.w.HasBlock()) && custom.IsRewritten(&s.statements, bind))
}
