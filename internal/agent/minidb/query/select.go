package query

import (
	"cmp"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// output is one item of a select list or of RETURNING.
type output struct {
	*expr
	node *pg.Node // nil if it comes from a *
}

type sortKey struct {
	position               int
	descending, nullsFirst bool
}

// selection is a compiled SELECT.
type selection struct {
	scope         *scope
	where         *expr
	produce       func(f *frame, match func() bool) bool
	outputs       []output // the visible ones, then those needed only for sorting
	visible       int
	distinct      bool
	order         []sortKey
	late          []int // the volatile outputs that wait for the sort, as in PostgreSQL
	offset, limit *expr
	locking       *pg.LockingClause
}

// selection compiles a SELECT, VALUES or UNION. Outputs whose type is unknown take it from hints.
func (c *compiler) selection(n *pg.SelectStmt, outer *scope, hints []value.Type) *query {
	sqlerr.RefuseIf(n.IntoClause != nil, "SELECT INTO")
	sqlerr.RefuseIf(n.WindowClause != nil, "window functions")
	sqlerr.RefuseIf(n.DistinctClause != nil && n.DistinctClause[0].GetNode() != nil, "DISTINCT ON")
	sqlerr.RefuseIf(n.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES, "WITH TIES")
	sc := c.newScope(n.WithClause, outer)
	s := &selection{scope: sc, distinct: n.DistinctClause != nil}
	switch {
	case n.ValuesLists != nil:
		sc.add(c.values(n.ValuesLists, sc), nil)
		s.outputs = sc.expand("")
	case n.Larg != nil:
		sc.add(c.union(n, sc), nil)
		s.outputs, s.distinct = sc.expand(""), !n.All
	default:
		c.from(n.FromClause, sc)
		sc.grouping.expect(n.GroupClause, n.TargetList, sc)
		s.outputs = c.outputs(n.TargetList, sc, hints)
	}
	s.visible = len(s.outputs)
	s.where = c.condition("WHERE", n.WhereClause, sc)
	for _, item := range n.SortClause {
		by := item.GetSortBy()
		sqlerr.RefuseIf(by.UseOp != nil, "ORDER BY USING")
		descending := by.SortbyDir == pg.SortByDir_SORTBY_DESC
		nullsFirst := by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || descending && by.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST
		s.order = append(s.order, sortKey{c.sortPosition(by.Node, s), descending, nullsFirst})
	}
	for i, o := range s.outputs {
		if o.varies == always && s.order != nil && !s.distinct && !slices.ContainsFunc(s.order, func(key sortKey) bool { return key.position == i }) {
			s.late = append(s.late, i)
		}
	}
	s.produce = c.group(n, s, sc.joined(s.where))
	s.offset, s.limit = c.count("OFFSET", n.LimitOffset, sc), c.count("LIMIT", n.LimitCount, sc)
	if n.LockingClause != nil {
		sqlerr.RefuseIf(len(sc.sources) != 1 || sc.sources[0].table == nil || s.distinct || sc.grouping.active, "FOR UPDATE or FOR SHARE on anything but the rows of one table")
		sqlerr.RefuseIf(len(n.LockingClause) > 1, "several locking clauses")
		s.locking = n.LockingClause[0].GetLockingClause()
		c.plan.uses = append(c.plan.uses, use{sc.sources[0].table, true})
		c.plan.writes = cmp.Or(c.plan.writes, "SELECT FOR UPDATE")
	}
	return &query{columns: columnsOf(s.outputs[:s.visible]), correlated: sc.correlated, run: s.run}
}

func columnsOf(outputs []output) []Column {
	columns := make([]Column, len(outputs))
	for i, o := range outputs {
		columns[i] = o.Column
	}
	return columns
}

func project(f *frame, outputs []output) []value.Value {
	row := make([]value.Value, len(outputs))
	for i, o := range outputs {
		row[i] = o.eval(f)
	}
	return row
}

// expand lists the columns of a source, or of all sources if the name is empty.
func (sc *scope) expand(table string) (outputs []output) {
	sc.requireSource(table)
	for i, s := range sc.sources {
		for j := 0; j < len(s.columns) && (table == "" || s.name == table); j++ {
			outputs = append(outputs, output{expr: sc.column(place{i, j})})
		}
	}
	return outputs
}

func (c *compiler) outputs(targets []*pg.Node, sc *scope, hints []value.Type) (outputs []output) {
	fromItems, sets := len(sc.sources), 0
	for _, n := range targets {
		target := n.GetResTarget()
		if ref := target.Val.GetColumnRef(); ref != nil && ref.Fields[len(ref.Fields)-1].GetAStar() != nil {
			if table, _ := splitReference(ref); fromItems == 0 && table == "" {
				sqlerr.Raise("42601", "SELECT * with no tables specified is not valid")
			} else {
				sqlerr.RefuseIf(sets > 0, "* after a function that returns a set")
				outputs = append(outputs, sc.expand(table)...)
			}
			continue
		}
		var e *expr
		if call := target.Val.GetFuncCall(); returnsSet(call) && sets == 0 && sc.clause == "" {
			sets++ // one such function is the same as a lateral join
			sc.add(c.functionSource(call, sc), nil)
			e = sc.column(place{fromItems, 0})
		} else {
			e = c.expression(target.Val, sc)
		}
		if e.Type == value.Unknown && len(outputs) < len(hints) {
			e = c.coerce(e, hints[len(outputs)], value.Implicit)
		}
		e = c.resolved(e)
		outputs = append(outputs, output{e.named(cmp.Or(target.Name, e.Name, "?column?")), target.Val})
	}
	return outputs
}

func (c *compiler) values(lists []*pg.Node, sc *scope) *source {
	sc.clause = "VALUES"
	defer func() { sc.clause = "" }()
	byColumn := make([][]*expr, len(lists[0].GetList().Items))
	for _, list := range lists {
		requireSameLength(list, lists[0])
		for i, e := range c.expressions(list.GetList().Items, sc) {
			byColumn[i] = append(byColumn[i], e)
		}
	}
	s := &source{scan: func(f *frame, visit visitor) bool {
		for i := range lists {
			row := make([]value.Value, len(byColumn))
			for j, column := range byColumn {
				row[j] = column[i].eval(f)
			}
			if !visit(store.Tuple{Values: row}) {
				return false
			}
		}
		return true
	}}
	for i, column := range byColumn {
		name := "column" + value.Int4.Format(nil, value.Int(int64(i+1)))
		s.columns = append(s.columns, Column{Name: name, Type: c.unify("VALUES", column), Modifier: value.NoModifier})
	}
	return s
}

func requireSameLength(a, b *pg.Node) {
	if len(a.GetList().Items) != len(b.GetList().Items) {
		sqlerr.Raise("42601", "VALUES lists must all be the same length")
	}
}

func typesOf(columns []Column) (types []value.Type) {
	for _, column := range columns {
		types = append(types, column.Type)
	}
	return types
}

// field reads a column of the first row of a frame.
func field(t value.Type, i int) *expr {
	e := derived(t, func(f *frame) value.Value { return f.rows[0].Values[i] })
	e.varies = withSource(0)
	return e
}

func (c *compiler) union(n *pg.SelectStmt, sc *scope) *source {
	sqlerr.RefuseIf(n.Op != pg.SetOperation_SETOP_UNION, "INTERSECT and EXCEPT")
	left := c.selection(n.Larg, sc, nil)
	right := c.selection(n.Rarg, sc, typesOf(left.columns))
	if len(left.columns) != len(right.columns) {
		sqlerr.Raise("42601", "each UNION query must have the same number of columns")
	}
	s := &source{}
	var converters [2][]*expr
	for i, column := range left.columns {
		pair := []*expr{field(column.Type, i), field(right.columns[i].Type, i)}
		s.columns = append(s.columns, Column{Name: column.Name, Type: c.unify("UNION", pair), Modifier: value.NoModifier})
		converters[0], converters[1] = append(converters[0], pair[0]), append(converters[1], pair[1])
	}
	s.scan = func(f *frame, visit visitor) bool {
		more, raw := true, f.nested(1)
		for side, q := range []*query{left, right} {
			if more {
				q.run(f, func(row []value.Value) bool {
					raw.rows[0].Values = row
					more = visit(store.Tuple{Values: evalAll(raw, converters[side])})
					return more
				})
			}
		}
		return more
	}
	return s
}

// outputPosition finds the output that an item of ORDER BY or GROUP BY gives by its name or number.
func outputPosition(clause string, n *pg.Node, outputs []output) int {
	if number := n.GetAConst(); number != nil {
		if number.GetIval() == nil {
			sqlerr.Raise("42601", "non-integer constant in %s", clause)
		}
		i := int(number.GetIval().Ival)
		if i < 1 || i > len(outputs) {
			sqlerr.Raise("42P10", "%s position %d is not in select list", clause, i)
		}
		return i - 1
	}
	fields := names(n.GetColumnRef().GetFields())
	return slices.IndexFunc(outputs, func(o output) bool { return len(fields) == 1 && o.Name == fields[0] })
}

func (c *compiler) sortPosition(n *pg.Node, s *selection) int {
	if i := outputPosition("ORDER BY", n, s.outputs[:s.visible]); i >= 0 {
		return i
	}
	if i := slices.IndexFunc(s.outputs, func(o output) bool { return sameExpression(o.node, n) }); i >= 0 {
		return i
	}
	e := c.resolved(c.expression(n, s.scope))
	if !s.distinct {
		s.outputs = append(s.outputs, output{e, n})
		return len(s.outputs) - 1
	}
	i := slices.IndexFunc(s.outputs, func(o output) bool {
		return o.place != nil && e.place != nil && *o.place == *e.place
	})
	if i < 0 {
		sqlerr.Raise("42P10", "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
	}
	return i
}

func (c *compiler) count(clause string, n *pg.Node, sc *scope) *expr {
	if n == nil {
		return nil
	}
	sc.hidden = true
	defer func() { sc.hidden = false }()
	return c.require(value.Int8, c.within(clause, n, sc), clause)
}

func evalCount(f *frame, e *expr, absent int64, code, clause string) int64 {
	if e == nil {
		return absent
	}
	v := e.eval(f)
	if v.N < 0 {
		sqlerr.Raise(code, "%s must not be negative", clause)
	} else if !v.Valid {
		return absent
	}
	return v.N
}

// rowKey is equal for rows that DISTINCT and GROUP BY take as the same.
func rowKey(row []value.Value, outputs []output) string {
	var key []byte
	for i, v := range row {
		key = outputs[i].Type.Canonical(v).Pack(key)
	}
	return string(key)
}

// candidate is a row of the result, with the table's row that it came from if that is to be locked.
type candidate struct {
	values []value.Value
	origin store.Tuple
	frame  *frame // as it was, if there are late outputs
}

func (s *selection) run(outer *frame, emit func([]value.Value) bool) {
	f := outer.nested(len(s.scope.sources))
	skip, left := evalCount(f, s.offset, 0, "2201X", "OFFSET"), evalCount(f, s.limit, math.MaxInt64, "2201W", "LIMIT")
	if left == 0 {
		return
	}
	deliver := func(row candidate) bool {
		for _, i := range s.late {
			row.values[i] = s.outputs[i].eval(row.frame)
		}
		if s.locking != nil && !s.lock(f, &row) {
			return true
		}
		if skip--; skip >= 0 {
			return true
		}
		left--
		return emit(row.values[:s.visible]) && left > 0
	}
	var held []candidate
	var seen map[string]bool
	if s.distinct {
		seen = map[string]bool{}
	}
	s.produce(f, func() bool {
		row := candidate{values: make([]value.Value, len(s.outputs))}
		for i, o := range s.outputs {
			if !slices.Contains(s.late, i) {
				row.values[i] = o.eval(f)
			}
		}
		if s.late != nil {
			row.frame = &frame{f.execution, f.outer, slices.Clone(f.rows), slices.Clone(f.aggregates)}
		}
		if s.distinct {
			key := rowKey(row.values, s.outputs)
			if seen[key] {
				return true
			}
			seen[key] = true
		}
		if s.locking != nil {
			row.origin = f.rows[0]
		}
		if s.order == nil {
			return deliver(row)
		}
		held = append(held, row)
		return true
	})
	slices.SortFunc(held, s.compare)
	for _, row := range held {
		if f.Txn.CheckInterrupt(); !deliver(row) {
			return
		}
	}
}

func (s *selection) compare(a, b candidate) int {
	for _, key := range s.order {
		x, y := a.values[key.position], b.values[key.position]
		order := s.outputs[key.position].Type.CompareNullsLast(x, y)
		if both := x.Valid && y.Valid; both && key.descending || !both && key.nullsFirst {
			order = -order
		}
		if order != 0 {
			return order
		}
	}
	return 0
}

// lock locks a candidate's row, and reports whether it still belongs in the result.
func (s *selection) lock(f *frame, row *candidate) bool {
	var mode store.Mode
	if s.locking.Strength <= pg.LockClauseStrength_LCS_FORSHARE {
		mode |= store.Shared
	}
	if s.locking.WaitPolicy != pg.LockWaitPolicy_LockWaitBlock {
		mode |= store.NoWait
	}
	table := s.scope.sources[0].table
	newest, outcome := f.Txn.LockRow(table, row.origin, mode)
	if outcome == store.Busy && s.locking.WaitPolicy == pg.LockWaitPolicy_LockWaitError {
		sqlerr.Raise("55P03", `could not obtain lock on row in relation "%s"`, table.Name)
	}
	if outcome != store.Changed {
		return outcome == store.Unchanged
	}
	if f.rows[0] = newest; !s.where.eval(f).True() {
		return false
	}
	row.values = project(f, s.outputs)
	return true
}
