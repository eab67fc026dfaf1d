package local

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
)

const (
	pollInterval = 25 * time.Millisecond
	slowStart    = 20 * time.Second
	pollTimeout  = 5 * time.Second
	// standbyPatience is how long a start waits for standbys that commits do not need.
	standbyPatience = 30 * time.Second
)

// Control returns a client of the cluster's agents. It is not a proxy, and
// takes no share of the budget.
func (c *Cluster) Control() *client.Client { return c.client }

// Primary waits until a primary serves, and returns its name and epoch.
func (c *Cluster) Primary(ctx context.Context) (name string, epoch uint64, err error) {
	err = poll(ctx, func(ctx context.Context) error {
		status, err := c.servingStatus(ctx)
		name, epoch = status.Primary, status.Epoch
		return err
	})
	return name, epoch, err
}

func (c *Cluster) servingStatus(ctx context.Context) (control.Status, error) {
	status, err := c.client.Status(ctx)
	if err == nil && !status.Serving {
		err = errors.New("no primary is serving")
	}
	return status, err
}

// WaitHealthy waits until a primary serves, every standby may be read, and every proxy answers.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	if err := poll(ctx, c.checkStandbys); err != nil {
		return err
	}
	return poll(ctx, c.checkProxies)
}

// waitOpen is WaitHealthy, except that it gives up on standbys after a while.
func (c *Cluster) waitOpen(ctx context.Context) error {
	defer time.AfterFunc(slowStart, func() {
		c.opts.Logger.Warn("the cluster has not opened yet; its members' logs say why", "logs", filepath.Dir(c.LogPath("")))
	}).Stop()
	if _, _, err := c.Primary(ctx); err != nil {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, standbyPatience)
	defer cancel()
	if err := poll(patience, c.checkStandbys); err != nil && ctx.Err() == nil {
		c.opts.Logger.Warn("opening without every standby", "reason", err)
	}
	return poll(ctx, c.checkProxies)
}

func (c *Cluster) checkStandbys(ctx context.Context) error {
	status, err := c.servingStatus(ctx)
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if n.Name != status.Primary && !n.Readable && (status.MeantForReads(n) || !n.Streaming) {
			return fmt.Errorf("%s is not ready (%s %s)", n.Name, n.Role, n.Detail)
		}
	}
	if want := len(c.Info().Nodes); len(status.Nodes) < want {
		return fmt.Errorf("only %d of %d nodes have joined", len(status.Nodes), want)
	}
	return nil
}

// checkProxies runs a query through each proxy, which needs a share of the
// budget and the lease of a primary that has already committed on its quorum.
func (c *Cluster) checkProxies(ctx context.Context) error {
	for _, p := range c.Info().Proxies {
		conn, err := pgconn.Connect(ctx, p.DSN)
		if err == nil {
			err = conn.Exec(ctx, "select 1").Close()
			conn.Close(ctx)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
	}
	return nil
}

// poll repeats check until it passes or ctx ends.
func poll(ctx context.Context, check func(context.Context) error) error {
	var last error
	for {
		attempt, cancel := context.WithTimeout(ctx, pollTimeout)
		err := check(attempt)
		cancel()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-ctx.Done():
			if cause := context.Cause(ctx); !errors.Is(cause, context.DeadlineExceeded) {
				return cause
			}
			return fmt.Errorf("%w: %w", ctx.Err(), last)
		case <-time.After(pollInterval):
		}
	}
}
