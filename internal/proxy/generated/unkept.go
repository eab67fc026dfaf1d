package generated

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
)

// A failover learns from the server that a replay's rows differ. This file stands in for the server in a rehearsal:
// it follows, by their names, the values that a text still makes anew. It is no part of any proof.

// anew has a query's columns, in order as far as those are known.
type anew []anewColumn

type anewColumn struct {
	name    string // empty if it may have any, or that of a place in a table
	differs bool
	table   *effects.Target
	place   int
}

func (a anew) any() bool { return slices.ContainsFunc(a, func(c anewColumn) bool { return c.differs }) }

func (a anew) has(name string) bool {
	return slices.ContainsFunc(a, func(c anewColumn) bool {
		return c.differs && (c.name == name || c.name == "" && (c.table == nil || c.table.Has(c.place, name)))
	})
}

func allAnew(names []string) (a anew) {
	for _, name := range names {
		a = append(a, anewColumn{name: name, differs: true})
	}
	return a
}

// mock is one attempt's.
type mock struct {
	scope    effects.Scope
	keepsNow bool
	stamped  string          // the column for which the statement's trigger is lent a stamp
	lastval  bool            // differs
	stored   map[string]anew // by table
}

// triggered returns the columns that a table's triggers make anew.
func (m *mock) triggered(schema, table string, inserts bool) anew {
	return allAnew(slices.DeleteFunc(m.scope.TriggersAnew(schema, table, inserts), func(column string) bool { return strings.EqualFold(column, m.stamped) }))
}

// visible is what the names in an expression may mean.
type visible struct {
	*mock
	ctes  map[string]anew
	items []visibleItem
}

type visibleItem struct {
	name string
	anew
}

// rows returns the columns of a statement's.
func (v visible) rows(tree *pg.Node) anew {
	switch n := tree.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return v.selection(n.SelectStmt)
	case *pg.Node_InsertStmt:
		v = v.with(n.InsertStmt.WithClause)
		return v.returning(n.InsertStmt.Relation, v.inserted(n.InsertStmt), nil, n.InsertStmt.ReturningList)
	case *pg.Node_UpdateStmt:
		table, within := n.UpdateStmt.Relation, v.with(n.UpdateStmt.WithClause).from(n.UpdateStmt.FromClause)
		stored := slices.Concat(within.columns(n.UpdateStmt.TargetList), v.triggered(table.Schemaname, table.Relname, false))
		return within.returning(table, stored, nil, n.UpdateStmt.ReturningList)
	case *pg.Node_DeleteStmt:
		return v.with(n.DeleteStmt.WithClause).returning(n.DeleteStmt.Relation, nil, n.DeleteStmt.UsingClause, n.DeleteStmt.ReturningList)
	case *pg.Node_MergeStmt:
		table := n.MergeStmt.Relation
		var stored anew
		for when := range find[*pg.MergeWhenClause](tree) {
			if when.CommandType == pg.CmdType_CMD_INSERT {
				stored = append(stored, v.inserted(&pg.InsertStmt{Relation: table, Cols: when.TargetList})...)
			}
		}
		return v.with(n.MergeStmt.WithClause).returning(table, stored, []*pg.Node{n.MergeStmt.SourceRelation}, n.MergeStmt.ReturningList)
	case *pg.Node_CallStmt:
		return anew{{differs: v.scope.CallsAnew(lastName(n.CallStmt.Funccall.Funcname))}}
	}
	return nil
}

func (v visible) with(clause *pg.WithClause) visible {
	outer := v.ctes
	v.ctes = map[string]anew{}
	maps.Copy(v.ctes, outer)
	for _, n := range clause.GetCtes() {
		cte := n.GetCommonTableExpr()
		v.ctes[cte.Ctename] = v.rows(cte.Ctequery).renamed(cte.Aliascolnames)
	}
	return v
}

func (a anew) renamed(names []*pg.Node) anew {
	a = slices.Clone(a)
	for i := range min(len(a), len(names)) {
		a[i].name = names[i].GetString_().GetSval() + names[i].GetResTarget().GetName()
	}
	return a
}

func (v visible) from(list []*pg.Node) visible {
	for _, n := range list {
		var item visibleItem
		var alias *pg.Alias
		switch from := n.GetNode().(type) {
		case *pg.Node_JoinExpr:
			v = v.from([]*pg.Node{from.JoinExpr.Larg, from.JoinExpr.Rarg})
		case *pg.Node_RangeVar:
			item, alias = visibleItem{from.RangeVar.Relname, v.relation(from.RangeVar)}, from.RangeVar.Alias
		case *pg.Node_RangeSubselect:
			item.anew, alias = v.rows(from.RangeSubselect.Subquery), from.RangeSubselect.Alias
		case *pg.Node_RangeFunction:
			item.anew, alias = anew{{differs: v.differs(n)}}, from.RangeFunction.Alias
		}
		if alias != nil {
			item = visibleItem{alias.Aliasname, item.renamed(alias.Colnames)}
		}
		v.items = append(slices.Clip(v.items), item)
	}
	return v
}

func (v visible) relation(name *pg.RangeVar) anew {
	if cte, is := v.ctes[name.Relname]; is && name.Schemaname == "" {
		return cte
	} else if v.scope.ReadsAnew(name.Schemaname, name.Relname) {
		return anew{{differs: true}}
	}
	return v.stored[name.Relname]
}

