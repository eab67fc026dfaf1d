package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The catalog tells when a name has come to mean another relation, type or function, or one of the bindings. It has no indexes,
// operator classes, foreign servers, publications and the like. A statement that names one rests on the server's own catalog, as on any other rows.

// followedKinds are the objects that the catalog has, and their parts.
var followedKinds = []pg.ObjectType{
	pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_MATVIEW, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_FOREIGN_TABLE,
	pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_POLICY, pg.ObjectType_OBJECT_RULE,
	pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_ATTRIBUTE, pg.ObjectType_OBJECT_DOMAIN, pg.ObjectType_OBJECT_DOMCONSTRAINT,
	pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE, pg.ObjectType_OBJECT_AGGREGATE,
	pg.ObjectType_OBJECT_SCHEMA,
}

// onIndexes are the commands of ALTER TABLE that name an index, or take one in the table's place.
var onIndexes = []pg.AlterTableType{
	pg.AlterTableType_AT_ClusterOn, pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetTableSpace,
	pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions, pg.AlterTableType_AT_ChangeOwner,
}

// renamedOnIndexes are what RENAME may find in an index, whatever kind of relation it names.
var renamedOnIndexes = []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_ATTRIBUTE}

// builtinMethods are the access methods that cannot be dropped.
var builtinMethods = setOf("heap btree hash gist gin spgist brin")

// namesUnfollowed reports whether a part of some DDL names an object that the catalog does not have.
func namesUnfollowed(node any) bool {
	unfollowed := func(kind pg.ObjectType) bool { return !slices.Contains(followedKinds, kind) }
	if n, ok := node.(interface{ GetAccessMethod() string }); ok && n.GetAccessMethod() != "" && !builtinMethods[n.GetAccessMethod()] {
		return true
	}
	switch n := node.(type) {
	case *pg.AlterExtensionContentsStmt:
		return true
	case interface{ GetObjtype() pg.ObjectType }:
		return unfollowed(n.GetObjtype())
	case interface{ GetObjectType() pg.ObjectType }:
		return unfollowed(n.GetObjectType())
	case *pg.DropStmt:
		return unfollowed(n.RemoveType)
	case *pg.RenameStmt:
		return unfollowed(n.RenameType) || slices.Contains(renamedOnIndexes, n.RenameType)
	case *pg.AlterTableCmd:
		return slices.Contains(onIndexes, n.Subtype) || n.Subtype == pg.AlterTableType_AT_SetAccessMethod && !builtinMethods[n.Name]
	case interface{ GetOpclass() []*pg.Node }:
		return len(n.GetOpclass()) > 0
	case *pg.Constraint:
		return n.Indexname != ""
	case *pg.ReplicaIdentityStmt:
		return n.Name != ""
	case *pg.DefineStmt, *pg.CreateRangeStmt, *pg.CreateTransformStmt, *pg.AlterOperatorStmt, *pg.AlterStatsStmt, *pg.AlterEventTrigStmt,
		*pg.CreateOpClassStmt, *pg.CreateOpFamilyStmt, *pg.AlterOpFamilyStmt, *pg.AlterExtensionStmt, *pg.AlterPublicationStmt,
		*pg.AlterFdwStmt, *pg.CreateForeignServerStmt, *pg.AlterForeignServerStmt,
		*pg.CreateUserMappingStmt, *pg.AlterUserMappingStmt, *pg.DropUserMappingStmt:
		return true
	}
	return false
}
