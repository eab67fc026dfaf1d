package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A busy table nearly always has a commit that a write did not see. But the rows which that made carry its xid, so where
// the table is in the statement's own text, a replay can be given a guard that fails it if it would use one. That is enough for
// a query if those commits only added rows. For the target of an UPDATE or a DELETE it always is: the rows that it found stayed locked.

// Scans returns the tables whose rows a node takes as its WHERE accepts them, with any target first, and that WHERE.
func Scans(node any) (tables []*pg.RangeVar, where **pg.Node) {
	var from []*pg.Node
	switch n := node.(type) {
	case *pg.SelectStmt:
		from, where = n.FromClause, &n.WhereClause
	case *pg.UpdateStmt:
		tables, from, where = append(tables, n.Relation), n.FromClause, &n.WhereClause
	case *pg.DeleteStmt:
		tables, from, where = append(tables, n.Relation), n.UsingClause, &n.WhereClause
	}
	for _, item := range from {
		if table := item.GetRangeVar(); table != nil && len(table.Alias.GetColnames()) == 0 {
			tables = append(tables, table)
		}
	}
	return tables, where
}

// findGuardable notes the scans that can have a guard. That evaluates a condition twice, so no part of the statement may have effects.
func (w *walker) findGuardable(tree *pg.Node) {
	if w.top.Kind != Plain || w.top.IsCursor || contains([]*pg.Node{tree}, func(node any) bool { return w.callsCode(node) || w.acts(node) }) {
		return
	}
	w.guardable = map[*pg.RangeVar]bool{}
	contains([]*pg.Node{tree}, func(node any) bool {
		tables, _ := Scans(node)
		for _, table := range tables {
			w.guardable[table] = table.Relname == w.src.resolve(table.Relname) && w.isPlainTable(table)
		}
		return false
	})
}

func (w *walker) isPlainTable(table *pg.RangeVar) bool {
	return w.everyRelation(table, func(u *unit) bool { return u.Storage != 0 && !u.isSecured() })
}

func (u *unit) isSecured() bool {
	return slices.ContainsFunc(u.Nodes, func(n *node) bool { return n.Flags&secured != 0 })
}

// leaningOnScan is leaningOn for a table on which a guard could stand for some of the changes.
func (w *walker) leaningOnScan(table *pg.RangeVar, changes, guarded RowChanges) leaning {
	l := w.leaningOn(table, changes)
	for i := range l.reads {
		if w.guardable[table] {
			l.reads[i].guarded, l.reads[i].name = guarded, table.Relname
		}
	}
	return l
}

// onlyShowsRest reports whether a SELECT writes in its CTEs, and whatever else it reads goes only to its client.
func (w *walker) onlyShowsRest(tree *pg.Node) bool {
	writes := func(node any) bool {
		return is[*pg.InsertStmt](node) || is[*pg.UpdateStmt](node) || is[*pg.DeleteStmt](node)
	}
	return w.guardable != nil && contains(tree.GetSelectStmt().GetWithClause().GetCtes(), writes) && !contains([]*pg.Node{tree}, func(node any) bool {
		table, ok := node.(*pg.RangeVar)
		return is[*pg.IntoClause](node) || ok && !w.cteReads[table] && !w.isPlainTable(table)
	})
}

// settleGuards completes a RestsOn, and returns the Guards that it then needs.
func (w *walker) settleGuards(tables []TableChanges, reads []tableRead) (guards []string) {
	var bare []tableRead
	for _, read := range reads {
		if bare = append(bare, tableRead{id: read.id, changes: read.changes &^ read.guarded}); read.guarded != 0 {
			guards = append(guards, read.name)
		}
	}
	if guards == nil || w.Flags&(secured|opens) != 0 {
		return nil
	}
	unguarded := w.withChildren(bare)
	for i, table := range tables {
		if table.OID != SystemCatalogs {
			tables[i].Guarded = table.Changes &^ unguarded[nodeOf(ofRelation, table.OID, actRead)]
		}
	}
	return guards
}
