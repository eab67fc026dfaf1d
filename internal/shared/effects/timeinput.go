package effects

import (
	"slices"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The input of a date or a time reads the transaction's clock if the text is 'now' or 'today'. TransactionTime covers constants.
// This file finds where other text can reach such an input: a cast, a row that is filled from JSON or XML, or an
// assignment in PL/pgSQL. Only a replay that keeps its time asks, so no other statement pays for it.

// The states of Query.timeInput.
const (
	timeInputUnasked = iota
	timeInputNone
	timeInputPossible
)

// MakesNoTimeFromText reports whether MayMakeTimeFromText has already said no.
func (q *Query) MakesNoTimeFromText() bool { return q.timeInput.Load() == timeInputNone }

// MayMakeTimeFromText reports whether a statement of q, or anything that q sets off, may turn stored or computed text into a time.
// Its bound parameters are the caller's to search. It parses, and may run on any thread.
func (s Scope) MayMakeTimeFromText(q *Query, statement []byte) bool {
	if known := q.timeInput.Load(); known != timeInputUnasked {
		return known == timeInputPossible
	}
	may := s.catalog.mayMakeTime(q.Names(), sqltext.Scanner{Text: statement, Dialect: s.Lexing.Dialect()})
	if len(q.Statements) == 1 {
		q.timeInput.Store(map[bool]uint32{false: timeInputNone, true: timeInputPossible}[may])
	}
	return may
}

func (c *catalog) mayMakeTime(names []string, statement sqltext.Scanner) bool {
	var relations []*unit
	others := []*unit{c.unit(databaseUnit)}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == unnamed }) {
		n := c.named(name)
		for _, r := range n.relations {
			relations = append(relations, c.unit(r.Actions[actRead]))
		}
		for _, o := range slices.Concat(n.functions, n.types) {
			others = append(others, c.unit(o.Node))
		}
	}
	top := newTimeScope(c, relations, nil)
	top.addSQL(statement)
	return top.converts() || slices.ContainsFunc(slices.Concat(relations, others), func(u *unit) bool {
		return slices.ContainsFunc(u.typing().FromText, func(oid uint32) bool { return c.timeness(oid) != noTime }) ||
			u.ID.kind() == ofFunction && newTimeScope(c, relations, u).bodyConverts()
	})
}

// timeScope is one statement or one function's body. As everywhere here, a name stands for all that is so named.
type timeScope struct {
	*analysis
	relations []*unit // all that the statement reaches
	function  *unit   // nil for the statement itself

	nodes     []any
	variables map[string][]timeness
	aliases   map[string][]*pg.Node // the values of the columns that its queries name; nil for one that is not followed
	inFrom    []*pg.Node            // calls whose columns have only what their arguments have
	opaque    bool                  // some columns have names that are not known
	unparsed  bool
}

func newTimeScope(c *catalog, relations []*unit, function *unit) *timeScope {
	s := &timeScope{analysis: newAnalysis(c), relations: relations, function: function, variables: map[string][]timeness{}, aliases: map[string][]*pg.Node{}}
	s.opaque = slices.ContainsFunc(relations, func(u *unit) bool { return u.Columns == nil })
	for name, oid := range function.typing().Fields {
		s.variables[name] = []timeness{c.timeness(oid)}
	}
	return s
}

// addSQL adds some statements to the scope, and returns the tree of the last.
func (s *timeScope) addSQL(text sqltext.Scanner) (tree *pg.Node) {
	for span, ok := text.Statement(); ok; span, ok = text.Statement() {
		src := newSource(text.Over(span), s.catalog, nil)
		s.trees = nil // spell changes them
		if tree = s.parse(src); tree == nil {
			s.unparsed = true
			return nil
		}
		var visit func(any)
		followed := map[any]bool{}
		visit = func(node any) {
			if from, is := node.(*pg.RangeFunction); is && s.follows(from, src) {
				followed[from], followed[from.Alias], followed[soleCall(from).GetFuncCall()] = true, true, true
			}
			eachChild(node, visit)
			if spell(node, src); !followed[node] {
				s.noteAliases(node)
			}
			s.nodes = append(s.nodes, node)
		}
		visit(tree)
	}
	return tree
}

// soleCall returns that of an item of FROM, unless it has several.
func soleCall(from *pg.RangeFunction) *pg.Node {
	if len(from.Functions) != 1 {
		return nil
	}
	return from.Functions[0].GetList().Items[0]
}

// ofKnownColumns are functions whose columns have the function's name, or key and value.
var ofKnownColumns = setOf(`json_each jsonb_each json_each_text jsonb_each_text json_array_elements jsonb_array_elements
	json_array_elements_text jsonb_array_elements_text generate_series`)

