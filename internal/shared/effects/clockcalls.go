package effects

import (
	"slices"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A replay can give its time to PL/pgSQL by the search path: see probe.LendClock. This file tells whether that is enough.

// lentCalls are the functions of probe.ClockSchema, and clockCalls those that give the transaction's time.
var (
	clockCalls = []string{"now", "transaction_timestamp"}
	lentCalls  = append([]string{"clock_timestamp", "statement_timestamp"}, clockCalls...)
)

// TakesLentClock reports whether a statement reads the transaction's time only by such calls, all made while it runs and under
// the session's search path, and cannot tell that this has changed. It parses, and may run on any thread.
func (s Scope) TakesLentClock(statement []byte) bool {
	c := s.catalog
	w, src := walker{analysis: newAnalysis(c), top: &Statement{}}, newSource(sqltext.Scanner{Text: statement, Dialect: s.Lexing.Dialect()}, c, nil)
	if c.Builtins == "" || slices.ContainsFunc(lentCalls, func(name string) bool { return len(c.named(name).functions) > 0 }) ||
		!w.run(src) || w.top.Kind != Plain || w.top.IsCursor || w.startsAtBind(w.parse(src)) {
		return false
	}
	takes := w.Flags&TransactionTime == 0 && !w.heedsPath()
	var elsewhere []nodeID
	w.follow(w.Uses, func(n *node, f *facts) {
		takes = takes && !f.heedsPath() && (f.Flags&TransactionTime == 0 || c.onlyCallsClock(n))
		if c.runsElsewhere(n, f) {
			elsewhere = append(elsewhere, f.Uses...)
		}
	})
	w.follow(elsewhere, func(_ *node, f *facts) { takes = takes && f.Flags&TransactionTime == 0 })
	return takes
}

// startsAtBind reports whether a statement only reads some tables. Its Bind may then call a stable function, to leave partitions out.
func (w *walker) startsAtBind(tree *pg.Node) bool {
	return slices.ContainsFunc(w.Uses, func(id nodeID) bool { return id.kind() == ofRelation }) && countWrites(tree) == 0
}

// heedsPath reports whether code may read or set the search path, or leave a cursor that runs after it has been put back.
// What a wrapper sets off cannot be told from its caller's own.
func (f *facts) heedsPath() bool {
	return f.Traits&AsksSchema != 0 || f.Flags&(setsAny|ReadsAnySetting|opens|unseen) != 0 || len(f.Entered) > 0 || slices.Contains(f.GetsOwn, "search_path") ||
		slices.ContainsFunc(f.Sets, func(set Setting) bool { return set.Name == "search_path" })
}

// runsElsewhere reports whether what a node sets off may run under another path: a function's own, or that of the commit, a Parse or a Bind.
func (c *catalog) runsElsewhere(n *node, f *facts) bool {
	if n.ID.kind() == ofFunction {
		if rest := c.unit(n.ID).node(n.ID.at(functionRest)); rest != nil && rest.Flags&immutable != 0 {
			return true
		}
	}
	return f.Flags&defersCode != 0 || n.ID.kind() == ofType || slices.ContainsFunc(n.Switches, func(s Switch) bool { return s.Name == "search_path" })
}

// onlyCallsClock reports whether a node is a body in PL/pgSQL that would not read the time without those calls. One in SQL can be inlined at a Bind.
func (c *catalog) onlyCallsClock(n *node) bool {
	s, rest := sqltext.Scanner{Text: []byte(n.PLpgSQL)}, ""
	copied := 0
	for before, t := (sqltext.Token{}), s.Code(); t.Kind != sqltext.End; before, t = t, s.Code() {
		if ahead := s; s.Is(t, clockCalls...) && !s.Is(before, ".") && ahead.Is(ahead.Code(), "(") {
			rest, copied = rest+n.PLpgSQL[copied:t.Start]+"clock_timestamp", t.End
		}
	}
	w := walker{analysis: newAnalysis(c), src: &source{}, inCatalog: true}
	w.plpgsqlBody(rest+n.PLpgSQL[copied:], unknownValues(n.Params))
	return copied > 0 && (w.Flags|n.Flags)&TransactionTime == 0
}
