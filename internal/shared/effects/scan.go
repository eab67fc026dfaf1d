package effects

import (
	"bytes"
	"strings"
)

type tokenKind uint8

const (
	tokenEnd      tokenKind = iota
	tokenWord               // keyword or bare identifier
	tokenQuoted             // "identifier", U&"identifier"
	tokenString             // any form of string constant, with its continuation lines
	tokenBits               // B'01', X'ff'
	tokenNumber             // with any trailing junk, which every supported server refuses
	tokenParam              // $1
	tokenOperator           // a run of operator characters
	tokenPunct              // any other byte, or one of :: := ..
	tokenComment
	tokenBad // NUL, or a quote or comment that never ends
)

type token struct {
	kind       tokenKind
	start, end int
}

// charset tells client encodings apart as far as tokens depend on them. In the
// last two, the second byte of a character can look like ASCII.
type charset uint8

const (
	charsetUTF8 charset = iota
	charsetOther
	charsetShiftJIS
	charsetDoubleByte
)

// dialect is Lexing in the form that the scanner uses.
type dialect struct {
	backslash bool
	verbatim  bool
	charset   charset
}

func (l Lexing) dialect() dialect {
	d := dialect{backslash: l.BackslashEscapes, verbatim: l.Verbatim}
	switch l.Encoding {
	case "UTF8", "":
	case "SJIS", "SHIFT_JIS_2004":
		d.charset = charsetShiftJIS
	case "BIG5", "GBK", "GB18030", "UHC", "JOHAB":
		d.charset = charsetDoubleByte
	default:
		d.charset = charsetOther
	}
	return d
}

// width is how many bytes to take together when c begins a character.
func (d dialect) width(c byte) int {
	if c < 0x80 || d.charset < charsetShiftJIS || d.charset == charsetShiftJIS && c >= 0xa1 && c <= 0xdf {
		return 1
	}
	return 2
}

const (
	classSpace = 1 << iota
	classLetter
	classDigit
	classOperator
	classDollar
	classHigh
)

var classes = func() (table [256]uint8) {
	for class, members := range map[uint8]string{
		classSpace:    " \t\n\r\f\v",
		classLetter:   "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_",
		classDigit:    "0123456789",
		classOperator: "~!@#^&|`?+-*/%<>=",
		classDollar:   "$",
	} {
		for _, c := range []byte(members) {
			table[c] = class
		}
	}
	for c := 0x80; c < len(table); c++ {
		table[c] = classHigh
	}
	return table
}()

// scanner cuts text into tokens where PostgreSQL does, without allocating.
type scanner struct {
	text []byte
	pos  int
	dialect
}

// at returns the byte at i, or 0 past the end.
func (s *scanner) at(i int) byte {
	if i < len(s.text) {
		return s.text[i]
	}
	return 0
}

// skip returns the end of the run of bytes of these classes that starts at i.
func (s *scanner) skip(i int, class uint8) int {
	text := s.text
	for i < len(text) && classes[text[i]]&class != 0 {
		i++
	}
	return i
}

// skipName is skip for a run that may also hold characters beyond ASCII.
func (s *scanner) skipName(i int, class uint8) int {
	for i = s.skip(i, class); s.at(i) >= 0x80; i = s.skip(i, class) {
		i = min(i+s.width(s.text[i]), len(s.text))
	}
	return i
}

// code returns the next token that is not a comment.
func (s *scanner) code() token {
	for {
		if t := s.next(); t.kind != tokenComment {
			return t
		}
	}
}

// How skipNames treats a byte.
const (
	byteNotable  = iota // it may start a constant or a comment, or hide another byte
	byteInToken         // a token can go on after it
	byteBoundary        // no token does
)

var skipping = func() (table [256]uint8) {
	for c, class := range classes {
		if class == classLetter || class == classOperator && c != '-' && c != '/' || c == '.' || c == ':' {
			table[c] = byteInToken
		} else if class == classSpace || strings.IndexByte("(),;[]", byte(c)) >= 0 {
			table[c] = byteBoundary
		}
	}
	return table
}()

