package replay

import (
	"slices"

	"holdfast/internal/shared/control"
)

// Phase is what is known of one attempt's commit.
//
//	a write          Open, Mark: Marked, Idle: Confirmed, Safe: Proven
//	that fails       Marked, Fail and Idle: Void
//	a read           Open, End: Unmarked, Idle: Void
//	by itself        Open or Unmarked, Idle: Confirmed, Barrier and Safe: Proven
//	backend lost     Open or Unmarked, Lose: Void
//	                 Marked or Confirmed, Lose: InDoubt, Judge: Proven or Void, or GiveUp: Unknown
//	misjudged        Proven or Void, Run: Confirmed
//
// A client is told that it committed only when Proven. It is told that it did
// not, or is run again, only when Void. An event that a phase does not expect leads to Unknown.
type Phase uint8

// The phases.
const (
	Open      Phase = iota // its end has not been sent
	Unmarked               // its end has, without a marker: it is rolled back, or has nothing to keep
	Marked                 // its commit has been sent behind a marker
	Confirmed              // the backend has committed it, but a failover could still lose it
	InDoubt                // its backend is gone, and the marker may be in the surviving log
	Proven                 // the quorum has it
	Void                   // it is over and has left nothing in the database, as a read does
	Unknown                // it may have committed, and nobody will find out
)

// Reach is how far an attempt's effects can get ahead of its commit.
type Reach uint8

// The reaches.
const (
	Inside  Reach = iota // they stand or fall with the transaction
	Outside              // some may stand if it is rolled back, as on a foreign server
	Itself               // a statement may commit by itself, where no marker can go
)

// Risk is what an attempt's statements can do to the proof of its commit.
type Risk struct {
	Reach   Reach
	Barrier bool // the backend may not have waited for the standbys, so a later commit must
}

// Marker is the evidence that a commit leaves in the log.
type Marker struct {
	Token  uint64           // zero if there is none
	From   control.Position // it is nowhere before this
	Async  bool             // the commit has leave not to wait for the standbys
	Logged bool             // the backend has said that it wrote one
}

// Commit is the state of one attempt's commit. The zero value is Open.
type Commit struct {
	Marker
	phase  Phase
	risk   Risk
	failed bool
}

// move is the only place where the phase changes.
func (c *Commit) move(to Phase, from ...Phase) {
	if !slices.Contains(from, c.phase) {
		to = Unknown
	}
	c.phase = to
}

// Run follows a statement that is being sent, or is found to have done more than was thought.
func (c *Commit) Run(r Risk) {
	c.risk = Risk{max(c.risk.Reach, r.Reach), c.risk.Barrier || r.Barrier || r.Reach == Itself}
	if c.phase == Proven && c.risk.Barrier || c.phase == Void && c.risk.Reach == Itself {
		c.move(Confirmed, Proven, Void)
	}
}

// NotRun goes back to an earlier Risk, when the server has refused the text of the statements since.
func (c *Commit) NotRun(earlier Risk) { c.risk = earlier }

// Mark follows a marker, behind which the commit is sent.
func (c *Commit) Mark(m Marker) {
	c.move(Marked, Open)
	c.Marker = m
}

// End follows the end of a transaction that has nothing to keep, or has committed by itself.
func (c *Commit) End() { c.move(Unmarked, Open) }

// RollBack follows a ROLLBACK. A commit that went before it must have failed.
func (c *Commit) RollBack() {
	if c.failed {
		c.move(Unmarked, Open, Unmarked, Marked)
	} else {
		c.move(Unmarked, Open)
	}
	c.Marker, c.failed = Marker{}, true
}

// Fail takes an error of the server's, which aborts the transaction.
func (c *Commit) Fail() { c.failed = true }

// InBlock takes the backend's word that the transaction is still open. It has skipped any end that was sent.
func (c *Commit) InBlock(failed bool) {
	c.move(Open, Open, Unmarked, Marked)
	c.Marker, c.failed = Marker{}, failed
}

// Idle takes the backend's word that the transaction is over.
func (c *Commit) Idle() {
	switch {
	case c.phase > Marked: // it has said so before
	case c.phase == Marked && !c.failed, c.risk.Reach == Itself:
		c.move(Confirmed, Open, Unmarked, Marked)
	default:
		c.move(Void, Open, Unmarked, Marked)
	}
}

// Barrier says that a later commit on the same backend has waited for the standbys.
func (c *Commit) Barrier() { c.risk.Barrier = false }

// Safe says that the quorum has all that the backend has reported.
func (c *Commit) Safe() {
	if c.phase == Confirmed && !c.risk.Barrier {
		c.move(Proven, Confirmed)
	}
}

// Skip takes the server's refusal of a message ahead of the transaction's first, after which it has run none of them.
func (c *Commit) Skip() {
	c.move(Void, Open, Unmarked, Marked)
	c.risk = Risk{}
}

// Lose follows the loss of the backend, or of the epoch in which it answered.
func (c *Commit) Lose() {
	switch {
	case c.phase == Proven:
	case c.Token != 0 && c.phase != Void:
		c.move(InDoubt, Marked, Confirmed)
	case c.risk.Reach == Itself:
		c.GiveUp()
	default:
		c.move(Void, Open, Unmarked, Void)
	}
}

// Judge takes the verdict of the surviving log on a commit that is in doubt.
func (c *Commit) Judge(committed bool) {
	if committed {
		c.move(Proven, InDoubt)
	} else {
		c.move(Void, InDoubt)
	}
}

// GiveUp ends the attempt with what is known by now.
func (c *Commit) GiveUp() {
	switch {
	case c.phase == Proven:
	case c.risk.Reach == Itself:
		c.move(Unknown)
	case c.failed:
		c.move(Void, Open, Unmarked, Marked, Void)
	default:
		c.move(Void, Open, Unmarked, Void)
	}
}

// Phase returns it.
func (c *Commit) Phase() Phase { return c.phase }

// Risk returns it.
func (c *Commit) Risk() Risk { return c.risk }

// Ending reports whether the end of the transaction has been sent.
func (c *Commit) Ending() bool { return c.phase != Open }

// MayStand reports whether any of it may have taken effect for good. running says that a statement is unanswered.
func (c *Commit) MayStand(running bool) bool {
	if !c.Covered() {
		return running || c.Ending()
	}
	return c.phase != Open && c.phase != Unmarked && c.phase != Void
}

// Failed reports whether the transaction has been aborted. What has committed by itself still stands.
func (c *Commit) Failed() bool { return c.failed }

// Covered reports whether all of its effects stand or fall with its commit.
func (c *Commit) Covered() bool { return c.risk.Reach == Inside }

// ByItself reports whether a statement may commit by itself.
func (c *Commit) ByItself() bool { return c.risk.Reach == Itself }

// Settled reports whether the backend's replies say what became of it.
func (c *Commit) Settled() bool { return c.phase == Proven || c.phase == Void }

// LeftNothing is the proof that a second run needs, by the proxy or by the application.
func (c *Commit) LeftNothing() bool { return c.phase == Void && c.Covered() }
