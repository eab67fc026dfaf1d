package relay

import (
	"fmt"
	"slices"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// From PostgreSQL 18, whatever follows an Execute without a Sync runs in an implicit block.
// A Query of one statement does not end that. A Sync, an error, COMMIT, ROLLBACK or a longer Query does.

// pipeline is where an attempt outside a block stands in that.
type pipeline struct {
	completed bool // an Execute of the client's has run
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
	w, single := s.w, len(s.w.Script.Query().Statements) <= 1
	if !single {
		w.backendBlock.MeetLongerQuery()
	}
	if !single || !w.flight.Implicit() && !w.completed || w.inBlock() || !s.hasImplicitBlocks() {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	if w.completed {
		s.wrap(block.UntilSync)
	}
	return true
}

// comesFirst precedes the Bind of a statement that a block would change. If only a loan of the proxy's has run
// ahead of it, the batch starts over without any. If it returns false, the session is waiting or has done that.
func (s *Session) comesFirst(stmts []effects.Statement) bool {
	w := s.w
	lent := w.delta.Any(session.Lent) && effects.AnyOf(stmts, effects.NeedsBlock|effects.OwnTransaction)
	bound := w.executed && !w.completed && effects.AnyOf(stmts, effects.OwnTransaction) // so plans cannot be discarded in a transaction of their own
	if w.HasBlock() || w.givenAll || !lent && !bound {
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

// readyStatus is for a ReadyForQuery.
func (w *work) readyStatus() byte {
	if w.backendBlock.StaysOpen() {
		return wire.InBlock
	}
	return w.lost.Status(&w.Client)
}
