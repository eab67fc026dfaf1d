package relay

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// A C trigger of an unknown library may change any setting. So its transaction asks for all that the server lists,
// and for the custom ones that anything is known to read. The session's read of any other is refused.

var sqlAssigned = session.Own(probe.Assigned, oidText)

// askedSince begins the entry of Session.unknown that lists, between spaces, what has been asked for since its first such trigger.
const askedSince = "?" + followed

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
	if !has {
		s.unknown = append(s.unknown, askedSince+list)
	}
	s.run(sqlAssigned, role, append([]byte{}, list...)).reads = assignedSettings
}

// gotUnnamed takes the answer. Before the commit a value may be a local one, and only shows that there is something to lose.
func (s *Session) gotUnnamed(role role, list []byte) {
	d, b := &s.w.delta, s.backend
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
			if get.Computed || !isCustom(name) {
				continue
			}
			if db.readNames == nil {
				db.readNames = map[string]bool{}
			}
			remember(db.readNames, most, name, true)
			_, configured := db.config.values[name]
			if asked, has := s.askedNames(); has && !slices.Contains(asked, name) && !configured && s.lacks(name) && !setsSurely(stmts[:i], name) {
				return refuseWith(errSetByTrigger(name))
			}
		}
	}
	return step{}
}

func errSetByTrigger(name string) *wire.Error {
	return explained(newError(codeNotRunnable, `cannot tell whether a trigger has made the setting "%s"`, name),
		"The session has fired a C trigger of an unknown extension, before anything was known to read that setting.",
		"SET or RESET it, or connect again.")
}
