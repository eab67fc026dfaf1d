package effects

import "holdfast/internal/shared/sqltext"

// BeginsBySetting reports whether one statement gives a setting a value before it can read any. It knows a SELECT of nothing
// but a list that begins with calls of set_config, and a DO block that begins by performing such lists and traps no error.
func BeginsBySetting(text []byte, name string, lexing Lexing) bool {
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	first := s.Code()
	if s.Is(first, "select") {
		sets, _ := leadingSets(&s, name)
		return sets
	}
	body := s.Code()
	if !s.Is(first, "do") || body.Kind != sqltext.String || !endsStatement(&s, s.Code()) {
		return false
	}
	s = sqltext.Scanner{Text: []byte(s.Value(body)), Dialect: lexing.Dialect()}
	if !s.Is(s.Code(), "begin") {
		return false
	}
	sets := false
	for more := true; more && !sets && s.Is(s.Code(), "perform"); {
		sets, more = leadingSets(&s, name)
	}
	for t := s.Code(); sets && t.Kind != sqltext.End; t = s.Code() {
		sets = !s.Is(t, "exception", "commit", "rollback") // which could bring back an earlier value
	}
	return sets
}

func endsStatement(s *sqltext.Scanner, t sqltext.Token) bool {
	return t.Kind == sqltext.End || s.Is(t, ";")
}

// leadingSets reads a select list to the end of its statement. only says that it has nothing but such calls.
func leadingSets(s *sqltext.Scanner, name string) (sets, only bool) {
	for {
		start := *s
		set, plain := plainSet(s)
		next := s.Code()
		if s.Is(next, "as") && s.Code().IsName() {
			next = s.Code()
		}
		if !plain || !s.Is(next, ",") && !endsStatement(s, next) {
			*s = start
			break
		}
		if sets = sets || set == name; endsStatement(s, next) {
			return sets, true
		}
	}
	for t := s.Code(); sets && !endsStatement(s, t); t = s.Code() {
		// A clause, an aggregate or a function that returns a set is computed ahead of the list.
		sets = !s.Is(t, "from", "where", "group", "having", "window", "order", "limit", "offset", "fetch", "union", "intersect", "except") &&
			(!t.IsName() || !opensCall(s) || s.Is(t, "current_setting", "set_config", "nullif", "coalesce", "cast"))
	}
	return sets, false
}

func opensCall(s *sqltext.Scanner) bool {
	ahead := *s
	return ahead.Is(ahead.Code(), "(")
}

// plainSet reads a call of set_config with a constant name, whose other arguments call nothing.
func plainSet(s *sqltext.Scanner) (name string, plain bool) {
	t := s.Code()
	if s.Is(t, "pg_catalog") && s.Is(s.Code(), ".") {
		t = s.Code()
	}
	if !s.Is(t, "set_config") || !s.Is(s.Code(), "(") {
		return "", false
	}
	first := s.Code()
	if first.Kind != sqltext.String || !s.Is(s.Code(), ",") {
		return "", false
	}
	for !s.Is(t, "(", ")") && !endsStatement(s, t) {
		t = s.Code()
	}
	return LowerASCII(s.Value(first)), s.Is(t, ")")
}
