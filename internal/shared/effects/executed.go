package effects

import (
	"slices"

	"holdfast/internal/shared/sqltext"
)

// A Query is cut at each EXECUTE, unless a prepared statement that it runs may see the message's text or time. It is then analysed
// together with the texts of those statements, with ExecutedCaller, and comes out as one statement.

// KeptWhole returns a copy of such a Query that comes out so, whatever is added to it.
func KeptWhole(query []byte) []byte {
	return slices.Concat(query, []byte("\n;select pg_catalog.current_query()"))
}

// KeepsPrepared reports whether the statements neither make nor drop a prepared statement.
func KeepsPrepared(statements []Statement) bool {
	return !slices.ContainsFunc(statements, func(st Statement) bool {
		return slices.Contains([]Kind{Prepare, Deallocate, DeallocateAll, DiscardAll}, st.Kind)
	})
}

// AppendExecuted adds a prepared statement to the text of a Query, with a use of each of its parameters' types.
// text is the statement or the PREPARE that made it, and types is as in Parse.
func (a *Analyzer) AppendExecuted(query, text, types []byte, lexing Lexing) []byte {
	query = append(append(query, "\n;"...), a.UseOfTypes(types[min(2, len(types)):])...)
	if body := PreparedBody(text, lexing); body != nil {
		s, depth, from := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}, 0, 0
		for t := s.Code(); !s.Is(t, "as"); t = s.Code() {
			if depth == 1 && s.Is(t, ",", ")") {
				query = append(append(query, ";select null::"...), text[from:t.Start]...)
			}
			if s.Is(t, "(") {
				depth++
			} else if s.Is(t, ")") {
				depth--
			}
			if depth == 1 && s.Is(t, "(", ",") {
				from = t.End
			}
		}
		text = body
	}
	return append(append(query, ';'), text...)
}
