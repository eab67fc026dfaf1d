package effects

import (
	"bytes"
	"slices"

	"holdfast/internal/shared/sqltext"
)

// maxPlainDigits keeps a number within int4, which PostgreSQL prints as it was written.
const maxPlainDigits = 9

// Assignment is one SET of a text.
type Assignment struct {
	// Value is nil unless the setting is inert, and no server can refuse the value or spell it differently.
	Value []byte
	// Text is the statement, if it has no Value.
	Text []byte
}

// Assignments cuts up a text of SETs, of which at least one has a Value. It returns
// nil for any other, and if a server's parser might have something to say about it.
// query is the analysis of text, whose memory the results share.
func (a *Analyzer) Assignments(query *Query, text []byte, lexing Lexing) []Assignment {
	stmts := query.Statements
	if slices.ContainsFunc(stmts, func(st Statement) bool { return !st.Assigns }) ||
		!slices.ContainsFunc(stmts, func(st Statement) bool { return a.Inert(st.Sets[0].Name) }) ||
		!IsASCII(text) || bytes.IndexByte(text, '\v') >= 0 { // which is a space only from PostgreSQL 16
		return nil
	}
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	list, valued := make([]Assignment, len(stmts)), false
	for i := range list {
		start := s.Pos
		if a.Inert(stmts[i].Sets[0].Name) {
			if list[i].Value = assignedValue(&s); list[i].Value != nil {
				valued = true
				continue
			}
		}
		s.Pos = start
		span, _ := s.Statement()
		if list[i].Text = text[span.Start:span.End]; !plainTokens(s.Over(span)) {
			return nil
		}
	}
	if !valued {
		return nil
	}
	return list
}

// plainTokens reports whether every version of the server reads the tokens alike, and without a notice.
func plainTokens(s sqltext.Scanner) bool {
	for t := s.Code(); t.Kind != sqltext.End; t = s.Code() {
		written := s.Bytes(t)
		switch {
		case (t.Kind == sqltext.Word || t.Kind == sqltext.Quoted && written[0] == '"') && len(written) <= sqltext.MaxNameLength:
		case t.Kind == sqltext.String && plainString(written):
		case t.Kind == sqltext.Number && len(bytes.Trim(written, "0123456789.")) == 0:
		case s.Is(t, "=", "-", ",", "."):
		default:
			return false
		}
	}
	return true
}

func plainString(written []byte) bool {
	return written[0] == '\'' && !bytes.ContainsAny(written[1:len(written)-1], `'\`)
}

// assignedValue moves past a SET that the grammar accepts, and returns its value
// if that is one plain constant and the name is one that the server takes as it is.
func assignedValue(s *sqltext.Scanner) []byte {
	t := s.Code()
	for s.Is(t, ";") {
		t = s.Code()
	}
	for qualified := false; !s.Is(t, "=") && (qualified || !s.Is(t, "to")); t = s.Code() {
		if qualified = s.Is(t, "."); !qualified && (t.Kind != sqltext.Word || t.End-t.Start > sqltext.MaxNameLength) {
			return nil
		}
	}
	t = s.Code()
	if end := s.Code(); end.Kind != sqltext.End && !s.Is(end, ";") {
		return nil
	}
	switch written := s.Bytes(t); {
	case t.Kind == sqltext.String && plainString(written):
		return written[1 : len(written)-1]
	case t.Kind == sqltext.Number && s.Skip(t.Start, sqltext.ClassDigit) == t.End && len(written) <= maxPlainDigits && (written[0] != '0' || len(written) == 1):
		return written
	}
	return nil
}
