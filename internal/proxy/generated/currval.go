package generated

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
)

// longestSpelt is the longest text that SpellCurrvals parses, which it does on its caller's thread.
const longestSpelt = 32 << 10

// SpellCurrvals returns a statement whose inserts call currval themselves where a column's default would, or nil if none would.
// It does so for the sequences that are wanted, on which the statement must not draw, since the calls may come in another order.
func SpellCurrvals(text []byte, scope effects.Scope, wanted func(sequence uint32) bool) []byte {
	if len(text) > longestSpelt {
		return nil
	}
	tree, m := parse(text, scope.Lexing), &planner{Plan: &Plan{scope: scope}}
	if tree == nil || !evaluates(tree) {
		return nil
	}
	for n := range find[*pg.InsertStmt](tree) {
		in := &insertion{planner: m, stmt: n, table: scope.Target(n.Relation.Schemaname, n.Relation.Relname).ByCurrvals()}
		if in.table == nil || !in.spellOut() {
			continue
		}
		for i, c := range in.columns {
			if c.Sequence != 0 && wanted(c.Sequence) {
				in.fillDefaults(i, fmt.Sprintf("pg_catalog.currval('%d')", c.Sequence))
			}
		}
		if in.fills {
			in.store()
		}
	}
	if !m.changed {
		return nil
	}
	return deparseExactly(tree, scope.Lexing)
}
