package query

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

type visitor = func(store.Tuple) bool

// source is one item of a FROM clause.
type source struct {
	name    string
	columns []Column
	table   *store.Relation // nil unless it is a table
	// scan visits its rows until visit returns false, and reports whether it reached the end.
	scan   func(f *frame, visit visitor) bool
	steady bool  // it gives the same rows throughout a statement
	on     *expr // the condition of the join that brings it in
	outer  bool  // that join is a LEFT JOIN
}

// equality says that a column must equal a value, or one of a list.
type equality struct {
	place
	varies variability
	to     *expr
	anyOf  func(*frame) []value.Value
}

func visitRows(rows [][]value.Value, visit visitor) bool {
	return !slices.ContainsFunc(rows, func(row []value.Value) bool { return !visit(store.Tuple{Values: row}) })
}

func (q *query) asSource(name string) *source {
	return &source{name: name, columns: q.columns, steady: !q.correlated, scan: q.each}
}

func tableSource(r *store.Relation) *source {
	s := &source{name: r.Name, table: r, steady: true, scan: func(f *frame, visit visitor) bool { return f.Txn.Scan(r, visit) }}
	for i, column := range r.Columns {
		s.columns = append(s.columns, Column{column.Name, column.Type, column.Modifier, r.OID, i + 1})
	}
	return s
}

// table resolves the name of a table, on which the plan then depends.
func (c *compiler) table(v *pg.RangeVar, written bool) *store.Relation {
	if written { // a change of its definition may be under way
		c.Txn.LockName(v.Relname, store.Shared)
		c.Txn.Snapshot()
	}
	r := c.Txn.Lookup(relationName(v))
	if r == nil {
		refuseSystemTable(v.Relname)
		raiseNoRelation(v.Relname)
	}
	sqlerr.RefuseIf(r.Sequence != nil, "a sequence as a table")
	c.plan.uses = append(c.plan.uses, use{r, written})
	return r
}

func (sc *scope) add(s *source, alias *pg.Alias) {
	if alias != nil {
		s.name, s.columns = alias.Aliasname, renamed(s.columns, alias.Colnames)
	}
	if s.name != "" && slices.ContainsFunc(sc.sources, func(other *source) bool { return other.name == s.name }) {
		sqlerr.Raise("42712", `table name "%s" specified more than once`, s.name)
	}
	sc.sources = append(sc.sources, s)
}

func (c *compiler) from(items []*pg.Node, sc *scope) {
	for _, item := range items {
		switch n := item.Node.(type) {
		case *pg.Node_RangeVar:
			sc.add(c.namedSource(n.RangeVar, sc), n.RangeVar.Alias)
		case *pg.Node_RangeSubselect:
			sc.hidden = !n.RangeSubselect.Lateral
			q := c.selection(n.RangeSubselect.Subquery.GetSelectStmt(), sc, nil)
			sc.hidden = false
			sc.add(q.asSource(""), n.RangeSubselect.Alias)
		case *pg.Node_RangeFunction:
			function := n.RangeFunction
			call := function.Functions[0].GetList().Items[0].GetFuncCall()
			sqlerr.RefuseIf(call == nil || function.Ordinality || function.IsRowsfrom || function.Coldeflist != nil, "this form of function in FROM")
			s := c.functionSource(call, sc)
			if function.Alias != nil {
				s.columns[0].Name = function.Alias.Aliasname
			}
			sc.add(s, function.Alias)
		case *pg.Node_JoinExpr:
			join := n.JoinExpr
			sqlerr.RefuseIf(join.Jointype != pg.JoinType_JOIN_INNER && join.Jointype != pg.JoinType_JOIN_LEFT, "RIGHT and FULL joins")
			sqlerr.RefuseIf(join.IsNatural || join.UsingClause != nil, "NATURAL and USING joins")
			sqlerr.RefuseIf(join.Alias != nil || join.Rarg.GetJoinExpr() != nil, "joins in parentheses")
			c.from([]*pg.Node{join.Larg, join.Rarg}, sc)
			joined := sc.sources[len(sc.sources)-1]
			joined.on, joined.outer = c.condition("JOIN/ON", join.Quals, sc), join.Jointype == pg.JoinType_JOIN_LEFT
		default:
			RefuseNode(item)
		}
	}
}

func (c *compiler) namedSource(v *pg.RangeVar, sc *scope) *source {
	for ; sc != nil && v.Schemaname == ""; sc = sc.outer {
		if q := sc.with[v.Relname]; q != nil {
			return q.asSource(v.Relname)
		}
	}
	if view := views[v.Relname]; view != nil && (v.Schemaname == "" || v.Schemaname == "pg_catalog") {
		return view.asSource(v.Relname)
	}
	return tableSource(c.table(v, false))
}

func returnsSet(call *pg.FuncCall) bool {
	return call != nil && slices.Contains([]string{"generate_series", "unnest"}, builtinName(call.Funcname))
}

