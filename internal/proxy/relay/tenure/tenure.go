// Package tenure follows one attempt at a transaction, and keeps what a replay of it would have to be held against:
// the locks that its client counts on, the rows and the chance on which its writes rest, and the objects that they name.
//
// The relay tells a Tenure what it sends and what comes back. The Tenure answers what to ask of the server meanwhile,
// and of the agent once the backend is lost. What holds across all attempts it passes on to the transaction's replay.Basis.
//
// A transaction whose client has been answered for a write is taken to hold locks.
// Its replay may commit only if nobody else can have had them in between:
//
//   - It still had them where the old primary's history ends. The new primary's
//     agent finds that in the log, by the transaction's xid.
//   - No epoch has opened between that one and this.
//   - It caught up with its client while the whole fleet sent nothing but replays.
//
// So it is never replayed on the primary on which it began.
package tenure

import (
	"cmp"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Tenure is what an attempt knows of its locks. The zero value is ready.
type Tenure struct {
	dependencies
	comparison
	showsLocks     bool // its replies tell of a statement that may have taken some
	offersLocks    bool // so do those that are set aside for its client, which may wait for a proof while more come
	askedTime      bool // ahead of its first write
	xid            uint64
	xidState       xidState
	changesAtWrite int32       // the length of its changes to the session, at its first write
	sentAbove      control.LSN // the safe position when its latest statement was sent
	heldAbove      control.LSN // the same, for the latest that has been answered

	// An error frees the locks that were taken since the latest savepoint.
	inFlight    bool // a statement has been sent since the last answer
	takenSince  bool // there may be such locks, if all that has been sent succeeds
	atRisk      bool // the client knows of some that an error could free
	inSavepoint bool // one was open at the last answer, though its release may have been sent since
	mayBeFreed  bool // such an error may have come, and the client will never hear of it
}

// Entered follows the admission of a statement to its backend, while the log is safe up to a position.
func (t *Tenure) Entered(safe control.LSN) {
	if t.sentAbove = safe; t.heldAbove == 0 {
		t.heldAbove = t.sentAbove
	}
}

// SentAbove returns the latest of those positions.
func (t *Tenure) SentAbove() control.LSN { return t.sentAbove }

// InFlight reports whether a statement has been sent since the last answer.
func (t *Tenure) InFlight() bool { return t.inFlight }

// Sent follows a statement that is being executed.
func (t *Tenure) Sent(st *effects.Statement, flags effects.Flags) {
	if st.Kind == effects.Savepoint || st.Kind == effects.RollbackTo {
		t.takenSince, t.atRisk = false, (t.atRisk || t.takenSince) && t.inFlight
	} else if st.Kind == effects.Release {
		t.takenSince, t.atRisk = true, true // an error now ends an outer savepoint, perhaps before the next answer
	} else if flags&effects.Writes != 0 {
		t.takenSince = true
		t.MayHaveXID()
	}
	t.inFlight = true
}

// Answered follows the last reply to what has been sent, if the transaction is still open.
// An error leaves the risk as it was, since that answer may yet be withheld from the client.
func (t *Tenure) Answered(failed bool, changes *session.Delta) {
	if t.xidState != xidNone {
		t.xidState = xidUnasked // an error may have skipped the question
	}
	if t.heldAbove, t.inFlight = t.sentAbove, false; !failed {
		t.atRisk, t.inSavepoint = t.takenSince, changes.HasSavepoint()
	}
}

// Replied follows a reply to the first of some statements of the client's. One that comes ahead of the first write tells of no lock.
// trusted says that their analysis holds. The flags are of the whole attempt, and read says that it was routed as one.
func (t *Tenure) Replied(fx []effects.Statement, trusted bool, flags effects.Flags, read bool) {
	harmless := len(fx) > 0 && trusted && !fx[0].RunsCode && fx[0].Kind != effects.Execute &&
		(fx[0].Flags&(effects.Writes|effects.Opaque|effects.Unparsed) == 0 || fx[0].IsNotify)
	t.showsLocks = flags&effects.Writes != 0 && (t.showsLocks || !harmless) || t.weakest != effects.OnOwnRows && !read
}

// Offered notes that the replies so far are set aside for the client.
func (t *Tenure) Offered() { t.offersLocks = t.showsLocks }

// Shown follows output that a client has been given for the first time. knowsOfFailure says that its block has failed, and it has had all of that.
func (t *Tenure) Shown(b *replay.Basis, epoch uint64, knowsOfFailure bool, changes *session.Delta) {
	if t.inFlight && t.takenSince { // by a Flush, or in the first part of a result
		t.atRisk, t.inSavepoint = true, t.inSavepoint || changes.HasSavepoint()
	}
	switch {
	case knowsOfFailure && b.Locks() == replay.Locked && !changes.HasSavepoint():
		b.Freed()
		t.showsLocks, t.offersLocks = false, false
	case t.offersLocks:
		b.Answered(epoch, t.weakest)
	}
}

// Lost follows the loss of a backend whose locks are doubted. errorLost says that an error may have gone with it.
func (t *Tenure) Lost(errorLost bool, changes *session.Delta) {
	t.mayBeFreed = errorLost && t.atRisk && (t.inSavepoint || changes.HasSavepoint())
}

// AskAboutLocks adds the question to a doubt. The flags are of the whole attempt.
func (t *Tenure) AskAboutLocks(d *control.Doubt, b *replay.Basis, flags effects.Flags) {
	if b.Locks() != replay.Doubted {
		return
	}
	d.XID, d.Held = t.xid, control.Position{Epoch: b.LockEpoch(), LSN: t.heldAbove}
	d.Sight, d.Savepoint = t.mustHaveSeen(b), t.mayBeFreed
	// A subtransaction that has only such locks has no xid, so the log does not show its end. Any commit may have had them.
	if t.mayBeFreed && flags&effects.Locks != 0 {
		d.Sight = control.Sight{To: min(t.heldAbove, cmp.Or(d.Sight.To, t.heldAbove)), Snapshot: d.Sight.Snapshot}
	}
}

// mustHaveSeen says which commits do not count against the transaction, if all others do.
func (t *Tenure) mustHaveSeen(b *replay.Basis) control.Sight {
	switch {
	case b.Dependency() != effects.OnOwnRows && t.xid != 0:
		return control.Sight{To: t.sight.To, Snapshot: t.sight.Snapshot, Tables: t.tables.List()}
	case b.Dependency() != effects.OnOwnRows:
		return t.sight
	case t.xid == 0: // the log does not show when it lost its locks, so any commit may have had them
		return control.Sight{To: t.heldAbove}
	}
	return control.Sight{}
}

// WritesUnder takes the hash of the backend's settings. The same text can store other values on a server that is configured otherwise.
func (t *Tenure) WritesUnder(b *replay.Basis, hash [8]byte) replay.Cause {
	return b.WritesUnder(hash, t.changesAtWrite)
}
