package prepared

import (
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
)

// A plan keeps the settings that it was made under. The planner's choose its indexes, and those of output
// shape the constants that it folds. The right to use its schemas is checked only when the server parses it, or does
// so again, for whichever role runs it next. So a backend's copy of a statement serves one role and one set of those
// settings, and is replaced for another. That costs a Parse, and no more copies however many values they take.

// Planning identifies the settings under which a statement is run. The zero value is for one that has not been.
type Planning struct {
	values uint64
	// Where the values are not known, the plan is for one statement of one session, as on a connection of its own.
	pid  uint32
	made int64
}

// PlanningOf returns that for a statement of the session with that PID, whose role is zero if it is not known. opaque says that it may have settings that are not.
func (c *Context) PlanningOf(st *session.Statement, pid uint32, role uint64, opaque bool) Planning {
	if opaque || role == 0 || c.parsesUnseen() || c.Delta.Touches(func(name string) bool { return outline.PlanMayHold(name, c.Analyzer) }) {
		return Planning{pid: pid, made: st.Made}
	}
	return Planning{values: c.Planned + role<<1 | 1}
}
