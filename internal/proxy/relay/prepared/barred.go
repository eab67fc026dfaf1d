package prepared

import (
	"fmt"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
)

// Code can run a statement by EXECUTE under any name that it computes, and the proxy does not see which. So while such code runs, a statement
// that the proxy would have to follow is not on the backend. One that raises an error has its name, which the code can still deallocate or find taken.

var barrier = session.Own(fmt.Sprintf(`DO $$BEGIN RAISE USING ERRCODE = '%s', MESSAGE = '%s', DETAIL = '%s', HINT = '%s'; END$$`, failure.CodeUnsupported,
	"EXECUTE cannot run this prepared statement from a function or a DO block",
	"It is a utility command, or it may reset a setting from the startup packet.", "Run it as a statement of its own, or give its text to the code."))

// isUtility reports whether a statement is one that Parse accepts, and PREPARE does not.
func isUtility(st *session.Statement) bool {
	if st.SQL || len(st.Query.Statements) == 0 {
		return false
	}
	s := sqltext.Scanner{Text: st.Text, Dialect: st.Parsed.Lexing.Dialect()}
	return !s.Is(s.Code(), "select", "insert", "update", "delete", "merge", "values", "table", "with", "(")
}

// Bar comes ahead of code that may run dynamic SQL, and behind all that gives the backend the session's statements.
// The client's own stmts and bound, which may be nil, are followed: what they run stays. resets says whether a query may undo the startup packet.
func (b *Set) Bar(to Link, stmts []effects.Statement, bound *session.Statement, resets func(effects.Statement) bool) {
	var names []string
	for name, p := range b.byName {
		if p.st == nil || p.st == nobodys || p.barred || p.st.SQL && p.st == bound ||
			slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Kind == effects.Execute && st.Name == name }) {
			continue
		}
		if isUtility(p.st) || slices.ContainsFunc(p.st.Query.Statements, resets) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		b.byName[name].barred = true
		to.Close(name, exchange.Support)
		to.Parse(name, barrier, exchange.Support)
	}
}
