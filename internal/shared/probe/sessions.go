package probe

import "strings"

// Qualified writes each @ of some SQL as pg_catalog, and names that schema in its operators.
// They then all have the same precedence, and bind from the left.
func Qualified(sql string) string {
	pairs := []string{"@", "pg_catalog."}
	for op := range strings.FieldsSeq("= <> <= >= + || -> ->>") {
		pairs = append(pairs, " "+op+" ", " operator(pg_catalog."+op+") ")
	}
	return strings.NewReplacer(pairs...).Replace(sql)
}

// The settings that clients may use.
const (
	// NodeSetting is the name of the node that a backend is on.
	NodeSetting = "holdfast.node"
	// PIDSetting is the session's PID, for code in which pg_backend_pid() cannot be replaced.
	PIDSetting = "holdfast.pid"
	// AddressSetting is an object with its client_addr and client_port.
	AddressSetting = "holdfast.address"
	// PIDsSetting, if it is "backend", has a session see the server's PIDs as they are.
	PIDsSetting = "holdfast.pids"
)

// The settings that carry a census of the fleet to a statement. Each is JSON.
const (
	// OwnersSetting maps each pooled backend's PID to the one that clients see, and back.
	OwnersSetting = "holdfast.owners"
	// ActivitySetting is the rows of pg_stat_activity.
	ActivitySetting = "holdfast.activity"
	// TargetsSetting maps each PID that only a proxy can signal to "t", or to "refused".
	// Under "level" it has client_min_messages.
	TargetsSetting = "holdfast.targets"
)

// SparePIDs is added to the PID of a backend that no session has. Sessions' PIDs start at twice that.
const (
	SparePIDs = 1 << 29
	sparePIDs = "536870912"
	firstPID  = "1073741824"
)

// ForgetActivity lets the transaction see the server's processes afresh.
const ForgetActivity = `select pg_catalog.pg_stat_clear_snapshot()`

// Owners sets OwnersSetting from the text $1, a list of control.Owner. A backend may have changed
// hands since the census began, at the text $2, unless its transaction is older than that.
// Where the server does not tell the age, the census is taken at its word.
var Owners = Qualified(`select @set_config('` + OwnersSetting + `', cast(coalesce(
  @jsonb_object_agg(backend, shown) || @jsonb_object_agg(shown, backend), '{}') as @text), true) is null
 from (select o.backend, case when o.session <> 0 and (o.sure or coalesce(a.state, 'disabled') = 'disabled' or
   coalesce(a.xact_start, case when a.state <> 'idle' then a.state_change end) <= cast($2 as @timestamptz))
  then o.session else o.backend + ` + sparePIDs + ` end
  from @jsonb_to_recordset(cast($1 as @jsonb)) o (backend @int4, session @int4, sure @bool)
  join @pg_stat_get_activity(null) a on a.pid = o.backend) p (backend, shown)`)

// Shown returns an expression for the PID that clients see in place of a backend's.
func Shown(pid string) string {
	return Qualified(`coalesce(cast((select cast(@current_setting('` + OwnersSetting + `') as @jsonb)) ->> cast(` + pid + ` as @text) as @int4), ` + pid + `)`)
}

// IsSession returns a condition that holds if a PID that clients see is a session's.
func IsSession(pid string) string { return `(` + pid + ` >= 2 * ` + sparePIDs + `)` }

// Behind returns an expression for the PID of the backend that stands behind one that clients see.
func Behind(pid string) string {
	return Qualified(`case when ` + pid + ` >= ` + sparePIDs + ` then ` + Shown(pid) + ` else ` + pid + ` end`)
}

