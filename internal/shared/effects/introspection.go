package effects

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/sqltext"
)

// The views and functions with which a session looks at itself, or at the use of the database.

// lent reads a setting as JSON, once for each statement.
func lent(setting string) string {
	return `(select cast(@current_setting('` + setting + `') as @jsonb))`
}

// lentText reads text that has been lent in hex, because it is in the client's encoding.
func lentText(object, key string) string {
	return `@convert_from(@decode(` + object + ` ->> '` + key + `', 'hex'), cast(` + object + ` ->> 'encoding' as @name))`
}

func tallyOf(oid string) string {
	return `(` + lent(probe.TallySetting) + ` -> cast(` + oid + ` as @text))`
}

// tallied adds the standbys' counters to those of the rows, whichever the server's version has.
func tallied(rows, oid string, needs Needs) standIn {
	return standIn{needs: needs, sql: probe.Qualified(`select r.* from ` + rows + `, @jsonb_populate_record(v, (
		select @jsonb_object_agg(key, case when @starts_with(key, 'last')
			then @to_jsonb(greatest(cast(own ->> key as @timestamptz), @to_timestamp(cast(value as @float8))))
			else @to_jsonb(coalesce(cast(own ->> key as @numeric), 0) + cast(value as @numeric)) end)
		from @jsonb_each(` + tallyOf(oid) + `), @to_jsonb(v) own where own -> key is not null)) r`)}
}

// calledFunctions has a row for those that only the standbys have run, too.
var calledFunctions = `(select v from @pg_stat_user_functions v union all
	select @jsonb_populate_record(cast(null as @pg_stat_user_functions), @jsonb_build_object('funcid', p.oid, 'schemaname', nspname, 'funcname', proname))
	from @pg_proc p join @pg_namespace n on n.oid = pronamespace
	where ` + tallyOf("p.oid") + ` -> 'calls' is not null and @pg_stat_get_function_calls(p.oid) is null) called`

// talliedCall is a function that reads one counter, which may be NULL for one that has not begun.
func talliedCall(column, result string) standIn {
	theirs := `cast(` + tallyOf("p") + ` -> '` + column + `' as @float8)`
	sum := `coalesce($name(p) + cast(` + theirs + ` as ` + result + `), $name(p), cast(` + theirs + ` as ` + result + `))`
	if strings.HasPrefix(column, "last") {
		sum = `greatest($name(p), @to_timestamp(` + theirs + `))`
	}
	return standIn{ObjectUse, probe.Qualified(`cast(case when true then (select ` + sum +
		` from (select cast(($first) as @oid) offset 0) argument (p)) else $name(0) end as ` + result + `)`), 1, 1}
}

// resetCall notes what is reset, for probe.Resets.
func resetCall(function, oid string, arguments int) standIn {
	setting := `'` + probe.ResetsPrefix + function + `'`
	return standIn{ResetsUse, probe.Qualified(`cast(case when @set_config(` + setting + `, @concat(@current_setting(` + setting + `, true), ',', ` + oid +
		`), true) is null then null else $name($first) end as @void)`), arguments, arguments}
}

func init() {
	for _, which := range []string{"all", "sys", "user"} {
		for name, oid := range map[string]string{"stat_%_tables": "v.relid", "statio_%_tables": "v.relid", "stat_%_indexes": "v.indexrelid", "statio_%_indexes": "v.indexrelid"} {
			name = "pg_" + strings.Replace(name, "%", which, 1)
			standInViews[name] = tallied("@"+name+" v", oid, ObjectUse)
		}
		columnsThatMatter["pg_stat_"+which+"_tables"] = "seq_scan last_seq_scan seq_tup_read idx_scan last_idx_scan idx_tup_fetch"
	}
	maps.Copy(standInViews, map[string]standIn{
		"pg_stat_user_functions": tallied(calledFunctions, "(v).funcid", ObjectUse),
		"pg_stat_database":       tallied("@pg_stat_database v", "v.datid", DatabaseUse),

		// The counts of plans are those of the backend's copy, if it has one.
		"pg_prepared_statements": {needs: Statements, sql: probe.Qualified(`select r.* from @jsonb_array_elements(` + lent(probe.StatementsSetting) + `) with ordinality e (s, place)
			left join @pg_prepared_statements v on v.name = (s ->> 'alias'),
			@jsonb_populate_record(v, s || @jsonb_build_object('name', ` + lentText("s", "name") + `, 'statement', ` + lentText("s", "statement") + `,
				'generic_plans', coalesce(generic_plans, 0), 'custom_plans', coalesce(custom_plans, 0))) r order by place`)},

		"pg_settings": {needs: Sources, sql: probe.Qualified(`select r.* from @pg_settings v,
			lateral (select ` + lent(probe.StartupSetting) + ` -> @lower(name)) startup (value), @jsonb_populate_record(v, case
				when value = 'null' then @jsonb_build_object('source', 'client', 'reset_val', setting, 'sourcefile', null, 'sourceline', null)
				when value is not null then @jsonb_build_object('reset_val', value) end) r`)},
	})
	maps.Copy(standInCalls, map[string]standIn{
		"pg_stat_get_numscans":            talliedCall("numscans", "@int8"),
		"pg_stat_get_lastscan":            talliedCall("lastscan", "@timestamptz"),
		"pg_stat_get_tuples_returned":     talliedCall("tuples_returned", "@int8"),
		"pg_stat_get_tuples_fetched":      talliedCall("tuples_fetched", "@int8"),
		"pg_stat_get_blocks_fetched":      talliedCall("blocks_fetched", "@int8"),
		"pg_stat_get_blocks_hit":          talliedCall("blocks_hit", "@int8"),
		"pg_stat_get_function_calls":      talliedCall("calls", "@int8"),
		"pg_stat_get_function_total_time": talliedCall("total_time", "@float8"),
		"pg_stat_get_function_self_time":  talliedCall("self_time", "@float8"),

		"pg_stat_have_stats": {ObjectUse, probe.Qualified(`cast(case when ($first) = 'relation' and ` + tallyOf("(array[0$more])[3]") +
			` is not null and (array[0$more])[2] = (select oid from @pg_database where datname = @current_database())
			then true else $name($first$more) end as @bool)`), 3, 3},

		"pg_stat_reset":                          resetCall("pg_stat_reset", "1", 0),
		"pg_stat_reset_single_table_counters":    resetCall("pg_stat_reset_single_table_counters", "cast(($first) as @oid)", 1),
		"pg_stat_reset_single_function_counters": resetCall("pg_stat_reset_single_function_counters", "cast(($first) as @oid)", 1),

		// A backend listens only if a function has told it to.
		"pg_listening_channels": {needs: Channels, sql: probe.Qualified(`@unnest(array(select ` + lentText("c", "name") +
			` from @jsonb_array_elements(` + lent(probe.ChannelsSetting) + `) c) || array(select $name()))$alias`)},
	})
	maps.Copy(otherCalls, map[string]Needs{"pg_prepared_statement": Statements, "pg_stat_force_next_flush": Flushes, "pg_stat_clear_snapshot": ClearsCounters})
}

