package probe

import "strings"

// Places tells, inside a transaction, in which schemas it has changed objects of some names. It takes those between newlines. Between spaces
// it gives each object's OID and, unless that is gone, a colon and in hexadecimal its schema, a zero byte and its name.
// A schema that may have been renamed is listed as an object in itself, without a name.
// The signs are those of Changed, and the lock on a function or a type that has been dropped. It gives NULL under a snapshot that may be older than the objects.
var Places = ownTransaction.Replace(`with locked (classid, oid) as materialized (select coalesce(classid, 1259::pg_catalog.oid), coalesce(objid, relation) from pg_catalog.pg_locks
  where pid = pg_catalog.pg_backend_pid() and locktype = any('{relation,object}') and not mode = any('{AccessShareLock,RowShareLock,RowExclusiveLock,SIReadLock}'))
select pg_catalog.string_agg(pg_catalog.concat(oid, ':', (select pg_catalog.concat(HEX(nspname), '00', HEX(name)) from pg_catalog.pg_namespace n where n.oid = schema)), ' ') from (
 select l.oid, (select relnamespace from pg_catalog.pg_class c where c.oid = l.oid and classid = 1259::pg_catalog.oid),
  (select relname from pg_catalog.pg_class c where c.oid = l.oid) from locked l
 union all select oid, oid, '' from pg_catalog.pg_namespace where oid USERS and FRESH
 union all select oid, pronamespace, proname from pg_catalog.pg_proc where proname = NAMES and FRESH
 union all select oid, typnamespace, typname from pg_catalog.pg_type where typname = NAMES and (FRESH or typtype = 'd' and
  exists (select from pg_catalog.pg_constraint where contypid = pg_type.oid and FRESH))) changed (oid, schema, name)
where pg_catalog.current_setting('transaction_isolation') = 'read committed'`)

var ownTransaction = strings.NewReplacer(
	" = NAMES", " operator(pg_catalog.=) any(pg_catalog.string_to_array($1, pg_catalog.chr(10))::pg_catalog.name[])",
	" = ", " operator(pg_catalog.=) ", " ~ ", " operator(pg_catalog.~) ",
	"FRESH", "pg_catalog.age(xmin) operator(pg_catalog.<=) 0 and pg_catalog.age(xmin) operator(pg_catalog.>=) -100000000",
	"USERS", "operator(pg_catalog.>=) 16384::pg_catalog.oid",
	"HEX(nspname)", storedInHex("nspname"), "HEX(name)", storedInHex("name"),
)

func storedInHex(column string) string {
	return "pg_catalog.encode(pg_catalog.convert_to(" + column + "::pg_catalog.text, pg_catalog.getdatabaseencoding()), 'hex')"
}
