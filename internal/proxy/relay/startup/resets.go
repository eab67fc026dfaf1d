// Package startup sees to it that RESET gives a setting its value from the startup packet.
//
// A RESET returns to the value from the startup packet, which a shared backend did not get. The proxy
// follows one that is a statement by itself. For one within other code, the session moves to
// backends that log in with its value, and shares those with the sessions that have the same.
package startup

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

func errResetInCode(code, name string) *wire.Error {
	return failure.New(code, `"%s" cannot be reset to its value from the startup packet here`, name)
}

// eachReset yields the settings that statements may reset other than by a RESET of their own, and whether that is worth an error.
func eachReset(c *outline.Txn, stmts []effects.Statement, bind []byte, yield func(name string, surely bool)) {
	for i := range stmts {
		st := &stmts[i]
		if st.Kind == effects.Prepare {
			continue
		}
		eachReset(c, c.Executes(st), nil, yield)
		if all := st.Hidden&effects.ResetsAllInCode != 0; all || st.RunsCode && st.Flags&(effects.Opaque|effects.Unparsed) == effects.Opaque && !c.Started {
			for name := range c.Startup.All() {
				yield(name, all && !session.Identity(name))
			}
		}
		for _, set := range st.Sets {
			surely := outline.ResetsInCode(set, bind)
			if name, known := c.SettingName(set, bind); known && (surely || set.MayBeNull) {
				yield(name, surely || name != "application_name")
			}
		}
	}
}

// Undoes reports whether a statement resets a setting from the startup
// packet. The backend did not get that packet, and would go back too far.
func Undoes(startup *session.Settings, st *effects.Statement) bool {
	if startup.Len() == 0 {
		return false
	}
	return st.Flags&effects.ResetsAll != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		_, has := startup.Get(set.Name)
		return set.Reset && has
	})
}

// MayUndo reports whether a query, or code that it runs, may do so for some of its parameters.
func MayUndo(startup *session.Settings, st *effects.Statement) bool {
	return startup.Len() > 0 && st.Hidden&effects.ResetsAllInCode != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		return (set.Resets || set.MayBeNull || set.ValueParam != 0) && startup.Has(set.Name)
	})
}

// Late is the settings that a class's code has been refused for, so that other sessions get such backends at once.
type Late []string

// Resets returns the settings with which the session's backends must also log in, for statements, and one of those that is worth an error.
// logins is what they have of the startup packet so far.
func (l Late) Resets(c *outline.Txn, logins *session.Settings, stmts []effects.Statement, bind []byte) (names []string, sure string) {
	eachReset(c, stmts, bind, func(name string, surely bool) {
		value, has := c.Startup.Get(name)
		if login, given := c.Source.LoginValue(name); !has || given && login == value || name == control.IdleSessionTimeout ||
			!surely && name == "application_name" { // which would give each client a pool
			return
		}
		if names = append(names, name); surely {
			sure = name
		}
	})
	for _, name := range l {
		if (!c.Started || !c.SnapshotTaken) && c.Startup.Has(name) && !logins.Has(name) { // a Parse may have begun the attempt
			names = append(names, name)
		}
	}
	return names, sure
}

// Refuse returns the error for a transaction that has come too far to move, and has the next ones move in time.
func (l *Late) Refuse(name string) *wire.Error {
	if !slices.Contains(*l, name) {
		*l = append(*l, name)
	}
	return failure.Explained(failure.Because(replay.BackendUnfit, errResetInCode(failure.CodeSerialization, name)), "The transaction did not commit. The session now has other server connections, which can.", "Run the transaction again.")
}

// ErrTied is for a session that cannot move at all.
func ErrTied(name string) *wire.Error {
	return failure.Explained(errResetInCode(failure.CodeUnsupported, name), "The session is tied to a server connection that did not log in with that value.", "Send RESET as a statement.")
}

// RefusalOfResetAll returns one if a local default is from the startup packet, which the proxy has set like any other value.
func RefusalOfResetAll(c *settings.Scope, logins *session.Settings) *wire.Error {
	for name := range c.PassedOver {
		if first, has := c.Startup.Get(name); has && !logsInWith(logins, name, first) {
			return failure.Explained(errResetInCode(failure.CodeUnsupported, name), "RESET ALL would pass over it, since it has that value until the end of the transaction.", "Reset it by name, after the transaction.")
		}
	}
	return nil
}

func logsInWith(logins *session.Settings, name, value string) bool {
	login, has := logins.Get(name)
	return has && login == value
}
