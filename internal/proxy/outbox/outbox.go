// Package outbox is the one way by which anything reaches the client of a session. Its login comes before that.
//
// A reply waits in an Outbox. One that a failover could take back rests on a
// route.Claim, and leaves only once the frontier proves that. Whatever leaves is
// recorded in the journal, or in a replay is compared with it instead.
package outbox

import (
	"slices"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// Outbox is the output that a client has not been given. The zero value is empty.
type Outbox struct {
	// Claim is the one that is being waited for. Its Ticket is zero if none is.
	Claim route.Claim
	// Told is the mark in the session's statements that the client knows of.
	Told int

	held     []byte
	tagAt    int          // where that has a CommandComplete that may yet be withdrawn, plus one
	unproven route.Ticket // taken when the latest doubtful output came; zero if there is none
	offered  portion
}

// portion is the front of what is held.
type portion struct {
	size, told int
	torn       bool         // it ends inside a message
	unproven   route.Ticket // the outbox's, when it was set aside
}

// Len returns the number of bytes that are held.
func (o *Outbox) Len() int { return len(o.held) }

// Size returns the memory that they take.
func (o *Outbox) Size() int { return cap(o.held) }

// Bytes lends them until the next change.
func (o *Outbox) Bytes() []byte { return o.held }

// Add holds a message, or part of one.
func (o *Outbox) Add(p []byte) { o.held = append(o.held, p...) }

// Reply adds a message that has no body.
func (o *Outbox) Reply(kind byte) { o.held = wire.Begin(o.held, kind) }

// Complete adds a CommandComplete, and marks it as MarkTag does.
func (o *Outbox) Complete(tag string) {
	o.held, o.tagAt = wire.AppendText(o.held, wire.CommandComplete, tag), len(o.held)+1
}

// Ready adds a ReadyForQuery.
func (o *Outbox) Ready(status byte) { o.held, o.tagAt = wire.AppendReady(o.held, status), 0 }

// MarkTag says that the last n bytes are the tag of a statement whose commit is still to come.
func (o *Outbox) MarkTag(n int) { o.tagAt = len(o.held) - n + 1 }

// KeepTag says that what has followed that tag must not go with it.
func (o *Outbox) KeepTag() { o.tagAt = 0 }

// AddBeforeTag is Add for what the server would have sent ahead of it.
func (o *Outbox) AddBeforeTag(p []byte) {
	if o.tagAt == 0 {
		o.Add(p)
		return
	}
	o.held = slices.Insert(o.held, o.tagAt-1, p...)
	o.tagAt += len(p)
}

// DropTag withdraws it.
func (o *Outbox) DropTag() {
	if o.tagAt > 0 {
		o.held, o.tagAt = o.held[:o.tagAt-1], 0
	}
}

// Doubt keeps everything back until a claim is proven whose ticket is no older than this one.
func (o *Outbox) Doubt(t route.Ticket) { o.unproven = t }

// Unproven reports whether it does.
func (o *Outbox) Unproven() bool { return o.unproven != 0 }

// Prove reports whether the frontier proves the Claim, and gives the most that its server can have shown.
func (o *Outbox) Prove(f *route.Frontier) (shown control.LSN, proven bool) {
	if shown, proven = f.Proves(o.Claim); proven {
		if o.unproven <= o.Claim.Ticket {
			o.unproven = 0
		}
		if o.offered.unproven <= o.Claim.Ticket {
			o.offered.unproven = 0
		}
		o.Withdraw()
	}
	return shown, proven
}

// Withdraw stops waiting for the Claim. What rests on it stays unproven.
func (o *Outbox) Withdraw() { o.Claim.Ticket = 0 }

// Outlived says that the quorum has a commit of the session's that is later in the log
// than all that the session was shown. That proves every claim so far.
func (o *Outbox) Outlived() { o.unproven, o.offered.unproven = 0, 0 }

// Offer sets aside all that is held for Release, and reports whether that may come at once.
// If not, it must wait for Prove. told is the mark in the session's statements that it lets the client know of.
// With keepTag it stops short of a marked tag, which can then still be withdrawn.
func (o *Outbox) Offer(told int, midMessage, keepTag bool) bool {
	size := len(o.held)
	if keepTag && o.tagAt > 0 {
		size = o.tagAt - 1
	} else {
		o.tagAt = 0
	}
	o.offered = portion{size, told, midMessage, o.unproven}
	return o.unproven == 0
}

// Offered reports whether any output has been set aside.
func (o *Outbox) Offered() bool { return o.offered.size > 0 }

// Release gives the client what was offered, if that is proven and as far as it has not had it in an earlier
// run, and returns how much that was. It returns false if what it has had was different.
func (o *Outbox) Release(to *Client, j *replay.Journal, record bool) (sent int, same bool) {
	p := o.offered
	if p.unproven != 0 {
		return 0, true
	}
	o.offered = portion{}
	matched, same := j.Verify(o.held[:p.size])
	if !same {
		return 0, false
	}
	if j.Verifying() {
		o.drop(matched)
		return 0, true
	}
	out := o.held[matched:p.size]
	if to.torn = p.torn || to.torn && len(out) == 0; len(out) > 0 {
		if record && !j.Dropped() {
			j.Record(out)
		}
		to.write(out)
	}
	o.drop(p.size)
	o.Told = p.told
	return len(out), true
}

func (o *Outbox) drop(n int) {
	o.held, o.tagAt = o.held[:copy(o.held, o.held[n:])], max(0, o.tagAt-n)
}

// Discard throws away an attempt's output.
func (o *Outbox) Discard() { *o = Outbox{held: o.held[:0], Told: o.Told} }

// End follows a transaction. The proxy's own replies stay, and nothing that is unproven does.
func (o *Outbox) End() {
	if o.unproven != 0 {
		o.Discard()
	}
	*o = Outbox{held: o.held}
}

// Recycle returns an empty outbox with this one's buffer, if that is small.
func (o *Outbox) Recycle() Outbox {
	if cap(o.held) > replay.KeptBuffer {
		return Outbox{}
	}
	return Outbox{held: o.held[:0]}
}

// TellAllStatements is for a session whose client knows of every change to its statements, so that their marks begin again.
func (o *Outbox) TellAllStatements() { o.Told = 0 }
