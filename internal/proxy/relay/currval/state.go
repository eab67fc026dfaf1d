package currval

// Attempt is what one has been lent, and has to read back.
type Attempt struct {
	lent           bool // to the transaction
	lentForSession bool // and so must be taken back
	unnamed        bool // it may have drawn on a sequence that has no name in its analysis
}

// Lend follows a loan of the values to the transaction.
func (a *Attempt) Lend() { a.lent = true }

// Lent reports whether there has been one.
func (a *Attempt) Lent() bool { return a.lent }

// LendForSession follows one that outlasts its own transaction, until the epilogue.
func (a *Attempt) LendForSession() { a.lentForSession = true }

// LentForSession reports whether there has been one.
func (a *Attempt) LentForSession() bool { return a.lentForSession }

// ToRead returns those of the advanced sequences that must be read. If only one can have been drawn on, lastval has changed
// only if that has, and they are read together. unusual says that the transaction may have done more than draw.
func (a *Attempt) ToRead(advanced []uint32, unusual bool) (oids []uint32, together bool) {
	if together = len(advanced) == 2 && !a.unnamed && !unusual; together {
		return advanced[1:], true
	}
	return advanced, false
}

// Backend is whose values a backend has. S names a session, and its zero value none.
type Backend[S comparable] struct {
	owner S
	used  bool
}

// Owner returns the session whose values they all are, if there is one.
func (b *Backend[S]) Owner() S { return b.owner }

// Used reports whether it may have any.
func (b *Backend[S]) Used() bool { return b.used }

// Claim gives it to a session, once those that it had are being cleared.
func (b *Backend[S]) Claim(s S) { b.owner, b.used = s, true }

// Clear follows a message that discards them.
func (b *Backend[S]) Clear() { *b = Backend[S]{} }

// NotCleared says that such a message has failed, or been skipped.
func (b *Backend[S]) NotCleared() { b.used = true }

// Disown says that the values are no longer those of one session.
func (b *Backend[S]) Disown() {
	var nobody S
	b.owner = nobody
}

// Discarded follows DISCARD ALL. A session that has claimed it may have drawn again.
func (b *Backend[S]) Discarded() {
	var nobody S
	b.used = b.owner != nobody
}
