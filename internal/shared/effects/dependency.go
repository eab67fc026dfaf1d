package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A second run of a write can give the same reply and do something else. The rows that the
// first run changed stay locked, and so as they were. If a condition on each row alone chose
// them, it chooses them again, and an equal count shows that it chose no more. Nothing vouches
// for rows that a write only reads, or for a count that its client is not given.

// Dependency says what a write depends on, beyond its text, its locks and its reply.
type Dependency uint8

// The dependencies, from the least.
const (
	// OnOwnRows is nothing more: the same reply shows that it changed the same rows, from the same data.
	OnOwnRows Dependency = iota
	// OnOtherRows is other rows. It does the same again if no commit since has changed them: see Statement.RestsOn.
	OnOtherRows
	// OnChance is the clock, others' locks, or the order in which rows are found.
	OnChance
)

// Footing is a Dependency, with the changes that would matter to it, as in a Statement.
type Footing struct {
	Dependency Dependency
	RestsOn    []TableChanges
}

// These flags are only gathered, above the hidden needs.
const (
	leans  Flags = 1 << 63 // it reads rows that it may not lock, or changes some without telling how many
	wavers Flags = 1 << 62 // which rows those are can differ though the data does not
	opens  Flags = 1 << 61 // it may leave a cursor, whose rows are read later under its snapshot
)

// dependencyNotes is what a walker keeps for settleDependency, beside its facts.
type dependencyNotes struct {
	cteReads        map[*pg.RangeVar]bool // the names in the present statement that mean CTEs, unless they are a write's target
	storesValue     bool                  // that statement only computes a column of a trigger's row
	spellsAll       bool                  // it is DDL that uses only the objects which it names
	guardable       map[*pg.RangeVar]bool // nil if the statement can have no guard
	showsRows       bool                  // see onlyShowsRest
	counted         countedCTE
	ifCountMisleads leaning  // what it rests on too, unless its count is of all its rows
	ifCut           leaning  // the same, unless its client is given all of its rows
	onlyCounted     *choice  // its choice, if the reply tells just how many rows that took
	namedRowsOf     []nodeID // its target, if the text or the reply tells which rows it writes
}

func (d *dependencyNotes) noteCTERead(name *pg.RangeVar) {
	if d.cteReads == nil {
		d.cteReads = map[*pg.RangeVar]bool{}
	}
	d.cteReads[name] = true
}

// keepsAnything counts a setting too, which can keep what has been read for a later write.
func (f *facts) keepsAnything() bool { return f.Flags&(Writes|setsAny) != 0 || len(f.Sets) > 0 }

func (w *walker) dependency() Dependency { return w.dependencyBy(w.Flags) }

func (w *walker) dependencyBy(flags Flags) Dependency {
	switch {
	case !w.keepsAnything():
		if flags&(opens|leans) == opens|leans {
			return OnOtherRows
		}
		return OnOwnRows
	case flags&(leans|wavers) == leans|wavers:
		return OnChance
	case flags&leans != 0, flags&notProven == notProven:
		return OnOtherRows
	}
	return OnOwnRows
}

