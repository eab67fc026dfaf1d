package sqltext

import (
	"bytes"
	"strings"
)

type Kind uint8

const (
	End      Kind = iota
	Word          // keyword or bare identifier
	Quoted        // "identifier", U&"identifier"
	String        // any form of string constant, with its continuation lines
	Bits          // B'01', X'ff'
	Number        // with any trailing junk, which every supported server refuses
	Param         // $1
	Operator      // a run of operator characters
	Punct         // any other byte, or one of :: := ..
	Comment
	Bad // NUL, or a quote or comment that never ends
)

type Token struct {
	Kind       Kind
	Start, End int
}

// Charset tells client encodings apart as far as tokens depend on them. In the
// last two, the second byte of a character can look like ASCII.
type Charset uint8

const (
	UTF8 Charset = iota
	OtherCharset
	ShiftJIS
	DoubleByte
)

// Dialect is Lexing in the form that the scanner uses.
type Dialect struct {
	Backslash bool
	Verbatim  bool
	Charset   Charset
	Variant   uint8
}

func (l Lexing) Dialect() Dialect {
	d := Dialect{Backslash: l.BackslashEscapes, Verbatim: l.Verbatim, Variant: l.Variant}
	switch l.Encoding {
	case "UTF8", "":
	case "SJIS", "SHIFT_JIS_2004":
		d.Charset = ShiftJIS
	case "BIG5", "GBK", "GB18030", "UHC", "JOHAB":
		d.Charset = DoubleByte
	default:
		d.Charset = OtherCharset
	}
	return d
}

// Width is how many bytes to take together when c begins a character.
func (d Dialect) Width(c byte) int {
	if c < 0x80 || d.Charset < ShiftJIS || d.Charset == ShiftJIS && c >= 0xa1 && c <= 0xdf {
		return 1
	}
	return 2
}

const (
	ClassSpace = 1 << iota
	classLetter
	ClassDigit
	classOperator
	classDollar
	classHigh
)

