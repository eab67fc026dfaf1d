package settings

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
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

// Lendable reports whether a setting is anyone's to change, and has the same
// effect on a statement if it is set for the rest of the transaction just before it.
func Lendable(name string) bool {
	switch name {
	case "application_name", "search_path", "role", "row_security", "timezone", "datestyle", "intervalstyle",
		"extra_float_digits", "bytea_output", "lc_monetary", "lc_numeric", "lc_time", "default_text_search_config",
		"statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout",
		"work_mem", "effective_cache_size", "jit", "max_parallel_workers_per_gather":
		return true
	}
	return !strings.Contains(name, ".") && (strings.HasPrefix(name, "enable_") || strings.HasSuffix(name, "_cost"))
}

// Borrows decides whether the needed settings are set only for the session's request.
func (c *Scope) Borrows(needed *session.Settings, stmts []effects.Statement) bool {
	const threshold, most = 4, 8
	h := &c.Given.churn
	if needed.Within(c.Held) {
		return false
	}
	able := c.Pin == 0 && len(stmts) == 1 && needed != c.Settings &&
		c.Host.MayBorrow(&stmts[0]) &&
		!slices.ContainsFunc(stmts[0].Gets, func(get effects.Setting) bool { return get.Param != 0 })
	if able && !needed.Within(&h.latest) {
		h.score = min(h.score+1, most)
	} else {
		h.score = max(h.score-2, 0)
	}
	if able {
		h.latest.Keep(needed, func(string) bool { return true })
	}
	return able && h.score >= threshold
}

// Borrow sets, until the end of the transaction, the needed values that the backend lacks.
func (c *Scope) Borrow(needed *session.Settings) {
	role := exchange.Loan // the writes behind it are on their way to a commit, so the backend must not be given up
	if c.Read {
		role = exchange.Prelude
	}
	batch := c.batch(true, role)
	for name, value := range needed.Unlike(c.Held) {
		batch.add(name, &value)
	}
	batch.Send()
}

// BorrowRoleAgain comes ahead of what the proxy reads after the commit, which only the session's role may have the right to.
func (c *Scope) BorrowRoleAgain() {
	if role, has := c.Settings.Get("role"); has && c.Attempt.borrower != nil {
		c.Set("role", &role, true, exchange.Optional)
	}
}

// Kept returns those of the session's settings that cannot be borrowed. The result is valid until the next call.
func (c *Scope) Kept() *session.Settings {
	c.Scratch.kept.Keep(&c.Eager.Settings, func(name string) bool { return !Lendable(name) })
	return &c.Scratch.kept
}

// BorrowFor is Borrow for the statement with which a transaction begins.
func (c *Scope) BorrowFor(st *effects.Statement, needed *session.Settings) {
	c.Attempt.borrower = st
	c.Borrow(needed)
}
