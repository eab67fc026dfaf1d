package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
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
func (c *Client) Resolve(ctx context.Context, d Doubt) (v Verdict, err error) {
	err = c.retry(ctx, func(ctx context.Context, addr string) error {
		c.mu.Lock()
		l := c.links[addr]
		// A fence can take any time, and would keep the other verdicts waiting.
		together := l != nil && l.resolvesAll && (d.Finished || d.Backend.Node != c.view.Primary)
		c.mu.Unlock()
		if !together {
			return c.call(ctx, addr, pathResolve, d, &v)
		}
		outcomes, i, err := c.doubts.askAtOnce(ctx, d)
		if err != nil {
			return err
		}
		if o := outcomes[i]; o.Status != 0 {
			return &remoteError{o.Error, finalErrors[o.Status]}
		}
		v = outcomes[i].Verdict
		return nil
	})
	return v, err
}

func (c *Client) resolveAll(doubts []Doubt) (outcomes []outcome, err error) {
	addr, reach := c.primary()
	ctx, cancel := context.WithTimeout(reach, slowQueryTimeout)
	defer cancel()
	// A doubt takes a few hundred bytes of a request.
	for some := range slices.Chunk(doubts, maxRequestSize>>10) {
		var answers []outcome
		if err := c.call(ctx, addr, pathResolveAll, some, &answers); err != nil {
			return nil, err
		}
		outcomes = append(outcomes, answers...)
	}
	if len(outcomes) != len(doubts) {
		return nil, errors.New("the agent answered for another number of doubts")
	}
	return outcomes, nil
}

// Cancel interrupts the backend's statement, unless it is committing. It tries
// once, since a second signal might hit a later statement. After an error the
// signal may still be on its way.
func (c *Client) Cancel(ctx context.Context, b Backend) error {
	c.mu.Lock()
	addr := c.view.agentAddr(b.Node)
	c.mu.Unlock()
	if addr == "" {
		return fmt.Errorf("the cluster has no node %q", b.Node)
	}
	return c.call(ctx, addr, pathCancel, b, &struct{}{})
}

// BroadcastCancel hands the key to every proxy, once. It goes through the
// primary's agent or, while that cannot be dialled, through another.
func (c *Client) BroadcastCancel(ctx context.Context, key CancelKey) error {
	c.mu.Lock()
	var addr string
	for _, l := range c.links {
		if l.toKeeper() || addr == "" && l.node != "" {
			addr = l.addr
		}
	}
	c.mu.Unlock()
	if addr == "" {
		return errors.New("no agent can be reached")
	}
	return c.call(ctx, addr, pathBroadcast, key, &struct{}{})
}

// Role returns what the primary says of a user, read after the call began. It
// waits for a primary until ctx ends.
func (c *Client) Role(ctx context.Context, user, database string) (role Role, err error) {
	login := Login{plainName(user), plainName(database)}
	err = c.retry(ctx, func(ctx context.Context, _ string) error {
		roles, i, err := c.roles.ask(ctx, login)
		if err == nil {
			role = roles[i]
		}
		return err
	})
	return role, err
}

// plainName turns a name that JSON would alter, or that would fail the query of
// a whole batch, into the one that nothing has.
func plainName(name string) string {
	const longest = 1024
	if len(name) > longest || !utf8.ValidString(name) || strings.ContainsRune(name, 0) {
		return ""
	}
	return name
}

func (c *Client) fetchRoles(logins []Login) (roles []Role, err error) {
	addr, reach := c.primary()
	ctx, cancel := context.WithTimeout(reach, 2*queryTimeout)
	defer cancel()
	if err := c.call(ctx, addr, pathRoles, logins, &roles); err != nil {
		return nil, err
	}
	if len(roles) != len(logins) {
		return nil, errors.New("the agent answered for another number of roles")
	}
	return roles, nil
}

// Catalog returns the database's snapshot, as of some time after the call began,
// or nil if its version is still have. A version is a hash of the snapshot, and
// never zero. It waits for a primary until ctx ends, or returns ErrNoDatabase.
func (c *Client) Catalog(ctx context.Context, database string, have uint64) (snapshot []byte, version uint64, err error) {
	if plainName(database) == "" {
		return nil, 0, ErrNoDatabase
	}
	request := catalogRequest{Database: database, Have: have}
	c.mu.Lock()
	if last := c.catalogs[database]; last.Version == have {
		request.Fingerprint = last.Fingerprint
	}
	c.mu.Unlock()

	var reply catalogReply
	if err := c.callPrimary(ctx, pathCatalog, request, &reply); err != nil {
		return nil, 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.catalogs[database] = catalogReply{Version: reply.Version, Fingerprint: reply.Fingerprint}
	return reply.Snapshot, reply.Version, nil
}

// CatalogChanged changes Frontier.Catalog, and returns once every proxy, this
// one too, has quoted the new value or has no lease left from before it.
func (c *Client) CatalogChanged(ctx context.Context) error {
	return c.callPrimary(ctx, pathCatalogChanged, struct{}{}, &struct{}{})
}

// Status describes the cluster. It asks every agent, and returns the answer of a
// serving primary or else the newest. It fails only if none answers.
func (c *Client) Status(ctx context.Context) (Status, error) {
	calls, cancel := context.WithTimeout(context.WithoutCancel(ctx), silenceLimit)
	defer context.AfterFunc(ctx, cancel)()
	type answer struct {
		Status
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
			a.err = c.call(calls, addr, pathStatus, struct{}{}, &a.Status)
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

	var best *Status
	known := map[string]NodeStatus{} // with no primary, each agent knows only of its own node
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
		return Status{}, fmt.Errorf("no agent answers:\n%w", errors.Join(errs...))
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
func (c *Client) Audit(ctx context.Context, addr string, backends int) (findings []Finding, err error) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	err = c.call(ctx, c.route(addr), pathAudit, backends, &findings)
	return findings, err
}

func (c *Client) primary() (addr string, reach context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view.agentAddr(c.view.Primary), c.reach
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
		done := err == nil || isFinal(err)
		if !done && sleep(within, pause) != nil {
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
	if err := c.post(ctx, "https://"+addr+PathPrefix+path, request, reply); err != nil {
		return fmt.Errorf("agent %s: %w", addr, err)
	}
	return nil
}

func (c *Client) post(ctx context.Context, url string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.http.Do(r)
	if err != nil {
		return explainTLS(errors.Unwrap(err)) // without the URL
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return readError(response)
	}
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	return json.Unmarshal(body, reply)
}
