package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"time"

	"holdfast/internal/agent"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/config"
)

func init() {
	register(command{
		name:    "switchover",
		summary: "Make a standby the primary, between transactions",
		usage:   "--config FILE [--to NAME | --region NAME] [--empty-unlogged]",
		help: `
Proxies hold new transactions back while the running ones finish, and the
primary then steps down. If they do not finish in time, nothing changes.
A session ends with an error if it has state that cannot move, such as a
temporary table. Unlogged tables and sequences keep their content: their
files are copied while traffic is held. Beyond 2 GB in all it is refused.

With --region, the other region becomes the home. The agents go on with that
if this command or the primary is interrupted. Naming the home takes it back.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			connect := agentClientFlag(flags)
			to := flags.String("to", "", "the `NAME` of the new primary; by default the successor, or another standby if that one lags")
			region := flags.String("region", "", "the `NAME` of the region that is to be the home")
			timeout := flags.Duration("timeout", 30*time.Second, "how long to keep trying for a moment with no transaction")
			emptyUnlogged := flags.Bool("empty-unlogged", false, "do not take the rows of unlogged tables along")
			return func(ctx context.Context, _ []string) error {
				if *timeout <= 0 {
					return usageError("--timeout must be above zero")
				}
				if *to != "" && *region != "" {
					return usageError("--to and --region exclude each other; the new home's node of the highest priority becomes the primary")
				}
				client, err := connect()
				if err != nil {
					return err
				}
				if *region != "" {
					return moveHome(ctx, client, cluster.Move{To: *region, Timeout: *timeout, EmptyUnlogged: *emptyUnlogged})
				}
				return switchover(ctx, client, *to, *timeout, *emptyUnlogged)
			}
		},
	})
}

func switchover(ctx context.Context, client *agent.Client, to string, timeout time.Duration, emptyUnlogged bool) error {
	done, err := client.Switchover(ctx, to, timeout, emptyUnlogged)
	if err != nil {
		return err
	}
	fmt.Printf("%s is the primary in place of %s, in epoch %d. The change took %s.\n", done.To, done.From, done.Epoch, done.Took.Round(time.Millisecond))
	if to != "" && done.To != to {
		return fmt.Errorf("%s was passed over, because its log was not the longest; try again", to)
	}
	return nil
}

func moveHome(ctx context.Context, client *agent.Client, move cluster.Move) error {
	record, err := client.MoveHome(ctx, move)
	if errors.Is(err, agent.ErrHomeAlready) {
		fmt.Printf("%s is the home already, and no move is wanted any more.\n", move.To)
		return nil
	}
	if err == nil {
		fmt.Printf("%s is the home, and %s is the primary, in epoch %d.\n", move.To, record.Primary, record.Epoch)
	}
	return err
}

// agentClientFlag declares --config, and returns a function that makes a client from that file.
func agentClientFlag(flags *flag.FlagSet) func() (*agent.Client, error) {
	path := configFlag(flags)
	return func() (*agent.Client, error) {
		f, err := config.Load(*path)
		if err != nil {
			return nil, err
		}
		if err := f.RequireSecret(); err != nil {
			return nil, err
		}
		return agent.NewClient(f.Control(f.Logger()))
	}
}
