package effects

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Sequelize makes, calls and drops a temporary function in one Query, for each row that it may have to create.

func inTemporarySchema(name []*pg.Node) bool {
	return len(name) == 2 && name[0].GetString_().GetSval() == "pg_temp"
}

// onTemporaryFunctions reports whether DDL makes or drops nothing else. No catalog has those, and code that calls one counts as unknown.
func (w *walker) onTemporaryFunctions(tree *pg.Node) bool {
	if drop := tree.GetDropStmt(); drop != nil {
		return drop.Behavior != pg.DropBehavior_DROP_CASCADE &&
			!slices.ContainsFunc(drop.Objects, func(object *pg.Node) bool { return !inTemporarySchema(object.GetObjectWithArgs().GetObjname()) })
	}
	return inTemporarySchema(tree.GetCreateFunctionStmt().GetFuncname())
}

// temporaryFunction analyses such DDL as a statement of its own.
func (w *walker) temporaryFunction(tree *pg.Node) {
	w.Flags |= writes | Holds
	if drop := tree.GetDropStmt(); drop != nil {
		w.Traits |= DropsTemporaryFunction
		_, w.top.Name = w.qualified(drop.Objects[0].GetObjectWithArgs().GetObjname())
		return
	}
	w.Flags, w.Traits = w.Flags|ReadsAnySetting, w.Traits|MakesTemporaryFunction // by SET ... FROM CURRENT
	_, w.top.Name = w.qualified(tree.GetCreateFunctionStmt().Funcname)
}

// outlastsCall reports whether a routine may leave plans on the backend: its own, or others' made under its settings.
func (r routine) outlastsCall() bool {
	return !inTemporarySchema(r.stmt.Funcname) || slices.ContainsFunc(r.stmt.Options, func(option *pg.Node) bool {
		return option.GetDefElem().GetDefname() == "set" || option.GetDefElem().GetDefname() == "security"
	})
}

// forgetDropped takes Acquires from the statement that made a temporary function, if the last drops it in the same transaction.
func forgetDropped(statements []Statement) {
	const near = 8
	drop := &statements[len(statements)-1]
	for i := len(statements) - 2; drop.Traits&DropsTemporaryFunction != 0 && i >= max(0, len(statements)-near) && statements[i].Kind == Plain; i-- {
		if st := &statements[i]; st.Traits&MakesTemporaryFunction != 0 && st.Name == drop.Name && !st.RunsCode {
			st.Flags &^= Acquires
			return
		}
	}
}

// These Traits say what a statement may find on its backend.
const (
	// ShowsTemporarySchema means that its result may tell whether there is a temporary schema.
	ShowsTemporarySchema Traits = 1 << (15 - iota)
	// ComparesTemporarySchema means that it only asks which rows are of that schema.
	ComparesTemporarySchema
)

// temporarySchemaTraits says what a call of one of PostgreSQL's functions can tell of the backend's temporary schema.
func temporarySchemaTraits(name string, args arguments, compared bool) Traits {
	switch tells := name == "pg_my_temp_schema" || name == "current_schemas" && !args.isFalse(0); {
	case tells && !compared:
		return ShowsTemporarySchema
	case tells, name == "pg_is_other_temp_schema":
		return ComparesTemporarySchema
	}
	return 0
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
	isSchemas := func(table *pg.RangeVar) bool {
		return table != nil && slices.Contains([]string{"pg_namespace", "schemata"}, w.src.resolve(table.Relname))
	}
	from := tree.GetSelectStmt().GetFromClause()
	listed := len(from) == 1 && isSchemas(from[0].GetRangeVar())
	var compares, schemas, others bool
	contains([]*pg.Node{tree}, func(node any) bool {
		switch n := node.(type) {
		case *pg.FuncCall:
			_, name := w.qualified(n.Funcname)
			var args arguments
			if len(n.Args) == 1 {
				args = arguments{{texts: func() []string { return w.texts(n.Args[0]) }}}
			}
			compares = compares || temporarySchemaTraits(name, args, true) != 0
		case *pg.RangeVar:
			schemas, others = schemas || isSchemas(n), others || !isSchemas(n) && !w.cteReads[n] && !describesSchemas[w.src.resolve(n.Relname)]
		case *pg.JoinExpr:
			keepsLeft, keepsRight := n.Jointype == pg.JoinType_JOIN_LEFT, n.Jointype == pg.JoinType_JOIN_RIGHT
			both := n.Jointype == pg.JoinType_JOIN_FULL
			listed = listed || (keepsLeft || both) && isSchemas(n.Larg.GetRangeVar()) || (keepsRight || both) && isSchemas(n.Rarg.GetRangeVar())
		}
		return false
	})
	if compares && (listed || schemas && !others) {
		w.Traits |= ShowsTemporarySchema
	}
}

// describesSchemas are the catalogs that have a row for an empty schema to join.
var describesSchemas = setOf("pg_authid pg_roles pg_user pg_description")
