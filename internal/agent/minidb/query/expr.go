package query

import (
	"math"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// variability says how often an expression's value can change. Greater is more often.
type variability int

const (
	never         variability = iota // constants and parameters
	withStatement                    // now(), settings
	withOuterRow
	always variability = math.MaxInt
)

func withSource(i int) variability { return withOuterRow + 1 + variability(i) }

// expr is a compiled expression. Its Column is what a result would show for it.
type expr struct {
	Column
	eval   func(*frame) value.Value
	varies variability

	weakName   bool       // a cast or a CASE around it would not keep its name
	place      *place     // if it is just a column of this query
	param      int        // if it is just a parameter, its number
	literal    *pg.String // if it is just a string, its place in the tree
	equalities []equality // that must hold for it to be true
}

func derived(t value.Type, eval func(*frame) value.Value, from ...*expr) *expr {
	e := &expr{Column: Column{Type: t, Modifier: value.NoModifier}, eval: eval}
	for _, operand := range from {
		e.varies = max(e.varies, operand.varies)
	}
	return e
}

func (e *expr) named(name string) *expr {
	e.Name = name
	return e
}

func constant(t value.Type, v value.Value) *expr {
	return derived(t, func(*frame) value.Value { return v })
}

// unary applies fn to values that are not NULL.
func unary(t value.Type, e *expr, fn func(*frame, value.Value) value.Value) *expr {
	return derived(t, func(f *frame) value.Value {
		if v := e.eval(f); v.Valid {
			return fn(f, v)
		}
		return value.Null
	}, e)
}

// binary applies fn to pairs without a NULL.
func binary(t value.Type, l, r *expr, fn func(f *frame, a, b value.Value) value.Value) *expr {
	return derived(t, func(f *frame) value.Value {
		if a, b := l.eval(f), r.eval(f); a.Valid && b.Valid {
			return fn(f, a, b)
		}
		return value.Null
	}, l, r)
}

func not(e *expr) *expr {
	return unary(value.Bool, e, func(_ *frame, v value.Value) value.Value { return value.Boolean(!v.True()) })
}

func evalAll(f *frame, list []*expr) []value.Value {
	values := make([]value.Value, len(list))
	for i, e := range list {
		values[i] = e.eval(f)
	}
	return values
}

// mayFail notes an expression that Fold should try.
func (c *compiler) mayFail(e *expr) *expr {
	if e.varies == never && c.conditional == 0 {
		c.plan.constants = append(c.plan.constants, e)
	}
	return e
}

func (c *compiler) expressions(nodes []*pg.Node, sc *scope) []*expr {
	list := make([]*expr, len(nodes))
	for i, n := range nodes {
		list[i] = c.expression(n, sc)
	}
	return list
}

// lazily compiles operands of which only the first is sure to be evaluated.
func (c *compiler) lazily(nodes []*pg.Node, sc *scope) []*expr {
	first := c.expressions(nodes[:1], sc)
	c.conditional++
	defer func() { c.conditional-- }()
	return append(first, c.expressions(nodes[1:], sc)...)
}

func (c *compiler) expression(n *pg.Node, sc *scope) *expr {
	if sc.clause == "" && sc.grouping.covers(n) {
		return c.within("GROUP BY", n, sc)
	}
	switch x := n.Node.(type) {
	case *pg.Node_AConst:
		return literal(x.AConst)
	case *pg.Node_ParamRef:
		return c.parameter(int(x.ParamRef.Number))
	case *pg.Node_ColumnRef:
		return sc.reference(x.ColumnRef)
	case *pg.Node_TypeCast:
		return c.cast(x.TypeCast, sc)
	case *pg.Node_AExpr:
		return c.operation(x.AExpr, sc)
	case *pg.Node_BoolExpr:
		return c.logic(x.BoolExpr, sc)
	case *pg.Node_FuncCall:
		return c.call(x.FuncCall, sc)
	case *pg.Node_SqlvalueFunction:
		return c.keywordFunction(x.SqlvalueFunction.Op)
	case *pg.Node_SubLink:
		return c.subquery(x.SubLink, sc)
	case *pg.Node_CaseExpr:
		return c.choice(x.CaseExpr, sc)
	case *pg.Node_NullTest:
		e, wanted := c.expression(x.NullTest.Arg, sc), x.NullTest.Nulltesttype == pg.NullTestType_IS_NOT_NULL
		return derived(value.Bool, func(f *frame) value.Value { return value.Boolean(e.eval(f).Valid == wanted) }, e)
	case *pg.Node_BooleanTest:
		// The tests come in pairs, IS and IS NOT, for TRUE, FALSE and UNKNOWN.
		e, test := c.boolean(c.expression(x.BooleanTest.Arg, sc), "IS"), x.BooleanTest.Booltesttype-pg.BoolTestType_IS_TRUE
		wanted := []value.Value{value.Boolean(true), value.Boolean(false), value.Null}[test/2]
		return derived(value.Bool, func(f *frame) value.Value { return value.Boolean((e.eval(f) == wanted) == (test%2 == 0)) }, e)
	case *pg.Node_CoalesceExpr:
		list := c.lazily(x.CoalesceExpr.Args, sc)
		return derived(c.unify("COALESCE", list), func(f *frame) (v value.Value) {
			for i := 0; i < len(list) && !v.Valid; i++ {
				v = list[i].eval(f)
			}
			return v
		}, list...).named("coalesce")
	case *pg.Node_MinMaxExpr:
		name, sign := "least", -1
		if x.MinMaxExpr.Op == pg.MinMaxOp_IS_GREATEST {
			name, sign = "greatest", 1
		}
		list := c.expressions(x.MinMaxExpr.Args, sc)
		t := c.unify(name, list)
		return derived(t, func(f *frame) (best value.Value) {
			for _, e := range list {
				best = extreme(t, sign, best, e.eval(f))
			}
			return best
		}, list...).named(name)
	case *pg.Node_AArrayExpr:
		list := c.expressions(x.AArrayExpr.Elements, sc)
		return derived(arrayOf(c.unify("ARRAY", list)), func(f *frame) value.Value { return value.Array(evalAll(f, list)) }, list...).named("array")
	case *pg.Node_SetToDefault:
		sqlerr.Raise("42601", "DEFAULT is not allowed in this context")
	}
	RefuseNode(n)
	return nil
}

func arrayOf(t value.Type) value.Type {
	sqlerr.RefuseIf(t.Array() == 0, "arrays of "+t.String())
	return t.Array()
}

// extreme gives the greater of two values, or the lesser if sign is negative, and ignores NULL.
func extreme(t value.Type, sign int, best, v value.Value) value.Value {
	if !best.Valid || v.Valid && t.Compare(v, best)*sign > 0 {
		return v
	}
	return best
}

func literal(n *pg.A_Const) *expr {
	switch v := n.Val.(type) {
	case *pg.A_Const_Ival:
		return constant(value.Int4, value.Int(int64(v.Ival.Ival)))
	case *pg.A_Const_Fval:
		if i, err := strconv.ParseInt(v.Fval.Fval, 10, 64); err != nil {
			return constant(value.Numeric, value.Numeric.Parse(nil, v.Fval.Fval))
		} else if i == math.MinInt32 {
			return constant(value.Int4, value.Int(i))
		} else {
			return constant(value.Int8, value.Int(i))
		}
	case *pg.A_Const_Boolval:
		return constant(value.Bool, value.Boolean(v.Boolval.Boolval))
	case *pg.A_Const_Sval:
		e := constant(value.Unknown, value.String(v.Sval.Sval))
		e.literal = v.Sval
		return e
	}
	sqlerr.RefuseIf(!n.Isnull, "bit strings")
	return constant(value.Unknown, value.Null)
}

func (c *compiler) parameter(number int) *expr {
	if !c.takesParams || number < 1 || number > math.MaxUint16 {
		sqlerr.Raise("42P02", "there is no parameter $%d", number)
	}
	for len(c.plan.Params) < number {
		c.plan.Params = append(c.plan.Params, value.Unknown)
	}
	e := derived(c.plan.Params[number-1], func(f *frame) value.Value { return f.args[number-1] })
	e.param = number
	return e
}

// coerce converts e to a type. It returns nil if that takes a stronger coercion.
func (c *compiler) coerce(e *expr, to value.Type, how value.Coercion) *expr {
	switch {
	case e.Type == to:
		return e
	case e.Type == value.Unknown && e.param > 0:
		if known := c.plan.Params[e.param-1]; known != value.Unknown && known != to {
			sqlerr.Raise("42P08", "inconsistent types deduced for parameter $%d", e.param)
		}
		c.plan.Params[e.param-1] = to
		return c.parameter(e.param)
	case e.Type == value.Unknown && to != value.Regclass:
		v := e.eval(nil)
		if v.Valid {
			v = to.Parse(c, v.S)
		}
		if c.stored && e.literal != nil && (to.IsTime() || to.Element().IsTime()) {
			e.literal.Sval = to.Format(c, v)
		}
		return constant(to, v)
	case e.Type == value.Unknown:
		// Looked up at each run, so that a plan outlives the relation that it names.
		e = derived(value.Text, e.eval)
	}
	convert, needed := value.Cast(e.Type, to)
	if needed > how {
		return nil
	}
	if convert == nil {
		same := derived(to, e.eval, e)
		if to != value.Char { // whose equality differs from the column's
			same.place = e.place
		}
		return same
	}
	return c.mayFail(unary(to, e, func(f *frame, v value.Value) value.Value { return convert(f.Context, v) }))
}

// resolved gives an expression of unknown type the type text.
func (c *compiler) resolved(e *expr) *expr {
	if e.Type == value.Unknown {
		return c.coerce(e, value.Text, value.Implicit)
	}
	return e
}

func (c *compiler) fit(e *expr, modifier int32, how value.Coercion) *expr {
	if modifier == value.NoModifier {
		return derived(e.Type, e.eval, e)
	}
	fitted := unary(e.Type, e, func(_ *frame, v value.Value) value.Value { return e.Type.Fit(v, modifier, how) })
	fitted.Modifier = modifier
	return c.mayFail(fitted)
}

func (c *compiler) cast(n *pg.TypeCast, sc *scope) *expr {
	to, modifier := TypeOf(n.TypeName)
	from := c.expression(n.Arg, sc)
	e := c.coerce(from, to, value.Explicit)
	if e == nil {
		sqlerr.Raise("42846", "cannot cast type %s to %s", from.Type, to)
	}
	e = c.fit(e, modifier, value.Explicit)
	if e.Name = from.Name; from.Name == "" || from.weakName {
		e.Name, e.weakName = builtinName(n.TypeName.Names), true
	}
	return e
}

// assign converts e for storing into a column.
func (c *compiler) assign(e *expr, to store.Column) *expr {
	converted := c.coerce(e, to.Type, value.Assignment)
	if converted == nil {
		sqlerr.Raise("42804", `column "%s" is of type %s but expression is of type %s`, to.Name, to.Type, e.Type)
	}
	return c.fit(converted, to.Modifier, value.Assignment)
}

func (c *compiler) require(t value.Type, e *expr, construct string) *expr {
	converted := c.coerce(e, t, value.Assignment)
	if converted == nil {
		sqlerr.Raise("42804", "argument of %s must be type %s, not type %s", construct, t, e.Type)
	}
	return converted
}

func (c *compiler) boolean(e *expr, construct string) *expr {
	return c.require(value.Bool, e, construct)
}

// unify converts the alternatives of a construct to one type, in place.
func (c *compiler) unify(construct string, list []*expr) value.Type {
	t := value.Unknown
	for _, e := range list {
		common := value.Common(t, e.Type)
		if common == 0 {
			sqlerr.Raise("42804", "%s types %s and %s cannot be matched", construct, t, e.Type)
		}
		if !t.IsText() { // strings convert both ways, so the first one's type stands
			t = common
		}
	}
	if t == value.Unknown {
		t = value.Text
	}
	for i, e := range list {
		list[i] = c.coerce(e, t, value.Implicit)
	}
	return t
}

func (c *compiler) logic(n *pg.BoolExpr, sc *scope) *expr {
	list := c.lazily(n.Args, sc)
	for i, e := range list {
		list[i] = c.boolean(e, n.Boolop.String()[:len(n.Boolop.String())-len("_EXPR")])
	}
	if n.Boolop == pg.BoolExprType_NOT_EXPR {
		return not(list[0])
	}
	return connect(n.Boolop == pg.BoolExprType_OR_EXPR, list...)
}

// connect is OR if decisive is true, and AND if it is false.
func connect(decisive bool, list ...*expr) *expr {
	e := derived(value.Bool, func(f *frame) value.Value {
		result := value.Boolean(!decisive)
		for _, operand := range list {
			if v := operand.eval(f); !v.Valid {
				result = value.Null
			} else if v.True() == decisive {
				return v
			}
		}
		return result
	}, list...)
	for i := 0; i < len(list) && !decisive; i++ {
		e.equalities = append(e.equalities, list[i].equalities...)
	}
	return e
}

func (c *compiler) choice(n *pg.CaseExpr, sc *scope) *expr {
	c.conditional++
	defer func() { c.conditional-- }()
	subject, current := constant(value.Bool, value.Null), value.Null // the subject is evaluated once for all arms
	if n.Arg != nil {
		subject = c.resolved(c.expression(n.Arg, sc))
	}
	var tests []*expr
	results := []*expr{constant(value.Unknown, value.Null)} // ELSE first, as it counts most for the type
	for _, arm := range n.Args {
		test := c.expression(arm.GetCaseWhen().Expr, sc)
		if n.Arg != nil {
			test = c.operator("=", derived(subject.Type, func(*frame) value.Value { return current }, subject), test)
		}
		tests, results = append(tests, c.boolean(test, "CASE/WHEN")), append(results, c.expression(arm.GetCaseWhen().Result, sc))
	}
	if n.Defresult != nil {
		results[0] = c.expression(n.Defresult, sc)
	}
	otherwise := results[0]
	e := derived(c.unify("CASE", results), func(f *frame) value.Value {
		current = subject.eval(f)
		for i, test := range tests {
			if test.eval(f).True() {
				return results[i+1].eval(f)
			}
		}
		return results[0].eval(f)
	}, append(tests[:len(tests):len(tests)], results...)...)
	if e.Name = otherwise.Name; otherwise.Name == "" || otherwise.weakName {
		e.Name, e.weakName = "case", true
	}
	return e
}

func (c *compiler) subquery(n *pg.SubLink, sc *scope) *expr {
	sqlerr.RefuseIf(c.stored, "subqueries in a default or a constraint")
	var tested, e *expr
	if n.Testexpr != nil {
		tested = c.expression(n.Testexpr, sc)
	}
	q := c.selection(n.Subselect.GetSelectStmt(), sc, nil)
	if n.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK && len(q.columns) != 1 {
		sqlerr.Raise("42601", "subquery must return only one column")
	}
	varies := withStatement
	if q.correlated {
		varies = always
	}
	switch n.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		e = derived(value.Bool, func(f *frame) value.Value { return value.Boolean(len(q.rows(f, 1)) > 0) }).named("exists")
	case pg.SubLinkType_EXPR_SUBLINK:
		e = derived(q.columns[0].Type, func(f *frame) value.Value {
			rows := q.rows(f, 2)
			if len(rows) > 1 {
				sqlerr.Raise("21000", "more than one row returned by a subquery used as an expression")
			} else if len(rows) == 0 {
				return value.Null
			}
			return rows[0][0]
		}).named(q.columns[0].Name)
		e.Modifier = q.columns[0].Modifier
	case pg.SubLinkType_ANY_SUBLINK, pg.SubLinkType_ALL_SUBLINK:
		op := "="
		if n.OperName != nil {
			op = builtinName(n.OperName)
		}
		return c.quantified(op, n.SubLinkType == pg.SubLinkType_ALL_SUBLINK, tested, q.columns[0].Type, varies, func(f *frame) (list []value.Value) {
			for _, row := range q.rows(f, noLimit) {
				list = append(list, row[0])
			}
			return list
		})
	default:
		panic(sqlerr.Unsupported("this kind of subquery"))
	}
	e.varies = varies
	return e
}
