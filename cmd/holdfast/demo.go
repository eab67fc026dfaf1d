package main

import (
	"context"
	"flag"
	"fmt"
	"os"

	"holdfast/internal/tools/demo"
)

func init() {
	register(command{
		name:    "demo",
		summary: "Watch clients ride through the death of a primary",
		usage:   "[--engine builtin|postgres] [flags]",
		help: `
The demo starts a cluster in a temporary folder, runs a freight dispatcher's traffic
on it, kills the primary, and shows what the clients experience. It then audits the
database against what they were told, prints the verdict and cleans up. It exits
with status 1 if a promise was broken.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			var outputs drillOutputs
			outputs.declare(flags)
			plan, err := demo.Plan(os.Stdout)
			declareDrillCluster(flags, &plan.Cluster)
			return func(ctx context.Context, _ []string) error {
				if err != nil {
					return err
				}
				fmt.Printf("Starting a cluster on the %s engine.\n", plan.Cluster.Engine)
				return outputs.runLocal(ctx, plan)
			}
		},
	})
}
