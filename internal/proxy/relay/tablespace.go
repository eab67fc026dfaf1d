package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
)

var errSharedDirectory = failure.Explained(failure.New(failure.CodeUnsupported, "a tablespace cannot be created while several nodes run on one host"),
	"They would all keep it in the same directory, and overwrite each other's files.", "Give each node a host or a container of its own.")

func (r *Relay) nodesShareFiles() bool {
	return slices.ContainsFunc(r.view.Nodes, func(n control.Node) bool { return n.SharesFiles })
}