// skipNames moves over tokens that are surely not constants or comments, faster
// than next can. It returns the place of the byte that stopped it, which the
// next token, or one soon after, holds.
func (s *scanner) skipNames() int {
	text, boundary := s.text, s.pos
	i := s.pos
	for ; i < len(text); i++ {
		class := skipping[text[i]]
		if class == byteBoundary {
			boundary = i + 1
		}
		if class != byteNotable {
			continue
		}
		if text[i] != '"' || i > 0 && text[i-1] == '&' {
			break
		}
		// A doubled quote is taken for two names, which skips the same bytes.
		length := bytes.IndexByte(text[i+1:], '"')
		if length < 0 {
			break
		}
		i += length + 1
		boundary = i + 1
	}
	s.pos = boundary
	return i
}

func (s *scanner) next() token {
	start := s.skip(s.pos, classSpace)
	if start == len(s.text) {
		s.pos = start
		return token{tokenEnd, start, start}
	}
	var kind tokenKind
	var end int
	switch classes[s.text[start]] {
	case classLetter, classHigh:
		kind, end = tokenWord, s.skipName(start, classLetter|classDigit|classDollar)
		if end == start+1 {
			kind, end = s.prefixed(start)
		}
	case classDigit:
		kind, end = tokenNumber, s.number(start)
	case classOperator:
		kind, end = s.operator(start)
	case classDollar:
		kind, end = s.dollar(start)
	default:
		kind, end = s.punctuation(start)
	}
	s.pos = end
	return token{kind, start, end}
}

func (s *scanner) punctuation(i int) (tokenKind, int) {
	switch c, next := s.text[i], s.at(i+1); {
	case c == '\'':
		return s.quoted(tokenString, i, s.backslash)
	case c == '"':
		return s.quoted(tokenQuoted, i, false)
	case c == '.' && classes[next] == classDigit:
		return tokenNumber, s.number(i)
	case c == '.' && next == '.', c == ':' && (next == ':' || next == '='):
		return tokenPunct, i + 2
	case c == 0:
		return tokenBad, len(s.text)
	}
	return tokenPunct, i + 1
}

// prefixed scans what starts with the single letter at i.
func (s *scanner) prefixed(i int) (tokenKind, int) {
	letter := s.text[i] | 0x20
	switch next := s.at(i + 1); {
	case next == '\'' && (letter == 'e' || letter == 'n'):
		return s.quoted(tokenString, i+1, letter == 'e' || s.backslash)
	case next == '\'' && (letter == 'b' || letter == 'x'):
		return s.quoted(tokenBits, i+1, false)
	case next == '&' && letter == 'u' && s.at(i+2) == '\'':
		return s.withEscapeClause(s.quoted(tokenString, i+2, false))
	case next == '&' && letter == 'u' && s.at(i+2) == '"':
		return s.withEscapeClause(s.quoted(tokenQuoted, i+2, false))
	}
	return tokenWord, i + 1
}

// withEscapeClause extends a U& token over the UESCAPE 'c' that may follow it.
func (s *scanner) withEscapeClause(kind tokenKind, end int) (tokenKind, int) {
	ahead := scanner{s.text, end, s.dialect}
	if ahead.peekByte()|0x20 != 'u' || s.at(ahead.pos+1) == '&' || !ahead.is(ahead.next(), "uescape") {
		return kind, end
	}
	if ahead.peekByte()|0x20 != 'u' {
		if t := ahead.next(); t.kind == tokenString {
			return kind, t.end
		}
	}
	return kind, end
}

// peekByte moves to the next token that is no comment, and returns its first byte.
func (s *scanner) peekByte() byte {
	for s.pos = s.skip(s.pos, classSpace); s.startsComment(s.pos); s.pos = s.skip(s.pos, classSpace) {
		s.next()
	}
	return s.at(s.pos)
}

// quoted scans from the opening quote at i.
func (s *scanner) quoted(kind tokenKind, i int, escapes bool) (tokenKind, int) {
	quote := s.text[i]
	for {
		if i = s.closingQuote(i+1, quote, escapes); i < 0 {
			return tokenBad, len(s.text)
		}
		if s.at(i+1) == quote && kind != tokenBits {
			i++
		} else if resume := s.continuation(i + 1); resume > 0 && kind != tokenQuoted {
			i = resume
		} else {
			return kind, i + 1
		}
	}
}

