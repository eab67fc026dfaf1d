package replay

import "holdfast/internal/shared/effects"

// LockState is how the locks stand that a client believes it holds.
type LockState uint8

// The states, in the order of a failover.
const (
	Unlocked  LockState = iota // it has been told of none
	Locked                     // its backend has them
	Doubted                    // that is gone, and the agent has been asked
	Regaining                  // it had them to the end, and its replay is yet to be proven in time
	Forfeit
)

// Awaited reports whether the locks are gone with a backend, and may yet be got back.
func (s LockState) Awaited() bool { return s == Doubted || s == Regaining }

// Locks returns that state.
func (b *Basis) Locks() LockState { return b.locks }

// LockEpoch returns the epoch in which the transaction last had its locks.
func (b *Basis) LockEpoch() uint64 { return b.lockEpoch }

// Dependency returns the weakest of the writes that the client has been answered for.
func (b *Basis) Dependency() effects.Dependency { return b.dependency }

// Answered notes a reply that tells of a write or a lock.
func (b *Basis) Answered(epoch uint64, on effects.Dependency) {
	if b.dependency = max(b.dependency, on); b.locks == Unlocked {
		b.locks, b.lockEpoch = Locked, epoch
	}
}

// Freed notes that the client knows of an error that has freed them all.
func (b *Basis) Freed() { b.locks = Unlocked }

// Doubt follows the loss of the backend, and reports whether there are locks that the agent must be asked about.
func (b *Basis) Doubt(r Run) bool {
	switch {
	case b.locks != Locked:
		return false
	case b.dependency == effects.OnChance || r.Verifying || b.Bar(r) != "":
		b.locks = Forfeit
		return false
	}
	b.locks = Doubted
	return true
}

// Judge takes the agent's answer.
func (b *Basis) Judge(kept bool) {
	if b.locks == Doubted && kept {
		b.locks = Regaining
	} else if b.locks == Doubted {
		b.locks = Forfeit
	}
}

// Regained notes that the replay has caught up before any other work ran in that epoch.
func (b *Basis) Regained(epoch uint64) { b.locks, b.lockEpoch = Locked, epoch }

// TooLate notes that other work has run first.
func (b *Basis) TooLate() { b.locks = Forfeit }

// LockRefusal says why the transaction may not be run again now, as far as its locks go.
func (b *Basis) LockRefusal() Cause {
	if b.locks == Unlocked || b.locks == Regaining {
		return ""
	}
	return RiskOf(b.dependency)
}

// RiskOf returns the cause with which a write of that dependency is refused.
func RiskOf(d effects.Dependency) Cause {
	return [...]Cause{effects.OnOwnRows: LocksLost, effects.OnOtherRows: RowsChanged, effects.OnChance: RowsByChance}[d]
}
