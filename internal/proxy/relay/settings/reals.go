package settings

import (
	"bytes"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A real setting moves to another backend only with all its digits: see session.Numerals.
// If those cannot be told, the session keeps the backend that has them.

// noteNumerals follows a statement that may change a setting for the session.
func (c *Scope) noteNumerals(st *effects.Statement, set effects.Setting, name string, bind []byte) {
	if !c.MayBeReal(name) {
		return
	}
	n := c.Delta.Numerals(name)
	n.Derived = n.Derived || !st.SetsSure || set.MayBeNull || set.Reset || set.Resets || st.Kind != effects.Plain || len(st.Gets)+len(st.GetsOwn) > 0
	// PostgreSQL's own only weigh plans, and code often puts back what it has read of those.
	n.Computed = n.Computed || set.Precise || set.MayBeNull && outline.IsCustom(name) && !st.RunsCode
	n.Computed = n.Computed || set.HandedOn && len(st.Tables) > 0 // the argument may be a row's
	n.HandedOn = n.HandedOn || set.HandedOn
	switch text := c.Source.Running(); {
	case set.ValueParam != 0 && len(bind) > 0:
	case st.SetsSure && set.Param == 0 && set.ValueParam == 0: // the value follows the name, in what may be a long script
		const near = 256
		for _, rest := range bytes.Split(bytes.ToLower(text), []byte(name[strings.LastIndex(name, ".")+1:]))[1:] {
			n.Add(rest[:min(len(rest), near)])
		}
	default:
		n.Add(text)
	}
	if set.ValueParam != 0 || !st.SetsSure {
		for value := range outline.BoundValues(bind) {
			if n.Add(value); set.HandedOn {
				n.AddBinary(value)
			}
		}
	}
}

// exactValue returns what the session is to keep of a value that has been read back.
func (c *Scope) exactValue(name, shown string) string {
	if !c.MayBeReal(name) || !outline.IsReal(name) && !strings.ContainsAny(shown, ".e") {
		return shown
	}
	n := c.Delta.Numerals(name)
	n.Derived = n.Derived || c.Delta.Any(session.ResetAll)
	if c.Delta.Has(session.Defaulted, name) {
		n.Add([]byte(shown))
	} else if n.Derived { // it may have stayed, or gone back
		had, _ := c.Settings.Get(name)
		first, _ := c.Startup.Get(name)
		n.Add([]byte(had + " " + first))
	}
	value, known := n.Exact(shown)
	switch {
	case known:
		return value
	case c.Backend != nil && c.Pool.RoomToPin():
		c.Doubts.LoseTrack()
	default:
		c.Host.Doom(failure.StateLost(replay.SessionSettings, "the setting "+name))
	}
	return shown
}
