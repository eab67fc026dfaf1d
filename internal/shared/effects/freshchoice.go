package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A column of times, ids or UUIDs may hold what a replay makes anew. This file lists the places where such a column cannot choose rows.
// Anywhere else it does, and so does whatever may stand for it without its name.

// fate is what becomes of an expression's value.
type fate uint8

const (
	tested  fate = iota // it may choose rows in any way
	equated             // it is only held equal to another, which gives the same for a new id as for the first
	passed              // to an outer query, under its own name
	kept                // in a column or a reply, and no more
)

// freshChoice is the search of one statement.
type freshChoice struct {
	*walker
	isTime, isUUID, isGenerated func(any) bool

	rows  map[string]bool                  // the names of the items in its FROM lists, and whether each is a table
	wrote map[string]bool                  // the CTEs that may give rows which it has written, and whether those may be new
	reads struct{ written, inserted bool } // the present write or CTE does read such a CTE

	ranks bool // it may choose rows by more than the identity of an id
	byOwn bool // or by a value that it has only just made
}

func (c *freshChoice) search(tree *pg.Node) {
	c.rows, c.wrote = map[string]bool{}, map[string]bool{}
	contains([]*pg.Node{tree}, func(node any) bool {
		if table, is := node.(*pg.RangeVar); is {
			c.rows[CalledBy(table)] = !c.cteReads[table]
		} else if query, is := node.(*pg.RangeSubselect); is {
			c.rows[query.Alias.GetAliasname()] = false
		}
		return false
	})
	c.visit(tree, kept)
}

func (c *freshChoice) each(use fate, nodes ...*pg.Node) {
	for _, n := range nodes {
		c.visit(n, use)
	}
}

func (c *freshChoice) visit(node any, use fate) {
	switch n := node.(type) {
	case *pg.Node, *pg.List:
		eachChild(node, func(child any) { c.visit(child, use) })
	case *pg.ColumnRef:
		c.column(n, use)
	case *pg.ResTarget:
		if fields := n.Val.GetColumnRef().GetFields(); use == passed && n.Name != "" && (fields == nil || fields[len(fields)-1].GetString_().GetSval() != n.Name) {
			use = tested
		}
		c.visit(n.Val, use)
	case *pg.NullTest:
		if n.Arg.GetColumnRef() == nil {
			c.visit(n.Arg, tested)
		}
	case *pg.A_Expr:
		c.operation(n, use)
	case *pg.SubLink:
		c.subquery(n, use)
	case *pg.SortBy:
		if !c.isGenerated(n.Node.GetColumnRef()) || c.isUUID(n.Node.GetColumnRef()) || c.isTime(n.Node.GetColumnRef()) { // new ids keep their order
			c.visit(n.Node, tested)
		}
	case *pg.WindowDef:
		c.each(equated, slices.Concat(n.PartitionClause, n.OrderClause)...)
	case *pg.RangeVar:
		c.found(n.Alias.GetColnames() != nil)
	case *pg.RangeSubselect:
		c.visit(n.Subquery, passedAs(n.Alias.GetColnames()))
	case *pg.JoinExpr:
		c.found(n.IsNatural || n.Alias.GetColnames() != nil)
		for _, name := range n.UsingClause {
			c.column(&pg.ColumnRef{Fields: []*pg.Node{name}}, equated)
		}
		c.each(tested, n.Larg, n.Rarg, n.Quals)
	case *pg.CommonTableExpr:
		c.cte(n)
	case *pg.SelectStmt:
		c.selection(n, use)
	case *pg.InsertStmt:
		values := kept
		if query := n.SelectStmt.GetSelectStmt(); n.OnConflictClause != nil && (query.GetFromClause() != nil || query.GetLarg() != nil) {
			values = tested
		}
		c.write(n.WithClause, []*pg.Node{n.SelectStmt}, values, []*pg.Node{n.OnConflictClause.GetWhereClause()}, n.OnConflictClause.GetTargetList())
		c.each(use, n.ReturningList...)
	case *pg.UpdateStmt:
		c.write(n.WithClause, n.FromClause, tested, []*pg.Node{n.WhereClause}, n.TargetList)
		c.each(use, n.ReturningList...)
	case *pg.DeleteStmt:
		c.write(n.WithClause, n.UsingClause, tested, []*pg.Node{n.WhereClause}, nil)
		c.each(use, n.ReturningList...)
	case *pg.MergeStmt:
		c.write(n.WithClause, []*pg.Node{n.SourceRelation}, tested, append([]*pg.Node{n.JoinCondition}, n.MergeWhenClauses...), nil)
		c.each(use, n.ReturningList...)
	case *pg.MergeWhenClause:
		c.visit(n.Condition, tested)
		c.each(kept, slices.Concat(n.TargetList, n.Values)...)
	default:
		if _, name := c.qualified(asCall(node).GetFuncname()); use != kept || name == "overlaps" || c.callsCode(node) {
			use = tested
		}
		eachChild(node, func(child any) { c.visit(child, use) })
	}
}

