package sqltext

// Split appends to dst the places of the statements of text, each from its
// first token to its last. They match Query.Statements one to one, unless the
// query is Unparsed: such a text cannot be split.
func Split(text []byte, lexing Lexing, dst []Span) []Span {
	s := Scanner{Text: text, Dialect: lexing.Dialect()}
	for span, ok := s.Statement(); ok; span, ok = s.Statement() {
		dst = append(dst, span)
	}
	return dst
}

// Statement moves past the next statement that is not empty. A semicolon does
// not end it within parentheses, where a rule lists its actions, or within
// BEGIN ATOMIC, which lasts until an END stands where a statement would start.
func (s *Scanner) Statement() (Span, bool) {
	t := s.Code()
	for s.Is(t, ";") {
		t = s.Code()
	}
	if t.Kind == End {
		return Span{}, false
	}
	span := Span{Start: t.Start}
	creates := s.Is(t, "create")
	var previous Token
	parens, bodies, atStart := 0, 0, false
	for ; t.Kind != End; previous, t = t, s.Code() {
		wasAtStart := atStart
		atStart = false
		switch c := s.Text[t.Start]; {
		case c == '(':
			parens++
		case c == ')':
			parens--
		case parens > 0:
		case c == ';' && bodies == 0:
			return span, true
		case c == ';':
			atStart = true
		case wasAtStart && s.Is(t, "end"):
			bodies--
		case creates && s.Is(t, "atomic") && s.Is(previous, "begin") && s.createsRoutine(span.Start):
			bodies++
			atStart = true
		}
		span.End = t.End
	}
	return span, true
}

func (s *Scanner) createsRoutine(start int) bool {
	head := Scanner{s.Text, start, s.Dialect}
	t := head.Code()
	for n := 0; n < 3 && head.Is(t, "create", "or", "replace"); n++ {
		t = head.Code()
	}
	return head.Is(t, "function", "procedure")
}

// Over returns a scanner for just this span, with the same offsets.
func (s *Scanner) Over(span Span) Scanner {
	return Scanner{s.Text[:span.End], span.Start, s.Dialect}
}
