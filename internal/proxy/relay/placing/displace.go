package placing

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A statement that waits for a lock makes way when others get no backend: package pool says when. It is cancelled, and then takes the
// path of a stacked write that has overrun: its transaction is rolled back, and queued again. Its client notices nothing.

// Displacement is an attempt's part in that.
type Displacement struct {
	showsData bool // a statement other than a SET or its like has replied, or any has failed
	signalled bool // a cancel that comes now is the proxy's
}

// NoteReply takes the statements that a reply is for, if they are known.
func (d *Displacement) NoteReply(of []effects.Statement) {
	d.showsData = d.showsData || len(of) == 0 || effects.AnyQuery(of[:1])
}

// Silent reports whether no statement has replied, other than a SET or its like.
func (d *Displacement) Silent() bool { return !d.showsData }

// NoteError takes an error that the client is to see. A second run might succeed.
func (d *Displacement) NoteError() { d.showsData = true }

// Signal says that the proxy is cancelling the statement.
func (d *Displacement) Signal() { d.signalled = true }

// Signalled reports whether a cancel that comes now is the proxy's.
func (d *Displacement) Signalled() bool { return d.signalled }

// Answered follows the last reply to all that has been sent, with no cancel on its way.
func (d *Displacement) Answered() { d.signalled = false }

// Respite is the time in the queue that follows, through which the statement's timeout runs on.
type Respite struct {
	owed     bool
	due      time.Duration // when that ends, if there is one
	timedOut bool
}

// Limit takes the end of the statement's timeout in one run. That of the first counts.
func (r *Respite) Limit(due time.Duration) { r.due = cmp.Or(r.due, due) }

// Over follows the end of the statement.
func (r *Respite) Over() { r.due = 0 }

// TimesOut reports, once, that the statement is to be cancelled.
func (r *Respite) TimesOut(now time.Duration) bool {
	if r.due == 0 || now < r.due {
		return false
	}
	r.due, r.timedOut = 0, true
	return true
}

// TimedOut reports whether a cancel is for that reason.
func (r *Respite) TimedOut() bool { return r.timedOut }

// Cancelled returns the error for a statement that is cancelled.
func (r *Respite) Cancelled() *wire.Error {
	if r.timedOut {
		r.timedOut = false
		return errTimedOut
	}
	return failure.Canceled
}

var errTimedOut = failure.New(failure.CodeCanceled, "canceling statement due to statement timeout")

// Owe says that the transaction has made way.
func (r *Respite) Owe() { r.owed = true }

// Take reports whether it has since it was last queued.
func (r *Respite) Take() (owed bool) {
	owed, r.owed = r.owed, false
	return owed
}

// ErrDisplaced is for one that has made way, and cannot run again after all.
var ErrDisplaced = failure.Explained(failure.Because(replay.OverLimit, failure.New(failure.CodeSerialization, "could not serialize access due to a shortage of backends")),
	"The transaction was rolled back to make way for others, just as its wait for a lock ended.", "Run the transaction again.")
