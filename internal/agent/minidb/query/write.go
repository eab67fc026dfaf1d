package query

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// target is a table that is being written, with its constraints compiled.
type target struct {
	*store.Relation
	checks []*expr
}

func (c *compiler) newTarget(r *store.Relation) *target {
	t := &target{Relation: r}
	for i := range r.Checks {
		t.checks = append(t.checks, c.withStored(&r.Checks[i].Condition, func(n *pg.Node) *expr {
			return c.condition("CHECK", n, &scope{sources: []*source{tableSource(r)}})
		}))
	}
	return t
}

// openTarget makes the table that a statement writes the first source of its scope.
func (c *compiler) openTarget(action string, v *pg.RangeVar, sc *scope) *target {
	r := c.table(v, true)
	sc.add(tableSource(r), v.Alias)
	c.plan.writes = cmp.Or(c.plan.writes, action)
	return c.newTarget(r)
}

func (t *target) validate(f *frame, row []value.Value) {
	for i, column := range t.Columns {
		if column.NotNull && !row[i].Valid {
			sqlerr.Raise("23502", `null value in column "%s" of relation "%s" violates not-null constraint`, column.Name, t.Name)
		}
	}
	for i, check := range t.checks {
		alone := f.nested(1)
		if alone.rows[0].Values = row; check.eval(alone) == value.Boolean(false) {
			sqlerr.Raise("23514", `new row for relation "%s" violates check constraint "%s"`, t.Name, t.Checks[i].Name)
		}
	}
}

// write replaces a row as store.Txn.Write does, if the new one meets the constraints.
func (t *target) write(f *frame, old store.Tuple, row []value.Value) {
	if row != nil {
		t.validate(f, row)
	}
	f.Txn.Write(f.Context, t.Relation, old, row)
}

func columnNumber(def *store.Definition, name string) int {
	i := slices.IndexFunc(def.Columns, func(c store.Column) bool { return c.Name == name })
	if i < 0 {
		sqlerr.Raise("42703", `column "%s" of relation "%s" does not exist`, name, def.Name)
	}
	return i
}

// columnNumbers resolves a list of columns, where an empty list stands for all.
func columnNumbers(def *store.Definition, list []string) (numbers []int) {
	for _, name := range list {
		i := columnNumber(def, name)
		if slices.Contains(numbers, i) {
			sqlerr.Raise("42701", `column "%s" specified more than once`, name)
		}
		numbers = append(numbers, i)
	}
	for i := 0; i < len(def.Columns) && len(list) == 0; i++ {
		numbers = append(numbers, i)
	}
	return numbers
}

func targetName(n *pg.Node) string {
	sqlerr.RefuseIf(n.GetResTarget().Indirection != nil, "assignment to part of a column")
	return n.GetResTarget().Name
}

func (c *compiler) defaultOf(column *store.Column) *expr {
	if column.Default == "" {
		return constant(column.Type, value.Null)
	}
	return c.withStored(&column.Default, func(n *pg.Node) *expr {
		return c.assign(c.expression(n, &scope{clause: "DEFAULT expressions"}), *column)
	})
}

// withDefaults completes a row of expressions in place.
func (c *compiler) withDefaults(t *target, row []*expr) []*expr {
	for i, e := range row {
		if e == nil {
			row[i] = c.defaultOf(&t.Columns[i])
		}
	}
	return row
}

func requireAssignable(column store.Column) {
	if column.Always {
		sqlerr.Raise("428C9", `cannot give a value to the identity column "%s"`, column.Name)
	}
}