func passedAs(names []*pg.Node) fate {
	if names != nil {
		return tested
	}
	return passed
}

func (c *freshChoice) found(ranks bool) {
	c.ranks, c.byOwn = c.ranks || ranks, c.byOwn || ranks && c.reads.written
}

func (c *freshChoice) column(n *pg.ColumnRef, use fate) {
	last := n.Fields[len(n.Fields)-1]
	_, isRow := c.rows[last.GetString_().GetSval()]
	switch ofTable := len(n.Fields) > 1 && c.rows[n.Fields[len(n.Fields)-2].GetString_().GetSval()]; {
	case use == kept:
	case isRow && len(n.Fields) == 1:
		c.found(true)
	case use == passed:
	case last.GetAStar() != nil, c.isTime(n), use == tested && c.isGenerated(n):
		c.ranks, c.byOwn = true, c.byOwn || c.reads.written && !ofTable
	case c.isGenerated(n) && !c.isUUID(n): // an older row of another table may have the new id
		c.byOwn = c.byOwn || c.reads.inserted && !ofTable
	}
}

func (c *freshChoice) operation(n *pg.A_Expr, use fate) {
	_, operator := c.qualified(n.Name)
	givenOnly := func(side *pg.Node) bool {
		items := slices.Concat(side.GetList().GetItems(), side.GetAArrayExpr().GetElements())
		return isGiven(side) || items != nil && !slices.ContainsFunc(items, func(item *pg.Node) bool { return !isGiven(item) })
	}
	switch {
	case arithmetic[operator] && use == kept:
		c.each(kept, n.Lexpr, n.Rexpr)
	case operator != "=" && operator != "<>":
		c.each(tested, n.Lexpr, n.Rexpr)
	case n.Lexpr.GetColumnRef() != nil && givenOnly(n.Rexpr), n.Rexpr.GetColumnRef() != nil && givenOnly(n.Lexpr):
	default:
		c.each(equated, n.Lexpr, n.Rexpr)
	}
}

func (c *freshChoice) subquery(n *pg.SubLink, use fate) {
	switch _, operator := c.qualified(n.OperName); {
	case n.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK:
		use = kept
	case n.Testexpr != nil && (operator == "" || operator == "=" || operator == "<>"):
		use = equated
	case n.Testexpr != nil, use == passed:
		use = tested
	}
	c.each(use, n.Testexpr, n.Subselect)
}

func (c *freshChoice) selection(n *pg.SelectStmt, use fate) {
	c.each(tested, n.WithClause.GetCtes()...)
	byPlaceOrAlias := func(key *pg.Node) bool {
		fields := key.GetSortBy().GetNode().GetColumnRef().GetFields()
		return fields == nil || slices.ContainsFunc(n.TargetList, func(t *pg.Node) bool { return t.GetResTarget().Name == fields[0].GetString_().GetSval() })
	}
	if limits(n) {
		if c.each(equated, slices.Concat(n.SortClause, n.DistinctClause)...); slices.ContainsFunc(n.SortClause, byPlaceOrAlias) {
			use = tested
		}
	}
	if n.Larg != nil {
		if use == passed || n.Op != pg.SetOperation_SETOP_UNION || limits(n) { // their columns go by their places
			use = tested
		}
		c.selection(n.Larg, use)
		c.selection(n.Rarg, use)
	}
	c.each(use, slices.Concat(n.TargetList, n.ValuesLists)...)
	c.each(equated, slices.Concat(n.GroupClause, n.WindowClause)...)
	c.each(tested, slices.Concat(n.FromClause, []*pg.Node{n.WhereClause, n.HavingClause, n.LimitCount, n.LimitOffset})...)
}

// write takes the parts of one: where its rows come from, what chooses among them, and what it assigns.
func (c *freshChoice) write(with *pg.WithClause, from []*pg.Node, use fate, conditions, assigned []*pg.Node) {
	c.each(tested, with.GetCtes()...)
	outer := c.reads
	c.noteReads(slices.Concat(from, conditions))
	c.each(use, from...)
	c.each(tested, conditions...)
	c.reads = outer
	c.each(kept, assigned...)
}

func (c *freshChoice) cte(n *pg.CommonTableExpr) {
	outer, query := c.reads, n.Ctequery
	c.noteReads([]*pg.Node{query})
	own := c.reads
	if query.GetSelectStmt() == nil {
		own.written, own.inserted = true, own.inserted || query.GetInsertStmt() != nil || query.GetMergeStmt() != nil
		c.reads = outer
	}
	c.visit(query, passedAs(n.Aliascolnames))
	if own.written {
		c.wrote[n.Ctename] = own.inserted
	}
	c.reads = outer
}

func (c *freshChoice) noteReads(parts []*pg.Node) {
	contains(parts, func(node any) bool {
		if name, is := node.(*pg.RangeVar); is && c.cteReads[name] {
			inserted, written := c.wrote[name.Relname]
			c.reads.written, c.reads.inserted = c.reads.written || written, c.reads.inserted || inserted
		}
		return false
	})
}
