package control

// LoadRequest lists the PIDs of a proxy's backends on a node, by their latest work.
type LoadRequest struct{ Quick, Slow []uint32 }

// Load is an agent's answer to that.
type Load struct {
	// Runnable is how many of the quick ones that any proxy has lately listed were running or waiting for a core, since they were last listed.
	Runnable float64
	Running  float64 // of those
	Slow     float64 // the same as Runnable, of the others
	Cores    int     // that the server may use
	// Idle is the part of the server's cores that nothing at all has used, in the last fifth of a second or more.
	Idle float64
}
