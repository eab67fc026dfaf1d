// Package doom says whether a session must end, and with which error. A doomed session
// finishes the request that it is in, if that cannot mislead its client, and ends at its next.
package doom

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// Doom is zero for a session that may go on. Only a dead worker's commit that is proven not to have happened takes a cause back.
type Doom struct {
	cause  *wire.Error
	bereft bool // it has lost notifications, or whatever a dead worker held for it, even if cause has come to name something else
}

// Inherited is for a session that comes from a dead worker. sure is its cause in any case, which does not show
// whether it listened, and ifCommitted is that in case its last commit has happened.
func Inherited(sure, ifCommitted *wire.Error) Doom {
	return Doom{cause: cmp.Or(sure, ifCommitted), bereft: sure != nil}
}

// Cause returns the error that ends the session, or nil.
func (d *Doom) Cause() *wire.Error { return d.cause }

// Bereft reports whether the session has lost notifications, or what a dead worker held for it.
func (d *Doom) Bereft() bool { return d.bereft }

// Seal dooms the session, and its client is told e and no earlier cause. A nil e changes nothing.
func (d *Doom) Seal(e *wire.Error) { d.cause = cmp.Or(e, d.cause) }

// Add dooms it, and its client is told e only if there is no earlier cause.
func (d *Doom) Add(e *wire.Error) { d.cause = cmp.Or(d.cause, e) }

// MissNotifications is Seal for a listener.
func (d *Doom) MissNotifications(e *wire.Error) { d.cause, d.bereft = e, true }

// Acquit follows the proof that an inherited commit has cost the session nothing. sure is as for Inherited.
func (d *Doom) Acquit(sure *wire.Error) { d.cause = sure }

// MisleadsBySuccess reports whether a session that was doomed within its request must end before that does,
// since a ReadyForQuery would say that it still has what it has lost.
func (d *Doom) MisleadsBySuccess() bool {
	return d.cause != nil && (d.bereft || slices.Contains([]replay.Cause{replay.Listener, replay.AdvisoryLocks, replay.TemporaryTables, replay.UnknownState}, replay.Cause(d.cause.Cause)))
}
