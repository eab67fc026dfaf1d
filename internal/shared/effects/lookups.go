package effects

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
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
		query_to_xml cursor_to_xml table_to_xml schema_to_xml database_to_xml ts_parse ts_token_type jsonb_populate_record_valid`)
	plainPrefixes = strings.Fields(`regexp_ regr_ pg_advisory_ pg_try_advisory_ pg_notify pg_sleep pg_current_ pg_backend_pid pg_trigger_depth
		pg_logical_emit_message pg_column_size pg_lsn pg_snapshot pg_is_in_recovery pg_catalog`)
)

// builtinNode returns what a use of one of PostgreSQL's functions or types says of a statement, if anything.
func builtinNode(name string) nodeID {
	starts := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	switch {
	case builtinFlags[name]&leans != 0:
		return readsAnyTable
	case name == "random", name == "random_normal", name == "timeofday":
		return disguisesFresh
	case name == "current_query":
		return readsQueryText
	case name == "system_user":
		return readsLogin
	case name == UUID7:
		return makesUUID7
	case wallClocks[name]:
		return readsWallClock
	case builtinInputs[name] == catalogRows:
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
		w.use(clockNode(name))
	}
}

// spellsAll reports whether a statement is the usual DDL of a migration, whose objects are all among its words.
func spellsAll(tree *pg.Node) bool {
	switch tree.Node.(type) {
	case *pg.Node_CreateStmt, *pg.Node_AlterTableStmt, *pg.Node_IndexStmt, *pg.Node_ViewStmt, *pg.Node_CreateSeqStmt, *pg.Node_CreateEnumStmt,
		*pg.Node_CreateSchemaStmt, *pg.Node_DropStmt, *pg.Node_RenameStmt, *pg.Node_CommentStmt, *pg.Node_GrantStmt:
		return !contains([]*pg.Node{tree}, func(node any) bool {
			n, ok := node.(interface{ GetBehavior() pg.DropBehavior })
			return ok && n.GetBehavior() == pg.DropBehavior_DROP_CASCADE
		})
	}
	return false
}

// noteWords is for such DDL, most of whose names no analysis needs. Any of them may be an object's.
func (w *walker) noteWords(node any) {
	var word string
	switch n := node.(type) {
	case *pg.A_Const:
		return
	case *pg.JsonFuncExpr, *pg.JsonTable:
		w.use(looksUpNames)
	case *pg.String:
		word = n.Sval
	case *pg.RangeVar:
		word = n.Relname
	case *pg.SQLValueFunction:
		if n.Op == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA {
			w.use(looksUpNames)
		}
	}
	if name, ok := w.exact(w.src.resolve(word)); !ok {
		w.use(looksUpNames)
	} else if name != "" && !slices.Contains(w.top.words, name) {
		w.top.words = append(w.top.words, name)
		w.useBuiltin(name)
	}
	eachChild(node, w.noteWords)
}

// mayHideLookup reports whether a word may name a function, or a type or relation that is made of a lookup type or has checks.
func (c *catalog) mayHideLookup(name string) bool {
	a, n := newAnalysis(c), c.named(name)
	return name == "nextval" || len(n.functions) > 0 || a.anyActs(n.types) || a.reached.lookups
}
