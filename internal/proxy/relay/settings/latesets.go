package settings

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Code may change a setting long after its statement was sent, or not at all.

// NoteLateSets follows the queries of cursors, which run when they are fetched.
func (c *Scope) NoteLateSets(st *effects.Statement) {
	if st.Fetches && c.Attempt.cursorsMaySet {
		c.ReviveChanges()
	}
	if MayOpenCursor(st) && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !set.Local && !set.Reset }) {
		c.Attempt.cursorsMaySet = true
	}
}

// MayOpenCursor reports whether a statement may leave a query that runs later.
func MayOpenCursor(st *effects.Statement) bool {
	return st.RunsCode || st.Flags&(effects.NeedsBlock|effects.Acquires) != 0
}

// ReviveChanges comes before such code runs. It may set again what a RESET has taken back since.
func (c *Scope) ReviveChanges() {
	for change := range c.Delta.Each(session.Assigned) {
		c.Assign(change.Name, false)
	}
}

// lendBeneath puts the session's value under one from SET LOCAL, which needed no loan. If
// code may change it and does not, that value is what will be read back after the commit.
func (c *Scope) lendBeneath(stmts []effects.Statement, bind []byte) {
	for i := range stmts {
		if stmts[i].Assigns {
			continue
		}
		for _, set := range stmts[i].Sets {
			name, _ := c.SettingName(set, bind)
			if set.Reset || outline.WithBoundScope(set, bind).Local || !c.Delta.Stands(session.Localized, name) ||
				c.Delta.Any(session.ResetAll) || c.Delta.Has(session.Lent|session.Assigned, name) {
				continue
			}
			value, has := c.Settings.Get(name)
			if have, _ := c.Held.Get(name); !has || value == have || value == session.Blank {
				continue
			}
			setbatch.Copy(c.Sender, setbatch.KeptPrefix+name, name)
			c.Set(name, &value, false, exchange.Support)
			setbatch.Copy(c.Sender, name, setbatch.KeptPrefix+name)
			c.Delta.Append(session.Lent, name)
		}
	}
}
