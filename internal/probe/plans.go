package probe

import "time"

// DiscardPlansIfReloaded returns the statement that discards a backend's plans if it has read the server's
// configuration after a time, which is in microseconds since 2000, as LoadTime gives it. It needs PL/pgSQL.
func DiscardPlansIfReloaded(after int64) string {
	at := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(after) * time.Microsecond)
	return "do $$ begin if pg_catalog.timestamptz_gt(pg_catalog.pg_conf_load_time(), '" + at.Format("2006-01-02 15:04:05.000000") + "+00') then discard plans; end if; end $$"
}

// ClosedSchemas gives a row for each schema that the current role may not use, of those whose OIDs the text $1 lists between commas.
const ClosedSchemas = `select n from pg_catalog.unnest(pg_catalog.string_to_array($1, ',')::pg_catalog.oid[]) n
 where not pg_catalog.has_schema_privilege(n, 'usage')`
