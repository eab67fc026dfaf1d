package control

// LockWait is a backend that waits for a lock.
type LockWait struct {
	PID uint32
	// MostlyWaited says that little would be lost with its statement: that had run for at most a second, or for less than it has waited since.
	MostlyWaited bool
}

// PathLockWaits gives those of all the node's clients.
const PathLockWaits = "lock-waits"