// Activity sets ActivitySetting, after Owners. $1 is a list of control.Activity, as bytea in the
// database's encoding. It hides from the current role what the server would.
var Activity = Qualified(`select @set_config('` + ActivitySetting + `', cast(@jsonb_agg(case
  when s.pid is null and a.shown >= ` + sparePIDs + ` then a.shows || '{"application_name": "holdfast"}'
   || case when a.shows ->> 'state' = 'idle' then cast('{"query": ""}' as @jsonb) else '{}' end
  when s.pid is null then a.shows
  else @jsonb_build_object('pid', s.pid, 'usename', s.usename, 'usesysid', r.oid, 'datname', s.datname, 'datid', d.oid,
    'application_name', s.application_name, 'query', '<insufficient privilege>')
   || case when v.visible then s.state || '{"backend_type": "client backend"}' else '{}' end
   || coalesce(a.shows, '{}')
   || case when not v.visible then '{}' when a.own or @starts_with(a.shows ->> 'state', 'idle')
    then s.client || @jsonb_build_object('query', s.state -> 'query') else s.client end
  end) as @text), true) is null
 from (select shown, pid = @pg_backend_pid(), @to_jsonb(a) || @jsonb_build_object('pid', shown, 'leader_pid', ` + Shown("leader_pid") + `)
   from @pg_stat_activity a, lateral (select ` + Shown("pid") + `) p (shown)) a (shown, own, shows)
 full join @jsonb_to_recordset(cast(@convert_from($1, @getdatabaseencoding()) as @jsonb))
  s (pid @int4, usename @name, datname @name, application_name @text, client @jsonb, state @jsonb) on s.pid = a.shown
 left join @pg_roles r on r.rolname = s.usename
 left join @pg_database d on d.datname = s.datname,
 lateral (select coalesce(@pg_has_role(r.oid, 'usage'), false) or (select @pg_has_role('pg_read_all_stats', 'usage'))) v (visible)`)

// What Targets says of the current role's right to signal a user's sessions.
const (
	MaySignal      = 't'
	NeedsSuperuser = 's'
	NeedsRole      = 'r'
)

// Targets sets TargetsSetting. $1 lists {"usename", "pids"}, as bytea in the database's encoding, and the
// text $2 is a JSON object of further entries. It gives a letter for each of the list, and whether the
// role may call pg_cancel_backend and pg_terminate_backend at all.
var Targets = Qualified(`with u as materialized (select place, pids, case
  when (select rolsuper from @pg_roles where rolname = current_user) then 't' when r.rolsuper then 's'
  when @pg_has_role(r.oid, 'usage') or @pg_has_role('pg_signal_backend', 'usage') then 't' else 'r' end as verdict
  from rows from (@jsonb_to_recordset(cast(@convert_from($1, @getdatabaseencoding()) as @jsonb)) as (usename @name, pids @int4[]))
   with ordinality u (usename, pids, place) left join @pg_roles r on r.rolname = usename)
 select (select @string_agg(verdict, '' order by place) from u),
  @has_function_privilege('pg_catalog.pg_cancel_backend(pg_catalog.int4)', 'execute'),
  @has_function_privilege('pg_catalog.pg_terminate_backend(pg_catalog.int4, pg_catalog.int8)', 'execute'),
  @set_config('` + TargetsSetting + `', cast(cast($2 as @jsonb) || @jsonb_build_object('level', @current_setting('client_min_messages')) ||
   (select coalesce(@jsonb_object_agg(pid, case when verdict = 't' then 't' else 'refused' end), '{}') from u, @unnest(pids) pid)
   as @text), true) is null`)

// A statement asks its proxy for a signal by giving the server's own function a negative PID.
// The server then warns at once that there is no such process, and the proxy reads the warning.
// A cancel is the negated PID, and a terminate is that of the PID with its highest bit flipped.
const TerminateBit = 1 << 30

// Asking returns an expression for that negative PID.
func Asking(pid string, terminate bool) string {
	if terminate {
		pid = `@int4xor(` + pid + `, ` + firstPID + `)`
	}
	return Qualified(`@int4um(` + pid + `)`)
}

// SenderChannel carries the PID of the session whose notifications follow, and after them nothing.
const SenderChannel = "holdfast.sender"

// Sign sends the text $1 on SenderChannel.
const Sign = `select pg_catalog.pg_notify('` + SenderChannel + `', $1)`