// noteDependency looks at a whole statement.
func (w *walker) noteDependency(tree *pg.Node) {
	defer clear(w.cteReads)
	if w.spellsAll = w.top != nil && spellsAll(tree); w.spellsAll {
		w.noteWords(tree)
	}
	if w.Flags&Holds != 0 && contains([]*pg.Node{tree}, func(node any) bool { return seeksObjects(node) || namesUnfollowed(node) }) {
		w.leanOnAny()
	}
	switch n := tree.Node.(type) {
	case *pg.Node_PrepareStmt:
		w.noteDependency(n.PrepareStmt.Query)
	case *pg.Node_DeclareCursorStmt:
		const hold = 0x20 // CURSOR_OPT_HOLD
		if n.DeclareCursorStmt.Options&hold == 0 {
			w.Flags |= opens
		}
		w.noteDependency(n.DeclareCursorStmt.Query)
	case *pg.Node_ConstraintsSetStmt:
		if len(n.ConstraintsSetStmt.Constraints) > 0 {
			w.use(looksUpNames)
		}
	case *pg.Node_LockStmt:
		for _, table := range n.LockStmt.Relations {
			if name, ok := w.exact(w.src.resolve(table.GetRangeVar().Relname)); ok && w.top != nil {
				w.top.words = append(w.top.words, name)
			} else {
				w.use(looksUpNames)
			}
		}
		if n.LockStmt.Nowait && w.top == nil {
			w.Flags |= wavers // a handler may take the error
		}
	case *pg.Node_ReindexStmt, *pg.Node_ClusterStmt, *pg.Node_AlterDatabaseSetStmt, *pg.Node_AlterRoleSetStmt,
		*pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_DropRoleStmt, *pg.Node_GrantRoleStmt:
		w.leanOnAny() // they change no schema, so no look at the catalog follows their names
	case *pg.Node_TruncateStmt:
		if n.TruncateStmt.RestartSeqs {
			w.use(restartsSequences)
		}
	case *pg.Node_CopyStmt:
		w.lean(w.leaning(true, n.CopyStmt.Query, n.CopyStmt.WhereClause))
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt,
		*pg.Node_ExecuteStmt, *pg.Node_CallStmt, *pg.Node_ReturnStmt, *pg.Node_ExplainStmt, *pg.Node_CreateTableAsStmt:
		if tree = w.pulledUp(tree); contains([]*pg.Node{tree}, w.convertsClock) {
			w.use(disguisesFresh)
		}
		l := w.leaningOfQuery(tree)
		if w.top != nil {
			l.flags |= w.chanceInValues(tree)
		}
		if w.lean(l); l.flags&leans != 0 || w.onlyCounted != nil {
			w.noteFreshChoice(tree)
		}
		if c := w.onlyCounted; c != nil && c.action != actRead && (l.flags&leans != 0 || slices.Contains(w.Uses, ranksFresh)) {
			w.ifCut.add(w.leaningOfUncounted(*c))
		}
		if tree.GetExplainStmt().GetQuery().GetExecuteStmt() != nil {
			w.Flags |= byChance // what it executes was judged by a reply that is not given
		}
	default:
		if !isKnownCommand(tree) && w.Flags&Outside == 0 {
			w.Flags |= byChance
		}
	}
}

func (w *walker) leaningOfQuery(tree *pg.Node) leaning {
	if w.top != nil {
		w.findGuardable(tree)
	}
	c, counted := choiceOf(tree)
	switch insert := tree.GetInsertStmt(); {
	case w.top == nil && counted && w.locksByKey(tree.GetSelectStmt(), c):
		return w.leaningOfUncounted(c)
	case w.top == nil:
		return w.leaning(!w.storesValue, tree)
	case counted:
		return w.leaningOfCounted(tree, c)
	case insert != nil:
		w.noteNamedRows(insert.Relation)
		if guard, query := w.guardOf(insert), insert.SelectStmt.GetSelectStmt(); guard != nil {
			w.ifCountMisleads.add(w.leaning(true, guard))
			l := w.leaning(false, slices.Concat(insert.WithClause.GetCtes(), query.WithClause.GetCtes(), insert.Cols, query.TargetList,
				insert.OnConflictClause.GetTargetList(), insert.ReturningList)...)
			l.add(w.leaningOfConflicts(insert, false))
			return l
		}
	}
	if w.counted, w.showsRows = w.findCountedCTE(tree), w.onlyShowsRest(tree); w.showsRows {
		return w.leaning(true, tree.GetSelectStmt().WithClause.Ctes...)
	}
	return w.leaning(tree.GetInsertStmt() == nil, tree)
}

// leaningOfCounted is that of a client's own UPDATE, DELETE or locking SELECT. Its reply vouches for it only if three things hold:
// its locks keep all that it uses of its rows, the reply tells of each row, and the client is given enough of the reply.
func (w *walker) leaningOfCounted(tree *pg.Node, c choice) leaning {
	w.noteTimeless(tree, c)
	named := w.namesRows(c)
	switch query := tree.GetSelectStmt(); {
	case query == nil && !w.countsAll(c.tables[0].GetRangeVar(), c.action):
		return w.leaningOfUncounted(c)
	case query == nil:
		w.noteCut(c)
	case !contains([]*pg.Node{tree}, w.mayStore):
		if !named && !locksWholeRows(query) { // one row may have left the condition, and another met it
			return w.leaning(true, tree)
		}
	case !locksWholeRows(query), len(c.joined) > 0, contains(query.SortClause, w.mayStore), w.top.IsCursor:
		return w.leaning(true, tree)
	case !named:
		w.ifCut.add(w.leaning(true, tree)) // it acts only for the rows that are fetched
	}
	if named && len(c.tables) == 1 && len(c.joined) == 0 {
		w.noteNamedRows(c.tables[0].GetRangeVar())
	}
	return w.leaningOf(c)
}

