package effects

// BeginsBySetting reports whether one statement gives a setting a value before it can read any. It knows a SELECT of nothing
// but a list that begins with calls of set_config, and a DO block that begins by performing such lists and traps no error.
func BeginsBySetting(text []byte, name string, lexing Lexing) bool {
	s := scanner{text: text, dialect: lexing.dialect()}
	first := s.code()
	if s.is(first, "select") {
		sets, _ := s.leadingSets(name)
		return sets
	}
	body := s.code()
	if !s.is(first, "do") || body.kind != tokenString || !s.endsStatement(s.code()) {
		return false
	}
	s = scanner{text: []byte(s.value(body)), dialect: lexing.dialect()}
	if !s.is(s.code(), "begin") {
		return false
	}
	sets := false
	for more := true; more && !sets && s.is(s.code(), "perform"); {
		sets, more = s.leadingSets(name)
	}
	for t := s.code(); sets && t.kind != tokenEnd; t = s.code() {
		sets = !s.is(t, "exception", "commit", "rollback") // which could bring back an earlier value
	}
	return sets
}

func (s *scanner) endsStatement(t token) bool { return t.kind == tokenEnd || s.is(t, ";") }

// leadingSets reads a select list to the end of its statement. only says that it has nothing but such calls.
func (s *scanner) leadingSets(name string) (sets, only bool) {
	for {
		start := *s
		set, plain := s.plainSet()
		next := s.code()
		if s.is(next, "as") && s.code().isName() {
			next = s.code()
		}
		if !plain || !s.is(next, ",") && !s.endsStatement(next) {
			*s = start
			break
		}
		if sets = sets || set == name; s.endsStatement(next) {
			return sets, true
		}
	}
	for t := s.code(); sets && !s.endsStatement(t); t = s.code() {
		// A clause, an aggregate or a function that returns a set is computed ahead of the list.
		sets = !s.is(t, "from", "where", "group", "having", "window", "order", "limit", "offset", "fetch", "union", "intersect", "except") &&
			(!t.isName() || !s.opensCall() || s.is(t, "current_setting", "set_config", "nullif", "coalesce", "cast"))
	}
	return sets, false
}

func (s *scanner) opensCall() bool {
	ahead := *s
	return ahead.is(ahead.code(), "(")
}

// plainSet reads a call of set_config with a constant name, whose other arguments call nothing.
func (s *scanner) plainSet() (name string, plain bool) {
	t := s.code()
	if s.is(t, "pg_catalog") && s.is(s.code(), ".") {
		t = s.code()
	}
	if !s.is(t, "set_config") || !s.is(s.code(), "(") {
		return "", false
	}
	first := s.code()
	if first.kind != tokenString || !s.is(s.code(), ",") {
		return "", false
	}
	for !s.is(t, "(", ")") && !s.endsStatement(t) {
		t = s.code()
	}
	return LowerASCII(s.value(first)), s.is(t, ")")
}
