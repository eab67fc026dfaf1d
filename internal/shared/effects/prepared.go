package effects

import (
	"bytes"
	"regexp"
	"strings"
)

// FindPrepare returns the last statement of text that is a PREPARE of this name, or nil.
func FindPrepare(text []byte, name string, lexing Lexing) (found []byte) {
	all := scanner{text: text, dialect: lexing.dialect()}
	for span, ok := all.statement(); ok; span, ok = all.statement() {
		s := all.over(span)
		if first, t := s.code(), s.code(); s.is(first, "prepare") && t.isName() && strings.HasPrefix(s.name(t), name) &&
			(len(name) == maxNameLength || s.name(t) == name) {
			found = text[span.Start:span.End]
		}
	}
	return found
}

var relativeTime = regexp.MustCompile(`(?i)^[\s"{(\[,\d:.-]*(now|today|tomorrow|yesterday)\b`)

// ReadsClockWhenParsed tells whether text has a constant such as 'today', which stands for the time of its Parse.
func ReadsClockWhenParsed(text []byte, lexing Lexing) bool {
	s := scanner{text: text, dialect: lexing.dialect()}
	for t := s.code(); t.kind != tokenEnd; t = s.code() {
		if t.kind == tokenString && s.mayMeanNow(t) && relativeTime.MatchString(s.value(t)) {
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
	s := scanner{text: text, dialect: lexing.dialect()}
	for t := s.code(); t.kind != tokenEnd; t = s.code() {
		if t.kind == tokenString {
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
	s, names := scanner{text: text, dialect: lexing.dialect()}, map[string]bool{}
	var previous token
	for t := s.code(); t.kind != tokenEnd; previous, t = t, s.code() {
		if s.is(t, ".") && previous.isName() {
			names[s.name(previous)] = true
		}
	}
	return names
}

// MayHaveTimes tells whether text has a constant that could be read as a date, a time or an interval.
// Without one, it means the same in every time zone and style.
func MayHaveTimes(text []byte, lexing Lexing) bool {
	s := scanner{text: text, dialect: lexing.dialect()}
	for t := s.code(); t.kind != tokenEnd; t = s.code() {
		if t.kind == tokenString && (bytes.ContainsAny(s.bytes(t), "0123456789") || s.mayMeanNow(t)) {
			return true
		}
	}
	return false
}

// PreparedBody returns a PREPARE command with blanks in place of all before the statement that it prepares,
// so that an error has the same position in both. It returns nil if the text is no such command.
func PreparedBody(text []byte, lexing Lexing) []byte {
	s := scanner{text: text, dialect: lexing.dialect()}
	t := s.code()
	for s.is(t, ";") {
		t = s.code()
	}
	if !s.is(t, "prepare") {
		return nil
	}
	for t.kind != tokenEnd { // AS is reserved, so neither the name nor a type has it
		if t = s.code(); s.is(t, "as") {
			return append(bytes.Repeat([]byte{' '}, s.characters(text[:t.end])), text[t.end:]...)
		}
	}
	return nil
}
