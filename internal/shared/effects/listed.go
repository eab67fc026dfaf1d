package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// readsListedSetting reports whether a call is current_setting(name), in a client's query of pg_settings alone. That view has no custom setting.
func (w *walker) readsListedSetting(call *pg.FuncCall) bool {
	from := w.query.GetFromClause()
	if w.top == nil || len(from) != 1 || len(call.Args) == 0 {
		return false
	}
	fields := w.withoutCasts(call.Args[0]).GetColumnRef().GetFields()
	if _, function := w.qualified(call.Funcname); function != "current_setting" || len(fields) == 0 || len(fields) > 2 {
		return false
	}
	word := func(field *pg.Node) string { return w.src.resolve(field.GetString_().GetSval()) }
	view := from[0].GetRangeVar()
	name, schema := w.src.resolve(view.GetRelname()), w.src.resolve(view.GetSchemaname())
	alias := name
	if view.GetAlias() != nil {
		alias = w.src.resolve(view.Alias.Aliasname)
	}
	return name == "pg_settings" && len(view.GetAlias().GetColnames()) == 0 && word(fields[len(fields)-1]) == "name" && (len(fields) == 1 || word(fields[0]) == alias) &&
		(schema == "pg_catalog" || schema == "" && !slices.Contains(w.ctes, name) &&
			!slices.ContainsFunc(w.findAnywhere(name).relations, func(r *relation) bool { return r.Schema != "pg_catalog" }))
}
