package block

import "holdfast/internal/shared/effects"

// Savepoint is a block's innermost. It is immutable, so a copy of a Client keeps its own.
type Savepoint struct {
	Name  string
	Outer *Savepoint
}

// AnySavepoints names an outermost one that stands for all those which a checkpoint has left out. No real name is empty.
const AnySavepoints = ""

// SavepointCommands names them as the server's errors do.
var SavepointCommands = map[effects.Kind]string{
	effects.Savepoint: "SAVEPOINT", effects.Release: "RELEASE SAVEPOINT", effects.RollbackTo: "ROLLBACK TO SAVEPOINT",
}

// SavepointTags has their command tags.
var SavepointTags = map[effects.Kind]string{effects.Savepoint: "SAVEPOINT", effects.Release: "RELEASE", effects.RollbackTo: "ROLLBACK"}

// FollowSavepoint applies a savepoint command, and reports whether that names one which exists.
func (c *Client) FollowSavepoint(st *effects.Statement) bool {
	if st.Kind == effects.Savepoint {
		c.savepoint = &Savepoint{st.Name, c.savepoint}
		return true
	}
	named := c.savepoint
	for named != nil && named.Name != st.Name && named.Name != AnySavepoints {
		named = named.Outer
	}
	if named == nil {
		return false
	}
	if c.savepoint = named; st.Kind == effects.Release && named.Name != AnySavepoints {
		c.savepoint = named.Outer
	}
	return true
}

// KnowOnly takes back the savepoint commands whose replies the client has not had.
func (c *Client) KnowOnly(innermost *Savepoint) { c.savepoint = innermost }
