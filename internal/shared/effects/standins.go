package effects

import (
	"strings"

	"holdfast/internal/shared/probe"
)

// A standIn is the SQL that Rewrite puts in place of a view or a call, with the same types and column names.
// For a call it may hold $name, $first for the first argument, $more for the rest with their comma, $pid,
// and $alias for a name after a set, which no expression can pass on.
type standIn struct {
	needs       Needs
	sql         string
	least, most int // arguments
}

func (s standIn) takes(arguments int) bool { return arguments >= s.least && arguments <= s.most }

var standInViews = map[string]standIn{
	"pg_stat_activity": {needs: Owners | Activity, sql: probe.Qualified(`select * from @jsonb_populate_recordset(
		cast(null as @pg_stat_activity), cast(@current_setting('` + probe.ActivitySetting + `') as @jsonb))`)},

	// A session's row is made from its activity. Any other is the server's.
	tlsView: {needs: Owners | Activity, sql: probe.Qualified(`select r.* from @jsonb_array_elements(cast(@current_setting('`+probe.ActivitySetting+`') as @jsonb)) a,
		@jsonb_populate_record(cast(null as @pg_stat_ssl), a) r where `+probe.IsSession("r.pid")+` and a ->> 'client_port' is not null
		union all `) + withPIDs(tlsView).where("not "+probe.IsSession("r.pid")).sql},

	"pg_locks":                      withPIDs("pg_locks").where(notAGuard),
	"pg_aios":                       withPIDs("pg_aios"),
	"pg_stat_gssapi":                withPIDs("pg_stat_gssapi"),
	"pg_stat_progress_analyze":      withPIDs("pg_stat_progress_analyze"),
	"pg_stat_progress_cluster":      withPIDs("pg_stat_progress_cluster"),
	"pg_stat_progress_copy":         withPIDs("pg_stat_progress_copy"),
	"pg_stat_progress_vacuum":       withPIDs("pg_stat_progress_vacuum"),
	"pg_stat_progress_create_index": withPIDs("pg_stat_progress_create_index", "current_locker_pid"),
}

// withPIDs changes a view's pid, and those other columns, whatever further ones its version has.
func withPIDs(view string, others ...string) standIn {
	changes := "'pid', " + probe.Shown("v.pid")
	for _, column := range others {
		changes += ", '" + column + "', " + probe.Shown("v."+column)
	}
	return standIn{needs: Owners, sql: probe.Qualified(`select r.* from @` + view + ` v, @jsonb_populate_record(v, @jsonb_build_object(` + changes + `)) r`)}
}

// notAGuard leaves out the locks that commits take for the proxy's sake.
const notAGuard = `not (v.locktype = 'advisory' and v.classid = ` + probe.GuardClass + ` and v.objsubid = 2)`

func (s standIn) where(condition string) standIn {
	s.sql += " where " + probe.Qualified(condition)
	return s
}

// CASE takes its column name from its ELSE branch, and CAST lets it stand wherever a call can, FROM included.
var standInCalls = map[string]standIn{
	"lastval": sequenceValue(0, `',0='`),
	"currval": sequenceValue(1, `@concat(',', cast(cast(($first) as @regclass) as @oid), '=')`),

	"current_setting": {ComputedNames, `$name(` + probe.Unhidden("$first") + `$more)`, 2, 2},

	"pg_backend_pid":       {needs: OwnPID, sql: probe.Qualified(`cast(case when true then $pid else $name() end as @int4)`)},
	"pg_cancel_backend":    signal(false),
	"pg_terminate_backend": signal(true),

	"inet_client_addr": ofClient("client_addr", "@inet"),
	"inet_client_port": ofClient("client_port", "@int4"),

	"pg_blocking_pids":               ofBackend("@int4[]", blockers),
	"pg_safe_snapshot_blocking_pids": ofBackend("@int4[]", blockers),
	"pg_stat_get_backend_pid":        ofBackend("@int4", `(select `+probe.Shown("b")+` from $name(p) b)`),

	"pg_log_backend_memory_contexts": takesPID,
	"pg_stat_get_backend_io":         takesPID,
	"pg_stat_get_backend_wal":        takesPID,
	"pg_stat_reset_backend_stats":    takesPID,
}

// sequenceValue takes the value from probe.SequenceSetting if that has an entry that starts with key.
func sequenceValue(arguments int, key string) standIn {
	const values = `@current_setting('` + probe.SequenceSetting + `', true)`
	return standIn{least: arguments, most: arguments, sql: probe.Qualified(`cast(case when @strpos(` + values + `, ` + key + `) <> 0` +
		` then cast(@split_part(@split_part(` + values + `, ` + key + `, 2), ',', 1) as @int8) else $name($first) end as @int8)`)}
}

// ofClient takes a field of probe.AddressSetting, if that has been lent.
func ofClient(field, result string) standIn {
	const address = `@current_setting('` + probe.AddressSetting + `', true)`
	return standIn{needs: Address, sql: probe.Qualified(`cast(case when ` + address + ` <> '' then cast(cast(` + address + ` as @jsonb) ->> '` + field + `' as ` + result + `) else $name() end as ` + result + `)`)}
}

// fromArgument computes a call's first argument once, as p.
const fromArgument = ` from (select cast(($first) as @int4) offset 0) argument (p) where p is not null`

var (
	blockers = `array(select ` + probe.Shown("b") + ` from @unnest($name(` + probe.Behind("p") + `)) b)`
	takesPID = standIn{Owners, probe.Qualified(`$name((select ` + probe.Behind("p") + fromArgument + `))`), 1, 1}
)

func ofBackend(result, value string) standIn {
	return standIn{Owners, probe.Qualified(`cast(case when true then (select ` + value + fromArgument + `) else $name(0) end as ` + result + `)`), 1, 1}
}

// signal asks the proxy for a signal, unless the PID is nothing to it. The session's own goes to its backend as well.
// The argument is computed once, and may be a set, so it is kept in a setting and stands in no CASE or subquery.
func signal(terminate bool) standIn {
	const (
		targets = `(select cast(@current_setting('` + probe.TargetsSetting + `') as @jsonb))`
		kept    = `@current_setting('holdfast.argument')`
		pid     = `cast(nullif(` + kept + `, '') as @int4)`
		verdict = `(` + targets + ` ->> ` + kept + `)`
	)
	sql := `cast((cast(case when true then '{f,t}' else cast($name(0) as @text) end as @bool[]))[
		cast(@set_config('holdfast.argument', cast(cast(($first) as @int4) as @text), true) is not null as @int4) + cast(case
			when ` + verdict + ` is null then $name(` + pid + `$more)
			when @set_config('client_min_messages', 'warning', true) is null or $name(` + probe.Asking(pid, terminate) + `$more)
				or @set_config('client_min_messages', ` + targets + ` ->> 'level', true) is null then null
			when cast(` + verdict + ` as @bool) and ` + pid + ` = $pid then $name(@pg_backend_pid())
			else true end as @int4)] as @bool)`
	s := standIn{Signals, probe.Qualified(strings.Join(strings.Fields(sql), " ")), 1, 1}
	if terminate {
		s.most++
	}
	return s
}
