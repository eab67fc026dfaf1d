package relay

import (
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A lost block is like a serializable one that PostgreSQL has doomed: its work and its COMMIT fail, and
// savepoint commands and DEALLOCATE succeed wherever they would on a server. So ROLLBACK TO makes it look open
// again. No server fails that on a connection that lives, and drivers answer its failure with a silent ROLLBACK.

var savepointCommands = map[effects.Kind]string{
	effects.Savepoint: "SAVEPOINT", effects.Release: "RELEASE SAVEPOINT", effects.RollbackTo: "ROLLBACK TO SAVEPOINT",
}

var savepointTags = map[effects.Kind]string{effects.Savepoint: "SAVEPOINT", effects.Release: "RELEASE", effects.RollbackTo: "ROLLBACK"}

// savepoint is a block's innermost. It is immutable, so a copy of a cursor keeps its own.
type savepoint struct {
	name  string
	outer *savepoint
}

// anySavepoints names an outermost one that stands for all those which a checkpoint has left out. No real name is empty.
const anySavepoints = ""

// follow applies a savepoint command, and reports whether that names one which exists.
func (c *cursor) follow(st *effects.Statement) bool {
	if st.Kind == effects.Savepoint {
		c.savepoint = &savepoint{st.Name, c.savepoint}
		return true
	}
	named := c.savepoint
	for named != nil && named.name != st.Name && named.name != anySavepoints {
		named = named.outer
	}
	if named == nil {
		return false
	}
	if c.savepoint = named; st.Kind == effects.Release && named.name != anySavepoints {
		c.savepoint = named.outer
	}
	return true
}

// looksOpen reports whether the client of a lost block has had no error in it that still stands.
func (w *work) looksOpen() bool { return w.untold && !w.failedBefore }

// inLostBlock reports whether the client is in a block that no server has any more, by an error of the proxy's.
func (w *work) inLostBlock() bool { return w.block && w.lost != nil }

// admits reports whether a lost block runs a statement of that kind. COMMIT and PREPARE TRANSACTION fail, but must end it.
func (w *work) admits(kind effects.Kind) bool {
	switch kind {
	case effects.RollbackTo, effects.Rollback, effects.Commit, effects.PrepareTransaction:
		return w.inLostBlock()
	case effects.Savepoint, effects.Release, effects.Deallocate, effects.DeallocateAll:
		return w.looksOpen()
	}
	return false
}

// savepointInLostBlock runs the command, or gives it the block's error.
func (s *Session) savepointInLostBlock(st *effects.Statement) bool {
	w := s.w
	if !w.admits(st.Kind) || !w.follow(st) {
		s.raise(w.lost)
		return false
	}
	w.untold, w.failedBefore = true, false
	s.complete(savepointTags[st.Kind])
	return true
}

// takenForFailed reports whether a client at that status takes its block for failed.
func (w *work) takenForFailed(status byte) bool { return status == wire.Failed && !w.looksOpen() }
