package settings

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// wanted calls want for each of the session's settings that the statements can
// read, or can change without replacing. It stops and returns true if that is all of them.
func (c *Scope) wanted(stmts []effects.Statement, bind []byte, want func(name string)) (all bool) {
	stored, computed := c.Analyzer.StoredReads()
	for i := range stmts {
		st := &stmts[i]
		if st.IsLock && st.Flags&effects.Schema == 0 {
			continue // a loan would take the snapshot
		}
		if st.RunsCode || st.Flags&(effects.ReadsAnySetting|effects.Opaque) != 0 || st.SetsAny || c.Flags&effects.Schema != 0 || c.Stale {
			return true
		}
		if effects.TakesSnapshot(st) {
			if computed {
				return true
			}
			for _, name := range stored {
				want(name)
			}
			stored = nil
		}
		if i == 0 && c.Host.OnlyReplaces(stmts) {
			return false
		}
		if st.Flags&effects.NeedsBlock != 0 && len(st.Gets) == 0 && len(st.Sets) == 1 && st.Sets[0].Local && st.Sets[0].Param == 0 {
			continue // SET LOCAL replaces the value, and a loan would take the snapshot
		}
		for _, list := range [...][]effects.Setting{st.Gets, st.Sets} {
			for _, set := range list {
				name, known := c.SettingName(set, bind)
				if !known {
					return true
				}
				want(name)
			}
		}
	}
	return false
}

// maxGivenWhole is the most settings that a backend is given whether or not anything is known to read
// them. With 256 that leaves a twelfth of the speed: see journal/session-settings.md.
// A replica is given none of those, since a read there can always run again.
const maxGivenWhole = 64

// Needed returns the session's settings that a backend must have for the
// statements. The result is valid until the next call.
func (c *Scope) Needed(stmts []effects.Statement, bind []byte) *session.Settings {
	eager, more := &c.Host.Eager().Settings, &c.Scratch.needed
	more.Clear()
	all := c.wanted(stmts, bind, func(name string) {
		if value, has := c.Settings.Get(name); has {
			more.Set(name, value)
		}
	})
	switch {
	case all, c.GivenAll, c.Pin != 0: // the latter could not run again for lack of one
		return c.Settings
	case c.Settings.Len() <= maxGivenWhole && !c.Replica && c.Greeted && (len(stmts) == 0 || !c.Host.OnlyReplaces(stmts)):
		more.Merge(c.Settings) // a copy, which may be borrowed
		return more
	case more.Len() == 0:
		return eager
	}
	more.Merge(eager)
	return more
}

// Lend gives the backend, in the middle of a transaction, the custom settings that the next statements need.
// A read gets them only for its transaction, since others are sent behind it, and it may leave before its end.
func (c *Scope) Lend(stmts []effects.Statement, bind []byte) {
	one := func(name string) {
		value, has := c.Settings.Get(name)
		switch have, held := c.Held.Get(name); {
		case !has, held && have == value:
		case !c.Delta.Settled(name):
			c.Set(name, &value, c.Read, exchange.Support)
			c.Delta.Append(session.Lent, name)
		case !held && outline.IsCustom(name) && !c.Delta.Has(session.Lent|session.Changed, name):
			c.Set(name, nil, true, exchange.Support) // RESET ALL has left it empty, but the backend may not know it
		}
	}
	c.lendBeneath(stmts, bind)
	if c.wanted(stmts, bind, one) && !c.Delta.Stands(session.LentAll, "") {
		for name := range c.Settings.All() {
			one(name)
		}
		c.Delta.Append(session.LentAll, "")
	}
}
