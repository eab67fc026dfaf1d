package proxy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"holdfast/internal/proxy/handover"
	"holdfast/internal/proxy/netloop"
)

const (
	// successorPatience is how long a new process may take to be ready.
	successorPatience = hold + 5*time.Second
	leavePoll         = 50 * time.Millisecond
)

var errStopping = errors.New("the proxy is stopping")

func listenerName(address string, reusePort bool) string { return fmt.Sprint(address, " ", reusePort) }

// lastingFiles are those that go from each worker to the next.
func (p *Proxy) lastingFiles() map[string]syscall.Conn {
	files := maps.Clone(p.listeners)
	maps.Copy(files, p.process.Ties)
	return files
}

// listenOn takes the predecessor's socket if it was made from the same settings.
func (p *Proxy) listenOn(address string, reusePort bool) (l net.Listener, err error) {
	name := listenerName(address, reusePort)
	switch inherited := p.process.Listener(name); {
	case inherited != nil:
		l, err = netloop.FileListener(inherited)
	case reusePort:
		l, err = netloop.Listen(address, netloop.ReusePort)
	default:
		l, err = netloop.Listen(address)
	}
	if err == nil {
		p.listeners[name] = l.(syscall.Conn)
	}
	return l, err
}

// takeOver makes a successor the process that serves, once it has reached the primary. It also does
// if an upgrade of the agents has yet to reach the primary's, whose protocol is another: the old
// process then finishes its transactions while it still can, and the sessions wait here.
func (p *Proxy) takeOver() error {
	ctx, cancel := context.WithCancel(p.open)
	defer cancel()
	var awaited atomic.Bool
	go func() {
		for ; ctx.Err() == nil && !awaited.Load(); time.Sleep(leavePoll) {
			awaited.Store(p.agents.AwaitsUpgrade(ctx))
		}
	}()
	for start := time.Now(); !onLoop(p, p.relay.Serving); time.Sleep(time.Millisecond) {
		if awaited.Load() {
			p.log.Warn("taking over, but clients will wait until the primary's agent has been upgraded too")
			break
		}
		if p.open.Err() != nil || time.Since(start) > hold {
			return errors.New("cannot take over: no primary could be reached")
		}
	}
	if err := p.process.Ready(p.version); err != nil {
		return err
	}
	p.receiving.Store(true)
	go func() {
		defer p.receiving.Store(false)
		if err := p.passAliasesOn(); err != nil {
			p.log.Warn("sessions that have yet to move keep their aliases", "error", err)
		}
		p.process.AwaitPredecessor()
	}()
	return nil
}

// awaitUpgrade tries an upgrade at each signal. It reports whether one has
// succeeded, and returns false once the proxy is stopping.
func (p *Proxy) awaitUpgrade() bool {
	defer p.declineSuccessors()
	for {
		start, started := handover.Upgrade, handover.Started{}
		select {
		case <-p.open.Done():
			return false
		case <-p.process.Requests:
		case started = <-p.successors:
			start = started.Upgrade
		}
		p.log.Info("upgrading", "binary", os.Args[0])
		err := p.upgrade(start)
		if started.Channel.Close(); err == nil {
			return true
		}
		p.log.Error("upgrade refused; this proxy carries on", "error", err)
	}
}

// offerSuccessor takes one that the keeper has started. To close its channel is to decline it.
func (p *Proxy) offerSuccessor(pid int, channel *os.File) {
	select {
	case p.successors <- handover.Started{PID: pid, Channel: channel}:
	default:
		channel.Close()
	}
}

func (p *Proxy) declineSuccessors() {
	go func() {
		for started := range p.successors {
			started.Channel.Close()
		}
	}()
}

// starter gets a successor ready, and offers it files.
type starter func(context.Context, map[string]syscall.Conn) (*handover.Successor, error)

func (p *Proxy) upgrade(start starter) error {
	if !onLoop(p, p.relay.BarPauses) {
		return errors.New("a database is paused, and the new process would not be; RESUME first")
	}
	ctx, cancel := context.WithTimeoutCause(p.open, successorPatience, fmt.Errorf("the new process was not ready within %v", successorPatience))
	defer cancel()
	successor, err := p.startSuccessor(ctx, start)
	if err != nil {
		p.loop.Post(p.relay.AllowPauses)
		return err
	}
	p.keeper.Retire()
	p.listener.Close()
	if p.http != nil {
		p.http.Close()
	}
	<-p.accepted
	p.leaveFront()
	p.log.Info("a new process has taken over", "pid", successor.PID, "version", successor.Version, "sessions", p.sessions.Load())
	go p.leave(startDepartures(p, successor))
	return nil
}

// startSuccessor offers it the listeners, and takes its orders from then on.
func (p *Proxy) startSuccessor(ctx context.Context, start starter) (*handover.Successor, error) {
	near, far, err := handover.SocketPair()
	if err != nil {
		return nil, err
	}
	defer far.Close()
	orders, err := handover.NewChannel(near)
	if err != nil {
		return nil, err
	}
	offered := p.lastingFiles()
	maps.Copy(offered, p.keeper.Door())
	offered[ordersSocket] = far
	successor, err := start(ctx, offered)
	if err != nil {
		orders.Close()
		return nil, err
	}
	go p.obey(orders)
	return successor, nil
}

// leave stops a process that has a successor, one part after another as each
// has nothing left to do.
func (p *Proxy) leave(d *departures) {
	started := time.Now()
	settings := &p.current.Load().file.Proxy
	gone := func() bool {
		// In the order in which a session passes through them.
		return !p.receiving.Load() && p.arriving.Load() == 0 && onLoop(p, p.relay.Clients) == 0
	}
	if !p.await(gone, settings.UpgradeTimeout.Duration) {
		p.log.Warn("proxy.upgrade_timeout has passed; ending the sessions that could not move", "sessions", p.sessions.Load())
		p.loop.Post(p.relay.Drain)
		for !p.await(gone, max(settings.DrainTimeout.Duration, leavePoll)) {
			p.loop.Post(func() { p.relay.Kill("") })
		}
	}
	moved := d.finish()
	p.leaveCluster()
	p.log.Info("no session is left in the old process", "moved", moved, "took", time.Since(started).Round(time.Millisecond), "tls_relayed", p.spliced.Load())
	p.sendLastReplies()
	debug.FreeOSMemory()
	for p.spliced.Load() > 0 && p.life.Err() == nil {
		time.Sleep(leavePoll)
	}
	p.stop()
}

// await reports whether the condition came true, or the proxy stopped, within the limit.
func (p *Proxy) await(condition func() bool, limit time.Duration) bool {
	for start := time.Now(); !condition() && p.life.Err() == nil; time.Sleep(leavePoll) {
		if time.Since(start) > limit {
			return false
		}
	}
	return true
}

// leaveCluster gives up the backends and then the share of the budget.
func (p *Proxy) leaveCluster() {
	p.loop.Post(func() {
		p.quit = true
		p.relay.Quit()
	})
	p.await(func() bool { return len(onLoop(p, p.relay.Snapshot).Backends) == 0 }, callTimeout)
	p.leaveAgents()
}
