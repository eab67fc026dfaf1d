package effects

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// This file sees through the query of an INSERT that only dresses up given values, as a job queue's does:
// INSERT INTO jobs SELECT j.id, j.due, q.retries FROM (SELECT $1 AS id, now() AS due) j JOIN queues q ON q.name = $2.

// fromItems returns the tables and queries of a FROM list, and the joins between them.
func fromItems(from []*pg.Node) (items []*pg.Node, joins []*pg.JoinExpr) {
	for from = slices.Clone(from); len(from) > 0; from = from[1:] {
		if join := from[0].GetJoinExpr(); join != nil {
			from, joins = append(from, join.Larg, join.Rarg), append(joins, join)
		} else {
			items = append(items, from[0])
		}
	}
	return items, joins
}

// pulledUp returns a client's INSERT with the fresh values of the queries in its FROM written out wherever their names are.
// One then chooses rows only if it is used to. Any other statement is returned as it is.
func (w *walker) pulledUp(tree *pg.Node) *pg.Node {
	query := tree.GetInsertStmt().GetSelectStmt().GetSelectStmt()
	if w.top == nil || query == nil || !contains(query.FromClause, w.isFreshValue) || !passesRowsOn(query) || query.SortClause != nil ||
		contains([]*pg.Node{tree}, is[*pg.WithClause]) || contains([]*pg.Node{tree.GetInsertStmt().SelectStmt}, w.hidesColumns(query)) {
		return tree
	}
	tree = proto.CloneOf(tree)
	query = tree.GetInsertStmt().SelectStmt.GetSelectStmt()
	values := map[string][]*pg.Node{}
	items, _ := fromItems(query.FromClause)
	for _, item := range items {
		inner := item.GetRangeSubselect().GetSubquery().GetSelectStmt()
		if inner == nil || !passesRowsOn(inner) || inner.SortClause != nil {
			continue
		}
		for _, n := range inner.TargetList {
			if target := n.GetResTarget(); target.Name != "" && contains([]*pg.Node{n}, w.isFreshValue) && !contains([]*pg.Node{n}, w.doesMoreThanCompute) {
				name := w.src.resolve(target.Name)
				values[name], target.Val = append(values[name], target.Val), &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}
			}
		}
	}
	var writeOut func(node any)
	writeOut = func(node any) {
		n, _ := node.(*pg.Node)
		if _, name := w.qualified(n.GetColumnRef().GetFields()); values[name] != nil { // it may be another table's, so it stays too
			n.Node = &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: append([]*pg.Node{{Node: n.Node}}, values[name]...)}}
			return
		}
		eachChild(node, writeOut)
	}
	writeOut(query)
	return tree
}

// hidesColumns tells of a node by which a query may use a column of its FROM without that column's name.
func (w *walker) hidesColumns(query *pg.SelectStmt) func(node any) bool {
	items, _ := fromItems(query.FromClause)
	return func(node any) bool {
		switch n := node.(type) {
		case *pg.ColumnRef:
			of, name := w.qualified(n.Fields)
			return name == "" || slices.ContainsFunc(items, func(item *pg.Node) bool {
				inner := item.GetRangeSubselect()
				alias := w.src.resolve(inner.GetAlias().GetAliasname())
				return alias == name || alias != "" && alias == of && !w.givesColumn(inner.Subquery.GetSelectStmt(), name) // j.f may be a function of the row
			})
		case *pg.JoinExpr:
			return n.IsNatural || n.UsingClause != nil || n.Alias != nil
		case *pg.RangeSubselect:
			return n.Lateral || n.Alias.GetColnames() != nil
		}
		return false
	}
}

func (w *walker) givesColumn(query *pg.SelectStmt, name string) bool {
	return slices.ContainsFunc(query.TargetList, func(n *pg.Node) bool {
		_, own := w.qualified(n.GetResTarget().Val.GetColumnRef().GetFields())
		return cmp.Or(w.src.resolve(n.GetResTarget().Name), own) == name
	})
}

// doesMoreThanCompute reports whether a node may read rows, make more, or act.
func (w *walker) doesMoreThanCompute(node any) bool {
	return is[*pg.SubLink](node) || asCall(node).GetOver() != nil || w.mayAggregate(node) || w.mayReturnSet(node) || w.acts(node)
}

// proposesOneAtMost reports whether an INSERT has no second row, so that its count tells all about a conflict.
func (w *walker) proposesOneAtMost(n *pg.InsertStmt) bool {
	query := n.SelectStmt.GetSelectStmt()
	if rows := query.GetValuesLists(); query == nil || rows != nil {
		return query == nil || len(rows) == 1 && !contains(rows, w.mayReturnSet)
	}
	return w.givesOneAtMost(query)
}

// givesOneAtMost reports whether each item of a query's FROM does: a query of this kind, or a table whose key is fixed by given values or by such queries.
func (w *walker) givesOneAtMost(query *pg.SelectStmt) bool {
	items, joins := fromItems(query.FromClause)
	if !passesRowsOn(query) || contains(slices.Concat(query.TargetList, query.SortClause), w.mayReturnSet) ||
		slices.ContainsFunc(joins, func(join *pg.JoinExpr) bool { return join.Jointype != pg.JoinType_JOIN_INNER || join.Alias != nil }) {
		return false
	}
	var single []string
	for _, item := range items {
		if inner := item.GetRangeSubselect(); inner != nil && !inner.Lateral && w.givesOneAtMost(inner.Subquery.GetSelectStmt()) {
			single = append(single, inner.Alias.GetAliasname())
		} else if item.GetRangeVar() == nil {
			return false
		}
	}
	isFixed := func(value *pg.Node) bool {
		fields := value.GetColumnRef().GetFields()
		return isGiven(value) || len(fields) == 2 && slices.Contains(single, fields[0].GetString_().GetSval())
	}
	conditions := []*pg.Node{query.WhereClause}
	for _, join := range joins {
		conditions = append(conditions, join.Quals)
	}
	var fixed []*pg.ColumnRef
	for _, condition := range conditions {
		for left, right := range w.equations(condition) {
			if isFixed(right) {
				fixed = append(fixed, left)
			} else if left != nil && isFixed(&pg.Node{Node: &pg.Node_ColumnRef{ColumnRef: left}}) {
				fixed = append(fixed, right.GetColumnRef())
			}
		}
	}
	return !slices.ContainsFunc(items, func(item *pg.Node) bool {
		table := item.GetRangeVar()
		return table != nil && !w.hasKey(table, slices.DeleteFunc(slices.Clone(fixed), func(c *pg.ColumnRef) bool { return c == nil || !w.isOf(table, c) }), nil, nil)
	})
}
