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
	Snapshot        bool          // a second run would give it another
	RanText         bool          // that no analysis has seen
	Pinned, Copying bool
}

// Repeats is the test of every second run, whether for a lock, a slow stack or a change of the schema. It reports whether
// statements with those flags neither do nor read anything that a rollback leaves behind, as it does the values of sequences.
func Repeats(flags effects.Flags) bool {
	return flags&(effects.Outside|effects.SetsSequence|effects.ReadsSequence) == 0
}

// UndoesAll reports whether a second run of the attempt could meet nothing of the first.
func (u Undo) UndoesAll() bool {
	return u.Commit.Covered() && !u.Pinned && Repeats(u.Flags)
}

// MayRunAgain is for a write that has failed by the proxy's own timeout or schema check. It reports whether that has left nothing.
// That is a lone statement, whose new snapshot is the one that it would have got in the queue.
// It may have run a definition that would have changed the session, but the rollback has undone that.
func (u Undo) MayRunAgain() bool { return u.Commit.LeftNothing() && u.UndoesAll() }

// MayTakeBack reports whether the attempt has only worked on rows and settings, and its client has seen nothing that a second run could contradict.
func (u Undo) MayTakeBack() bool {
	const undone = effects.Writes | effects.PrimaryOnly | effects.Unlogged | effects.ForceMarker | effects.NeedsBlock | effects.CopyIn |
		effects.ReadsAnySetting | effects.ResetsAll | effects.TransactionTime | effects.Deferred | effects.Locks
	return u.UndoesAll() && u.Flags&^undone == 0 && !u.Snapshot && !u.RanText &&
		u.Basis.Locks() == replay.Unlocked && !u.Journal.Dropped() && !u.Journal.Verifying() && !u.Copying && (!u.Journal.Told() || !u.Displacement.showsData)
}
