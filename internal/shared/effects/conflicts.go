package effects

import (
	"bytes"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// With ON CONFLICT, the values that an INSERT proposes for its conflict target choose rows, as a WHERE does.

// leaningOfConflicts is that of the rows which an INSERT may pass over or update, without its reply telling which.
func (w *walker) leaningOfConflicts(n *pg.InsertStmt, nested bool) (l leaning) {
	skips := n.OnConflictClause.GetAction() == pg.OnConflictAction_ONCONFLICT_NOTHING
	oneRow := !nested && n.OnConflictClause != nil && w.proposesOneAtMost(n)
	switch {
	case n.OnConflictClause == nil, oneRow && skips:
		return l
	case skips:
		l = w.leaningOn(n.Relation, FreedKey) // it does not lock them, but nobody could add one that conflicts with those which it did insert
	case !oneRow && w.leaning(true, n.OnConflictClause.WhereClause).flags&wavers != 0:
		l.flags = byChance
	}
	shown, showsAll := w.columnsOf(n.Relation, plainColumns(n.ReturningList))
	w.everyRelation(n.Relation, func(u *unit) bool {
		for _, column := range w.conflictTarget(n, u) {
			if (!oneRow || !showsAll && !slices.Contains(shown, column)) && w.mayProposeAnother(n, u, column) {
				l.flags |= byChance
			}
		}
		return true
	})
	return l
}

// anyColumn stands for the columns of a conflict target that are not known.
const anyColumn = ""

// A constraint always has the name of its index.
const uniqueQuery = `select indrelid, i.relname, attname from pg_index join pg_class t on t.oid = indrelid join pg_class i on i.oid = indexrelid
	join pg_attribute on attrelid = indrelid and attnum = any(indkey[:indnkeyatts - 1])
	where indrelid WANTED and indisunique and indexprs is null and indpred is null and i.relname <> t.relname || '_pkey' order by indrelid, attnum`

func (l *loader) unique(r row) {
	if u := l.units[l.action(r.oid(0), actRead)]; u != nil && u.Layout != nil {
		if u.Layout.Unique == nil {
			u.Layout.Unique = map[string][]string{}
		}
		u.Layout.Unique[r.text(1)] = append(u.Layout.Unique[r.text(1)], r.text(2))
	}
}

// conflictTarget returns its columns. For DO NOTHING without one, that is the primary key: a row that no other key stops harms nobody.
func (w *walker) conflictTarget(n *pg.InsertStmt, u *unit) (columns []string) {
	infer := n.OnConflictClause.Infer
	if infer == nil || w.src.resolve(infer.Conname) == u.Name+"_pkey" {
		return u.Key
	}
	if u.Layout != nil && infer.Conname != "" {
		columns = u.Layout.Unique[w.src.resolve(infer.Conname)]
	}
	contains(infer.IndexElems, func(node any) bool {
		if element, ok := node.(*pg.IndexElem); ok && element.Name != "" {
			columns = append(columns, w.src.resolve(element.Name))
		} else if column, ok := node.(*pg.ColumnRef); ok {
			_, name := w.qualified(column.Fields)
			columns = append(columns, name)
		}
		return false
	})
	isComputed := func(c Column) bool { return c.Computed && slices.Contains(columns, c.Name) }
	if columns == nil || u.Layout == nil || slices.ContainsFunc(u.Layout.Generated, isComputed) {
		return []string{anyColumn}
	}
	return columns
}

// mayProposeAnother reports whether a replay may propose another value for a column, which some row may have.
func (w *walker) mayProposeAnother(n *pg.InsertStmt, u *unit, column string) bool {
	values, byDefault := w.proposed(n, u, column)
	if w.top != nil && contains(values, w.mayBeStored) {
		w.top.Fresh |= ChoosesUnseen
	}
	if column == anyColumn || w.catalog.holdsTime(u, column) {
		if w.src.now && contains(values, is[*pg.A_Const]) {
			return true
		}
		if w.top != nil && contains(values, is[*pg.ParamRef]) {
			w.top.Fresh |= ChoosesByParameters
		}
		if contains(values, func(node any) bool {
			table, isTable := node.(*pg.RangeVar)
			return isTable && !w.cteReads[table] || w.mayBeStored(node) && (w.top == nil || !is[*pg.ColumnRef](node))
		}) {
			w.use(comparesTimes)
		}
	}
	return contains(values, w.mayCollide) || byDefault && slices.ContainsFunc(u.Defaults, func(o object) bool {
		d := u.node(o.Node)
		return (column == anyColumn || o.Name == column) && (d.Flags&TransactionTime != 0 || slices.Contains(d.Uses, readsWallClock) ||
			slices.Contains(d.Uses, disguisesFresh) || w.catalog.holdsTime(u, o.Name))
	})
}

// proposed returns the parts of an INSERT from which a column's value comes, and whether that may be its default.
func (w *walker) proposed(n *pg.InsertStmt, u *unit, column string) (values []*pg.Node, byDefault bool) {
	query, all := n.SelectStmt.GetSelectStmt(), append(slices.Clip(n.WithClause.GetCtes()), n.SelectStmt)
	rows := [][]*pg.Node{query.GetTargetList()}
	for i, row := range query.GetValuesLists() {
		rows = append(rows[:i], row.GetList().Items)
	}
	if column == anyColumn || !w.src.keepsRows || query.GetLarg() != nil || contains(slices.Concat(rows...), is[*pg.A_Star]) {
		return all, true
	}
	place := slices.IndexFunc(n.Cols, func(c *pg.Node) bool { return w.src.resolve(c.GetResTarget().Name) == column })
	if n.Cols == nil {
		place = slices.IndexFunc(slices.Collect(slices.Chunk(u.Columns, 2*shortHashSize)), func(c []byte) bool { return bytes.HasPrefix(c, shortHash(column)) })
	}
	for _, row := range rows {
		if place < 0 || place >= len(row) || row[place].GetSetToDefault() != nil {
			byDefault = true
		} else {
			values = append(values, row[place])
		}
	}
	if contains(values, is[*pg.ColumnRef]) {
		values = slices.Concat(values, query.FromClause, query.WithClause.GetCtes(), n.WithClause.GetCtes())
	}
	return values, byDefault
}

// mayCollide reports whether a node may give a fresh value. A new id or UUID does not count, since no row has it.
func (w *walker) mayCollide(node any) bool {
	_, name := w.qualified(asCall(node).GetFuncname())
	return !strings.Contains(name, "uuid") && builtinFlags[name]&ReadsSequence == 0 && (w.isFreshValue(node) || w.callsCode(node) && w.codeWavers(name))
}

// codeWavers reports whether a user's function may give a fresh value. Within stored code, whose analysis must not wait for another's, any may.
func (w *walker) codeWavers(name string) (may bool) {
	if w.inCatalog {
		return true
	}
	for _, f := range w.find(name).functions {
		w.follow([]nodeID{f.Node}, func(_ *node, f *facts) { may = may || f.Flags&wavers != 0 })
	}
	return may
}
