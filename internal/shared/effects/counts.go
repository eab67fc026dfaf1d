package effects

import (
	"bytes"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A write within a CTE, a function or a trigger has no count of its own in the reply. Sometimes the statement's count is its count.
// Otherwise a replay finds the rows that the first run did, which stayed locked, and the question is whether it can find more.

// leaningOfUncounted is that of an UPDATE, a DELETE or a locking SELECT whose count nobody is given.
// If it goes by the primary key alone, it finds more only if a key is new.
func (w *walker) leaningOfUncounted(c choice) leaning {
	table := c.tables[0].GetRangeVar()
	l := w.leaning(true, slices.Concat(c.with.GetCtes(), c.joined, c.shown, []*pg.Node{c.where})...)
	l.add(w.leaning(false, c.values...))
	l.flags |= w.chanceIn(c.where)
	if len(c.joined) == 0 && !contains([]*pg.Node{c.where}, w.callsCode) && !contains([]*pg.Node{c.where}, w.acts) && w.usesOnlyKey(table, c.where) {
		l.add(w.leaningOnScan(table, NewKey, NewKey))
	} else {
		l.add(w.leaningOnScan(table, AnyChange, AnyChange))
	}
	return l
}

// locksByKey reports whether a SELECT waits for the lock of one row, which it names.
func (w *walker) locksByKey(n *pg.SelectStmt, c choice) bool {
	tries := func(l *pg.Node) bool { return l.GetLockingClause().WaitPolicy != pg.LockWaitPolicy_LockWaitBlock }
	return n != nil && passesRowsOn(n) && len(c.joined) == 0 && len(c.tables) == 1 && len(n.SortClause) == 0 && !slices.ContainsFunc(n.LockingClause, tries) &&
		locksWholeRows(n) && w.hasKey(c.tables[0].GetRangeVar(), w.givenColumns(c.tables, c.where), nil, nil)
}

// locksWholeRows is false for FOR KEY SHARE, under which others may change all but the key.
func locksWholeRows(n *pg.SelectStmt) bool {
	whole := []pg.LockClauseStrength{pg.LockClauseStrength_LCS_FORSHARE, pg.LockClauseStrength_LCS_FORNOKEYUPDATE, pg.LockClauseStrength_LCS_FORUPDATE}
	return !slices.ContainsFunc(n.LockingClause, func(l *pg.Node) bool { return !slices.Contains(whole, l.GetLockingClause().Strength) })
}

// findsOneAtMost reports whether a write's WHERE sets the whole key equal to values that are the same for every row.
func (w *walker) findsOneAtMost(c choice) bool {
	fixed := w.equatedColumns(c.where, func(value *pg.Node) bool { return isGiven(value) || w.standsAlone(value.GetSubLink()) })
	return w.hasKey(c.tables[0].GetRangeVar(), fixed, nil, nil)
}

// standsAlone reports whether a subquery gives one value and uses no column but of its own table, so that it runs once.
func (w *walker) standsAlone(n *pg.SubLink) bool {
	query := n.GetSubselect().GetSelectStmt()
	if n.GetSubLinkType() != pg.SubLinkType_EXPR_SUBLINK || len(query.FromClause) != 1 || query.WithClause != nil {
		return false
	}
	table := query.FromClause[0].GetRangeVar()
	return table != nil && !w.cteReads[table] && len(table.Alias.GetColnames()) == 0 && !contains([]*pg.Node{n.Subselect}, func(node any) bool {
		column, ok := node.(*pg.ColumnRef)
		return ok && !w.isOf(table, column)
	})
}

// leaningOfInner is that of an UPDATE or a DELETE within another statement.
func (w *walker) leaningOfInner(node any, c choice) leaning {
	uncounted := w.leaningOfUncounted(c)
	if node != w.counted.write {
		return uncounted
	}
	w.ifCountMisleads.add(uncounted)
	w.noteCut(c)
	c.told, c.passedOn, c.picks = w.counted.told(c), true, w.counted.queries
	return w.leaningOf(c)
}

// countedCTE is a write in a CTE for each of whose rows the statement returns or inserts one.
type countedCTE struct {
	write   any
	shown   []*pg.Node // the statement's columns, if it is a SELECT
	queries []*pg.Node // its other CTEs that only read, by which the write may choose
}

func (w *walker) findCountedCTE(tree *pg.Node) (found countedCTE) {
	query, with := tree.GetSelectStmt(), tree.GetSelectStmt().GetWithClause()
	if insert := tree.GetInsertStmt(); insert == nil {
		found.shown = query.GetTargetList()
	} else if query, with = insert.SelectStmt.GetSelectStmt(), insert.WithClause; insert.OnConflictClause != nil || query.GetWithClause() != nil {
		return found
	}
	if query == nil || !passesRowsOn(query) || query.WhereClause != nil || len(query.FromClause) != 1 ||
		contains(slices.Concat(query.TargetList, query.SortClause), w.mayChangeCount) {
		return found
	}
	for _, node := range with.GetCtes() {
		cte, from := node.GetCommonTableExpr(), query.FromClause[0].GetRangeVar()
		switch {
		case cte.Ctequery.GetSelectStmt() != nil:
			found.queries = append(found.queries, node)
		case !w.cteReads[from] || cte.Ctename != from.Relname || len(cte.Aliascolnames)+len(from.Alias.GetColnames()) > 0:
		case cte.Ctequery.GetUpdateStmt() != nil:
			found.write = cte.Ctequery.GetUpdateStmt()
		case cte.Ctequery.GetDeleteStmt() != nil:
			found.write = cte.Ctequery.GetDeleteStmt()
		}
	}
	return found
}

// told returns those of the columns that the write returns which reach the client.
func (o countedCTE) told(c choice) (told []*pg.ColumnRef) {
	last := func(column *pg.ColumnRef) *pg.Node { return column.Fields[len(column.Fields)-1] }
	for _, outer := range plainColumns(o.shown) {
		if len(outer.Fields) > 2 {
			continue
		}
		if last(outer).GetAStar() != nil {
			return c.told
		}
		for _, target := range c.shown {
			switch inner := target.GetResTarget().Val.GetColumnRef(); {
			case inner == nil || target.GetResTarget().Name != "":
			case last(inner).GetAStar() != nil, last(inner).GetString_().GetSval() == last(outer).GetString_().GetSval():
				told = append(told, &pg.ColumnRef{Fields: append(slices.Clip(inner.Fields[:len(inner.Fields)-1]), last(outer))})
			}
		}
	}
	return told
}

func plainColumns(targets []*pg.Node) (columns []*pg.ColumnRef) {
	for _, target := range targets {
		if column := target.GetResTarget().GetVal().GetColumnRef(); column != nil {
			columns = append(columns, column)
		}
	}
	return columns
}

// passesRowsOn reports whether a SELECT has no clause but WHERE that could drop or merge rows.
func passesRowsOn(n *pg.SelectStmt) bool {
	return n.Op == pg.SetOperation_SETOP_NONE && !limits(n) && n.HavingClause == nil && n.IntoClause == nil &&
		len(n.DistinctClause)+len(n.GroupClause)+len(n.WindowClause)+len(n.ValuesLists) == 0
}

// scalarFunctions are common ones of PostgreSQL's that are neither aggregates nor return sets.
var scalarFunctions = setOf(`abs btrim ceil clock_timestamp concat concat_ws current_setting date_trunc extract floor format gen_random_uuid
	json_build_array json_build_object jsonb_build_array jsonb_build_object jsonb_set length lower md5 nextval now pg_current_xact_id replace round row_to_json
	statement_timestamp substr substring timezone to_char to_json to_jsonb to_timestamp transaction_timestamp txid_current upper uuidv4 uuidv7`)

func (w *walker) mayChangeCount(node any) bool {
	call, ok := node.(*pg.FuncCall)
	if !ok {
		return false
	}
	_, name := w.qualified(call.Funcname)
	return !scalarFunctions[name] || len(w.find(name).functions) > 0
}

// mayReturnSet looks at a node apart from its children. A function can also be called as a field, as in (tags).unnest, or by an operator.
func (w *walker) mayReturnSet(node any) bool {
	var names []*pg.Node
	switch n := node.(type) {
	case *pg.FuncCall:
		names = n.Funcname[len(n.Funcname)-1:]
	case *pg.ColumnRef:
		names = n.Fields[1:]
	case *pg.A_Indirection:
		names = n.Indirection
	case *pg.A_Expr:
		_, operator := w.qualified(n.Name)
		return w.anyActs(w.catalog.operators[operator])
	}
	return slices.ContainsFunc(names, func(part *pg.Node) bool {
		name := w.src.resolve(part.GetString_().GetSval())
		return name != "" && (setFunctions[name] || inputFlags(name, false) != 0 && name != "pg_get_serial_sequence" ||
			slices.ContainsFunc(w.find(name).functions, func(f object) bool { return w.catalog.unit(f.Node).ReturnsSet || !w.catalog.TellsVetoes }))
	})
}

// KeepsCount reports whether some expressions surely give one value for each row of their query. Those of a subquery have their own rows.
func (s Scope) KeepsCount(expressions []*pg.Node) bool {
	w, keeps := walker{analysis: newAnalysis(s.catalog), src: &source{}}, true
	var visit func(node any)
	visit = func(node any) {
		if keeps = keeps && !w.mayReturnSet(node); keeps && !is[*pg.SelectStmt](node) {
			eachChild(node, visit)
		}
	}
	for _, e := range expressions {
		visit(e)
	}
	return keeps
}

// guardOf returns the WHERE of an INSERT ... SELECT that has no FROM. It lets all of the rows in or none, and the count tells which.
func (w *walker) guardOf(n *pg.InsertStmt) *pg.Node {
	query := n.GetSelectStmt().GetSelectStmt()
	if query == nil || len(query.FromClause) > 0 || !passesRowsOn(query) || len(query.SortClause) > 0 || n.OnConflictClause.GetWhereClause() != nil ||
		contains(query.TargetList, w.mayAggregate) || contains([]*pg.Node{query.WhereClause}, w.acts) {
		return nil
	}
	return query.WhereClause
}

// aggregates are PostgreSQL's own. A user's runs code.
var aggregates = setOf(`any_value array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop covar_samp cume_dist dense_rank every
	json_agg json_agg_strict json_object_agg json_object_agg_strict json_object_agg_unique json_object_agg_unique_strict jsonb_agg jsonb_agg_strict
	jsonb_object_agg jsonb_object_agg_strict jsonb_object_agg_unique jsonb_object_agg_unique_strict max min mode percent_rank percentile_cont percentile_disc
	range_agg range_intersect_agg rank regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy
	stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance xmlagg`)

func (w *walker) mayAggregate(node any) bool {
	call, ok := node.(*pg.FuncCall)
	if !ok {
		return is[*pg.JsonAggConstructor](node)
	}
	_, name := w.qualified(call.Funcname)
	return aggregates[name] || len(w.find(name).functions) > 0
}

// acts reports whether a node locks or changes something, by PostgreSQL's own means.
func (w *walker) acts(node any) bool {
	call, ok := node.(*pg.FuncCall)
	if !ok {
		return is[*pg.LockingClause](node)
	}
	_, name := w.qualified(call.Funcname)
	return builtinFlags[name]&Writes != 0 || argumentsMatter[name] != 0 && argumentsMatter[name] != getsSetting
}

// limitIsSure reports whether the same rows of a table give the same result, though a SELECT takes only some of them.
func (w *walker) limitIsSure(n *pg.SelectStmt) bool {
	if len(n.FromClause) != 1 || len(n.DistinctClause)+len(n.GroupClause) > 0 || contains(slices.Concat(n.TargetList, n.SortClause), is[*pg.FuncCall]) ||
		n.LimitCount != nil && !isGiven(n.LimitCount) || n.LimitOffset != nil && !isGiven(n.LimitOffset) {
		return false
	}
	settled := w.givenColumns(n.FromClause, n.WhereClause)
	for _, sort := range n.SortClause {
		column := sort.GetSortBy().Node.GetColumnRef()
		if column == nil || len(column.Fields) == 1 && slices.ContainsFunc(n.TargetList, mayRename) {
			return false
		}
		settled = append(settled, column)
	}
	return w.hasKey(n.FromClause[0].GetRangeVar(), settled, nil, nil)
}

// sortsAll reports whether a SELECT has one column and is sorted by that, so that rows which tie are equal.
func sortsAll(n *pg.SelectStmt) bool {
	if len(n.GetTargetList()) != 1 || len(n.SortClause) != 1 || len(n.DistinctClause) > 0 && n.DistinctClause[0].Node != nil {
		return false
	}
	target, by := n.TargetList[0].GetResTarget(), n.SortClause[0].GetSortBy().Node.GetColumnRef().GetFields()
	name := target.Name
	if fields := target.Val.GetColumnRef().GetFields(); name == "" && len(fields) > 0 {
		name = fields[len(fields)-1].GetString_().GetSval()
	}
	return name != "" && len(by) == 1 && by[0].GetString_().GetSval() == name
}

// mayRename reports whether a result column could take the name of another of the table's, which ORDER BY would then mean.
func mayRename(target *pg.Node) bool {
	n := target.GetResTarget()
	return n.Name != "" || n.Val.GetColumnRef() == nil && n.Val.GetAConst() == nil
}

var systemColumns = setOf("ctid xmin xmax cmin cmax tableoid")

// usesOnlyKey reports whether a condition uses no more of a table's row than its primary key.
func (w *walker) usesOnlyKey(table *pg.RangeVar, where *pg.Node) bool {
	return w.everyRelation(table, func(u *unit) bool {
		return !contains([]*pg.Node{where}, func(node any) bool {
			column, _ := node.(*pg.ColumnRef)
			_, name := w.qualified(column.GetFields())
			return column != nil && w.mayBeOf(table, u, column) && !slices.Contains(u.Key, name)
		})
	})
}

// mayBeOf reports whether a name may mean a table's row or a part of it, rather than a variable or another table's column.
func (w *walker) mayBeOf(table *pg.RangeVar, u *unit, column *pg.ColumnRef) bool {
	return slices.ContainsFunc(column.Fields, func(field *pg.Node) bool {
		name := w.src.resolve(field.GetString_().GetSval())
		exact, ok := w.exact(name)
		return !ok || exact != name || name == w.src.resolve(CalledBy(table)) || len(column.Fields) == 1 && (systemColumns[name] || len(u.Columns) == 0 || u.hasColumn(name))
	})
}

// isOf reports whether a name surely means a column of the table. One that a joined table had too would be an error.
func (w *walker) isOf(table *pg.RangeVar, column *pg.ColumnRef) bool {
	if len(column.Fields) == 2 {
		return column.Fields[0].GetString_().GetSval() == CalledBy(table)
	}
	_, name := w.qualified(column.Fields)
	return len(column.Fields) == 1 && w.everyRelation(table, func(u *unit) bool { return u.hasColumn(name) })
}

// CalledBy returns the name that qualifies a table's columns.
func CalledBy(table *pg.RangeVar) string {
	if table.Alias != nil {
		return table.Alias.Aliasname
	}
	return table.Relname
}

func (u *unit) hasColumn(name string) bool {
	wanted := shortHash(name)
	for entry := range slices.Chunk(u.Columns, 2*shortHashSize) {
		if bytes.HasPrefix(entry, wanted) {
			return true
		}
	}
	return false
}

// everyRelation reports whether all that a name may mean are known, and pass a test.
func (w *walker) everyRelation(table *pg.RangeVar, passes func(*unit) bool) bool {
	found, complete := w.relations(w.src.resolve(table.Schemaname), w.src.resolve(table.Relname))
	return complete && len(found) > 0 && !slices.ContainsFunc(found, func(r *relation) bool { return !passes(w.catalog.unit(r.Actions[actRead])) })
}
