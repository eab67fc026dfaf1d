package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
)

func init() {
	register(command{
		name:    "member",
		summary: "Add a standby to the cluster, or remove one",
		usage:   "add|remove NAME --config FILE",
		help: `
A new standby joins when its agent is started. "add" waits until it has copied
the database and counts towards the quorum, and lets a removed name join again.
For a node with voter = false, it waits only until that is a member.

"remove" takes a standby out of the quorum and out of etcd, and stops its
server. It leaves the data where it is.

Both carry on in the cluster if the command is interrupted.`,
		takesArgs: true,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			connect := agentClientFlag(flags)
			return func(ctx context.Context, args []string) error {
				if len(args) != 2 || args[0] != "add" && args[0] != "remove" {
					return usageError(`say "add NAME" or "remove NAME"`)
				}
				client, err := connect()
				if err != nil {
					return err
				}
				name, change, outcome := args[1], client.Remove, "has left the cluster"
				if args[0] == "add" {
					fmt.Printf("Waiting for the agent of %s to start and catch up.\n", name)
					change, outcome = client.Add, "has joined the cluster"
				}
				if err := change(ctx, name); err != nil {
					if ctx.Err() != nil {
						return errors.New("stopped waiting; a change that the cluster has accepted carries on, and 'holdfast status' shows it")
					}
					return err
				}
				fmt.Printf("%s %s.\n", name, outcome)
				return nil
			}
		},
	})
}
