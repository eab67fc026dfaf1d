package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/entrance"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/wait"
)

// directLogins lists who has passed the proxies by. It asks the server itself, so that it can be run before the agents are upgraded.
func (c *checklist) directLogins(ctx context.Context, f *config.File, agents *client.Client, status control.Status, n control.NodeStatus) {
	if f.UnderPatroni() || f.Agent.Engine != "postgres" || !status.Serving || n.Name != status.Primary && !n.Streaming {
		return
	}
	visitors, err := directVisitors(ctx, f, agents, control.Node{Name: n.Name, SQLAddr: n.SQLAddr, AgentAddr: n.AgentAddr})
	if err != nil {
		fmt.Printf("note:    %s: its direct logins cannot be listed: %s\n", n.Name, printable(err.Error()))
		return
	}
	host, port, _ := net.SplitHostPort(n.SQLAddr) // checked with the configuration
	listen := net.JoinHostPort(cmp.Or(f.Agent.ListenHost, host), port)
	rules, refused, admitted := entrance.RulesWith(f.Agent.HBA, listen), map[string]int{}, map[string]int{}
	for _, v := range visitors {
		who := fmt.Sprintf("the role %q to the database %q from %s (application %q)", v.User, v.Database, v.Addr, v.Application)
		switch {
		case v.Streams && (v.Certified || v.Addr.String() == control.ProxiesLoopback):
		case !rules.Refuses(v.Visitor):
			admitted[who]++
		case v.Streams && hasProxy(status, v.Addr):
			refused[who+", unless that replication connection is a proxy's"]++
		default:
			refused[who]++
		}
	}
	for _, who := range slices.Sorted(maps.Keys(refused)) {
		c.warn("%s: direct sessions that would be shut out: %d of %s; move them to a proxy, or admit them in agent.hba", n.Name, refused[who], who)
	}
	for _, who := range slices.Sorted(maps.Keys(admitted)) {
		fmt.Printf("note:    %s: direct sessions, outside the promises: %d of %s\n", n.Name, admitted[who], who)
	}
}

func hasProxy(status control.Status, host netip.Addr) bool {
	return slices.ContainsFunc(status.Proxies, func(p control.ProxyStatus) bool {
		from, _ := netip.ParseAddrPort(p.Addr) // the zero value is no host's
		return from.Addr().Unmap() == host
	})
}

// directVisitors are those that were there both before and after the proxies named their backends, and are none of those.
func directVisitors(ctx context.Context, f *config.File, agents *client.Client, n control.Node) ([]entrance.Visitor, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*control.QueryTimeout)
	defer cancel()
	identity, err := control.NewIdentity(f.Secret.Reveal())
	if err != nil {
		return nil, err
	}
	addr, password := cmp.Or(f.Routes[n.SQLAddr], n.SQLAddr), identity.Password(engine.AgentRole)
	visitors, err := entrance.Visitors(ctx, addr, password)
	// A backend that is being opened is not yet named, so a visitor has to be left twice.
	for round := 0; round < 2 && len(visitors) > 0 && err == nil; round++ {
		var owned map[uint32]bool
		var still []entrance.Visitor
		if err = wait.Sleep(ctx, time.Duration(round)*control.Heartbeat); err == nil {
			owned, err = agents.Backends(ctx, n)
		}
		if err == nil {
			still, err = entrance.Visitors(ctx, addr, password)
		}
		visitors = slices.DeleteFunc(visitors, func(v entrance.Visitor) bool {
			return owned[v.PID] || !slices.ContainsFunc(still, func(s entrance.Visitor) bool { return s.PID == v.PID })
		})
	}
	return visitors, err
}
