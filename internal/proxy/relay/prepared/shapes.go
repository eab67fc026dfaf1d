package prepared

import (
	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/session"
)

// Shapes remembers how backends have described the statements of one user and database. After a failover or a change to
// the schema, one session then waits for a statement's description, and not each that runs it on a backend which lacks it.
type Shapes struct{ seen map[meaning]sighting }

// meaning is all that a description depends on, beside the catalog. A replica may be behind, so its word is kept apart.
type meaning struct {
	alias     string
	namespace uint64
	replica   bool
}

type sighting struct{ shape, changes uint64 }

const mostShapes = 8 << 10

// Described takes a description, for a session in which no name can mean an object of its own. changes counts those to the catalog.
func (s *Shapes) Described(st *session.Statement, replica bool, shape, changes uint64) {
	if st.Alias == "" {
		return
	}
	if s.seen == nil {
		s.seen = map[meaning]sighting{}
	}
	bounded.Put(s.seen, mostShapes, meaning{st.Alias, st.Namespace, replica}, sighting{shape, changes})
}

// Hold reports whether such a session's statement is known to have the columns that its client was promised.
func (s *Shapes) Hold(st *session.Statement, replica bool, changes uint64) bool {
	return s.seen[meaning{st.Alias, st.Namespace, replica}] == sighting{st.Shape, changes}
}
