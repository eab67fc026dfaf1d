package effects

// Split appends to dst the places of the statements of text, each from its
// first token to its last. They match Query.Statements one to one, unless the
// query is Unparsed: such a text cannot be split.
func Split(text []byte, lexing Lexing, dst []Span) []Span {
	s := scanner{text: text, dialect: lexing.dialect()}
	for span, ok := s.statement(); ok; span, ok = s.statement() {
		dst = append(dst, span)
	}
	return dst
}

// statement moves past the next statement that is not empty. A semicolon does
// not end it within parentheses, where a rule lists its actions, or within
// BEGIN ATOMIC, which lasts until an END stands where a statement would start.
func (s *scanner) statement() (Span, bool) {
	t := s.code()
	for s.is(t, ";") {
		t = s.code()
	}
	if t.kind == tokenEnd {
		return Span{}, false
	}
	span := Span{Start: t.start}
	creates := s.is(t, "create")
	var previous token
	parens, bodies, atStart := 0, 0, false
	for ; t.kind != tokenEnd; previous, t = t, s.code() {
		wasAtStart := atStart
		atStart = false
		switch c := s.text[t.start]; {
		case c == '(':
			parens++
		case c == ')':
			parens--
		case parens > 0:
		case c == ';' && bodies == 0:
			return span, true
		case c == ';':
			atStart = true
		case wasAtStart && s.is(t, "end"):
			bodies--
		case creates && s.is(t, "atomic") && s.is(previous, "begin") && s.createsRoutine(span.Start):
			bodies++
			atStart = true
		}
		span.End = t.end
	}
	return span, true
}

func (s *scanner) createsRoutine(start int) bool {
	head := scanner{s.text, start, s.dialect}
	t := head.code()
	for n := 0; n < 3 && head.is(t, "create", "or", "replace"); n++ {
		t = head.code()
	}
	return head.is(t, "function", "procedure")
}

// over returns a scanner for just this span, with the same offsets.
func (s *scanner) over(span Span) scanner {
	return scanner{s.text[:span.End], span.Start, s.dialect}
}
