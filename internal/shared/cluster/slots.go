package cluster

import (
	"slices"
	"strings"
)

// Slots is how a standby's copies of the logical slots stand, of those that follow the primary.
type Slots struct {
	Has   string `json:",omitempty"` // their names, in order and with spaces
	Lacks bool   `json:",omitempty"` // it has been without one for a while
	// Newest is where the youngest of them began. It tells a slot from an earlier one of the same name.
	Newest LSN `json:",omitempty"`
}

// Cover reports whether these are copies of all of the primary's.
func (s Slots) Cover(primary Slots) bool {
	return s.Has == primary.Has && s.Newest == primary.Newest
}

// Include reports whether there is a copy of that slot, which the primary had when its Newest was as given.
func (s Slots) Include(name string, newest LSN) bool {
	return slices.Contains(strings.Fields(s.Has), name) && s.Newest >= newest
}
