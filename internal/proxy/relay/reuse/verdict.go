package reuse

import "holdfast/internal/shared/wire"

// A Verdict says whether statements may be sent to the session's backend. The zero value is yes.
type Verdict struct {
	Do    Action
	Needs Needs       // that Restart adds to the transaction's
	Err   *wire.Error // of Reject and GiveUp
}

// An Action is what must happen instead.
type Action uint8

const (
	Proceed      Action = iota
	Restart             // on another backend
	RunOnPrimary        // at once
	RunAlone            // at once, on a backend that has no other request
	Reject              // the statement
	GiveUp              // the transaction
	AwaitReplies        // to what the check has asked
	AwaitPin
)

// Move starts the transaction over, with more needs.
func Move(more Needs) Verdict { return Verdict{Do: Restart, Needs: more} }

// Refuse fails the statement.
func Refuse(e *wire.Error) Verdict { return Verdict{Do: Reject, Err: e} }
