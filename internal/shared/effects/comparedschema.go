package effects

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Drivers look up types and tables by comparing their schemas with current_schemas(true), at any point in a transaction.
// Another session's temporary schema is empty, so it adds nothing to what they find.

// ComparesTemporarySchema takes the place of ShowsTemporarySchema for a call that only asks which rows are of that schema.
const ComparesTemporarySchema = computesArgument >> 1

type comparedCall struct {
	call   *pg.FuncCall
	column *pg.Node
}

// unlessCompared takes the temporarySchemaTraits of a call that is being visited.
func (w *walker) unlessCompared(n *pg.FuncCall, name string, traits Traits) Traits {
	switch isOthers := name == "pg_is_other_temp_schema"; {
	case traits&ShowsTemporarySchema == 0:
		return traits
	case isOthers && len(n.GetArgs()) == 1 && w.isSchemaColumn(n.Args[0]):
		w.comparedWith = append(w.comparedWith, n.Args[0])
	case n == nil && isOthers:
	case n != nil && n == w.comparedCall.call:
		w.comparedWith = append(w.comparedWith, w.comparedCall.column)
	default:
		return traits
	}
	return traits&^ShowsTemporarySchema | ComparesTemporarySchema
}

// noteComparedCall remembers a call that is compared with a column of schemas, until it is visited.
func (w *walker) noteComparedCall(n *pg.A_Expr) {
	for _, sides := range [...][2]*pg.Node{{n.Lexpr, n.Rexpr}, {n.Rexpr, n.Lexpr}} {
		if call := cmp.Or(sides[0].GetAIndirection().GetArg(), sides[0]).GetFuncCall(); call != nil && w.isSchemaColumn(sides[1]) {
			w.comparedCall = comparedCall{call, sides[1]}
		}
	}
}

// noteListedCall is noteComparedCall for "column IN (SELECT unnest(call))", which means "column = ANY (call)".
func (w *walker) noteListedCall(n *pg.SubLink) {
	list := n.Subselect.GetSelectStmt()
	if !w.isSchemaColumn(n.Testexpr) || len(n.OperName) > 0 || len(list.GetTargetList()) != 1 || list.LimitCount != nil || list.LimitOffset != nil {
		return
	}
	outer := list.TargetList[0].GetResTarget().GetVal().GetFuncCall()
	if _, name := w.qualified(outer.GetFuncname()); name == "unnest" && len(outer.Args) == 1 {
		w.comparedCall = comparedCall{outer.Args[0].GetFuncCall(), n.Testexpr}
	}
}

// noteListedSchemas follows a statement. A comparison finds no object in an empty schema, but it does find the schema itself.
// So each of its reads of the schemas must be tied to the schema of an object.
func (w *walker) noteListedSchemas(tree *pg.Node) {
	compared := w.comparedWith
	if w.comparedWith = nil; w.Traits&ComparesTemporarySchema == 0 {
		return
	}
	var reads []*pg.RangeVar
	compares, tied := false, ties{w, w.otherSources(tree), map[*pg.RangeVar]bool{}}
	contains([]*pg.Node{tree}, func(node any) bool {
		switch n := node.(type) {
		case *pg.FuncCall:
			_, name := w.qualified(n.Funcname)
			var args arguments
			if len(n.Args) == 1 {
				args = arguments{{texts: func() []string { return w.texts(n.Args[0]) }}}
			}
			compares = compares || temporarySchemaTraits(name, args)&ShowsTemporarySchema != 0
		case *pg.RangeVar:
			if name := w.src.resolve(n.Relname); name == "pg_namespace" || name == "schemata" {
				reads = append(reads, n)
			}
		case *pg.SelectStmt:
			tied.tie(n.FromClause, n.WhereClause)
		case *pg.JoinExpr:
			if n.Jointype == pg.JoinType_JOIN_INNER || n.Jointype == pg.JoinType_JOIN_LEFT {
				tied.tie([]*pg.Node{n.Rarg}, n.Quals)
			}
			if n.Jointype == pg.JoinType_JOIN_INNER || n.Jointype == pg.JoinType_JOIN_RIGHT {
				tied.tie([]*pg.Node{n.Larg}, n.Quals)
			}
		case *pg.SubLink:
			if list := n.Subselect.GetSelectStmt(); len(list.GetFromClause()) == 1 && len(list.TargetList) == 1 && len(n.OperName) == 0 && tied.isObjectsSchema(n.Testexpr) {
				_, column := w.columnOf(list.TargetList[0].GetResTarget().GetVal())
				tied.tables[list.FromClause[0].GetRangeVar()] = column == "oid"
			}
		}
		return false
	})
	if compares && slices.ContainsFunc(reads, func(read *pg.RangeVar) bool { return !tied.tables[read] }) || slices.ContainsFunc(compared, tied.mayBeOthers) {
		w.Traits |= ShowsTemporarySchema
	}
}

