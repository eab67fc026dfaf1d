package query

import (
	"iter"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// Column describes a column of a result.
type Column struct {
	Name     string
	Type     value.Type
	Modifier int32
	Table    uint32 // with Number, the table's column that it shows unchanged, if any
	Number   int
}

// Plan is a compiled SELECT, INSERT, UPDATE or DELETE. It belongs to one session.
type Plan struct {
	Verb    string
	Params  []value.Type
	Columns []Column // nil if it returns no rows

	source      *pg.Node
	root        *query
	uses        []use
	writes      string   // the first action that needs a writable transaction
	constants   []*expr  // that may fail, and are certain to be evaluated
	sideQueries []*query // the WITH queries that write, which run even if nothing reads them
}

type use struct {
	relation *store.Relation
	written  bool
}

// query is a compiled source of rows. The rows that it emits may be kept.
// It stops early if emit returns false, unless it writes.
type query struct {
	columns    []Column
	correlated bool // it reads rows of an enclosing query
	writes     bool
	run        func(outer *frame, emit func([]value.Value) bool)
}

// execution is one run of a Plan.
type execution struct {
	*Context
	args  []value.Value
	memo  map[any]any // results that cannot change within the run
	stops []func()    // of the queries that each has begun
}

// frame holds the current row of each source of one query.
type frame struct {
	*execution
	outer      *frame
	rows       []store.Tuple
	aggregates []value.Value
}

func (f *frame) nested(sources int) *frame {
	return &frame{execution: f.execution, outer: f, rows: make([]store.Tuple, sources)}
}

func remember[T any](f *frame, key any, compute func() T) T {
	result, ok := f.memo[key].(T)
	if !ok {
		if result = compute(); f.memo == nil {
			f.memo = map[any]any{}
		}
		f.memo[key] = result
	}
	return result
}

// rows gives up to limit rows of q. Unless q is correlated, it runs once.
func (q *query) rows(f *frame, limit int) [][]value.Value {
	collect := func() (rows [][]value.Value) {
		q.run(f, func(row []value.Value) bool {
			rows = append(rows, row)
			return len(rows) != limit
		})
		return rows
	}
	if q.correlated {
		return collect()
	}
	return remember(f, q, collect)
}

const noLimit = -1

// spool has the rows that a query has given so far.
type spool struct {
	rows [][]value.Value
	next func() ([]value.Value, bool)
}

// each is rows for a reader that may stop early. Unless q writes, it runs only
// as far as it is read, since a row can cost a lock or a sequence's value.
func (q *query) each(f *frame, visit visitor) bool {
	if q.writes {
		return visitRows(q.rows(f, noLimit), visit)
	}
	more := true
	if q.correlated {
		q.run(f, func(row []value.Value) bool {
			more = visit(store.Tuple{Values: row})
			return more
		})
		return more
	}
	s := remember(f, q, func() *spool {
		next, stop := iter.Pull(func(yield func([]value.Value) bool) { q.run(f, yield) })
		f.stops = append(f.stops, stop)
		return &spool{next: next}
	})
	for i := 0; more; i++ {
		if i == len(s.rows) {
			row, ok := s.next()
			if !ok {
				break
			}
			s.rows = append(s.rows, row)
		}
		more = visit(store.Tuple{Values: s.rows[i]})
	}
	return more
}

func (x *execution) end() {
	for _, stop := range x.stops {
		stop()
	}
}

// compiler builds one Plan.
type compiler struct {
	*Context
	plan          *Plan
	takesParams   bool
	stored        bool     // it compiles a default or a constraint
	advances      []uint32 // the sequences that those call nextval on
	volatileCalls int      // how many have been compiled
	conditional   int      // how many enclosing expressions may skip the one being compiled
}

// Plannable reports whether a statement is one for Compile.
func Plannable(n *pg.Node) bool {
	switch n.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt:
		return true
	}
	return false
}

// Compile analyses a statement. Parameters beyond params, and those of type
// Unknown, get their types from their use. If params is nil there can be none.
func (c *Context) Compile(n *pg.Node, params []value.Type) *Plan {
	c.Txn.Snapshot()
	defer c.Txn.EndStatement()
	p := &Plan{source: n, Params: slices.Clone(params)}
	p.root, p.Verb = (&compiler{Context: c, plan: p, takesParams: params != nil}).statement(n, nil)
	p.Columns = p.root.columns
	if i := slices.Index(p.Params, value.Unknown); i >= 0 {
		sqlerr.Raise("42P18", "could not determine data type of parameter $%d", i+1)
	}
	return p
}

