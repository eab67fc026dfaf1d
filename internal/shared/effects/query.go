package effects

import (
	"reflect"
	"slices"
	"strings"
	"sync"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// visit analyses a query or an expression: any pointer in a parse tree.
func (w *walker) visit(node any) {
	switch n := node.(type) {
	case *pg.Node:
		w.children(n)
		return
	case *pg.A_Const, *pg.ParamRef, *pg.String, *pg.Alias, *pg.WithClause:
		return
	case *pg.SelectStmt:
		outer := w.query
		w.query = n
		w.noteCondition(n.WhereClause)
		w.withCTEs(n.WithClause, func() { w.children(n) })
		w.query = outer
		return
	case *pg.InsertStmt:
		w.withCTEs(n.WithClause, func() { w.insert(n) })
		return
	case *pg.UpdateStmt:
		if n.Relation.GetRelname() == "pg_settings" && w.viewNeeds(n.Relation) != 0 {
			w.Flags |= (Sources | sourceColumns).hidden() // no stand-in can be its target
		}
		w.withCTEs(n.WithClause, func() { w.modify(n, n.Relation, actUpdate) })
		return
	case *pg.DeleteStmt:
		w.withCTEs(n.WithClause, func() { w.modify(n, n.Relation, actDelete) })
		return
	case *pg.MergeStmt:
		w.withCTEs(n.WithClause, func() { w.modify(n, n.Relation, mergeActions(n)...) })
		return
	case *pg.A_Expr:
		if n.Kind == pg.A_Expr_Kind_AEXPR_NULLIF && w.lenientRead(n.Lexpr, n.Rexpr) {
			return
		}
		if w.lenientTest(n) {
			w.operator(n.Name)
			return
		}
	case *pg.CaseExpr:
		for i := 0; n.Arg == nil && i < len(n.Args); i++ {
			w.noteCondition(n.Args[i].GetCaseWhen().GetExpr())
		}
	case *pg.CoalesceExpr:
		if len(n.Args) == 2 && w.lenientRead(n.Args[0], n.Args[1]) {
			return
		}
	case *pg.LockingClause:
		w.Flags |= writes
		return
	case *pg.IntoClause:
		w.create(n.Rel)
		return
	}
	w.expression(node)
	w.children(node)
}

// expression notes what a node does by itself, apart from its children.
func (w *walker) expression(node any) {
	if w.inCatalog && w.foldsSetting(node) {
		w.Traits |= FoldsSetting
	}
	switch n := node.(type) {
	case *pg.RangeVar:
		if n.Schemaname == "" && slices.Contains(w.ctes, w.src.resolve(n.Relname)) {
			w.noteCTERead(n)
		} else if !w.standInView(n) {
			w.actOn(n, actRead)
		}
	case *pg.FuncCall:
		if w.inCatalog && w.inSQLFunction {
			w.noteApplied(n)
		}
		gets := len(w.Gets)
		if w.call(n); w.readsListedSetting(n) {
			w.Gets = w.Gets[:gets]
		}
	case *pg.RangeTableSample:
		schema, name := w.qualified(n.Method)
		w.function(schema, name, nil)
	case *pg.ColumnRef:
		w.column(w.src.resolve(n.Fields[0].GetString_().GetSval()))
		w.fields(n.Fields[1:], true)
	case *pg.A_Indirection:
		w.fields(n.Indirection, false)
	case *pg.RangeFunction:
		w.hasScalarAlias = true
	case *pg.A_Expr:
		w.operator(n.Name)
		w.comparison(n)
	case *pg.SubLink:
		w.operator(n.OperName)
		w.noteListedCall(n)
	case *pg.SortBy:
		w.operator(n.UseOp)
	case *pg.TypeName:
		_, name := w.qualified(n.Names)
		w.useType(name)
		if len(n.ArrayBounds) > 0 {
			w.useType("_" + name)
		}
	case *pg.SQLValueFunction:
		if n.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N {
			w.Flags |= TransactionTime
		} else if n.Op == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA {
			w.use(looksUpNames)
			w.Traits |= AsksSchema
		}
	case *pg.JsonFuncExpr, *pg.JsonTable:
		w.use(looksUpNames) // ON ERROR can hide that an enum lacked a label
	case *pg.InferClause:
		if n.Conname != "" {
			w.use(looksUpNames)
		}
	case *pg.SetToDefault:
		w.usesDefault = true
	case *pg.ExecuteStmt:
		if w.joinsExecuted && w.nesting == 1 {
			break
		}
		w.named(Execute, n.Name)
		if w.top == nil {
			w.Flags |= Unknown
		}
	}
}

func (w *walker) operator(parts []*pg.Node) {
	if _, name := w.qualified(parts); name != "" {
		w.usesUnnamed()
		w.useAll(w.catalog.operators[name])
	}
}

func (w *walker) useType(name string) bool {
	found := w.find(name).types
	w.useAll(found)
	w.useBuiltin(name)
	w.useAll(w.catalog.casts[name])
	return slices.ContainsFunc(found, func(o object) bool { return o.Callable })
}

func (w *walker) fields(fields []*pg.Node, ofRow bool) {
	for _, field := range fields {
		name := w.src.resolve(field.GetString_().GetSval())
		w.column(name)
		if w.field(name, ofRow); ofRow {
			w.columns = append(w.columns, name)
		}
	}
}

// column notes a name that may be a column's. The log leaves out command ids, so a standby has 0 for them.
func (w *walker) column(name string) {
	if isCommandID(name) {
		w.Flags |= PrimaryOnly
	}
}

func isCommandID(name string) bool { return name == "cmin" || name == "cmax" }

// field follows the rule that x.f can mean f(x). Unless x is in parentheses or
// is a function in FROM or a parameter, it is a row, which most functions cannot take.
func (w *walker) field(name string, ofRow bool) {
	if name == "" || strings.Contains(name, sqltext.Hole) {
		return
	}
	for _, f := range w.find(name).functions {
		if f.OfRow || f.Unary && !ofRow {
			w.use(f.Node)
		}
	}
	if _, builtin := w.catalog.builtins[name]; builtin && !ofRow {
		w.callWith(name, nil)
		w.useBuiltin(name)
		w.Flags |= builtinFlags[name]&^TransactionTime | hiddenInCall(name) | inputFlags(name, w.catalog.stable[name])
	}
}

// settleColumns ends a statement, in which FROM may have come after the columns.
func (w *walker) settleColumns() {
	if w.hasScalarAlias || w.inSQLFunction {
		for _, name := range w.columns {
			w.field(name, false)
		}
	}
	w.columns, w.hasScalarAlias = nil, false
}

// withCTEs analyses a WITH clause, and then body with its names in scope.
func (w *walker) withCTEs(with *pg.WithClause, body func()) {
	outer := len(w.ctes)
	for _, cte := range with.GetCtes() {
		if !with.Recursive {
			w.visit(cte)
		}
		w.ctes = append(w.ctes, w.src.resolve(cte.GetCommonTableExpr().GetCtename()))
	}
	if with.GetRecursive() {
		w.visitAll(with.Ctes)
	}
	body()
	w.ctes = w.ctes[:outer]
}

// modify analyses a statement that changes target in these ways.
func (w *walker) modify(stmt any, target *pg.RangeVar, actions ...action) []*relation {
	outer := w.usesDefault
	w.usesDefault = false
	w.children(stmt)
	if w.usesDefault {
		actions = append(actions, actDefaults)
	}
	w.usesDefault = outer
	return w.write(target, actions...)
}

func (w *walker) write(target *pg.RangeVar, actions ...action) []*relation {
	w.Flags |= writes
	for _, name := range w.triggers {
		w.function("", name, nil)
	}
	return w.actOn(target, actions...)
}

func (w *walker) insert(n *pg.InsertStmt) {
	actions := []action{actInsert}
	if n.OnConflictClause.GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE {
		actions = append(actions, actUpdate)
	}
	var given []string
	if n.Override != pg.OverridingKind_OVERRIDING_USER_VALUE {
		for _, column := range n.Cols {
			given = append(given, column.GetResTarget().GetName())
		}
	}
	w.defaultsBut(given, w.modify(n, n.Relation, actions...))
}

// defaultsBut notes the defaults of the columns that an insert does not give.
func (w *walker) defaultsBut(given []string, targets []*relation) {
	for _, r := range targets {
		if w.generatedBut(given, r) {
			continue
		}
		for _, column := range r.Defaults {
			if column.Name == "" || !slices.Contains(given, column.Name) {
				w.use(column.Node)
				w.noteDefault(column)
			}
		}
	}
}

func mergeActions(n *pg.MergeStmt) []action {
	var actions []action
	for _, clause := range n.MergeWhenClauses {
		switch clause.GetMergeWhenClause().GetCommandType() {
		case pg.CmdType_CMD_INSERT:
			actions = append(actions, actInsert, actDefaults)
		case pg.CmdType_CMD_UPDATE:
			actions = append(actions, actUpdate)
		case pg.CmdType_CMD_DELETE:
			actions = append(actions, actDelete)
		}
	}
	return actions
}

func (w *walker) visitAll(nodes []*pg.Node) {
	for _, n := range nodes {
		w.visit(n)
	}
}

// childFields caches, for each type of node, the fields that hold other nodes.
var childFields sync.Map

func (w *walker) children(node any) { eachChild(node, w.visit) }

// EachChild is eachChild for other packages.
func EachChild(node any, visit func(any)) { eachChild(node, visit) }

// eachChild visits every node that node points to. It goes by reflection, so no
// corner of the grammar can hide a call.
func eachChild(node any, visit func(any)) {
	if n, wraps := node.(*pg.Node); wraps {
		if n == nil || n.Node == nil {
			return
		}
		node = n.Node
	}
	value := reflect.ValueOf(node).Elem()
	fields, ok := childFields.Load(value.Type())
	if !ok {
		var indexes []int
		for i := range value.NumField() {
			f := value.Type().Field(i)
			if f.IsExported() && (f.Type.Kind() == reflect.Pointer || f.Type == reflect.TypeFor[[]*pg.Node]()) {
				indexes = append(indexes, i)
			}
		}
		fields, _ = childFields.LoadOrStore(value.Type(), indexes)
	}
	for _, i := range fields.([]int) {
		switch field := value.Field(i); {
		case field.IsNil():
		case field.Kind() == reflect.Pointer:
			visit(field.Interface())
		default:
			for _, n := range *field.Addr().Interface().(*[]*pg.Node) {
				visit(n)
			}
		}
	}
}
