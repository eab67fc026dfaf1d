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

// Nor does a cast, a type or an event trigger. But a backend that uses a changed one must read it by an index, and counts that
// until it next publishes its counters, which is between transactions and about once a second. So their rows' versions are
// summed whenever a transaction meets a new count, and once after it has published, which the sum's own scan of pg_cast tells.
// A large pg_type is left out. Each part can use an index that is not counted, or enable_seqscan = off would have it compiled by JIT.
var (
	missCount = Qualified(`@concat(@pg_stat_get_xact_numscans('2661') + @pg_stat_get_xact_numscans('2703') + @pg_stat_get_xact_numscans('3467'))`)
	misses    = `(` + missCount + Qualified(` <> all(array['0', coalesce(@current_setting('holdfast.summed', true), '')]))`)
	types     = Qualified(`case when case when ` + misses + ` then @pg_stat_force_next_flush() is not null
   and @set_config('holdfast.summed', ` + missCount + `, true) is not null
  else @pg_stat_get_xact_numscans('2605') + @pg_stat_get_xact_numscans('2660') = 0 end
 then case when @has_table_privilege('2605'::@oid, 'select') and @has_table_privilege('2606'::@oid, 'select')
  and @has_table_privilege('3466'::@oid, 'select') and @has_table_privilege('1247'::@oid, 'select')
 then @md5(@query_to_xml('select @sum(@hashtextextended(@concat(xmin), oid::@int8))::@text from (
  select oid, xmin from @pg_cast where oid >= 16384::@oid
  union all select oid, xmin from @pg_constraint where contypid >= 16384::@oid
  union all select oid, xmin from @pg_event_trigger where oid >= 0::@oid
  union all select oid, xmin from @pg_type where (select @pg_relation_size(1247) <= 1000000)
   and typname >= ''''::@name and typrelid = 0::@oid and typelem = 0::@oid and oid::@int8 >= 16384) versions', false, true, '')::@text) else 'hidden' end end`)

	// An old snapshot hides the change from the sum, but then the count has not been published either.
	missesUnderSnapshot = misses + Qualified(` and @current_setting('transaction_isolation') <> 'read committed'`)
)

// SummedCatalogs are those that Stirred reads.
var SummedCatalogs = []string{"pg_cast", "pg_constraint", "pg_event_trigger", "pg_namespace", "pg_type"}

// Stirred tells whether the backend has heard of a change to any relation, function or operator since it was last asked. Its other
// columns are a sum of the schemas' names, and one of the casts, types and event triggers. Each is NULL if it is as it was last given.
var Stirred = `select ` + stirred + ` or ` + missesUnderSnapshot + `, ` + schemas + `, ` + types

// Unstirred fails where the backend has heard of such a change, or would give other sums than the texts $2 and $3. It then makes
// the setting that the text $1 names, which no rollback undoes, and fails for as long as it is given that name.
var Unstirred = `select case when pg_catalog.current_setting($1, true) is not null
 or case when ` + stirred + ` or ` + schemas + ` operator(pg_catalog.<>) $2 or ` + types + ` operator(pg_catalog.<>) $3
 then pg_catalog.set_config($1, '', true) is not null and pg_catalog.pg_stat_force_next_flush() is not null end
 then pg_catalog.current_setting('holdfast: the schema may have changed, so this write runs again') end`
