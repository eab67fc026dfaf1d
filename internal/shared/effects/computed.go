package effects

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// computedGet is the read of a setting of whose name only the start is known.
func computedGet(name string) Setting {
	return Setting{Name: name[:asciiPrefix(name)], Computed: true}
}

// Covers reports whether a read may be of the named setting. Its name must not be a bound value.
func (s Setting) Covers(name string) bool {
	return s.Name == name || s.Computed && strings.HasPrefix(name, s.Name)
}

// noteHideable follows current_setting(name, true) with a name that is computed or bound. In the statement's own
// text, Rewrite has it give NULL for the names that a backend knows only from other sessions. gets are the call's.
func (w *walker) noteHideable(n *pg.FuncCall, schema string, gets []Setting) {
	nested := func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		_, name := w.qualified(call.GetFuncname())
		return name == "current_setting"
	}
	if !w.ownText() || w.inDDL || len(n.Args) != 2 || !n.Args[1].GetAConst().GetBoolval().GetBoolval() || len(n.Funcname) > 2 ||
		schema != "" && schema != "pg_catalog" || len(w.find("current_setting").functions) > 0 || contains(n.Args, nested) {
		return
	}
	for i := range gets {
		gets[i].Hideable = gets[i].Computed || gets[i].Param != 0
	}
}

func isHideable(get Setting) bool { return get.Hideable && !get.Lenient }

// countSureSets follows a whole statement. If it succeeds, a SELECT of nothing but calls of set_config has run each.
func (w *walker) countSureSets(tree *pg.Node) {
	n := tree.GetSelectStmt()
	calls := func(target *pg.Node) bool {
		_, name := w.qualified(target.GetResTarget().GetVal().GetFuncCall().GetFuncname())
		return name == "set_config"
	}
	if len(n.GetTargetList()) == 0 || len(n.FromClause)+len(n.SortClause)+len(n.GroupClause) > 0 || n.WhereClause != nil || n.HavingClause != nil || limits(n) {
		return
	}
	computes := func(arg *pg.Node) bool { return w.withoutCasts(arg).GetAConst() == nil }
	first := n.TargetList[0]
	w.top.SetsFirst = calls(first) && n.WithClause == nil && !slices.ContainsFunc(first.GetResTarget().Val.GetFuncCall().Args, computes)
	if !slices.ContainsFunc(n.TargetList, func(target *pg.Node) bool { return !calls(target) }) {
		w.sureSets += len(n.TargetList)
	}
}
