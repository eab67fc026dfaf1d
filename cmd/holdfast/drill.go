package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"holdfast/internal/drill"
	"holdfast/internal/drill/history"
	"holdfast/internal/drill/report"
	"holdfast/internal/drill/traffic"
)

func init() {
	register(command{
		name:    "drill",
		summary: "Check the promises under load and faults",
		usage:   "[init | load | merge REPORT... | check RECORD] [flags]",
		help: `
The drill plays a freight dispatcher's traffic through real drivers, records what
every client sent and got, and checks that record and the final database against
each promise. It exits with status 1 if one was broken.

  drill init --dsn URL     replace the tables drill_trucks, drill_loads and drill_pings
  drill load --dsn URL...  run the traffic against any servers or poolers; the faults are yours
  drill merge REPORT...    join the --json reports of shards that ran together
  drill check RECORD       judge a --record file again`,
		takesArgs: true,
		setup:     func(flags *flag.FlagSet) func(context.Context, []string) error { return newDrillCommand(flags).run },
	})
}

type drillCommand struct {
	load             drill.Load
	trucks, rowBytes int
	outputs          drillOutputs
}

func newDrillCommand(flags *flag.FlagSet) *drillCommand {
	c := &drillCommand{load: drill.Load{Traffic: traffic.Defaults()}}
	c.outputs.declare(flags)
	declareTraffic(flags, &c.load.Traffic)
	flags.IntVar(&c.trucks, "trucks", 10_000, "rows that init puts in drill_trucks")
	flags.IntVar(&c.rowBytes, "row-bytes", 40, "padding that init puts in each row")
	flags.DurationVar(&c.load.Duration, "duration", 30*time.Second, "how long to run, after the warm-up")
	flags.Func("dsn", "`URL` of a proxy, pooler or server; repeat it to spread the sessions", appendTo(&c.load.Traffic.DSNs))
	flags.Func("audit-dsn", "`URL` from which load reads the final tables, if not a --dsn; repeat it for alternatives", appendTo(&c.load.AuditDSNs))
	flags.Func("start-at", "Unix `time` at which load starts its schedule, so that shards start together", func(text string) error {
		seconds, err := strconv.ParseFloat(text, 64)
		c.load.StartAt = time.UnixMilli(int64(seconds * 1000))
		return err
	})
	flags.Func("shard", "`I/N`: this load is process I of N on one database, counting from 0", func(text string) error {
		_, err := fmt.Sscanf(text+"\n", "%d/%d\n", &c.load.Traffic.Shard, &c.load.Traffic.Shards)
		return err
	})
	return c
}

func appendTo(list *[]string) func(string) error {
	return func(text string) error {
		*list = append(*list, text)
		return nil
	}
}

func declareTraffic(flags *flag.FlagSet, cfg *traffic.Config) {
	flags.IntVar(&cfg.Sessions, "sessions", cfg.Sessions, "client connections")
	flags.Float64Var(&cfg.Rate, "rate", cfg.Rate, "operations a second, sent on schedule whatever the replies do; 0 sends as fast as replies come")
	flags.Func("mix", "`name` of the workload: mixed (15% writes; the default), writes (all single statements), reads, or busy (50% writes)", cfg.SetMix)
	flags.Float64Var(&cfg.Slow, "slow", cfg.Slow, "share of reads that are slow, and left out of the waits")
	flags.DurationVar(&cfg.Think, "think", cfg.Think, "pause between the statements of a transaction")
	flags.DurationVar(&cfg.Warmup, "warmup", cfg.Warmup, "time at the start that is checked but not measured")
	flags.DurationVar(&cfg.Patience, "patience", cfg.Patience, "how long a client waits for one statement before it hangs up")
	flags.IntVar(&cfg.Settings, "settings", cfg.Settings, "settings that each session sets to values of its own, up to 256")
	flags.BoolVar(&cfg.CustomOnly, "custom-only", cfg.CustomOnly, "set only custom settings, and leave application_name alone")
	flags.BoolVar(&cfg.ReadSettings, "read-settings", cfg.ReadSettings, "have statements read the settings back; =false suits a pooler that loses them")
	flags.BoolVar(&cfg.Uneven, "uneven", cfg.Uneven, "give the last address three times the sessions of the first")
	flags.Float64Var(&cfg.Skew, "skew", cfg.Skew, "truck k is picked in proportion to (plateau+k)^-skew")
	flags.Float64Var(&cfg.Plateau, "plateau", cfg.Plateau, "see --skew; 1 makes the hottest row hottest")
	flags.Uint64Var(&cfg.Seed, "seed", cfg.Seed, "seed of the schedule, the keys and the faults")
	flags.Func("drivers", "comma-separated `list` from "+strings.Join(traffic.DriverNames(), ", ")+" (default all)", func(text string) error {
		cfg.Drivers = strings.Split(text, ",")
		return nil
	})
}

func (c *drillCommand) run(ctx context.Context, args []string) error {
	if err := c.load.Traffic.Validate(); err != nil {
		return usageError(err.Error())
	}
	if c.load.Duration <= 0 {
		return usageError("--duration must be positive")
	}
	var action string
	if len(args) > 0 {
		action, args = args[0], args[1:]
	}
	dsns := c.load.Traffic.DSNs
	switch {
	case action == "init" && len(args) == 0 && len(dsns) > 0:
		return traffic.CreateTables(ctx, dsns[0], c.trucks, c.rowBytes)
	case action == "load" && len(args) == 0 && len(dsns) > 0:
		record, err := c.load.Run(ctx)
		if err != nil {
			return err
		}
		return c.outputs.judge(record)
	case action == "merge" && len(args) > 0:
		return c.merge(args)
	case action == "check" && len(args) == 1:
		record, err := history.Load(args[0])
		if err != nil {
			return err
		}
		return c.outputs.judge(record)
	default:
		return usageError("init and load take --dsn, merge takes reports, and check takes one record")
	}
}

func (c *drillCommand) merge(paths []string) error {
	var shards []*report.Report
	for _, path := range paths {
		shard, err := report.Load(path)
		if err != nil {
			return err
		}
		shards = append(shards, shard)
	}
	return c.outputs.present(report.Merge(shards))
}

// drillOutputs names the files that a drill or a demo leaves.
type drillOutputs struct{ json, html, record string }

func (o *drillOutputs) declare(flags *flag.FlagSet) {
	flags.StringVar(&o.json, "json", "", "write the report to this `file` as JSON")
	flags.StringVar(&o.html, "html", "", "write the report and its timeline to this `file` as one page")
	flags.StringVar(&o.record, "record", "", "write every operation and the final tables to this `file`")
}

func (o *drillOutputs) judge(record *history.Record) error {
	var err error
	if o.record != "" {
		err = record.Save(o.record)
	}
	return errors.Join(err, o.present(report.Build(record)))
}

// present prints and saves the report, and fails unless it passed.
func (o *drillOutputs) present(r *report.Report) error {
	err := r.WriteText(os.Stdout)
	if o.json != "" {
		err = errors.Join(err, r.Save(o.json))
	}
	if o.html != "" {
		err = errors.Join(err, r.SaveHTML(o.html))
	}
	if !r.Passed() {
		err = errors.Join(err, errors.New("the check failed"))
	}
	return err
}
