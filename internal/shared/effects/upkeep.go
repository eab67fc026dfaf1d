package effects

import (
	"maps"
	"slices"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// ANALYZE, VACUUM, CLUSTER and REINDEX compute the expressions of their tables' indexes and statistics, and compare their values.

// actUpkeep is the slot of a relation for that. Its checks and generated columns are not computed.
const actUpkeep = firstRankSlot - 1

const statisticsQuery = `select stxrelid, stxexprs from pg_statistic_ext where stxrelid WANTED and stxexprs is not null order by stxrelid, oid`

// index takes the expressions of one, which a write computes too. Any use of the table has them planned.
func (l *loader) index(r row) {
	l.addPlannedTree(l.action(r.oid(0), actCheck), r[1], l.action(r.oid(0), actRead), l.action(r.oid(0), actUpkeep))
	l.upkeep(r)
}

func (l *loader) upkeep(r row) { l.addTree(l.action(r.oid(0), actUpkeep), r[1]) }

// upkeep analyses such a command. Without a table it stands for all, as it does for an index, whose table the catalog does not tell.
func (w *walker) upkeep(tables ...*pg.RangeVar) {
	var found []*relation
	for _, table := range tables {
		found = append(found, w.actOn(table)...)
	}
	if len(tables) == 0 || tables[0] == nil {
		found = w.findAnywhere(sqltext.Hole).relations
	}
	var reads []tableRead
	for _, r := range found {
		reads = append(reads, tableRead{id: r.Actions[actRead], changes: AnyChange})
	}
	for _, id := range slices.Sorted(maps.Keys(w.withChildren(reads))) {
		w.use(id.at(actUpkeep))
		w.useComparisons(id)
	}
	w.catalog.sight.runsAsOwner()
	w.leads.asOthers = true
	w.use(w.catalog.Always)
	w.Flags |= writes | runsCode
}

func (w *walker) vacuum(n *pg.VacuumStmt) {
	var tables []*pg.RangeVar
	for _, table := range n.Rels {
		tables = append(tables, table.GetVacuumRelation().GetRelation())
	}
	if w.upkeep(tables...); n.IsVacuumcmd {
		w.Flags |= OwnTransaction
	}
}

// rebuilt returns the table of a CLUSTER or a REINDEX, if it names one.
func rebuilt(tree *pg.Node) *pg.RangeVar {
	if n := tree.GetReindexStmt(); n.GetKind() == pg.ReindexObjectType_REINDEX_OBJECT_TABLE {
		return n.Relation
	}
	return tree.GetClusterStmt().GetRelation()
}

// useComparisons notes the operators and operator classes of the users' types that a table's columns are made of, but not their domains' checks.
func (w *walker) useComparisons(table nodeID) {
	w.reach([]nodeID{table.at(actRow)}, func(n *node) ([]nodeID, bool) {
		if n.ID.kind() == ofDatabase {
			w.use(n.ID)
		}
		if n.ID.kind() != ofRelation {
			return nil, true
		}
		return n.Uses, true
	})
}
