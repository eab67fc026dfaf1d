package cancels

import (
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
)

// Request is where the request stands for which a cancel has come.
type Request struct {
	Wait      flow.Wait
	Seat      placing.Seat
	Started   bool // a backend has been sent something of its transaction
	Read      bool
	Replaying bool
	Train     bool // further requests have been sent with it
	Pending   bool // it is owed replies
	Queued    bool // by a backend that it still has
	Running   bool // which is working on it
}

// Answer is what becomes of the cancel.
type Answer uint8

const (
	Ignore      Answer = iota
	PutOff             // it is tried again, and stops the next statement that would be sent
	Signal             // the backend
	KeepForLoss        // it is too late, unless the backend is lost
	Fail               // the transaction
	Refuse             // the statement that waits
)

// Answer decides that.
func (r *Request) Answer() Answer {
	switch {
	case r.Wait == flow.ForDelegate:
		return PutOff
	case r.Wait == flow.ForNews:
		return Ignore // it comes too late
	case r.Wait == flow.ForVerdict, r.Started && !r.Read && r.Replaying:
		return PutOff // it may have committed, or the backend is still on its earlier statements
	case r.Seat.Limited() && r.Pending:
		return PutOff // it ends in a moment, or runs again
	case r.Seat.Followed():
		return KeepForLoss
	case r.Train:
		return Fail
	case r.Running:
		return Signal
	case !r.Started && r.Wait == flow.ForRoom:
		return PutOff // its transaction may have committed, with only the Sync left to answer
	case r.Read, !r.Started && r.Wait != flow.ForInput:
		return Fail
	case r.Queued:
		return PutOff // it is behind another session's commit
	case r.Wait == flow.ForPin, r.Wait == flow.ForHub:
		return Refuse
	case r.Wait != flow.ForInput:
		return PutOff
	}
	return Ignore
}
