package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/major"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/dirlock"
)

func init() {
	register(command{
		name:    "pg-upgrade",
		summary: "Take the database to a later major release of PostgreSQL",
		usage:   "--new-bin DIR [--rehearse | --standby-of TIMELINE] [--accept NAME]... [--config FILE]\n  holdfast pg-upgrade --undo [--config FILE]",
		help: `
With --rehearse, on any node of the running cluster, it upgrades a copy and deletes it.

For the upgrade itself, stop the proxies and then the agents, the primary's last, and
run it on the primary's host. It says what to do on the other hosts. It works on a copy,
so it needs room for one, and leaves the old database whole. --undo brings that back.
If it is interrupted, run it again, or start the agents.

Both stop at a slot or subscription that would be lost, and at a warning of pg_upgrade's,
until --accept names it.`,
		setup: setupPGUpgrade,
	})
}

func setupPGUpgrade(flags *flag.FlagSet) func(context.Context, []string) error {
	path := configFlag(flags)
	newBin := flags.String("new-bin", "", "the `DIR` of the new release's programs")
	rehearse := flags.Bool("rehearse", false, "upgrade a copy of the running server, and change nothing")
	timeline := flags.Uint64("standby-of", 0, "empty this node, so that it copies the primary that was upgraded on that `TIMELINE`")
	undo := flags.Bool("undo", false, "put this node's old files back; what the new cluster has committed is not in them")
	var accepted []string
	flags.Func("accept", "go on despite the loss or warning of that `NAME`", func(name string) error {
		accepted = append(accepted, name)
		return nil
	})
	return func(ctx context.Context, _ []string) error {
		if *undo == (*newBin != "") || *rehearse && *timeline != 0 || *undo && (*rehearse || *timeline != 0) {
			return usageError("give --new-bin, with at most one of --rehearse and --standby-of, or else --undo")
		}
		f, err := config.Load(*path)
		if err != nil {
			return err
		}
		self, err := f.Self()
		if err != nil {
			return err
		}
		a := f.Agent
		if f.UnderPatroni() || a.Engine != "postgres" {
			return errors.New("only an agent that runs PostgreSQL itself has its database upgraded")
		}
		identity, err := control.NewIdentity(f.Secret.Reveal())
		if err != nil {
			return err
		}
		node := engine.Options{Dir: filepath.Clean(a.Dir), DataDir: filepath.Clean(a.DataDir), BinDir: a.PGBin, RunAs: a.RunAs, Settings: a.ServerSettings(), AgentPassword: identity.Password(engine.AgentRole)}
		if !*rehearse {
			lock, err := dirlock.Take(a.Dir, 0o711, "stop the agents first: one is using")
			if err != nil {
				return err
			}
			defer lock.Close()
		}
		if *undo {
			if err := major.Undo(node); err != nil {
				return err
			}
			fmt.Println("The old files are back. Do the same on every node, and put back agent.pg_bin, etcd.cluster and the proxies' credential if you had changed them.")
			return nil
		}
		bin, err := filepath.Abs(*newBin)
		if err != nil {
			return err
		}
		if !*rehearse {
			if err := major.Mend(node); err != nil {
				return err
			}
			// The last run may have been cut before it could say so.
			switch last, wasPrimary, done := major.Awaiting(node); {
			case done && wasPrimary && *timeline == 0:
				sayUpgraded(f, bin, last)
				return nil
			case done && !wasPrimary && *timeline >= last:
				sayEmptied(bin)
				return nil
			}
		}
		upgrade, err := major.New(node, bin, accepted, os.Stderr)
		if err != nil {
			return err
		}
		began := time.Now()
		switch {
		case *rehearse:
			if err = rehearseUpgrade(ctx, f, upgrade, self.SQL); err == nil {
				fmt.Printf("The rehearsal succeeded in %v. The outage will be about that, and the time for a standby to copy the database.\n", time.Since(began).Round(time.Second))
			}
		case *timeline != 0:
			if err = upgrade.Standby(ctx, *timeline); err == nil {
				sayEmptied(bin)
			}
		default:
			err = upgradePrimary(ctx, f, upgrade, bin)
		}
		return err
	}
}

func rehearseUpgrade(ctx context.Context, f *config.File, upgrade *major.Upgrade, own string) error {
	agents, err := client.New(f.Control(slog.New(slog.DiscardHandler)))
	if err != nil {
		return err
	}
	defer agents.Close()
	status, err := agents.Status(ctx)
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if n.Name == status.Primary {
			return upgrade.Rehearse(ctx, cmp.Or(f.Routes[own], own), cmp.Or(f.Routes[n.SQLAddr], n.SQLAddr))
		}
	}
	return errors.New("the cluster has no primary")
}

func upgradePrimary(ctx context.Context, f *config.File, upgrade *major.Upgrade, bin string) error {
	agents, err := client.New(f.Control(slog.New(slog.DiscardHandler)))
	if err != nil {
		return err
	}
	defer agents.Close()
	if _, err := agents.Status(ctx); err == nil {
		return errors.New("an agent of the cluster is running; stop them all first")
	}
	timeline, err := upgrade.Primary(ctx)
	if err == nil {
		sayUpgraded(f, bin, timeline)
	}
	return err
}

func sayEmptied(bin string) {
	fmt.Printf("This node will copy the upgraded primary. Set agent.pg_bin = %q before its agent starts.\n", bin)
}

func sayUpgraded(f *config.File, bin string, timeline uint64) {
	etcd := ""
	if len(f.Etcd.Endpoints) > 0 {
		etcd = " and give etcd.cluster a new name"
	}
	analyze := "--analyze-in-stages"
	text, _ := os.ReadFile(filepath.Join(f.Agent.DataDir, "PG_VERSION"))            // the upgrade has just written it
	if release, _ := strconv.Atoi(strings.TrimSpace(string(text))); release >= 18 { // which keeps most statistics
		analyze += " --missing-stats-only, then vacuumdb --all --analyze-only"
	}
	fmt.Printf(`The database is upgraded. Now:
  1. On each other node: holdfast pg-upgrade --new-bin %s --standby-of %d
  2. On every node, set agent.pg_bin = %[1]q%[3]s, and start the agent.
  3. Once the cluster serves, give the proxies what 'holdfast credential' prints, and start them.
  4. Run vacuumdb --all %[4]s, and take a base backup.
Until you delete the folders named *.before-upgrade, --undo brings the old cluster back.
`, bin, timeline, etcd, analyze)
}
