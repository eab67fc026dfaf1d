package cluster

// Slots is how a standby's copies of the logical slots stand, of those that follow the primary.
type Slots struct {
	Has   string `json:",omitempty"` // their names, in order and with spaces
	Lacks bool   `json:",omitempty"` // it has been without one for a while
}
