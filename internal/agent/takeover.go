package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/wait"
)

const (
	copyPath     = "/agent/1/copy"
	takeoverPath = "/agent/1/takeover"
)

// seizePatience lets an etcd that has only just started choose a leader.
const seizePatience = 5 * time.Second

func (a *Agent) serveTakeovers(mux *http.ServeMux) {
	handle(mux, copyPath, func(context.Context, request) (cluster.Copy, error) {
		return a.published.snapshot().Copy(a.cfg.Name), nil
	})
	handle(mux, takeoverPath, func(ctx context.Context, r request) (cluster.Record, error) {
		if r.Plan == nil {
			return cluster.Record{}, errors.New("the takeover has no plan")
		}
		a.store.Remember(r.Plan.Record)
		record, err := a.store.Seize(ctx, r.Plan.Region, r.Plan.Change)
		for began := time.Now(); err != nil && time.Since(began) < seizePatience && wait.Sleep(ctx, awaitPause) == nil; {
			record, err = a.store.Seize(ctx, r.Plan.Region, r.Plan.Change)
		}
		if err != nil {
			return record, fmt.Errorf("the etcd of region %s needs a majority of its members: %w", r.Plan.Region, err)
		}
		return record, nil
	})
}

// Only returns a client that asks no other agents than these.
func (c *Client) Only(agents []string) *Client {
	only := *c
	only.agents = agents
	return &only
}

// Copies asks all agents at once, and leaves out those that do not answer.
func (c *Client) Copies(ctx context.Context) []cluster.Copy {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	copies := make([]cluster.Copy, len(c.agents))
	var asking sync.WaitGroup
	for i, addr := range c.agents {
		asking.Go(func() { _ = c.call(ctx, addr, copyPath, nil, &copies[i]) }) // it stays without a name
	}
	asking.Wait()
	return slices.DeleteFunc(copies, func(c cluster.Copy) bool { return c.Name == "" })
}

// TakeOver stores the plan, and returns once an epoch has opened under it. It asks only the plan's voters.
func (c *Client) TakeOver(ctx context.Context, plan cluster.Plan) (cluster.Record, error) {
	var voters []string
	for _, name := range plan.Voters {
		member, _ := plan.Record.Member(name)
		voters = append(voters, member.AgentAddr)
	}
	c = c.Only(voters)
	record, err := c.askAny(ctx, takeoverPath, &request{Plan: &plan})
	if _, refused := errors.AsType[*httpjson.Refusal](err); refused {
		return record, fmt.Errorf("%w; if that has been mended, run the command again", err)
	} else if err != nil {
		return record, err
	}
	if record.Takeover.Floor != plan.Floor {
		return record, errors.New("the record has changed meanwhile, and this takeover was not stored; see 'holdfast status'")
	}
	ctx, cancel := context.WithTimeout(ctx, openPatience)
	defer cancel()
	if c.await(ctx, func(r cluster.Record) bool { record = r; return !r.TakingOver() }) != nil {
		return record, errors.New("the takeover is stored, but no primary has opened yet, and 'holdfast status' says why; if one of its nodes has failed, run the command again")
	}
	return record, nil
}
