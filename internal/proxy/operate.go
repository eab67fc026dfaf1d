package proxy

import (
	"context"
	"time"

	"holdfast/internal/config"
	"holdfast/internal/control/client"
	"holdfast/internal/relay"
)

const (
	drainPoll = 10 * time.Millisecond
	// loginGrace keeps a connection that never logs in from holding up a drain.
	loginGrace = 2 * time.Second
)

// operator is the proxy as the admin package sees it.
type operator struct {
	p *Proxy
	*client.Client
}

func (o operator) Inspect(ctx context.Context, f func(*relay.Relay)) error {
	done := make(chan struct{})
	o.p.loop.Post(func() {
		f(o.p.relay)
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-o.p.life.Done():
		return o.p.life.Err()
	}
}

func (o operator) Reload() error         { return config.Reload(o.p.path, o.p.log, o.p.reload) }
func (o operator) Shutdown(patient bool) { go o.p.drain(patient) }
func (o operator) Draining() bool        { return o.p.draining.Load() }

// drain stops the proxy once its clients have gone. A patient drain waits for
// them to leave, and an impatient one may follow it.
func (p *Proxy) drain(patient bool) {
	defer p.stop()
	p.draining.Store(true)
	p.closeDoor(errStopping)
	p.listener.Close()
	p.log.Info("draining", "wait_for_clients", patient)
	if !patient {
		p.loop.Post(p.relay.Drain)
	}
	limit := p.current.Load().file.Proxy.DrainTimeout.Duration
	for start := time.Now(); ; {
		time.Sleep(drainPoll)
		waited := time.Since(start)
		expected := p.arriving.Load() > 0 && waited <= loginGrace || patient && p.receiving.Load()
		if !expected && p.sessions.Load()+p.spliced.Load() == 0 {
			break
		}
		if !patient && waited > limit {
			p.log.Warn("the drain has timed out", "sessions", p.sessions.Load())
			break
		}
	}
	time.Sleep(5 * drainPoll) // for the last messages to be read
}
