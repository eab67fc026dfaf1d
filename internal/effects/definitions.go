package effects

import (
	"bytes"
	"slices"
)

// Definitions differs once a lasting object has been made, altered, renamed or dropped. Unlike the Version it
// follows the names of indexes, which a regclass value can have, and not what is known of the server and its libraries.
func (a *Analyzer) Definitions() Version { return Version(a.catalog.definedSerial) }

func (r *revision) redefines() bool {
	if slices.ContainsFunc(r.changed, func(u *unit) bool { return u.ID != databaseUnit }) {
		return true
	}
	was := r.old.unit(databaseUnit)
	return was == nil || !bytes.Equal(impliedBy(was), impliedBy(r.unit(databaseUnit)))
}

// impliedBy encodes the operators, casts and event triggers of a database's unit.
func impliedBy(u *unit) []byte {
	return appendLine(nil, []any{u.Nodes, u.Database.Operators, u.Database.Casts})
}
