package session

import (
	"maps"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/query"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// utility runs a statement that has no plan, and returns its command tag.
func (s *Session) utility(node *pg.Node, emit func([]value.Value)) string {
	switch n := node.Node.(type) {
	case *pg.Node_TransactionStmt:
		return s.control(n.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return s.set(n.VariableSetStmt)
	case *pg.Node_VariableShowStmt:
		emit([]value.Value{value.String(s.sql.Settings.Get(n.VariableShowStmt.Name))})
		return "SHOW"
	case *pg.Node_CopyStmt:
		return "COPY " + strconv.Itoa(s.sql.Copy(n.CopyStmt, s.openCopy))
	case *pg.Node_PrepareStmt:
		types := []value.Type{}
		for _, name := range n.PrepareStmt.Argtypes {
			t, _ := query.TypeOf(name.GetTypeName())
			types = append(types, t)
		}
		s.remember(n.PrepareStmt.Name, s.prepare(n.PrepareStmt.Query, types))
		return "PREPARE"
	case *pg.Node_DeallocateStmt:
		if n.DeallocateStmt.Isall {
			s.deallocateAll()
			return "DEALLOCATE ALL"
		}
		s.statement(n.DeallocateStmt.Name)
		delete(s.statements, n.DeallocateStmt.Name)
		return "DEALLOCATE"
	case *pg.Node_DiscardStmt:
		return s.discard(n.DiscardStmt.Target)
	case *pg.Node_UnlistenStmt: // no session can be listening
		return "UNLISTEN"
	case *pg.Node_ClosePortalStmt:
		if name := n.ClosePortalStmt.Portalname; name != "" {
			s.portal(name)
			delete(s.portals, name)
			return "CLOSE CURSOR"
		}
		clear(s.portals)
		return "CLOSE CURSOR ALL"
	case *pg.Node_ConstraintsSetStmt:
		return "SET CONSTRAINTS" // no constraint here can be deferred
	case *pg.Node_LockStmt:
		s.lock(n.LockStmt)
		return "LOCK TABLE"
	case *pg.Node_VacuumStmt:
		return s.vacuum(n.VacuumStmt)
	case *pg.Node_CheckPointStmt:
		if err := s.sql.Store.Checkpoint(); err != nil {
			sqlerr.Raise("58030", "checkpoint failed: %v", err)
		}
		return "CHECKPOINT"
	case *pg.Node_AlterSystemStmt:
		set := n.AlterSystemStmt.Setstmt
		return s.alone("ALTER SYSTEM", func() { s.sql.Host.AlterSystem(set.Name, settingText(set)) })
	}
	return s.sql.Define(node)
}

// settingText gives the value of a SET, or nil for a reset.
func settingText(n *pg.VariableSetStmt) *string {
	if n.Kind != pg.VariableSetKind_VAR_SET_VALUE {
		return nil
	}
	name := strings.ToLower(n.Name)
	if len(n.Args) > 1 && name != "search_path" && name != "datestyle" {
		sqlerr.Raise("22023", "SET %s takes only one argument", n.Name)
	}
	texts := make([]string, len(n.Args))
	for i, arg := range n.Args {
		if texts[i] = constantText(arg); name == "search_path" {
			texts[i] = query.QuoteIdentifier(texts[i])
		}
	}
	return new(strings.Join(texts, ", "))
}

func (s *Session) set(n *pg.VariableSetStmt) string {
	if n.IsLocal {
		s.warnOutsideBlock("SET LOCAL")
	}
	switch {
	case n.Kind == pg.VariableSetKind_VAR_RESET_ALL:
		s.sql.Settings.ResetAll()
	case n.Kind == pg.VariableSetKind_VAR_SET_CURRENT:
		s.sql.Settings.Set(n.Name, new(s.sql.Settings.Get(n.Name)), n.IsLocal)
	case n.Kind != pg.VariableSetKind_VAR_SET_MULTI:
		s.sql.Settings.Set(n.Name, settingText(n), n.IsLocal)
	case n.Name == "TRANSACTION":
		s.warnOutsideBlock("SET TRANSACTION")
		s.setCharacteristics(n.Args, "", true)
	case n.Name == "SESSION CHARACTERISTICS":
		s.setCharacteristics(n.Args, "default_", n.IsLocal)
	default:
		panic(sqlerr.Unsupported("SET %s", n.Name))
	}
	if n.Kind == pg.VariableSetKind_VAR_RESET || n.Kind == pg.VariableSetKind_VAR_RESET_ALL {
		return "RESET"
	}
	return "SET"
}

func (s *Session) deallocateAll() {
	maps.DeleteFunc(s.statements, func(name string, _ *statement) bool { return name != "" })
}

func (s *Session) discard(what pg.DiscardMode) string {
	tag := strings.ReplaceAll(what.String(), "_", " ")
	switch what {
	case pg.DiscardMode_DISCARD_SEQUENCES:
		s.sql.DiscardSequences()
	case pg.DiscardMode_DISCARD_ALL:
		s.alone(tag, func() {
			s.sql.DiscardSequences()
			s.sql.Settings.ResetAll()
			s.sql.Txn.UnlockAll()
			s.deallocateAll()
		})
	}
	return tag
}

// lock runs LOCK TABLE. Readers take no locks, so a mode either admits other writers or does not.
func (s *Session) lock(n *pg.LockStmt) {
	const rowExclusive = 3
	if !s.severalRun {
		s.requireBlock("LOCK TABLE")
	}
	var mode store.Mode
	if n.Nowait {
		mode |= store.NoWait
	}
	if n.Mode <= rowExclusive {
		mode |= store.Shared
	} else if !s.sql.Store.Writable() {
		s.sql.RequireWritable("LOCK TABLE")
	}
	for _, table := range n.Relations {
		s.sql.LockTable(table.GetRangeVar(), mode)
	}
}

// vacuum only checks its tables: the store frees old versions by itself and keeps no statistics.
func (s *Session) vacuum(n *pg.VacuumStmt) string {
	check := func() {
		if !s.sql.Store.Writable() {
			s.sql.RequireWritable("VACUUM or ANALYZE")
		}
		for _, table := range n.Rels {
			s.sql.Table(table.GetVacuumRelation().Relation)
		}
	}
	if n.IsVacuumcmd {
		return s.alone("VACUUM", check)
	}
	check()
	return "ANALYZE"
}
