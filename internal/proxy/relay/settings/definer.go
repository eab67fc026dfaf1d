package settings

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A SECURITY DEFINER function may change a setting that the session's user could not give to another backend.
// So the session keeps none that code has left at its default, and keeps its backend for one that code has changed.

var (
	sqlSource  = session.Own(probe.Source, exchange.OIDText)
	sqlVisible = session.Own(probe.Visible, exchange.OIDText)
)

// noteSetByCode follows a statement whose code may change a setting, or leave it at its default, where a reload must still reach it.
func (c *Scope) noteSetByCode(name string) {
	a := c.Analyzer
	listed := !outline.IsCustom(name) && !session.Identity(name) && name != control.IdleSessionTimeout // no backend has the session's value of that
	if !a.Builtin() && !c.Startup.Has(name) && (!isAnyones(c.Analyzer, name) || listed && a.ListsSettings()) {
		c.Delta.Add(session.ByCode, name)
	}
}

// readSources follows the reading of the values.
func (c *Scope) readSources(role exchange.Role) {
	if !c.ListsSettings(role) {
		return
	}
	for change := range c.Delta.Each(session.ByCode) {
		c.Sender.Ask(sqlSource, role, exchange.SettingSource, change.Name, []byte(change.Name))
	}
}

// GotSource takes the answer for one setting.
func (c *Scope) GotSource(name string, role exchange.Role, row *wire.Reader) {
	atDefault, forbidden := exchange.IsTrue(row.Value()), exchange.IsTrue(row.Value())
	if c.Delta.ReadSource(name, atDefault); !atDefault && forbidden && role == exchange.Epilogue {
		if c.Pool.RoomToPin() {
			c.Doubts.LoseTrack()
		}
	}
}

// readPrivileged asks, in the epilogue, for a setting that not every user may read.
func (c *Scope) readPrivileged(name string) {
	c.Sender.Ask(sqlVisible, exchange.Epilogue, exchange.PrivilegedValue, name, []byte(name))
}

// GotPrivileged leaves a value that cannot be read to the backend, which the session must then keep. It reports whether either was possible.
func (c *Scope) GotPrivileged(name string, value []byte) (kept bool) {
	switch {
	case value != nil:
		c.Delta.Read(name, new(c.Host.Share(value)))
	case c.Doubts.Opaque() || c.Pool.RoomToPin():
		c.Doubts.LoseTrack()
	default:
		return false
	}
	return true
}
