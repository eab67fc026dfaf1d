package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"

	"holdfast/internal/shared/config"
)

func init() {
	register(command{
		name:    "ready",
		summary: "Tell whether this host's node has caught up",
		usage:   "[--config FILE]",
		help: `
It exits with 0 if the node is the serving primary, or a standby that has caught up
and streams from it. Wait for that before you restart the next node.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			return func(ctx context.Context, _ []string) error { return checkReady(ctx, *path) }
		},
	})
}

func checkReady(ctx context.Context, path string) error {
	file, err := config.Load(path)
	if err != nil {
		return err
	}
	self, err := file.Self()
	if err != nil {
		return err
	}
	status, err := clusterStatus(ctx, file)
	if err != nil || !status.Serving {
		return cmp.Or(err, errors.New("no primary is serving"))
	}
	for _, n := range status.Nodes {
		if n.Name != self.Name {
			continue
		} else if n.Name == status.Primary || n.Role == "standby" && n.Streaming {
			return nil
		}
		return fmt.Errorf("%s has not caught up: its role is %q", n.Name, n.Role)
	}
	return fmt.Errorf("%s is not a member", self.Name)
}
