package relay

import (
	"fmt"
	"maps"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A RESET returns to the value from the startup packet, which a shared backend did not get. The proxy
// follows one that is a statement by itself. For one within other code, the session moves to
// backends that log in with its value, and shares those with the sessions that have the same.

// keepsStartup reports whether statements may be sent. If not, the step must run again or the request has failed.
func (s *Session) keepsStartup(stmts []effects.Statement, bind []byte) bool {
	w := s.w
	if s.startup.Len() == 0 || w.Status() == wire.Failed || s.class.logins.Private() {
		return true
	}
	if len(stmts) == 1 && stmts[0].IsSet && stmts[0].Flags&effects.ResetsAll != 0 && !s.mayResetAll() {
		return false
	}
	var names []string
	sure := ""
	s.eachReset(stmts, bind, func(name string, surely bool) {
		value, has := s.startup.Get(name)
		if login, given := s.class.logins.Value(name); !has || given && login == value || name == control.IdleSessionTimeout ||
			!surely && name == "application_name" { // which would give each client a pool
			return
		}
		if names = append(names, name); surely {
			sure = name
		}
	})
	for _, name := range s.class.resetLate {
		if (!w.started || !w.snapshotTaken) && s.startup.Has(name) && !s.class.logins.Startup().Has(name) { // a Parse may have begun the attempt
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
	case s.pin != 0 || w.flags&placing.Pinning != 0:
		s.refuse(failure.Explained(errResetInCode(failure.CodeUnsupported, sure), "The session is tied to a server connection that did not log in with that value.", "Send RESET as a statement."))
	case s.caughtUp():
		if !slices.Contains(s.class.resetLate, sure) {
			s.class.resetLate = append(s.class.resetLate, sure)
		}
		e := failure.Explained(failure.Because(replay.BackendUnfit, errResetInCode(failure.CodeSerialization, sure)), "The transaction did not commit. The session now has other server connections, which can.", "Run the transaction again.")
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
	return failure.New(code, `"%s" cannot be reset to its value from the startup packet here`, name)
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
			surely := outline.ResetsInCode(set, bind)
			if name, known := s.outline().SettingName(set, bind); known && (surely || set.MayBeNull) {
				yield(name, surely || name != "application_name")
			}
		}
	}
}

// passedOver yields the settings that RESET ALL may leave alone, since they are at their default for now. The commit brings back the value beneath.
func (s *Session) passedOver(yield func(name string) bool) {
	d := &s.w.delta
	for c := range d.Each(session.LocalDefault) {
		value, has := s.settings.Get(c.Name)
		first, hasFirst := s.startup.Get(c.Name)
		own := has && value != session.Blank && (!hasFirst || value != first) || d.Has(session.Assigned, c.Name)
		if own && !session.Identity(c.Name) && !s.class.db.Analyzer().Builtin() && !yield(c.Name) {
			return
		}
	}
}

// notePassedOver follows RESET ALL, and has those read back.
func (s *Session) notePassedOver() {
	for name := range s.passedOver {
		if s.w.delta.Add(session.Assigned, name); !s.class.db.Analyzer().Inert(name) {
			s.w.delta.Add(session.ByCode, name) // for its source
		}
	}
}

// mayResetAll refuses it if a local default is one from the startup packet, which the proxy has set like any other value.
func (s *Session) mayResetAll() bool {
	for name := range s.passedOver {
		if first, has := s.startup.Get(name); has && !s.logsInWith(name, first) {
			s.refuse(failure.Explained(errResetInCode(failure.CodeUnsupported, name), "RESET ALL would pass over it, since it has that value until the end of the transaction.", "Reset it by name, after the transaction."))
			return false
		}
	}
	return true
}

func (s *Session) logsInWith(name, value string) bool {
	login, has := s.class.logins.Startup().Get(name)
	return has && login == value
}

// joinWithStartup moves the session to the class whose backends also log in with its values for these settings.
func (s *Session) joinWithStartup(names []string) {
	r, old := s.r, s.class
	packet := s.startup.Only(func(name string) bool { return old.logins.Startup().Has(name) || slices.Contains(names, name) })
	who := old.Identity
	who.Profile += fmt.Sprintf(" %q", maps.Collect(packet.All()))
	c := r.classes[classKey{who.User, who.Database, who.Profile}]
	if c == nil {
		c = r.newClass(who)
		// Another process, which is handed only the Profile, must put the session back with the others.
		c.logins.Branch(&old.logins, packet, r.frontier.Ticket())
		c.Profile, c.snapshotDefault = old.Profile, old.snapshotDefault
	}
	c.Credentials = old.Credentials
	c.sessions++
	old.leave(r.now)
	s.class = c
}
