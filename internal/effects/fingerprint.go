package effects

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// fingerprintQuery sums a hash of the version, xmin, of every row that LoadCatalog
// depends on. A hash of their content would come back when a change is undone, and
// a snapshot read in between would then pass for current.
const fingerprintQuery = `with temp_schemas as materialized (select oid from pg_namespace where nspname ~ '^pg_(toast_)?temp_'),
 temp_tables as materialized (select oid from pg_class where relpersistence = 't')
select concat_ws(' ', count(*), sum(hash), hashtext(` + sessionLibraries + `)) from (
 select hash_record_extended((oid, xmin), 1) from pg_class
  where oid >= 16384 and relpersistence <> 't' and relkind not in ('i', 'I', 't')
 union all select hash_record_extended((attrelid, attnum, xmin), 2) from pg_attribute
  where ` + notableColumn + ` and attrelid not in (table temp_tables)
 union all select hash_record_extended((oid, xmin), 3) from pg_namespace where oid not in (table temp_schemas)
 union all select hash_record_extended((oid, xmin), 4) from pg_proc where oid >= 16384 and pronamespace not in (table temp_schemas)
 union all select hash_record_extended((oid, xmin), 5) from pg_type
  where oid >= 16384 and typrelid = 0 and typelem = 0 and typnamespace not in (table temp_schemas)
 union all select hash_record_extended((oid, xmin), 6) from pg_attrdef where adrelid not in (table temp_tables)
 union all select hash_record_extended((oid, xmin), 7) from pg_constraint
  where contype in ('c', 'f') and connamespace not in (table temp_schemas)
 union all select hash_record_extended((oid, xmin), 8) from pg_trigger
  where (not tgisinternal or tgfoid >= 16384 or tgdeferrable) and tgrelid not in (table temp_tables)
 union all select hash_record_extended((oid, xmin), 9) from pg_rewrite where oid >= 16384 and ev_class not in (table temp_tables)
 union all select hash_record_extended((oid, xmin), 10) from pg_policy where polrelid not in (table temp_tables)
 union all select hash_record_extended((indexrelid, indrelid), 11) from pg_index
  where (indexprs is not null or indpred is not null) and indrelid not in (table temp_tables)
 union all select hash_record_extended((inhrelid, inhparent, xmin), 12) from pg_inherits where inhrelid not in (table temp_tables)
 union all select hash_record_extended((oid, xmin), 13) from pg_operator where oid >= 16384 and oprnamespace not in (table temp_schemas)
 union all select hash_record_extended((oid, xmin), 14) from pg_cast where oid >= 16384
 union all select hash_record_extended((oid, xmin), 15) from pg_amproc where oid >= 16384
 union all select hash_record_extended((oid, xmin), 16) from pg_event_trigger
) rows (hash)`

const fingerprintStatement = "holdfast_fingerprint"

// Fingerprint returns a value that changes whenever the snapshot of conn's
// database may have changed. Temporary objects, plain VACUUM and ANALYZE
// leave it as it is. conn must be an idle superuser's connection, and keeps one
// prepared statement. The time taken grows with the number of tables, so a
// caller that polls should wait in proportion.
func Fingerprint(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	if conn.CustomData()[fingerprintStatement] == nil {
		prepare := safeSettings + "prepare " + fingerprintStatement + " as " + fingerprintQuery
		if err := conn.Exec(ctx, prepare).Close(); err != nil {
			return "", fmt.Errorf("prepare the catalog's fingerprint: %w", err)
		}
		conn.CustomData()[fingerprintStatement] = true
	}
	results, err := conn.Exec(ctx, safeSettings+"execute "+fingerprintStatement).ReadAll()
	if err != nil {
		return "", fmt.Errorf("take the catalog's fingerprint: %w", err)
	}
	return string(results[len(results)-1].Rows[0][0]), nil
}
