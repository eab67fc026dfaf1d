package session

import "strings"

// Holdings is the kinds of state that a session has on a backend, and that tie it there between transactions.
type Holdings uint8

// The kinds. The first three are in the order of the columns of probe.Holdings.
const (
	TemporaryObjects Holdings = 1 << iota
	AdvisoryLocks
	HeldCursors
	Channels // of the proxy's own session that listens for others
	Unnamed  // whatever code that is not understood has left; it stands for all the others, and never ends
)

// String names them for a client or an operator. It is empty if there are none.
func (h Holdings) String() string {
	switch {
	case h == 0:
		return ""
	case h&Unnamed != 0:
		return "whatever a statement that is not understood, or a login trigger, left behind"
	case h&Channels != 0:
		return "the channels that it listens on"
	}
	var names []string
	for i, name := range [...]string{"temporary tables", "advisory locks", "held cursors"} {
		if h&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return "its " + strings.Join(names, ", ")
}
