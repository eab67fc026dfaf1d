package effects

import (
	"iter"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// This file tells when it does not matter how a write chose its rows, since its text or its reply has their keys.

// choice is a statement that changes or locks rows of some tables, and says how many.
type choice struct {
	tables []*pg.Node
	with   *pg.WithClause
	where  *pg.Node
	joined []*pg.Node // FROM or USING
	picks  []*pg.Node // what else decides which rows
	values []*pg.Node
	shown  []*pg.Node
	action action // unless it only locks

	told     []*pg.ColumnRef // those of its columns that the client is given as they are
	passedOn bool            // what it returns goes to an outer statement
}

func choiceOfWrite(a action, table *pg.RangeVar, with *pg.WithClause, where *pg.Node, joined, values, shown []*pg.Node) choice {
	tables := []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: table}}}
	return choice{tables: tables, with: with, where: where, joined: joined, values: values, shown: shown, action: a, told: plainColumns(shown)}
}

func choiceOfUpdate(n *pg.UpdateStmt) choice {
	return choiceOfWrite(actUpdate, n.Relation, n.WithClause, n.WhereClause, n.FromClause, n.TargetList, n.ReturningList)
}

func choiceOfDelete(n *pg.DeleteStmt) choice {
	return choiceOfWrite(actDelete, n.Relation, n.WithClause, n.WhereClause, n.UsingClause, nil, n.ReturningList)
}

func choiceOf(tree *pg.Node) (c choice, ok bool) {
	if n := tree.GetUpdateStmt(); n != nil {
		return choiceOfUpdate(n), true
	}
	if n := tree.GetDeleteStmt(); n != nil {
		return choiceOfDelete(n), true
	}
	n := tree.GetSelectStmt()
	if len(n.GetLockingClause()) == 0 || n.IntoClause != nil {
		return c, false
	}
	c = choice{with: n.WithClause, where: n.WhereClause, shown: n.TargetList, told: plainColumns(n.TargetList)}
	if limits(n) || slices.ContainsFunc(n.LockingClause, func(l *pg.Node) bool { return skipsLocked(l.GetLockingClause()) }) {
		c.picks = []*pg.Node{tree}
	}
	for from := slices.Clone(n.FromClause); len(from) > 0; from = from[1:] {
		if join := from[0].GetJoinExpr(); join != nil {
			from = append(from, join.Larg, join.Rarg)
		} else {
			c.tables = append(c.tables, from[0])
		}
	}
	if len(c.tables) != 1 || c.tables[0].GetRangeVar() == nil {
		c.joined = n.FromClause
	}
	return c, true
}

func limits(n *pg.SelectStmt) bool {
	return n.LimitCount != nil || n.LimitOffset != nil || len(n.DistinctClause) > 0 && n.DistinctClause[0].Node != nil
}

func skipsLocked(n *pg.LockingClause) bool { return n.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip }

func (w *walker) leaningOf(c choice) leaning {
	chooser := slices.Concat(c.with.GetCtes(), c.joined, c.picks, []*pg.Node{c.where})
	choosing, byCode := w.leaning(true, chooser...), contains([]*pg.Node{c.where}, w.callsCode)
	rest := w.leaning(false, slices.Concat(c.values, c.shown)...)
	choosing.flags |= w.chanceIn(c.where)
	stores := contains(chooser, w.mayStore)
	if !w.namesRows(c) {
		w.top.Fresh |= ChoosesUnseen
		if w.onlyCounted = &c; contains(chooser, is[*pg.ParamRef]) {
			w.top.Fresh |= ChoosesByParameters
		}
	}
	if !stores && choosing.flags == 0 && !byCode {
		w.top.Fresh |= ChoosesSteadily
	}
	if !stores && (choosing.flags == 0 && !byCode || w.namesRows(c) && !w.usesMore(c)) {
		return rest
	}
	rest.add(leaning{choosing.flags | leans, choosing.reads})
	for _, table := range c.tables {
		if table.GetRangeVar() != nil && (byCode || stores || contains(chooser, w.acts)) { // that runs for the rows which are passed over too
			rest.add(w.leaningOn(table.GetRangeVar(), AnyChange))
		}
	}
	return rest
}

