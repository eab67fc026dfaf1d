package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/tools/local"
)

// shownFailovers is how many of the latest failovers the table lists.
const shownFailovers = 10

func init() {
	register(command{
		name:    "status",
		summary: "Show the nodes, the proxies and past failovers",
		usage:   "[--config FILE | --dir DIR] [--json | --dsn]",
		help:    `Asks the agents, so it works with every proxy down. It exits with 1 unless a primary is serving.`,
		setup:   setupStatus,
	})
}

func setupStatus(flags *flag.FlagSet) func(context.Context, []string) error {
	path := configFlag(flags)
	dir := flags.String("dir", "", "the `DIR` of a cluster run by 'holdfast up', in place of --config")
	asJSON := flags.Bool("json", false, "print everything as JSON")
	onlyDSN := flags.Bool("dsn", false, "with --dir, print only the first proxy's URL, password included")

	return func(ctx context.Context, _ []string) error {
		if *dir != "" {
			info, err := local.ReadInfo(*dir)
			if err != nil {
				return err
			}
			if *onlyDSN {
				return printDSN(info)
			}
			*path = local.ConfigPath(*dir, info.Nodes[0].Name)
		} else if *onlyDSN {
			return usageError("--dsn needs --dir")
		}
		file, err := config.Load(*path)
		if err != nil {
			return err
		}
		status, err := clusterStatus(ctx, file)
		if err != nil {
			return err
		}
		if *asJSON {
			out := json.NewEncoder(os.Stdout)
			out.SetIndent("", "  ")
			err = out.Encode(status)
		} else {
			err = printStatus(os.Stdout, status)
		}
		if err == nil && !status.Serving {
			err = errors.New("no primary is serving")
		}
		return err
	}
}

func clusterStatus(ctx context.Context, file *config.File) (control.Status, error) {
	agents, err := client.New(file.Control(slog.New(slog.DiscardHandler)))
	if err != nil {
		return control.Status{}, err
	}
	defer agents.Close()
	return agents.Status(ctx)
}

func printDSN(info local.Info) error {
	if len(info.Proxies) == 0 {
		return errors.New("the cluster has no proxy")
	}
	_, err := fmt.Println(info.Proxies[0].DSN)
	return err
}

func printRegions(w io.Writer, r *control.RegionStatus) {
	if r == nil {
		return
	}
	fmt.Fprintf(w, "The home region is %s.", r.Home)
	if lag := r.Lag; lag != nil {
		least := ""
		if lag.AtLeast {
			least = "at least "
		}
		fmt.Fprintf(w, " Region %s is %s%.1f s and %s behind.", r.Far, least, lag.Seconds, humanize.IBytes(lag.Bytes))
	}
	if fmt.Fprintln(w); r.Moving {
		fmt.Fprintf(w, "The home is moving to %s. 'holdfast switchover --region %s' takes that back.\n", r.Far, r.Home)
	}
}

func printStatus(out io.Writer, s control.Status) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	voters := slices.DeleteFunc(slices.Clone(s.Nodes), func(n control.NodeStatus) bool { return n.NoVote })
	// The column is there only in a cluster that has zones.
	zoned := slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Zone != "" })
	withZone := func(name, zone string) string {
		if !zoned {
			return name
		}
		return name + "\t" + cmp.Or(printable(zone), "-")
	}
	switch {
	case s.Serving:
		fmt.Fprintf(w, "Epoch %d: %s is the primary, and commits wait for %d of %d standbys.\n", s.Epoch, s.Primary, s.Quorum, len(voters)-1)
		if s.Successor != "" {
			fmt.Fprintf(w, "Its successor is %s.\n", s.Successor)
		}
		if c := s.Commits; c.Mode == commitmode.Async {
			fmt.Fprintln(w, "The commit mode is async: the proxies do that waiting, and the server does not.")
		} else if c.Mode != "" {
			fmt.Fprintf(w, "The commit mode is %s.\n", c.Mode)
		}
		if s.Commits.Exposed {
			fmt.Fprintln(w, "The proxies hold the primary's replies, for a statement that commits by itself or signals a backend.")
		}
	case s.Epoch > 0:
		fmt.Fprintf(w, "No primary is serving. The last was %s, in epoch %d.\n", s.Primary, s.Epoch)
	default:
		fmt.Fprintln(w, "No primary is serving, and this agent knows of none before.")
	}

	if s.Trial {
		fmt.Fprintf(w, "The cluster is a trial: %s.\n", cluster.TrialLimits)
	}

	printRegions(w, s.Regions)
	withRegion := func(name, region string) string {
		if !slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Region != "" }) {
			return name
		}
		return name + "\t" + cmp.Or(printable(region), "-")
	}

	fmt.Fprintln(w, withZone(withRegion("\nNODE", "REGION"), "ZONE")+"\tROLE\tADDRESS\tPOSITION\tLAG\tREADS\tPROMOTABLE\t")
	for _, n := range s.Nodes {
		position, lag, reads, promotable := "-", "-", "no", "-"
		if n.Position != 0 {
			position = n.Position.String()
		}
		if n.Streaming {
			lag = humanize.IBytes(n.LagBytes)
		}
		if n.Readable || s.Serving && n.Name == s.Primary {
			reads = "yes"
		}
		if n.Obstacle != "" {
			promotable = "no"
		} else if n.Promotable != nil {
			promotable = "yes"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", withZone(withRegion(n.Name, n.Region), n.Zone), n.Role, n.SQLAddr, position, lag, reads, promotable, n.Detail)
	}
	for _, n := range s.Nodes {
		if n.Obstacle != "" && n.Obstacle != n.Detail {
			fmt.Fprintf(w, "%s cannot be promoted: %s.\n", n.Name, n.Obstacle)
		}
	}

	fmt.Fprintf(w, "\n%s\tSHARE OF %d\tHELD\tWANTED\tBUSY\n", withZone("PROXY", "ZONE"), s.Budget)
	for _, p := range s.Proxies {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\n", withZone(p.Name, p.Zone), p.Share, p.Held, p.Wanted, p.Busy)
	}
	if len(s.Proxies) == 0 {
		fmt.Fprintln(w, "(none)")
	}

	if len(s.Failovers) > 0 {
		fmt.Fprintln(w, "\nEPOCH\tOPENED\tFROM\tTO\tTOOK\tREASON")
	}
	for _, f := range s.Failovers[max(0, len(s.Failovers)-shownFailovers):] {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\n", f.Epoch, f.At.Local().Format(time.DateTime), f.From, f.To, f.Took.Round(time.Millisecond), f.Reason)
	}
	return w.Flush()
}
