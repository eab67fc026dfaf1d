package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"holdfast/internal/shared/control"
)

// Configurable is a Database whose settings a reload can change.
type Configurable interface {
	Settings(ctx context.Context) (control.ServerSettings, error)
}

// configuration is the server's settings, which proxies get with each catalog and compare before a replay.
type configuration struct {
	loadTime atomic.Int64 // the latest that a sample has shown

	mu     sync.Mutex // held while they are read
	readAt int64      // the load time before that
	values control.ServerSettings
}

// noteLoadTime follows each sample, so a reload is noticed within a heartbeat.
func (t *term) noteLoadTime(loaded int64) {
	if t.config.loadTime.Swap(loaded) == loaded {
		return
	}
	go insist(t.ctx, func(ctx context.Context) error {
		_, err := t.settings(ctx)
		return err
	})
}

// settings reads them again if the server has. If they differ, every proxy is made to ask for its catalogs.
func (t *term) settings(ctx context.Context) (control.ServerSettings, error) {
	db, able := t.db.(Configurable)
	if !able {
		return nil, nil
	}
	c := &t.config
	c.mu.Lock()
	defer c.mu.Unlock()
	if loaded := c.loadTime.Load(); c.values == nil || c.readAt != loaded {
		values, err := db.Settings(ctx)
		if err != nil {
			return nil, err
		}
		if c.values != nil && !maps.Equal(c.values, values) {
			t.catalogs.publishAll()
		}
		c.readAt, c.values = loaded, values
	}
	return c.values, nil
}

func (c *catalogs) publishAll() {
	c.mu.Lock()
	all := slices.Collect(maps.Values(c.watches))
	c.mu.Unlock()
	for _, w := range all {
		w.publish(func() {})
	}
}
