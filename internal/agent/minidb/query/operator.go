package query

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

var comparisons = map[string]func(order int) bool{
	"=":  func(order int) bool { return order == 0 },
	"<>": func(order int) bool { return order != 0 },
	"<":  func(order int) bool { return order < 0 },
	"<=": func(order int) bool { return order <= 0 },
	">":  func(order int) bool { return order > 0 },
	">=": func(order int) bool { return order >= 0 },
}

func (c *compiler) operation(n *pg.A_Expr, sc *scope) *expr {
	op := builtinName(n.Name)
	if n.Lexpr == nil {
		return c.prefix(op, c.expression(n.Rexpr, sc))
	}
	l := c.expression(n.Lexpr, sc)
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE:
		return c.operator(op, l, c.expression(n.Rexpr, sc))
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN:
		bounds := c.expressions(n.Rexpr.GetList().Items, sc)
		e := connect(false, c.operator(">=", l, bounds[0]), c.operator("<=", l, bounds[1]))
		if n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN {
			return not(e)
		}
		return e
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		t, l, r := c.comparable(op, l, c.expression(n.Rexpr, sc))
		return derived(value.Bool, func(f *frame) value.Value {
			return value.Boolean((t.CompareNullsLast(l.eval(f), r.eval(f)) != 0) == (n.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT))
		}, l, r)
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		t, left, r := c.comparable(op, l, c.expression(n.Rexpr, sc))
		result := t
		if t.IsInteger() && l.Type.IsInteger() {
			result = l.Type
		}
		return derived(result, func(f *frame) value.Value {
			if v := left.eval(f); t.CompareNullsLast(v, r.eval(f)) != 0 {
				return v
			}
			return value.Null
		}, left, r).named("nullif")
	case pg.A_Expr_Kind_AEXPR_IN:
		list := append(c.expressions(n.Rexpr.GetList().Items, sc), l)
		t := listedAs(op, l, list[:len(list)-1])
		for i, e := range list {
			list[i] = c.coerce(e, t, value.Implicit)
		}
		l, list = list[len(list)-1], list[:len(list)-1]
		return c.quantified(op, op == "<>", l, t, derived(t, nil, list...).varies, func(f *frame) []value.Value { return evalAll(f, list) })
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		array := c.expression(n.Rexpr, sc)
		if array.Type == value.Unknown {
			l = c.resolved(l)
			array = c.coerce(array, arrayOf(comparedAs(op, l.Type, l.Type)), value.Implicit)
		} else if array.Type.Element() == 0 {
			sqlerr.Raise("42809", "op ANY/ALL (array) requires array on right side")
		}
		return c.quantified(op, n.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL, l, array.Type.Element(), array.varies, func(f *frame) []value.Value {
			if v := array.eval(f); v.Valid {
				return v.Elements()
			}
			return []value.Value{value.Null}
		})
	}
	panic(sqlerr.Unsupported("this kind of comparison"))
}

func raiseNoOperator(op string, l, r value.Type) {
	sqlerr.Raise("42883", "operator does not exist: %s %s %s", l, op, r)
}

// comparedAs gives the type in which two operands are compared.
func comparedAs(op string, l, r value.Type) value.Type {
	switch t := value.Common(l, r); {
	case t == 0:
		raiseNoOperator(op, l, r)
	case t == value.Float4 && l != r && l != value.Unknown && r != value.Unknown:
		return value.Float8
	case t != value.Unknown && t != value.Varchar:
		return t
	}
	return value.Text
}

// listedAs gives the type in which IN compares. PostgreSQL converts a list of several
// constants to the common type, and compares any other item as = would.
func listedAs(op string, l *expr, items []*expr) value.Type {
	t, common := value.Unknown, l.Type
	for _, e := range items {
		t, common = comparedAs(op, value.Common(t, l.Type), e.Type), value.Common(common, e.Type)
	}
	if common != value.Float4 || t == common || len(items) == 1 {
		return t
	}
	sqlerr.RefuseIf(derived(t, nil, items...).varies > withStatement, "a list for IN that mixes real with other types and is not constant")
	return common
}

func (c *compiler) comparable(op string, l, r *expr) (value.Type, *expr, *expr) {
	t := comparedAs(op, l.Type, r.Type)
	return t, c.coerce(l, t, value.Implicit), c.coerce(r, t, value.Implicit)
}

