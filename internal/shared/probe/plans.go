package probe

import "time"

// DiscardPlansIfReloaded returns the statement that discards a backend's plans if it has read the server's
// configuration after a time, which is in microseconds since 2000, as LoadTime gives it. It needs PL/pgSQL.
func DiscardPlansIfReloaded(after int64) string {
	at := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(after) * time.Microsecond)
	return "do $$ begin if pg_catalog.timestamptz_gt(pg_catalog.pg_conf_load_time(), '" + at.Format("2006-01-02 15:04:05.000000") + "+00') then discard plans; end if; end $$"
}

// ClosedSchemas gives a row for each schema that a role needs and may not use. The text $1 is five arrays, each ended by a semicolon.
// The first three are rows of a group, a schema and a function. Unless the function is 0, only a role needs the
// schema that can reach the function: by its own schema, or by that of a trigger, a view or the like that calls it.
// The other two are rows of a group and a function whose role is in it, where 0 stands for the current role and 1 for PUBLIC. The former is group 1.
const ClosedSchemas = `with needs as materialized (
 select g, n, door from rows from (pg_catalog.unnest(pg_catalog.split_part($1, ';', 1)::pg_catalog.oid[]),
  pg_catalog.unnest(pg_catalog.split_part($1, ';', 2)::pg_catalog.oid[]), pg_catalog.unnest(pg_catalog.split_part($1, ';', 3)::pg_catalog.oid[])) d (g, n, f),
 lateral (select null::pg_catalog.oid where f operator(pg_catalog.=) '0'
  union all select pronamespace from pg_catalog.pg_proc where oid operator(pg_catalog.=) f
  union all select pg_catalog.to_regnamespace(pg_catalog.quote_ident((pg_catalog.pg_identify_object_as_address(classid, objid, objsubid)).object_names[1]))::pg_catalog.oid
   from pg_catalog.pg_depend where refclassid operator(pg_catalog.=) 'pg_catalog.pg_proc'::pg_catalog.regclass and refobjid operator(pg_catalog.=) f) doors (door)
 where door is null or door operator(pg_catalog.<>) n
), roles as materialized (
 select distinct g, case when f operator(pg_catalog.=) '1' then '0' else pg_catalog.to_regrole(pg_catalog.quote_ident(case when p.oid is null then current_user when prosecdef then pg_catalog.pg_get_userbyid(proowner)
  else coalesce((select pg_catalog.substring(c, '=(.*)')::pg_catalog.name from pg_catalog.unnest(proconfig) c
   where c operator(pg_catalog.~) '^(role|session_authorization)=(?!none$)' order by c limit 1), session_user) end))::pg_catalog.oid end as who
 from rows from (pg_catalog.unnest(pg_catalog.split_part($1, ';', 4)::pg_catalog.oid[]), pg_catalog.unnest(pg_catalog.split_part($1, ';', 5)::pg_catalog.oid[])) r (g, f)
 left join pg_catalog.pg_proc p on p.oid operator(pg_catalog.=) f
) select distinct n from needs join roles on needs.g operator(pg_catalog.=) roles.g
 where not pg_catalog.has_schema_privilege(who, n, 'usage') and (door is null or pg_catalog.has_schema_privilege(who, door, 'usage'))`

// ClosedSchemasByLists stands in for it where users may not read the catalogs, and takes four more arrays. The sixth has the role of each
// function in the fifth, or 0 for PUBLIC if that is not known. The last three are rows of a function, and the class and OID of an object that calls it.
const ClosedSchemasByLists = `with declared as materialized (
 select g, n, f from rows from (pg_catalog.unnest(pg_catalog.split_part($1, ';', 1)::pg_catalog.oid[]),
  pg_catalog.unnest(pg_catalog.split_part($1, ';', 2)::pg_catalog.oid[]), pg_catalog.unnest(pg_catalog.split_part($1, ';', 3)::pg_catalog.oid[])) d (g, n, f)
), needs as materialized (
 select g, n, case when class operator(pg_catalog.<>) '0' and caller operator(pg_catalog.<>) '0'
  then pg_catalog.to_regnamespace((pg_catalog.pg_identify_object(class, caller, 0)).schema)::pg_catalog.oid end as door
 from (select g, n, 'pg_catalog.pg_proc'::pg_catalog.regclass::pg_catalog.oid, f from declared
  union all select g, n, class, caller from declared join rows from (pg_catalog.unnest(pg_catalog.split_part($1, ';', 7)::pg_catalog.oid[]),
   pg_catalog.unnest(pg_catalog.split_part($1, ';', 8)::pg_catalog.oid[]), pg_catalog.unnest(pg_catalog.split_part($1, ';', 9)::pg_catalog.oid[])) c (called, class, caller)
   on called operator(pg_catalog.=) f) doors (g, n, class, caller)
), roles as materialized (
 select distinct g, case when f operator(pg_catalog.=) '0' then pg_catalog.to_regrole(pg_catalog.quote_ident(current_user))::pg_catalog.oid else owner end as who
 from rows from (pg_catalog.unnest(pg_catalog.split_part($1, ';', 4)::pg_catalog.oid[]),
  pg_catalog.unnest(pg_catalog.split_part($1, ';', 5)::pg_catalog.oid[]), pg_catalog.unnest(pg_catalog.split_part($1, ';', 6)::pg_catalog.oid[])) r (g, f, owner)
) select distinct n from needs join roles on needs.g operator(pg_catalog.=) roles.g
 where (door is null or door operator(pg_catalog.<>) n)
  and not pg_catalog.has_schema_privilege(who, n, 'usage') and (door is null or pg_catalog.has_schema_privilege(who, door, 'usage'))`
