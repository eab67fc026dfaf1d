package reset

import (
	"regexp"
	"strings"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
)

// With a schema for each tenant, a pool also sends SET search_path at each checkout. Any user may, and the server looks no schema up.
// So that cannot fail either, and the value is the names as the server quotes them.

const searchPath = "search_path"

// setsPath is among an Answer's Frees if it has run such a statement.
const setsPath = effects.FreesAll + 1

func assignsPath(st *effects.Statement) bool { return st.Assigns && st.Sets[0].Name == searchPath }

// Paths has the values of the texts that a database's sessions have sent. A nil one knows none.
type Paths struct{ byText map[string]string }

// Under returns p, or nil if a server may quote every name. standing is the session's own quote_all_identifiers.
func (p *Paths) Under(standing string, server control.ServerSettings) *Paths {
	const off = 749841321399143959 // as control.ServerSettings has it
	if standing != "" || server["quote_all_identifiers"] != off {
		return nil
	}
	return p
}

// of returns the value that a text gives the search path, or "" if only a server can tell.
func (p *Paths) of(text []byte) string {
	const most, longest = 1 << 14, 512
	if p == nil || len(text) > longest {
		return ""
	}
	if path, known := p.byText[string(text)]; known {
		return path
	}
	if p.byText == nil {
		p.byText = map[string]string{}
	}
	return bounded.Put(p.byText, most, string(text), pathOf(text))
}

var (
	// plainItem is a name or a constant that every server reads alike, and without a notice.
	plainItem = regexp.MustCompile(`^(\w[\w$]{0,61}|"[\w$ ,.-]{1,62}"|'[\w$ ,.-]{1,62}')$`)
	bareName  = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
)

func pathOf(text []byte) string {
	s := sqltext.Scanner{Text: text}
	if !isPlain(text) || !s.Is(s.Code(), "set") {
		return ""
	}
	t := s.Code()
	if s.Is(t, "session") {
		t = s.Code()
	}
	if !s.Is(t, searchPath) || !s.Is(s.Code(), "=", "to") {
		return ""
	}
	var names []string
	for more := true; more; more = s.Is(t, ",") {
		item := s.Code()
		if !item.IsName() && item.Kind != sqltext.String || !plainItem.Match(s.Bytes(item)) {
			return ""
		}
		name := strings.Trim(string(s.Bytes(item)), `"'`)
		if item.Kind == sqltext.Word {
			name = effects.LowerASCII(name)
		}
		switch {
		case strings.HasPrefix(name, "pg_temp"):
			return "" // a later statement may then make a temporary schema, which the pool must foresee
		case !bareName.MatchString(name):
			name = `"` + name + `"`
		case effects.NeedsQuotes(name):
			return "" // the keywords differ by version
		}
		names, t = append(names, name), s.Code()
	}
	if s.Is(t, ";") {
		t = s.Code()
	}
	if t.Kind != sqltext.End {
		return ""
	}
	return strings.Join(names, ", ")
}

// SetPath follows Settings. It gives a session the answer's path, if there is one, and returns what would be reported then.
func (a *Answer) SetPath(settings *session.Settings, params *session.Parameters) (_ *session.Parameters, changed bool) {
	if was, _ := settings.Get(searchPath); a.path == "" || was == a.path {
		return params, false
	}
	settings.Set(searchPath, a.path)
	return params.Changed(searchPath, a.path), true // from PostgreSQL 18
}
