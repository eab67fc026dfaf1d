package relay

import (
	"encoding/binary"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Objects that a session's search path cannot lead to must not pin it. Its transaction may
// change that path, or the role that $user stands for, and the values are read back only afterwards.

// steering is where the attempt's statements may have led the search path.
type steering struct {
	spelt    string // see effects.Analyzer.Along
	anywhere bool
	becomes  bool // it may have taken on a role
	resets   bool // the path may be the login's again
	typed    bool // see noteParameterTypes
}

// noteParameterTypes takes the count and OIDs that a Parse gives. No search path is needed to find a type by its OID.
func (s *Session) noteParameterTypes(types []byte) {
	const firstUserOID = 16384
	for oids := types[min(2, len(types)):]; len(oids) >= 4; oids = oids[4:] {
		s.w.typed = s.w.typed || binary.BigEndian.Uint32(oids) >= firstUserOID
	}
}

// noteSteering follows statements that are being executed. inSight says that they are of the text that is running.
func (s *Session) noteSteering(stmts []effects.Statement, bind []byte, inSight bool) {
	const longest = 16 << 10
	w, words := s.w, ""
	for i := 0; i < len(stmts) && !w.anywhere; i++ {
		st := &stmts[i]
		if w.skips(st) {
			continue
		}
		s.noteSteering(s.executes(st), nil, false)
		steers, spelt := st.Steering()
		if !steers && !st.Splices {
			continue
		}
		if !spelt || !inSight || st.Splices || len(w.spelt)+len(w.running())+len(bind) > longest {
			w.anywhere = true
			return
		}
		if words == "" {
			words = " " + effects.Spelling(w.running(), s.told.Lexing)
		}
		w.resets = w.resets || st.Flags&effects.ResetsAll != 0
		for _, set := range st.Sets {
			w.resets = w.resets || set.Reset || set.Resets
			name, _ := s.outline().SettingName(set, bind)
			if w.becomes = w.becomes || slices.Contains(outline.Identity[:], name) && !set.Reset; set.ValueParam != 0 && len(bind) > 0 && effects.Steers(name) {
				value, _ := exchange.BoundValue(bind, set.ValueParam)
				words += " " + string(value)
			}
		}
	}
	if words != "" && !strings.Contains(w.spelt+" ", words+" ") {
		w.spelt += words
	}
}

// sight returns the words by which the session's next statement is analysed. One that keeps its backend anyway has none.
func (s *Session) sight() string {
	w, db := s.w, s.class.db
	if s.pin == session.Unnamed || w.doubts.Opaque() || w.doubts.Blind() || w.typed {
		return ""
	}
	login, known := s.class.logins.Value("search_path")
	if hash := db.config.Values()["search_path"]; !known && hash == defaultPathHash {
		login, known = defaultPath, true
	} else if !known {
		login, known = db.Analyzer().ServerPath(hash)
	}
	_, renamed := s.class.logins.User()
	words := []string{effects.LoggedIn(s.class.Outset.RoleOID), s.class.User, renamed, login, s.searchPath(), w.spelt}
	otherRole := slices.ContainsFunc(outline.Identity[:], s.settings.Has)
	if otherRole || w.delta.Touches(func(name string) bool { return slices.Contains(outline.Identity[:], name) }) {
		words[0] = effects.LoggedIn(0) // it keeps a role that it could no longer take on
	}
	loginRole, _ := s.class.logins.Value("role")
	if otherRole = otherRole || w.becomes || loginRole != "" && loginRole != "none"; otherRole {
		words = append(words, effects.OtherRole)
	}
	if !known || w.anywhere || w.spelt == "" && w.delta.Touches(effects.Steers) || otherRole && s.mayFollowUser(login) {
		words = append(words[:1], effects.Anywhere)
	}
	for _, name := range outline.Identity {
		own, _ := s.settings.Get(name)
		first, _ := s.class.logins.Value(name)
		words = append(words, own, first)
	}
	if s.pin&session.TemporaryObjects != 0 || w.flags&effects.Defines == effects.Defines {
		words = append(words, effects.OwnTemporary)
	}
	return strings.Join(words, " ")
}

// mayFollowUser reports whether the search path may have $user, which follows a role that is in use to any new name.
func (s *Session) mayFollowUser(login string) bool {
	w := s.w
	paths := w.spelt
	if own, has := s.settings.Get("search_path"); w.resets {
		paths += login + own
	} else if !w.delta.Touches(func(name string) bool { return name == "search_path" }) {
		if paths += own; !has {
			paths += login
		}
	}
	return effects.HasUser(paths)
}

// analyzer returns the database's, as the session's next statement finds its objects.
func (s *Session) analyzer() *effects.Analyzer { return s.class.db.Analyzer().Along(s.sight()) }

// quick is Quick for the session's next statement, and costs nothing more unless the text is crowded.
func (s *Session) quick(text []byte) *effects.Query {
	q := s.class.db.Analyzer().Quick(text, s.told.Lexing)
	if q != nil && q.Crowded {
		return s.analyzer().Quick(text, s.told.Lexing)
	}
	return q
}

// steeredFrom reports whether q may have left out what the session now finds.
func (s *Session) steeredFrom(q *effects.Query) bool { return q.Narrowed() && !q.IsFor(s.sight()) }

// stillHolds reports whether a prepared statement's Query is the one to go by.
func (s *Session) stillHolds(st *session.Statement) bool {
	const cheap = 16 << 10
	s.noteParameterTypes(st.Types)
	return st.Analyzer == s.class.db.Analyzer() && !s.steeredFrom(st.Query) && (!st.Query.Crowded || len(st.Written()) > cheap || s.quick(st.Written()) == st.Query)
}
