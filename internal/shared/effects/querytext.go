package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// current_query() gives the text of the message that the backend is running, and audit triggers store that.

// settleQueryText follows gather. A deferred trigger has the client's text and time only within the client's own commit,
// so the proxy may not fire it earlier, nor put a statement that commits by itself into a block.
func (w *walker) settleQueryText(s *Statement) {
	if s.ShowsText = w.reached.queryText; !s.ShowsText && !w.reached.statementTime || w.Flags&Deferred == 0 {
		return
	}
	met := w.reached
	var late []nodeID
	w.follow(w.Uses, func(n *node, _ *facts) { late = append(late, n.Late...) })
	w.reached = reached{}
	if w.follow(late, func(*node, *facts) {}); w.reached.queryText || w.reached.statementTime {
		s.ShowsText, w.Flags, w.Traits = true, w.Flags|commits, w.Traits|DefersQueryText
	}
	w.reached = met
}

// ShowsText reports whether running the statements may call current_query().
func ShowsText(statements []Statement) bool {
	executes := Any(statements, func(st *Statement) bool { return st.Kind == Execute })
	return Any(statements, func(st *Statement) bool { return st.ShowsText && (st.Kind != Prepare || executes) })
}

// Replaced is the Needs for which Rewrite must change a text.
const Replaced = ^(Address | Notifies | PIDSetting | Counters | Flushes | ClearsCounters | AltersSystem | SpoilsSettings | OwnDirectory)

// steersTransaction reports whether a statement begins or ends a transaction or a part of one, or must come ahead of its snapshot.
func (st *Statement) steersTransaction() bool {
	return st.Kind >= Begin && st.Kind <= PrepareTransaction || st.Isolation != DefaultIsolation || st.IsLock ||
		slices.ContainsFunc(st.Sets, func(set Setting) bool { return strings.HasPrefix(set.Name, "transaction_") })
}

// isFollowed reports whether the proxy would step in before or after a statement, other than for the needs that are met.
func (st *Statement) isFollowed(met Needs) bool {
	return st.steersTransaction() || st.Kind != Plain || st.Needs&^met != 0 || len(st.Sets) > 0 || st.SetsAny || st.Fetches || st.IsCursor ||
		st.Flags&(CopyIn|ResetsAll|SessionLock|OwnTransaction) != 0 || st.Flags == PrimaryOnly|Holds
}

// tie joins those of a text's statements that must come in one message, and reports whether the proxy can still follow each.
func tie(statements []Statement) (followed bool) {
	first, last, met := 0, len(statements)-1, Needs(0)
	if !ShowsText(statements) {
		first, last = OneTime(statements, map[string]Clocks{})
		met = ConstantNeeds
	}
	if first == last {
		return true
	}
	for i := first; i <= last; i++ {
		if statements[i].Tied = i > first; statements[i].isFollowed(met) {
			return false
		}
	}
	return true
}

// keepWhole takes the statements of a text. If that may not be cut, and would have to be, they become
// one, as in the body of a DO. With transaction control, or if it mixes the clocks, it is Unparsed, and so commits by itself.
func (a *analysis) keepWhole(statements []Statement, s sqltext.Scanner, reads *[]int) []Statement {
	mixed := mixesClocks(statements) && FollowedWhole(statements)
	if len(statements) < 2 || !mixed && tie(statements) {
		return statements
	}
	w := walker{analysis: a, top: &Statement{}}
	a.joinsExecuted = Callers(s.Variant)&ExecutedCaller != 0
	for span, ok := s.Statement(); ok; span, ok = s.Statement() {
		w.src = newSource(s.Over(span), a.catalog, reads)
		w.within(0, func(inner *walker) { inner.run(w.src) })
	}
	whole := w.finish()
	whole.ShowsText, whole.ForTime, whole.Unfollowed = true, !ShowsText(statements), !FollowedWhole(statements)
	for i := range statements {
		st := &statements[i]
		whole.Flags, whole.Needs = whole.Flags|st.Flags&^NeedsBlock, whole.Needs|st.Needs&(Replaced|Notifies)
		whole.Connection |= st.Connection
		whole.Traits, whole.Currvals = whole.Traits|st.Traits&DefersQueryText, append(whole.Currvals, st.Currvals...)
		if whole.Isolation = max(whole.Isolation, st.Isolation); mixed || st.steersTransaction() || st.Flags&CopyIn != 0 {
			whole.Flags |= Unparsed | writes | commits
		}
	}
	return []Statement{whole}
}