// quantified compares l with any or all of a list of values of type element.
func (c *compiler) quantified(op string, all bool, l *expr, element value.Type, varies variability, list func(*frame) []value.Value) *expr {
	holds := comparisons[op]
	sqlerr.RefuseIf(holds == nil, op+" with ANY or ALL")
	t := comparedAs(op, l.Type, element)
	l = c.coerce(l, t, value.Implicit)
	convert, _ := value.Cast(element, t)
	converted := func(f *frame) []value.Value {
		values := list(f)
		for i, v := range values {
			if v.Valid && element != t && convert != nil {
				values[i] = convert(f.Context, v)
			}
		}
		return values
	}
	var e *expr
	e = derived(value.Bool, func(f *frame) value.Value {
		x, result := l.eval(f), value.Boolean(all)
		var values []value.Value
		if varies <= withStatement {
			values = remember(f, e, func() []value.Value { return converted(f) })
		} else {
			values = converted(f)
		}
		for _, v := range values {
			if !x.Valid || !v.Valid {
				result = value.Null
			} else if holds(t.Compare(x, v)) != all {
				return value.Boolean(!all)
			}
		}
		return result
	})
	if e.varies = max(l.varies, varies, withStatement); op == "=" && !all && l.place != nil {
		e.equalities = []equality{{place: *l.place, varies: varies, anyOf: converted}}
	}
	return e
}

func (c *compiler) prefix(op string, e *expr) *expr {
	sqlerr.RefuseIf(op != "-" && op != "+", "the operator "+op)
	switch {
	case !e.Type.IsNumber() && e.Type != value.Interval:
		sqlerr.Raise("42883", "operator does not exist: %s %s", op, e.Type)
	case op == "+":
		return derived(e.Type, e.eval, e)
	case e.Type == value.Interval:
		return c.operator("*", e, constant(value.Float8, value.Float(-1)))
	}
	return c.arithmetic("*", e, c.coerce(constant(value.Int2, value.Int(-1)), e.Type, value.Implicit))
}

func (c *compiler) operator(op string, l, r *expr) *expr {
	if holds := comparisons[op]; holds != nil {
		t, l, r := c.comparable(op, l, r)
		e := binary(value.Bool, l, r, func(_ *frame, a, b value.Value) value.Value { return value.Boolean(holds(t.Compare(a, b))) })
		for _, sides := range [][2]*expr{{l, r}, {r, l}} {
			if op == "=" && sides[0].place != nil {
				e.equalities = append(e.equalities, equality{place: *sides[0].place, varies: sides[1].varies, to: sides[1]})
			}
		}
		return e
	}
	switch op {
	case "+", "-", "*", "/", "%":
		return c.arithmetic(op, l, r)
	case "^":
		return c.function("power", l, r).named("")
	case "||":
		t := value.Text
		if value.Common(l.Type, r.Type) == value.Bytea {
			t = value.Bytea
		} else if value.Common(l.Type, value.Text) == 0 && value.Common(r.Type, value.Text) == 0 {
			raiseNoOperator(op, l.Type, r.Type)
		}
		sqlerr.RefuseIf(l.Type.Element() != 0 || r.Type.Element() != 0, "|| on arrays")
		return binary(t, c.coerce(l, t, value.Assignment), c.coerce(r, t, value.Assignment), func(_ *frame, a, b value.Value) value.Value {
			checkLength(int64(len(a.S) + len(b.S)))
			return value.String(a.S + b.S)
		})
	case "~~", "!~~", "~~*", "!~~*":
		return c.like(op, l, r)
	}
	panic(sqlerr.Unsupported("the operator %s", op))
}

func (c *compiler) arithmetic(op string, l, r *expr) *expr {
	if l.Type == value.Unknown && r.Type == value.Unknown {
		sqlerr.Raise("42725", "operator is not unique: unknown %s unknown", op)
	}
	if e := c.timeArithmetic(op, l, r); e != nil {
		return e
	}
	t, left, right := c.comparable(op, l, r)
	if !t.IsNumber() && (t != value.Interval || op != "+" && op != "-") || op == "%" && t.IsFloat() {
		raiseNoOperator(op, l.Type, r.Type)
	}
	return c.mayFail(binary(t, left, right, func(_ *frame, a, b value.Value) value.Value { return t.Arithmetic(op[0], a, b) }))
}

