package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A replay stores a later time and other ids where its client has not seen the first. That harms nothing, unless a write
// then chooses rows by what was stored: in a table, a setting or a trigger's row.

// FreshUse is a set of ways in which a statement takes part in that.
type FreshUse uint16

const (
	// StoresClock means that it may put the time into a row or a setting.
	StoresClock FreshUse = 1 << iota
	// StoresFresh means the same of any value that a replay makes anew.
	StoresFresh
	// DisguisesFresh means that such a value may be a plain number or text, which no column's type gives away.
	DisguisesFresh
	// ComparesTimes means that it may choose rows by holding a column of times against something that is no constant or parameter.
	ComparesTimes
	// RanksFresh means that it may choose them by more than the identity of a time, an id or a UUID, as id < 9 does.
	RanksFresh
	// ChoosesByParameters means that its reply has only the count of the rows that its parameters, which may say 'now', have chosen.
	ChoosesByParameters
	// ChoosesUnseen means that neither its text nor its reply names the rows that it chooses, as it may by a setting.
	ChoosesUnseen
	// RanksNumbers is RanksFresh for a column that has an id only if a write has put one there.
	RanksNumbers
	// StoresAsGiven means that it puts an id only into the column whose default makes that.
	StoresAsGiven
	// StoresUUID7 means that it may put such a UUID into a row or a setting. A new one is greater than all before it.
	StoresUUID7
	// StoresWallClock means the same of a value of clock_timestamp() or statement_timestamp().
	StoresWallClock
	// ChoosesSteadily means that its condition for the rows that it changes has no clock, no code and no other table in it.
	ChoosesSteadily
)

// wallClocks read the time without being of TransactionTime.
var wallClocks = setOf("clock_timestamp statement_timestamp")

// arithmetic operators give no truth value.
var arithmetic = setOf("+ - * / % || -> ->>")

var orderings = setOf("< <= > >= BETWEEN")

// noteFreshChoice looks at a whole query whose reply does not name the rows that it chooses.
func (w *walker) noteFreshChoice(tree *pg.Node) {
	var tables []*unit
	var tests []*pg.A_Expr
	var renamed []*pg.ResTarget
	contains([]*pg.Node{tree}, func(node any) bool {
		switch n := node.(type) {
		case *pg.RangeVar:
			w.everyRelation(n, func(u *unit) bool { tables = append(tables, u); return true })
		case *pg.A_Expr:
			if _, operator := w.qualified(n.Name); !arithmetic[operator] {
				tests = append(tests, n)
			}
		case *pg.FuncCall:
			if _, name := w.qualified(n.Funcname); name == "overlaps" {
				periods := pg.MakeListNode(n.Args)
				tests = append(tests, &pg.A_Expr{Name: n.Funcname, Lexpr: periods, Rexpr: periods})
			}
		case *pg.SelectStmt:
			for _, target := range n.TargetList {
				renamed = append(renamed, target.GetResTarget())
			}
		}
		return false
	})
	columnThat := func(passes func(*unit, string) bool) func(any) bool {
		isOwn := w.columnWhoseName(func(name string) bool {
			return slices.ContainsFunc(tables, func(u *unit) bool { return passes(u, name) })
		})
		aliases := map[string]bool{}
		for _, target := range renamed {
			if target.GetName() != "" && contains([]*pg.Node{target.Val}, isOwn) {
				aliases[w.src.resolve(target.Name)] = true
			}
		}
		isAlias := w.columnWhoseName(func(name string) bool { return aliases[name] })
		return func(node any) bool { return isOwn(node) || isAlias(node) }
	}
	c := freshChoice{walker: w, isTime: columnThat(w.catalog.holdsTime), isUUID: columnThat((*unit).makesUUID), isGenerated: columnThat((*unit).generates)}
	if c.search(tree); c.ranks {
		w.use(ranksFresh)
	}
	if c.byOwn {
		w.Flags |= byChance
	}
	for _, test := range tests {
		sides := []*pg.Node{test.Lexpr, test.Rexpr}
		if contains(sides[1:], w.mayBeStored) && contains(sides[:1], w.mayBeStored) && contains(sides, c.isTime) {
			w.use(comparesTimes)
		}
	}
}

func (w *walker) columnWhoseName(passes func(string) bool) func(any) bool {
	return func(node any) bool {
		column, ok := node.(*pg.ColumnRef)
		_, name := w.qualified(column.GetFields())
		return ok && passes(name)
	}
}

// noteTimeless finds the parameters that are only assigned to, or equated with, columns that hold no time.
func (w *walker) noteTimeless(tree *pg.Node, c choice) {
	if len(c.tables) != 1 || len(c.joined) > 0 || c.with != nil {
		return
	}
	table, plain := c.tables[0].GetRangeVar(), map[*pg.ParamRef]bool{}
	note := func(column string, value *pg.Node) {
		if param := value.GetParamRef(); param != nil {
			plain[param] = w.everyRelation(table, func(u *unit) bool { return slices.Equal(w.catalog.columnTimeness(nil, u, column), []timeness{noTime}) })
		}
	}
	for _, target := range c.values {
		note(w.src.resolve(target.GetResTarget().GetName()), target.GetResTarget().GetVal())
	}
	for column, value := range w.equations(c.where) {
		if _, name := w.qualified(column.GetFields()); column != nil {
			note(name, value)
		}
	}
	var all, others uint64
	contains([]*pg.Node{tree}, func(node any) bool {
		if param, is := node.(*pg.ParamRef); is {
			bit := uint64(1) << uint32(param.Number-1)
			if all |= bit; !plain[param] {
				others |= bit
			}
		}
		return false
	})
	w.top.Timeless = all &^ others
}

