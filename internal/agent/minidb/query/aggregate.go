package query

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// grouping gathers what a query's expressions say about its groups.
type grouping struct {
	active     bool
	aggregates []*aggregate
	bare       []place    // columns read outside aggregates and grouped expressions
	computed   []*pg.Node // the grouped expressions that are not just columns
}

type aggregate struct {
	args     []*expr
	filter   *expr
	distinct bool
	step     func(s *accumulator, args []value.Value)
	result   func(s *accumulator) value.Value
}

type accumulator struct {
	count int64
	value value.Value
	list  []value.Value
	seen  map[value.Value]bool
}

// expect notes the grouped expressions before the select list is compiled.
func (g *grouping) expect(items, targets []*pg.Node, sc *scope) {
	for _, item := range items {
		fields := names(item.GetColumnRef().GetFields())
		for i, target := range targets {
			byNumber := int(item.GetAConst().GetIval().GetIval()) == i+1
			if byNumber || len(fields) == 1 && fields[0] == target.GetResTarget().Name && !sc.isColumn(item) {
				item = target.GetResTarget().Val
				break
			}
		}
		if item.GetColumnRef() == nil && item.GetGroupingSet() == nil {
			g.computed = append(g.computed, item)
		}
	}
}

func (sc *scope) isColumn(n *pg.Node) (found bool) {
	if ref := n.GetColumnRef(); ref != nil {
		_, found = sc.find(splitReference(ref))
	}
	return found
}

func (g *grouping) covers(n *pg.Node) bool {
	return slices.ContainsFunc(g.computed, func(grouped *pg.Node) bool { return sameExpression(grouped, n) })
}

var aggregateNames = []string{"count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every", "string_agg", "array_agg"}

func (c *compiler) aggregate(name string, n *pg.FuncCall, sc *scope) *expr {
	if sc.clause != "" {
		sqlerr.Raise("42803", "aggregate functions are not allowed in %s", sc.clause)
	}
	sqlerr.RefuseIf(n.AggOrder != nil, "ORDER BY within an aggregate")
	a := &aggregate{distinct: n.AggDistinct, result: func(s *accumulator) value.Value { return s.value }}
	for _, arg := range n.Args {
		a.args = append(a.args, c.resolved(c.within("the arguments of an aggregate", arg, sc)))
	}
	if n.AggStar && name == "count" {
		a.args = []*expr{constant(value.Bool, value.Boolean(true))}
	}
	a.filter = c.condition("FILTER", n.AggFilter, sc)
	var t value.Type
	if len(a.args) > 0 {
		sqlerr.RefuseIf(a.args[0].varies == withOuterRow, "aggregates of an enclosing query's columns")
		t = c.defineAggregate(name, a)
	}
	if t == 0 {
		raiseNoFunction(name, a.args)
	}
	i := len(sc.grouping.aggregates)
	sc.grouping.aggregates = append(sc.grouping.aggregates, a)
	e := derived(t, func(f *frame) value.Value { return f.aggregates[i] })
	e.varies = withSource(len(sc.sources))
	return e.named(name)
}

// defineAggregate fills in a's functions and returns its type, or 0 if it does not take such arguments.
func (c *compiler) defineAggregate(name string, a *aggregate) value.Type {
	t := a.args[0].Type
	keep := func(sign int) {
		a.step = func(s *accumulator, args []value.Value) { s.value = extreme(t, sign, s.value, args[0]) }
	}
	collect := func(s *accumulator, args []value.Value) { s.list = append(s.list, args...) }
	switch {
	case name == "string_agg" && len(a.args) == 2 && t.IsText() && a.args[1].Type.IsText():
		t, a.step, a.args[0] = value.Text, collect, c.coerce(a.args[0], value.Text, value.Implicit)
		a.result = func(s *accumulator) value.Value {
			var text strings.Builder
			for pair := range slices.Chunk(s.list, 2) {
				if pair[0].Valid && s.value.Valid {
					text.WriteString(pair[1].S)
				}
				text.WriteString(pair[0].S)
				s.value.Valid = s.value.Valid || pair[0].Valid
			}
			return value.Value{S: text.String(), Valid: s.value.Valid}
		}
	case len(a.args) != 1:
		return 0
	case name == "count":
		t, a.step = value.Int8, func(*accumulator, []value.Value) {}
		a.result = func(s *accumulator) value.Value { return value.Int(s.count) }
	case name == "array_agg":
		t, a.step = arrayOf(t), collect
		a.result = func(s *accumulator) value.Value { return value.Value{S: value.Array(s.list).S, Valid: s.list != nil} }
	case (name == "min" || name == "max") && t != value.Bool:
		t = comparedAs(name, t, t)
		keep(map[string]int{"min": -1, "max": 1}[name])
	case (name == "bool_and" || name == "every") && t == value.Bool:
		keep(-1)
	case name == "bool_or" && t == value.Bool:
		keep(1)
	case (name == "sum" || name == "avg") && t.IsNumber():
		return c.defineSum(name == "avg", a)
	default:
		return 0
	}
	return t
}

