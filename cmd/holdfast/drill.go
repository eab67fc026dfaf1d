package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"holdfast/internal/tools/drill"
	"holdfast/internal/tools/drill/fault"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
)

func init() {
	register(command{
		name:    "drill",
		summary: "Check the promises under load and faults",
		usage:   "[faults | init | load | merge REPORT... | check RECORD] [flags]",
		help: `
The drill plays a freight dispatcher's traffic through real drivers, records what
every client sent and got, and checks that record and the final database against
each promise. It exits with status 1 if one was broken.

  drill                    start a cluster of its own, and break it as --faults says
  drill faults             list the faults
  drill init --dsn URL     replace the tables drill_trucks, drill_loads and drill_pings,
                           or with --mix app the schemas drill_shared and drill_tenant_*,
                           or with --mix orm the schemas drill_orm and drill_orm_*
  drill load --dsn URL...  run the traffic against any servers or poolers; the faults are yours
  drill merge REPORT...    join the --json reports of shards that ran together
  drill check RECORD       judge a --record file again`,
		takesArgs: true,
		setup:     func(flags *flag.FlagSet) func(context.Context, []string) error { return newDrillCommand(flags).run },
	})
}

type drillCommand struct {
	load    drill.Load
	local   drill.Local
	faults  string
	hazards string
	writes  *float64 // overrides the mix, wherever the flag stands
	outputs drillOutputs
}

