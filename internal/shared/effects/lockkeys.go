package effects

import (
	"bytes"
	"fmt"
	"slices"

	"holdfast/internal/shared/sqltext"
)

// LacksKey reports whether the call names a lock by a key that is not known.
func (c LockCall) LacksKey() bool { return !c.KeyKnown && c.Action != FreeAllLocks }

// inSteadyKey is the words of a key that has the same value whenever and wherever in its transaction it is computed.
var inSteadyKey = setOf(`pg_catalog hashtext hashtextextended md5 abs mod concat lower left substr substring coalesce nullif current_database
	cast as from for bit bigint int int4 int8 integer text varchar`)

// KeysQuery returns the statement that computes the keys of a lock statement's calls, from the same parameters. Each has the
// column of its call, and is eight bytes. It returns nil if all keys are known, or the values might differ from the statement's.
func KeysQuery(text []byte, lexing Lexing, calls []LockCall) []byte {
	if !slices.ContainsFunc(calls, LockCall.LacksKey) || !IsASCII(text) || bytes.IndexByte(text, '\\') >= 0 {
		return nil
	}
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	query, outside := []byte("select "), 0
	for all, t := s, (sqltext.Token{}); ; {
		if t = all.Code(); t.Kind == sqltext.End {
			break
		} else if t.Kind == sqltext.Param {
			outside++
		}
	}
	for i, call := range calls {
		if call.Column != i+1 || call.Action == FreeAllLocks {
			return nil
		}
		arguments := s.Over(Span{Start: call.arguments[0].Start, End: call.arguments[1].End})
		for t := arguments.Code(); t.Kind != sqltext.End; t = arguments.Code() {
			if t.IsName() && !inSteadyKey[arguments.Name(t)] {
				return nil
			} else if t.Kind == sqltext.Param {
				outside--
			}
		}
		first, second := text[call.arguments[0].Start:call.arguments[0].End], s.Over(call.arguments[1])
		if comma := second.Code(); call.Lock.Pair {
			const half = "pg_catalog.int4send((%s)::pg_catalog.int4)"
			query = fmt.Appendf(query, "pg_catalog.byteacat("+half+", "+half+"),", first, text[comma.End:call.arguments[1].End])
		} else {
			query = fmt.Appendf(query, "pg_catalog.int8send((%s)::pg_catalog.int8),", first)
		}
	}
	if outside > 0 { // the server could not tell its type
		return nil
	}
	return query[:len(query)-1]
}
