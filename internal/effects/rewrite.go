package effects

import (
	"fmt"

	"holdfast/internal/probe"
)

// sequenceCall stands in for a call. Its arguments are the key of the entry in
// the setting, and the real call. CASE takes its column name from its ELSE
// branch, and CAST lets it stand wherever a call can, FROM included.
const sequenceCall = `cast(case when pg_catalog.strpos(` + sequenceValues + `, %[1]s) operator(pg_catalog.>) 0` +
	` then cast(pg_catalog.split_part(pg_catalog.split_part(` + sequenceValues + `, %[1]s, 2), ',', 1) as pg_catalog.int8)` +
	` else %[2]s end as pg_catalog.int8)`

const (
	sequenceValues = `pg_catalog.current_setting('` + probe.SequenceSetting + `', true)`
	lastvalKey     = `',0='`
	currvalKey     = `pg_catalog.concat(',', cast(cast((%s) as pg_catalog.regclass) as pg_catalog.oid), '=')`
)

// RewriteSequenceCalls returns text with each lastval() and currval(x) replaced
// by an expression of the same type and column name, which takes the value from
// probe.SequenceSetting if that has an entry and otherwise makes the real call.
// It leaves alone statements that store their expressions, such as DDL, and
// returns nil if there is nothing to replace. x may be evaluated twice.
func RewriteSequenceCalls(text []byte, lexing Lexing) []byte {
	var out []byte
	copied := 0
	all := scanner{text: text, dialect: lexing.dialect()}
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
			if key, end := s.sequenceCall(t); end > 0 {
				out = append(out, text[copied:t.start]...)
				out = fmt.Appendf(append(out, ' '), sequenceCall, key, text[t.start:end])
				copied, s.pos = end, end
			}
		}
	}
	if out == nil {
		return nil
	}
	return append(out, text[copied:]...)
}

// startsExplainedDDL finds the CREATE of an EXPLAIN CREATE MATERIALIZED VIEW.
func (s *scanner) startsExplainedDDL(previous, t token) bool {
	return s.is(previous, "create") && s.is(t, "materialized")
}

// sequenceCall reads a call of lastval or currval that starts with t, the token
// just scanned. It returns the key of its entry and where it ends, or 0.
func (s *scanner) sequenceCall(t token) (key string, end int) {
	ahead := *s
	if ahead.names(t, "pg_catalog") && ahead.is(ahead.code(), ".") {
		t = ahead.code()
	}
	lastval := ahead.names(t, "lastval")
	if !lastval && !ahead.names(t, "currval") {
		return "", 0
	}
	open := ahead.code()
	if !ahead.is(open, "(") {
		return "", 0
	}
	last := open
	for depth := 1; ; last = t {
		switch t = ahead.code(); {
		case t.kind == tokenEnd, depth == 1 && ahead.is(t, ","):
			return "", 0
		case ahead.is(t, "(", "["):
			depth++
		case ahead.is(t, ")", "]"):
			depth--
		}
		if depth == 0 {
			break
		}
	}
	switch {
	case lastval != (last == open):
		return "", 0
	case lastval:
		return lastvalKey, t.end
	}
	return fmt.Sprintf(currvalKey, s.text[open.end:last.end]), t.end
}

// names tells whether t is this identifier, bare or quoted.
func (s *scanner) names(t token, name string) bool {
	return s.is(t, name) || t.kind == tokenQuoted && string(s.text[t.start+1:t.end-1]) == name
}