// assignments compiles a SET list into a function that makes the new row from the frame's first.
func (c *compiler) assignments(list []*pg.Node, t *target, sc *scope) func(*frame) []value.Value {
	changed := make([]*expr, len(t.Columns))
	for _, n := range list {
		i, given := columnNumber(&t.Definition, targetName(n)), n.GetResTarget().Val
		switch {
		case changed[i] != nil:
			sqlerr.Raise("42601", `multiple assignments to same column "%s"`, t.Columns[i].Name)
		case given.GetSetToDefault() != nil:
			changed[i] = c.defaultOf(&t.Columns[i])
		default:
			requireAssignable(t.Columns[i])
			changed[i] = c.assign(c.within("UPDATE", given, sc), t.Columns[i])
		}
	}
	return func(f *frame) []value.Value {
		row := slices.Clone(f.rows[0].Values)
		for i, e := range changed {
			if e != nil {
				row[i] = e.eval(f)
			}
		}
		return row
	}
}

func (c *compiler) returning(list []*pg.Node, sc *scope) (q *query, outputs []output) {
	if q = (&query{writes: true}); list != nil {
		sc.clause = "RETURNING"
		outputs = c.outputs(list, sc, nil)
		q.columns = columnsOf(outputs)
	}
	return q, outputs
}

// modify compiles an UPDATE, or a DELETE, which has no SET list.
func (c *compiler) modify(action string, with *pg.WithClause, table *pg.RangeVar, from []*pg.Node, condition *pg.Node, set, returning []*pg.Node, outer *scope) *query {
	sc := c.newScope(with, outer)
	t := c.openTarget(action, table, sc)
	c.from(from, sc)
	where := c.condition("WHERE", condition, sc)
	q, outputs := c.returning(returning, sc)
	updated := func(*frame) []value.Value { return nil }
	if set != nil {
		updated = c.assignments(set, t, sc)
	}
	matches := sc.joined(where)
	q.run = func(outer *frame, emit func([]value.Value) bool) {
		f := outer.nested(len(sc.sources))
		matches(f, func() bool {
			seen := f.rows[0]
			newest, outcome := f.Txn.LockRow(t.Relation, seen, 0)
			if f.rows[0] = newest; outcome == store.Unchanged || outcome == store.Changed && where.eval(f).True() {
				row := updated(f)
				if t.write(f, newest, row); row != nil {
					f.rows[0].Values = row
				}
				emit(project(f, outputs))
			}
			f.rows[0] = seen
			return true
		})
	}
	return q
}

func (c *compiler) insert(n *pg.InsertStmt, outer *scope) *query {
	sc := c.newScope(n.WithClause, outer)
	t := c.openTarget("INSERT", n.Relation, sc)
	sc.hidden = true
	newRows := c.newRows(n, t, sc)
	sc.hidden = false
	place := func(f *frame, row []value.Value) []value.Value {
		t.write(f, store.Tuple{}, row)
		return row
	}
	if n.OnConflictClause != nil {
		place = c.upsert(n.OnConflictClause, t, sc)
	}
	q, outputs := c.returning(n.ReturningList, sc)
	q.run = func(outer *frame, emit func([]value.Value) bool) {
		f := outer.nested(2) // the table's row, and the excluded one
		newRows(f, func(row []value.Value) {
			if row = place(f, row); row != nil {
				f.rows[0].Values = row
				emit(project(f, outputs))
			}
		})
	}
	return q
}

