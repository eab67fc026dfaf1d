package login

import (
	"bytes"
	"cmp"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// A session keeps the defaults that its role and database had at its login. A
// backend gets those that stand at its own, so where they have changed since,
// its startup packet outranks them with the session's.

// Plan is how a backend that logs in is given its class's defaults.
type Plan struct {
	packet session.Settings
	// unlike are the settings in which it will differ all the same. They matter only to a statement that reads them.
	unlike []string
	// obstacle says why it cannot be done, if it cannot.
	obstacle string
}

// DefaultOf returns what ALTER ROLE or ALTER DATABASE had given a setting when the
// class's sessions logged in. Each of its backends has that value from its login, and RESET returns to it.
func (c *Class) DefaultOf(name string) (string, bool) {
	if d := findDefault(c.outset.Defaults, name); d != nil {
		return string(d.Value), true
	}
	return "", false
}

func findDefault(list []control.Default, name string) *control.Default {
	if i, found := slices.BinarySearchFunc(list, name, func(d control.Default, name string) int { return cmp.Compare(d.Name, name) }); found {
		return &list[i]
	}
	return nil
}

// Plan goes by the latest lookup.
func (c *Class) Plan(a *effects.Analyzer) (p Plan) {
	if c.private != nil {
		return Plan{packet: *c.private}
	}
	now := &c.latest
	for i := range c.outset.Defaults {
		old := &c.outset.Defaults[i]
		if d := findDefault(now.Defaults, old.Name); d == nil || !bytes.Equal(d.Value, old.Value) {
			p.outrank(cmp.Or(d, old), old.Value, true, a)
		}
	}
	for i := range now.Defaults {
		if d := &now.Defaults[i]; findDefault(c.outset.Defaults, d.Name) == nil {
			p.outrank(d, d.Without, d.HasWithout, a)
		}
	}
	p.packet.Merge(&c.startup)
	switch {
	case !now.LoginTrigger:
	case now.MaySkipTriggers:
		p.packet.Set(eventTriggers, "off") // its sessions inherit the usual value
	default:
		p.obstacle = "its database has since been given a login trigger, which another server connection would fire"
	}
	return p
}

// outrank plans for a setting whose default has changed. The sessions have the value, or if has is false none.
func (p *Plan) outrank(d *control.Default, value []byte, has bool, a *effects.Analyzer) {
	switch inert := d.Custom && a != nil && a.Inert(d.Name); {
	case d.Name == "synchronous_commit" || d.Name == control.IdleSessionTimeout: // no backend has its default for those
	case inert && !has:
		// The server cannot unset one. The new value is not the session's to see.
		p.packet.Set(d.Name, "")
		p.unlike = append(p.unlike, d.Name)
	case inert || has && !d.Privileged && !d.Custom: // a module may ignore a value from the packet, with only a warning
		p.packet.Set(d.Name, string(value))
	case outline.OnlyObserves(d.Name):
		p.unlike = append(p.unlike, d.Name)
	default:
		p.obstacle = lostDefault(d.Name)
	}
}

// lostDefault says why a session cannot go on.
func lostDefault(name string) string {
	return "the default of " + name + " has changed since it logged in, and cannot be put back"
}

// Obstacle says why no backend can log in so, or is empty.
func (p *Plan) Obstacle() string { return p.obstacle }

// Packet returns the settings for the startup packet. They must not be modified.
func (p *Plan) Packet() *session.Settings { return &p.packet }

// Exact reports whether the backend has all the sessions' defaults.
func (p *Plan) Exact() bool { return len(p.unlike) == 0 }

// Unlike names a setting that the statements can read, and for which the backend lacks the session's default.
func (p *Plan) Unlike(t *outline.Txn, stmts []effects.Statement, bind []byte) string {
	for _, name := range p.unlike {
		reads := func(st effects.Statement) bool {
			// After a change of the schema, what a statement reads is not known.
			return (st.Flags|t.Flags&effects.Schema)&(effects.ReadsAnySetting|effects.Opaque|effects.Schema) != 0 && !outline.OnlyObserves(name) ||
				slices.ContainsFunc(st.Gets, func(get effects.Setting) bool {
					got, known := t.SettingName(get, bind)
					return got == name && (!get.Lenient || outline.OnlyObserves(name)) || !known
				})
		}
		if !t.Settings.Has(name) && !t.Delta.Stands(session.Changed, name) && slices.ContainsFunc(stmts, reads) {
			return name
		}
	}
	return ""
}

// ServersValues yields the settings for which a startup packet may hold the server's own value, and that value as it is now.
func (c *Class) ServersValues(yield func(name, value string) bool) {
	for _, d := range c.latest.Defaults {
		if _, own := c.DefaultOf(d.Name); own || !d.HasWithout || c.private != nil || c.startup.Has(d.Name) || d.Name == eventTriggers {
			continue
		}
		if !yield(d.Name, string(d.Without)) {
			return
		}
	}
}

// CheckDefaults ends a session whose statements could read a default that is not its own.
func (b *Backend) CheckDefaults(t *outline.Txn, stmts []effects.Statement, bind []byte) flow.Step {
	name := b.Unlike(t, stmts, bind)
	if name == "" {
		return flow.Step{}
	}
	return flow.GiveUpWith(failure.StateLost(replay.SessionSettings, lostDefault(name)))
}
