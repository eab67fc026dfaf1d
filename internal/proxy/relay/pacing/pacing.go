// Package pacing says how much of a reply is held back before its client gets any. A reply
// that the client has not seen can be replaced; one that it has seen must be matched.
package pacing

import "holdfast/internal/shared/effects"

const (
	// HoldBack is the least that is held.
	HoldBack = 64 << 10
	// HoldBackUnproven is that for the primary's output, when each piece costs a wait for the quorum. It is also the most that a replica answers.
	HoldBackUnproven = 1 << 20
)

// Reply is one of which HoldBack bytes or more are held.
type Reply struct {
	Held    int
	Replica bool
	Seen    bool // the client has had some of the transaction's output, or the transaction cannot run again
	Limited bool // its statement has a time limit, after which it runs again
	Costly  bool // to pass any of it on would take a wait
}

// Action is what becomes of it.
type Action uint8

const (
	Hold Action = iota
	PassOn
	RunOnPrimary // once the client had part of it, a vacuum, a switchover or the replica's death would fail it
)

// Decide returns that.
func (r Reply) Decide() Action {
	switch unseen := r.Replica && !r.Seen; {
	case unseen && r.Held >= HoldBackUnproven:
		return RunOnPrimary
	case !unseen && !r.Limited && (r.Replica || !r.Costly || r.Held >= HoldBackUnproven):
		return PassOn
	}
	return Hold
}

// LargeRead is a session's last read that was too large for a replica. A session that repeats it then spares the replica.
type LargeRead struct{ shape uint64 }

// Note follows a request that is over. first is its first statement, if any, and passed counts the bytes of its replies.
func (l *LargeRead) Note(first *effects.Query, read bool, passed int) {
	if read && first != nil && passed >= HoldBackUnproven {
		l.shape = first.ShapeID
	} else if l.Is(first) {
		l.shape = 0
	}
}

// Is reports whether a request that begins with first repeats it.
func (l *LargeRead) Is(first *effects.Query) bool {
	return l.shape != 0 && first != nil && first.ShapeID == l.shape
}
