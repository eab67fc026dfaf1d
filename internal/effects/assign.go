package effects

import "bytes"

// maxPlainDigits keeps a number within int4, which PostgreSQL prints as it was written.
const maxPlainDigits = 9

// Values returns what the statements of text assign, if each is a SET of an inert
// setting that no server can refuse or spell differently. Otherwise it returns
// nil. query is the analysis of text, and the values share text's memory.
func (a *Analyzer) Values(query *Query, text []byte, lexing Lexing) [][]byte {
	for i := range query.Statements {
		if st := &query.Statements[i]; !st.Assigns || !a.Inert(st.Sets[0].Name) {
			return nil
		}
	}
	if !IsASCII(text) {
		return nil
	}
	s := scanner{text: text, dialect: lexing.dialect()}
	values := make([][]byte, len(query.Statements))
	for i := range values {
		if values[i] = s.assignedValue(); values[i] == nil {
			return nil
		}
	}
	return values
}

// assignedValue moves past a SET that the grammar accepts, and returns its value
// if that is one plain constant and the name is one that the server takes as it is.
func (s *scanner) assignedValue() []byte {
	t := s.code()
	for s.is(t, ";") {
		t = s.code()
	}
	for qualified := false; !s.is(t, "=") && (qualified || !s.is(t, "to")); t = s.code() {
		if qualified = s.is(t, "."); !qualified && (t.kind != tokenWord || t.end-t.start > maxNameLength) {
			return nil
		}
	}
	t = s.code()
	if end := s.code(); end.kind != tokenEnd && !s.is(end, ";") {
		return nil
	}
	switch written := s.bytes(t); {
	case t.kind == tokenString && written[0] == '\'' && !bytes.ContainsAny(written[1:len(written)-1], `'\`):
		return written[1 : len(written)-1]
	case t.kind == tokenNumber && s.skip(t.start, classDigit) == t.end && len(written) <= maxPlainDigits && (written[0] != '0' || len(written) == 1):
		return written
	}
	return nil
}
