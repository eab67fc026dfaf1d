package placing

import (
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// Undo is what decides whether an attempt can be rolled back and run again, with its client none the wiser.
type Undo struct {
	Commit          *replay.Commit
	Journal         *replay.Journal
	Basis           *replay.Basis
	Displacement    *Displacement
	Flags           effects.Flags // of all its statements
	Pinned, Copying bool
}

// UndoesAll reports whether a rollback would leave nothing of the attempt.
func (u Undo) UndoesAll() bool {
	return u.Commit.Covered() && !u.Pinned && u.Flags&effects.SetsSequence == 0
}

// MayRunAgain is for a write that has failed by the proxy's own timeout or schema check. It reports whether that has left nothing.
// It may have run a definition that would have changed the session, but the rollback has undone that.
func (u Undo) MayRunAgain() bool { return u.Commit.LeftNothing() && u.UndoesAll() }

// MayTakeBack reports whether a rollback would leave nothing of the attempt, and its client has seen nothing that a second run could contradict.
func (u Undo) MayTakeBack() bool {
	const lasting = effects.SeesTimeout | effects.Holds | effects.Opaque | effects.Schema
	return u.UndoesAll() && u.Flags&lasting == 0 && u.Basis.Locks() == replay.Unlocked && !u.Journal.Dropped() && !u.Journal.Verifying() &&
		!u.Copying && (!u.Journal.Told() || !u.Displacement.showsData)
}
