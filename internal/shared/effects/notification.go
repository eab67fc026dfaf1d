package effects

import (
	"strings"

	"holdfast/internal/shared/sqltext"
)

// Notification reads a statement that does nothing but send one: NOTIFY, or a SELECT of pg_notify with constants or parameters.
// bound gives a parameter's value. The cache of analyses ignores constants, so this reads the text each time.
func (st *Statement) Notification(text []byte, lexing Lexing, bound func(param string) (string, bool)) (channel, payload string, ok bool) {
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	t := s.Code()
	skip := func(words ...string) bool {
		if !s.Is(t, words...) {
			return false
		}
		t = s.Code()
		return true
	}
	argument := func(into *string) (known bool) {
		switch {
		case t.Kind == sqltext.Param:
			*into, known = bound(string(s.Bytes(t)[1:]))
		case t.Kind == sqltext.String && strings.IndexByte("'eE", s.Bytes(t)[0]) >= 0:
			*into, known = s.Value(t), true
		}
		t = s.Code()
		return known && (!skip("::") || skip("text"))
	}
	for skip(";") {
		continue
	}
	switch {
	case st.RunsCode:
	case skip("notify") && t.IsName():
		channel, t = s.Name(t), s.Code()
		ok = !skip(",") || argument(&payload)
	case skip("select"):
		ok = (!skip("pg_catalog") || skip(".")) && skip("pg_notify") && skip("(") && argument(&channel) && skip(",") && argument(&payload) && skip(")")
	}
	const longestName = 63
	return channel, payload, ok && (t.Kind == sqltext.End || skip(";")) && len(channel) <= longestName && IsASCII(channel) && !strings.Contains(channel+payload, sqltext.Hole)
}
