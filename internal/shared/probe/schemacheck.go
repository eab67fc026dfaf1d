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
const FailingSchemaCheck = failsIf + invalidated + thenFails

const (
	failsIf = `select case when pg_catalog.current_setting($1, true) is not null
 or case when `
	thenFails = ` then pg_catalog.set_config($1, '', true) is not null end
 then pg_catalog.current_setting('holdfast: the schema may have changed, so this write runs again') end`
)

// UnheardSign sums up users' casts, operator classes and the names of schemas. No count of scans shows a change to those.
const UnheardSign = `(select pg_catalog.concat(pg_catalog.sum(pg_catalog.hashtextextended(version, '0'))) from (
 select pg_catalog.concat(oid, ' ', xmin) from pg_catalog.pg_cast where oid operator(pg_catalog.>=) '16384'
 union all select pg_catalog.concat(oid, ' ', xmin) from pg_catalog.pg_amproc where oid operator(pg_catalog.>=) '16384'
 union all select pg_catalog.concat(oid, ' ', nspname) from pg_catalog.pg_namespace where nspname operator(pg_catalog.!~) '^pg_') versions (version))`

// These are the checks for a database without the event trigger. They also take the UnheardSign that is known, as their last text.
const (
	SignedSchemaCheck        = SchemaCheck + ` or ` + UnheardSign + ` operator(pg_catalog.<>) $1`
	FailingSignedSchemaCheck = failsIf + invalidated + ` or ` + UnheardSign + ` operator(pg_catalog.<>) $2` + thenFails
)

// IdleDomain finds a domain of PostgreSQL's own that has no constraint, and that programs do not use.
const IdleDomain = `select oid from pg_type where typname = 'time_stamp' and typtype = 'd' and typnamespace = to_regnamespace('information_schema')`

// DomainVersion differs if a row of pg_type has another name, schema or default.
const DomainVersion = `pg_catalog.hashtextextended(pg_catalog.concat(oid, ' ', typnamespace, ' ', typname, ' ', typdefaultbin), '0')`

// A backend forgets every domain's constraints when any constraint changes, and reading those of the IdleDomain again costs an index scan.
func constraintsChanged(idle string) string {
	const scans = `pg_catalog.pg_stat_get_xact_numscans('2666')`
	return ` or ` + scans + ` is distinct from case when pg_catalog.domain_in(null, ` + idle + `::pg_catalog.oid, '-1') is null then ` + scans + ` end`
}

// ConstraintCheck returns the check for statements that rest on domains, but neither name one nor take its default.
// The OID of the IdleDomain is in the text, since a statement without parameters is planned only once.
func ConstraintCheck(idle string) string { return SchemaCheck + constraintsChanged("'"+idle+"'") }

// No cache shows the rest, so the rows are compared. A snapshot from before a change shows only that the row has been replaced.
// That locks pg_type until the transaction ends.
func domainsChanged(idle, oids, versions string) string {
	return constraintsChanged(idle) + `
 or ` + versions + `::pg_catalog.int8 operator(pg_catalog.<>) (select coalesce(pg_catalog.bit_xor(` + DomainVersion + `), '0') from pg_catalog.pg_type
 where oid operator(pg_catalog.=) any (` + oids + `::pg_catalog.oid[])
 and (xmax operator(pg_catalog.=) '0'::pg_catalog.xid or pg_catalog.current_setting('transaction_isolation') operator(pg_catalog.=) 'read committed'))`
}

// hiddenList keeps the planner from seeing the OIDs in a parameter, or it would never keep a plan.
func hiddenList(oids string) string {
	return `(select pg_catalog.string_to_array(` + oids + `, ',')::pg_catalog.oid[])`
}

// DomainCheckOf returns DomainCheck with those values, which are numerals, in its text. It is then planned once, and not six times.
func DomainCheckOf(idle, oids, versions string) string {
	return SchemaCheck + domainsChanged("'"+idle+"'", "'{"+oids+"}'", "'"+versions+"'")
}

// These are the checks for the others. Their last three texts are the OID of the IdleDomain,
// the domains' OIDs with commas, and the exclusive or of the DomainVersion that is known of each.
var (
	DomainCheck        = SchemaCheck + domainsChanged("$1", hiddenList("$2"), "$3")
	FailingDomainCheck = failsIf + invalidated + domainsChanged("$2", hiddenList("$3"), "$4") + thenFails
)