// chanceInValues is chanceIn for the conditions within the values that a client's own write stores.
func (w *walker) chanceInValues(tree *pg.Node) (flags Flags) {
	insert := tree.GetInsertStmt()
	values := slices.Concat(tree.GetUpdateStmt().GetTargetList(), insert.GetOnConflictClause().GetTargetList(), []*pg.Node{insert.GetSelectStmt()})
	contains(values, func(node any) bool {
		switch n := node.(type) {
		case *pg.CaseWhen:
			flags |= w.chanceIn(n.Expr)
		case *pg.FuncCall:
			flags |= w.chanceIn(n.AggFilter)
		case *pg.A_Expr:
			if _, operator := w.qualified(n.Name); orderings[operator] {
				flags |= w.chanceIn(n.Lexpr) | w.chanceIn(n.Rexpr)
			}
		}
		return flags != 0
	})
	return flags
}

// noteTimes is noteFreshChoice for a node of a view, a policy or a stored body.
func (r *treeReader) noteTimes(n *treeNode) {
	n.ofTime = n.ofTime || slices.ContainsFunc(n.args, func(arg treeNode) bool { return arg.ofTime })
	chooses := r.node.kind() == ofFunction || r.node.kind() == ofRelation && (r.node.slot() == actRead || r.node.slot() >= firstPolicySlot)
	if n.ofID {
		n.ranks = []nodeID{r.rankOf(*n)}
	}
	for _, arg := range n.args {
		n.ranks = append(n.ranks, arg.ranks...)
		for i := 0; chooses && r.node.key() >= firstUserOID && n.isTest && (!n.equates || !arg.isColumn()) && i < len(arg.ranks); i++ {
			r.link(r.node, arg.ranks[i])
		}
	}
	slices.Sort(n.ranks)
	n.ranks = slices.Compact(n.ranks)
	if !chooses || !n.ofTime || !n.isTest {
		return
	}
	if r.link(r.node, ranksFresh); !slices.ContainsFunc(n.args, func(arg treeNode) bool { return arg.tag == "CONST" }) {
		r.link(r.node, comparesTimes)
	}
}

// isColumn also takes the column's text, which is as good as the column in an equation.
func (n treeNode) isColumn() bool {
	return n.tag == "VAR" || n.tag == "COERCEVIAIO" && len(n.args) == 1 && n.args[0].tag == "VAR"
}

// convertsClock reports whether a node may turn the time into a value of another type.
func (w *walker) convertsClock(node any) bool {
	isClock := func(node any) bool {
		_, name := w.qualified(asCall(node).GetFuncname())
		return (name == "" || wallClocks[name] || builtinFlags[name] == TransactionTime) && w.isFreshValue(node)
	}
	switch n := node.(type) {
	case *pg.FuncCall:
		_, name := w.qualified(n.Funcname)
		return !textless[name] && contains(n.Args, isClock)
	case *pg.TypeCast:
		_, name := w.qualified(n.TypeName.Names)
		return contains([]*pg.Node{n.Arg}, isClock) && w.catalog.timenessOfName(name) != onlyTime
	}
	return false
}

// noteDefault does the same for a column's default that the statement uses.
func (w *walker) noteDefault(column object) {
	u := w.catalog.unit(column.Node)
	if d := u.node(column.Node); column.Name != "" && (d.Flags&TransactionTime != 0 || slices.Contains(d.Uses, readsWallClock)) && !w.catalog.holdsTime(u, column.Name) {
		w.use(disguisesFresh)
	}
}

func (c *catalog) holdsTime(u *unit, column string) bool {
	return anyTime(c.columnTimeness(nil, u, column))
}

func (u *unit) generates(column string) bool {
	return u.Layout != nil && slices.ContainsFunc(u.Layout.Generated, func(c Column) bool { return c.Name == column })
}

func (u *unit) makesUUID(column string) bool {
	return u.Layout != nil && slices.ContainsFunc(u.Layout.Generated, func(c Column) bool { return c.Name == column && c.MakesUUID() })
}

// mayBeStored reports whether a node may give what a row, a variable or a setting holds.
func (w *walker) mayBeStored(node any) bool {
	_, name := w.qualified(asCall(node).GetFuncname())
	return is[*pg.ColumnRef](node) || is[*pg.ParamRef](node) && w.top == nil || name == "current_setting" || w.callsCode(node)
}

func (w *walker) freshUse() (use FreshUse) {
	switch {
	case !w.keepsAnything():
		return 0
	case w.reached.wallClock:
		use = StoresClock | StoresFresh | StoresWallClock
	case w.Flags&TransactionTime != 0:
		use = StoresClock | StoresFresh
	case len(w.Sequences) > 0 || w.top.MakesUUID || w.Flags&ReadsSequence != 0:
		use = StoresFresh
	}
	for _, column := range w.reached.ranked {
		use |= w.catalog.rankingOf(column)
	}
	if use |= w.reached.fresh; w.storesAsGiven() {
		use |= StoresAsGiven
	}
	return use
}
