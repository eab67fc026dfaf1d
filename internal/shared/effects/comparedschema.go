package effects

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Drivers look up types and tables by comparing their schemas with current_schemas(true), at any point in a transaction.
// Another session's temporary schema is empty, so it adds nothing to what they find.

// ComparesTemporarySchema takes the place of ShowsTemporarySchema for a call that only asks which rows are of that schema.
const ComparesTemporarySchema = computesArgument >> 1

// unlessCompared takes the temporarySchemaTraits of a call that is being visited.
func (w *walker) unlessCompared(n *pg.FuncCall, name string, traits Traits) Traits {
	if traits&ShowsTemporarySchema != 0 && (n == w.comparedCall || name == "pg_is_other_temp_schema") {
		return traits&^ShowsTemporarySchema | ComparesTemporarySchema
	}
	return traits
}

// noteComparedCall remembers a call that is compared with a column, until it is visited.
func (w *walker) noteComparedCall(n *pg.A_Expr) {
	for _, sides := range [...][2]*pg.Node{{n.Lexpr, n.Rexpr}, {n.Rexpr, n.Lexpr}} {
		if call := cmp.Or(sides[0].GetAIndirection().GetArg(), sides[0]).GetFuncCall(); call != nil && sides[1].GetColumnRef() != nil {
			w.comparedCall = call
		}
	}
}

// noteListedCall is noteComparedCall for "column IN (SELECT unnest(call))", which means "column = ANY (call)".
func (w *walker) noteListedCall(n *pg.SubLink) {
	list := n.Subselect.GetSelectStmt()
	if n.Testexpr.GetColumnRef() == nil || len(n.OperName) > 0 || len(list.GetTargetList()) != 1 || list.LimitCount != nil || list.LimitOffset != nil {
		return
	}
	outer := list.TargetList[0].GetResTarget().GetVal().GetFuncCall()
	if _, name := w.qualified(outer.GetFuncname()); name == "unnest" && len(outer.Args) == 1 {
		w.comparedCall = outer.Args[0].GetFuncCall()
	}
}

// noteListedSchemas follows a statement. A comparison finds no object in an empty schema, but it does find the schema itself.
func (w *walker) noteListedSchemas(tree *pg.Node) {
	if w.Traits&ComparesTemporarySchema == 0 {
		return
	}
	from := tree.GetSelectStmt().GetFromClause()
	listed := len(from) == 1 && w.isSchemas(from[0].GetRangeVar()) || w.readsOnlySchemas(tree)
	compares := false
	contains([]*pg.Node{tree}, func(node any) bool {
		switch n := node.(type) {
		case *pg.FuncCall:
			_, name := w.qualified(n.Funcname)
			var args arguments
			if len(n.Args) == 1 {
				args = arguments{{texts: func() []string { return w.texts(n.Args[0]) }}}
			}
			compares = compares || temporarySchemaTraits(name, args)&ShowsTemporarySchema != 0
		case *pg.JoinExpr:
			both := n.Jointype == pg.JoinType_JOIN_FULL
			listed = listed || (both || n.Jointype == pg.JoinType_JOIN_LEFT) && w.readsOnlySchemas(n.Larg) ||
				(both || n.Jointype == pg.JoinType_JOIN_RIGHT) && w.readsOnlySchemas(n.Rarg)
		}
		return false
	})
	if compares && listed {
		w.Traits |= ShowsTemporarySchema
	}
}

func (w *walker) isSchemas(table *pg.RangeVar) bool {
	return table != nil && slices.Contains([]string{"pg_namespace", "schemata"}, w.src.resolve(table.Relname))
}

// readsOnlySchemas reports whether part of a statement reads the schemas, and nothing that would leave an empty one out.
func (w *walker) readsOnlySchemas(part *pg.Node) (schemas bool) {
	others := contains([]*pg.Node{part}, func(node any) bool {
		table, is := node.(*pg.RangeVar)
		schemas = schemas || w.isSchemas(table)
		return is && !w.isSchemas(table) && !w.cteReads[table] && !describesSchemas[w.src.resolve(table.Relname)]
	})
	return schemas && !others
}

// describesSchemas are the catalogs that have a row for an empty schema to join.
var describesSchemas = setOf("pg_authid pg_roles pg_user pg_description")
