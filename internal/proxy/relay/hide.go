package relay

import (
	"bytes"
	"slices"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Here the input is searched for whether a statement can be lent the names that it must not find: see custom.Scope.LendHidden.

// hides reports whether statements get NULL from their Hideable reads for a name that the session lacks.
// The list is made beforehand, so nothing may make a setting until they have run to their end.
func (s *Session) hides(stmts []effects.Statement, bind []byte) bool {
	const unsure = effects.Opaque | effects.OwnTransaction | effects.ReadsSequence | effects.CopyIn
	if len(stmts) != 1 || stmts[0].Needs != effects.ComputedNames {
		return false
	}
	st := &stmts[0]
	switch c := &s.w.Script; {
	case st.Kind != effects.Plain || st.IsCursor || st.Flags&unsure != 0 || len(st.Sets) > 0 || st.SetsAny || st.Fetches || s.unseen(st):
		return false
	case c.Active():
		return c.Unfinished() && st == &c.Query().Statements[c.Next()] // and not what an EXECUTE runs
	}
	return bind != nil && (len(bind) == 0 || s.runsToItsEnd(bind) && s.isRewritten(bind))
}

// isRewritten reports whether a Bind's statement reads the list. One that was prepared under another catalog, or by an older release, may not.
func (s *Session) isRewritten(bind []byte) bool {
	body := wire.Body(bind)
	body.String()
	st := s.statements.Get(body.String())
	return st != nil && st.Source != nil && bytes.Contains(st.Text, []byte(probe.HiddenSetting))
}

// runsToItsEnd reports whether the portal of the Bind at the cursor is executed next, and is then done with.
func (s *Session) runsToItsEnd(bind []byte) bool {
	head, executed := wire.Body(bind), false
	portal := head.String()
	for msg := range wire.Messages(s.w.unread()[len(bind):]) {
		switch body := wire.Body(msg); {
		case msg[0] == wire.Describe, msg[0] == wire.Close:
		case executed:
			return msg[0] == wire.Sync && !s.w.HasBlock()
		case msg[0] != wire.Execute || !slices.Equal(body.String(), portal):
			return false
		case body.Int32() == 0:
			return true
		default:
			executed = true
		}
	}
	return false
}