// follows takes one of those in FROM, or one that only passes on what it is given, and lets all the names of its columns stand for the call.
func (s *timeScope) follows(from *pg.RangeFunction, src *source) bool {
	call := soleCall(from)
	function := src.resolve(lastName(call.GetFuncCall().GetFuncname()))
	if !passesOn[function] && !ofKnownColumns[function] || from.Coldeflist != nil || len(s.catalog.named(function).functions) > 0 {
		return false
	}
	names := []string{function, "key", "value", src.resolve(from.Alias.GetAliasname())}
	for _, column := range from.Alias.GetColnames() {
		names = append(names, src.resolve(column.GetString_().GetSval()))
	}
	for _, name := range names {
		s.aliases[name] = append(s.aliases[name], call)
	}
	if !ofKnownColumns[function] {
		s.inFrom = append(s.inFrom, call)
	}
	return true
}

// spell gives a node of a canonical tree its real name.
func spell(node any, src *source) {
	switch n := node.(type) {
	case *pg.String:
		n.Sval = src.resolve(n.Sval)
	case *pg.ResTarget:
		n.Name = src.resolve(n.Name)
	case *pg.ColumnDef:
		n.Colname = src.resolve(n.Colname)
	case *pg.Alias:
		n.Aliasname = src.resolve(n.Aliasname)
	case *pg.RangeVar:
		n.Relname = src.resolve(n.Relname)
	}
}

func lastName(parts []*pg.Node) string {
	if len(parts) == 0 {
		return ""
	}
	return parts[len(parts)-1].GetString_().GetSval()
}

func (s *timeScope) noteAliases(node any) {
	unfollowed := func(names ...*pg.Node) {
		for _, name := range names {
			s.aliases[name.GetString_().GetSval()] = []*pg.Node{nil}
		}
	}
	switch n := node.(type) {
	case *pg.SelectStmt:
		s.noteOutputs(n.TargetList)
		s.opaque = s.opaque || n.Larg != nil // a column has the name of its first branch
	case interface{ GetReturningList() []*pg.Node }:
		s.noteOutputs(n.GetReturningList())
	case *pg.Alias:
		unfollowed(append([]*pg.Node{pg.MakeStrNode(n.Aliasname)}, n.Colnames...)...)
	case *pg.CommonTableExpr:
		unfollowed(n.Aliascolnames...)
	case *pg.ColumnDef:
		s.variables[n.Colname] = append(s.variables[n.Colname], s.typeOf(n.TypeName))
	case *pg.FuncCall: // these give a column its name
		unfollowed(n.Funcname...)
	case *pg.A_Indirection:
		unfollowed(n.Indirection...)
	case *pg.RangeFunction:
		s.opaque = s.opaque || n.Coldeflist == nil
	case *pg.RangeTableFunc, *pg.JsonTable:
		s.opaque = true
	}
}

func (s *timeScope) noteOutputs(targets []*pg.Node) {
	for _, target := range targets {
		if t := target.GetResTarget(); t.GetName() != "" {
			s.aliases[t.Name] = append(s.aliases[t.Name], t.Val)
		}
	}
}

func (s *timeScope) typeOf(name *pg.TypeName) timeness {
	return s.catalog.timenessOfName(lastName(name.GetNames()))
}

// converts reports whether the scope's SQL may make a time from text.
func (s *timeScope) converts() bool {
	s.opaque = s.opaque || s.mayBeText(s.inFrom...) // the fields of a row among their results have names of their own
	return s.unparsed || slices.ContainsFunc(s.nodes, func(node any) bool {
		switch n := node.(type) {
		case *pg.TypeCast:
			return s.typeOf(n.TypeName) != noTime && s.mayBeText(n.Arg)
		case *pg.FuncCall:
			return s.callConverts(lastName(n.Funcname), n.Args)
		case *pg.A_Indirection: // (x).date may be date(x)
			return s.catalog.timenessOfName(lastName(n.Indirection)) == onlyTime
		case *pg.RangeTableFuncCol:
			return s.typeOf(n.TypeName) != noTime
		case *pg.JsonTableColumn:
			return s.typeOf(n.TypeName) != noTime
		case *pg.JsonOutput:
			return s.typeOf(n.TypeName) != noTime
		}
		return false
	})
}

func (s *timeScope) callConverts(name string, args []*pg.Node) bool {
	switch {
	case inputFunctions[name]:
		return true
	case !fillsRow(name):
		return len(args) == 1 && s.catalog.timenessOfName(name) != noTime && s.mayBeText(args...)
	case len(args) == 2:
		row := args[0].GetTypeCast()
		return (row == nil || s.typeOf(row.TypeName) != noTime) && s.mayBeText(args[1])
	}
	return s.mayBeText(args...) && (len(args) > 2 || slices.ContainsFunc(s.nodes, func(node any) bool {
		column, is := node.(*pg.ColumnDef)
		return is && s.typeOf(column.TypeName) != noTime
	}))
}

