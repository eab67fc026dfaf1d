package generated

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"holdfast/internal/shared/effects"
)

// This file follows the columns of a statement's writes through its queries, with PostgreSQL's rules for names. expression.go does the rest.

// level is what one query, or one WITH clause, lets a name mean.
type level struct {
	*tracer
	outer  *level
	ctes   map[string]form
	items  []item
	merges bool // a join has USING, so that a bare column may be of either side
	calls  bool // a call in the list of columns is an origin
}

// item is a table or a query in FROM.
type item struct {
	name string // empty if it is not known
	form
	extra bool // it is OLD or NEW, whose columns must be qualified
}

type tracer struct {
	*planner
	bind  []byte
	found []call
}

// call is one that may be a source, and is made once for each row of its query.
type call struct {
	node    *pg.Node
	inWith  bool // that query is in the WITH clause, and has at most one row
	inTable bool // or it is the statement itself, and may have any number
}

// trace returns the form of a statement's rows, and the calls that they may show.
func (m *planner) trace(tree *pg.Node, bind []byte) (form, []call) {
	t := &tracer{planner: m, bind: bind}
	return (&level{tracer: t}).query(tree, true, true), t.found
}

// traceColumns is for the columns of a query of one table, whichever of its rows that gives.
func (m *planner) traceColumns(n *pg.SelectStmt, bind []byte, table *effects.Target) form {
	from := n.FromClause[0].GetRangeVar()
	l := &level{tracer: &tracer{planner: m, bind: bind}, items: []item{aliased(from.Relname, from.Alias, tableRow(table, from, table.Key))}}
	return rowOf(l.columns(n.TargetList))
}

func (l *level) inner() *level { return &level{tracer: l.tracer, outer: l} }

// query gives the form of a row. once says that the query is run at most once, and top that it is the statement.
func (l *level) query(tree *pg.Node, once, top bool) form {
	switch n := tree.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return l.with(n.SelectStmt.WithClause, top).selection(n.SelectStmt, once, top)
	case *pg.Node_InsertStmt:
		return l.with(n.InsertStmt.WithClause, top).insertion(n.InsertStmt)
	case *pg.Node_UpdateStmt:
		l = l.with(n.UpdateStmt.WithClause, top)
		return l.returning(n.UpdateStmt.Relation, l.written(n.UpdateStmt.Relation, n.UpdateStmt.TargetList), n.UpdateStmt.FromClause, n.UpdateStmt.ReturningList)
	}
	return rowOf(unknownFields)
}

func (l *level) with(clause *pg.WithClause, top bool) *level {
	w := l.inner()
	w.ctes = map[string]form{}
	for _, n := range clause.GetCtes() {
		if clause.Recursive { // one may then use a later one
			w.ctes[n.GetCommonTableExpr().Ctename] = rowOf(unknownFields)
		}
	}
	for _, n := range clause.GetCtes() {
		cte := n.GetCommonTableExpr()
		w.ctes[cte.Ctename] = renamed(w.query(cte.Ctequery, top, false), cte.Aliascolnames)
	}
	return w
}

func (l *level) selection(n *pg.SelectStmt, once, top bool) form {
	if n.Op != pg.SetOperation_SETOP_NONE || n.ValuesLists != nil || n.IntoClause != nil {
		return rowOf(unknownFields)
	}
	q := l.inner()
	for _, from := range n.FromClause {
		q.add(from, once && len(n.FromClause) == 1)
	}
	keepsRows := len(q.items) <= 1 && n.WhereClause == nil && n.GroupClause == nil && n.HavingClause == nil && n.SortClause == nil &&
		n.DistinctClause == nil && n.LimitCount == nil && n.LimitOffset == nil && l.onlyScalars(n.TargetList)
	q.calls = top || once && n.FromClause == nil && keepsRows
	first := len(l.found)
	columns := q.columns(n.TargetList)
	for i := first; i < len(l.found); i++ {
		l.found[i].inWith, l.found[i].inTable = !top, top && !l.oneRow(n)
	}
	return rowOf(columns).loosened(!keepsRows)
}

// oneRow reports whether a query surely gives just one: it is a list of columns and nothing else.
func (m *planner) oneRow(n *pg.SelectStmt) bool {
	bare := &pg.SelectStmt{TargetList: n.TargetList, WithClause: n.WithClause, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, Op: pg.SetOperation_SETOP_NONE}
	return proto.Equal(n, bare) && m.scope.KeepsCount(n.TargetList)
}

