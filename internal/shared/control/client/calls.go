package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/wait"
)

const (
	firstRetry = 2 * time.Millisecond
	lastRetry  = 50 * time.Millisecond
	// statusPatience is how long Status waits for the primary once another agent has answered.
	statusPatience = time.Second
	auditTimeout   = 15 * time.Second
)

var errNoPrimary = errors.New("no primary is known")

// Resolve makes sure that the backend can no longer commit, and tells whether it
// has. It tries each primary in turn until ctx ends. An error is never a verdict;
// ErrNoEvidence says that none will come.
func (c *Client) Resolve(ctx context.Context, d control.Doubt) (v control.Verdict, err error) {
	err = c.retry(ctx, func(ctx context.Context, addr string) error {
		c.mu.Lock()
		// A fence or a claim can take any time, and would keep the other verdicts waiting.
		together := d.Claim == nil && (d.Finished || d.Backend.Node != c.view.Primary)
		c.mu.Unlock()
		if !together {
			return c.call(ctx, addr, control.PathResolve, d, &v)
		}
		outcomes, i, err := c.doubts.AskAtOnce(ctx, d)
		if err != nil {
			return err
		}
		if o := outcomes[i]; o.Status != 0 {
			return control.Explain(&httpjson.Refusal{Status: o.Status, Text: o.Error})
		}
		v = outcomes[i].Verdict
		return nil
	})
	return v, err
}

// Cancel interrupts the backend's statement, unless it is committing. It tries
// once, since a second signal might hit a later statement. After an error other than
// ErrNothingToCancel the signal may still be on its way.
func (c *Client) Cancel(ctx context.Context, b control.Backend) error {
	var reply control.Signalled
	if err := c.callNode(ctx, b.Node, control.PathCancel, b, &reply); err != nil || !reply.Idle {
		return err
	}
	return control.ErrNothingToCancel
}

// Role returns what the primary says of a user, read after the call began. It
// waits for a primary until ctx ends.
func (c *Client) Role(ctx context.Context, user, database string) (control.Role, error) {
	return c.RoleFor(ctx, control.Login{User: user, Database: database})
}

// RoleFor is Role for a Login.
func (c *Client) RoleFor(ctx context.Context, login control.Login) (role control.Role, err error) {
	login = login.Plain()
	err = c.retry(ctx, func(ctx context.Context, _ string) error {
		roles, i, err := c.roles.Ask(ctx, login)
		if err == nil {
			role = roles[i]
		}
		return err
	})
	return role, err
}

// Status describes the cluster. It asks every agent, and returns the answer of a
// serving primary or else the newest. It fails only if none answers.
func (c *Client) Status(ctx context.Context) (control.Status, error) {
	calls, cancel := context.WithTimeout(context.WithoutCancel(ctx), control.SilenceLimit)
	defer context.AfterFunc(ctx, cancel)()
	type answer struct {
		control.Status
		err error
	}
	answers, asked, waiting := make(chan answer), map[string]bool{}, 0
	ask := func(addr string) {
		if asked[addr] {
			return
		}
		asked[addr], waiting = true, waiting+1
		go func() {
			var a answer
			a.err = c.call(calls, addr, control.PathStatus, struct{}{}, &a.Status)
			answers <- a
		}()
	}
	// Calls that are still out are left to finish, so that their connections can be used again.
	defer func() {
		go func() {
			for range waiting {
				<-answers
			}
			cancel()
		}()
	}()
	c.mu.Lock()
	for _, addr := range c.agentAddrs() {
		ask(addr)
	}
	c.mu.Unlock()

	var best *control.Status
	known := map[string]control.NodeStatus{} // with no primary, each agent knows only of its own node
	var errs []error
	for waiting > 0 {
		a := <-answers
		waiting--
		switch {
		case a.err != nil:
			errs = append(errs, a.err)
			continue
		case a.Serving:
			return a.Status, nil
		case best == nil:
			defer time.AfterFunc(statusPatience, cancel).Stop()
			fallthrough
		case a.Epoch > best.Epoch:
			best = &a.Status
		}
		for _, n := range a.Nodes {
			ask(c.route(n.AgentAddr))
			if n.Role != "unknown" {
				known[n.Name] = n
			}
		}
	}
	if best == nil {
		return control.Status{}, fmt.Errorf("no agent answers:\n%w", errors.Join(errs...))
	}
	for i, n := range best.Nodes {
		if told, ok := known[n.Name]; ok && n.Role == "unknown" {
			best.Nodes[i] = told
		}
	}
	return *best, nil
}

