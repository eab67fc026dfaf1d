package effects

import (
	"strings"
	"unicode/utf8"

	"holdfast/internal/probe"
)

// replacement stands in for a call, with $key for the start of its entry in the
// setting. CASE takes its column name from its ELSE branch, and CAST lets it
// stand wherever a call can, FROM included.
const replacement = ` cast(case when pg_catalog.strpos($values, $key) operator(pg_catalog.>) 0` +
	` then cast(pg_catalog.split_part(pg_catalog.split_part($values, $key, 2), ',', 1) as pg_catalog.int8)` +
	` else $call end as pg_catalog.int8)`

// Each of these is the text around the copies of the argument and, last, of the call.
var (
	lastvalParts = replacementParts(`',0='`)
	currvalParts = replacementParts(`pg_catalog.concat(',', cast(cast(($call) as pg_catalog.regclass) as pg_catalog.oid), '=')`)
)

func replacementParts(key string) []string {
	values := `pg_catalog.current_setting('` + probe.SequenceSetting + `', true)`
	return strings.Split(strings.NewReplacer("$values", values, "$key", key).Replace(replacement), "$call")
}

// RewriteSequenceCalls returns text with each lastval() and currval(x) replaced
// by an expression of the same type and column name, which takes the value from
// probe.SequenceSetting if that has an entry and otherwise makes the real call.
// It leaves alone statements that store their expressions, such as DDL, and
// returns nil if there is nothing to replace. x may be evaluated twice.
func RewriteSequenceCalls(text []byte, lexing Lexing) []byte {
	var out []byte
	for _, p := range rewrite(text, lexing.dialect()) {
		out = append(append(out, text[p.copied.Start:p.copied.End]...), p.added...)
	}
	return out
}

// PositionBeforeRewrite turns the position of an error in the result of
// RewriteSequenceCalls into its position in text. Both count characters from 1.
func PositionBeforeRewrite(text []byte, lexing Lexing, position int) int {
	d := lexing.dialect()
	patches := rewrite(text, d)
	for i, p := range patches {
		length := d.characters(text[p.copied.Start:p.copied.End])
		if position <= length+len(p.added) || i == len(patches)-1 {
			return d.characters(text[:p.copied.Start]) + min(position, length+1)
		}
		position -= length + len(p.added)
	}
	return position
}

// characters counts them exactly in UTF-8 and in the single- and double-byte encodings.
func (d dialect) characters(text []byte) int {
	if d.charset == charsetUTF8 {
		return utf8.RuneCount(text)
	}
	n := 0
	for i := 0; i < len(text); i += d.width(text[i]) {
		n++
	}
	return n
}

// A patch is a piece of the original text, and the ASCII that follows it in the new one.
type patch struct {
	copied Span
	added  string
}

// rewrite returns the patches that make up the new text, or none if it is the same.
func rewrite(text []byte, d dialect) []patch {
	var patches []patch
	copied := 0
	all := scanner{text: text, dialect: d}
	for span, ok := all.statement(); ok; span, ok = all.statement() {
		s := all.over(span)
		t := s.code()
		if !s.is(t, "select", "insert", "update", "delete", "merge", "with", "values", "(",
			"call", "execute", "prepare", "declare", "copy", "explain") {
			continue
		}
		for previous := t; t.kind != tokenEnd && !s.startsExplainedDDL(previous, t); previous, t = t, s.code() {
			if !t.isName() || s.is(previous, ".", "into", "as", "with", "recursive", "copy", "prepare", "execute", "call") {
				continue
			}
			argument, end := s.sequenceCall(t)
			if end == 0 {
				continue
			}
			parts := currvalParts
			if argument.Start == argument.End {
				parts = lastvalParts
			}
			patches = append(patches, patch{Span{copied, t.start}, parts[0]})
			for _, part := range parts[1 : len(parts)-1] {
				patches = append(patches, patch{argument, part})
			}
			patches = append(patches, patch{Span{t.start, end}, parts[len(parts)-1]})
			copied, s.pos = end, end
		}
	}
	if patches == nil {
		return nil
	}
	return append(patches, patch{copied: Span{copied, len(text)}})
}

// startsExplainedDDL finds the CREATE of an EXPLAIN CREATE MATERIALIZED VIEW.
func (s *scanner) startsExplainedDDL(previous, t token) bool {
	return s.is(previous, "create") && s.is(t, "materialized")
}

// sequenceCall reads a call of lastval or currval that starts with t, the token
// just scanned. It returns its argument and where it ends, or 0.
func (s *scanner) sequenceCall(t token) (argument Span, end int) {
	ahead := *s
	if ahead.names(t, "pg_catalog") && ahead.is(ahead.code(), ".") {
		t = ahead.code()
	}
	lastval := ahead.names(t, "lastval")
	if !lastval && !ahead.names(t, "currval") {
		return Span{}, 0
	}
	open := ahead.code()
	if !ahead.is(open, "(") {
		return Span{}, 0
	}
	last := open
	for depth := 1; ; last = t {
		switch t = ahead.code(); {
		case t.kind == tokenEnd, depth == 1 && ahead.is(t, ","):
			return Span{}, 0
		case ahead.is(t, "(", "["):
			depth++
		case ahead.is(t, ")", "]"):
			depth--
		}
		if depth == 0 {
			break
		}
	}
	if lastval != (last == open) {
		return Span{}, 0
	}
	return Span{open.end, last.end}, t.end
}

// names tells whether t is this identifier, bare or quoted.
func (s *scanner) names(t token, name string) bool {
	return s.is(t, name) || t.kind == tokenQuoted && string(s.text[t.start+1:t.end-1]) == name
}