func (c *compiler) functionSource(call *pg.FuncCall, sc *scope) *source {
	defer func(enclosing string) { sc.clause = enclosing }(sc.clause)
	sc.clause = "functions in FROM"
	name := builtinName(call.Funcname)
	s := &source{name: name}
	var t value.Type
	switch args := c.expressions(call.Args, sc); {
	case name == "generate_series" && (len(args) == 2 || len(args) == 3):
		args = append(args, constant(value.Int4, value.Int(1)))[:3]
		t = c.unify(name, args)
		sqlerr.RefuseIf(!t.IsInteger(), "generate_series of "+t.String())
		s.scan = func(f *frame, visit visitor) bool { return series(evalAll(f, args), visit) }
	case name == "unnest" && len(args) == 1 && args[0].Type.Element() != 0:
		t = args[0].Type.Element()
		s.scan = func(f *frame, visit visitor) bool {
			return visitRows(slices.Collect(slices.Chunk(args[0].eval(f).Elements(), 1)), visit)
		}
	case name == "pg_stat_get_backend_idset" && len(args) == 0: // a session's id is its PID
		t = value.Int4
		s.scan = func(f *frame, visit visitor) bool {
			return !slices.ContainsFunc(f.Host.Activity(), func(a Activity) bool { return !visit(store.Tuple{Values: arguments{value.Int(int64(a.PID))}}) })
		}
	default:
		e := c.function(name, args...)
		t, s.scan = e.Type, func(f *frame, visit visitor) bool { return visit(store.Tuple{Values: []value.Value{e.eval(f)}}) }
	}
	s.columns = []Column{{Name: name, Type: t, Modifier: value.NoModifier}}
	return s
}

func series(args []value.Value, visit visitor) bool {
	if slices.Contains(args, value.Null) {
		return true
	}
	n, last, step := args[0].N, args[1].N, args[2].N
	if step == 0 {
		sqlerr.Raise("22023", "step size cannot equal zero")
	}
	for ; n == last || (n < last) == (step > 0); n += step {
		if !visit(store.Tuple{Values: []value.Value{value.Int(n)}}) {
			return false
		}
		if (n+step > n) != (step > 0) { // it would overflow
			break
		}
	}
	return true
}

// joined returns a function that calls match, with the frame filled in, for
// each combination of the scope's rows that meets the conditions. Sources are
// nested in the order in which they are written.
func (sc *scope) joined(where *expr) func(f *frame, match func() bool) bool {
	inner := func(f *frame, match func() bool) bool { return !where.eval(f).True() || match() }
	for i, s := range slices.Backward(sc.sources) {
		known := where.equalities
		if s.on != nil {
			known = slices.Concat(known, s.on.equalities)
		}
		scan, next := s.access(i, known), inner
		inner = func(f *frame, match func() bool) bool {
			found := false
			more := scan(f, func(row store.Tuple) bool {
				f.Txn.CheckInterrupt()
				if f.rows[i] = row; s.on != nil && !s.on.eval(f).True() {
					return true
				}
				found = true
				return next(f, match)
			})
			if more && !found && s.outer {
				f.rows[i] = store.Tuple{}
				return next(f, match)
			}
			return more
		}
	}
	return inner
}

// access chooses how to find a superset of the rows that can meet the equalities.
func (s *source) access(position int, known []equality) func(*frame, visitor) bool {
	usable := map[int]equality{}
	var joining *equality
	for _, e := range known {
		if e.source != position || e.varies >= withSource(position) {
			continue
		}
		if e.to != nil || usable[e.column].to == nil {
			usable[e.column] = e
		}
		if e.to != nil && e.varies >= withOuterRow {
			joining = &e
		}
	}
	for i := 0; s.table != nil && i < len(s.table.Indexes); i++ {
		columns := s.table.Indexes[i].Columns
		if !slices.ContainsFunc(columns, func(c int) bool { return usable[c].to == nil }) {
			return func(f *frame, visit visitor) bool {
				example := make([]value.Value, slices.Max(columns)+1)
				for _, c := range columns {
					example[c] = usable[c].to.eval(f)
				}
				return f.Txn.Probe(s.table, i, example, visit)
			}
		}
		if e := usable[columns[0]]; len(columns) == 1 && e.anyOf != nil {
			return s.probeEach(i, e)
		}
	}
	if joining != nil && s.steady {
		return s.hashed(joining)
	}
	return s.scan
}

func (s *source) probeEach(index int, e equality) func(*frame, visitor) bool {
	t := s.columns[e.column].Type
	return func(f *frame, visit visitor) bool {
		example, tried := make([]value.Value, e.column+1), map[value.Value]bool{}
		for _, v := range e.anyOf(f) {
			if v = t.Canonical(v); tried[v] {
				continue
			}
			example[e.column], tried[v] = v, true
			// An index also lists a row under its former keys, so it could be met twice.
			if !f.Txn.Probe(s.table, index, example, func(row store.Tuple) bool { return t.Canonical(row.Values[e.column]) != v || visit(row) }) {
				return false
			}
		}
		return true
	}
}

// hashed reads the source once into a hash table, for a join that has no index.
func (s *source) hashed(e *equality) func(*frame, visitor) bool {
	t := s.columns[e.column].Type
	return func(f *frame, visit visitor) bool {
		table := remember(f, e, func() map[value.Value][]store.Tuple {
			table := map[value.Value][]store.Tuple{}
			s.scan(f, func(row store.Tuple) bool {
				if key := t.Canonical(row.Values[e.column]); key.Valid {
					table[key] = append(table[key], row)
				}
				return true
			})
			return table
		})
		return !slices.ContainsFunc(table[t.Canonical(e.to.eval(f))], func(row store.Tuple) bool { return !visit(row) })
	}
}
