package main

import (
	"context"
	"flag"
	"fmt"
)

func init() {
	register(command{
		name:    "accept-loss",
		summary: "Under Patroni, serve from a primary that may lack acknowledged commits",
		usage:   "--config FILE",
		help: `
After a forced failover the agents refuse the new primary, and 'holdfast status'
says what it may lack. This lets it serve. Those commits are then gone for good.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			connect := agentClientFlag(flags)
			return func(ctx context.Context, _ []string) error {
				client, err := connect()
				if err != nil {
					return err
				}
				if err := client.AcceptLoss(ctx); err != nil {
					return err
				}
				fmt.Println("The loss is accepted. The primary serves as soon as a synchronous standby follows it.")
				return nil
			}
		},
	})
}
