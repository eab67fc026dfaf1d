// Package sight says which objects a session's statements can find, beyond or short of those in the catalog: where its
// search path may lead, and what its own DDL has made.
//
// Objects that a session's search path cannot lead to must not pin it. Its transaction may
// change that path, or the role that $user stands for, and the values are read back only afterwards.
package sight

import (
	"encoding/binary"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// DefaultPath is PostgreSQL's own search_path. The server's is known only by its hashtextextended.
const DefaultPath, DefaultPathHash = `"$user", public`, 7463518782477527009

// Steering is where the attempt's statements may have led the search path.
type Steering struct {
	spelt    string // see effects.Analyzer.Along
	defined  string // the words of its DDL, which can bring an object onto the path
	anywhere bool
	becomes  bool // it may have taken on a role
	resets   bool // the path may be the login's again

	// See NoteTypes.
	ofTypes []string // their schemas
	typed   bool     // one may lead to any other
}

// NoteTypes takes the count and OIDs that a Parse gives. No search path is needed to find a type by its OID.
func (p *Steering) NoteTypes(a *effects.Analyzer, types []byte) {
	const firstUserOID = 16384
	for oids := types[min(2, len(types)):]; len(oids) >= 4; oids = oids[4:] {
		if oid := binary.BigEndian.Uint32(oids); oid >= firstUserOID && !p.typed {
			schema := a.SchemaOfPlainType(oid)
			if p.typed = schema == ""; !slices.Contains(p.ofTypes, schema) {
				p.ofTypes = append(p.ofTypes, schema)
			}
		}
	}
}

// Note follows statements that are being executed. inSight says that they are of the text that is running.
func (p *Steering) Note(t *outline.Txn, lexing effects.Lexing, stmts []effects.Statement, bind []byte, inSight bool) {
	const longest = 16 << 10
	words := ""
	for i := 0; i < len(stmts) && !p.anywhere; i++ {
		st := &stmts[i]
		if t.Source.Skips(st) {
			continue
		}
		p.Note(t, lexing, t.Executes(st), nil, false)
		steers, spelt := st.SteersByText()
		if !steers && !st.Splices {
			continue
		}
		if !spelt || !inSight || st.Splices || len(p.spelt)+len(p.defined)+len(t.Source.Running())+len(bind) > longest {
			p.anywhere = true
			return
		}
		if _, plainly := st.Steering(); !plainly { // it is DDL
			p.anywhere = len(st.Sets) > 0 || st.Flags&effects.ResetsAll != 0
			p.defined = withWords(p.defined, " "+effects.Spelling(t.Source.Running(), lexing))
			continue
		}
		if words == "" {
			words = " " + effects.Spelling(t.Source.Running(), lexing)
		}
		p.resets = p.resets || st.Flags&effects.ResetsAll != 0
		for _, set := range st.Sets {
			p.resets = p.resets || set.Reset || set.Resets
			name, _ := t.SettingName(set, bind)
			if p.becomes = p.becomes || slices.Contains(outline.Identity[:], name) && !set.Reset; set.ValueParam != 0 && len(bind) > 0 && effects.Steers(name) {
				value, _ := exchange.BoundValue(bind, set.ValueParam)
				words += " " + string(value)
			}
		}
	}
	p.spelt = withWords(p.spelt, words)
}

func withWords(all, more string) string {
	if more == "" || strings.Contains(all+" ", more+" ") {
		return all
	}
	return all + more
}

// Words returns those by which the session's next statement is analysed. hash stands for the server's own search path.
// No catalog shows what the attempt's DDL has put on the path. But a footprint needs only the schemas from which that came.
func (p *Steering) Words(t *outline.Txn, logins *login.Class, hash int64, forFootprint bool) string {
	if p.typed {
		return ""
	}
	fromLogin, known := logins.Value("search_path")
	if !known && hash == DefaultPathHash {
		fromLogin, known = DefaultPath, true
	} else if !known {
		fromLogin, known = t.Analyzer.ServerPath(hash)
	}
	user, renamed := logins.User()
	words := append(make([]string, 0, 16), effects.LoggedIn(logins.RoleOID()), user, renamed, fromLogin, t.Standing("search_path"), p.spelt, p.defined)
	words = append(words, p.ofTypes...)
	otherRole := slices.ContainsFunc(outline.Identity[:], t.Settings.Has)
	if otherRole || t.Delta.Touches(func(name string) bool { return slices.Contains(outline.Identity[:], name) }) {
		words[0] = effects.LoggedIn(0) // it keeps a role that it could no longer take on
	}
	loginRole, _ := logins.Value("role")
	if otherRole = otherRole || p.becomes || loginRole != "" && loginRole != "none"; otherRole {
		words = append(words, effects.OtherRole)
	}
	anyRole := otherRole && p.mayFollowUser(t, fromLogin)
	if anyRole && forFootprint {
		words, anyRole = append(words, effects.AnyRole), false
	}
	if !known || p.anywhere || p.defined != "" && !forFootprint || p.spelt == "" && t.Delta.Touches(effects.Steers) || anyRole {
		words = append(words[:1], effects.Anywhere)
	}
	for _, name := range outline.Identity {
		own, _ := t.Settings.Get(name)
		first, _ := logins.Value(name)
		words = append(words, own, first)
	}
	if t.Pin&session.TemporaryObjects != 0 || t.Flags&effects.Defines == effects.Defines {
		words = append(words, effects.OwnTemporary)
	}
	return strings.Join(words, " ")
}

// mayFollowUser reports whether the search path may have $user, which follows a role that is in use to any new name.
func (p *Steering) mayFollowUser(t *outline.Txn, fromLogin string) bool {
	paths := p.spelt
	if own, has := t.Settings.Get("search_path"); p.resets {
		paths += fromLogin + own
	} else if !t.Delta.Touches(func(name string) bool { return name == "search_path" }) {
		if paths += own; !has {
			paths += fromLogin
		}
	}
	return effects.HasUser(paths)
}

// MaySteer reports whether Note could find anything in the statements.
func MaySteer(stmts []effects.Statement) bool {
	for i := range stmts {
		if steers, _ := stmts[i].Steering(); steers || stmts[i].Splices || stmts[i].Kind == effects.Execute {
			return true
		}
	}
	return false
}

// MayNameTemporary reports whether the path may have come to name the temporary schema.
func (p *Steering) MayNameTemporary() bool {
	return p.anywhere || p.defined != "" || strings.Contains(strings.ToLower(p.spelt), "pg_temp")
}

// LeadsTo reports whether a search path may lead the session to a schema.
func LeadsTo(logins *login.Class, settings *session.Settings, path, schema string) bool {
	if strings.Contains(path, "$user") {
		role, has := settings.Get("role")
		if !has {
			role, _ = logins.Value("role")
		}
		name, _ := logins.User()
		user, _ := settings.Get("session_authorization")
		if strings.EqualFold(role, schema) || strings.EqualFold(user, schema) || strings.EqualFold(name, schema) {
			return true
		}
	}
	for entry := range strings.SplitSeq(path, ",") {
		if strings.EqualFold(strings.Trim(entry, "\" \t\n\r\f\v"), schema) {
			return true
		}
	}
	return false
}

// SetsPath reports whether a statement may change it.
func SetsPath(st *effects.Statement) bool {
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return outline.IsPath(set.Name) })
}
