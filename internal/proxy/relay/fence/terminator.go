package fence

import (
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/shared/control"
)

// Terminator is what can reach a server whose agent is away.
type Terminator interface {
	// Terminate ends some of a role's backends on one node, and tells which still live a moment later.
	Terminate(who login.Identity, backends []control.Backend, done func(alive []uint32, err error))
}
