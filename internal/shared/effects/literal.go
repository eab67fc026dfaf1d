package effects

import (
	"bytes"
	"strings"
)

// hole stands for a piece of text that is only known when the statement runs.
const hole = "\uFFFC"

// maxNameLength is the number of bytes that PostgreSQL keeps of an identifier.
const maxNameLength = 63

func (t token) isName() bool { return t.kind == tokenWord || t.kind == tokenQuoted }

// name returns the identifier that a word or quoted token stands for.
func (s *scanner) name(t token) string {
	text := s.bytes(t)
	switch {
	case t.kind == tokenWord:
		return string(s.appendLower(nil, text))
	case text[0] == '"':
		return strings.ReplaceAll(string(text[1:len(text)-1]), `""`, `"`)
	}
	return hole
}

func (d dialect) appendLower(dst, text []byte) []byte {
	for i := 0; i < len(text); i++ {
		dst = append(dst, toLower(text[i]))
		if d.width(text[i]) == 2 && i+1 < len(text) {
			i++
			dst = append(dst, text[i])
		}
	}
	return dst
}

// value returns what a string token stands for. A character given by its number
// becomes a hole, since its bytes depend on the server's encoding.
func (s *scanner) value(t token) string {
	text := s.bytes(t)
	escapes := s.backslash
	switch text[0] | 0x20 {
	case '$':
		tag := bytes.IndexByte(text[1:], '$') + 2
		return string(text[tag : len(text)-tag])
	case 'u':
		return hole
	case 'e':
		escapes = true
	}
	var out []byte
	for i := t.start + bytes.IndexByte(text, '\'') + 1; i < t.end-1; i++ {
		switch c := s.text[i]; {
		case c == '\'' && s.text[i+1] == '\'':
			out = append(out, c)
			i++
		case c == '\'':
			i = max(i, s.continuation(i+1))
		case c == '\\' && escapes && s.text[i+1] < 0x80:
			i++
			out = appendEscaped(out, s.text[i])
		case c == '\\' && escapes:
		default:
			out = append(out, s.text[i:i+s.width(c)]...)
			i += s.width(c) - 1
		}
	}
	return string(out)
}

func appendEscaped(dst []byte, c byte) []byte {
	if i := strings.IndexByte("bfnrtv", c); i >= 0 {
		return append(dst, "\b\f\n\r\t\v"[i])
	}
	if strings.IndexByte("01234567xuU", c) >= 0 {
		return append(dst, hole...)
	}
	return append(dst, c)
}

// mayMeanNow tells whether a date or time could be read from the string token
// that depends on when the transaction began.
func (s *scanner) mayMeanNow(t token) bool {
	text := s.bytes(t)
	first := text[0] | 0x20
	if first == 'u' || (first == 'e' || s.backslash) && bytes.IndexByte(text, '\\') >= 0 {
		return true
	}
	for i := 1; i < len(text); i++ {
		switch c := text[i] | 0x20; {
		case (c == 'n' || c == 't' || c == 'y') && classes[text[i-1]] != classLetter:
			end := s.skip(t.start+i, classLetter)
			if s.is(token{tokenWord, t.start + i, end}, "now", "today", "tomorrow", "yesterday") {
				return true
			}
		case text[i] == '\'' && i+1 < len(text) && s.continuation(t.start+i+1) > 0:
			return true
		}
	}
	return false
}

// splitQualified reads a relation's name as regclass does.
func splitQualified(text string, d dialect) (schema, name string, ok bool) {
	s := scanner{text: []byte(text), dialect: d}
	for {
		t := s.next()
		if !t.isName() {
			return "", "", false
		}
		schema, name = name, s.name(t)
		if t = s.next(); !s.is(t, ".") {
			return schema, name, t.kind == tokenEnd
		}
	}
}
