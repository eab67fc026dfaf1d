package drill

import (
	"fmt"
	"io"
	"time"

	"holdfast/internal/tools/drill/fault"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
)

// Progress is a Watcher that prints a line for each fault.
type Progress struct {
	Out     io.Writer
	clients *traffic.Traffic
}

// Started says what is running.
func (p *Progress) Started(cluster *local.Cluster, clients *traffic.Traffic) {
	p.clients = clients
	info := cluster.Info()
	fmt.Fprintf(p.Out, "Traffic is running through %d proxies to 1+%d nodes (%s).\n", len(info.Proxies), len(info.Nodes)-1, cluster.Engine())
}

// Striking starts the fault's line, with the time by which to find it in the logs.
func (p *Progress) Striking(f fault.Fault) {
	fmt.Fprintf(p.Out, "%s %7.1f s  %-32s", time.Now().UTC().Format("15:04:05.000"), p.clients.Now().Seconds(), f.Name)
}

// Healed ends it.
func (p *Progress) Healed(f history.Fault) {
	pulse := p.clients.TakePulse()
	fmt.Fprintf(p.Out, "whole after %4.1f s, %d failovers, longest wait %4d ms, %d errors, %d dropped (%s)\n",
		(f.End - f.Start).Seconds(), f.Failovers, pulse.Longest.Milliseconds(), pulse.Failed, pulse.Dropped, f.Target)
}

// Finishing says that the audit has begun.
func (p *Progress) Finishing() { fmt.Fprint(p.Out, "\nChecking the record against the database.\n\n") }
