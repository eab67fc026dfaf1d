package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/agent"
	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/config"
)

func init() {
	register(command{
		name:    "adopt",
		summary: "Found a cluster on a backup, as a trial or in place of its source",
		usage:   "--trial|--replace [--config FILE]",
		help: `
Run it on the node whose agent.data_dir holds the backup, the snapshot or the upgraded
database, before its agent starts or while that refuses the database. It holds for
those files only, and until their cluster has opened.

A trial archives nothing, runs no subscriptions, and is served only by proxies whose
credential names it. A replacement takes over the archive, the subscriptions, and the
proxies whose credential names no cluster. Stop the source's cluster for good first:
--replace is refused while one of its servers answers.

--replace also turns a running trial into a replacement.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			trial := flags.Bool("trial", false, "leave what belongs to the source's cluster alone")
			replace := flags.Bool("replace", false, "take the place of the source's cluster, which is gone for good")
			return func(ctx context.Context, _ []string) error {
				if *trial == *replace {
					return usageError("say --trial or --replace")
				}
				f, err := config.Load(*path)
				if err != nil {
					return err
				}
				if *trial {
					return adopt(ctx, f, postgres.Trial)
				}
				return adopt(ctx, f, postgres.Replace)
			}
		},
	})
}

func adopt(ctx context.Context, f *config.File, order postgres.Order) error {
	if _, err := f.Self(); err != nil {
		return err
	}
	a := f.Agent
	if f.UnderPatroni() || a.Engine != "postgres" {
		return errors.New("only an agent that runs PostgreSQL itself adopts a database")
	}
	node := engine.Options{Dir: a.Dir, DataDir: a.DataDir, BinDir: a.PGBin, RunAs: a.RunAs, Settings: a.ServerSettings(), Log: f.Logger()}
	if own, err := bindingOf(f); err != nil {
		return err
	} else if own.Cluster != "" {
		return adoptOpened(ctx, f, node, order)
	}
	if order == postgres.Replace {
		if err := checkSourceGone(ctx, f, node); err != nil {
			return err
		}
	}
	if err := postgres.GiveOrder(node, order); err != nil {
		return err
	}
	if order == postgres.Trial {
		fmt.Printf("The cluster that is founded on %s will be a trial.\n", a.DataDir)
	} else {
		fmt.Printf("The cluster that is founded on %s will replace the one that it came from.\n", a.DataDir)
	}
	return nil
}

// checkSourceGone leaves out the new cluster's own servers, which may have the addresses of the old one's.
func checkSourceGone(ctx context.Context, f *config.File, node engine.Options) error {
	err := postgres.CheckSourceGone(ctx, node, func(addr string) string {
		if slices.ContainsFunc(f.Nodes, func(n config.Node) bool { return n.SQL == addr }) {
			return ""
		}
		return cmp.Or(f.Routes[addr], addr)
	})
	if errors.Is(err, postgres.ErrSourceUnknown) {
		fmt.Printf("Warning: %v, so Holdfast cannot tell whether that has stopped. Make sure of it, or both will write to one archive.\n", err)
		return nil
	}
	return err
}

func adoptOpened(ctx context.Context, f *config.File, node engine.Options, order postgres.Order) error {
	const anew = "to found a new cluster, first stop all agents, and delete agent.json and etcd in every agent.dir"
	client, err := agent.NewClient(f.Control(f.Logger()))
	if err != nil {
		return err
	}
	record, err := client.Record(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("this node belongs to a cluster that has opened, and %w; %s", err, anew)
	case !record.Trial:
		return errors.New("this node belongs to a cluster that has opened, and is no trial; " + anew)
	case order == postgres.Trial:
		fmt.Println("The cluster is a trial already.")
		return nil
	}
	if err := checkSourceGone(ctx, f, node); err != nil {
		return err
	}
	if err := postgres.ClaimArchive(ctx, node, record); err != nil {
		return err
	}
	if err := client.EndTrial(ctx); err != nil {
		return err
	}
	// An agent that is restarted before it has heard would start its server as a trial again.
	for deadline := time.Now().Add(10 * time.Second); postgres.IsTrial(node.DataDir) && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	fmt.Println("The cluster is no longer a trial. Its archive and subscriptions begin once you have restarted each agent, the standbys first. Then take a base backup.")
	return nil
}
