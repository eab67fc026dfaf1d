package query

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
)

// scope is what names mean within one query. At run time it has one frame.
type scope struct {
	outer      *scope
	sources    []*source
	with       map[string]*query
	hidden     bool // its sources are out of reach of the subquery being compiled
	correlated bool
	clause     string // the clause being compiled, if aggregates are not allowed there
	grouping   grouping
}

// place is a column of a source.
type place struct{ source, column int }

func (sc *scope) find(table, column string) (at place, found bool) {
	for i, s := range sc.sources {
		if sc.hidden || table != "" && s.name != table {
			continue
		}
		for j, c := range s.columns {
			if c.Name != column {
				continue
			}
			if found {
				sqlerr.Raise("42702", `column reference "%s" is ambiguous`, column)
			}
			at, found = place{i, j}, true
		}
	}
	return at, found
}

func (sc *scope) hasSource(name string) bool {
	return sc != nil && (!sc.hidden && slices.ContainsFunc(sc.sources, func(s *source) bool { return s.name == name }) || sc.outer.hasSource(name))
}

func (sc *scope) requireSource(name string) {
	if name != "" && !sc.hasSource(name) {
		sqlerr.Raise("42P01", `missing FROM-clause entry for table "%s"`, name)
	}
}

// splitReference reads a column's name, which is empty for *, and its table's, if given.
func splitReference(ref *pg.ColumnRef) (table, column string) {
	parts := append([]string{""}, names(ref.Fields)...)
	return parts[len(parts)-2], parts[len(parts)-1]
}

func (sc *scope) reference(ref *pg.ColumnRef) *expr {
	table, column := splitReference(ref)
	depth := 0
	for owner := sc; owner != nil; owner, depth = owner.outer, depth+1 {
		at, found := owner.find(table, column)
		if !found {
			continue
		}
		e := owner.column(at)
		if depth == 0 {
			return e
		}
		for inner := sc; inner != owner; inner = inner.outer {
			inner.correlated = true
		}
		return &expr{Column: e.Column, varies: withOuterRow, eval: func(f *frame) value.Value {
			for range depth {
				f = f.outer
			}
			return e.eval(f)
		}}
	}
	sc.requireSource(table)
	sqlerr.RefuseIf(column == "" || table == "" && sc.hasSource(column), "whole rows as values")
	if table != "" {
		sqlerr.Raise("42703", "column %s.%s does not exist", table, column)
	}
	panic(sqlerr.New("42703", `column "%s" does not exist`, column))
}

func (sc *scope) column(at place) *expr {
	if sc.clause == "" {
		sc.grouping.bare = append(sc.grouping.bare, at)
	}
	return &expr{Column: sc.sources[at.source].columns[at.column], place: &at, varies: withSource(at.source),
		eval: func(f *frame) value.Value {
			if row := f.rows[at.source].Values; row != nil {
				return row[at.column]
			}
			return value.Null // the missing side of an outer join
		}}
}

// within compiles an expression of a clause that takes no aggregates.
func (c *compiler) within(clause string, n *pg.Node, sc *scope) *expr {
	defer func(enclosing string) { sc.clause = enclosing }(sc.clause)
	sc.clause = clause
	return c.expression(n, sc)
}

// condition compiles a WHERE or ON clause, which is true if it is absent.
func (c *compiler) condition(clause string, n *pg.Node, sc *scope) *expr {
	if n == nil {
		return constant(value.Bool, value.Boolean(true))
	}
	return c.boolean(c.within(clause, n, sc), clause)
}

// newScope opens a query's scope and compiles its WITH clause.
func (c *compiler) newScope(with *pg.WithClause, outer *scope) *scope {
	sc := &scope{outer: outer}
	if with == nil {
		return sc
	}
	sqlerr.RefuseIf(with.Recursive, "WITH RECURSIVE")
	sc.with = map[string]*query{}
	for _, n := range with.Ctes {
		cte := n.GetCommonTableExpr()
		q, verb := c.statement(cte.Ctequery, sc)
		sqlerr.RefuseIf(q.correlated, "a WITH query that reads an enclosing query's row")
		if verb != "SELECT" {
			sqlerr.RefuseIf(outer != nil, "a nested WITH query that writes")
			c.plan.sideQueries = append(c.plan.sideQueries, q)
		}
		q.columns, sc.with[cte.Ctename] = renamed(q.columns, cte.Aliascolnames), q
	}
	return sc
}

func renamed(columns []Column, aliases []*pg.Node) []Column {
	if len(aliases) > len(columns) {
		sqlerr.Raise("42P10", "table has %d columns available but %d columns specified", len(columns), len(aliases))
	}
	columns = slices.Clone(columns)
	for i, name := range names(aliases) {
		columns[i].Name = name
	}
	return columns
}