// noteCut takes a write whose rows are the statement's. It runs to its end even if the client asks for only some of them.
func (w *walker) noteCut(c choice) {
	if len(c.shown) > 0 && !w.findsOneAtMost(c) {
		w.ifCut.add(w.leaningOfUncounted(c))
	}
}

func (w *walker) noteNamedRows(table *pg.RangeVar) {
	for _, read := range w.leaningOn(table, 0).reads {
		w.namedRowsOf = append(w.namedRowsOf, read.id)
	}
}

// seeksObjects reports whether a part of some DDL acts on whatever it finds. No lock holds what it has not found.
func seeksObjects(node any) bool {
	switch n := node.(type) {
	case interface{ GetMissingOk() bool }:
		return n.GetMissingOk()
	case interface{ GetIfNotExists() bool }:
		return n.GetIfNotExists()
	case *pg.GrantStmt:
		return n.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA
	case *pg.TableLikeClause:
		return n.Options != 0 // its lock does not keep comments and statistics as they are
	case *pg.DropOwnedStmt, *pg.ReassignOwnedStmt, *pg.AlterTableMoveAllStmt:
		return true
	}
	return false
}

// leaning is that of some parts of a statement. Unless they are choosing rows, they only give values.
func (w *walker) leaning(choosing bool, parts ...*pg.Node) (l leaning) {
	var flags Flags
	var inserted *pg.RangeVar
	var tested *pg.SelectStmt // by EXISTS or IN, to which it is all one which rows its LIMIT takes
	shown := len(parts) == 1 && showsOnly(parts[0].GetSelectStmt())
	unordered := map[any]bool{} // the queries and subqueries to whose lists any order will do
	if len(parts) == 1 {
		unordered = w.onlyReturned(parts[0].GetSelectStmt())
	}
	var visit func(node any)
	visit = func(node any) {
		defer func(outer bool) { choosing = outer }(choosing)
		switch n := node.(type) {
		case *pg.A_Const:
			if choosing && w.src.now {
				flags |= wavers
			}
			return
		case *pg.InsertStmt:
			l.add(w.leaningOfConflicts(n, choosing || w.top == nil))
			inserted, choosing = n.Relation, false
		case *pg.UpdateStmt:
			l.add(w.leaningOfInner(n, choiceOfUpdate(n)))
			return
		case *pg.DeleteStmt:
			l.add(w.leaningOfInner(n, choiceOfDelete(n)))
			return
		case *pg.MergeStmt:
			l.add(w.leaningOn(n.Relation, AnyChange))
		case *pg.OnConflictClause:
			l.add(w.leaning(true, n.WhereClause))
		case *pg.RangeVar:
			if n != inserted && !w.cteReads[n] {
				l.add(w.leaningOnScan(n, AnyChange, NewKey))
			}
		case *pg.A_Expr:
			if n.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY || n.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL {
				unordered[n.Rexpr.GetSubLink()] = true
			}
		case *pg.A_Indirection:
			delete(unordered, n.Arg.GetSubLink())
		case *pg.SubLink:
			if !unordered[n] && w.listsByChance(n) {
				flags |= wavers
			}
			if choosing = true; n.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK || n.SubLinkType == pg.SubLinkType_ANY_SUBLINK && n.OperName == nil && sortsAll(n.Subselect.GetSelectStmt()) {
				tested = n.Subselect.GetSelectStmt()
			}
		case *pg.RangeSubselect, *pg.CommonTableExpr:
			choosing = true
		case *pg.SelectStmt:
			if limits(n) && (n != tested || len(n.LockingClause) > 0) && !w.limitIsSure(n) || w.goesByOrder(n, !unordered[n]) {
				flags |= wavers
			}
			if flags |= w.chanceIn(n.WhereClause); !choosing {
				l.add(w.leaning(true, slices.Concat(n.FromClause, n.GroupClause, []*pg.Node{n.WhereClause, n.HavingClause})...))
			}
		case *pg.LockingClause:
			if skipsLocked(n) || n.WaitPolicy == pg.LockWaitPolicy_LockWaitError && w.top == nil {
				flags |= wavers
			}
			return
		case *pg.RangeTableSample, *pg.CurrentOfExpr:
			flags |= wavers
		case *pg.SQLValueFunction:
			if choosing && n.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N {
				flags |= wavers
			}
		case *pg.FuncCall:
			switch _, name := w.qualified(n.Funcname); {
			case triesLock(name) && (w.top == nil || !shown || !isTarget(parts[0].GetSelectStmt(), n)):
				flags |= byChance
			case choosing && (isFresh(name) || name == "nextval" && w.top != nil):
				flags |= wavers
			}
			choosing = choosing || w.callsCode(n) // which may choose rows by its arguments
		default:
			if !queryNodes[nodeKind(node)] {
				flags |= byChance
			}
		}
		eachChild(node, visit)
	}
	for _, part := range parts {
		visit(part)
	}
	l.flags |= flags
	return l
}

