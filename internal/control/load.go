package control

// Load is an agent's answer to PathLoad, whose request lists the PIDs of some backends.
type Load struct {
	// Runnable is how many of those that any proxy has lately listed were running or waiting for a core, since they were last listed.
	Runnable float64
	Running  float64 // of those
	Cores    int     // that the server may use
	// Idle is the part of the server's cores that nothing at all has used, in the last fifth of a second or more.
	Idle float64
}