// add takes an item of FROM.
func (l *level) add(from *pg.Node, once bool) {
	switch n := from.Node.(type) {
	case *pg.Node_RangeVar:
		l.items = append(l.items, aliased(n.RangeVar.Relname, n.RangeVar.Alias, l.relation(n.RangeVar)))
	case *pg.Node_RangeSubselect:
		sees := l.outer
		if n.RangeSubselect.Lateral {
			sees = l
		}
		l.items = append(l.items, aliased("", n.RangeSubselect.Alias, sees.query(n.RangeSubselect.Subquery, once, false)))
	case *pg.Node_JoinExpr:
		first := len(l.items)
		l.add(n.JoinExpr.Larg, false)
		l.add(n.JoinExpr.Rarg, false)
		l.merges = l.merges || n.JoinExpr.IsNatural || n.JoinExpr.UsingClause != nil
		if n.JoinExpr.Alias != nil || n.JoinExpr.JoinUsingAlias != nil {
			l.items = append(l.items[:first], item{form: rowOf(unknownFields)}, item{form: rowOf(unknownFields)})
		}
	default:
		l.items = append(l.items, item{form: rowOf(unknownFields)})
	}
}

func (l *level) relation(name *pg.RangeVar) form {
	for at := l; at != nil && name.Schemaname == ""; at = at.outer {
		if cte, has := at.ctes[name.Relname]; has {
			return cte
		}
	}
	return tableRow(l.scope.Target(name.Schemaname, name.Relname), nil, nil)
}

// tableRow gives the form of a table's row. If there is an origin, its columns lead to that, and JSON is searched for some more names.
func tableRow(table *effects.Target, from *pg.RangeVar, names []string) form {
	if table == nil {
		return rowOf(unknownFields)
	}
	fields := make([]field, table.Width())
	for place := range fields {
		if fields[place].named = func(name string) bool { return table.Has(place, name) }; from != nil {
			fields[place].form = leaf(origin{table: from, place: place})
		}
	}
	for _, c := range table.Generated {
		names = append(slices.Clip(names), c.Name)
	}
	for _, name := range names {
		if place := table.Place(name); place >= 0 {
			fields[place].name, fields[place].named = name, nil
		}
	}
	return rowOf(fields)
}

// written is tableRow for the target of a write, which gives values to some columns.
func (l *level) written(target *pg.RangeVar, columns []*pg.Node) form {
	var names []string
	for _, c := range columns {
		names = append(names, c.GetResTarget().Name)
	}
	return tableRow(l.scope.Target(target.Schemaname, target.Relname), target, names)
}

// insertion also follows the values that an INSERT copies from other writes.
func (l *level) insertion(n *pg.InsertStmt) form {
	stored, table := l.written(n.Relation, n.Cols), l.scope.Target(n.Relation.Schemaname, n.Relation.Relname)
	if table == nil || n.ReturningList == nil || n.OnConflictClause != nil || n.Override == pg.OverridingKind_OVERRIDING_USER_VALUE {
		return l.returning(n.Relation, stored, nil, n.ReturningList)
	}
	given := l.query(n.SelectStmt, false, false).fields
	if rows := n.SelectStmt.GetSelectStmt().GetValuesLists(); len(rows) == 1 {
		given = l.with(n.SelectStmt.GetSelectStmt().WithClause, false).inner().columns(rows[0].GetList().Items)
	}
	for i := 0; i < min(len(given), len(n.Cols)) && !given[i].many; i++ {
		c := n.Cols[i].GetResTarget()
		if given[i].trails != nil && c.Indirection == nil && table.StoresAsGiven(c.Name) {
			own := &stored.fields[table.Place(c.Name)]
			own.trails = append(own.trails, given[i].loosened(true).through(one(value.unquoted), true)...)
		}
	}
	return l.returning(n.Relation, rowOf(stored.fields), nil, n.ReturningList)
}

func (l *level) returning(target *pg.RangeVar, stored form, from, list []*pg.Node) form {
	r := l.inner()
	r.items = []item{aliased(target.Relname, target.Alias, stored)}
	for _, n := range from {
		r.add(n, false)
	}
	for i := range r.items[1:] {
		r.items[i+1].loose = true
	}
	oldName, newName, list := returningNames(list)
	for _, extra := range []item{{oldName, tableRow(l.scope.Target(target.Schemaname, target.Relname), nil, nil), true}, {newName, stored, true}} {
		if !slices.ContainsFunc(r.items, func(other item) bool { return other.name == extra.name || other.name == "" }) {
			r.items = append(r.items, extra)
		}
	}
	return rowOf(r.columns(list))
}