// newRows compiles what an INSERT inserts, as whole rows of the table.
func (c *compiler) newRows(n *pg.InsertStmt, t *target, sc *scope) func(*frame, func([]value.Value)) {
	sqlerr.RefuseIf(n.Override == pg.OverridingKind_OVERRIDING_USER_VALUE, "OVERRIDING USER VALUE")
	var listed []string
	for _, column := range n.Cols {
		listed = append(listed, targetName(column))
	}
	numbers := columnNumbers(&t.Definition, listed)
	complete := func(given []*expr) []*expr { // where nil stands for DEFAULT
		if len(given) > len(numbers) {
			sqlerr.Raise("42601", "INSERT has more expressions than target columns")
		} else if len(given) < len(listed) {
			sqlerr.Raise("42601", "INSERT has more target columns than expressions")
		}
		row := make([]*expr, len(t.Columns))
		for i, e := range given {
			if e == nil {
				continue
			} else if n.Override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE {
				requireAssignable(t.Columns[numbers[i]])
			}
			row[numbers[i]] = c.assign(e, t.Columns[numbers[i]])
		}
		return c.withDefaults(t, row)
	}

	from := n.SelectStmt.GetSelectStmt()
	if from != nil && (from.ValuesLists == nil || from.SortClause != nil || from.LimitCount != nil || from.LimitOffset != nil || from.WithClause != nil) {
		var hints []value.Type
		for _, i := range numbers {
			hints = append(hints, t.Columns[i].Type)
		}
		q := c.selection(from, sc, hints)
		var fields []*expr
		for i, column := range q.columns {
			fields = append(fields, field(column.Type, i))
		}
		row := complete(fields)
		return func(f *frame, add func([]value.Value)) {
			raw := f.nested(1)
			q.run(f, func(values []value.Value) bool {
				raw.rows[0].Values = values
				add(evalAll(raw, row))
				return true
			})
		}
	}
	var rows [][]*expr
	for _, list := range from.GetValuesLists() {
		requireSameLength(list, from.ValuesLists[0])
		given := make([]*expr, len(list.GetList().Items))
		for i, item := range list.GetList().Items {
			if item.GetSetToDefault() == nil {
				given[i] = c.within("VALUES", item, sc)
			}
		}
		rows = append(rows, complete(given))
	}
	if from == nil {
		rows = append(rows, complete(nil))
	}
	return func(f *frame, add func([]value.Value)) {
		for _, row := range rows {
			add(evalAll(f, row))
		}
	}
}

// arbiters lists the unique indexes whose violations an ON CONFLICT clause handles.
func arbiters(infer *pg.InferClause, t *target) (indexes []int) {
	var wanted []int
	if elements := infer.GetIndexElems(); elements != nil {
		wanted = slices.Sorted(slices.Values(columnNumbers(&t.Definition, indexedNames(elements))))
	}
	for i, index := range t.Indexes {
		if index.Unique && (infer == nil || index.Name == infer.Conname || slices.Equal(wanted, slices.Sorted(slices.Values(index.Columns)))) {
			indexes = append(indexes, i)
		}
	}
	if infer != nil && indexes == nil {
		sqlerr.Raise("42P10", "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	return indexes
}

// upsert compiles ON CONFLICT into a function that gives the row it stored, or nil.
func (c *compiler) upsert(n *pg.OnConflictClause, t *target, sc *scope) func(*frame, []value.Value) []value.Value {
	var updated func(*frame) []value.Value
	var where *expr
	if n.Action == pg.OnConflictAction_ONCONFLICT_UPDATE {
		if n.Infer == nil {
			sqlerr.Raise("42601", "ON CONFLICT DO UPDATE requires inference specification or constraint name")
		}
		sc.add(tableSource(t.Relation), &pg.Alias{Aliasname: "excluded"})
		updated, where = c.assignments(n.TargetList, t, sc), c.condition("WHERE", n.WhereClause, sc)
		sc.sources = sc.sources[:1]
	}
	indexes := arbiters(n.Infer, t)
	return func(f *frame, row []value.Value) []value.Value {
		t.validate(f, row)
		for i := 0; i < len(indexes); i++ {
			existing, found := f.Txn.Conflict(t.Relation, indexes[i], row)
			if !found {
				continue
			}
			if f.Txn.RequireVisible(existing); updated == nil {
				return nil
			}
			switch _, outcome := f.Txn.LockRow(t.Relation, existing, 0); outcome {
			case store.Rewritten:
				sqlerr.Raise("21000", "ON CONFLICT DO UPDATE command cannot affect row a second time")
			case store.Changed, store.Deleted:
				i-- // its key may be gone, so look again
				continue
			}
			if f.rows[0], f.rows[1].Values = existing, row; !where.eval(f).True() {
				return nil
			}
			row = updated(f)
			t.write(f, existing, row)
			return row
		}
		f.Txn.Write(f.Context, t.Relation, store.Tuple{}, row)
		return row
	}
}
