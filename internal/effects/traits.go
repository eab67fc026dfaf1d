package effects

// Traits is a set of things that a statement's code may leave on its backend, beyond what Flags and Sets say.
type Traits uint16

const (
	// SetsUnnamed means that it may fire a C trigger of an unknown library, which can change any setting for the session.
	SetsUnnamed Traits = 1 << iota
)
