// Package flow names what a session may be waiting for, and the steps with which checks answer.
// A check only says what must happen before statements or a commit are sent. The relay carries that out, and then asks
// every check again from the start, so each must bear repeating.
package flow

import (
	"holdfast/internal/proxy/relay/exposure"
	"holdfast/internal/shared/wire"
)

// Wait is what a session is waiting for.
type Wait uint8

const (
	Running     Wait = iota
	ForInput         // the client's next message
	ForReplies       // everything it has sent to be answered
	ForRoom          // a socket to drain, a cancel to land, or the next turn
	ForPrimary       // a lease, a current catalog or the end of a pause
	ForFresh         // a replica to catch up
	ForBackend       // its turn in a pool
	ForPin           // room under the cap on pinned backends
	ForSafe          // the quorum to have what its server showed
	ForVerdict       // the outcome of its commit
	ForTask          // an answer of an agent's, or a newer catalog
	ForParser        // its text to be analysed off the loop
	ForHub           // its channel to be listened on
	ForDelegate      // a replica to answer a read of its block
	ForNews          // its hub to have every notification
)

// IsUnlimited reports whether the wait is for the server or the client, whose time counts against no deadline.
func (w Wait) IsUnlimited() bool { return w <= ForRoom }

// Step is a check's answer. The zero value is to proceed. It is small enough for registers, since a request has dozens.
type Step struct {
	Kind  Kind
	Until Wait        // of WaitFor
	Err   *wire.Error // of Raise, Refuse and GiveUp
	*More             // of Restart and Expose
}

// More is the rest of a step.
type More struct {
	Needs    Needs // that a Restart adds to the transaction's
	Exposing exposure.Needs
}

// Kind is what a step asks for.
type Kind uint8

const (
	Proceed Kind = iota
	WaitFor
	WaitAtGate        // for a primary, a catalog or the end of a pause, without a backend that it can spare
	WaitForVisible    // until the primary shows all that the session has seen
	Expose            // ask the fleet to hold, and wait until it does
	FindBackend       // it has none
	FinishRow         // its client has part of one, and could not be given an error
	Compare           // a replay's output with what the client has seen
	Restart           // on another backend
	RestartAsWrite    // at once, on the primary
	RestartUnstacked  // at once, on a backend of its own
	RestartWithCursor // at once, and leave its held cursor to the backend
	Raise             // an error for a request that no backend is working on
	Refuse            // the statement, after the replies to earlier ones
	GiveUp            // the transaction
)

func WaitUntil(event Wait) Step   { return Step{Kind: WaitFor, Until: event} }
func RestartWith(more Needs) Step { return Step{Kind: Restart, More: &More{Needs: more}} }

// ExposeFor proceeds if nothing is needed.
func ExposeFor(needs exposure.Needs) Step {
	if !needs.Any() {
		return Step{}
	}
	return Step{Kind: Expose, More: &More{Exposing: needs}}
}

// RaiseWith, RefuseWith and GiveUpWith proceed if e is nil.
func RaiseWith(e *wire.Error) Step  { return failWith(Raise, e) }
func RefuseWith(e *wire.Error) Step { return failWith(Refuse, e) }
func GiveUpWith(e *wire.Error) Step { return failWith(GiveUp, e) }

func failWith(kind Kind, e *wire.Error) Step {
	if e == nil {
		return Step{}
	}
	return Step{Kind: kind, Err: e}
}

// If returns a step of that kind if it is needed.
func If(needed bool, kind Kind) Step {
	if !needed {
		return Step{}
	}
	return Step{Kind: kind}
}

var waitNames = [...]string{
	Running: "active", ForInput: "idle in transaction", ForReplies: "active", ForRoom: "active",
	ForPrimary: "waiting for a primary", ForFresh: "waiting for a replica", ForBackend: "waiting for a backend",
	ForPin: "waiting for a backend", ForSafe: "waiting for the quorum", ForVerdict: "recovering", ForTask: "active", ForParser: "active",
	ForHub: "waiting for a backend", ForNews: "active", ForDelegate: "active",
}

// State is what the console shows for a session in that wait.
func (w Wait) State() string { return waitNames[w] }
