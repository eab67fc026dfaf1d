package exchange

// Errands is a set of the proxy's own statements that an attempt has sent or owes, where that bears on what it sends later.
type Errands uint16

const (
	OwesIsolation Errands = 1 << iota
	HeardSettings         // their hash, of its first write
)

// Has reports whether it has any of some.
func (e *Errands) Has(some Errands) bool { return *e&some != 0 }

// Note follows one that has been sent, or has come to be owed.
func (e *Errands) Note(one Errands) { *e |= one }

// Settle follows the sending of one that may have been owed, and reports whether it was.
func (e *Errands) Settle(one Errands) (owed bool) {
	owed, *e = e.Has(one), *e&^one
	return owed
}