// changedByName is what code needs of its backend to run these.
var changedByName = map[Kind]Needs{Prepare: Statements, Execute: Statements, Deallocate: Statements, DeallocateAll: Statements, Unlisten: Channels}

// columnsThatMatter lists, for views that are mostly read for others, the columns that a stand-in changes.
var columnsThatMatter = map[string]string{
	"pg_settings":      "source reset_val sourcefile sourceline",
	"pg_stat_database": "xact_commit xact_rollback blks_read blks_hit tup_returned tup_fetched temp_files temp_bytes",
}

// viewNeeds returns what a read of a view that has a stand-in needs.
func (w *walker) viewNeeds(r *pg.RangeVar) Needs {
	needs := standInViews[r.Relname].needs
	if needs == Sources {
		w.Flags |= SeesTimeout
	}
	switch columns, some := columnsThatMatter[r.Relname]; {
	case !some || w.mayReadColumns(r, strings.Fields(columns)):
		if needs == Sources && !w.ownText() {
			w.Flags |= sourceColumns.hidden()
		}
		return needs
	case needs == Sources:
		return 0
	}
	return Counters
}

// mayReadColumns tells whether the statement names one of these columns, or may take whole rows.
func (w *walker) mayReadColumns(r *pg.RangeVar, columns []string) bool {
	s := sqltext.Scanner{Text: w.src.canonical}
	row, mentions := cmp.Or(r.Alias.GetAliasname(), r.Relname), 0
	var previous sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		ahead := s
		next := ahead.Code()
		switch {
		case s.Is(t, "*") && !s.Is(previous, "(") && (next.Kind == sqltext.End || s.Is(next, ",", ")", "from", "into")):
			return true
		case !t.IsName():
		case slices.Contains(columns, s.Name(t)), s.Is(t, "table") && (s.Is(next, r.Relname) || s.Is(next, "pg_catalog")):
			return true
		case s.Name(t) == row && !s.Is(next, "."):
			mentions++
		}
	}
	return mentions != 1 || len(r.Alias.GetColnames()) > 0
}

// aliasFor returns what names a stand-in's result like the call's, if that is a whole column or table and has no name of its own.
func aliasFor(s *sqltext.Scanner, function string, previous sqltext.Token) string {
	next := s.Code()
	if s.Is(previous, "select", "distinct", "from", "join", "lateral", ",") &&
		(next.Kind == sqltext.End || s.Is(next, ",", ")", "from", "into") || next.Kind == sqltext.Word && !s.Is(next, "with") && followsRelation[s.Name(next)]) {
		return " as " + function
	}
	return ""
}

// selectsScans reads the set of a relation's columns that a stored tree uses. It notes if
// those are of a system view, and where pg_stat_all_tables has the scans or pg_settings the sources, or are its whole row.
func (r *treeReader) selectsScans(relation uint32) {
	const firstViewOID, offset = 12000, 7
	last := uint32(9)
	if r.Server < 16 {
		last = 7
	}
	for t := r.token(); t != ")" && t != ""; t = r.token() {
		column, system := parseOID(t)-offset, relation >= firstViewOID && relation < firstUserOID
		if system && (column == 0 || column >= 4 && column <= last) {
			r.flag(r.node, scanColumns.hidden())
		}
		if system && (column == 0 || column == 9 || column >= 14 && column <= 16) {
			r.flag(r.node, sourceColumns.hidden())
		}
	}
}