func aliased(name string, alias *pg.Alias, f form) item {
	if alias != nil {
		name = alias.Aliasname
	}
	return item{name: name, form: renamed(f, alias.GetColnames())}
}

// renamed gives the first columns of a row other names.
func renamed(f form, names []*pg.Node) form {
	if names == nil {
		return f
	}
	fields := slices.Clone(f.fields)
	for i, name := range names {
		if i >= len(fields) || fields[i].many {
			return rowOf(unknownFields)
		}
		fields[i] = field{form: fields[i].form, name: name.GetString_().Sval}
	}
	return rowOf(fields).loosened(f.loose)
}

// columns takes a list of targets or expressions, and expands its stars.
func (l *level) columns(list []*pg.Node) (fields []field) {
	for _, n := range list {
		name := n.GetResTarget().GetName()
		if n.GetResTarget() != nil {
			n = n.GetResTarget().Val
		}
		if isStar(n) {
			fields = append(fields, l.star(n)...)
		} else if name != "" {
			fields = append(fields, field{form: l.expression(n), name: name})
		} else {
			name, known := columnName(n)
			fields = append(fields, field{form: l.expression(n), name: name, wild: !known})
		}
	}
	return fields
}

func (l *level) star(n *pg.Node) (fields []field) {
	var rows []form
	switch parts, of := n.GetColumnRef().GetFields(), n.GetAIndirection(); {
	case len(parts) > 1:
		rows = []form{l.reference(parts)}
	case len(of.GetIndirection()) == 1 && of.Arg.GetColumnRef() != nil: // anything else is computed anew for each column
		rows = []form{l.expression(of.Arg)}
	case of != nil || l.merges:
		return unknownFields
	default:
		for _, from := range l.items {
			if !from.extra {
				rows = append(rows, from.form)
			}
		}
	}
	for _, r := range rows {
		if r.kind != row {
			fields = append(fields, unknownFields...)
			continue
		}
		for _, c := range r.fields {
			c.loose = c.loose || r.loose
			fields = append(fields, c)
		}
	}
	return fields
}

// reference resolves a column, or a whole row.
func (l *level) reference(parts []*pg.Node) form {
	name := lastName(parts)
	if len(parts) > 1 {
		whole := l.item(lastName(parts[:len(parts)-1]))
		if parts[len(parts)-1].GetAStar() != nil {
			return whole
		}
		return whole.column(name)
	}
	for at := l; at != nil; at = at.outer {
		unsure := false
		for _, from := range at.items {
			switch {
			case from.extra:
			case slices.ContainsFunc(from.fields, func(c field) bool { return c.is(name) }) && at.merges:
				return form{}
			case slices.ContainsFunc(from.fields, func(c field) bool { return c.is(name) }): // the server has found no other
				return from.column(name)
			default:
				unsure = unsure || slices.ContainsFunc(from.fields, func(c field) bool { return c.wild })
			}
		}
		if unsure {
			return form{}
		}
	}
	return l.item(name)
}

func (l *level) item(name string) form {
	for at := l; at != nil; at = at.outer {
		found := slices.DeleteFunc(slices.Clone(at.items), func(from item) bool { return from.name != name })
		if len(found) == 1 {
			return found[0].form
		} else if len(found) > 1 || slices.ContainsFunc(at.items, func(from item) bool { return from.name == "" }) {
			break
		}
	}
	return form{}
}

func (f form) column(name string) form {
	if i := slices.IndexFunc(f.fields, func(c field) bool { return c.is(name) }); i >= 0 && f.kind == row {
		return f.fields[i].loosened(f.loose)
	}
	return form{}
}

// columnName returns what the server calls a column that has no alias.
func columnName(n *pg.Node) (name string, known bool) {
	switch e := n.Node.(type) {
	case *pg.Node_ColumnRef:
		name = lastName(e.ColumnRef.Fields)
	case *pg.Node_FuncCall:
		name = lastName(e.FuncCall.Funcname)
	case *pg.Node_AIndirection:
		name = lastName(e.AIndirection.Indirection)
	case *pg.Node_CoalesceExpr:
		name = "coalesce"
	case *pg.Node_AConst, *pg.Node_ParamRef:
		name = "?column?"
	case *pg.Node_AExpr:
		if e.AExpr.Kind == pg.A_Expr_Kind_AEXPR_OP {
			name = "?column?"
		}
	case *pg.Node_TypeCast:
		if name, _ = columnName(e.TypeCast.Arg); name == "?column?" {
			name = lastName(e.TypeCast.TypeName.Names)
		}
	}
	return name, name != ""
}
