package tenure

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The agent may let a transaction be replayed on condition that its statements use no row that some unseen commits made.

// needsGuard reports whether a statement that is being sent is subject to that.
func needsGuard(st *effects.Statement, b *replay.Basis, verifying bool) bool {
	return st.Guards != nil && b.Suspects() != "" && verifying
}

// Text is that of statements which are about to be sent.
type Text struct {
	Own, Rewritten []byte // the latter may be nil
	Lexing         effects.Lexing
	Answered       bool // their client has had the whole answer to their request
}

// WithGuard returns the text to send for one such statement. For any other it returns the rewritten one.
// Only a request that has been answered gets a guard, so that no client can see the guard's error.
func (c *comparison) WithGuard(stmts []effects.Statement, t Text, b *replay.Basis, verifying bool) []byte {
	if c.hasGuard = nil; len(stmts) != 1 || !needsGuard(&stmts[0], b, verifying) || !t.Answered || stmts[0].ShowsText {
		return t.Rewritten
	}
	if t.Rewritten != nil {
		t.Own = t.Rewritten
	}
	text := generated.Guarded(t.Own, t.Lexing, stmts[0].Guards, b.Suspects())
	if text == nil {
		return t.Rewritten
	}
	c.hasGuard = &stmts[0]
	return text
}

// UpToExecute returns the length of some input from its Bind to the end of the Execute that comes next, or zero if none does.
func UpToExecute(in []byte) int {
	end := wire.Size(in)
	for msg := range wire.Messages(in[end:]) {
		if end += len(msg); msg[0] == wire.Execute {
			return end
		} else if msg[0] != wire.Describe {
			break
		}
	}
	return 0
}

// BoundUnguarded follows a Bind whose Execute does not come next.
func (c *comparison) BoundUnguarded() { c.hasGuard = nil }

// CheckGuard follows a statement that is being executed.
func (c *comparison) CheckGuard(st *effects.Statement, b *replay.Basis, verifying bool) {
	if needsGuard(st, b, verifying) && c.hasGuard != st {
		b.Unguarded()
	}
	c.hasGuard = nil
}