// otherSources returns the names of all that a statement reads rows from, but for the catalogs. A column of one can have any name and any value.
// If there is one, so can a column that is not qualified, so the empty name is among them.
func (w *walker) otherSources(tree *pg.Node) map[string]bool {
	others, ctes := map[string]bool{}, map[string]bool{}
	add := func(name string) { others[w.src.resolve(name)], others[""] = true, true }
	contains([]*pg.Node{tree}, func(node any) bool {
		if cte, is := node.(*pg.CommonTableExpr); is {
			ctes[w.src.resolve(cte.Ctename)] = true
		}
		return false
	})
	contains([]*pg.Node{tree}, func(node any) bool {
		switch n := node.(type) {
		case *pg.RangeVar:
			schema, name := w.src.resolve(n.Schemaname), w.src.resolve(n.Relname)
			if len(n.Alias.GetColnames()) > 0 || schema != "pg_catalog" && schema != "information_schema" && (schema != "" || ctes[name] || !strings.HasPrefix(name, "pg_")) {
				add(cmp.Or(n.Alias.GetAliasname(), n.Relname))
			}
		case *pg.JoinExpr:
			if n.Alias != nil {
				add(n.Alias.Aliasname)
			}
		case *pg.RangeFunction:
			call := n.Functions[0].GetList().GetItems()[0].GetFuncCall()
			_, name := w.qualified(call.GetFuncname())
			add(cmp.Or(n.Alias.GetAliasname(), name))
		case *pg.RangeSubselect, *pg.RangeTableFunc, *pg.JsonTable:
			add(n.(interface{ GetAlias() *pg.Alias }).GetAlias().GetAliasname())
		}
		return false
	})
	return others
}

// ties is the reads of a statement that leave only the schemas of objects.
type ties struct {
	*walker
	others map[string]bool // see otherSources
	tables map[*pg.RangeVar]bool
}

func (w ties) mayBeOthers(column *pg.Node) bool {
	table, _ := w.columnOf(column)
	return w.others[table]
}

// tie notes the tables of which a condition leaves only the rows whose oid is the schema of an object.
func (w ties) tie(from []*pg.Node, condition *pg.Node) {
	if all := condition.GetBoolExpr(); all.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, part := range all.Args {
			w.tie(from, part)
		}
	}
	test := condition.GetAExpr()
	if _, operator := w.qualified(test.GetName()); operator != "=" || test.Kind != pg.A_Expr_Kind_AEXPR_OP {
		return
	}
	for _, sides := range [...][2]*pg.Node{{test.Lexpr, test.Rexpr}, {test.Rexpr, test.Lexpr}} {
		if alias, column := w.columnOf(sides[0]); column == "oid" && w.isObjectsSchema(sides[1]) {
			w.tieNamed(from, alias)
		}
	}
}

func (w ties) tieNamed(from []*pg.Node, alias string) {
	for _, item := range from {
		if join := item.GetJoinExpr(); join != nil {
			w.tieNamed([]*pg.Node{join.Larg, join.Rarg}, alias)
		} else if table := item.GetRangeVar(); table != nil && (alias == "" || alias == w.src.resolve(cmp.Or(table.Alias.GetAliasname(), table.Relname))) {
			w.tables[table] = true
		}
	}
}

// columnOf returns the name of a column and of its table, if the node is a reference to one.
func (w *walker) columnOf(node *pg.Node) (table, column string) {
	for _, field := range node.GetColumnRef().GetFields() {
		table, column = column, w.src.resolve(field.GetString_().GetSval())
	}
	return table, column
}

func (w ties) isObjectsSchema(node *pg.Node) bool {
	_, column := w.columnOf(node)
	return objectsSchemas[column] && !w.mayBeOthers(node)
}

// isSchemaColumn reports whether a node is a column in which the catalogs give a schema.
func (w *walker) isSchemaColumn(node *pg.Node) bool {
	_, column := w.columnOf(node)
	return objectsSchemas[column] || column == "oid" || column == "nspname" || column == "schemaname" || column == "schema_name" || strings.HasSuffix(column, "_schema")
}

var objectsSchemas = setOf(`relnamespace typnamespace pronamespace connamespace collnamespace oprnamespace opcnamespace opfnamespace
	extnamespace stxnamespace cfgnamespace dictnamespace prsnamespace tmplnamespace`)
