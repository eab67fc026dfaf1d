// Package demo tells the story of one failover as it happens. It is the drill
// with a single fault and a running commentary.
package demo

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"time"

	"holdfast/internal/tools/drill"
	"holdfast/internal/tools/drill/fault"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
)

const (
	beat      = 500 * time.Millisecond
	barUnit   = 10 * time.Millisecond
	barLength = 30
)

// Plan returns the demo's drill, narrated to out. The caller chooses the folder and the engine.
func Plan(out io.Writer) (*drill.Local, error) {
	crash, err := fault.Select("crash-primary")
	load := traffic.Defaults()
	load.Sessions, load.Rate = 300, float64(min(1500, 200*runtime.NumCPU())) // nine processes share the machine
	// Enough slow transactions that the crash is sure to catch some open.
	load.Writes, load.Think, load.Plateau = 0.6, 4*time.Millisecond, 500
	return &drill.Local{
		Cluster: local.Options{Proxies: 2, Replicas: 2, Backends: 100},
		Traffic: load, Trucks: 20_000, Faults: crash, Rounds: 1, Calm: 3 * time.Second,
		Watcher: &narrator{out: out, load: load, stop: make(chan struct{})},
	}, err
}

type narrator struct {
	out     io.Writer
	load    traffic.Config
	cluster *local.Cluster
	stop    chan struct{}
	ticking sync.WaitGroup
}

func (n *narrator) primary() string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	name, _, err := n.cluster.Primary(ctx)
	if err != nil {
		return "unknown"
	}
	return name
}

func (n *narrator) Started(cluster *local.Cluster, clients *traffic.Traffic) {
	n.cluster = cluster
	info := cluster.Info()
	fmt.Fprintf(n.out, `%d proxies and %d database nodes are up, each a process of its own; %s is the primary.
%d dispatchers are booking freight through pgx and lib/pq, each with its own settings
and prepared statements. None of them ever retries.

   time   reads  writes  errors  dropped  longest wait
`, len(info.Proxies), len(info.Nodes), n.primary(), n.load.Sessions)
	n.ticking.Go(func() {
		for ticks := time.Tick(beat); ; {
			select {
			case <-n.stop:
				return
			case <-ticks:
				n.show(clients.Now(), clients.TakePulse())
			}
		}
	})
}

func (n *narrator) show(now time.Duration, p traffic.Pulse) {
	fmt.Fprintf(n.out, "%5.1f s %7d %7d %7d %8d %6d ms %s\n", now.Seconds(), p.Reads, p.Writes, p.Failed, p.Dropped,
		p.Longest.Milliseconds(), strings.Repeat("#", min(barLength, int(p.Longest/barUnit))))
}

func (n *narrator) Striking(fault.Fault) {
	fmt.Fprintf(n.out, "  >>> kill -9 of the primary, %s\n", n.primary())
}

func (n *narrator) Healed(f history.Fault) {
	fmt.Fprintf(n.out, "  >>> %s is the primary now, and %s has rejoined as a standby\n", n.primary(), f.Target)
}

func (n *narrator) Finishing() {
	close(n.stop)
	n.ticking.Wait()
	fmt.Fprint(n.out, `
Auditing the database against what each client was told. An error 40001 means "this
did not commit; try again": it is given when a transaction cannot be replayed exactly.

`)
}
