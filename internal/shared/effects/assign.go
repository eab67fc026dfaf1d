package effects

import (
	"bytes"
	"slices"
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
	s := scanner{text: text, dialect: lexing.dialect()}
	list, valued := make([]Assignment, len(stmts)), false
	for i := range list {
		start := s.pos
		if a.Inert(stmts[i].Sets[0].Name) {
			if list[i].Value = s.assignedValue(); list[i].Value != nil {
				valued = true
				continue
			}
		}
		s.pos = start
		span, _ := s.statement()
		if list[i].Text = text[span.Start:span.End]; !plainTokens(s.over(span)) {
			return nil
		}
	}
	if !valued {
		return nil
	}
	return list
}

// plainTokens reports whether every version of the server reads the tokens alike, and without a notice.
func plainTokens(s scanner) bool {
	for t := s.code(); t.kind != tokenEnd; t = s.code() {
		written := s.bytes(t)
		switch {
		case (t.kind == tokenWord || t.kind == tokenQuoted && written[0] == '"') && len(written) <= maxNameLength:
		case t.kind == tokenString && plainString(written):
		case t.kind == tokenNumber && len(bytes.Trim(written, "0123456789.")) == 0:
		case s.is(t, "=", "-", ",", "."):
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
	case t.kind == tokenString && plainString(written):
		return written[1 : len(written)-1]
	case t.kind == tokenNumber && s.skip(t.start, classDigit) == t.end && len(written) <= maxPlainDigits && (written[0] != '0' || len(written) == 1):
		return written
	}
	return nil
}
