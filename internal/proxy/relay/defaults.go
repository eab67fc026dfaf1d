package relay

import (
	"bytes"
	"cmp"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// A session keeps the defaults that its role and database had at its login. A
// backend gets those that stand at its own, so where they have changed since,
// its startup packet outranks them with the session's.

// plan is how a backend that logs in is given its class's defaults.
type plan struct {
	packet session.Settings
	// unlike are the settings in which it will differ all the same. They matter only to a statement that reads them.
	unlike []string
	// obstacle says why it cannot be done, if it cannot.
	obstacle string
}

// defaultOf returns what ALTER ROLE or ALTER DATABASE had given a setting when the
// class's sessions logged in. Each of its backends has that value from its login, and RESET returns to it.
func (c *class) defaultOf(name string) (string, bool) {
	if d := findDefault(c.Outset.Defaults, name); d != nil {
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

// planLogin goes by the latest lookup.
func (c *class) planLogin() (p plan) {
	if c.private != nil {
		return plan{packet: *c.private}
	}
	now := &c.logins.latest
	for i := range c.Outset.Defaults {
		old := &c.Outset.Defaults[i]
		if d := findDefault(now.Defaults, old.Name); d == nil || !bytes.Equal(d.Value, old.Value) {
			p.outrank(cmp.Or(d, old), old.Value, true, c.db.Analyzer())
		}
	}
	for i := range now.Defaults {
		if d := &now.Defaults[i]; findDefault(c.Outset.Defaults, d.Name) == nil {
			p.outrank(d, d.Without, d.HasWithout, c.db.Analyzer())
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
func (p *plan) outrank(d *control.Default, value []byte, has bool, a *effects.Analyzer) {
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

func lostDefault(name string) string {
	return "the default of " + name + " has changed since it logged in, and cannot be put back"
}

// unlikeSetting names a setting that the statements can read, and for which the backend lacks the session's default.
func (s *Session) unlikeSetting(stmts []effects.Statement, bind []byte) string {
	for _, name := range s.backend.login.unlike {
		reads := func(st effects.Statement) bool {
			// After a change of the schema, what a statement reads is not known.
			return (st.Flags|s.w.flags&effects.Schema)&(effects.ReadsAnySetting|effects.Opaque|effects.Schema) != 0 && !outline.OnlyObserves(name) ||
				slices.ContainsFunc(st.Gets, func(get effects.Setting) bool {
					got, known := s.outline().SettingName(get, bind)
					return got == name && (!get.Lenient || outline.OnlyObserves(name)) || !known
				})
		}
		if !s.settings.Has(name) && !s.w.delta.Stands(session.Changed, name) && slices.ContainsFunc(stmts, reads) {
			return name
		}
	}
	return ""
}

// keepsDefaults ends a session whose statements could read a default that is not its own.
func (s *Session) keepsDefaults(stmts []effects.Statement, bind []byte) bool {
	name := s.unlikeSetting(stmts, bind)
	if name != "" {
		s.fail(failure.StateLost(replay.SessionSettings, lostDefault(name)))
	}
	return name == ""
}

// shareIsolation makes the backend's default isolation level the one by which its class's requests are routed.
// A standby's configuration may give another, which does not count.
func (b *Backend) shareIsolation() {
	if c := b.class; !b.replica {
		c.snapshotDefault = b.snapshotDefault
	}
}
