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
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/statements"
)

func init() {
	register(command{
		name:    "top",
		summary: "List the statements that cost most, over all nodes",
		usage:   "[--config FILE] [--by time|calls|rows] [--for DURATION] [--limit N] [--own] [--json]",
		help: `
Each server's pg_stat_statements has only what that server ran, and the standbys run
most reads. This sums them, and sets Holdfast's own statements apart. The servers must
preload the module, and one database must have the extension.

If a node cannot be read, it lists the rest and exits with 1.`,
		setup: setupTop,
	})
}

var topOrders = map[string]func(statements.Use) float64{
	"time":  func(u statements.Use) float64 { return u.Seconds },
	"calls": func(u statements.Use) float64 { return float64(u.Calls) },
	"rows":  func(u statements.Use) float64 { return float64(u.Rows) },
}

func setupTop(flags *flag.FlagSet) func(context.Context, []string) error {
	path := configFlag(flags)
	by := flags.String("by", "time", "the `ORDER`: time, calls or rows")
	span := flags.Duration("for", 0, "count only the next `DURATION`, and not all since each node's last reset")
	limit := flags.Int("limit", 20, "list `N` statements")
	own := flags.Bool("own", false, "list Holdfast's own statements, and not the applications'")
	asJSON := flags.Bool("json", false, "print the list as JSON, with each node's part")
	return func(ctx context.Context, _ []string) error {
		measure := topOrders[*by]
		if measure == nil || *limit < 1 || *span < 0 {
			return usageError("--by is time, calls or rows, and --limit and --for are above zero")
		}
		f, err := config.Load(*path)
		if err != nil {
			return err
		}
		agents, err := client.New(f.Control(slog.New(slog.DiscardHandler)))
		if err != nil {
			return err
		}
		defer agents.Close()
		status, err := agents.Status(ctx)
		if err != nil {
			return err
		}
		readings, missing := readStatements(ctx, f, status.Nodes, *span)
		if len(readings) == 0 {
			return missing
		}
		totals := statements.Sum(readings)
		var applications, holdfast statements.Use
		for _, t := range totals {
			if t.Own {
				holdfast.Add(t.Use)
			} else {
				applications.Add(t.Use)
			}
		}
		totals = slices.DeleteFunc(totals, func(t statements.Total) bool { return t.Own != *own })
		slices.SortFunc(totals, func(a, b statements.Total) int {
			return cmp.Or(cmp.Compare(measure(b.Use), measure(a.Use)), cmp.Compare(a.ID, b.ID))
		})
		if totals = totals[:min(len(totals), *limit)]; *asJSON {
			err = json.NewEncoder(os.Stdout).Encode(map[string]any{"statements": totals, "applications": applications, "own": holdfast})
		} else {
			err = printTop(os.Stdout, totals, status.Primary)
			fmt.Printf("\nApplications: %d calls in %.3f s. Holdfast's own: %d calls in %.3f s.\n", applications.Calls, applications.Seconds, holdfast.Calls, holdfast.Seconds)
		}
		if missing != nil {
			missing = fmt.Errorf("the sums are incomplete: %w", missing)
		}
		return errors.Join(err, missing)
	}
}

// readStatements returns what it could read, beside why it could not read the rest.
func readStatements(ctx context.Context, f *config.File, nodes []control.NodeStatus, span time.Duration) (readings map[string]statements.Reading, missing error) {
	read := func(n control.NodeStatus) (statements.Reading, error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		login, err := superuserOf(f, cmp.Or(f.Routes[n.SQLAddr], n.SQLAddr))
		if err != nil {
			return nil, err
		}
		return statements.Read(ctx, login)
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	readings = map[string]statements.Reading{}
	for _, n := range nodes {
		all.Go(func() {
			reading, err := read(n)
			if first := reading; err == nil && span > 0 {
				_ = wait.Sleep(ctx, span) // if that is cut short, so is the next
				reading, err = read(n)
				reading = reading.Since(first)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				missing = errors.Join(missing, fmt.Errorf("%s: %w", n.Name, err))
			} else {
				readings[n.Name] = reading
			}
		})
	}
	all.Wait()
	return readings, missing
}

// superuserOf logs in to a server as its agent does.
func superuserOf(f *config.File, addr string) (*pgx.ConnConfig, error) {
	identity, err := control.NewIdentity(f.Secret.Reveal())
	if err != nil {
		return nil, errors.Join(f.RequireSecret(), err)
	}
	u := url.URL{Scheme: "postgres", User: url.UserPassword(engine.AgentRole, identity.Password(engine.AgentRole)), Host: addr, Path: "postgres", RawQuery: "sslmode=prefer"}
	methods := "scram-sha-256" // which does not give the password away
	if f.UnderPatroni() {
		u.User, methods = url.UserPassword(f.Agent.PatroniUser, f.Agent.SuperuserPassword.Reveal()), "!password"
	}
	login, err := pgx.ParseConfig(u.String())
	if err != nil {
		return nil, err
	}
	login.RequireAuth = methods
	return pgservices.Harden(login), nil
}

func printTop(out io.Writer, totals []statements.Total, primary string) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "SECONDS\tCALLS\tMEAN MS\tROWS\tON STANDBYS\tDATABASE\tUSER\tSTATEMENT")
	for _, t := range totals {
		calls := float64(max(t.Calls, 1))
		fmt.Fprintf(w, "%.3f\t%d\t%.3f\t%d\t%.0f%%\t%s\t%s\t%.120s\n", t.Seconds, t.Calls, 1000*t.Seconds/calls, t.Rows, 100*float64(t.Calls-t.Nodes[primary].Calls)/calls,
			printable(t.Database), printable(t.User), printable(strings.Join(strings.Fields(t.Text), " ")))
	}
	return w.Flush()
}
