package generated

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
)

// Guarded returns a statement that does the same, but fails if one of its conditions accepts a row of those tables which one
// of some transactions made. Commas separate their xids. It returns nil if the statement cannot be rewritten, or not at once.
func Guarded(text []byte, lexing effects.Lexing, tables []string, xids string) []byte {
	const longest, mostGuards = 16 << 10, 6 // each can double the text
	if len(text) > longest {
		return nil
	}
	tree, guards := parse(text, lexing), 0
	if tree == nil {
		return nil
	}
	for node := range find[any](tree) {
		scanned, where := effects.Scans(node)
		var made []*pg.Node
		var xmin *pg.Node
		for _, table := range scanned {
			if slices.Contains(tables, table.Relname) {
				xmin = pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(effects.CalledBy(table)), pg.MakeStrNode("xmin")}, 0)
				test := parseExpression(`x operator(pg_catalog.=) any(null::pg_catalog.xid[])`)
				test.GetAExpr().Lexpr, test.GetAExpr().Rexpr.GetTypeCast().Arg = xmin, literal("{"+xids+"}")
				made = append(made, test)
			}
		}
		if made != nil {
			guards++
			*where = guard(*where, made, xmin)
		}
	}
	if guards == 0 || guards > mostGuards {
		return nil
	}
	return deparseExactly(tree, lexing)
}

// guard adds a term to a condition, which stays whole for the planner. The term's error cannot be raised before there is a row.
func guard(where *pg.Node, made []*pg.Node, xmin *pg.Node) *pg.Node {
	yes := func() *pg.Node { return parseExpression("true") }
	unless := func(result *pg.Node, conditions ...*pg.Node) *pg.Node {
		choice := &pg.CaseExpr{Defresult: yes()}
		for _, condition := range conditions {
			choice.Args = append(choice.Args, pg.MakeCaseWhenNode(condition, result, 0))
		}
		return &pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: choice}}
	}
	isNew, failure := made[0], cast(cast(xmin, "text"), "bool")
	if len(made) > 1 {
		isNew = pg.MakeBoolExprNode(pg.BoolExprType_OR_EXPR, made, 0)
	}
	if where == nil {
		return unless(failure, isNew)
	}
	terms := []*pg.Node{where}
	if and := where.GetBoolExpr(); and.GetBoolop() == pg.BoolExprType_AND_EXPR {
		terms = slices.Clip(and.Args)
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, append(terms, unless(unless(failure, where), isNew)), 0)
}
