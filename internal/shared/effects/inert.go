package effects

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// No catalog shows what a transaction's own DDL has added. If that is only plain tables,
// columns and indexes, an insert still sets off nothing but what its analysis knows.

// isInert reports whether DDL leaves no code for an insert to run, beside PostgreSQL's own that has no effects.
func (w *walker) isInert(tree *pg.Node) bool {
	switch n := tree.Node.(type) {
	case *pg.Node_CreateStmt:
		if len(n.CreateStmt.InhRelations) > 0 || n.CreateStmt.IfNotExists || n.CreateStmt.OfTypename != nil {
			return false
		}
	case *pg.Node_CreateSchemaStmt:
		if len(n.CreateSchemaStmt.SchemaElts) > 0 {
			return false
		}
	case *pg.Node_IndexStmt, *pg.Node_AlterTableStmt, *pg.Node_CommentStmt, *pg.Node_GrantStmt:
	default:
		return false
	}
	return !w.anyActs([]object{{Node: w.catalog.DDL}}) && !contains([]*pg.Node{tree}, w.mayAddCode)
}

func (w *walker) mayAddCode(node any) bool {
	switch n := node.(type) {
	case *pg.TableLikeClause:
		return true
	case *pg.AlterTableCmd:
		return !slices.Contains([]pg.AlterTableType{pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_AddConstraint, pg.AlterTableType_AT_ChangeOwner}, n.Subtype)
	case *pg.FuncCall:
		_, name := w.qualified(n.Funcname)
		volatile, builtin := w.catalog.builtins[name]
		return !builtin || builtinEffects(name, volatile)&^TransactionTime != 0 || argumentsMatter[name] != 0 || len(w.find(name).functions) > 0
	case *pg.A_Expr:
		_, name := w.qualified(n.Name)
		return w.anyActs(w.catalog.operators[name])
	case *pg.TypeName:
		_, name := w.qualified(n.Names)
		_, builtin := w.catalog.builtins[name]
		types := w.find(name).types
		return !builtin && len(types) == 0 && !strings.Contains(name, "serial") || w.typeActs([]byte(name)) ||
			slices.ContainsFunc(types, func(t object) bool { return w.anyActs([]object{{Node: t.Node.at(typeDefault)}}) })
	}
	return false
}

// target is the table of a statement that is an INSERT or a COPY FROM.
type target struct {
	name   string
	lacked bool // by the catalog
}

func targetOf(tree *pg.Node) *pg.RangeVar {
	if n := tree.GetCopyStmt(); n.GetIsFrom() {
		return n.Relation
	}
	return tree.GetInsertStmt().GetRelation()
}

// settleTarget adds what a target that the catalog lacks may do, once it is known what the statement does without that.
func (w *walker) settleTarget(s *Statement) {
	if w.dependency() == OnOwnRows && w.Flags&anyWrite != anyWrite && w.Flags&unseen == 0 &&
		!slices.Contains(w.Sequences, 0) && (!w.target.lacked || len(w.Sequences) < maxSequences) {
		s.Into = w.target.name
	}
	if w.target.lacked {
		w.Flags |= notProven | unseen
		w.advanceUnknown()
	}
}
