package keeper

import (
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// SignalStandIn is for a container, which has one proxy. It reports whether a keeper stands in, and was ready for the signal.
func SignalStandIn(s syscall.Signal) bool {
	all, _ := procfs.AllProcs() // a container has /proc
	return slices.ContainsFunc(all, func(p procfs.Proc) bool {
		variables, _ := p.Environ() // it may have ended
		if !slices.ContainsFunc(variables, func(pair string) bool { return strings.HasPrefix(pair, standInVariable+"=") }) {
			return false
		}
		name, _ := p.Comm() // it takes its own once it catches signals
		return name != "exe" && syscall.Kill(p.PID, s) == nil
	})
}
