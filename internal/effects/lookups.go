package effects

import (
	"slices"
	"strings"
)

// Some types and functions look an object up by a name, or the name by its OID, that is only known as they run.

// lookupTypes are the OIDs of the reg* types and aclitem, and of their arrays.
const lookupTypes = "24,1008,1033,1034,2202,2203,2204,2205,2206,2207,2208,2209,2210,2211,3734,3735,3769,3770,4089,4090,4096,4097,4191,4192"

var isLookupType = func() map[uint32]bool {
	set := map[uint32]bool{}
	for oid := range strings.SplitSeq(lookupTypes, ",") {
		set[parseOID(oid)] = true
	}
	return set
}()

// A function or a type of PostgreSQL's looks names up if its name has one of lookupPrefixes, and none of plainPrefixes. Those of
// text search do not count, since any change to its objects bars every replay. Nor does nextval, whose argument the analysis follows.
var (
	lookupPrefixes = strings.Fields(`pg_ reg _reg to_reg acl _acl hash_acl makeaclitem has_ enum_ current_schema format_type oidvectortypes row_security_active
		currval setval brin_ gin_clean_ currtid array_in record_in domain_in range_in multirange_in satisfies_hash_partition nameconcatoid
		query_to_xml cursor_to_xml table_to_xml schema_to_xml database_to_xml ts_parse ts_token_type`)
	plainPrefixes = strings.Fields(`regexp_ regr_ pg_advisory_ pg_try_advisory_ pg_notify pg_sleep pg_current_ pg_backend_pid pg_trigger_depth
		pg_logical_emit_message pg_column_size pg_lsn pg_snapshot pg_is_in_recovery pg_catalog`)
)

// builtinNode returns what a use of one of PostgreSQL's functions or types says of a statement, if anything.
func builtinNode(name string) nodeID {
	starts := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	switch {
	case builtinFlags[name]&leans != 0:
		return readsAnyTable
	case readsCatalog(name):
		return readsCatalogs
	case slices.ContainsFunc(lookupPrefixes, starts) && !slices.ContainsFunc(plainPrefixes, starts):
		return looksUpNames
	}
	return 0
}

func typeNode(oid uint32) nodeID {
	if isLookupType[oid] {
		return looksUpNames
	}
	return userNode(ofType, oid, typeValue)
}

// useBuiltin notes a name that may be that of such a function or type.
func (w *walker) useBuiltin(name string) {
	if _, builtin := w.catalog.builtins[strings.TrimPrefix(name, "_")]; builtin || w.catalog.Builtins == "" {
		w.use(builtinNode(name))
	}
}
