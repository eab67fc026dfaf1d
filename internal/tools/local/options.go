// Package local runs a whole cluster on one machine, each member as a process
// of its own, and restarts those that die.
//
// Under its folder it keeps:
//
//	cluster.json     addresses and process ids, while the cluster runs
//	local.json       what a later start must know: engine, nodes, secrets
//	conf/NAME.toml   each member's configuration, rewritten at every start
//	logs/NAME.log    each member's log
//	NAME/            everything that a node stores
package local

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"holdfast/internal/shared/config"
)

// Defaults of Options.
const (
	DefaultEngine   = "builtin"
	DefaultProxies  = 2
	DefaultReplicas = 2
	DefaultBackends = 100
	DefaultPort     = 6432
)

// The cluster uses PortSpan ports from Options.Port: first the proxies', then
// their status pages', then four for each node.
const (
	PortSpan     = 200
	maxProxies   = 40
	portsPerNode = 4
	maxNodes     = (PortSpan - 2*maxProxies) / portsPerNode
)

// Options describes a cluster.
type Options struct {
	Dir string
	// Engine is postgres or builtin. Empty means that of an existing Dir, or DefaultEngine.
	Engine string
	// PGBin holds PostgreSQL's programs. Empty means those that an existing Dir
	// last used, or the newest installed.
	PGBin   string
	Proxies int
	// Replicas is the number of standbys in a new Dir. An existing one keeps its nodes.
	Replicas int
	// Zones is how many the members are dealt into. Zero means those of an existing Dir, or none.
	Zones int
	// Regions is how many a new Dir has, each with a node more than Replicas. The proxies are dealt into them.
	Regions   int
	Backends  int    // zero means DefaultBackends
	Port      int    // zero means DefaultPort
	Binary    string // of holdfast; empty means this program
	NoRestart bool
	Logger    *slog.Logger // for starts and deaths of members; nil is silent

	// Base is the path of a configuration file that every member's starts from.
	Base string
	// Configure may change a member's configuration before it is written.
	Configure func(member string, f *config.File)
	// Marshal writes a member's configuration. Nil means with every key.
	Marshal func(*config.File) ([]byte, error)
	// Host gives the IP address of a member, such as "db1" or "proxy1". Nil means 127.0.0.1.
	Host func(member string) string
	// Wrap gives a command that must exec the member's own, such as "ip netns exec NAME".
	Wrap func(member string) []string
}

// complete checks the options and fills in those that do not depend on Dir's contents.
func (o *Options) complete() (err error) {
	o.Backends, o.Port = cmp.Or(o.Backends, DefaultBackends), cmp.Or(o.Port, DefaultPort)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	switch {
	case o.Dir == "":
		return errors.New("the cluster needs a folder")
	case o.Engine != "" && o.Engine != "postgres" && o.Engine != "builtin":
		return fmt.Errorf("the engine must be builtin or postgres, not %q", o.Engine)
	case o.Proxies < 0 || o.Proxies > maxProxies:
		return fmt.Errorf("the number of proxies must be from 0 to %d", maxProxies)
	case o.Replicas < 0 || o.Replicas >= maxNodes:
		return fmt.Errorf("the number of replicas must be from 0 to %d", maxNodes-1)
	case o.Zones < 0 || o.Zones > maxNodes:
		return fmt.Errorf("the number of zones must be from 0 to %d", maxNodes)
	case o.Regions < 0 || o.Regions > 2:
		return errors.New("the number of regions must be from 0 to 2")
	case o.Regions*(o.Replicas+1) > maxNodes:
		return fmt.Errorf("the regions can have %d nodes in all", maxNodes)
	case o.Backends < 1:
		return errors.New("the number of backends must be at least 1")
	case o.Port < 1 || o.Port+PortSpan > 1<<16:
		return fmt.Errorf("the port must be from 1 to %d", 1<<16-PortSpan)
	}
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	if o.PGBin != "" {
		if o.PGBin, err = filepath.Abs(o.PGBin); err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(o.PGBin, "postgres")); err != nil {
			return fmt.Errorf("%s does not hold PostgreSQL's programs: %w", o.PGBin, err)
		}
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	}
	return err
}
