package effects

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A stamp is a value of clock_timestamp() or statement_timestamp() that becomes that of a column, unchanged.

// IsWallClock reports whether a function of that name gives one.
func IsWallClock(function string) bool { return wallClocks[function] }

// TimeType returns "timestamp" or "timestamptz" if the column at a place is of that type, and otherwise nothing.
func (t *Target) TimeType(place int) string {
	const mostDigits = 6
	for name, oid := range map[string]int{"timestamp": 1114, "timestamptz": 1184} {
		for digits := -1; digits <= mostDigits && place >= 0; digits++ {
			if !slices.ContainsFunc(t.tables, func(u *unit) bool {
				return !bytes.HasPrefix(slices.Concat(u.Columns, u.Layout.Columns)[(2*place+1)*shortHashSize:], shortHash(fmt.Sprintf("%d,%d,0", oid, digits)))
			}) {
				return name
			}
		}
	}
	return ""
}

// StampedColumn returns the column that gets a trigger's stamp, if the statement reads the wall clock in no other way, and no code
// replaces the stamp. No code may write either, so every trigger at the first level is on the statement's own table. It parses.
func (s Scope) StampedColumn(statement []byte) (column string) {
	c := s.catalog
	w, src := walker{analysis: newAnalysis(c), top: &Statement{}}, newSource(sqltext.Scanner{Text: statement, Dialect: s.Lexing.Dialect()}, c, nil)
	if !w.run(src) || slices.Contains(w.Uses, readsWallClock) || countWrites(w.parse(src)) != 1 {
		return ""
	}
	var bodies []string // without the stamps
	sure := true
	w.follow(w.Uses, func(n *node, f *facts) {
		body := n.PLpgSQL
		if slices.Contains(f.Uses, readsWallClock) {
			var stamped string
			stamped, body = cutStamp(body)
			sure = sure && stamped != "" && column == "" && f.onlyComputes()
			column = stamped
		}
		if bodies = append(bodies, body); n.ID.kind() == ofBody || n.ID.kind() == ofFunction {
			sure = sure && f.Flags&(Writes|unseen) == 0 && !slices.ContainsFunc(f.Uses, nodeID.writesRows)
		}
	})
	if !sure || slices.ContainsFunc(bodies, func(body string) bool { return returnsOld(body) || body != "" && replacesField(body, column) }) {
		return ""
	}
	return column
}

func (id nodeID) writesRows() bool {
	return id.kind() == ofRelation && id.slot() >= actInsert && id.slot() <= actTruncate
}

func countWrites(tree *pg.Node) (n int) {
	contains([]*pg.Node{tree}, func(node any) bool {
		if is[*pg.InsertStmt](node) || is[*pg.UpdateStmt](node) || is[*pg.DeleteStmt](node) || is[*pg.MergeStmt](node) {
			n++
		}
		return false
	})
	return n
}

// onlyComputes reports whether a body leaves nothing but its result. A stamp that is not the row's, as after an insert, is then lost.
func (f *facts) onlyComputes() bool {
	return f.Flags&^(TransactionTime|PrimaryOnly) == 0 && len(f.Sets) == 0 && !slices.ContainsFunc(f.Uses, func(id nodeID) bool { return id.kind() == ofFunction })
}

// cutStamp finds the statement NEW.column := clock_timestamp(), and returns the body without it, unless that still names such a function.
func cutStamp(body string) (column, rest string) {
	s := sqltext.Scanner{Text: []byte(body)}
	var tokens []sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End && t.Kind != sqltext.Bad; t = s.Code() {
		tokens = append(tokens, t)
	}
	at := slices.IndexFunc(tokens, func(t sqltext.Token) bool { return t.IsName() && wallClocks[s.Name(t)] }) - 5
	if at < 0 || at+8 >= len(tokens) {
		return "", body
	}
	t := tokens[at:]
	rest = body[:t[1].Start] + "null" + body[t[8].Start:]
	if !s.Is(t[0], ";", "begin", "then", "else") || !s.Is(t[1], "new") || !s.Is(t[2], ".") || !t[3].IsName() || !s.Is(t[4], ":=", "=") ||
		!s.Is(t[6], "(") || !s.Is(t[7], ")") || !s.Is(t[8], ";") ||
		slices.ContainsFunc(t[8:], func(t sqltext.Token) bool { return t.IsName() && wallClocks[s.Name(t)] }) {
		return "", body
	}
	return s.Name(t[3]), rest
}

// returnsOld reports whether a trigger's body may put the old row back, which it can only do in an UPDATE.
func returnsOld(body string) bool {
	return slices.ContainsFunc(returnsRow.FindAllStringSubmatch(body, -1), func(m []string) bool { return strings.EqualFold(m[1], "old") })
}

// replacesField reports whether a trigger's body may give a column another value, other than by returnsOld.
func replacesField(body, column string) bool {
	return assignsField(sqltext.Scanner{Text: []byte(body)}, column) || slices.ContainsFunc(returnsRow.FindAllStringSubmatch(body, -1), func(m []string) bool {
		return !slices.Contains([]string{"new", "old", "null"}, strings.ToLower(m[1]))
	})
}
