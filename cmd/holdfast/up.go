package main

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"holdfast/internal/tools/local"
)

func init() {
	register(command{
		name:    "up",
		summary: "Run a whole cluster on this machine",
		usage:   "--dir DIR [flags]",
		help: `
Starts a primary, its standbys, their agents and the proxies, each as a process of
its own, on loopback ports from --port to --port+199. It stays in the foreground,
restarts a member that dies, and stops them all on Ctrl-C or SIGTERM. An existing
DIR is reopened with its data, its engine and its nodes.

Once a write can commit, DIR/cluster.json lists the connection URLs, with their
password, and the process ids. Logs are in DIR/logs and configurations in DIR/conf.`,
		setup: setupUp,
	})
}

func setupUp(flags *flag.FlagSet) func(context.Context, []string) error {
	var o local.Options
	flags.StringVar(&o.Dir, "dir", "", "`DIR` holds the data, and is made if it is missing")
	flags.StringVar(&o.Engine, "engine", "", "`builtin|postgres` is the database (default "+local.DefaultEngine+")")
	flags.StringVar(&o.PGBin, "pg-bin", "", "`DIR` holds PostgreSQL's programs (default: the newest installed)")
	flags.IntVar(&o.Proxies, "proxies", local.DefaultProxies, "run `N` proxies, on consecutive ports")
	flags.IntVar(&o.Replicas, "replicas", local.DefaultReplicas, "give a new cluster `N` standbys; failover needs 2")
	flags.IntVar(&o.Zones, "zones", 0, "deal the nodes and the proxies into `N` zones in turn")
	flags.IntVar(&o.Regions, "regions", 0, "give a new cluster `N` regions, 2 at most, each with --replicas + 1 nodes")
	flags.IntVar(&o.Backends, "backends", local.DefaultBackends, "let all proxies together hold `N` server connections")
	flags.IntVar(&o.Port, "port", local.DefaultPort, "the first proxy listens on `PORT`")
	flags.BoolVar(&o.NoRestart, "no-restart", false, "leave a member that dies down")
	flags.StringVar(&o.Base, "config", "", "take further proxy and agent settings from `FILE`")

	return func(ctx context.Context, _ []string) error {
		switch {
		case o.Dir == "":
			return usageError("--dir is required")
		case o.Backends < 1 || o.Port < 1:
			return usageError("--backends and --port must be at least 1")
		}
		o.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
		fmt.Printf("Starting a cluster in %s; its logs are in %s.\n", o.Dir, filepath.Join(o.Dir, "logs"))
		cluster, err := local.Start(ctx, o)
		if err != nil {
			if ctx.Err() != nil {
				return nil // stopped as asked
			}
			return err
		}
		defer cluster.Stop()
		flags.Visit(func(f *flag.Flag) {
			if replicas := len(cluster.Info().Nodes)/max(1, cluster.Regions()) - 1; f.Name == "replicas" && replicas != o.Replicas {
				fmt.Printf("--replicas applies only to a new cluster. This one keeps its %d.\n", replicas)
			}
		})
		printWelcome(cluster, o.Dir)
		<-ctx.Done()
		fmt.Println("Stopping.")
		cluster.Stop()
		return cluster.Loss()
	}
}

// printWelcome leaves the password out, since this output often ends in a log.
func printWelcome(cluster *local.Cluster, dir string) {
	info := cluster.Info()
	fmt.Printf("Ready. Engine: %s. Nodes: %d. Proxies: %d. Ctrl-C stops them.\n\n", cluster.Engine(), len(info.Nodes), len(info.Proxies))
	fmt.Printf("  URLs         %s\n", filepath.Join(dir, "cluster.json"))
	fmt.Printf("  Status       holdfast status --dir %q\n", dir)
	if len(info.Proxies) > 0 {
		fmt.Printf("  Connect      psql \"$(holdfast status --dir %q --dsn)\"\n", dir)
		fmt.Printf("  Status page  %s\n", info.Proxies[0].HTTP)
	}
	fmt.Println()
}
