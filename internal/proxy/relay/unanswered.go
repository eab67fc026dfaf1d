package relay

import "holdfast/internal/shared/wire"

// What a lost block answers must not depend on whether the loss came before a request or while a backend had it.
// So a request of which the client has had no reply is read again, and is answered like a new one.

// longestReread bounds the input that is kept for that, in a dropped journal and in a checkpoint.
// A longer request gets the block's error at its first message.
const longestReread = 64 << 10

// unanswered is where the input begins of which the client has had no reply.
type unanswered struct {
	pos    int
	status byte // zero if there is no such place, since the client has part of a reply
	block  bool

	savepoint *savepoint // the innermost, by the replies that the client has had
	offered   *savepoint // and by those that are set aside for it
}

// noteIfOwedNothing comes between two steps.
func (w *work) noteIfOwedNothing() {
	if u := &w.awaited; w.asked == 0 && w.out.Len() == 0 && !w.script.active && !w.skip && !w.commit.Ending() && !w.journal.Verifying() {
		u.pos, u.status, u.block, u.savepoint = w.pos, w.status, w.block, w.savepoint
	}
}

// replied follows output that has gone to the client.
func (u *unanswered) replied() { u.status, u.savepoint = 0, u.offered }

// forget is for input that is not kept.
func (u *unanswered) forget() { u.status = 0 }

// reaches reports whether the input up to a place can be read again.
func (u *unanswered) reaches(pos int) bool {
	return u.status != 0 && 0 <= u.pos && u.pos <= pos && pos-u.pos <= longestReread
}

// placeAfterLoss takes the results of clientsPlace, and returns them for a transaction that will not go on.
// Outside a block it goes back only to a Close behind reads, which may succeed (raisesLoss).
func (w *work) placeAfterLoss(live cursor, owed bool) (cursor, bool) {
	u := &w.awaited
	if first := &w.checkpoint; owed && live.block && u.block && u.status != 0 && first.script.active && u.pos+len(first.script.msg) == first.pos {
		// The Query with which an attempt begins has left the input by then.
		live.pos, live.status, live.script, live.skip = first.pos, u.status, first.script, false
		return live, false
	}
	if !owed || !u.reaches(live.pos) || u.block != live.block {
		return live, owed
	}
	if !live.block && (w.acted || w.closedBy != nil || w.commit.Token != 0 || u.pos == live.pos || w.journal.In[u.pos] != wire.Close) {
		return live, owed
	}
	live.pos, live.status, live.script, live.skip = u.pos, u.status, script{}, false
	return live, false
}