// usesMore reports whether what chooses the rows may do more than that.
func (w *walker) usesMore(c choice) bool {
	ofAnother := func(node any) bool {
		column, ok := node.(*pg.ColumnRef)
		return ok && !w.isOf(c.tables[0].GetRangeVar(), column) || is[*pg.SubLink](node) // in which any name may be a CTE's
	}
	return contains(c.with.GetCtes(), func(node any) bool {
		switch node.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
			return true
		}
		return false
	}) || (len(c.joined) > 0 || c.with != nil) && (contains(c.values, ofAnother) || contains(c.shown, w.mayStore) || c.passedOn && contains(c.shown, ofAnother))
}

// namesRows reports whether the text or the reply has the key of each row.
func (w *walker) namesRows(c choice) bool {
	var assigned []string
	for _, target := range c.values {
		assigned = append(assigned, w.src.resolve(target.GetResTarget().GetName()))
	}
	given := w.givenColumns(c.tables, c.where)
	return !slices.ContainsFunc(c.tables, func(table *pg.Node) bool {
		return !w.hasKey(table.GetRangeVar(), given, c.told, assigned)
	})
}

// givenColumns returns those that a condition sets equal to a constant, a parameter, or a variable of the code that it is in.
func (w *walker) givenColumns(from []*pg.Node, where *pg.Node) []*pg.ColumnRef {
	isVariable := func(name *pg.ColumnRef) bool {
		return w.top == nil && name != nil && len(from) == 1 && from[0].GetRangeVar() != nil &&
			w.everyRelation(from[0].GetRangeVar(), func(u *unit) bool { return !w.mayBeOf(from[0].GetRangeVar(), u, name) })
	}
	return w.equatedColumns(where, func(value *pg.Node) bool { return isGiven(value) || isVariable(value.GetColumnRef()) })
}

// equatedColumns returns those that a condition sets equal to some kind of value.
func (w *walker) equatedColumns(where *pg.Node, accepts func(value *pg.Node) bool) (given []*pg.ColumnRef) {
	for column, value := range w.equations(where) {
		if accepts(value) {
			given = append(given, column)
		}
	}
	return given
}

// equations yields the two sides of each that a condition needs to hold. The left one is nil unless it is a column.
func (w *walker) equations(where *pg.Node) iter.Seq2[*pg.ColumnRef, *pg.Node] {
	return func(yield func(*pg.ColumnRef, *pg.Node) bool) {
		for terms := []*pg.Node{where}; len(terms) > 0; terms = terms[1:] {
			if and := terms[0].GetBoolExpr(); and.GetBoolop() == pg.BoolExprType_AND_EXPR {
				terms = append(terms, and.Args...)
			} else if e := terms[0].GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP {
				if _, operator := w.qualified(e.Name); operator == "=" && !yield(e.Lexpr.GetColumnRef(), e.Rexpr) {
					return
				}
			}
		}
	}
}

func isGiven(node *pg.Node) bool {
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().Arg
	}
	return node.GetAConst() != nil || node.GetParamRef() != nil
}

// hasKey reports whether the columns that are given or shown tell a table's rows apart. Rows that
// agree in all are as good as one another. What an UPDATE assigns is shown with its new value, which tells nothing.
func (w *walker) hasKey(table *pg.RangeVar, given, shown []*pg.ColumnRef, assigned []string) bool {
	if table == nil || w.cteReads[table] || len(table.Alias.GetColnames()) > 0 {
		return false
	}
	givenNames, _ := w.columnsOf(table, given)
	shownNames, all := w.columnsOf(table, shown)
	if all && len(assigned) == 0 {
		return true
	}
	return w.everyRelation(table, func(u *unit) bool {
		return len(u.Key) > 0 && !slices.ContainsFunc(u.Key, func(column string) bool {
			return !slices.Contains(givenNames, column) &&
				(!all && !slices.Contains(shownNames, column) || slices.Contains(assigned, column) || len(assigned) > 0 && w.mayRewrite(u, column))
		})
	})
}

// columnsOf names those of the columns that may be the table's, and tells whether one is its star.
func (w *walker) columnsOf(table *pg.RangeVar, columns []*pg.ColumnRef) (names []string, all bool) {
	called := CalledBy(table)
	for _, column := range columns {
		switch fields := column.GetFields(); {
		case len(fields) == 0, len(fields) > 1 && fields[len(fields)-2].GetString_().GetSval() != called:
		case fields[len(fields)-1].GetAStar() != nil:
			all = true
		default:
			_, name := w.qualified(fields)
			names = append(names, name)
		}
	}
	return names, all
}
