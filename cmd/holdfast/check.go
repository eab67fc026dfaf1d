package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"unicode"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/entrance"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/proxy"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control/client"
)

func init() {
	register(command{
		name:    "check",
		summary: "Check a configuration file and the running servers",
		usage:   "[--config FILE] [--offline]",
		help: `
Reads the file, and the secrets, certificates and rules that it names. Then asks each
agent whether its server's settings uphold the promises, and lists who is logged in to
a server directly. It changes nothing.

It exits with 1 if there is an error. Warnings alone exit with 0.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			offline := flags.Bool("offline", false, "check only the file, as before the first start or a reload")
			example := flags.Bool("example", false, "print the annotated example file, and check nothing")
			return func(ctx context.Context, _ []string) error {
				if *example {
					_, err := fmt.Print(config.Example)
					return err
				}
				return check(ctx, *path, *offline)
			}
		},
	})
}

func configFlag(flags *flag.FlagSet) *string {
	return flags.String("config", config.DefaultPath, "the configuration `FILE`")
}

// checklist prints findings as they come, and counts them.
type checklist struct{ errors, warnings int }

func (c *checklist) fail(err error) {
	if err == nil {
		return
	}
	for line := range strings.Lines(err.Error()) {
		c.errors++
		fmt.Println("error:  ", strings.TrimSpace(line))
	}
}

func (c *checklist) warn(format string, args ...any) {
	c.warnings++
	fmt.Println("warning:", fmt.Sprintf(format, args...))
}

// printable keeps a name that a user chose from starting a line or steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

func check(ctx context.Context, path string, offline bool) error {
	var c checklist
	f, err := config.Load(path)
	if c.fail(err); err == nil {
		c.credential(f)
		c.proxy(f)
		c.agent(f)
		c.zones(f)
		if !offline {
			c.cluster(ctx, f)
		}
	}
	if c.errors > 0 {
		return fmt.Errorf("errors: %d, warnings: %d", c.errors, c.warnings)
	}
	fmt.Printf("ok: %s (nodes: %d, backends: %d, proxy: %s), warnings: %d\n", path, len(f.Nodes), f.Backends, f.Proxy.Listen, c.warnings)
	return nil
}

// proxy checks what only a proxy reads. On a database host, which need not run
// one, a missing file is only a warning.
func (c *checklist) proxy(f *config.File) {
	files := config.Contents{}
	_, clientErr := f.Proxy.TLS.Load(files)
	_, backendErr := f.Proxy.BackendTLS.Load(files)
	_, rulesErr := proxy.ReadRules(&f.Proxy, files)
	for _, err := range []error{f.ProxySecrets(), clientErr, backendErr, rulesErr} {
		if errors.Is(err, os.ErrNotExist) && f.IsNode() {
			c.warn("no proxy can run on this host: %v", err)
		} else {
			c.fail(err)
		}
	}
}

// agent checks what the agents read, and on a database host what they need there.
func (c *checklist) agent(f *config.File) {
	if len(f.Nodes) == 0 || f.Secret == "" {
		return
	}
	if f.UnderPatroni() {
		c.observer(f)
		return
	}
	cfg := agentConfig(f)
	if f.IsNode() {
		_, err := f.Self()
		c.fail(err)
	} else {
		cfg.Name = f.Nodes[0].Name
		fmt.Println("note:    no [[node]] has this host's name and agent.name is not set, so only a proxy can run here")
	}
	c.fail(cfg.Validate())
	switch f.Agent.Engine {
	case "builtin":
		c.warn("the builtin engine is for demonstrations and tests; run production on postgres")
	case "postgres":
		c.fail(pgconf.CheckSettings(cfg.Settings))
		if f.IsNode() {
			c.fail(cmp.Or(pgnode.CheckPrograms(cfg.PGBin, cfg.RunAs, cfg.Settings), pgnode.CheckData(cfg.PGBin, cfg.RunAs, cfg.DataDir),
				entrance.CheckHBA(cfg.PGBin, cfg.RunAs, cfg.DataDir, cfg.HBA)))
		}
		if f.IsNode() && cfg.Adopt {
			c.fail(postgres.CheckAdoption(engine.Options{Dir: cfg.Dir, DataDir: cfg.DataDir, BinDir: cfg.PGBin, RunAs: cfg.RunAs, HBA: cfg.HBA, ProxyRules: cfg.ProxyRules}))
		}
	}
	for _, nodes := range f.Regions() {
		c.numbers(nodes)
	}
}

// inRegion begins a warning that is about one region.
func inRegion(region string) string {
	if region == "" {
		return ""
	}
	return "in region " + printable(region) + ", "
}

// numbers counts the nodes of one region.
func (c *checklist) numbers(nodes []config.Node) {
	where := inRegion(nodes[0].Region)
	if len(nodes) < 3 {
		c.warn("%sa failover needs at least 3 nodes, and the file names %d", where, len(nodes))
	}
	var etcds, voters int
	for _, n := range nodes {
		if n.EtcdPeer != "" {
			etcds++
		}
		if !n.Placement().NonVoter {
			voters++
		}
	}
	if want := config.EtcdMembers(voters); etcds > 0 && etcds < want {
		c.warn("%setcd is embedded in only %d of the nodes, so it survives fewer losses than the database, and no failover is possible without it; give %d nodes etcd addresses", where, etcds, want)
	}
}

// cluster asks the running agents.
func (c *checklist) cluster(ctx context.Context, f *config.File) {
	agents, err := client.New(f.Control(slog.New(slog.DiscardHandler)))
	if err != nil {
		c.fail(err)
		return
	}
	defer agents.Close()
	status, err := agents.Status(ctx)
	if err != nil {
		c.fail(fmt.Errorf("%s; --offline checks only the file", strings.ReplaceAll(err.Error(), "\n", " ")))
		return
	}
	if !status.Serving {
		c.fail(errors.New("no primary is serving"))
		for _, n := range status.Nodes {
			if n.Detail != "" {
				c.warn("%s: %s", n.Name, n.Detail)
			}
		}
	}
	c.runningZones(f, status)
	if status.Budget != f.Backends {
		c.warn("the file says backends = %d, but the primary's agent has %d; reload every agent", f.Backends, status.Budget)
	}
	if f.Secret == "" {
		fmt.Println("note:    only a database host can check the servers' settings")
		return
	}
	c.etcd(ctx, f, status)
	for _, n := range status.Nodes {
		c.directLogins(ctx, f, agents, status, n)
		findings, err := agents.Audit(ctx, n.AgentAddr, max(f.Backends, status.Budget))
		if err != nil {
			c.fail(fmt.Errorf("%s cannot be checked: %w", n.Name, err))
		} else if n.Role == "delayed" && n.Streaming {
			fmt.Printf("note:    %s: %s\n", n.Name, n.Detail)
		} else if status.Serving && n.Name != status.Primary && !n.Streaming {
			c.warn("%s is not following the primary: %s", n.Name, strings.TrimSpace(n.Role+" "+n.Detail))
		} else if status.Serving && n.Name != status.Primary && !n.Readable && status.MeantForReads(n) {
			c.warn("%s serves no reads: %s", n.Name, cmp.Or(n.Detail, n.Role))
		}
		for _, finding := range findings {
			if finding.Severe {
				c.fail(fmt.Errorf("%s: %s", n.Name, printable(finding.Text)))
			} else {
				c.warn("%s: %s", n.Name, printable(finding.Text))
			}
		}
	}
}
