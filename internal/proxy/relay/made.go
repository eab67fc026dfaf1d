package relay

import (
	"slices"

	"holdfast/internal/shared/effects"
)

// made is what an attempt's own DDL has added, which no catalog shows yet.
type made struct {
	anything bool // if only a temporary object, other than a function
	tables   []string
	code     bool // or anything else that is not effects.Statement.Inert
}

// maxMade bounds the tables that are remembered.
const maxMade = 1024

func (m *made) add(st *effects.Statement) {
	if (st.Flags&effects.Defines == effects.Defines || st.Flags&effects.Schema != 0) && !st.Inert {
		m.code = true
	} else if len(m.tables) < maxMade {
		m.tables = append(m.tables, st.Retypes...)
	}
}

// takesPlainly reports whether a statement is an insert that does no more than its analysis knows, but for drawing on the sequences of a new table.
func (m *made) takesPlainly(st *effects.Statement) bool {
	return !m.code && st.Into != "" && (!st.Unseen || slices.Contains(m.tables, st.Into))
}

// isPlain is takesPlainly, or else reports whether it is more DDL of that kind.
func (m *made) isPlain(st *effects.Statement) bool {
	return m.takesPlainly(st) || !m.code && st.Inert && !st.Unseen
}
