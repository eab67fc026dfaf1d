package main

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"holdfast/internal/agent"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

// etcd judges the members that the embedded etcd has, which need not be those of any file.
func (c *checklist) etcd(ctx context.Context, f *config.File, status control.Status) {
	if f.UnderPatroni() {
		return
	}
	agents, err := agent.NewClient(f.Control(slog.New(slog.DiscardHandler)))
	if c.fail(err); err != nil {
		return
	}
	c.seats(ctx, f, agents, slices.DeleteFunc(slices.Clone(status.Nodes), status.IsFar), "")
	if status.Regions != nil {
		c.seats(ctx, f, agents, slices.DeleteFunc(slices.Clone(status.Nodes), func(n control.NodeStatus) bool { return !status.IsFar(n) }), status.Regions.Far)
	}
}

// seats judges the etcd of those nodes. far is their region, unless that is the home.
func (c *checklist) seats(ctx context.Context, f *config.File, agents *agent.Client, nodes []control.NodeStatus, far string) {
	seats, working := agents.EtcdSeats(ctx, nodes)
	if seats == nil { // status says so if it is down
		return
	}
	var voters int
	var zones []string
	for _, n := range nodes {
		if !n.NoVote || far != "" && !n.Placement().NonVoter {
			voters++
		}
		if slices.Contains(seats, n.Name) {
			zones = append(zones, n.Zone)
		}
	}
	want := config.EtcdMembers(voters)
	idle := slices.DeleteFunc(slices.Clone(seats), func(name string) bool { return slices.Contains(working, name) })
	if len(seats) < want {
		c.warn("%setcd has only the members %s, so it survives fewer losses than the database, and no failover is possible without it; give %d nodes etcd addresses",
			inRegion(far), printable(strings.Join(seats, ", ")), want)
	}
	if len(idle) > 0 {
		c.warn("%setcd counts %s, which does not answer; a failover needs %d of its %d members",
			inRegion(far), printable(strings.Join(idle, ", ")), cluster.Majority(len(seats)), len(seats))
	}
	for _, risk := range zoneRisks(nil, zones) {
		if !slices.Contains(plannedRisks(f), risk) {
			c.warn("at present, %s", risk)
		}
	}
}
