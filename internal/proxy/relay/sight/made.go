package sight

import (
	"slices"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Made is what an attempt's own DDL has added, which no catalog shows yet.
type Made struct {
	anything bool // if only a temporary object, other than a function
	tables   []string
	code     bool // or anything else that is not effects.Statement.Inert
}

// maxMade bounds the tables that are remembered.
const maxMade = 1024

// Add follows a statement, which is taken to have those flags.
func (m *Made) Add(st *effects.Statement, flags effects.Flags) {
	m.anything = m.anything || flags&effects.Defines == effects.Defines
	if (st.Flags&effects.Defines == effects.Defines || st.Flags&effects.Schema != 0) && !st.Inert {
		m.code = true
	} else if len(m.tables) < maxMade {
		m.tables = append(m.tables, st.Retypes...)
	}
}

// TakesPlainly reports whether a statement is an insert that does no more than its analysis knows, but for drawing on the sequences of a new table.
func (m *Made) TakesPlainly(st *effects.Statement) bool {
	return !m.code && st.Into != "" && (!st.Unseen || slices.Contains(m.tables, st.Into))
}

// IsPlain is TakesPlainly, or else reports whether it is more DDL of that kind.
func (m *Made) IsPlain(st *effects.Statement) bool {
	return m.TakesPlainly(st) || !m.code && st.Inert && !st.Unseen
}

// Anything reports whether it has made an object, if only a temporary one, other than a function.
func (m *Made) Anything() bool { return m.anything }

// Redefined reports whether any name may mean an object that the catalog lacks, as after DDL, and beside temporary objects.
func (m *Made) Redefined(flags effects.Flags, pin session.Holdings) bool {
	return flags&effects.Schema != 0 || m.anything || pin&session.TemporaryObjects != 0
}

// Unseen reports whether a statement may use objects that its analysis knows nothing of.
func Unseen(st *effects.Statement, redefined bool) bool {
	return st.Unseen || redefined && (effects.TakesSnapshot(st) || st.Flags&effects.Writes != 0)
}

// Beyond returns the effects that a statement may have though its analysis lacks them. earlier is those of its transaction so far.
func (m *Made) Beyond(st *effects.Statement, earlier effects.Flags, pin session.Holdings, catalog *effects.Analyzer) (flags effects.Flags) {
	if Unseen(st, m.Redefined(earlier, pin)) && (pin != 0 || !m.IsPlain(st)) {
		flags = catalog.WithinReach()
	}
	if st.Splices {
		flags |= effects.Outside
	}
	return flags
}
