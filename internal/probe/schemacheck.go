package probe

// A backend forgets that no relation has some file number when it has an invalidation for any relation, and that no function or
// operator has some name when it has one for any of those. Asking again then costs an index scan, which it counts. That leaves no lock.
const (
	scans = `pg_catalog.pg_stat_get_xact_numscans('3455') operator(pg_catalog.+) pg_catalog.pg_stat_get_xact_numscans('2691')
 operator(pg_catalog.+) pg_catalog.pg_stat_get_xact_numscans('2689')`
	invalidated = `(` + scans + `) is distinct from case when pg_catalog.pg_filenode_relation('0', '4294967294') is null
 and pg_catalog.to_regproc('pg_catalog.holdfast_none') is null and pg_catalog.to_regoper('pg_catalog.@#@') is null
 and pg_catalog.current_setting('track_counts') operator(pg_catalog.=) 'on'
 then ` + scans + ` end`
)

// SchemaCheck tells whether the backend has had an invalidation for any relation, function or operator since it was last asked.
const SchemaCheck = `select ` + invalidated

// FailingSchemaCheck fails where that is so. It then makes the setting that the text $1 names,
// which no rollback undoes, and fails for as long as it is given that name.
const FailingSchemaCheck = `select case when pg_catalog.current_setting($1, true) is not null
 or case when ` + invalidated + ` then pg_catalog.set_config($1, '', true) is not null end
 then pg_catalog.current_setting('holdfast: the schema may have changed, so this write runs again') end`
