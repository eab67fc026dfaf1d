package blockread

import (
	"slices"
	"time"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// Errand is one read on a replica, and the Link of the session that runs it there.
//
// Only a whole and successful reply is taken, and it joins the journal as if the block's backend had given it. After anything else the
// block runs the read itself. So errors, waits for locks, cancels and failovers are what they would be without an errand.
type Errand struct {
	asked  bool          // the block has yet to be answered for it
	due    time.Duration // zero once it is settled
	reply  []byte
	failed bool
	all    *Errands
}

// Errands is what those of a relay share.
type Errands struct{ news bool }

// HasNews reports whether one may have finished since the last Look.
func (all *Errands) HasNews() bool { return all.news }

// Look comes before they are all checked.
func (all *Errands) Look() { all.news = false }

// Begin starts another read.
func (e *Errand) Begin(all *Errands, due time.Duration) {
	if cap(e.reply) > replay.KeptBuffer {
		e.reply = nil
	}
	*e = Errand{asked: true, due: due, reply: e.reply[:0], all: all}
}

// Asked reports whether the block has yet to Take its answer.
func (e *Errand) Asked() bool { return e.asked }

// GiveUp leaves the read to the block, at the end of the turn.
func (e *Errand) GiveUp() { e.failed, e.all.news = true, true }

// Progress is how far the session has come that runs the read.
type Progress uint8

const (
	Done    Progress = iota
	Running          // on a replica
	Waiting          // for anything else
)

// Outcome is what becomes of an errand.
type Outcome uint8

const (
	GoesOn Outcome = iota
	Answered
	Dropped
	Failed // so its shape is to be banned
)

// Check settles the errand if it is done or overdue. wanted says that the block still waits for it, and stuck that the read has been queued for too long.
func (e *Errand) Check(at Progress, wanted, stuck bool, now time.Duration) Outcome {
	overdue := now >= e.due
	if at != Done && wanted && !e.failed && !overdue && !stuck {
		return GoesOn
	}
	e.due = 0
	if at == Done && !isWholeResult(e.reply) || at == Running && overdue {
		e.failed = true
		return Failed
	}
	if e.failed = e.failed || at != Done || !wanted; e.failed {
		return Dropped
	}
	return Answered
}

// Take returns the reply without its ReadyForQuery, or nil if the block must run the read.
func (e *Errand) Take(by *Block) []byte {
	if e.asked = false; e.due != 0 { // something else has woken the block, and Check has yet to see that
		by.over = true
		return nil
	}
	if e.failed {
		return nil
	}
	return e.reply[:len(e.reply)-len(readyAndIdle)]
}

// isWholeResult reports whether a reply has a result, and nothing besides.
func isWholeResult(reply []byte) bool {
	for msg := range wire.Messages(reply) {
		switch reply = reply[len(msg):]; msg[0] {
		case wire.ParseComplete, wire.BindComplete, wire.RowDescription, wire.NoData, wire.DataRow:
		case wire.CommandComplete:
			return slices.Equal(reply, readyAndIdle)
		default:
			return false
		}
	}
	return false
}

var readyAndIdle = wire.AppendReady(nil, wire.Idle)

// Write takes a part of the reply. The rest of a Link's methods have nothing more to do.
func (e *Errand) Write(p []byte) { e.reply, e.all.news = append(e.reply, p...), true }
func (e *Errand) Lend(p []byte)  { e.Write(p) }
func (e *Errand) Buffered() int  { return 0 }
func (e *Errand) Pause()         {}
func (e *Errand) Resume()        {}
func (e *Errand) CloseWrite()    {}
func (e *Errand) Close()         {}
func (e *Errand) Abort()         {}