func (c *compiler) statement(n *pg.Node, outer *scope) (q *query, verb string) {
	switch n := n.Node.(type) {
	case *pg.Node_InsertStmt:
		return c.insert(n.InsertStmt, outer), "INSERT 0"
	case *pg.Node_UpdateStmt:
		s := n.UpdateStmt
		return c.modify("UPDATE", s.WithClause, s.Relation, s.FromClause, s.WhereClause, s.TargetList, s.ReturningList, outer), "UPDATE"
	case *pg.Node_DeleteStmt:
		s := n.DeleteStmt
		return c.modify("DELETE", s.WithClause, s.Relation, s.UsingClause, s.WhereClause, nil, s.ReturningList, outer), "DELETE"
	case *pg.Node_SelectStmt:
		return c.selection(n.SelectStmt, outer, nil), "SELECT"
	}
	RefuseNode(n)
	return nil, ""
}

// Refresh compiles p again if a table that it uses has been redefined.
func (c *Context) Refresh(p *Plan) {
	c.Txn.Snapshot()
	defer c.Txn.EndStatement()
	c.recompile(p)
}

func (c *Context) recompile(p *Plan) bool {
	if !slices.ContainsFunc(p.uses, func(u use) bool { return c.Txn.Lookup(u.relation.Name) != u.relation }) {
		return false
	}
	fresh := c.Compile(p.source, p.Params)
	if !slices.EqualFunc(p.Columns, fresh.Columns, func(a, b Column) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	}) {
		sqlerr.Raise("0A000", "cached plan must not change result type")
	}
	*p = *fresh
	return true
}

// Fold raises the errors that PostgreSQL would meet while it plans p for these
// arguments, such as that of 1/0. They come before any other reply.
func (c *Context) Fold(p *Plan, args []value.Value) {
	for _, e := range p.constants {
		e.eval(&frame{execution: &execution{Context: c, args: args}})
	}
}

// RequireAllowed fails if p writes and the transaction is read-only.
func (c *Context) RequireAllowed(p *Plan) {
	if p.writes != "" {
		c.RequireWritable(p.writes)
	}
}

// Run executes p and returns the count for its command tag.
func (c *Context) Run(p *Plan, args []value.Value, emit func([]value.Value)) (count int) {
	c.RequireAllowed(p)
	defer c.Txn.EndStatement()
	for stale := true; stale; stale = c.recompile(p) {
		for _, u := range p.uses {
			if u.written {
				c.Txn.LockName(u.relation.Name, store.Shared)
			}
		}
		c.Txn.Snapshot()
	}
	for _, u := range p.uses {
		if u.written {
			c.Txn.RequireLatest(u.relation)
		}
	}
	f := &frame{execution: &execution{Context: c, args: args}}
	defer f.end()
	p.root.run(f, func(row []value.Value) bool {
		if count++; p.Columns != nil {
			emit(row)
		}
		return true
	})
	for _, q := range p.sideQueries {
		q.rows(f, noLimit)
	}
	c.Txn.CheckInterrupt()
	return count
}

// Evaluate computes the arguments of an EXECUTE.
func (c *Context) Evaluate(nodes []*pg.Node, types []value.Type) []value.Value {
	args := make([]value.Value, len(nodes))
	compiler, f := c.standalone()
	defer f.end()
	for i, n := range nodes {
		e := compiler.expression(n, &scope{clause: "EXECUTE parameters"})
		args[i] = compiler.assign(e, store.Column{Name: "parameter", Type: types[i], Modifier: value.NoModifier}).eval(f)
	}
	return args
}

// standalone gives the means to compile and evaluate expressions outside a Plan.
func (c *Context) standalone() (*compiler, *frame) {
	return &compiler{Context: c, plan: &Plan{}}, &frame{execution: &execution{Context: c}}
}

// Writes reports whether p changes or locks rows.
func (p *Plan) Writes() bool { return p.writes != "" }