var Classes = func() (table [256]uint8) {
	for class, members := range map[uint8]string{
		ClassSpace:    " \t\n\r\f\v",
		classLetter:   "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_",
		ClassDigit:    "0123456789",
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

// Scanner cuts text into tokens where PostgreSQL does, without allocating.
type Scanner struct {
	Text []byte
	Pos  int
	Dialect
}

// at returns the byte at i, or 0 past the end.
func (s *Scanner) at(i int) byte {
	if i < len(s.Text) {
		return s.Text[i]
	}
	return 0
}

// Skip returns the end of the run of bytes of these classes that starts at i.
func (s *Scanner) Skip(i int, class uint8) int {
	text := s.Text
	for i < len(text) && Classes[text[i]]&class != 0 {
		i++
	}
	return i
}

// skipName is skip for a run that may also hold characters beyond ASCII.
func (s *Scanner) skipName(i int, class uint8) int {
	for i = s.Skip(i, class); s.at(i) >= 0x80; i = s.Skip(i, class) {
		i = min(i+s.Width(s.Text[i]), len(s.Text))
	}
	return i
}

// Code returns the next token that is not a comment.
func (s *Scanner) Code() Token {
	for {
		if t := s.Next(); t.Kind != Comment {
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
	for c, class := range Classes {
		if class == classLetter || class == classOperator && c != '-' && c != '/' || c == '.' || c == ':' {
			table[c] = byteInToken
		} else if class == ClassSpace || strings.IndexByte("(),;[]", byte(c)) >= 0 {
			table[c] = byteBoundary
		}
	}
	return table
}()

// SkipNames moves over tokens that are surely not constants or comments, faster
// than next can. It returns the place of the byte that stopped it, which the
// next token, or one soon after, holds.
func (s *Scanner) SkipNames() int {
	text, boundary := s.Text, s.Pos
	i := s.Pos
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
	s.Pos = boundary
	return i
}

func (s *Scanner) Next() Token {
	start := s.Skip(s.Pos, ClassSpace)
	if start == len(s.Text) {
		s.Pos = start
		return Token{End, start, start}
	}
	var kind Kind
	var end int
	switch Classes[s.Text[start]] {
	case classLetter, classHigh:
		kind, end = Word, s.skipName(start, classLetter|ClassDigit|classDollar)
		if end == start+1 {
			kind, end = s.prefixed(start)
		}
	case ClassDigit:
		kind, end = Number, s.number(start)
	case classOperator:
		kind, end = s.operator(start)
	case classDollar:
		kind, end = s.dollar(start)
	default:
		kind, end = s.punctuation(start)
	}
	s.Pos = end
	return Token{kind, start, end}
}

func (s *Scanner) punctuation(i int) (Kind, int) {
	switch c, next := s.Text[i], s.at(i+1); {
	case c == '\'':
		return s.quoted(String, i, s.Backslash)
	case c == '"':
		return s.quoted(Quoted, i, false)
	case c == '.' && Classes[next] == ClassDigit:
		return Number, s.number(i)
	case c == '.' && next == '.', c == ':' && (next == ':' || next == '='):
		return Punct, i + 2
	case c == 0:
		return Bad, len(s.Text)
	}
	return Punct, i + 1
}

// prefixed scans what starts with the single letter at i.
func (s *Scanner) prefixed(i int) (Kind, int) {
	letter := s.Text[i] | 0x20
	switch next := s.at(i + 1); {
	case next == '\'' && (letter == 'e' || letter == 'n'):
		return s.quoted(String, i+1, letter == 'e' || s.Backslash)
	case next == '\'' && (letter == 'b' || letter == 'x'):
		return s.quoted(Bits, i+1, false)
	case next == '&' && letter == 'u' && s.at(i+2) == '\'':
		return s.withEscapeClause(s.quoted(String, i+2, false))
	case next == '&' && letter == 'u' && s.at(i+2) == '"':
		return s.withEscapeClause(s.quoted(Quoted, i+2, false))
	}
	return Word, i + 1
}

// withEscapeClause extends a U& token over the UESCAPE 'c' that may follow it.
func (s *Scanner) withEscapeClause(kind Kind, end int) (Kind, int) {
	ahead := Scanner{s.Text, end, s.Dialect}
	if ahead.PeekByte()|0x20 != 'u' || s.at(ahead.Pos+1) == '&' || !ahead.Is(ahead.Next(), "uescape") {
		return kind, end
	}
	if ahead.PeekByte()|0x20 != 'u' {
		if t := ahead.Next(); t.Kind == String {
			return kind, t.End
		}
	}
	return kind, end
}

// PeekByte moves to the next token that is no comment, and returns its first byte.
func (s *Scanner) PeekByte() byte {
	for s.Pos = s.Skip(s.Pos, ClassSpace); s.startsComment(s.Pos); s.Pos = s.Skip(s.Pos, ClassSpace) {
		s.Next()
	}
	return s.at(s.Pos)
}

// quoted scans from the opening quote at i.
func (s *Scanner) quoted(kind Kind, i int, escapes bool) (Kind, int) {
	quote := s.Text[i]
	for {
		if i = s.closingQuote(i+1, quote, escapes); i < 0 {
			return Bad, len(s.Text)
		}
		if s.at(i+1) == quote && kind != Bits {
			i++
		} else if resume := s.continuation(i + 1); resume > 0 && kind != Quoted {
			i = resume
		} else {
			return kind, i + 1
		}
	}
}

// closingQuote finds the first unescaped quote from i on, or returns -1. No
// encoding uses a quote as the second byte of a character.
func (s *Scanner) closingQuote(i int, quote byte, escapes bool) int {
	if !escapes {
		if n := bytes.IndexByte(s.Text[i:], quote); n >= 0 {
			return i + n
		}
		return -1
	}
	for ; i < len(s.Text); i += s.Width(s.at(i)) {
		switch s.Text[i] {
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
func (s *Scanner) continuation(i int) int {
	newline := false
	for {
		switch c := s.at(i); {
		case Classes[c] == ClassSpace:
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

func (s *Scanner) lineEnd(i int) int {
	for i < len(s.Text) && s.Text[i] != '\n' && s.Text[i] != '\r' {
		i++
	}
	return i
}

func (s *Scanner) number(i int) int {
	start := i
	i = s.digits(i)
	if s.at(i) == '.' && s.at(i+1) != '.' {
		i = s.digits(i + 1)
	}
	if sign := s.at(i + 1); i > start && s.at(i)|0x20 == 'e' && (sign == '+' || sign == '-') {
		i += 2
	}
	return s.skipName(i, classLetter|ClassDigit)
}

func (s *Scanner) digits(i int) int {
	for i = s.Skip(i, ClassDigit); s.at(i) == '_'; {
		i = s.Skip(i+1, ClassDigit)
	}
	return i
}

func (s *Scanner) startsComment(i int) bool {
	c := s.at(i)
	return c == '-' && s.at(i+1) == '-' || c == '/' && s.at(i+1) == '*'
}

func (s *Scanner) operator(i int) (Kind, int) {
	if s.startsComment(i) {
		return s.comment(i)
	}
	for i++; Classes[s.at(i)] == classOperator && !s.startsComment(i); {
		i++
	}
	return Operator, i
}

func (s *Scanner) comment(i int) (Kind, int) {
	if s.Text[i] == '-' {
		return Comment, s.lineEnd(i)
	}
	for depth := 0; i+1 < len(s.Text); i++ {
		switch c, next := s.Text[i], s.Text[i+1]; {
		case c == '/' && next == '*':
			depth++
			i++
		case c == '*' && next == '/':
			i++
			if depth--; depth == 0 {
				return Comment, i + 1
			}
		}
	}
	return Bad, len(s.Text)
}

func (s *Scanner) dollar(i int) (Kind, int) {
	if Classes[s.at(i+1)] == ClassDigit {
		return Param, s.skipName(i+1, classLetter|ClassDigit)
	}
	end := s.skipName(i+1, classLetter|ClassDigit)
	if s.at(end) != '$' {
		return Punct, i + 1
	}
	tag := s.Text[i : end+1]
	n := bytes.Index(s.Text[end+1:], tag)
	if n < 0 {
		return Bad, len(s.Text)
	}
	return String, end + 1 + n + len(tag)
}

func (s *Scanner) Bytes(t Token) []byte { return s.Text[t.Start:t.End] }

// Is tells whether t is one of these keywords, in lower case, or symbols.
func (s *Scanner) Is(t Token, spellings ...string) bool {
	for _, spelling := range spellings {
		if t.End-t.Start == len(spelling) && equalFold(s.Bytes(t), spelling) {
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
