package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// current_query() gives the text of the message that the backend is running, and audit triggers store that.

// settleQueryText follows gather. A deferred trigger has the client's text only within the client's own commit,
// so the proxy may not fire it earlier, nor put a statement that commits by itself into a block.
func (w *walker) settleQueryText(s *Statement) {
	if s.ShowsText = w.reached.queryText; !s.ShowsText || w.Flags&Deferred == 0 {
		return
	}
	met := w.reached
	var late []nodeID
	w.follow(w.Uses, func(n *node, _ *facts) { late = append(late, n.Late...) })
	w.reached = reached{}
	if w.follow(late, func(*node, *facts) {}); w.reached.queryText {
		w.Flags, w.Traits = w.Flags|commits, w.Traits|DefersQueryText
	}
	w.reached = met
}

// ShowsText reports whether running the statements may call current_query().
func ShowsText(statements []Statement) bool {
	executes := Any(statements, func(st *Statement) bool { return st.Kind == Execute })
	return Any(statements, func(st *Statement) bool { return st.ShowsText && (st.Kind != Prepare || executes) })
}

// Replaced is the Needs for which Rewrite changes a text.
const Replaced = ^(Notifies | PIDSetting | Counters | Flushes | ClearsCounters | AltersSystem | SpoilsSettings | OwnDirectory)

// steersTransaction reports whether a statement begins or ends a transaction or a part of one, or must come ahead of its snapshot.
func (st *Statement) steersTransaction() bool {
	return st.Kind >= Begin && st.Kind <= PrepareTransaction || st.Isolation != DefaultIsolation || st.IsLock ||
		slices.ContainsFunc(st.Sets, func(set Setting) bool { return strings.HasPrefix(set.Name, "transaction_") })
}

// isFollowed reports whether the proxy would step in before or after a statement.
func (st *Statement) isFollowed() bool {
	return st.steersTransaction() || st.Kind != Plain || st.Needs != 0 || len(st.Sets) > 0 || st.SetsAny || st.Fetches || st.IsCursor ||
		st.Flags&(CopyIn|ResetsAll|SessionLock|OwnTransaction) != 0 || st.Flags == PrimaryOnly|Holds
}

// keepWhole takes the statements of a text. If that may not be cut, and would have to be, they become
// one, as in the body of a DO. With transaction control it is Unparsed, and so commits by itself.
func (a *analysis) keepWhole(statements []Statement, s sqltext.Scanner, reads *[]int) []Statement {
	if len(statements) < 2 || !GoesWhole(statements) || !slices.ContainsFunc(statements, func(st Statement) bool { return st.isFollowed() }) {
		return statements
	}
	w := walker{analysis: a, top: &Statement{}}
	a.joinsExecuted = Callers(s.Variant)&ExecutedCaller != 0
	for span, ok := s.Statement(); ok; span, ok = s.Statement() {
		w.src = newSource(s.Over(span), a.catalog, reads)
		w.within(0, func(inner *walker) { inner.run(w.src) })
	}
	whole := w.finish()
	whole.ShowsText = true
	for i := range statements {
		st := &statements[i]
		whole.Flags, whole.Needs = whole.Flags|st.Flags&^NeedsBlock, whole.Needs|st.Needs&(Replaced|Notifies)
		whole.Traits |= st.Traits & DefersQueryText
		if whole.Isolation = max(whole.Isolation, st.Isolation); st.steersTransaction() || st.Flags&CopyIn != 0 {
			whole.Flags |= Unparsed | writes | commits
		}
	}
	return []Statement{whole}
}
