package probe

// Changed tells, inside a transaction whose DDL was computed, which relations, functions and types it
// may have changed: their names, between newlines, or NULL if it has changed more than can be named.
// DDL locks each relation that it changes, and pg_authid for a role. Of other objects, it has written rows that are no older than itself.
var Changed = ownTransaction.Replace(`select case when coalesce(pg_catalog.bool_and(name ~ '^[ -~]+$'), true)
  then coalesce(pg_catalog.string_agg(name::pg_catalog.text, pg_catalog.chr(10)), '') end from (
 select relname from pg_catalog.pg_class where not relpersistence = 't' and oid = any(array(select relation from pg_catalog.pg_locks
  where pid = pg_catalog.pg_backend_pid() and not mode = any('{AccessShareLock,RowShareLock,RowExclusiveLock,SIReadLock}')))
 union select relname from pg_catalog.pg_class where not relpersistence = 't' and exists (select from pg_catalog.pg_namespace where oid USERS and FRESH)
  and relnamespace = any(array(select oid from pg_catalog.pg_namespace where oid USERS and FRESH))
 union select proname from pg_catalog.pg_proc where oid USERS and FRESH
 union select typname from pg_catalog.pg_type where typrelid = 0::pg_catalog.oid and typelem = 0::pg_catalog.oid
  and (FRESH or typnamespace = any(array(select oid from pg_catalog.pg_namespace where oid USERS and FRESH)))
 union select typname from pg_catalog.pg_type where oid = any(array(select contypid from pg_catalog.pg_constraint where contypid USERS and FRESH))
 union select 'pg_authid' from pg_catalog.pg_locks where pid = pg_catalog.pg_backend_pid() and relation = 1260::pg_catalog.oid and mode = 'RowExclusiveLock'
 union select '' from pg_catalog.pg_operator where oid USERS and FRESH
 union select '' from pg_catalog.pg_cast where oid USERS and FRESH
 union select '' from pg_catalog.pg_amproc where oid USERS and FRESH
 union select '' from pg_catalog.pg_event_trigger where FRESH) changed (name)`)

// MayAskChanged tells whether every user has the rights that Changed and ClosedSchemas need.
const MayAskChanged = `select bool_and(has_table_privilege('public', name, 'select')) and has_function_privilege('public', 'pg_lock_status()', 'execute')
 from unnest('{pg_class,pg_locks,pg_namespace,pg_proc,pg_type,pg_constraint,pg_operator,pg_cast,pg_amproc,pg_event_trigger,pg_depend}'::text[]) name`
