package client

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// BroadcastCancel hands the key to every proxy. It keeps trying while no agent takes it.
func (c *Client) BroadcastCancel(ctx context.Context, key control.CancelKey) error {
	came := time.Now()
	for cancel := (control.Cancel{CancelKey: key, ID: rand.Text()}); ; cancel.Age = time.Since(came) {
		if err := c.offerCancel(ctx, cancel); err == nil || wait.Sleep(ctx, firstRedial) != nil {
			return err
		}
	}
}

// offerCancel goes through every agent, since any may have fallen silent
// or lost its link to the session's proxy, which acts only once.
func (c *Client) offerCancel(ctx context.Context, cancel control.Cancel) error {
	const stragglers = time.Second // how long the others get once one has answered
	ctx, stop := context.WithTimeout(ctx, control.SilenceLimit)
	defer stop()
	c.mu.Lock()
	asked, answers := 0, make(chan error, len(c.links))
	for _, l := range c.links {
		if l.node != "" {
			asked++
			go func() { answers <- c.offerCancelTo(ctx, l.addr, cancel) }()
		}
	}
	c.mu.Unlock()
	failure := errors.New("no agent can be reached")
	for range asked {
		if err := <-answers; failure != nil {
			if failure = err; err == nil {
				time.AfterFunc(stragglers, stop)
			}
		}
	}
	return failure
}

func (c *Client) offerCancelTo(ctx context.Context, addr string, cancel control.Cancel) error {
	var hello control.Hello
	if err := c.call(ctx, addr, control.PathHello, struct{}{}, &hello); err != nil {
		return err
	}
	cancel.Offered = hello.Clock
	return c.call(ctx, addr, control.PathBroadcast, cancel, &struct{}{})
}

// passCancels acts on an update's cancels, and then tells the agent so.
func (l *link) passCancels(u *control.Update) {
	c := l.client
	if len(u.Cancels) == 0 {
		return
	}
	for _, cancel := range u.Cancels {
		if c.events.Cancel != nil {
			c.cancels.once(cancel.ID, func() bool { return c.events.Cancel(cancel.CancelKey, c.origin.Add(cancel.By)) })
		}
	}
	c.mu.Lock()
	l.cancelled = u.Cancelled
	c.mu.Unlock()
	wait.Nudge(l.wake)
}

// actedOn is the IDs of the latest cancels for this proxy's sessions.
type actedOn struct {
	mu           sync.Mutex
	newer, older map[string]bool
}

// once calls act, unless that has returned true for the ID before.
func (a *actedOn) once(id string, act func() bool) {
	const generation = 8192
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.newer[id] || a.older[id] || !act() {
		return
	}
	if len(a.newer)%generation == 0 {
		a.newer, a.older = map[string]bool{}, a.newer
	}
	a.newer[id] = true
}