// closingQuote finds the first unescaped quote from i on, or returns -1. No
// encoding uses a quote as the second byte of a character.
func (s *scanner) closingQuote(i int, quote byte, escapes bool) int {
	if !escapes {
		if n := bytes.IndexByte(s.text[i:], quote); n >= 0 {
			return i + n
		}
		return -1
	}
	for ; i < len(s.text); i += s.width(s.at(i)) {
		switch s.text[i] {
		case quote:
			return i
		case '\\':
			i++
		}
	}
	return -1
}

// continuation returns the place of the quote that carries on, on a later line,
// a string that ended before i; or 0.
func (s *scanner) continuation(i int) int {
	newline := false
	for {
		switch c := s.at(i); {
		case classes[c] == classSpace:
			newline = newline || c == '\n' || c == '\r'
			i++
		case c == '-' && s.at(i+1) == '-':
			i = s.lineEnd(i)
		case c == '\'' && newline:
			return i
		default:
			return 0
		}
	}
}

func (s *scanner) lineEnd(i int) int {
	for i < len(s.text) && s.text[i] != '\n' && s.text[i] != '\r' {
		i++
	}
	return i
}

func (s *scanner) number(i int) int {
	start := i
	i = s.digits(i)
	if s.at(i) == '.' && s.at(i+1) != '.' {
		i = s.digits(i + 1)
	}
	if sign := s.at(i + 1); i > start && s.at(i)|0x20 == 'e' && (sign == '+' || sign == '-') {
		i += 2
	}
	return s.skipName(i, classLetter|classDigit)
}

func (s *scanner) digits(i int) int {
	for i = s.skip(i, classDigit); s.at(i) == '_'; {
		i = s.skip(i+1, classDigit)
	}
	return i
}

func (s *scanner) startsComment(i int) bool {
	c := s.at(i)
	return c == '-' && s.at(i+1) == '-' || c == '/' && s.at(i+1) == '*'
}

func (s *scanner) operator(i int) (tokenKind, int) {
	if s.startsComment(i) {
		return s.comment(i)
	}
	for i++; classes[s.at(i)] == classOperator && !s.startsComment(i); {
		i++
	}
	return tokenOperator, i
}

func (s *scanner) comment(i int) (tokenKind, int) {
	if s.text[i] == '-' {
		return tokenComment, s.lineEnd(i)
	}
	for depth := 0; i+1 < len(s.text); i++ {
		switch c, next := s.text[i], s.text[i+1]; {
		case c == '/' && next == '*':
			depth++
			i++
		case c == '*' && next == '/':
			i++
			if depth--; depth == 0 {
				return tokenComment, i + 1
			}
		}
	}
	return tokenBad, len(s.text)
}

func (s *scanner) dollar(i int) (tokenKind, int) {
	if classes[s.at(i+1)] == classDigit {
		return tokenParam, s.skipName(i+1, classLetter|classDigit)
	}
	end := s.skipName(i+1, classLetter|classDigit)
	if s.at(end) != '$' {
		return tokenPunct, i + 1
	}
	tag := s.text[i : end+1]
	n := bytes.Index(s.text[end+1:], tag)
	if n < 0 {
		return tokenBad, len(s.text)
	}
	return tokenString, end + 1 + n + len(tag)
}

func (s *scanner) bytes(t token) []byte { return s.text[t.start:t.end] }

// is tells whether t is one of these keywords, in lower case, or symbols.
func (s *scanner) is(t token, spellings ...string) bool {
	for _, spelling := range spellings {
		if t.end-t.start == len(spelling) && equalFold(s.bytes(t), spelling) {
			return true
		}
	}
	return false
}

func equalFold(text []byte, lower string) bool {
	for i, c := range text {
		if toLower(c) != lower[i] {
			return false
		}
	}
	return true
}

// toLower folds ASCII only, as PostgreSQL does with keywords and settings.
func toLower(c byte) byte {
	if c >= 'A' && c <= 'Z' {
		return c | 0x20
	}
	return c
}
