package relay

import (
	"fmt"
	"slices"

	"holdfast/internal/effects"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// From PostgreSQL 18, whatever follows an Execute without a Sync runs in an implicit block.
// A Query of one statement does not end that. A Sync, an error, COMMIT, ROLLBACK or a longer Query does.

// pipeline is where an attempt outside a block stands in that.
type pipeline struct {
	completed bool // an Execute of the client's has run
	piped     bool // its wrapper outlasts the Query for which it was made
}

// hasImplicitBlocks reports whether the session's server is such a one.
func (s *Session) hasImplicitBlocks() bool {
	var major int
	_, _ = fmt.Sscanf(s.told.Get("server_version"), "%d", &major)
	return major >= 18
}

// commitsAtOnce is the tags of the commands whose Execute ends the transaction. VACUUM's does not.
var commitsAtOnce = []string{
	"COMMIT PREPARED", "ROLLBACK PREPARED", "CREATE DATABASE", "DROP DATABASE", "CREATE TABLESPACE", "DROP TABLESPACE", "ALTER SYSTEM",
}

// noteCompleted takes the CommandComplete or PortalSuspended of a client's message.
func (w *work) noteCompleted(e *expect, msg []byte) {
	if tag := wire.Body(msg); e.sent == wire.Execute {
		w.completed = w.flags&effects.OwnTransaction == 0 || !slices.Contains(commitsAtOnce, string(tag.String()))
	}
}

// joinsPipeline comes ahead of a script's first piece. If it returns false, the session waits for earlier replies.
func (s *Session) joinsPipeline() bool {
	w, single := s.w, len(s.w.script.query.Statements) <= 1
	if w.piped = w.piped && single; !single || !w.implicit && !w.completed || w.block || w.wrapped || !s.hasImplicitBlocks() {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	if w.piped = w.completed; w.piped {
		s.wrap()
	}
	return true
}

// comesFirst precedes the Bind of a statement that a block would change. If only a loan of the proxy's has run
// ahead of it, the batch starts over without any. If it returns false, the session is waiting or has done that.
func (s *Session) comesFirst(stmts []effects.Statement) bool {
	w := s.w
	if w.block || w.givenAll || !w.delta.Any(session.Lent) || !anyOf(stmts, effects.NeedsBlock|effects.OwnTransaction) {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	if w.givenAll = !w.completed && w.commit.Covered() && s.movable(); w.givenAll {
		s.rerun()
		return false
	}
	return true
}

// staysOpen reports whether the transaction goes on after the present script, though the client has begun no block.
func (w *work) staysOpen() bool { return w.wrapped && w.piped }

// readyStatus is for a ReadyForQuery.
func (w *work) readyStatus() byte {
	if w.staysOpen() {
		return wire.InBlock
	}
	return w.reportedStatus()
}

// commitsQuery reports whether the end of the wrapper is part of a Query's last statement.
func (w *work) commitsQuery() bool { return w.wrapped && !w.piped }
