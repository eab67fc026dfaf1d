package sqltext

import (
	"bytes"
	"strings"
)

// Hole stands for a piece of text that is only known when the statement runs.
const Hole = "\uFFFC"

// MaxNameLength is the number of bytes that PostgreSQL keeps of an identifier.
const MaxNameLength = 63

func (t Token) IsName() bool { return t.Kind == Word || t.Kind == Quoted }

// Name returns the identifier that a word or quoted token stands for.
func (s *Scanner) Name(t Token) string {
	text := s.Bytes(t)
	switch {
	case t.Kind == Word:
		return string(s.AppendLower(nil, text))
	case text[0] == '"':
		return strings.ReplaceAll(string(text[1:len(text)-1]), `""`, `"`)
	}
	return Hole
}

func (d Dialect) AppendLower(dst, text []byte) []byte {
	for i := 0; i < len(text); i++ {
		dst = append(dst, toLower(text[i]))
		if d.Width(text[i]) == 2 && i+1 < len(text) {
			i++
			dst = append(dst, text[i])
		}
	}
	return dst
}

// Value returns what a string token stands for. A character given by its number
// becomes a hole, since its bytes depend on the server's encoding.
func (s *Scanner) Value(t Token) string {
	text := s.Bytes(t)
	escapes := s.Backslash
	switch text[0] | 0x20 {
	case '$':
		tag := bytes.IndexByte(text[1:], '$') + 2
		return string(text[tag : len(text)-tag])
	case 'u':
		return Hole
	case 'e':
		escapes = true
	}
	var out []byte
	for i := t.Start + bytes.IndexByte(text, '\'') + 1; i < t.End-1; i++ {
		switch c := s.Text[i]; {
		case c == '\'' && s.Text[i+1] == '\'':
			out = append(out, c)
			i++
		case c == '\'':
			i = max(i, s.continuation(i+1))
		case c == '\\' && escapes && s.Text[i+1] < 0x80:
			i++
			out = appendEscaped(out, s.Text[i])
		case c == '\\' && escapes:
		default:
			out = append(out, s.Text[i:i+s.Width(c)]...)
			i += s.Width(c) - 1
		}
	}
	return string(out)
}

func appendEscaped(dst []byte, c byte) []byte {
	if i := strings.IndexByte("bfnrtv", c); i >= 0 {
		return append(dst, "\b\f\n\r\t\v"[i])
	}
	if strings.IndexByte("01234567xuU", c) >= 0 {
		return append(dst, Hole...)
	}
	return append(dst, c)
}

// SplitQualified reads a relation's name as regclass does.
func SplitQualified(text string, d Dialect) (schema, name string, ok bool) {
	s := Scanner{Text: []byte(text), Dialect: d}
	for {
		t := s.Next()
		if !t.IsName() {
			return "", "", false
		}
		schema, name = name, s.Name(t)
		if t = s.Next(); !s.Is(t, ".") {
			return schema, name, t.Kind == End
		}
	}
}
