package replay

import (
	"cmp"
	"time"
)

// oneFault is how far apart a proxy may hear of the deaths that a single fault has caused.
const oneFault = 500 * time.Millisecond

// Break is the end of a server, without a word, while a client waited for a request.
type Break struct {
	Request time.Duration // when that began
	Node    string
	At      time.Duration
}

// Broke notes one. Blame must follow before the request runs again.
func (b *Basis) Broke(last Break) { b.breaks = [2]Break{b.breaks[1], last} }

// Blame bars a request under which two nodes have broken, unless they were lost together, as a rack or a zone is.
// A statement can crash two servers within a moment. To take an agent along it must fill the host's memory, which takes longer.
func (b *Basis) Blame(agentLostAt func(node string) time.Duration) {
	first, second := b.breaks[0], b.breaks[1]
	if first.Request != second.Request || first.Node == second.Node {
		return
	}
	hostLost := func(of Break) bool {
		at := agentLostAt(of.Node)
		return at != 0 && (at-of.At).Abs() < oneFault
	}
	together := second.At-first.At < oneFault && (hostLost(first) || hostLost(second))
	if b.breaks[0] = (Break{}); !together {
		b.barred = cmp.Or(b.barred, CrashesServers)
	}
}
