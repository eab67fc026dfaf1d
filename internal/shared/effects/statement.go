package effects

import (
	"bytes"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// statement analyses a whole statement.
func (w *walker) statement(tree *pg.Node) {
	switch n := tree.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt,
		*pg.Node_MergeStmt, *pg.Node_ExecuteStmt, *pg.Node_CallStmt, *pg.Node_ReturnStmt:
		if tree.GetCallStmt() != nil {
			w.procedure()
		}
		w.use(w.catalog.Always)
		w.visit(tree)
		w.noteListedSchemas(tree)
	case *pg.Node_ExplainStmt:
		// Even planning can run functions, and plans are the primary's to show.
		w.Flags |= PrimaryOnly
		w.statement(n.ExplainStmt.Query)
	case *pg.Node_TransactionStmt:
		w.transaction(n.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		if w.setStatement(n.VariableSetStmt); w.top != nil {
			w.top.IsSet = true
		}
	case *pg.Node_VariableShowStmt:
		w.get(w.dottedName(n.VariableShowStmt.Name))
		if w.top != nil {
			w.top.Shows = true
		}
	case *pg.Node_CopyStmt:
		w.copy(n.CopyStmt)
	case *pg.Node_DoStmt:
		w.procedure()
		if w.code(w.options(n.DoStmt.Args), "plpgsql"); w.Flags&Unknown == Unknown {
			w.Changes = append(w.Changes, sqltext.Hole) // this is how migrations run computed DDL
		}
	case *pg.Node_TruncateStmt:
		for _, r := range n.TruncateStmt.Relations {
			w.write(r.GetRangeVar(), actTruncate)
		}
	case *pg.Node_NotifyStmt:
		w.Flags |= writes | ForceMarker
		if w.need(Notifies); w.top != nil {
			w.top.IsNotify = true
		}
	case *pg.Node_LockStmt:
		w.Flags |= writes | NeedsBlock | Locks
		if w.locksTables(n.LockStmt); w.top != nil {
			w.top.IsLock = true
		}
	case *pg.Node_ConstraintsSetStmt:
		if w.Flags |= writes | NeedsBlock; w.top != nil { // it runs the deferred triggers, whose effects are reported where they are queued
			w.top.IsSet = true
		}
	default:
		if !w.sessionStatement(tree) && !w.maintenance(tree) {
			w.definition(tree)
		}
	}
}

// locksTables takes the lock of a system catalog for a change of the schema that names nothing.
// Nobody else can read that catalog meanwhile, so the transaction must not wait for a look at it.
func (w *walker) locksTables(n *pg.LockStmt) {
	for _, table := range n.Relations {
		if r := table.GetRangeVar(); strings.HasPrefix(w.src.resolve(r.GetRelname()), "pg_") {
			w.Flags |= Schema | ReadsAnySetting
			w.change("")
		}
	}
}

// procedure notes a CALL or a DO.
func (w *walker) procedure() {
	if w.Flags |= runsCode; w.top != nil {
		w.top.MayCommit = true
	}
}

// sessionStatement analyses a statement about the objects of a session.
func (w *walker) sessionStatement(tree *pg.Node) bool {
	switch n := tree.Node.(type) {
	case *pg.Node_PrepareStmt:
		w.named(Prepare, n.PrepareStmt.Name)
		w.visitAll(n.PrepareStmt.Argtypes)
		w.statement(n.PrepareStmt.Query)
	case *pg.Node_DeallocateStmt:
		if n.DeallocateStmt.Isall {
			w.named(DeallocateAll, "")
		} else {
			w.named(Deallocate, n.DeallocateStmt.Name)
		}
		w.Flags |= PrimaryOnly
	case *pg.Node_DiscardStmt:
		w.discard(n.DiscardStmt.Target)
	case *pg.Node_ListenStmt:
		w.named(Listen, n.ListenStmt.Conditionname)
		w.Flags |= PrimaryOnly
	case *pg.Node_UnlistenStmt:
		w.named(Unlisten, n.UnlistenStmt.Conditionname)
		w.Flags |= PrimaryOnly
	case *pg.Node_DeclareCursorStmt:
		const withHold = 0x20 // CURSOR_OPT_HOLD
		if n.DeclareCursorStmt.Options&withHold != 0 {
			w.Flags |= PrimaryOnly | Holds | Acquires | ForceMarker | heldCursor
		} else {
			w.Flags |= PrimaryOnly | NeedsBlock
		}
		if w.statement(n.DeclareCursorStmt.Query); w.top != nil {
			w.top.IsCursor = true
		}
	case *pg.Node_FetchStmt:
		w.Flags |= writes | fetches // the cursor's other effects are reported where it is declared
		if w.ownText() {
			w.top.IsFetch = true
		}
	case *pg.Node_ClosePortalStmt:
		w.Flags |= PrimaryOnly | Holds
	case *pg.Node_LoadStmt:
		w.Flags |= opaque | runsCode
	default:
		return false
	}
	return true
}

// named gives the statement a kind that the proxy follows. Within other code
// the proxy cannot tell whether it ran, so its state cannot be named.
func (w *walker) named(kind Kind, name string) {
	if w.top == nil {
		w.Flags |= opaque | changedByName[kind].hidden()
		return
	}
	w.top.Kind, w.top.Name = kind, w.src.resolve(name)
}

func (w *walker) discard(target pg.DiscardMode) {
	w.Flags |= PrimaryOnly
	switch target {
	case pg.DiscardMode_DISCARD_ALL:
		w.named(DiscardAll, "")
		w.Flags |= Holds | OwnTransaction
		w.resetAll()
	case pg.DiscardMode_DISCARD_SEQUENCES:
		w.named(DiscardSequences, "")
	case pg.DiscardMode_DISCARD_TEMP:
		w.Flags |= writes | Holds
	}
}

var transactionKinds = map[pg.TransactionStmtKind]struct {
	kind  Kind
	flags Flags
}{
	pg.TransactionStmtKind_TRANS_STMT_BEGIN:             {Begin, 0},
	pg.TransactionStmtKind_TRANS_STMT_START:             {StartTransaction, 0},
	pg.TransactionStmtKind_TRANS_STMT_COMMIT:            {Commit, 0},
	pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:          {Rollback, 0},
	pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:         {Savepoint, NeedsBlock},
	pg.TransactionStmtKind_TRANS_STMT_RELEASE:           {Release, NeedsBlock},
	pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:       {RollbackTo, NeedsBlock},
	pg.TransactionStmtKind_TRANS_STMT_PREPARE:           {PrepareTransaction, writes | commits},
	pg.TransactionStmtKind_TRANS_STMT_COMMIT_PREPARED:   {Plain, writes | commits | Schema},
	pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_PREPARED: {Plain, writes | commits},
}

func (w *walker) transaction(n *pg.TransactionStmt) {
	if w.top == nil {
		w.Flags |= writes | commits
		return
	}
	known := transactionKinds[n.Kind]
	w.named(known.kind, n.SavepointName)
	w.Flags |= known.flags
	w.top.Chain = n.Chain
	for _, option := range n.Options {
		switch mode := option.GetDefElem(); mode.GetDefname() {
		case "transaction_isolation":
			w.Isolation = isolationOf(mode.Arg.GetAConst().GetSval().GetSval())
		case "transaction_read_only":
			w.top.ReadOnly = mode.Arg.GetAConst().GetIval().GetIval() != 0
		}
	}
}

func (w *walker) copy(n *pg.CopyStmt) {
	w.use(w.catalog.Always)
	if n.Filename != "" {
		w.Flags |= outside
	}
	switch {
	case n.Query != nil:
		w.statement(n.Query)
	case n.IsFrom:
		if n.Filename == "" {
			w.Flags |= CopyIn
		}
		var given []string
		if _, defaultMarker := w.options(n.Options)["default"]; !defaultMarker {
			for _, column := range n.Attlist {
				given = append(given, column.GetString_().GetSval())
			}
		}
		w.defaultsBut(given, w.write(n.Relation, actInsert))
		w.visit(n.WhereClause)
	default:
		w.actOn(n.Relation, actRead)
	}
}

// options maps the names in a list of options to their arguments.
func (w *walker) options(list []*pg.Node) map[string]*pg.Node {
	options := map[string]*pg.Node{}
	for _, option := range list {
		options[option.GetDefElem().GetDefname()] = option.GetDefElem().GetArg()
	}
	return options
}

// code analyses the body of a DO block or a routine.
func (w *walker) code(options map[string]*pg.Node, language string) {
	if option := options["language"]; option != nil {
		language = w.src.resolve(option.GetString_().GetSval())
	}
	body := options["as"]
	if list := body.GetList().GetItems(); len(list) > 0 {
		body = list[0]
	}
	switch text := w.src.resolve(body.GetString_().GetSval()); {
	case text == sqltext.Hole:
		w.Flags |= Unknown
	case language == "plpgsql":
		w.plpgsqlBody(text, nil)
	case language == "sql":
		w.sqlBody(text, nil)
	default:
		w.Flags |= Unknown
	}
}

// maintenance analyses a statement that changes nothing that a snapshot holds.
func (w *walker) maintenance(tree *pg.Node) bool {
	switch n := tree.Node.(type) {
	case *pg.Node_VacuumStmt:
		w.vacuum(n.VacuumStmt)
	case *pg.Node_ClusterStmt, *pg.Node_ReindexStmt:
		w.Flags |= commits
		w.upkeep(rebuilt(tree))
		w.use(w.catalog.DDL)
	case *pg.Node_CreatedbStmt, *pg.Node_DropdbStmt, *pg.Node_AlterDatabaseStmt,
		*pg.Node_CreateTableSpaceStmt, *pg.Node_DropTableSpaceStmt, *pg.Node_DropSubscriptionStmt:
		if w.Flags |= outside | commits; tree.GetCreateTableSpaceStmt() != nil {
			w.need(OwnDirectory)
		}
	case *pg.Node_AlterSystemStmt:
		w.Flags |= outside | commits
		w.need(AltersSystem)
		if set := n.AlterSystemStmt.Setstmt; len(set.Args) > 0 && (strings.Contains(set.Name, "$") || strings.Count(set.Name, ".") > 1) {
			w.need(SpoilsSettings)
		}
	case *pg.Node_CreateSubscriptionStmt, *pg.Node_AlterSubscriptionStmt:
		if w.Flags |= outside | commits; w.top != nil {
			w.top.Needs |= Subscribes
		}
	case *pg.Node_CheckPointStmt:
		if w.Flags |= outside; w.top != nil {
			w.top.IsCheckpoint = true
		}
	case *pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_DropRoleStmt, *pg.Node_GrantRoleStmt,
		*pg.Node_AlterRoleSetStmt, *pg.Node_AlterDatabaseSetStmt:
		w.Flags |= writes | ReadsAnySetting // SET ... FROM CURRENT
		w.stores(tree.GetAlterRoleSetStmt().GetSetstmt())
		w.stores(tree.GetAlterDatabaseSetStmt().GetSetstmt())
	case *pg.Node_RefreshMatViewStmt:
		w.use(w.catalog.DDL)
		w.write(n.RefreshMatViewStmt.Relation, actRefresh, actCheck)
	default:
		return false
	}
	return true
}

// definition analyses DDL. Most of it only stores its expressions.
func (w *walker) definition(tree *pg.Node) {
	outer := w.inDDL
	w.inDDL = true
	defer func() { w.inDDL = outer }()
	if w.defines(tree); w.top != nil {
		w.top.Inert = w.isInert(tree)
	}
	w.noteAttachedCode(tree)
	if n := tree.GetRenameStmt(); n.GetRelation() != nil && n.Subname == "" {
		w.namesRelation(n.Newname)
	}
	switch n := tree.Node.(type) {
	case *pg.Node_CreateStmt:
		retypes := w.Retypes
		if w.create(n.CreateStmt.Relation); w.mayFindExisting(n.CreateStmt) {
			w.Retypes = retypes
		}
		w.visitAll(n.CreateStmt.Partbound.GetListdatums())
		w.visitAll(n.CreateStmt.Partbound.GetLowerdatums())
		w.visitAll(n.CreateStmt.Partbound.GetUpperdatums())
		return
	case *pg.Node_CreateSeqStmt:
		w.create(n.CreateSeqStmt.Sequence)
		return
	case *pg.Node_ViewStmt:
		w.create(n.ViewStmt.View)
		return
	case *pg.Node_CreateTableAsStmt:
		w.create(n.CreateTableAsStmt.Into.GetRel())
		w.fillsTable = n.CreateTableAsStmt.Objtype == pg.ObjectType_OBJECT_TABLE
		w.statement(n.CreateTableAsStmt.Query)
		return
	case *pg.Node_CreateFunctionStmt:
		_, name := w.qualified(n.CreateFunctionStmt.Funcname)
		if w.routines == nil {
			w.routines = map[string][]routine{}
		}
		w.routines[name] = append(w.routines[name], routine{w.src, n.CreateFunctionStmt})
		w.storesAll(n.CreateFunctionStmt.Options)
		w.Validates = w.Validates || w.top == nil || !w.onTemporaryFunctions(tree)
	case *pg.Node_AlterFunctionStmt:
		w.storesAll(n.AlterFunctionStmt.Actions)
	case *pg.Node_CreateTrigStmt:
		_, name := w.qualified(n.CreateTrigStmt.Funcname)
		w.triggers = append(w.triggers, name)
	case *pg.Node_IndexStmt:
		if n.IndexStmt.Concurrent {
			w.Flags |= commits
		}
		w.catalog.sight.runsAsOwner()
		w.use(w.catalog.Always)
		uses := len(w.Uses)
		w.visitAll(n.IndexStmt.IndexParams)
		w.visit(n.IndexStmt.WhereClause)
		w.indexes(n.IndexStmt, uses)
	case *pg.Node_CreateStatsStmt:
		if contains(n.CreateStatsStmt.Exprs, w.mayAddCode) { // for a later ANALYZE
			w.change(n.CreateStatsStmt.Relations[0].GetRangeVar().GetRelname())
		}
	case *pg.Node_DropStmt:
		if n.DropStmt.Concurrent {
			w.Flags |= commits
		}
	case *pg.Node_AlterTableStmt:
		w.alterTable(n.AlterTableStmt)
	case *pg.Node_CreateForeignTableStmt, *pg.Node_ImportForeignSchemaStmt:
		w.Flags |= outside // what follows may write there before any catalog shows it
	case *pg.Node_CreateExtensionStmt, *pg.Node_AlterExtensionStmt:
		w.Flags, w.Validates = w.Flags|runsCode, true
	case *pg.Node_AlterDomainStmt:
		w.Flags |= runsCode // it may validate a check
		w.visit(n.AlterDomainStmt.Def.GetConstraint().GetRawExpr())
	}
	switch {
	case w.onUnknownRelations(tree):
		w.Flags |= Defines
	case !w.onTemporaryFunctions(tree):
		w.Flags |= changesSchema
	case w.top == nil:
		w.Flags |= Defines
	default:
		w.temporaryFunction(tree)
	}
	if tree.GetDropStmt() == nil && bytes.Contains(w.src.canonical, []byte(" pg_temp . ")) {
		w.Flags |= Acquires
	}
	w.use(w.catalog.DDL)
}

func (w *walker) create(r *pg.RangeVar) {
	w.change(r.GetRelname())
	w.retypes(r.GetRelname())
	w.namesRelation(r.GetRelname())
	flags := changesSchema
	if r.GetRelpersistence() == "t" || strings.HasPrefix(r.GetSchemaname(), "pg_temp") {
		flags = flags&^Schema | Acquires
	}
	if r.GetRelpersistence() == "u" {
		flags |= Unlogged
	}
	w.Flags |= flags
	w.use(w.catalog.DDL)
}

func (w *walker) alterTable(n *pg.AlterTableStmt) {
	w.actOn(n.Relation, actCheck)
	w.catalog.sight.runsAsOwnRole() // it may build an index
	for _, command := range n.Cmds {
		switch c := command.GetAlterTableCmd(); c.GetSubtype() {
		case pg.AlterTableType_AT_AddColumn:
			w.addColumn(c.Def.GetColumnDef())
		case pg.AlterTableType_AT_AlterColumnType:
			w.retypesColumn(n.Relation, c.Name)
			w.visit(c.Def)
		case pg.AlterTableType_AT_DropColumn:
			w.retypesColumn(n.Relation, c.Name) // another may take its name
		case pg.AlterTableType_AT_AddConstraint:
			w.visit(c.Def.GetConstraint().GetRawExpr())
		case pg.AlterTableType_AT_SetUnLogged:
			w.Flags |= Unlogged
		case pg.AlterTableType_AT_DetachPartition:
			if c.Def.GetPartitionCmd().GetConcurrent() {
				w.Flags |= commits
			}
		}
	}
}

// addColumn analyses what fills a new column in the rows that exist.
func (w *walker) addColumn(column *pg.ColumnDef) {
	_, typeName := w.qualified(column.GetTypeName().GetNames())
	w.useType(typeName)
	for _, domain := range w.find(typeName).types {
		w.use(domain.Node.at(typeDefault))
	}
	counts := strings.Contains(typeName, "serial")
	for _, constraint := range column.GetConstraints() {
		w.visit(constraint.GetConstraint().GetRawExpr())
		counts = counts || constraint.GetConstraint().GetContype() == pg.ConstrType_CONSTR_IDENTITY
	}
	if counts {
		w.advanceUnknown()
	}
}
