package commit

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/shared/wire"
)

// Epilogue follows the statements that read back what a transaction has left in the session. It has a barrier, which is a
// further commit that waits for the standbys, if the transaction's own may not have.
//
//	unsent -> sent     Send: behind the commit, without waiting
//	any    -> failed   Fail: an error has hit or skipped it
//	sent   -> unsent   Outdate: more has turned out to be needed; Cancel, from any: the transaction goes on
type Epilogue struct {
	stage     stage
	retries   int
	rollbacks int
	resync    bool // the backend has lost the settings from the startup packet
}

type stage uint8

const (
	unsent stage = iota
	sent
	failed
)

func (e *Epilogue) Send()   { e.stage = sent }
func (e *Epilogue) Fail()   { e.stage = failed }
func (e *Epilogue) Cancel() { e.stage = unsent }

func (e *Epilogue) Outdate() {
	if e.stage == sent {
		e.stage = unsent
	}
}

// Begun reports whether it has been sent, and Stands whether nothing of it has failed since.
func (e *Epilogue) Begun() bool  { return e.stage != unsent }
func (e *Epilogue) Stands() bool { return e.stage == sent }

// Discarded follows a DISCARD ALL, in a session that has settings from its startup packet or has none.
func (e *Epilogue) Discarded(startup bool) { e.resync = startup }

// OwesSettings reports whether the backend must be given those again.
func (e *Epilogue) OwesSettings() bool { return e.resync }

// Next is what follows a segment that has been answered.
type Next uint8

const (
	Finish      Next = iota // the backend is idle, and all is read back
	StayInBlock             // the segment has not ended the transaction
	RollBack                // a block that the client is not in has failed; an epilogue follows again
	SendAgain               // the epilogue
	Resync                  // the session's settings
	GiveUp                  // the backend
)

// Settle decides that from the backend's status. barrier says that one is still needed.
func (e *Epilogue) Settle(status byte, b *block.Backend, barrier bool) Next {
	const maxRetries = 2
	switch {
	case status == wire.Failed && e.rollbacks > maxRetries:
		return GiveUp
	case status == wire.Failed && (b.Wrapped() || *b == block.ToRollBack):
		b.Abort()
		e.rollbacks++ // a cancel can fail this too
		return RollBack
	case status != wire.Idle:
		return StayInBlock
	case e.stage == failed && e.retries >= maxRetries:
		return GiveUp
	case e.stage != sent || barrier: // an error has skipped it, or more has turned out to be needed
		e.retries++
		return SendAgain
	case e.resync:
		e.resync = false
		return Resync
	}
	return Finish
}
