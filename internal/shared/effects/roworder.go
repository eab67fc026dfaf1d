package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Another server may find the same rows in another order. This file tells when a window or an aggregate is sure to give the same all the same.

// orderless are the aggregates and window functions to which rows that tie are all one, unless a frame counts rows.
var orderless = setOf(`avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop covar_samp cume_dist dense_rank every max min mode percent_rank
	percentile_cont percentile_disc range_agg range_intersect_agg rank regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy
	regr_syy stddev stddev_pop stddev_samp sum var_pop var_samp variance`)

// goesByOrder reports whether a query's own columns may depend on the order in which it finds the rows of some table.
// With listsMatter, that is so of a list which is merely in another order.
func (w *walker) goesByOrder(n *pg.SelectStmt, listsMatter bool) (does bool) {
	settles := func(keys []*pg.Node) bool {
		settled := w.givenColumns(n.FromClause, n.WhereClause)
		for _, key := range keys {
			if key.GetSortBy() != nil {
				key = key.GetSortBy().Node
			}
			settled = append(settled, key.GetColumnRef())
		}
		return len(n.FromClause) == 1 && w.hasKey(n.FromClause[0].GetRangeVar(), settled, nil, nil)
	}
	var visit func(node any, listsMatter bool)
	visit = func(node any, listsMatter bool) {
		switch e := node.(type) {
		case *pg.SelectStmt:
			return
		case *pg.A_Indirection:
			listsMatter = true
		case *pg.JsonAggConstructor:
			does = does || e.Over != nil || listsMatter && !settles(e.AggOrder)
		case *pg.FuncCall:
			switch _, name := w.qualified(e.Funcname); {
			case e.Over != nil:
				does = does || (!orderless[name] || countsRows(e.Over, n)) && !settles(slices.Concat(e.Over.PartitionClause, e.Over.OrderClause))
			case aggregates[name] && !orderless[name]:
				does = does || (listsMatter || name == "any_value") && !e.AggDistinct && !sortsByItsArgument(e) && !settles(e.AggOrder)
			}
		}
		eachChild(node, func(child any) { visit(child, listsMatter) })
	}
	for _, part := range slices.Concat(n.TargetList, n.SortClause, n.DistinctClause, []*pg.Node{n.HavingClause}) {
		visit(part, listsMatter)
	}
	return does && contains(n.FromClause, is[*pg.RangeVar])
}

// countsRows reports whether a window's frame may do that. One that is named may be any of its query's.
func countsRows(over *pg.WindowDef, n *pg.SelectStmt) bool {
	const rows = 0x4 // FRAMEOPTION_ROWS
	return over.FrameOptions&rows != 0 || slices.ContainsFunc(n.WindowClause, func(named *pg.Node) bool { return named.GetWindowDef().FrameOptions&rows != 0 })
}

func sortsByItsArgument(call *pg.FuncCall) bool {
	if len(call.Args) == 0 || len(call.AggOrder) == 0 || slices.ContainsFunc(call.Args[1:], func(arg *pg.Node) bool { return !isGiven(arg) }) {
		return false
	}
	same := func(a, b *pg.Node) bool {
		return a.GetString_() != nil && a.GetString_().Sval == b.GetString_().GetSval()
	}
	fields := call.Args[0].GetColumnRef().GetFields()
	return fields != nil && slices.EqualFunc(fields, call.AggOrder[0].GetSortBy().Node.GetColumnRef().GetFields(), same)
}

// listsByChance reports whether ARRAY(...) may have the rows of some table in another order.
func (w *walker) listsByChance(n *pg.SubLink) bool {
	query := n.GetSubselect().GetSelectStmt()
	return n.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK && contains([]*pg.Node{n.Subselect}, is[*pg.RangeVar]) && !sortsAll(query) && !w.limitIsSure(query)
}

// onlyReturned lists the parts of a query whose lists go to its caller as they are, and so do not matter to what is stored.
func (w *walker) onlyReturned(n *pg.SelectStmt) map[any]bool {
	parts := map[any]bool{}
	body := slices.Concat(n.GetTargetList(), n.GetFromClause())
	if n == nil || n.IntoClause != nil || n.LockingClause != nil || contains(body, w.callsCode) || contains(body, w.acts) {
		return parts
	}
	parts[n] = true
	contains(body, func(node any) bool {
		if is[*pg.SelectStmt](node) || is[*pg.SubLink](node) {
			parts[node] = true
		}
		return false
	})
	return parts
}
