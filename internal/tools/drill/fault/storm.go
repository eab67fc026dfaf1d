package fault

import (
	"slices"
	"syscall"
)

// storm deals several blows in quick succession, each to a random node, and
// mends some while others are still in force. It reaches the combinations that
// nobody thought to name. It loses no disk, so no number of them may lose a commit.
func (s *Stage) storm() {
	blows := []func(node string){
		func(node string) { s.signal(syscall.SIGKILL, s.server(node)) },
		func(node string) { s.signal(syscall.SIGKILL, s.process(node)) },
		func(node string) { s.signal(syscall.SIGTERM, s.process(node)) },
		func(node string) { s.kill(node) },
		func(node string) { s.freeze(s.host(node)) },
		func(node string) { s.freeze(s.server(node)) },
		func(node string) { s.freeze(s.process(node)) },
		func(node string) { s.partition(node) },
		func(node string) { s.partition(node, s.proxy()) },
		func(node string) { s.drop([]string{node}, s.others([]string{node})) },
		func(node string) { s.drop(s.others([]string{node}), []string{node}) },
		func(node string) { s.cutReplication([]string{node}) },
		func(node string) { s.resetConnections(node) },
	}
	for blow := range 3 + s.random.IntN(4) {
		node := s.nodes[s.random.IntN(len(s.nodes))]
		if blow == 0 || s.random.IntN(3) == 0 {
			node = s.currentPrimary()
		}
		blows[s.random.IntN(len(blows))](s.aim(node))
		s.pause(0, 1200*ms)
		if mend := s.random.IntN(2*len(s.undo) + 1); mend < len(s.undo) {
			s.undo[mend]()
			s.undo = slices.Delete(s.undo, mend, mend+1)
		}
	}
}
