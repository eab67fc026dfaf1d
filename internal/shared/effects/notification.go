package effects

import "strings"

// Notification reads a statement that does nothing but send one: NOTIFY, or a SELECT of pg_notify with constants or parameters.
// bound gives a parameter's value. The cache of analyses ignores constants, so this reads the text each time.
func (st *Statement) Notification(text []byte, lexing Lexing, bound func(param string) (string, bool)) (channel, payload string, ok bool) {
	s := scanner{text: text, dialect: lexing.dialect()}
	t := s.code()
	skip := func(words ...string) bool {
		if !s.is(t, words...) {
			return false
		}
		t = s.code()
		return true
	}
	argument := func(into *string) (known bool) {
		switch {
		case t.kind == tokenParam:
			*into, known = bound(string(s.bytes(t)[1:]))
		case t.kind == tokenString && strings.IndexByte("'eE", s.bytes(t)[0]) >= 0:
			*into, known = s.value(t), true
		}
		t = s.code()
		return known && (!skip("::") || skip("text"))
	}
	for skip(";") {
		continue
	}
	switch {
	case st.RunsCode:
	case skip("notify") && t.isName():
		channel, t = s.name(t), s.code()
		ok = !skip(",") || argument(&payload)
	case skip("select"):
		ok = (!skip("pg_catalog") || skip(".")) && skip("pg_notify") && skip("(") && argument(&channel) && skip(",") && argument(&payload) && skip(")")
	}
	const longestName = 63
	return channel, payload, ok && (t.kind == tokenEnd || skip(";")) && len(channel) <= longestName && IsASCII(channel) && !strings.Contains(channel+payload, hole)
}
