package probe

// A backend forgets that no relation has some file number when it hears that any relation has changed, and that no
// function or operator has some name when any has. Asking again then costs an index scan, which it counts.
const (
	scans = `pg_catalog.pg_stat_get_xact_numscans('3455') operator(pg_catalog.+) pg_catalog.pg_stat_get_xact_numscans('2691')
 operator(pg_catalog.+) pg_catalog.pg_stat_get_xact_numscans('2689')`
	stirred = `(` + scans + `) is distinct from case when pg_catalog.pg_filenode_relation('0', '4294967294') is null
 and pg_catalog.to_regproc('pg_catalog.holdfast_none') is null and pg_catalog.to_regoper('pg_catalog.@#@') is null
 and pg_catalog.current_setting('track_counts') operator(pg_catalog.=) 'on'
 then ` + scans + ` end`
)

// A renamed schema touches none of those. It has every prepared statement analysed again, as a change of search_path does too,
// and only then is the constant 'now' of the present transaction. So only then are the schemas' names summed, and their table locked.
// The names come from the backend's cache, which no old snapshot holds back.
const schemas = `case when 'now'::pg_catalog.timestamptz operator(pg_catalog.=) pg_catalog.now() and pg_catalog.has_table_privilege('2615'::pg_catalog.oid, 'select')
 then pg_catalog.md5(pg_catalog.query_to_xml('select pg_catalog.sum(pg_catalog.hashtextextended(oid::pg_catalog.regnamespace::pg_catalog.text, oid::pg_catalog.int8))::pg_catalog.text
  from pg_catalog.pg_namespace where oid operator(pg_catalog.>=) 2200::pg_catalog.oid and nspname operator(pg_catalog.!~) ''^pg_'' ', false, true, '')::pg_catalog.text) end`

// Stirred tells whether the backend has heard of a change to any relation, function or operator since it was last asked.
// Its second column is a sum of the schemas' names, or NULL if those are as it last gave them.
const Stirred = `select ` + stirred + `, ` + schemas

// Unstirred fails where Stirred would be true, or give another sum than the text $2. It then makes the setting
// that the text $1 names, which no rollback undoes, and fails for as long as it is given that name.
const Unstirred = `select case when pg_catalog.current_setting($1, true) is not null
 or case when ` + stirred + ` or ` + schemas + ` operator(pg_catalog.<>) $2 then pg_catalog.set_config($1, '', true) is not null end
 then pg_catalog.current_setting('holdfast: the schema may have changed, so this write runs again') end`