// showsOnly reports whether a query only calls functions, and gives the client their results as they are.
func showsOnly(n *pg.SelectStmt) bool {
	return n != nil && n.WhereClause == nil && n.WithClause == nil && len(n.TargetList) > 0 &&
		!slices.ContainsFunc(n.TargetList, func(target *pg.Node) bool { return target.GetResTarget().GetVal().GetFuncCall() == nil })
}

func isTarget(n *pg.SelectStmt, call *pg.FuncCall) bool {
	return slices.ContainsFunc(n.TargetList, func(target *pg.Node) bool { return target.GetResTarget().GetVal().GetFuncCall() == call })
}

// chanceIn gives byChance for a condition that has a fresh value in it, whatever rows it is applied to.
func (w *walker) chanceIn(condition *pg.Node) Flags {
	if contains([]*pg.Node{condition}, w.isFreshValue) {
		return byChance
	}
	return 0
}

// isFreshValue reports whether a node gives one by itself. Code in SQL or PL/pgSQL has wavers instead.
func (w *walker) isFreshValue(node any) bool {
	if n, ok := node.(*pg.SQLValueFunction); ok {
		return n.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
	}
	_, name := w.qualified(asCall(node).GetFuncname())
	return name != "" && (isFresh(name) || slices.ContainsFunc(w.find(name).functions, func(f object) bool {
		n := w.catalog.unit(f.Node).node(f.Node)
		return n != nil && n.Traits&callsVolatile != 0
	}))
}

func asCall(node any) *pg.FuncCall {
	call, _ := node.(*pg.FuncCall)
	return call
}

// callsCode reports whether a node calls a user's function that is not IMMUTABLE. Its body tells whether it wavers.
func (w *walker) callsCode(node any) bool {
	call, ok := node.(*pg.FuncCall)
	if !ok {
		return false
	}
	_, name := w.qualified(call.Funcname)
	return slices.ContainsFunc(w.find(name).functions, func(f object) bool { return w.catalog.unit(f.Node).Varies })
}

// mayStore reports whether a node, apart from its children, may write or change a setting each time that it is evaluated.
func (w *walker) mayStore(node any) bool {
	switch n := node.(type) {
	case *pg.RangeVar:
		found, _ := w.relations(w.src.resolve(n.Schemaname), w.src.resolve(n.Relname))
		return !w.cteReads[n] && slices.ContainsFunc(found, func(r *relation) bool { return !w.onlyReads(r.Actions[actRead]) })
	case *pg.FuncCall, *pg.A_Expr, *pg.SubLink, *pg.SortBy, *pg.TypeName, *pg.ColumnRef, *pg.A_Indirection:
	default:
		return false
	}
	alone := walker{analysis: w.analysis, src: w.src}
	if alone.expression(node); alone.Flags&Locks != 0 && alone.Flags&Unknown != Unknown {
		return false
	}
	return alone.keepsAnything() || len(alone.Uses) > 0 && !w.onlyReads(alone.Uses...)
}

func is[T any](node any) bool {
	_, ok := node.(T)
	return ok
}

func contains(nodes []*pg.Node, wanted func(node any) bool) (found bool) {
	var visit func(node any)
	visit = func(node any) {
		if found = found || wanted(node); !found {
			eachChild(node, visit)
		}
	}
	for _, n := range nodes {
		visit(n)
	}
	return found
}

// storedDependency gives the flags of one field of a stored tree.
func storedDependency(field, value string) Flags {
	switch {
	case field == "relid" && value != "0":
		return leans
	case (field == "limitCount" || field == "limitOffset" || field == "tablesample") && value == "{",
		field == "waitPolicy" && value != "0", (field == "hasDistinctOn" || field == "hasWindowFuncs") && value == "true":
		return wavers
	}
	return 0
}

// flagIfFresh marks a stored tree that depends on the time or on chance.
func (l *loader) flagIfFresh(id nodeID, flags Flags) {
	if l.fresh[id] || l.node(id).Flags&TransactionTime != 0 {
		l.flag(id, flags)
	}
}

func (l *loader) key(r row) {
	if u := l.units[l.action(r.oid(0), actRead)]; u != nil {
		u.Key = append(u.Key, r.text(1))
	}
}
