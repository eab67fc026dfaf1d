package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"text/tabwriter"
	"time"

	"holdfast/internal/config"
	"holdfast/internal/control"
	"holdfast/internal/control/client"
)

const commitTime = "2006-01-02T15:04:05.000000Z07:00"

func init() {
	register(command{
		name:    "commits",
		summary: "List the last commit of each client of a lost proxy",
		usage:   "PROXY [--config FILE] [--span DURATION] [--before TIME] [--json]",
		help: `
A client whose proxy's host is lost cannot know whether its last commit took effect.
This reads the answer from the primary's write-ahead log, so run it soon. The rows
that a transaction wrote have its XID as their xmin.`,
		takesArgs: true,
		setup:     setupCommits,
	})
}

func setupCommits(flags *flag.FlagSet) func(context.Context, []string) error {
	var request control.CommitsRequest
	path := configFlag(flags)
	flags.DurationVar(&request.Span, "span", 10*time.Second, "how far to look back from the proxy's last commit")
	flags.TextVar(&request.Before, "before", time.Time{}, "pass over commits from this `TIME` on, as in 2030-01-31T12:00:00Z; for a proxy that is back")
	flags.Lookup("before").DefValue = ""
	asJSON := flags.Bool("json", false, "print the list as JSON")
	return func(ctx context.Context, args []string) error {
		if len(args) != 1 || request.Span <= 0 {
			return usageError("give one proxy's name, as 'holdfast status' showed it, and a --span above zero")
		}
		request.Proxy = args[0]
		file, err := config.Load(*path)
		if err != nil {
			return err
		}
		access := file.Control(slog.New(slog.DiscardHandler))
		if identity, err := control.NewIdentity(access.Secret); err == nil { // or else the request is refused
			request.Key = new(identity.Proxies().AuthorKey())
		}
		agents, err := client.New(access)
		if err != nil {
			return err
		}
		defer agents.Close()
		commits, err := agents.LastCommits(ctx, request)
		shortenXIDs(commits.Last)
		shortenXIDs(commits.Unsigned)
		switch {
		case err != nil:
			return err
		case len(commits.Last) == 0:
			return fmt.Errorf("the log has no commit through a proxy named %q since it begins, at %s%s", request.Proxy, commits.LogStart.Format(commitTime), describeUnnamed("; ", commits))
		case *asJSON:
			return json.NewEncoder(os.Stdout).Encode(commits)
		}
		return printCommits(os.Stdout, commits)
	}
}

// shortenXIDs gives each XID the form of a row's xmin.
func shortenXIDs(lines []control.Commit) {
	for i, c := range lines {
		lines[i].XID, lines[i].FullXID = uint64(uint32(c.XID)), c.XID
	}
}

func printCommitLines(w io.Writer, lines []control.Commit) {
	fmt.Fprintln(w, "CLIENT\tPID\tXID\tCOMMITTED")
	for _, c := range lines {
		xid, when := fmt.Sprint(c.XID), c.Time.UTC().Format(commitTime)
		if c.Time.IsZero() {
			when = "not yet; ask again"
		} else if c.Called {
			xid, when = "?", "perhaps, by a CALL, DO or statement that is not understood, which began at "+when
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", c.Address, c.PID, xid, when)
	}
}

func printCommits(out io.Writer, commits control.Commits) error {
	const unsigned = "The following lines are not signed. They are from a proxy of commit e453cbd, or a role has forged them."
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if commits.NoneSigned {
		fmt.Fprintln(w, unsigned)
	}
	printCommitLines(w, commits.Last)
	if len(commits.Unsigned) > 0 {
		fmt.Fprintln(w, unsigned)
		printCommitLines(w, commits.Unsigned)
	}
	if !commits.LogStart.IsZero() {
		fmt.Fprintf(w, "The log goes back only to %s.\n", commits.LogStart.UTC().Format(commitTime))
	}
	if !commits.CallsFrom.IsZero() {
		fmt.Fprintf(w, "A CALL or DO that began before %s may have no line.\n", commits.CallsFrom.UTC().Format(commitTime))
	}
	if commits.Unnamed > 0 {
		fmt.Fprintln(w, describeUnnamed("", commits)+".")
	}
	return w.Flush()
}

func describeUnnamed(lead string, commits control.Commits) string {
	if commits.Unnamed == 0 {
		return ""
	}
	const shown = 10
	return fmt.Sprintf("%s%d transactions name no client, and may be of statements that commit by themselves, such as CALL; their XIDs begin with %v",
		lead, commits.Unnamed, commits.UnnamedXIDs[:min(shown, len(commits.UnnamedXIDs))])
}