func (v visible) selection(n *pg.SelectStmt) (columns anew) {
	if v = v.with(n.WithClause); n.Larg != nil {
		return slices.Concat(v.selection(n.Larg), v.selection(n.Rarg))
	}
	v.items = append(slices.Clip(v.items), visibleItem{name: ownItems})
	v = v.from(n.FromClause)
	for _, row := range n.ValuesLists {
		for i, value := range row.GetList().Items {
			if i == len(columns) {
				columns = append(columns, anewColumn{})
			}
			columns[i].differs = columns[i].differs || v.differs(value)
		}
	}
	return append(columns, v.columns(n.TargetList)...)
}

// ownItems stands ahead of those to which a star refers.
const ownItems = "\x00"

func (v visible) columns(list []*pg.Node) (columns anew) {
	for _, n := range list {
		target := n.GetResTarget()
		fields := target.Val.GetColumnRef().GetFields()
		if !isStar(target.Val) || fields == nil {
			name := target.Name
			if name == "" && !isStar(target.Val) {
				name, _ = columnName(target.Val)
			}
			columns = append(columns, anewColumn{name: name, differs: v.differs(target.Val)})
			continue
		}
		for _, item := range slices.Backward(v.items) {
			if len(fields) == 1 && item.name == ownItems {
				break
			} else if len(fields) == 1 || item.name == lastName(fields[:len(fields)-1]) {
				columns = append(columns, item.anew...)
			}
		}
	}
	return columns
}

// inserted returns the columns of the new rows.
func (v visible) inserted(n *pg.InsertStmt) (stored anew) {
	schema, name := n.Relation.Schemaname, n.Relation.Relname
	table, defaults := v.scope.Target(schema, name), v.scope.DefaultsAnew(schema, name)
	if table == nil && defaults == nil && v.scope.TriggersAnew(schema, name, true) == nil {
		return anew{{differs: len(v.scope.Analyze([]byte("insert into "+quoted(schema, name)+" default values"), v.scope.Lexing).Statements[0].Sequences) > 0}} // a view
	}
	for i := 0; table != nil && i < len(table.Generated); i++ {
		if c := table.Generated[i]; !c.Computed && (c.Clock == "" || !v.keepsNow) {
			defaults = append(defaults, c.Name)
		}
	}
	query := n.SelectStmt.GetSelectStmt()
	stored = v.rows(n.SelectStmt).renamed(n.Cols)
	for i := 0; n.Cols == nil && table != nil && i < min(len(stored), table.Width()); i++ {
		stored[i] = anewColumn{differs: stored[i].differs, table: table, place: i}
	}
	for _, column := range defaults {
		place := slices.IndexFunc(n.Cols, func(c *pg.Node) bool { return c.GetResTarget().Name == column })
		if n.Cols == nil && table != nil && table.Place(column) < len(stored) {
			place = table.Place(column)
		}
		if place < 0 || slices.ContainsFunc(query.GetValuesLists(), func(row *pg.Node) bool {
			return place < len(row.GetList().Items) && row.GetList().Items[place].GetSetToDefault() != nil
		}) {
			stored = append(stored, anewColumn{name: column, differs: true})
		}
	}
	return slices.Concat(stored, v.triggered(schema, name, true), v.columns(n.OnConflictClause.GetTargetList()))
}

func quoted(schema, name string) string {
	name = `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
	if schema == "" {
		return name
	}
	return quoted("", schema) + "." + name
}

func (v visible) returning(table *pg.RangeVar, stored anew, from, list []*pg.Node) anew {
	v.stored[table.Relname] = slices.Concat(v.stored[table.Relname], stored)
	_, newName, list := returningNames(list)
	v.items = append(slices.Clip(v.items), visibleItem{newName, stored}, visibleItem{name: ownItems}, visibleItem{effects.CalledBy(table), stored})
	return v.from(from).columns(list)
}

// differs reports whether the value of an expression does. One that is only tested or counted does not make it so.
func (v visible) differs(node any) (does bool) {
	switch n := node.(type) {
	case *pg.ColumnRef:
		return v.reference(n.Fields)
	case *pg.SubLink:
		return (n.SubLinkType == pg.SubLinkType_EXPR_SUBLINK || n.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK) && v.rows(n.Subselect).any()
	case *pg.CaseExpr:
		for _, when := range n.Args {
			if does = does || v.differs(when.GetCaseWhen().Result); when.GetCaseWhen().Expr.GetAConst().GetBoolval().GetBoolval() {
				return does // as planner.replace leaves a call
			}
		}
		return does || v.differs(n.Defresult)
	case *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.WindowDef, *pg.SortBy:
		return false
	case *pg.A_Expr:
		if n.Kind != pg.A_Expr_Kind_AEXPR_OP && n.Kind != pg.A_Expr_Kind_AEXPR_NULLIF || slices.Contains([]string{"=", "<>", "<", "<=", ">", ">="}, lastName(n.Name)) {
			return false
		}
	case *pg.SQLValueFunction:
		return !v.keepsNow && n.Op > pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE && int(n.Op) < len(keywordTypes)
	case *pg.FuncCall:
		switch name := lastName(n.Funcname); {
		case name == "count":
			return false
		case name == "now", name == "transaction_timestamp":
			return !v.keepsNow
		case name == "currval", name == "lastval":
			return v.lastval
		case v.scope.CallsAnew(name):
			return true
		}
	}
	effects.EachChild(node, func(child any) { does = does || v.differs(child) })
	return does
}

func (v visible) reference(fields []*pg.Node) bool {
	name, of := lastName(fields), lastName(fields[:len(fields)-1])
	if name == "xmin" || name == "ctid" { // of a row that the transaction has written
		return len(v.stored) > 0
	}
	return slices.ContainsFunc(v.items, func(item visibleItem) bool {
		whole := item.name == name && of == "" || item.name == of && name == ""
		return whole && item.any() || name != "" && (of == "" || of == item.name) && item.has(name)
	})
}
