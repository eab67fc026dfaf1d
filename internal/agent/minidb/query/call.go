package query

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
)

type body = func(c *Context, args []value.Value) value.Value

// signature is one form of a function.
type signature struct {
	args   []value.Type
	result value.Type
	varies variability
	body   body
	traits trait
}

type trait uint8

const (
	takesNull trait = 1 << iota // otherwise a NULL argument gives NULL
	// variadic takes any number of further arguments of any type, as text.
	variadic
	// personal reads or changes the session. The proxy cannot see such a call in
	// a default or a constraint, so it is refused there.
	personal
)

var functions = map[string][]signature{}

// define adds a form, given as "name(type, type) type". Where several fit equally well, the first wins.
func define(form string, varies variability, traits trait, body body) {
	words := strings.FieldsFunc(form, func(r rune) bool { return strings.ContainsRune("(), ", r) })
	var types []value.Type
	for _, name := range words[1:] {
		types = append(types, value.Named(name))
	}
	last := len(types) - 1
	functions[words[0]] = append(functions[words[0]], signature{types[:last], types[last], varies, body, traits})
}

func (c *compiler) call(n *pg.FuncCall, sc *scope) *expr {
	name := builtinName(n.Funcname)
	sqlerr.RefuseIf(n.Over != nil || n.AggWithinGroup, "window functions")
	sqlerr.RefuseIf(n.FuncVariadic, "VARIADIC")
	sqlerr.RefuseIf(returnsSet(n), name+" in this place")
	if slices.Contains(aggregateNames, name) {
		return c.aggregate(name, n, sc)
	}
	if n.AggStar || n.AggDistinct || n.AggFilter != nil || n.AggOrder != nil {
		sqlerr.RefuseIf(functions[name] == nil, "the function "+name)
		sqlerr.Raise("42809", "%s is not an aggregate function", name)
	}
	return c.function(name, c.expressions(n.Args, sc)...)
}

// cost is the number of conversions that s needs to take args, or -1 if it cannot.
func (s *signature) cost(args []*expr) (conversions int) {
	if len(args) < len(s.args) || len(args) > len(s.args) && s.traits&variadic == 0 {
		return -1
	}
	for i, t := range s.args {
		if args[i].Type == t || args[i].Type == value.Unknown {
			continue
		}
		if _, needed := value.Cast(args[i].Type, t); needed != value.Implicit {
			return -1
		}
		conversions++
	}
	return conversions
}

func raiseNoFunction(name string, args []*expr) {
	var types []string
	for _, e := range args {
		types = append(types, e.Type.String())
	}
	sqlerr.Raise("42883", "function %s(%s) does not exist", name, strings.Join(types, ", "))
}

func (c *compiler) function(name string, args ...*expr) *expr {
	sqlerr.RefuseIf(functions[name] == nil, "the function "+name)
	var best *signature
	for _, s := range functions[name] {
		if cost := s.cost(args); cost >= 0 && (best == nil || cost < best.cost(args)) {
			best = &s
		}
	}
	if best == nil {
		raiseNoFunction(name, args)
	}
	sqlerr.RefuseIf(best.traits&personal != 0 && c.stored, name+" in a default or a constraint")
	for i, e := range args {
		if i < len(best.args) {
			args[i] = c.coerce(e, best.args[i], value.Implicit)
		} else {
			e = c.resolved(e)
			args[i] = unary(value.Text, e, func(f *frame, v value.Value) value.Value { return value.String(e.Type.Format(f.Context, v)) })
		}
	}
	if name == "nextval" && c.stored {
		sqlerr.RefuseIf(args[0].varies != never, "nextval of a computed name in a default")
		_, f := c.standalone()
		c.advances = append(c.advances, uint32(args[0].eval(f).N))
	}
	e := derived(best.result, func(f *frame) value.Value {
		values := evalAll(f, args)
		if best.traits&takesNull == 0 && slices.Contains(values, value.Null) {
			return value.Null
		}
		return best.body(f.Context, values)
	}, args...)
	if e.varies = max(e.varies, best.varies); best.varies == always {
		c.volatileCalls++
	}
	return c.mayFail(e).named(name)
}

// keywordFunction compiles CURRENT_TIMESTAMP and the others that take no parentheses.
func (c *compiler) keywordFunction(op pg.SQLValueFunctionOp) *expr {
	name := strings.ToLower(strings.TrimPrefix(op.String(), "SVFOP_"))
	if t, ok := map[string]value.Type{"current_timestamp": value.Timestamptz, "localtimestamp": value.Timestamp, "current_date": value.Date}[name]; ok {
		return c.coerce(c.function("now"), t, value.Explicit).named(name)
	}
	return c.function(name)
}
