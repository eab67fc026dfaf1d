package main

import (
	"context"
	"errors"
	"flag"
	"os"

	"holdfast/internal/proxy"
	"holdfast/internal/proxy/keeper"
	"holdfast/internal/shared/config"
)

func init() {
	register(command{
		name:    "proxy",
		summary: "Run a proxy, which applications connect to",
		usage:   "--config FILE",
		help: `A proxy stores nothing, and any number can run behind a TCP balancer or a
multi-host connection string.

It runs as two processes. This one is the keeper, and holds the clients' sockets.
If the worker crashes or hangs, the keeper starts another, which carries on with them.

Signals:
  SIGTERM  take no more connections, let running transactions finish, and exit
  SIGHUP   read the file again
  SIGUSR2  start the installed binary and move the clients to it, still connected;
           this process stays their keeper`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			dryRun := flags.Bool("dry-run", false, "only check that a proxy could start from the file")
			return func(ctx context.Context, _ []string) error { return runProxy(ctx, *path, *dryRun) }
		},
	})
}

func runProxy(ctx context.Context, path string, dryRun bool) error {
	switch {
	case dryRun:
		f, err := config.Load(path)
		if err != nil {
			return err
		}
		return proxy.Check(f)
	case keeper.IsWorker():
		p, err := proxy.New(path, buildVersion())
		if err != nil {
			return err
		}
		return p.Run(ctx)
	}
	return runKeeper(ctx, path)
}

// runKeeper leaves it to the worker to report a mistake in the file. A keeper that stands in must start whatever that holds.
func runKeeper(ctx context.Context, path string) error {
	f, err := config.Load(path)
	if err != nil {
		f = config.Default()
	}
	err = keeper.Run(ctx, path, f.Logger())
	if failed, is := errors.AsType[keeper.StartError](err); is {
		os.Exit(failed.Status)
	}
	return err
}
