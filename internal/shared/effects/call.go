package effects

import (
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A role says what the arguments of a function mean for its effects.
type role uint8

const (
	setsSetting role = iota + 1
	getsSetting
	advancesSequence
	emitsMessage
	namesType     // its second argument is a type, whose checks it runs
	runsSQL       // its first argument is a query
	runsSecondSQL // its second and last argument is a query
	runsAllSQL    // its first two arguments are queries
	readsTables   // it reads relations that are only named when it runs
)

var argumentsMatter = map[string]role{
	"set_config":                 setsSetting,
	"current_setting":            getsSetting,
	"nextval":                    advancesSequence,
	"setval":                     advancesSequence,
	"pg_logical_emit_message":    emitsMessage,
	"pg_input_is_valid":          namesType,
	"pg_input_error_info":        namesType,
	"query_to_xml":               runsSQL,
	"query_to_xmlschema":         runsSQL,
	"query_to_xml_and_xmlschema": runsSQL,
	"ts_stat":                    runsSQL,
	"ts_rewrite":                 runsSecondSQL,
	"crosstab":                   runsAllSQL,
	"crosstab2":                  runsSQL,
	"crosstab3":                  runsSQL,
	"crosstab4":                  runsSQL,

	"table_to_xml": readsTables, "table_to_xml_and_xmlschema": readsTables,
	"schema_to_xml": readsTables, "schema_to_xml_and_xmlschema": readsTables,
	"database_to_xml": readsTables, "database_to_xml_and_xmlschema": readsTables,
}

// arguments gives the arguments of a call when asked, so that the cache learns
// of only the constants that made a difference.
type arguments []argument

type argument struct {
	texts          func() []string // the values that it may have, with holes
	tame           func() bool     // see splices.go
	passedOn       func() bool     // it would be tame if the parameters of its function were; nil means no
	notNull        func() bool     // it certainly is not NULL, of which texts says nothing
	computed       func() bool     // it may be a number that is neither a constant nor handed on; nil means no
	literal        bool            // it is constant text
	param          int             // the bound parameter that it is, if any
	null, constant bool
	origin         origin // if it is a setting's value
}

func (a arguments) at(i int) argument {
	if i >= len(a) {
		return constantArgument(sqltext.Hole)
	}
	return a[i]
}

func (a arguments) texts(i int) []string { return a.at(i).texts() }
func (a arguments) param(i int) int      { return a.at(i).param }

// isTrue tells whether the argument is certainly true.
func (a arguments) isTrue(i int) bool {
	return a.isAmong(i, "true", "t", "on", "yes", "1") && a.at(i).notNull()
}

func (a arguments) isFalse(i int) bool { return a.isAmong(i, "false", "f", "off", "no", "0") }

func (a arguments) isAmong(i int, spellings ...string) bool {
	return !slices.ContainsFunc(a.texts(i), func(text string) bool { return !slices.Contains(spellings, strings.ToLower(text)) })
}

func constantArguments(texts []string) arguments {
	args := make(arguments, len(texts))
	for i, text := range texts {
		args[i] = constantArgument(text)
	}
	return args
}

func constantArgument(text string) argument {
	known := text != sqltext.Hole
	isKnown := func() bool { return known }
	return argument{texts: func() []string { return []string{text} }, tame: isKnown, notNull: isKnown, literal: known, constant: known}
}

// notNull is false for a subquery, which may find no row, and for a variable, which may not have been assigned yet.
func (w *walker) notNull(node *pg.Node) bool {
	var v *variable
	switch n := w.withoutCasts(node).GetNode().(type) {
	case *pg.Node_AConst:
		return !n.AConst.Isnull
	case *pg.Node_CoalesceExpr:
		return slices.ContainsFunc(n.CoalesceExpr.Args, w.notNull)
	case *pg.Node_ParamRef:
		v = w.variables["$"+strconv.Itoa(int(n.ParamRef.Number))]
	case *pg.Node_ColumnRef:
		v = w.variables[w.src.resolve(n.ColumnRef.Fields[0].GetString_().GetSval())]
	}
	return v != nil && v.givenNotNull != nil && len(v.sources) == 0 && v.givenNotNull()
}

func (w *walker) call(n *pg.FuncCall) arguments {
	schema, name := w.qualified(n.Funcname)
	args := make(arguments, len(n.Args))
	for i, arg := range n.Args {
		args[i].texts = func() []string { return w.texts(arg) }
		args[i].tame, args[i].literal = func() bool { return w.taming().tame(arg) }, w.isLiteral(arg)
		args[i].notNull = func() bool { return w.notNull(arg) }
		args[i].computed = func() bool { return w.mayComputeNumber(arg, false) }
		if name == "set_config" || name == setsThreshold {
			constant := w.withoutCasts(arg).GetAConst()
			args[i].null, args[i].constant = constant.GetIsnull(), constant != nil
			if i == min(1, len(args)-1) {
				args[i].origin = w.originOf(arg, true)
			}
		}
		// Elsewhere $1 belongs to a function or to PREPARE, and is never bound.
		if w.top != nil && w.top.Kind != Prepare {
			args[i].param = int(w.withoutCasts(arg).GetParamRef().GetNumber())
		}
	}
	w.Traits |= w.unlessCompared(n, name, temporarySchemaTraits(name, args))
	w.noteArguments(schema, name, n.Args)
	w.ownCall(n, schema, name, args)
	w.readsSequence(n, schema, name, args)
	return args
}

// function notes a call of any function of this name.
func (w *walker) function(schema, name string, args arguments) {
	c := w.catalog
	w.noteGenerator(name == "nextval", MakesUUID(name))
	volatile, builtin := c.builtins[name]
	known := builtin || c.Builtins == ""
	if known {
		w.Flags |= builtinEffects(name, volatile) | inputFlags(name, c.stable[name])
		w.useBuiltin(name)
	}
	if builtin && !slices.Contains(pureBuiltins, name) {
		w.Traits |= callsVolatile
	}
	if schema != "pg_catalog" || !builtin {
		found, sets := w.find(name).functions, len(w.Sets)
		for _, f := range found {
			w.callFunction(f, args)
		}
		if len(found) > 0 && slices.ContainsFunc(args, func(arg argument) bool { return arg.computed != nil && arg.computed() }) {
			w.Traits |= computesArgument
			doubtHandedOn(w.Sets[sets:]) // those of a wrapper
		}
		isType := w.useType(name)
		known = w.callRoutines(name) || known || isType || len(found) > 0
	}
	if known {
		w.callWith(name, args)
	}
	switch {
	case known && !strings.HasPrefix(name, sqltext.Hole) && !strings.HasPrefix(schema, "pg_temp"):
	case len(w.routines[name]) > 0:
	case w.inCatalog && !strings.Contains(name, sqltext.Hole) && !strings.HasPrefix(schema, "pg_temp"):
		// It is a column written as f(row), or a branch for an extension that is absent.
		w.Flags |= notProven | unseen
	case w.inDDL:
		// A migration uses what it has just created, before any snapshot can.
		w.lack(schema, name)
		w.Flags |= anyWrite
	default:
		w.lack(schema, name)
		w.Flags |= Unknown
	}
}

// callRoutines analyses the functions of this name that the text has created.
func (w *walker) callRoutines(name string) bool {
	routines := w.routines[name]
	if len(routines) == 0 || w.called[name] {
		return len(routines) > 0
	}
	if slices.ContainsFunc(routines, routine.outlastsCall) {
		w.Flags |= notProven
	} else {
		w.Flags, w.Traits = w.Flags|writes|ReadsAnySetting, w.Traits|callsTemporary
	}
	for _, r := range routines {
		w.within(len(r.src.canonical), func(inner *walker) {
			inner.called[name], inner.src = true, r.src
			inner.visitAll(r.stmt.Parameters)
			for _, option := range r.stmt.Options {
				clause := option.GetDefElem().GetArg().GetVariableSetStmt()
				if setting := inner.dottedName(clause.GetName()); routineSetting(setting) {
					inner.set(setting, true, false)
				}
			}
			if r.stmt.SqlBody != nil {
				inner.visit(r.stmt.SqlBody)
				inner.lean(inner.leaning(true, r.stmt.SqlBody))
				inner.settleColumns()
			} else {
				inner.code(inner.options(r.stmt.Options), "sql")
			}
		})
	}
	return true
}

// callWith notes what a function does because of its arguments.
func (w *walker) callWith(name string, args arguments) {
	if name == setsThreshold {
		w.setThreshold(args)
	}
	switch argumentsMatter[name] {
	case setsSetting:
		w.setConfig(args)
	case getsSetting:
		if param := args.param(0); param > 0 {
			w.Flags |= PrimaryOnly | TransactionTime // it may name a built-in setting
			w.Gets = append(w.Gets, Setting{Param: param})
			return
		}
		for _, setting := range args.texts(0) {
			w.get(setting)
		}
	case advancesSequence:
		if w.Flags |= sequenceFlags(name); args.param(0) > 0 {
			w.top.Draws = append(w.top.Draws, args.param(0))
		}
		for _, sequence := range args.texts(0) {
			w.advance(sequence)
		}
	case emitsMessage:
		if w.Flags |= writes | ForceMarker; !args.isTrue(0) {
			w.Flags |= Outside
		}
	case namesType:
		for _, text := range args.texts(1) {
			if strings.Contains(text, sqltext.Hole) {
				w.useType(sqltext.Hole)
			} else {
				w.sqlBody("select null::"+text, nil)
			}
		}
	case runsSQL:
		w.dynamic(args.at(0))
	case readsTables:
		w.dynamic(constantArgument("select * from " + sqltext.Hole))
	case runsSecondSQL:
		if len(args) != 3 {
			w.dynamic(args.at(1))
		}
	case runsAllSQL:
		if w.dynamic(args.at(0)); len(args) > 1 {
			w.dynamic(args.at(1))
		}
	}
}

func (w *walker) setConfig(args arguments) {
	local := args.isTrue(2)
	mayBeLocal := !local && !args.isFalse(2)
	defer func(first int) {
		for i := range w.Sets[first:] {
			set := &w.Sets[first+i]
			if mayBeLocal {
				set.MayBeLocal, set.LocalParam = true, args.param(2)
			}
			if len(args) > 1 {
				set.Resets, set.ValueParam, set.MayBeNull = args[1].null, args[1].param, !args[1].constant && args[1].param == 0
				if w.top == nil {
					set.Precise = args[1].constant && slices.ContainsFunc(args.texts(1), hasPrecise)
					set.noteDigits(args[1])
				}
			}
		}
	}(len(w.Sets))
	if param := args.param(0); param > 0 {
		w.Flags |= PrimaryOnly
		w.Sets = append(w.Sets, Setting{Param: param, Local: local})
		return
	}
	for _, setting := range args.texts(0) {
		if setting == "" {
			continue // an error
		}
		w.set(setting, local, false)
		if strings.EqualFold(setting, "transaction_isolation") {
			for _, level := range args.texts(1) {
				w.Isolation = max(w.Isolation, isolationOf(level))
			}
		}
	}
}

// sequenceFlags gives the effects of nextval or setval.
func sequenceFlags(function string) Flags {
	if function == "setval" {
		return advances | SetsSequence | SeesTimeout
	}
	return advances
}

func (w *walker) advance(sequence string) {
	w.Flags |= advances
	if schema, name, ok := sqltext.SplitQualified(sequence, w.src.Dialect); ok {
		found, complete := w.relations(schema, name)
		if complete && slices.ContainsFunc(found, func(r *relation) bool { return r.Actions[actAdvance] != 0 }) {
			w.act(schema, name, actAdvance)
			return
		}
	}
	w.advanceUnknown()
	if w.catalog.unloggedSequences > 0 {
		w.Flags |= Unlogged
	}
}
