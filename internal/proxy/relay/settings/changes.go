package settings

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Noted is what a statement's changes mean for its transaction.
type Noted struct {
	Blind    bool // it may change any setting
	Snapshot bool // it may have made it repeatable read or serializable
	Commits  bool // it may change how its commit waits for standbys
}

// Note records the names that a statement may change.
func (c *Scope) Note(st *effects.Statement, bind []byte) (noted Noted) {
	if st.Kind == effects.Savepoint {
		c.Delta.Append(session.Savepoint, st.Name)
	}
	if st.Flags&effects.ResetsAll != 0 && st.Kind != effects.DiscardAll {
		c.Delta.Append(session.ResetAll, "")
		c.Attempt.unreported = true
	}
	for _, set := range st.Sets {
		name, known := c.SettingName(set, bind)
		switch {
		case !known:
			noted.Blind = true
			c.Doubts.SetsBlindly()
		case name == "transaction_isolation":
			noted.Snapshot = noted.Snapshot || st.Isolation != effects.ReadCommitted
		case name == "seed":
			c.Doubts.LoseTrack()
		case name == "synchronous_commit":
			noted.Commits = true
			fallthrough
		case name != "" && session.Lasting(name):
			c.Attempt.unreported = c.Attempt.unreported || slices.ContainsFunc(session.ParseTime, func(other string) bool { return strings.EqualFold(name, other) })

			kind := session.Assigned
			if set = outline.WithBoundScope(set, bind); set.Local {
				kind = session.Localized
			}
			c.Attempt.triggersMaySet = c.Attempt.triggersMaySet || !set.Local && st.Flags&effects.Writes != 0
			if set.MayBeLocal {
				c.Delta.Add(session.Unsure, name)
			}
			if (set.Local || set.MayBeLocal) && (set.MayBeNull || set.Reset || outline.ResetsInCode(set, bind)) {
				c.Delta.Add(session.LocalDefault, name)
			}
			if st.Assigns && c.Simple && !c.Block {
				// The text bounds how many repeats there are.
				c.Delta.Append(kind, name)
			} else if set.Local {
				c.Delta.Add(kind, name)
			} else {
				c.Assign(name, set.Reset)
			}
			if !set.Local && !st.IsSet && (st.RunsCode || !st.SetsSure || set.MayBeNull || outline.ResetsInCode(set, bind)) {
				c.noteSetByCode(name)
			}
			if !set.Local {
				c.noteNumerals(st, set, name, bind)
			}
			if name == "session_authorization" {
				c.Delta.Add(kind, "role")
			}
		}
	}
	if st.Flags&effects.ResetsAll != 0 && st.Kind != effects.DiscardAll {
		c.notePassedOver()
	}
	return noted
}

// ReadSettings asks for the values of the settings that the client may have changed.
func (c *Scope) ReadSettings(role exchange.Role) {
	names := c.Scratch.names[:0]
	for change := range c.Delta.Each(session.Assigned) {
		if !outline.Privileged(change.Name) {
			names = append(names, change.Name)
		}
	}
	if role == exchange.Epilogue {
		names = c.AppendUnsure(names)
	}
	c.Scratch.names = names
	setbatch.Read(c.Sender, names, role)
	c.readRoles(role)
	if c.readSources(role); role == exchange.Epilogue {
		c.ReadUnnamed(role)
	}
	for change := range c.Delta.Each(session.Assigned) {
		if outline.Privileged(change.Name) && role == exchange.Epilogue {
			c.Set("session_authorization", nil, true, role)
			c.Set("role", nil, true, role)
			c.readPrivileged(change.Name)
		}
	}
}

// KeepChanges makes a committed transaction's changes the session's. held is
// the backend's settings, if it is still there. listens is given its LISTENs and UNLISTENs.
func (c *Scope) KeepChanges(held *session.Settings, listens func(session.Event)) {
	for change := range c.Delta.Each(session.Lent | session.Defaulted | session.Outlasting) {
		switch change.Kind {
		case session.Lent:
			if value, _ := c.Settings.Get(change.Name); !c.Read { // see Lend
				held.Set(change.Name, value)
			}
		case session.ResetAll:
			c.ResetTo(c.Settings.Only(session.Identity))
			*held = held.Only(session.Identity)
		case session.Assigned:
			c.keepSetting(change.Name, held)
		case session.Defaulted:
			c.dropSetting(change.Name, held)
		case session.Listened, session.Unlistened:
			listens(change)
		}
	}
}

func (c *Scope) dropSetting(name string, held *session.Settings) {
	c.Settings.Delete(name)
	if first, has := c.Startup.Get(name); has {
		c.Settings.Set(name, first)
	}
	held.Delete(name)
	c.Eager.Outdate()
}

func (c *Scope) keepSetting(name string, held *session.Settings) {
	if c.Delta.AtDefault(name) {
		c.dropSetting(name, held)
		return
	}
	value, _ := c.Delta.Value(name)
	if fate := c.Delta.Fate(name); value == nil || fate == session.Skipped || fate == session.Doubted {
		return // a conditional change that did not happen, or may not have
	}
	if a := c.Eager.Analyzer; a != nil && !a.Inert(name) {
		c.Eager.Outdate()
	}
	if session.Identity(name) {
		c.keepRole(name, *value, held)
	}
	exact := c.exactValue(name, *value)
	if held.Set(name, exact); session.Lasting(name) {
		c.Settings.Set(name, exact)
	}
}

// KeepConstants takes the values of those SETs that the proxy does itself.
func (c *Scope) KeepConstants(stmts []effects.Statement, list []effects.Assignment) {
	for i, set := range list {
		if set.Value != nil {
			c.Settings.Set(stmts[i].Sets[0].Name, c.Host.Share(set.Value))
			c.Unknown.Forget(stmts[i].Sets[0].Name)
		}
	}
}

// PassedOver yields the settings that RESET ALL may leave alone, since they are at their default for now. The commit brings back the value beneath.
func (c *Scope) PassedOver(yield func(name string) bool) {
	d := c.Delta
	for change := range d.Each(session.LocalDefault) {
		value, has := c.Settings.Get(change.Name)
		first, hasFirst := c.Startup.Get(change.Name)
		own := has && value != session.Blank && (!hasFirst || value != first) || d.Has(session.Assigned, change.Name)
		if own && !session.Identity(change.Name) && !c.Analyzer.Builtin() && !yield(change.Name) {
			return
		}
	}
}

// notePassedOver follows RESET ALL, and has those read back.
func (c *Scope) notePassedOver() {
	for name := range c.PassedOver {
		if c.Delta.Add(session.Assigned, name); !c.Analyzer.Inert(name) {
			c.Delta.Add(session.ByCode, name) // for its source
		}
	}
}
