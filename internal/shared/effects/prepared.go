package effects

import (
	"bytes"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// FindPrepare returns the last statement of text that is a PREPARE of this name, or nil.
func FindPrepare(text []byte, name string, lexing Lexing) (found []byte) {
	all := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	for span, ok := all.Statement(); ok; span, ok = all.Statement() {
		s := all.Over(span)
		if first, t := s.Code(), s.Code(); s.Is(first, "prepare") && t.IsName() && strings.HasPrefix(s.Name(t), name) &&
			(len(name) == sqltext.MaxNameLength || s.Name(t) == name) {
			found = text[span.Start:span.End]
		}
	}
	return found
}

// ReadsClockWhenParsed tells whether text has a constant such as 'today', which stands for the time of its Parse.
func ReadsClockWhenParsed(text []byte, lexing Lexing) bool {
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	for t := s.Code(); t.Kind != sqltext.End; t = s.Code() {
		if t.Kind == sqltext.String && s.MayMeanNow(t) && sqltext.MayBeNow([]byte(s.Value(t))) {
			return true
		}
	}
	return false
}

// MayNameObject tells whether text has a constant that could be the name of an object, or an enum's label.
func MayNameObject(text []byte, lexing Lexing) bool {
	if bytes.IndexByte(text, '\'') < 0 && !mayQuoteWithDollars(text) {
		return false
	}
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	for t := s.Code(); t.Kind != sqltext.End; t = s.Code() {
		if t.Kind == sqltext.String {
			return true
		}
	}
	return false
}

// mayQuoteWithDollars is false if every $ begins a parameter.
func mayQuoteWithDollars(text []byte) bool {
	for found := true; found; {
		if _, text, found = bytes.Cut(text, []byte("$")); len(text) > 0 && (text[0] < '0' || text[0] > '9') {
			return true
		}
	}
	return false
}

// Qualifiers returns the names that come ahead of a dot in text. Constants and comments have none.
func Qualifiers(text []byte, lexing Lexing) map[string]bool {
	s, names := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}, map[string]bool{}
	var previous sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		if s.Is(t, ".") && previous.IsName() {
			names[s.Name(previous)] = true
		}
	}
	return names
}

// PreparedBody returns a PREPARE command with blanks in place of all before the statement that it prepares,
// so that an error has the same position in both. It returns nil if the text is no such command.
func PreparedBody(text []byte, lexing Lexing) []byte {
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	t := s.Code()
	for s.Is(t, ";") {
		t = s.Code()
	}
	if !s.Is(t, "prepare") {
		return nil
	}
	for t.Kind != sqltext.End { // AS is reserved, so neither the name nor a type has it
		if t = s.Code(); s.Is(t, "as") {
			return append(bytes.Repeat([]byte{' '}, characters(s.Dialect, text[:t.End])), text[t.End:]...)
		}
	}
	return nil
}
