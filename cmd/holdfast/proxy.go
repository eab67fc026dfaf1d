package main

import (
	"context"
	"flag"

	"holdfast/internal/config"
	"holdfast/internal/proxy"
)

func init() {
	register(command{
		name:    "proxy",
		summary: "Run a proxy, which applications connect to",
		usage:   "--config FILE",
		help: `A proxy stores nothing, and any number can run behind a TCP balancer or a
multi-host connection string.

Signals:
  SIGTERM  take no more connections, let running transactions finish, and exit
  SIGHUP   read the file again
  SIGUSR2  start the installed binary and move the clients to it, still connected;
           this process stays, and passes signals on`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			dryRun := flags.Bool("dry-run", false, "only check that a proxy could start from the file")
			return func(ctx context.Context, _ []string) error { return runProxy(ctx, *path, *dryRun) }
		},
	})
}

func runProxy(ctx context.Context, path string, dryRun bool) error {
	f, err := config.Load(path)
	if err != nil {
		return err
	}
	if dryRun {
		return proxy.Check(f)
	}
	p, err := proxy.New(f, path, buildVersion(), f.Logger())
	if err != nil {
		return err
	}
	return p.Run(ctx)
}
