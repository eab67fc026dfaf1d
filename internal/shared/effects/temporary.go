package effects

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Sequelize makes, calls and drops a temporary function in one Query, for each row that it may have to create.

func inTemporarySchema(name []*pg.Node) bool {
	return len(name) == 2 && name[0].GetString_().GetSval() == "pg_temp"
}

// onTemporaryFunctions reports whether DDL makes or drops nothing else. No catalog has those, and code that calls one counts as unknown.
func (w *walker) onTemporaryFunctions(tree *pg.Node) bool {
	if drop := tree.GetDropStmt(); drop != nil {
		return drop.Behavior != pg.DropBehavior_DROP_CASCADE &&
			!slices.ContainsFunc(drop.Objects, func(object *pg.Node) bool { return !inTemporarySchema(object.GetObjectWithArgs().GetObjname()) })
	}
	return inTemporarySchema(tree.GetCreateFunctionStmt().GetFuncname())
}

// onUnknownRelations reports whether DDL only drops or indexes relations whose names the catalog lacks. Those are temporary,
// or the transaction's own, or do not exist. So no other session's statements rest on them.
func (w *walker) onUnknownRelations(tree *pg.Node) bool {
	unknown := func(schema, name string) bool {
		_, exact := w.exact(name)
		w.lack(schema, name)
		return exact && len(w.findAnywhere(name).relations) == 0
	}
	if n := tree.GetIndexStmt(); n != nil {
		return !n.Concurrent && unknown(n.Relation.GetSchemaname(), w.src.resolve(n.Relation.GetRelname()))
	}
	drop := tree.GetDropStmt()
	if kind := drop.GetRemoveType(); kind != pg.ObjectType_OBJECT_TABLE && kind != pg.ObjectType_OBJECT_VIEW && kind != pg.ObjectType_OBJECT_SEQUENCE {
		return false
	}
	return drop.Behavior != pg.DropBehavior_DROP_CASCADE && !slices.ContainsFunc(drop.Objects, func(object *pg.Node) bool { return !unknown(w.qualified(object.GetList().GetItems())) })
}

// temporaryFunction analyses such DDL as a statement of its own.
func (w *walker) temporaryFunction(tree *pg.Node) {
	w.Flags |= writes | Holds
	if drop := tree.GetDropStmt(); drop != nil {
		w.Traits |= DropsTemporaryFunction
		_, w.top.Name = w.qualified(drop.Objects[0].GetObjectWithArgs().GetObjname())
		return
	}
	w.Flags, w.Traits = w.Flags|ReadsAnySetting, w.Traits|MakesTemporaryFunction // by SET ... FROM CURRENT
	_, w.top.Name = w.qualified(tree.GetCreateFunctionStmt().Funcname)
}

// outlastsCall reports whether a routine may leave plans on the backend: its own, or others' made under its settings.
func (r routine) outlastsCall() bool {
	return !inTemporarySchema(r.stmt.Funcname) || slices.ContainsFunc(r.stmt.Options, func(option *pg.Node) bool {
		return option.GetDefElem().GetDefname() == "set" || option.GetDefElem().GetDefname() == "security"
	})
}

// forgetDropped takes Acquires from the statement that made a temporary function, if the last drops it in the same transaction.
func forgetDropped(statements []Statement) {
	const near = 8
	drop := &statements[len(statements)-1]
	for i := len(statements) - 2; drop.Traits&DropsTemporaryFunction != 0 && i >= max(0, len(statements)-near) && statements[i].Kind == Plain; i-- {
		if st := &statements[i]; st.Traits&MakesTemporaryFunction != 0 && st.Name == drop.Name && !st.RunsCode {
			st.Flags &^= Acquires
			return
		}
	}
}

// ShowsTemporarySchema means that a statement's result may tell whether its backend has a temporary schema.
const ShowsTemporarySchema Traits = 1 << 15

// temporarySchemaTraits takes a call of one of PostgreSQL's functions.
func temporarySchemaTraits(name string, args arguments) (traits Traits) {
	if name == "current_schema" || name == "current_schemas" {
		traits = AsksSchema
	}
	if name == "pg_my_temp_schema" || name == "pg_is_other_temp_schema" || name == "current_schemas" && !args.isFalse(0) {
		traits |= ShowsTemporarySchema
	}
	return traits
}

// mayCreateInTemporary takes the search path of a SET clause. Any schema but pg_catalog may be missing, or closed to the role.
func mayCreateInTemporary(path string) bool {
	return strings.Contains(path, "pg_temp") && !strings.HasPrefix(path, "pg_catalog,")
}