var (
	// textless functions give a time or a number whatever their arguments, and passesOn ones a value of their arguments'.
	textless = setOf(`now transaction_timestamp statement_timestamp clock_timestamp date_trunc date_bin date_add date_subtract timezone
		to_timestamp to_date make_date make_time make_timestamp make_timestamptz make_interval count sum avg nextval`)
	passesOn = setOf(`min max lower upper unnest array_agg json_build_array jsonb_build_array json_array_elements jsonb_array_elements
		json_array_elements_text jsonb_array_elements_text json_populate_record jsonb_populate_record json_populate_recordset jsonb_populate_recordset`)
)

// mayBeText reports whether one of some values may have text in it that is neither a constant nor bound by the client.
func (s *timeScope) mayBeText(values ...*pg.Node) bool {
	return slices.ContainsFunc(values, func(value *pg.Node) bool {
		switch n := value.GetNode().(type) {
		case *pg.Node_AConst:
			return false
		case *pg.Node_SqlvalueFunction:
			return n.SqlvalueFunction.Op > pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
		case *pg.Node_ParamRef:
			return s.function != nil && !allOnlyTime(s.variables[parameterName(int(n.ParamRef.Number))])
		case *pg.Node_ColumnRef:
			return s.nameMayBeText(lastName(n.ColumnRef.Fields))
		case *pg.Node_TypeCast: // a modifier can cut a text short
			return s.typeOf(n.TypeCast.TypeName) != onlyTime && (n.TypeCast.TypeName.Typmods != nil || s.mayBeText(n.TypeCast.Arg))
		case *pg.Node_AExpr: // jsonb has a minus
			operator := lastName(n.AExpr.Name)
			return operator != "+" && (operator != "-" && operator != "->" && operator != "->>" && n.AExpr.Kind != pg.A_Expr_Kind_AEXPR_NULLIF || s.mayBeText(n.AExpr.Lexpr))
		case *pg.Node_FuncCall:
			name := lastName(n.FuncCall.Funcname)
			return len(s.catalog.named(name).functions) > 0 && !s.returnsOnlyTime(name) ||
				len(s.catalog.named(name).functions) == 0 && !textless[name] && !timeTypeNames[name] && (!passesOn[name] || s.mayBeText(n.FuncCall.Args...))
		case *pg.Node_CoalesceExpr:
			return s.mayBeText(n.CoalesceExpr.Args...)
		case *pg.Node_MinMaxExpr:
			return s.mayBeText(n.MinMaxExpr.Args...)
		case *pg.Node_RowExpr:
			return s.mayBeText(n.RowExpr.Args...)
		case *pg.Node_AArrayExpr:
			return s.mayBeText(n.AArrayExpr.Elements...)
		case *pg.Node_CaseExpr:
			return s.mayBeText(n.CaseExpr.Args...) || n.CaseExpr.Defresult != nil && s.mayBeText(n.CaseExpr.Defresult)
		case *pg.Node_CaseWhen:
			return s.mayBeText(n.CaseWhen.Result)
		case *pg.Node_SubLink:
			return s.mayBeText(soleTarget(n.SubLink.Subselect))
		}
		return true
	})
}

func (s *timeScope) returnsOnlyTime(function string) bool {
	_, builtin := s.catalog.builtins[function]
	return !builtin && !slices.ContainsFunc(s.catalog.named(function).functions, func(o object) bool {
		return s.catalog.timeness(s.catalog.unit(o.Node).typing().Value) != onlyTime
	})
}

func (s *timeScope) nameMayBeText(name string) bool {
	found, values := slices.Concat(s.columns(name), s.variables[name]), s.aliases[name]
	s.aliases[name] = []*pg.Node{nil} // in case it is defined by itself
	defer func() { s.aliases[name] = values }()
	s.work++
	const mostNames = 1 << 16 // aliases of aliases take exponential time
	return s.opaque || s.work > mostNames || (found != nil || values == nil) && !allOnlyTime(found) || s.mayBeText(values...)
}

func allOnlyTime(found []timeness) bool { return len(found) > 0 && slices.Min(found) == onlyTime }
func anyTime(found []timeness) bool     { return len(found) > 0 && slices.Max(found) != noTime }

func (s *timeScope) columns(name string) (found []timeness) {
	for _, u := range s.relations {
		found = s.catalog.columnTimeness(found, u, name)
	}
	return found
}
