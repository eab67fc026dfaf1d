package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"holdfast/internal/tools/assess"
)

func init() {
	register(command{
		name:    "assess",
		summary: "Tell how an existing server and its applications would fare",
		usage:   "--dsn URL [--log FILE...] [--prefix TEXT] [--statements N] [--json]",
		help: `
It lists what would stop an adoption. With the server's log, it also gives the shares
of transactions that would run on replicas, pin a backend or not be replayed, and the
statements at fault. It writes nothing, needs no privilege and prints no values.

To have the server log one transaction in a hundred:
  ALTER SYSTEM SET log_transaction_sample_rate = 0.01;
  ALTER SYSTEM SET log_parameter_max_length = 0;
  SELECT pg_reload_conf();

It exits with 1 if something would stop an adoption.`,
		takesArgs: true,
		setup:     setupAssess,
	})
}

func setupAssess(flags *flag.FlagSet) func(context.Context, []string) error {
	var logs []string
	dsn := flags.String("dsn", "", "the `URL` of the server itself, and not of a pooler")
	flags.Func("log", "a `FILE` of its log, as stderr, csvlog or jsonlog, or - for standard input; more may follow, oldest first", func(path string) error {
		logs = append(logs, path)
		return nil
	})
	prefix := flags.String("prefix", "", "the log_line_prefix `TEXT` under which the log was written, if the server's is another now")
	statements := flags.Int("statements", 10, "list the `N` most frequent statements of each kind")
	asJSON := flags.Bool("json", false, "print the whole report as JSON")
	return func(ctx context.Context, more []string) error {
		if *dsn == "" || *statements < 1 || len(logs) == 0 && len(more) > 0 {
			return usageError("give --dsn, any files after --log, and a --statements above zero")
		}
		fmt.Fprintln(os.Stderr, "examining the server")
		a, err := assess.Begin(ctx, *dsn)
		if err != nil {
			return err
		}
		for _, path := range append(logs, more...) {
			if err := assessLog(ctx, a, path, *prefix); err != nil {
				return err
			}
		}
		report, err := a.Report()
		if err != nil {
			return err
		} else if *asJSON {
			err = json.NewEncoder(os.Stdout).Encode(report)
		} else {
			err = report.Print(os.Stdout, *statements)
		}
		if err == nil && len(report.Obstacles) > 0 {
			return errors.New("the server cannot be adopted as it is")
		}
		return err
	}
}

func assessLog(ctx context.Context, a *assess.Assessment, path, prefix string) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	p := &progress{from: file, name: file.Name()}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		p.of = " of " + humanize.Bytes(uint64(info.Size()))
	}
	if err := a.Read(ctx, p, prefix); err != nil {
		return fmt.Errorf("%s: %w", p.name, err)
	}
	return nil
}

// progress says now and then how much of a file has been read.
type progress struct {
	from     io.Reader
	name, of string
	read     uint64
	told     time.Time
}

func (p *progress) Read(into []byte) (int, error) {
	n, err := p.from.Read(into)
	if p.read += uint64(n); time.Since(p.told) > 2*time.Second {
		fmt.Fprintf(os.Stderr, "reading %s: %s%s\n", p.name, humanize.Bytes(p.read), p.of)
		p.told = time.Now()
	}
	return n, err
}
