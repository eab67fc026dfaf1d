package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// When each read on a backend comes with other settings, giving them to the
// backend for good is wasted: it takes a transaction of its own, and the next
// read undoes it. So they are set locally, in the read's own transaction. The
// backend is left as it was, whether the read succeeds or not. The same goes for
// a write that may be stacked, which could otherwise have none behind it.

// churn follows how often a backend's settings have lately had to change for a request that could borrow them.
type churn struct {
	score  int
	latest session.Settings // what the last of those needed
}

// lendable reports whether a setting is anyone's to change, and has the same
// effect on a statement if it is set for the rest of the transaction just before it.
func lendable(name string) bool {
	switch name {
	case "application_name", "search_path", "role", "row_security", "timezone", "datestyle", "intervalstyle",
		"extra_float_digits", "bytea_output", "lc_monetary", "lc_numeric", "lc_time", "default_text_search_config",
		"statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout",
		"work_mem", "effective_cache_size", "jit", "max_parallel_workers_per_gather":
		return true
	}
	return !strings.Contains(name, ".") && (strings.HasPrefix(name, "enable_") || strings.HasSuffix(name, "_cost"))
}

// borrows decides whether the needed settings are set only for the session's request.
func (s *Session) borrows(needed *session.Settings, stmts []effects.Statement) bool {
	const threshold, most = 4, 8
	w, c := s.w, &s.backend.churn
	if needed.Within(&s.backend.settings) {
		return false
	}
	// A Query cannot share a transaction with the proxy's statement at no cost, unless it writes and so is wrapped anyway.
	able := s.pin == 0 && len(stmts) == 1 && needed != &s.settings &&
		(w.plan.Read() && w.stackable() && !w.Script.Active() || s.r.mayStackWrite(s.w) && placing.StackableWrite(&stmts[0])) &&
		!slices.ContainsFunc(stmts[0].Gets, func(get effects.Setting) bool { return get.Param != 0 })
	if able && !needed.Within(&c.latest) {
		c.score = min(c.score+1, most)
	} else {
		c.score = max(c.score-2, 0)
	}
	if able {
		c.latest.Keep(needed, func(string) bool { return true })
	}
	return able && c.score >= threshold
}

// borrow sets, until the end of the transaction, the needed values that the backend lacks.
func (s *Session) borrow(needed *session.Settings) {
	role := exchange.Loan // the writes behind it are on their way to a commit, so the backend must not be given up
	if s.w.plan.Read() {
		role = exchange.Prelude
	}
	batch := s.batch(true, role)
	for name, value := range needed.Unlike(&s.backend.settings) {
		batch.add(name, &value)
	}
	batch.Send()
}

// borrowRoleAgain comes ahead of what the proxy reads after the commit, which only the session's role may have the right to.
func (s *Session) borrowRoleAgain() {
	if role, has := s.settings.Get("role"); has && s.w.borrower != nil {
		s.set("role", &role, true, exchange.Optional)
	}
}