// timeArithmetic returns nil unless the operands mix times, intervals and numbers, or are positions.
func (c *compiler) timeArithmetic(op string, l, r *expr) *expr {
	as := func(e *expr, t value.Type) *expr { return c.coerce(e, t, value.Implicit) }
	if op == "+" && r.Type.IsTime() || op == "*" && r.Type == value.Interval {
		l, r = r, l
	}
	additive, common := op == "+" || op == "-", value.Common(l.Type, r.Type)
	switch {
	case l.Type == value.Date && additive && r.Type.IsInteger():
		return binary(value.Date, l, r, func(_ *frame, a, b value.Value) value.Value { return value.Date.Arithmetic(op[0], a, b) })
	case op == "-" && (common == value.Date || common == value.LSN):
		difference := binary(value.Int8, as(l, common), as(r, common), func(_ *frame, a, b value.Value) value.Value { return value.Int(a.N - b.N) })
		if common == value.LSN {
			return as(difference, value.Numeric)
		}
		return c.coerce(difference, value.Int4, value.Explicit)
	case op == "-" && common.IsTime():
		return binary(value.Interval, as(l, common), as(r, common), func(_ *frame, a, b value.Value) value.Value { return value.Between(a, b) })
	case l.Type.IsTime() && additive && value.Common(r.Type, value.Interval) != 0:
		t := value.Common(l.Type, value.Timestamp)
		if r = as(r, value.Interval); op == "-" {
			r = c.prefix(op, r)
		}
		return binary(t, as(l, t), r, func(f *frame, a, b value.Value) value.Value { return t.Shift(f.Context, a, b) })
	case l.Type == value.Interval && (op == "*" || op == "/") && value.Common(r.Type, value.Float8) != 0:
		return binary(value.Interval, l, as(r, value.Float8), func(_ *frame, a, b value.Value) value.Value { return value.ScaleInterval(op[0], a, b.Float()) })
	}
	return nil
}

func (c *compiler) like(op string, l, r *expr) *expr {
	subject, pattern := l, c.coerce(r, value.Text, value.Implicit)
	if l.Type != value.Char { // whose padding counts here
		subject = c.coerce(l, value.Text, value.Implicit)
	}
	if subject == nil || pattern == nil {
		raiseNoOperator(op, l.Type, r.Type)
	}
	var last string
	var matcher *regexp.Regexp
	return binary(value.Bool, subject, pattern, func(f *frame, s, p value.Value) value.Value {
		if matcher == nil || p.S != last {
			matcher, last = likePattern(p.S, strings.HasSuffix(op, "*")), p.S
		}
		const quickSteps = 1 << 20
		if len(s.S)*len(p.S) > quickSteps {
			return value.Boolean(matcher.MatchReader(interruptible{strings.NewReader(s.S), f.Txn}) != (op[0] == '!'))
		}
		return value.Boolean(matcher.MatchString(s.S) != (op[0] == '!'))
	})
}

// interruptible is a text whose reading a cancel or a timeout ends.
type interruptible struct {
	*strings.Reader
	txn *store.Txn
}

func (r interruptible) ReadRune() (rune, int, error) {
	r.txn.CheckInterrupt()
	return r.Reader.ReadRune()
}

func likePattern(pattern string, ignoreCase bool) *regexp.Regexp {
	var re strings.Builder
	if ignoreCase {
		re.WriteString("(?i)")
	}
	re.WriteString("(?s)^")
	escaped := false
	for _, r := range pattern {
		switch {
		case escaped || !strings.ContainsRune(`\%_`, r):
			re.WriteString(regexp.QuoteMeta(string(r)))
		case r == '%':
			re.WriteString(".*")
		case r == '_':
			re.WriteString(".")
		}
		escaped = !escaped && r == '\\'
	}
	if escaped {
		sqlerr.Raise("22025", "LIKE pattern must not end with escape character")
	}
	matcher, err := regexp.Compile(re.String() + "$")
	if err != nil {
		sqlerr.Raise("54000", "the LIKE pattern is too long")
	}
	return matcher
}
