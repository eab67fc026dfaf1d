package relay

import (
	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// A lost block answers savepoint commands until its client has had the error (refuse.go).
// It lets only those succeed that would have on its server.

var savepointCommands = map[effects.Kind]string{
	effects.Savepoint: "SAVEPOINT", effects.Release: "RELEASE SAVEPOINT", effects.RollbackTo: "ROLLBACK TO SAVEPOINT",
}

var savepointTags = map[effects.Kind]string{effects.Savepoint: "SAVEPOINT", effects.Release: "RELEASE", effects.RollbackTo: "ROLLBACK"}

// savepoint is a block's innermost. It is immutable, so a copy of a cursor keeps its own.
type savepoint struct {
	name  string
	outer *savepoint
}

// follow applies a savepoint command, and reports whether that names one which exists.
func (c *cursor) follow(st *effects.Statement) bool {
	if st.Kind == effects.Savepoint {
		c.savepoint = &savepoint{st.Name, c.savepoint}
		return true
	}
	named := c.savepoint
	for named != nil && named.name != st.Name {
		named = named.outer
	}
	if named == nil {
		return false
	}
	if c.savepoint = named; st.Kind == effects.Release {
		c.savepoint = named.outer
	}
	return true
}

// looksOpen reports whether the client of a lost block has had no error in it that still stands.
func (w *work) looksOpen() bool { return w.untold && !w.failedBefore }

// admits reports whether a lost block may answer a savepoint command of that kind.
func (w *work) admits(kind effects.Kind) bool {
	return savepointCommands[kind] != "" && (w.looksOpen() || w.untold && kind == effects.RollbackTo)
}

// savepointInLostBlock runs the command, or gives it the block's error.
func (s *Session) savepointInLostBlock(st *effects.Statement) bool {
	w := s.w
	if !w.admits(st.Kind) || !w.follow(st) {
		s.raise(w.lost)
		return false
	}
	w.failedBefore = false
	s.complete(savepointTags[st.Kind])
	return true
}

// takenForFailed reports whether a client at that status takes its block for failed.
func (w *work) takenForFailed(status byte) bool { return status == wire.Failed && !w.looksOpen() }
