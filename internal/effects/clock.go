package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A replay stores a later time where its client has not seen the first. That harms nothing, unless a write then chooses
// other rows by what was stored: in a table, a setting or a trigger's row.

// ClockUse is a set of ways in which a statement takes part in that.
type ClockUse uint8

const (
	// StoresClock means that it may put the time into a row or a setting.
	StoresClock ClockUse = 1 << iota
	// ComparesTimes means that it may compare a column of times with something that is no constant or parameter.
	ComparesTimes
	// ChoosesByParameters means that its reply has only the count of the rows that its parameters, which may say 'now', have chosen.
	ChoosesByParameters
)

// wallClocks read the time without being of TransactionTime.
var wallClocks = setOf("clock_timestamp statement_timestamp timeofday")

// noteTimeComparison looks at a whole query.
func (w *walker) noteTimeComparison(tree *pg.Node) {
	var tables []*unit
	var tests []*pg.A_Expr
	contains([]*pg.Node{tree}, func(node any) bool {
		switch n := node.(type) {
		case *pg.RangeVar:
			if !w.cteReads[n] {
				w.everyRelation(n, func(u *unit) bool { tables = append(tables, u); return true })
			}
		case *pg.A_Expr:
			tests = append(tests, n)
		}
		return false
	})
	isTime := func(node any) bool {
		column, ok := node.(*pg.ColumnRef)
		_, name := w.qualified(column.GetFields())
		return ok && slices.ContainsFunc(tables, func(u *unit) bool { return anyTime(w.catalog.columnTimeness(nil, u, name)) })
	}
	isComputed := func(node any) bool {
		_, name := w.qualified(asCall(node).GetFuncname())
		return is[*pg.ColumnRef](node) || is[*pg.ParamRef](node) && w.top == nil || name == "current_setting" || w.callsCode(node)
	}
	for _, test := range tests {
		if sides := []*pg.Node{test.Lexpr, test.Rexpr}; contains(sides[1:], isComputed) && contains(sides[:1], isComputed) && contains(sides, isTime) {
			w.use(comparesTimes)
			return
		}
	}
}

func (w *walker) clockUse() (use ClockUse) {
	if (w.Flags&TransactionTime != 0 || w.reached.wallClock) && w.keepsAnything() {
		use |= StoresClock
	}
	if w.reached.comparesTimes {
		use |= ComparesTimes
	}
	return use
}
