package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/config"
)

func init() {
	register(command{
		name:    "takeover",
		summary: "Make the far region the home, when the home is gone",
		usage:   "--config FILE --region NAME [--accept-loss]",
		help: `
Commits that had not reached the region are lost, and every session ends with an
error. Until the old home hears of it, that can go on taking writes, which are
lost too. So fence it first: power it off, or keep applications away from it.

Without --accept-loss it only says what may be lost, and exits with 1.
If the home can be reached, 'holdfast switchover --region' loses nothing.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			region := flags.String("region", "", "the `NAME` of the region that is left")
			accept := flags.Bool("accept-loss", false, "say that the old home is fenced, and that its last commits may be lost")
			return func(ctx context.Context, _ []string) error {
				if *region == "" {
					return usageError("--region is required")
				}
				f, err := config.Load(*path)
				if err != nil {
					return err
				}
				return takeover(ctx, f, *region, *accept)
			}
		},
	})
}

func takeover(ctx context.Context, f *config.File, region string, accept bool) error {
	var agents []string
	for _, n := range f.Nodes {
		if n.Region == region {
			agents = append(agents, n.Agent)
		}
	}
	if agents == nil {
		return fmt.Errorf("the file has no node in region %q", region)
	}
	if err := f.RequireSecret(); err != nil {
		return err
	}
	client, err := agent.NewClient(f.Control(f.Logger()))
	if err != nil {
		return err
	}
	copies := client.Only(agents).Copies(ctx)
	plan, err := cluster.PlanTakeover(region, copies)
	if errors.Is(err, cluster.ErrTakenOver) && plan.Record.Takeover.Kept != (cluster.Position{}) {
		return fmt.Errorf("%w; the cluster's last takeover kept the WAL %s", err, upTo(plan.Record.Takeover.Kept))
	} else if err != nil {
		return err
	}
	printLoss(f, plan, copies)
	if !accept {
		return errors.New("nothing was changed. Fence the other region, so that no application can write there, and run this again with --accept-loss")
	}
	record, err := client.TakeOver(ctx, plan)
	if err != nil {
		return err
	}
	fmt.Printf("%s is the home, and %s is the primary, in epoch %d.\n", region, record.Primary, record.Epoch)
	fmt.Printf("It has the WAL %s. Any later commit of the old home is lost.\n", upTo(record.Takeover.Kept))
	fmt.Println("Keep that region fenced from applications until 'holdfast status' shows its nodes as standbys.")
	return nil
}

func upTo(p cluster.Position) string { return fmt.Sprintf("up to %s on timeline %d", p.LSN, p.Epoch) }

func printLoss(f *config.File, plan cluster.Plan, copies []cluster.Copy) {
	for _, n := range f.Nodes {
		switch i := slices.IndexFunc(copies, func(c cluster.Copy) bool { return c.Name == n.Name }); {
		case n.Region != plan.Region:
		case i < 0:
			fmt.Printf("%s does not answer, so what only it has is lost.\n", n.Name)
		case !slices.Contains(plan.Voters, n.Name):
			fmt.Printf("%s cannot vote (%s), so what only it has is lost.\n", n.Name, printable(copies[i].Report.Obstacle))
		}
	}
	fmt.Printf("The longest log of %s would be promoted.\n", strings.Join(plan.Voters, ", "))
	if plan.Complete.IsZero() {
		fmt.Println("They have not caught up since they last started, so they cannot tell since when commits may be lost.")
		return
	}
	fmt.Printf("Commits after %s, %s ago, may be lost.\n", plan.Complete.UTC().Format("2006-01-02T15:04:05.000Z"), time.Since(plan.Complete).Round(100*time.Millisecond))
}
