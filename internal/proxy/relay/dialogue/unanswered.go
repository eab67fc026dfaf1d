package dialogue

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/shared/wire"
)

// What a lost block answers must not depend on whether the loss came before a request or while a backend had it.
// So a request of which the client has had no reply is read again, and is answered like a new one.

// LongestReread bounds the input that is kept for that, in a dropped journal and in a checkpoint.
// A longer request gets the block's error at its first message.
const LongestReread = 64 << 10

// Unanswered is where the input begins of which the client has had no reply.
type Unanswered struct {
	pos    int
	status byte // zero if there is no such place, since the client has part of a reply
	block  bool

	savepoint *block.Savepoint // the innermost, by the replies that the client has had
	offered   *block.Savepoint // and by those that are set aside for it
}

// OwedNothing comes between two steps, if no reply is awaited or held.
func (u *Unanswered) OwedNothing(at *Place) {
	if !at.Script.Active() && !at.skip {
		u.pos, u.status, u.block, u.savepoint = at.pos, at.Status(), at.HasBlock(), at.Savepoint()
	}
}

// Offer follows output that has been set aside for the client.
func (u *Unanswered) Offer(at *Place) { u.offered = at.Savepoint() }

// Replied follows output that has gone to the client.
func (u *Unanswered) Replied() { u.status, u.savepoint = 0, u.offered }

// Forget is for input that is not kept.
func (u *Unanswered) Forget() { u.status = 0 }

// Savepoint returns the innermost that the client knows of.
func (u *Unanswered) Savepoint() *block.Savepoint { return u.savepoint }

// reaches reports whether the input up to a place can be read again.
func (u *Unanswered) reaches(pos int) bool {
	return u.status != 0 && 0 <= u.pos && u.pos <= pos && pos-u.pos <= LongestReread
}

// Trim returns how much of the input can go, and moves the places accordingly. Within a transaction, what may be read again stays.
func (u *Unanswered) Trim(at *Place, between bool) (read int) {
	if read = at.pos; !between && u.reaches(read) {
		read = u.pos
	}
	at.pos, u.pos = at.pos-read, u.pos-read
	return read
}

// AfterLoss takes where the client stands and whether it is owed a reply, and returns them for a transaction that will not go on.
// first is where that began. Outside a block it goes back only to a Close behind reads, which may succeed (block.Loss.TakeImplicit).
func (u *Unanswered) AfterLoss(live Place, owed bool, first *Place, input []byte, onlyRead bool) (Place, bool) {
	if owed && live.HasBlock() && u.block && u.status != 0 && first.Script.Active() && u.pos+len(first.Script.Message()) == first.pos {
		// The Query with which an attempt begins has left the input by then.
		live.pos, live.Script, live.skip = first.pos, first.Script, false
		live.StandAt(u.status)
		return live, false
	}
	if !owed || !u.reaches(live.pos) || u.block != live.HasBlock() {
		return live, owed
	}
	if !live.HasBlock() && (!onlyRead || u.pos == live.pos || input[u.pos] != wire.Close) {
		return live, owed
	}
	live.pos, live.Script, live.skip = u.pos, script.Script{}, false
	live.StandAt(u.status)
	return live, false
}
