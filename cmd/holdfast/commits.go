package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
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
that a transaction wrote have its XID as their xmin.

If the log cannot prove that the list is whole, it says "incomplete" and exits with 1.`,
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
		if err != nil {
			return err
		} else if len(commits.Last) == 0 && len(commits.DisputedXIDs) == 0 {
			return errors.Join(fmt.Errorf("the log has no commit through a proxy named %q", request.Proxy), incompleteness(commits))
		}
		shortenXIDs(commits.Last)
		incomplete := incompleteness(commits)
		if *asJSON {
			err = json.NewEncoder(os.Stdout).Encode(struct {
				control.Commits
				Incomplete bool `json:"incomplete,omitempty"`
			}{commits, incomplete != nil})
		} else {
			err = printCommits(os.Stdout, commits)
		}
		return errors.Join(err, incomplete)
	}
}

// shortenXIDs gives each XID the form of a row's xmin.
func shortenXIDs(lines []control.Commit) {
	for i, c := range lines {
		lines[i].XID, lines[i].FullXID = uint64(uint32(c.XID)), c.XID
	}
}

func printCommits(out io.Writer, commits control.Commits) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "CLIENT\tPID\tXID\tCOMMITTED")
	for _, c := range commits.Last {
		xid, when := fmt.Sprint(c.XID), c.Time.UTC().Format(commitTime)
		if c.Time.IsZero() {
			when = "not yet; ask again"
		} else if c.Called {
			xid, when = "?", "perhaps, by a CALL, DO or statement that is not understood, which began at "+when
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", c.Address, c.PID, xid, when)
	}
	if !commits.Since.IsZero() {
		fmt.Fprintf(w, "Commits before %s are not listed.\n", commits.Since.UTC().Format(commitTime))
	}
	return w.Flush()
}

// incompleteness says why a commit that has no line may have taken effect all the same, or returns nil.
func incompleteness(commits control.Commits) error {
	const shown = 10
	var reasons []string
	if xids := commits.UnnamedXIDs; len(xids) > 0 {
		reasons = append(reasons, fmt.Sprintf("%d commits name no client, and may be of statements that commit by themselves, such as CALL; their XIDs begin with %v",
			commits.Unnamed, xids[:min(shown, len(xids))]))
	}
	if xids := commits.DisputedXIDs; len(xids) > 0 {
		reasons = append(reasons, fmt.Sprintf("a role has logged a marker again, so no line can be given for the XIDs that begin with %v", xids[:min(shown, len(xids))]))
	}
	if xids := commits.UndatedXIDs; len(xids) > 0 {
		reasons = append(reasons, fmt.Sprintf("a proxy of an earlier release does not date its markers, so a role may have copied those of the XIDs that begin with %v", xids[:min(shown, len(xids))]))
	}
	if !commits.LogStart.IsZero() {
		reasons = append(reasons, "the log goes back only to "+commits.LogStart.UTC().Format(commitTime))
	}
	if reasons == nil {
		return nil
	}
	return errors.New("the list is incomplete, so look for a client's rows before you repeat its work:\n  " + strings.Join(reasons, "\n  "))
}
