package relay

import (
	"fmt"
	"maps"
	"slices"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/replay"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// A RESET returns to the value from the startup packet, which a shared backend did not get. The proxy
// follows one that is a statement by itself. For one within other code, the session moves to
// backends that log in with its value, and shares those with the sessions that have the same.

// keepsStartup reports whether statements may be sent. If not, the step must run again or the request has failed.
func (s *Session) keepsStartup(stmts []effects.Statement, bind []byte) bool {
	w := s.w
	if s.startup.Len() == 0 || w.status == wire.Failed || s.ownsLogin() {
		return true
	}
	var names []string
	sure := ""
	s.eachReset(stmts, bind, func(name string, surely bool) {
		value, has := s.startup.Get(name)
		if login, given := s.class.loginValue(name); !has || given && login == value || name == control.IdleSessionTimeout ||
			!surely && name == "application_name" { // which would give each client a pool
			return
		}
		if names = append(names, name); surely {
			sure = name
		}
	})
	for _, name := range s.class.resetLate {
		if (!w.started || !w.snapshotTaken) && s.startup.Has(name) && !s.class.startup.Has(name) { // a Parse may have begun the attempt
			names = append(names, name)
		}
	}
	switch {
	case names == nil:
		return true
	case s.pin == 0 && (!w.started || w.basis.Refusal(w.asRun()) == "" && w.flags&(markable|effects.Holds|effects.Opaque) == 0):
		if !s.caughtUp() {
			return false
		}
		if s.joinWithStartup(names); w.started {
			s.rerun()
		} else {
			s.release()
			w.routing = routing{}
		}
		return false
	case sure == "":
		return true
	case s.pin != 0 || w.flags&pinning != 0:
		s.refuse(explained(errResetInCode(codeUnsupported, sure), "The session is tied to a server connection that did not log in with that value.", "Send RESET as a statement."))
	case s.caughtUp():
		if !slices.Contains(s.class.resetLate, sure) {
			s.class.resetLate = append(s.class.resetLate, sure)
		}
		e := explained(because(replay.BackendUnfit, errResetInCode(codeSerialization, sure)), "The transaction did not commit. The session now has other server connections, which can.", "Run the transaction again.")
		if !w.commit.Covered() { // to leave the backend would make its outcome unknown, so the next transaction moves
			s.refuse(e)
			return false
		}
		s.joinWithStartup(names)
		s.fail(e)
	}
	return false
}

func errResetInCode(code, name string) *wire.Error {
	return newError(code, `"%s" cannot be reset to its value from the startup packet here`, name)
}

// eachReset yields the settings that statements may reset other than by a RESET of their own, and whether that is worth an error.
func (s *Session) eachReset(stmts []effects.Statement, bind []byte, yield func(name string, surely bool)) {
	for i := range stmts {
		st := &stmts[i]
		if st.Kind == effects.Prepare {
			continue
		}
		s.eachReset(s.executes(st), nil, yield)
		if all := st.Hidden&effects.ResetsAllInCode != 0; all || st.RunsCode && st.Flags&(effects.Opaque|effects.Unparsed) == effects.Opaque && !s.w.started {
			for name := range s.startup.All() {
				yield(name, all && !session.Identity(name))
			}
		}
		for _, set := range st.Sets {
			surely := set.Resets
			if set.ValueParam != 0 && len(bind) > 0 {
				value, _ := boundValue(bind, set.ValueParam)
				surely = value == nil
			}
			if name, known := s.settingName(set, bind); known && (surely || set.MayBeNull) {
				yield(name, surely || name != "application_name")
			}
		}
	}
}

// joinWithStartup moves the session to the class whose backends also log in with its values for these settings.
func (s *Session) joinWithStartup(names []string) {
	r, old := s.r, s.class
	packet := s.startup.Only(func(name string) bool { return old.startup.Has(name) || slices.Contains(names, name) })
	who := old.Identity
	who.Profile += fmt.Sprintf(" %q", maps.Collect(packet.All()))
	c := r.classes[classKey{who.User, who.Database, who.Profile}]
	if c == nil {
		c = r.newClass(who)
		// Another process, which is handed only the Profile, must put the session back with the others.
		c.Profile, c.startup, c.logins = old.Profile, packet, classLogins{latest: old.logins.latest, known: r.frontier.Ticket()}
		c.passedOn, c.snapshotDefault = old.passedOn, old.snapshotDefault
	}
	c.Credentials = old.Credentials
	c.sessions++
	old.leave(r.now)
	s.class = c
}
