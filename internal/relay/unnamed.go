package relay

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/replay"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// A C trigger of an unknown library may change any setting. So its transaction asks for all that the server lists,
// and for the custom ones that anything is known to read. The session's read of any other is refused.

var sqlAssigned = session.Own(probe.Assigned, oidText)

// askedSince begins the entry of Session.unknown that lists, between spaces, what has been asked for since its first such trigger.
const askedSince = "?" + followed

// unnamedTriggers is what such triggers may have left on a backend. A scrub empties a custom setting, but the backend keeps its name.
type unnamedTriggers struct {
	by     choice   // who has fired them
	unread *Session // who has since the backend last answered
	asked  []string // in order, the names that are known to have been made or not
	asking []string
}

func (t *unnamedTriggers) fire(s *Session) {
	if t.by.note(s, unknownChoice); t.unread != nil && t.unread != s {
		t.asked = nil
	}
	t.unread = s
}

// mayShow reports whether a read could find a setting that another session's trigger has made.
func (t *unnamedTriggers) mayShow(s *Session, get effects.Setting, name string) bool {
	if get.Lenient || t.by.isFreeFor(s) {
		return false
	}
	_, asked := slices.BinarySearch(t.asked, name)
	_, configured := s.class.db.config.values[name]
	return get.Computed || isCustom(name) && (!asked || t.unread != nil && t.unread != s) && !configured && s.lacks(name)
}

// askedNames returns that list, if there is one.
func (s *Session) askedNames() (names []string, has bool) {
	for _, entry := range s.unknown {
		if list, is := strings.CutPrefix(entry, askedSince); is {
			return strings.Fields(list), true
		}
	}
	return nil, false
}

// readUnnamed asks, if the attempt may have fired such a trigger.
func (s *Session) readUnnamed(role role) {
	if !s.w.doubts.unnamed || s.pin == session.Unnamed {
		return
	}
	db := s.class.db
	stored, _ := db.analyzer.StoredReads()
	names, has := s.askedNames()
	for name := range s.settings.All() {
		names = append(names, name)
	}
	names = slices.DeleteFunc(sortedUnion(slices.AppendSeq(names, maps.Keys(db.readNames)), stored), func(name string) bool {
		return !isCustom(name) || !effects.IsASCII(name) || strings.ContainsAny(name, " \x00"+anyRest) || db.analyzer.OfModule(name)
	})
	list := strings.Join(names, " ")
	s.backend.plans.triggers.asking = names
	if !has {
		s.unknown = append(s.unknown, askedSince+list)
	}
	s.run(sqlAssigned, role, append([]byte{}, list...)).reads = assignedSettings
}

// gotUnnamed takes the answer. Before the commit a value may be a local one, and only shows that there is something to lose.
func (s *Session) gotUnnamed(role role, list []byte) {
	d, b := &s.w.delta, s.backend
	if t := &b.plans.triggers; role == epilogue {
		t.asked, t.unread = t.asking, nil
	}
	for entry := range strings.FieldsSeq(string(list)) {
		first, second, _ := strings.Cut(entry, ":")
		name, value := fromHex(first), fromHex(second)
		had, has := s.settings.Get(name)
		if had == session.Blank {
			had = ""
		}
		switch standing, hasDefault := s.class.defaultOf(name); {
		case d.Has(session.Assigned, name):
		case !session.Lasting(name), strings.HasPrefix(name, session.ReservedPrefix), has && value == had, role != epilogue && d.Has(session.Localized, name),
			!has && isCustom(name) && value == standing && (hasDefault || b.knows(name)):
			continue
		default:
			d.Add(session.Assigned, name)
			b.define(name)
		}
		if role == epilogue {
			d.Read(name, &value)
		}
	}
}

func fromHex(text string) string {
	decoded, _ := hex.DecodeString(text) // the server has encoded it
	return string(decoded)
}

// checkUnnamed refuses the read of a setting that such a trigger may have made, on a backend that the session has left.
func (s *Session) checkUnnamed(stmts []effects.Statement, bind []byte) step {
	const most = 1024
	db := s.class.db
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			name, _ := s.settingName(get, bind)
			if db.readNames == nil {
				db.readNames = map[string]bool{}
			}
			named := !get.Computed && isCustom(name)
			if named {
				remember(db.readNames, most, name, true)
			}
			if s.backend.plans.triggers.mayShow(s, get, name) && stmts[i].Kind != effects.Prepare && !setsSurely(stmts[:i], name) {
				return s.needsFreshBackend(errTriggerOfAnother)
			}
			if !named {
				continue
			}
			_, configured := db.config.values[name]
			if asked, has := s.askedNames(); has && !slices.Contains(asked, name) && !configured && s.lacks(name) && !setsSurely(stmts[:i], name) {
				return refuseWith(errSetByTrigger(name))
			}
		}
	}
	return step{}
}

var errTriggerOfAnother = explained(because(replay.BackendUnfit, newError(codeSerialization, "cannot tell whether a setting is unset or empty")),
	"Another session has fired a C trigger of an unknown extension, on the server connection to which the transaction is tied.", "Run the transaction again, or connect again.")

func errSetByTrigger(name string) *wire.Error {
	return explained(newError(codeNotRunnable, `cannot tell whether a trigger has made the setting "%s"`, name),
		"The session has fired a C trigger of an unknown extension, before anything was known to read that setting.",
		"SET or RESET it, or connect again.")
}
