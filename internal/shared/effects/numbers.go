package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A view or a policy that tests stock > 0 ranks an id only if that column has got one: from its own
// default, or from a write that does more than store what its client gave.

// firstRankSlot plus a column's number is a node that no unit has. A stored tree that uses it ranks that column.
const firstRankSlot action = 0x8000

func (id nodeID) ranksColumn() bool {
	return id.kind() == ofRelation && id.slot() >= firstRankSlot && id.slot() < firstPolicySlot
}

// rankOf returns what a tree uses if it ranks a VAR.
func (r *treeReader) rankOf(column treeNode) nodeID {
	var table uint32
	switch level := len(r.queries) - 1 - column.levelsUp; {
	case column.number <= 0 || column.source <= 0:
	case level >= 0 && column.source <= len(r.queries[level].tables):
		table = r.queries[level].tables[column.source-1].relation
	case level == -1 && column.source == 1 && r.node.kind() == ofRelation && r.node.slot() >= firstPolicySlot:
		table = uint32(r.node.key())
	}
	if table < firstUserOID {
		return ranksFresh
	}
	return r.action(table, firstRankSlot+action(column.number))
}

// rankingOf returns what it means to rank such a column. Only a table with no parent, child or computed column tells all about it.
func (c *catalog) rankingOf(id nodeID) FreshUse {
	u := c.unit(id)
	if u == nil || u.Layout == nil || u.node(id.at(actColumn+id.slot()-firstRankSlot)) != nil || u.node(id.at(actColumn)) != nil ||
		slices.ContainsFunc(u.Layout.Generated, func(column Column) bool { return column.Computed }) ||
		u.node(u.ID) != nil && slices.ContainsFunc(u.node(u.ID).Uses, func(used nodeID) bool { return used.kind() == ofRelation && used.unit() != u.ID }) {
		return RanksFresh
	}
	return RanksNumbers
}

// givesValues reports whether a statement is a write whose text computes each column from nothing but constants, parameters, the time and itself.
func (w *walker) givesValues(tree *pg.Node) bool {
	insert, update := tree.GetInsertStmt(), tree.GetUpdateStmt()
	if insert == nil && update == nil || insert.GetWithClause() != nil || update.GetWithClause() != nil || len(update.GetFromClause()) > 0 {
		return false
	}
	mayCopy := func(value *pg.Node, into string) bool {
		return contains([]*pg.Node{value}, func(node any) bool {
			switch n := node.(type) {
			case *pg.ColumnRef:
				return len(n.Fields) != 1 || into == "" || n.Fields[0].GetString_().GetSval() != into
			case *pg.FuncCall:
				_, name := w.qualified(n.Funcname)
				return name != "now"
			}
			return is[*pg.RangeVar](node) || is[*pg.SubLink](node)
		})
	}
	return !mayCopy(insert.GetSelectStmt(), "") && !slices.ContainsFunc(slices.Concat(update.GetTargetList(), insert.GetOnConflictClause().GetTargetList()), func(target *pg.Node) bool {
		return mayCopy(target.GetResTarget().GetVal(), target.GetResTarget().GetName())
	})
}

// storesAsGiven reports whether such a write also sets off no code, no rule and no default of a view.
func (w *walker) storesAsGiven() bool {
	plain := w.valuesGiven && w.Flags&(runsCode|unseen|Opaque) == 0
	if plain {
		w.reach(w.Uses, func(n *node) ([]nodeID, bool) {
			slot := n.ID.slot()
			plain = n.ID.kind() != ofRelation || (slot < actInsert || slot > actDelete || n.Flags&Writes == 0) &&
				(slot < actColumn || slot >= firstPolicySlot || !w.catalog.unit(n.ID).isView())
			return n.Uses, plain
		})
	}
	return plain
}
