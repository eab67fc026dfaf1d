// Command holdfast is the proxy, the agent and the tools around them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
)

// version is set by the release build, with -ldflags "-X main.version=...".
var version string

// A command is one subcommand. Its own file adds it with register, from init.
type command struct {
	name    string
	summary string // one line, for the list of commands
	usage   string // what follows the name, such as "--config FILE"
	help    string // paragraphs, for the command's --help

	// setup declares the flags and returns the function to run once they are
	// parsed. Its context ends at the first SIGINT or SIGTERM; another, a
	// second later, kills the process. args is empty unless takesArgs is set.
	setup     func(flags *flag.FlagSet) func(ctx context.Context, args []string) error
	takesArgs bool
}

var commands []command

func register(c command) { commands = append(commands, c) }

// usageError is a mistake on the command line. It exits with status 2.
type usageError string

func (e usageError) Error() string { return string(e) }

func main() {
	if os.Getpid() == 1 && len(os.Args) > 1 && (os.Args[1] == "agent" || os.Args[1] == "proxy") {
		os.Exit(runAsFirstProcess())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// One request to stop often arrives twice, as from a wrapper and from its process group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	os.Exit(dispatch(ctx, os.Args[1:]))
}

// dispatch runs the command that args name and returns the exit status.
func dispatch(ctx context.Context, args []string) int {
	if len(args) == 0 {
		printOverview(os.Stderr)
		return 2
	}
	switch args[0] {
	case "--version", "-version", "version":
		fmt.Println("holdfast", buildVersion())
		return 0
	case "--help", "-help", "-h", "help":
		if len(args) == 1 {
			printOverview(os.Stdout)
			return 0
		}
		args = []string{args[1], "--help"}
	}
	i := slices.IndexFunc(commands, func(c command) bool { return c.name == args[0] })
	if i < 0 {
		fmt.Fprintf(os.Stderr, "holdfast: there is no command %q\nRun 'holdfast --help' for the list.\n", args[0])
		return 2
	}
	c := commands[i]
	err := c.execute(ctx, args[1:])
	if err == nil {
		return 0
	}
	fmt.Fprintf(os.Stderr, "holdfast %s: %v\n", c.name, err)
	if _, ok := errors.AsType[usageError](err); ok {
		fmt.Fprintf(os.Stderr, "Run 'holdfast %s --help' for usage.\n", c.name)
		return 2
	}
	return 1
}

func (c command) execute(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet(c.name, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	run := c.setup(flags)

	// Flags may come after arguments, as in "member add db4 --config FILE".
	var positional []string
	for {
		err := flags.Parse(args)
		if errors.Is(err, flag.ErrHelp) {
			c.printHelp(flags)
			return nil
		}
		if err != nil {
			return usageError(err.Error())
		}
		if flags.NArg() == 0 {
			break
		}
		positional, args = append(positional, flags.Arg(0)), flags.Args()[1:]
	}
	if len(positional) > 0 && !c.takesArgs {
		return usageError(fmt.Sprintf("unexpected argument %q", positional[0]))
	}
	return run(ctx, positional)
}

func (c command) printHelp(flags *flag.FlagSet) {
	fmt.Printf("%s\n\nUsage:\n  holdfast %s %s\n", c.summary, c.name, c.usage)
	if c.help != "" {
		fmt.Printf("\n%s\n", strings.TrimSpace(c.help))
	}
	heading := "\nFlags:\n"
	flags.VisitAll(func(f *flag.Flag) {
		value, text := flag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "false", "0", "0s"}, f.DefValue) {
			text += " (default " + f.DefValue + ")"
		}
		fmt.Printf("%s  %s\n        %s\n", heading, strings.TrimSpace("--"+f.Name+" "+value), text)
		heading = ""
	})
}

func printOverview(w io.Writer) {
	var list strings.Builder
	slices.SortFunc(commands, func(a, b command) int { return strings.Compare(a.name, b.name) })
	for _, c := range commands {
		fmt.Fprintf(&list, "  %-12s%s\n", c.name, c.summary)
	}
	_, _ = fmt.Fprintf(w, `Holdfast pools PostgreSQL connections, sends reads to replicas, and carries
transactions across the death of the primary.

Usage:
  holdfast COMMAND [flags]

Commands:
%s
New here? 'holdfast demo' shows a failover under load, and 'holdfast up --dir DIR'
starts a cluster on this machine for your own application.

'holdfast COMMAND --help' explains a command. 'holdfast --version' prints the version.
`, &list)
}

func buildVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(devel)"
}