// Audit asks the agent at an address from Status what is wrong with its server,
// given a budget of that many backends.
func (c *Client) Audit(ctx context.Context, addr string, backends int) (findings []control.Finding, err error) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	err = c.call(ctx, c.route(addr), control.PathAudit, backends, &findings)
	return findings, err
}

func (c *Client) primary() (addr string, reach context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view.AgentAddr(c.view.Primary), c.reach
}

func (c *Client) callPrimary(ctx context.Context, path string, request, reply any) error {
	return c.retry(ctx, func(ctx context.Context, addr string) error { return c.call(ctx, addr, path, request, reply) })
}

// retry repeats an attempt on the primary's agent. A new epoch ends the attempt
// under way, or the pause, at once.
func (c *Client) retry(ctx context.Context, attempt func(ctx context.Context, addr string) error) error {
	for pause := firstRetry; ; pause = min(2*pause, lastRetry) {
		addr, reach := c.primary()
		within, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(reach, cancel)
		err := attempt(within, addr)
		done := err == nil || control.IsFinal(err)
		if !done && wait.Sleep(within, pause) != nil {
			pause = firstRetry
		}
		stop()
		cancel()
		if done {
			return err
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w (%w)", ctx.Err(), err)
		}
	}
}

func (c *Client) call(ctx context.Context, addr, path string, request, reply any) error {
	if addr == "" {
		return errNoPrimary
	}
	err := httpjson.Call(ctx, c.http, http.MethodPost, "https://"+addr+control.VersionPath+path, request, reply)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err // without the URL
	}
	if err != nil {
		return fmt.Errorf("agent %s: %w", addr, control.Explain(err))
	}
	return nil
}

// callNode tries once.
func (c *Client) callNode(ctx context.Context, node, path string, request, reply any) error {
	c.mu.Lock()
	addr := c.view.AgentAddr(node)
	c.mu.Unlock()
	if addr == "" {
		return fmt.Errorf("the cluster has no node %q", node)
	}
	return c.call(ctx, addr, path, request, reply)
}

// callForEach returns the run of a batch whose questions each get an answer from the primary.
func callForEach[Question, Answer any](c *Client, path string, timeout time.Duration) func([]Question) ([]Answer, error) {
	return func(questions []Question) (all []Answer, err error) {
		addr, reach := c.primary()
		ctx, cancel := context.WithTimeout(reach, timeout)
		defer cancel()
		// A question takes a few hundred bytes of a request.
		for some := range slices.Chunk(questions, httpjson.MaxRequestSize>>10) {
			var answers []Answer
			if err := c.call(ctx, addr, path, some, &answers); err != nil {
				return nil, err
			}
			all = append(all, answers...)
		}
		if len(all) != len(questions) {
			return nil, fmt.Errorf("the agent gave %d answers to %d questions", len(all), len(questions))
		}
		return all, nil
	}
}

// Expose opens an exposure, and returns once every proxy holds the primary's
// replies. Even after an error it may be open, until EndExposure or the end of its backend.
func (c *Client) Expose(ctx context.Context, e control.Exposure) error {
	return c.callPrimary(ctx, control.PathExpose, e, &struct{}{})
}

// EndExposure says that the transaction is over, or was never sent.
func (c *Client) EndExposure(ctx context.Context, e control.Exposure) error {
	return c.callPrimary(ctx, control.PathEndExposure, e, &struct{}{})
}

// Permit comes before an ALTER SYSTEM on a primary that may have no gate.
func (c *Client) Permit(ctx context.Context) error {
	return c.callPrimary(ctx, control.PathPermit, struct{}{}, &struct{}{})
}

// Carry waits until an ALTER SYSTEM that has run in that epoch would survive a failover. It gives false if one came first.
func (c *Client) Carry(ctx context.Context, epoch uint64) (carried bool, err error) {
	err = c.callPrimary(ctx, control.PathCarry, epoch, &carried)
	return carried, err
}

// Tally asks one node's agent, once.
func (c *Client) Tally(ctx context.Context, node string, request control.TallyRequest) (t control.Tally, err error) {
	err = c.callNode(ctx, node, control.PathTally, request, &t)
	return t, err
}

// AwaitsUpgrade reports whether an agent of this release has named a primary whose agent is of another.
func (c *Client) AwaitsUpgrade(ctx context.Context) bool {
	addr, _ := c.primary()
	return errors.Is(c.call(ctx, addr, control.PathHello, struct{}{}, &struct{}{}), control.ErrWrongVersion)
}
