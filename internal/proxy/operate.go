package proxy

import (
	"context"

	"holdfast/internal/proxy/relay"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control/client"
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

func (o operator) Reload() error          { return config.Reload(o.p.path, o.p.log, o.p.reload) }
func (o operator) Shutdown(patient bool)  { o.p.shutDown(patient) }
func (o operator) Draining() bool         { return o.p.draining.Load() }
func (o operator) Files() config.Contents { return o.p.current.Load().contents }