func newDrillCommand(flags *flag.FlagSet) *drillCommand {
	c := &drillCommand{load: drill.Load{Traffic: traffic.Defaults()}}
	c.outputs.declare(flags)
	declareTraffic(flags, &c.load.Traffic)
	flags.Func("writes", "`share` of operations that write, in place of the mix's own", func(text string) error {
		share, err := strconv.ParseFloat(text, 64)
		c.writes = &share
		return err
	})
	flags.IntVar(&c.local.Trucks, "trucks", 10_000, "rows in drill_trucks, or in all main tables of the app or orm mix")
	flags.IntVar(&c.local.RowBytes, "row-bytes", 40, "padding in each of them, or in each of their three lines")
	declareDrillCluster(flags, &c.local.Cluster)
	flags.IntVar(&c.local.Cluster.Proxies, "proxies", 3, "proxies in the drill's own cluster")
	flags.IntVar(&c.local.Cluster.Replicas, "replicas", 2, "standbys in it")
	flags.IntVar(&c.local.Cluster.Zones, "zones", 0, "zones into which its nodes and proxies are dealt")
	flags.IntVar(&c.local.Cluster.Backends, "backends", local.DefaultBackends, "its connection budget")
	flags.StringVar(&c.local.Cluster.Base, "config", "", "configuration `file` that each of its members starts from")
	flags.BoolVar(&c.local.Production, "production", false, "give its servers typical production settings: logging collector, archiving, extensions, timeouts and a German locale")
	flags.StringVar(&c.faults, "faults", "primary", "comma-separated `list` of faults and groups, or all, or none; -NAME takes one out")
	flags.StringVar(&c.hazards, "hazards", "", fmt.Sprintf("comma-separated `list` of risky habits that extra sessions play: all, none, or from %v; "+
		"-NAME takes one out (default all with a fault of the group hazard, or else none)", history.Hazards()))
	flags.IntVar(&c.local.Rounds, "rounds", 1, "play each fault at least this many times")
	flags.IntVar(&c.local.Failovers, "failovers", 0, "go on until there have been this many failovers")
	flags.DurationVar(&c.local.Calm, "calm", time.Second, "plain traffic before each fault")
	flags.DurationVar(&c.load.Duration, "duration", 10*time.Second, "how long to run after the warm-up; faults may take longer")
	flags.Func("dsn", "`URL` of a proxy, pooler or server; repeat it to spread the sessions", appendTo(&c.load.Traffic.DSNs))
	flags.Func("audit-dsn", "`URL` from which load reads the final tables, if not a --dsn; repeat it for alternatives", appendTo(&c.load.AuditDSNs))
	flags.Func("start-at", "Unix `time` at which load starts its schedule, so that shards start together; "+
		"with -, it prints \"ready\" once its sessions are open and reads the time from standard input", func(text string) (err error) {
		c.load.StartAt, err = drill.ParseStart(text, os.Stdin, os.Stdout)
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

func declareDrillCluster(flags *flag.FlagSet, opts *local.Options) {
	flags.StringVar(&opts.Engine, "engine", "builtin", "database under the cluster: builtin or postgres")
	flags.StringVar(&opts.PGBin, "pg-bin", "", "`folder` of PostgreSQL's programs (default the newest installed)")
	flags.IntVar(&opts.Port, "port", 16432, "first of the 200 loopback ports that the cluster may use")
	flags.StringVar(&opts.Dir, "dir", "", "new `folder` in which to keep the cluster and its logs (default a temporary one, kept only after a failure)")
}

func declareTraffic(flags *flag.FlagSet, cfg *traffic.Config) {
	flags.IntVar(&cfg.Sessions, "sessions", cfg.Sessions, "client connections")
	flags.Float64Var(&cfg.Rate, "rate", cfg.Rate, "operations a second, sent on schedule whatever the replies do; 0 sends as fast as replies come")
	flags.Func("mix", "`name` of the workload: mixed (15% writes; the default), writes (all single statements), reads, busy (50% writes), "+
		"tides (turns asynchronous commits on and off), app (hundreds of statements, in several schemas, zones and roles), "+
		"or orm (web requests as six frameworks send them); the last two need PostgreSQL", cfg.SetMix)
	flags.Func("without", "comma-separated `list` of what the orm mix leaves out, from "+strings.Join(traffic.ORMParts(), ", "), func(text string) error {
		cfg.Without = strings.Split(text, ",")
		return nil
	})
	flags.Float64Var(&cfg.Slow, "slow", cfg.Slow, "share of reads that are slow, and left out of the waits")
	flags.BoolVar(&cfg.Varied, "varied", cfg.Varied, "also write through COPY, pipelines, strings of statements, functions and DO; needs PostgreSQL")
	flags.DurationVar(&cfg.Think, "think", cfg.Think, "pause between the statements of a transaction")
	flags.DurationVar(&cfg.Warmup, "warmup", cfg.Warmup, "time at the start that is checked but not measured")
	flags.DurationVar(&cfg.Patience, "patience", cfg.Patience, "how long a client waits for one statement before it hangs up")
	flags.IntVar(&cfg.Settings, "settings", cfg.Settings, "settings that each session sets to values of its own, up to 256")
	flags.BoolVar(&cfg.CustomOnly, "custom-only", cfg.CustomOnly, "set only custom settings, and leave application_name alone")
	flags.BoolVar(&cfg.ReadSettings, "read-settings", cfg.ReadSettings, "have statements read the settings back; =false suits a pooler that loses them")
	flags.BoolVar(&cfg.HalfTLS, "half-tls", cfg.HalfTLS, "put half of the sessions on TLS, and the others not (always with a fault of the group keeper)")
	flags.BoolVar(&cfg.Uneven, "uneven", cfg.Uneven, "give the last address three times the sessions of the first")
	flags.Float64Var(&cfg.Skew, "skew", cfg.Skew, "truck k is picked in proportion to (plateau+k)^-skew")
	flags.Float64Var(&cfg.Plateau, "plateau", cfg.Plateau, "see --skew; 1 makes the hottest row hottest")
	flags.Uint64Var(&cfg.Seed, "seed", cfg.Seed, "seed of the schedule, the keys and the faults")
	flags.Func("drivers", "comma-separated `list` from "+strings.Join(traffic.DriverNames(), ", ")+" (default all)", func(text string) error {
		cfg.Drivers = strings.Split(text, ",")
		return nil
	})
}

func (c *drillCommand) run(ctx context.Context, args []string) (err error) {
	if c.load.Traffic.Hazards, err = traffic.ParseHazards(cmp.Or(c.hazards, "none")); err != nil {
		return usageError(err.Error())
	}
	if c.writes != nil {
		c.load.Traffic.Writes = *c.writes
	}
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
	case action == "" && len(dsns) == 0:
		return c.runLocal(ctx)
	case action == "faults" && len(args) == 0:
		return listFaults()
	case action == "init" && len(args) == 0 && len(dsns) > 0:
		return c.load.Traffic.CreateTables(ctx, dsns[0], c.local.Trucks, c.local.RowBytes)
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
		return usageError("only init and load take --dsn, and they need it; merge takes reports, and check takes one record")
	}
}

func (c *drillCommand) runLocal(ctx context.Context) (err error) {
	if c.faults != "none" {
		if c.local.Faults, err = fault.Select(c.faults); err != nil {
			return usageError(err.Error())
		}
		if c.local.Cluster.Engine != "postgres" {
			if c.local.Faults = slices.DeleteFunc(c.local.Faults, func(f fault.Fault) bool { return f.Postgres }); len(c.local.Faults) == 0 {
				return usageError(c.faults + " needs --engine postgres")
			}
		}
		if c.local.Cluster.Zones < 3 { // of fewer, one has half of the voters
			if c.local.Faults = slices.DeleteFunc(c.local.Faults, func(f fault.Fault) bool { return f.Group == fault.ZoneGroup }); len(c.local.Faults) == 0 {
				return usageError(c.faults + " needs --zones 3 or more")
			}
		}
	}
	if c.hazards == "" && slices.ContainsFunc(c.local.Faults, func(f fault.Fault) bool { return f.Group == fault.HazardGroup }) {
		c.load.Traffic.Hazards = history.Hazards()
	}
	if slices.ContainsFunc(c.local.Faults, func(f fault.Fault) bool { return f.Group == fault.KeeperGroup }) {
		c.load.Traffic.HalfTLS = true
	}
	if c.local.NeedsSandbox() && !fault.Inside() {
		return fault.Reenter()
	}
	c.local.Traffic, c.local.Duration, c.local.Watcher = c.load.Traffic, c.load.Duration, &drill.Progress{Out: os.Stdout}
	return c.outputs.runLocal(ctx, &c.local)
}

func listFaults() error {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "GROUP\tFAULT\tNEEDS\tWHAT HAPPENS")
	for _, f := range fault.Catalog() {
		needs := ""
		if f.Sandboxed {
			needs = "root"
		} else if f.Postgres {
			needs = "postgres"
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", f.Group, f.Name, needs, f.About)
	}
	return out.Flush()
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

// runLocal runs a drill on a cluster of its own, and presents the result.
func (o *drillOutputs) runLocal(ctx context.Context, d *drill.Local) (err error) {
	temporary := d.Cluster.Dir == ""
	if temporary {
		if d.Cluster.Dir, err = os.MkdirTemp("", "holdfast-drill-"); err != nil {
			return err
		}
	}
	record, err := d.Run(ctx)
	if err == nil {
		err = o.judge(record)
	}
	logs := filepath.Join(d.Cluster.Dir, "logs")
	if kept, _ := os.ReadDir(logs); err != nil && ctx.Err() == nil && len(kept) > 0 {
		return fmt.Errorf("%w\nThe members' logs are in %s", err, logs)
	}
	if temporary {
		return errors.Join(err, os.RemoveAll(d.Cluster.Dir))
	}
	return err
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
