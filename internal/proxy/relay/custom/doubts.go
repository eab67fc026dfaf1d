package custom

import (
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Doubts is the settings that an attempt's last statements may have been the first to make, and that are yet to be read.
type Doubts struct {
	marked  []string
	undone  bool     // the statements could have taken a change back, so that only a marker that has gone proves anything
	others  []string // on a backend that knew them, or in a block, which may fail and then lose its backend
	asked   bool
	fresh   []string           // the rest, which can wait for the commit
	running *effects.Statement // the latest of a Query that the server has begun to execute
	starts  []string           // of the names that any of its statements has computed
	foreign []string           // other sessions' names that the backend knew before the first of those

	unnamed       settingsReach // beyond those that its statements name
	unnamedUnread bool
	soFar         madeSoFar
	readsComputed bool     // a statement reads a setting whose name it computes
	newList       string   // the entry of askedSince, if this attempt has given it to the session
	unlisted      []string // the session's settings that such a statement had reset by the commit
	altered       []string // and those that it had changed, if only locally
	unsettled     string   // one whose lasting value only the epilogue can tell, until that has

	spelt          effects.SpeltChanges // by the code that the attempt has defined
	searched       *search              // the last text that was added to that
	madeDeferrable bool                 // a trigger
	late           bool                 // code may run at the commit, of which only the epilogue can tell what it leaves

	opaque   bool // a statement that is not understood has succeeded
	blind    bool // it may change a setting whose name is not known, which matters once it commits
	foreseen bool // its backend has been checked against the settings that it may yet read
	hiding   bool // see LendHidden
}

// LoseTrack follows whatever leaves the session in a state that only its backend has. The session then keeps that for good.
func (k *Doubts) LoseTrack() { k.opaque = true }

// Opaque reports whether the attempt has lost track.
func (k *Doubts) Opaque() bool { return k.opaque }

// SetsBlindly follows a statement that changes a setting whose name is not known.
func (k *Doubts) SetsBlindly() { k.blind = true }

// Blind reports whether the attempt loses track if it commits.
func (k *Doubts) Blind() bool { return k.blind }

// Began follows the first reply to a statement of a Query.
func (k *Doubts) Began(st *effects.Statement) { k.running = st }

// ForeseeAgain has the checks find the same needs again, after a wait.
func (k *Doubts) ForeseeAgain() { k.foreseen = false }

// Open reports whether some names are in doubt, and Asked whether they have been asked for.
func (k *Doubts) Open() bool  { return len(k.marked)+len(k.others) > 0 }
func (k *Doubts) Asked() bool { return k.asked }

// HasRest reports whether anything is yet to be read ahead of the commit.
func (k *Doubts) HasRest() bool { return k.fresh != nil || k.unnamedUnread }

// Computed returns how the names begin that the attempt has computed for settings.
func (k *Doubts) Computed() []string { return k.starts }

// Inherit takes that from the attempt of a worker that has died.
func (k *Doubts) Inherit(computed []string) { k.starts = computed }

// NewList returns the entry that the attempt has added to Unknown, if any.
func (k *Doubts) NewList() string { return k.newList }

// RanUnnamed reports whether a statement may have changed settings that it does not name.
func (k *Doubts) RanUnnamed() bool { return k.unnamed != noSettings }

// RunsUnnoted follows code that may run with no Execute, and so has all that it spells read back.
func (k *Doubts) RunsUnnoted() { k.unnamed, k.unnamedUnread = max(k.unnamed, speltSettings), true }

// Unsettled names a setting whose lasting value only the epilogue can tell, until that has.
func (k *Doubts) Unsettled() string { return k.unsettled }

// RunsLate reports whether code that no catalog has may run at the commit.
func (k *Doubts) RunsLate() bool { return k.late }

// MadeDeferrable reports whether the attempt has made such a trigger.
func (k *Doubts) MadeDeferrable() bool { return k.madeDeferrable }

// NoteFailure follows a statement with those effects that has failed with an error other than a mistake in its text. No rollback
// takes back a seed or a connection, so one that is not understood may have left as much as if it had succeeded.
func (k *Doubts) NoteFailure(flags effects.Flags, response []byte) {
	if flags&effects.Opaque != 0 && (flags&effects.Unparsed == 0 || len(wire.Field(response, 'W')) > 0) {
		k.LoseTrack()
	}
}
