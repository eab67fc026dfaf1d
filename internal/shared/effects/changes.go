package effects

import (
	"slices"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Changes says which objects a change of the schema may make do more than they did.
type Changes struct {
	Names []string `json:",omitempty"` // of relations, functions and types, in order
	All   bool     `json:",omitempty"` // they cannot be told
	// In has the schemas, in order, of those names whose other namesakes stay as they are.
	In map[string][]string `json:",omitempty"`
}

// Roles is among the Names of a change that may have renamed a role, and so holds in every database.
const Roles = rights

// maxChanges is the most names that are worth more than a look at the whole catalog.
const maxChanges = 1024

// Add returns the two together.
func (c Changes) Add(other Changes) Changes {
	if c = c.Merge(other); len(c.Names) > maxChanges {
		return Changes{All: true}
	}
	return c
}

// Empty reports whether nothing changes.
func (c Changes) Empty() bool { return !c.All && len(c.Names) == 0 }

// Untold reports whether the statement may change the schema beyond its Changes, by code that is not understood.
func (s *Statement) Untold() bool {
	return s.Flags&Schema != 0 && (s.Changes == nil || s.Flags&anyWrite == anyWrite)
}

// Alters reports whether a change is to an object that the catalog has, as far as its names tell.
func (a *Analyzer) Alters(c *Changes) bool {
	return c != nil && slices.ContainsFunc(c.Names, func(name string) bool {
		n := a.catalog.named(name)
		return len(n.relations)+len(n.functions)+len(n.types) > 0
	})
}

// ListsLocks reports whether any user may run probe.AdvisoryLocks.
func (a *Analyzer) ListsLocks() bool { return !a.Builtin() && !a.catalog.HidesLocks }

// ListsSettings reports whether any user may run probe.Source and probe.Assigned.
func (a *Analyzer) ListsSettings() bool { return !a.catalog.HidesSettings }

// Untriggered reports whether DDL on a direct connection commits unannounced, for lack of the agent's event trigger.
func (a *Analyzer) Untriggered() bool { return a.catalog.Untriggered }

// UnheardSign returns the value of probe.UnheardSign if a backend's check must compare it, and every role may.
func (a *Analyzer) UnheardSign() string {
	if c := a.catalog; c.Untriggered && c.TellsChanges && c.unit(bindingsUnit) != nil {
		return c.unit(bindingsUnit).Sign
	}
	return ""
}

// untriggeredQuery goes by the configuration and the defaults, since the agent's own connection has event_triggers off.
const untriggeredQuery = `select not exists (select from pg_event_trigger where evtfoid = to_regproc('pg_catalog.holdfast_ddl') and evtenabled <> 'D')
	or exists (select from pg_file_settings where lower(name) = 'event_triggers' and setting ~* '^(of|f|n|0)')
	or exists (select from pg_db_role_setting, unnest(setconfig) s where s ~* '^event_triggers=(of|f|n|0)'
		and setdatabase in (0, (select oid from pg_database where datname = current_database())))`

// TellsChanges reports whether any user may run probe.Changed and probe.ClosedSchemas.
func (a *Analyzer) TellsChanges() bool { return a.catalog.TellsChanges }

// changesOf sums up what walker.change has noted.
func changesOf(names []string) *Changes {
	if len(names) == 0 {
		return nil
	}
	c := Changes{All: slices.Contains(names, sqltext.Hole)}.Add(Changes{Names: names})
	c.Names = slices.DeleteFunc(c.Names, func(name string) bool { return name == "" })
	return &c
}

// change notes that the statement changes objects of this name. A hole stands for any, and "" for none.
func (w *walker) change(name string) {
	exact, ok := w.exact(w.src.resolve(name))
	if !ok {
		exact = sqltext.Hole
	}
	w.Changes = append(w.Changes, exact)
}

// changeLast is change for a dotted name.
func (w *walker) changeLast(parts []*pg.Node) {
	if len(parts) > 0 {
		w.change(parts[len(parts)-1].GetString_().GetSval())
	}
}

// defines notes what a DDL statement changes. What only takes effects away need not be complete:
// until the catalog has been read again, its statements are taken to do more than they can.
func (w *walker) defines(tree *pg.Node) {
	w.change("")
	switch n := tree.Node.(type) {
	case *pg.Node_GrantStmt, *pg.Node_AlterDefaultPrivilegesStmt, *pg.Node_AlterOwnerStmt, *pg.Node_ReassignOwnedStmt,
		*pg.Node_CommentStmt, *pg.Node_SecLabelStmt, *pg.Node_CreateStatsStmt, *pg.Node_AlterStatsStmt, *pg.Node_AlterEnumStmt,
		*pg.Node_CreatePublicationStmt, *pg.Node_AlterPublicationStmt, *pg.Node_DropOwnedStmt,
		*pg.Node_IndexStmt: // see indexes
		return
	case *pg.Node_CreateStmt, *pg.Node_CreateForeignTableStmt, *pg.Node_CreateTableAsStmt, *pg.Node_AlterTableStmt,
		*pg.Node_ViewStmt, *pg.Node_CreateSeqStmt, *pg.Node_AlterSeqStmt, *pg.Node_CompositeTypeStmt, *pg.Node_AlterFunctionStmt,
		*pg.Node_CreateTrigStmt, *pg.Node_RuleStmt, *pg.Node_CreatePolicyStmt, *pg.Node_AlterPolicyStmt:
	case *pg.Node_CreateFunctionStmt:
		w.changeLast(n.CreateFunctionStmt.Funcname)
	case *pg.Node_CreateDomainStmt:
		w.changeLast(n.CreateDomainStmt.Domainname)
	case *pg.Node_AlterDomainStmt:
		w.changeLast(n.AlterDomainStmt.TypeName)
	case *pg.Node_CreateEnumStmt:
		w.changeLast(n.CreateEnumStmt.TypeName)
	case *pg.Node_CreateSchemaStmt:
		for _, element := range n.CreateSchemaStmt.SchemaElts {
			w.defines(element)
		}
	case *pg.Node_DropStmt:
		for _, object := range n.DropStmt.Objects {
			w.changeObject(n.DropStmt.RemoveType, object)
		}
	case *pg.Node_RenameStmt:
		w.moves(n.RenameStmt.RenameType, n.RenameStmt.Object)
		if n.RenameStmt.RenameType == pg.ObjectType_OBJECT_ROLE {
			w.change(Roles)
		} else if n.RenameStmt.Subname == "" {
			w.change(n.RenameStmt.Newname)
		}
	case *pg.Node_AlterObjectSchemaStmt:
		w.moves(n.AlterObjectSchemaStmt.ObjectType, n.AlterObjectSchemaStmt.Object)
	default:
		w.Changes = append(w.Changes, sqltext.Hole)
	}
	w.changeMentioned(tree.ProtoReflect())
}

// indexes notes a new index, given how many nodes were in use before its expressions. Most call
// nothing but built-in functions, and one that is built concurrently would keep its table in doubt for hours.
func (w *walker) indexes(n *pg.IndexStmt, uses int) {
	if len(w.Uses) > uses {
		w.change(n.Relation.GetRelname())
	}
}

func (w *walker) moves(of pg.ObjectType, object *pg.Node) {
	if of == pg.ObjectType_OBJECT_SCHEMA || of == pg.ObjectType_OBJECT_EXTENSION {
		w.Changes = append(w.Changes, sqltext.Hole)
	}
	w.changeObject(of, object)
}

// changeObject takes the names that changeMentioned cannot tell from others.
func (w *walker) changeObject(of pg.ObjectType, object *pg.Node) {
	parts := object.GetList().GetItems()
	switch of {
	case pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_POLICY, pg.ObjectType_OBJECT_RULE:
		w.changeLast(parts[:max(0, len(parts)-1)])
	case pg.ObjectType_OBJECT_INDEX:
	default:
		w.changeLast(parts)
		w.changeLast(object.GetTypeName().GetNames())
	}
}

// changeMentioned notes the relations and functions that a statement names, other than in its queries.
func (w *walker) changeMentioned(m protoreflect.Message) {
	switch n := m.Interface().(type) {
	case *pg.RangeVar:
		w.change(n.Relname)
		return
	case *pg.ObjectWithArgs:
		w.changeLast(n.Objname)
		return
	case *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.TableLikeClause:
		return
	}
	for field, value := range m.Range {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				w.changeMentioned(value.List().Get(i).Message())
			}
		default:
			w.changeMentioned(value.Message())
		}
	}
}
