package keeper

import (
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// StandIn is for a container, which has one proxy. It returns the PID of a keeper that stands in and is ready for signals, or zero.
func StandIn() int {
	all, _ := procfs.AllProcs() // a container has /proc
	for _, p := range all {
		variables, _ := p.Environ() // it may have ended
		if !slices.ContainsFunc(variables, func(pair string) bool { return strings.HasPrefix(pair, standInVariable+"=") }) {
			continue
		}
		if name, _ := p.Comm(); name != "exe" { // it takes its own once it catches signals
			return p.PID
		}
	}
	return 0
}
