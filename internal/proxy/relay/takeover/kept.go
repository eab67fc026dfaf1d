// Package takeover is what a session's checkpoint holds, how it is encoded, and what the next worker makes of it.
//
// A session outlives its process by a checkpoint, which is written at the end of each turn in which it has
// done something that others can see, and before anything of that turn is sent. So a successor knows of every reply that the client
// can have had, and of every commit that a server can have had.
//
// The session's values are logged between transactions. Within one, only what its client has been told is.
//
// Kept writes a checkpoint, Read reads it, and an Heir follows the request that was under way. Other releases read the same bytes.
package takeover

import (
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

// Limits on what a checkpoint holds. Past them a request fails where it could have been carried on.
const (
	maxKeptInput  = 4 << 20   // past this the session ends
	MaxQuery      = 256 << 10 // it is copied into each checkpoint
	maxKeptScript = 16 << 10  // the same once some of its statements have run, since each of them means one
	MaxReply      = 64 << 10
	MaxSavepoints = 16
	// keptStatementsPart of the proxy's memory is the most for one session's statements. Past this it ends.
	keptStatementsPart = 256
)

// Keepable is a link that can outlive the process.
type Keepable interface {
	// Keep returns a new slot, or nil. A checkpoint is then taken after input, output or Touch.
	Keep() *checkpoint.Slot
	Touch()
}

// Kept is a session's place in the memory that outlives its process. A nil one does nothing.
// C and B are handles on the session's class and on a backend.
type Kept[C, B comparable] struct {
	link   Keepable
	slot   *checkpoint.Slot
	values session.Saver

	class    C      // whose note is at login
	backend  B      // to which its transaction was last sent
	identity string // the part of its records that never changes
	fresh    int32  // bytes of input since the last checkpoint
	logged   int32  // the mark in its statements up to which they are saved
	login    uint32
	// idleSince is when an earlier worker last answered it. It is zero once the client has sent more.
	idleSince time.Duration
	// queuedSince names the wait that the last checkpoint has the times of: see onlyQueuedSince.
	queuedSince time.Duration
	// tooLarge says that its statements are, so that its values are not saved.
	tooLarge bool

	heir *Heir // if it has come from a process that died, until a request of its has been answered
}

// addressEnd parts a client's address from its encryption, which the oldest checkpoints lack.
const addressEnd = "\x00"

// Keep takes the slot that a link has given.
func Keep[C, B comparable](link Keepable, slot *checkpoint.Slot, key control.CancelKey, address string, encryption standin.Encryption, born time.Time) *Kept[C, B] {
	identity := checkpoint.AppendBytes(checkpoint.AppendUint(checkpoint.AppendUint(slot.Scratch(), key.PID), key.Secret), address+addressEnd+string(encryption))
	return &Kept[C, B]{link: link, slot: slot, identity: string(checkpoint.AppendUint(identity, born.UnixMicro()))}
}

// Holds reports whether there has been room for all that the session has done.
func (k *Kept[C, B]) Holds() bool { return k != nil && k.slot.Holds() }

// HasValues reports whether the session's statements are few enough for its values to be saved.
func (k *Kept[C, B]) HasValues() bool { return k != nil && !k.tooLarge }

// Touch asks for a checkpoint at the end of this turn.
func (k *Kept[C, B]) Touch() {
	if k != nil {
		k.link.Touch()
	}
}

// Received counts input.
func (k *Kept[C, B]) Received(n int) {
	if k != nil {
		k.fresh, k.idleSince = k.fresh+int32(n), 0
	}
}

// SentTo follows a message to a backend. unseen is as for Moved.
func (k *Kept[C, B]) SentTo(b B, unseen bool) {
	if k != nil {
		k.backend = b
		k.Moved(unseen)
	}
}

// Moved follows any progress. unseen says that it leaves no trace on a server, so that the last checkpoint
// stays true until the client is sent something: a successor would only do that work again.
func (k *Kept[C, B]) Moved(unseen bool) {
	if k != nil && (!unseen || k.slot.Changed()) {
		k.link.Touch()
	}
}

// SetRunning says whether a crash from now on may be the fault of the session's request.
func (k *Kept[C, B]) SetRunning(running bool) {
	if k != nil {
		k.slot.SetRunning(running)
	}
}

// Backend returns the last to which the transaction was sent, if there is one.
func (k *Kept[C, B]) Backend() B { return k.backend }

// Revised follows a change to one of the session's statements itself.
func (k *Kept[C, B]) Revised(st *session.Statement, all *session.Statements) {
	if k != nil {
		k.values.Revised(st, all)
	}
}

// fit keeps one session from taking the shared memory of all, or the time that it takes to fill it.
func (k *Kept[C, B]) fit(statements *session.Statements, memory int) bool {
	if !k.tooLarge && statements.Size() > memory/keptStatementsPart {
		k.tooLarge = true
		k.values.Drop(k.slot)
	}
	return !k.tooLarge
}

// SaveValues is for a session that is between transactions. memory is the proxy's limit.
func (k *Kept[C, B]) SaveValues(v *session.Values, memory int) {
	var none B
	if k.backend = none; v.Standing == v.Told && len(v.Unknown) == 0 && k.values.Has(v.Startup, v.Settings, v.Told, v.Statements, v.Sequences) {
		return
	}
	if k.tooLarge = false; k.fit(v.Statements, memory) {
		k.values.Save(k.slot, v)
	}
}

// SaveTold is for one within a transaction, whose client knows of the changes to its statements up to a mark.
func (k *Kept[C, B]) SaveTold(told *session.Parameters, statements *session.Statements, mark, memory int) {
	if !k.fit(statements, memory) || mark == 0 && told == k.values.Told() {
		return
	}
	mark = min(mark, statements.Mark()) // a replay has taken them back for now
	k.values.SaveTold(k.slot, told, statements, int(k.logged), mark)
	k.logged = max(k.logged, int32(mark))
}

// ChangesForgotten notes that the marks in the statements begin again.
func (k *Kept[C, B]) ChangesForgotten() { k.logged = 0 }

// AppendUntold appends the changes to the statements from a mark on.
func (k *Kept[C, B]) AppendUntold(dst []byte, statements *session.Statements, mark int) []byte {
	return k.values.AppendUntold(dst, k.slot, statements, mark)
}

// SaveInput has the tape hold the end of the input, of which it may have the beginning already.
func (k *Kept[C, B]) SaveInput(p *Progress, in []byte) {
	needed := p.InputNeeded()
	if p.Cut = p.Cut || k.tooLarge || needed > maxKeptInput; p.Cut {
		needed = 0
	}
	had := needed - int(k.fresh)
	if k.fresh = 0; had < 0 || had > k.slot.Len(checkpoint.Input) {
		had = 0
	}
	if k.slot.Trim(checkpoint.Input, had); needed > had {
		k.slot.Append(checkpoint.Input, in[len(in)-(needed-had):])
	}
}

// BelongsTo notes the session's class.
func (k *Kept[C, B]) BelongsTo(class C, logins *Logins[C]) {
	if k.class != class {
		k.class, k.login = class, logins.cell(class)
	}
}

// Append appends a record, which is what a successor needs besides the slot's tapes.
func (k *Kept[C, B]) Append(record []byte, h *Head, p *Progress) []byte {
	record = append(append(checkpoint.AppendUint(record, k.login), k.identity...), h.Inherited)
	if h.Seen != 0 {
		record = checkpoint.AppendBytes(checkpoint.AppendUint(record, uint64(h.Seen)), h.Primary)
	} else {
		record = append(record, 0)
	}
	return p.append(appendUnheard(record, h.Unheard))
}

// Inherit gives the session what an earlier worker has left of its request.
func (k *Kept[C, B]) Inherit(h *Heir, clocks deadline.Clocks) {
	if k != nil {
		k.heir, k.idleSince = h, deadline.OnOwnClock(clocks, h.IdleSince)
	}
}

// Heir returns that, or nil.
func (k *Kept[C, B]) Heir() *Heir {
	if k == nil {
		return nil
	}
	return k.heir
}

// Idle notes that the session has no work, and so none of an earlier worker's.
func (k *Kept[C, B]) Idle() { k.heir = nil }

// PassOn fills in the progress of a session that waits for the verdict on what its earlier process had sent. input is the length of its own.
func (k *Kept[C, B]) PassOn(p *Progress, w *Wait, input int, cancelled bool, statements *session.Statements) {
	*p = k.heir.Progress
	k.noteWaits(&p.Times, w)
	more := input - p.InputNeeded()
	p.Start.Unread, p.Live.Unread, p.Cancelled = p.Start.Unread+more, p.Live.Unread+more, p.Cancelled || cancelled
	if p.Replied {
		p.Statements = k.AppendUntold(nil, statements, 0)
	}
}