func (c *compiler) defineSum(average bool, a *aggregate) value.Type {
	t := a.args[0].Type
	switch {
	case t.IsFloat() && average:
		t = value.Float8
	case t == value.Int8 || t.IsInteger() && average:
		t = value.Numeric
	case t.IsInteger():
		t = value.Int8
	}
	a.args[0] = c.coerce(a.args[0], t, value.Implicit)
	a.step = func(s *accumulator, args []value.Value) {
		if !s.value.Valid {
			s.value = args[0]
		} else if args[0].Valid {
			s.value = t.Arithmetic('+', s.value, args[0])
		}
	}
	if toSum, _ := value.Cast(value.Int8, t); average {
		a.result = func(s *accumulator) value.Value {
			if s.count == 0 {
				return value.Null
			}
			return t.Arithmetic('/', s.value, toSum(nil, value.Int(s.count)))
		}
	}
	return t
}

func (a *aggregate) add(f *frame, s *accumulator) {
	if !a.filter.eval(f).True() {
		return
	}
	args := evalAll(f, a.args)
	if a.distinct {
		key := a.args[0].Type.Canonical(args[0])
		if s.seen[key] {
			return
		} else if s.seen == nil {
			s.seen = map[value.Value]bool{}
		}
		s.seen[key] = true
	}
	if args[0].Valid {
		s.count++
	}
	a.step(s, args)
}

// group wraps a producer of rows into one of groups, if the query has any. A
// group's frame holds its first row, which stands for the grouped columns.
func (c *compiler) group(n *pg.SelectStmt, s *selection, rows func(*frame, func() bool) bool) func(*frame, func() bool) bool {
	sc, g := s.scope, &s.scope.grouping
	having := constant(value.Bool, value.Boolean(true))
	if n.HavingClause != nil {
		having = c.boolean(c.expression(n.HavingClause, sc), "HAVING")
	}
	if g.active = n.GroupClause != nil || n.HavingClause != nil || g.aggregates != nil; !g.active {
		return rows
	}
	var keys []output
	for _, item := range n.GroupClause {
		i := -1
		if !sc.isColumn(item) {
			i = outputPosition("GROUP BY", item, s.outputs[:s.visible])
		}
		if i >= 0 && s.outputs[i].node == nil {
			keys = append(keys, s.outputs[i])
			continue
		} else if i >= 0 {
			item = s.outputs[i].node
		}
		before := c.volatileCalls
		keys = append(keys, output{expr: c.resolved(c.within("GROUP BY", item, sc))})
		sqlerr.RefuseIf(c.volatileCalls > before, "GROUP BY on a volatile function") // the select list would call it again
	}
	sc.requireGrouped(keys)

	type group struct {
		first  []store.Tuple
		states []accumulator
	}
	return func(f *frame, match func() bool) bool {
		var groups []*group
		byKey := map[string]*group{}
		find := func() *group {
			key := rowKey(project(f, keys), keys)
			if byKey[key] == nil {
				byKey[key] = &group{slices.Clone(f.rows), make([]accumulator, len(g.aggregates))}
				groups = append(groups, byKey[key])
			}
			return byKey[key]
		}
		if keys == nil {
			find() // there is one group even without rows
		}
		rows(f, func() bool {
			current := find()
			for i, a := range g.aggregates {
				a.add(f, &current.states[i])
			}
			return true
		})
		for _, each := range groups {
			f.rows, f.aggregates = each.first, f.aggregates[:0]
			for i, a := range g.aggregates {
				f.aggregates = append(f.aggregates, a.result(&each.states[i]))
			}
			if having.eval(f).True() && !match() {
				return false
			}
		}
		return true
	}
}

// requireGrouped checks that each bare column is grouped, or that its table's primary key is.
func (sc *scope) requireGrouped(keys []output) {
	grouped := func(at place) bool {
		return slices.ContainsFunc(keys, func(key output) bool { return key.place != nil && *key.place == at })
	}
	for _, at := range sc.grouping.bare {
		s := sc.sources[at.source]
		determines := func(index store.Index) bool {
			return index.Primary && !slices.ContainsFunc(index.Columns, func(c int) bool { return !grouped(place{at.source, c}) })
		}
		if !grouped(at) && (s.table == nil || !slices.ContainsFunc(s.table.Indexes, determines)) {
			sqlerr.Raise("42803", `column "%s.%s" must appear in the GROUP BY clause or be used in an aggregate function`, s.name, s.columns[at.column].Name)
		}
	}
}
