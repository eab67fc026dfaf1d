package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"

	"holdfast/internal/agent/builtin"
	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/entrance"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/control/server"
)

// newEngine returns the named engine, and its server as the proxies need it.
func (a *Agent) newEngine(opts engine.Options) (engine.Engine, server.Database, error) {
	switch a.cfg.Engine {
	case EnginePostgres:
		opts.Carry = func(ctx context.Context, p engine.Proposal) error { return a.database.(*managed).carry(ctx, p) }
		opts.Streams = func() { a.database.(*managed).Streams() }
		opts.Terminated = func(database string, pid uint32) { a.database.(*managed).Terminated(database, pid) }
		opts.EndOnStandby = func(ctx context.Context, end func()) { a.database.(*managed).EndOnStandby(ctx, end) }
		opts.ProxiesCert = a.identity.Proxies().PEM()
		server, err := postgres.New(opts)
		if err != nil {
			return nil, nil, err
		}
		return server, &managed{Services: pgservices.New(server.Admin()), server: server, published: &a.published}, nil
	case EngineBuiltin:
		server, err := builtin.New(opts)
		if err != nil {
			return nil, nil, err
		}
		return server, server.Database(), nil
	default:
		return nil, nil, fmt.Errorf("this build has no engine %q", a.cfg.Engine)
	}
}

// Check is Validate, and also whether this host could run the server.
func (c Config) Check() error {
	if err := c.Validate(); err != nil {
		return err
	}
	if _, err := c.Etcd.clientTLS(); err != nil || c.WithDefaults().Engine != EnginePostgres {
		return err
	}
	c = c.WithDefaults()
	return errors.Join(pgconf.CheckSettings(c.Settings),
		cmp.Or(pgnode.CheckPrograms(c.PGBin, c.RunAs, c.Settings), entrance.CheckHBA(c.PGBin, c.RunAs, c.DataDir, c.HBA)))
}

// Runs holds, by key, what an agent must have in common with one whose running server it takes over.
func (c Config) Runs() url.Values {
	c = c.WithDefaults()
	return url.Values{"name": {c.Name}, "engine": {c.Engine}, "dir": {c.Dir}, "data_dir": {c.DataDir}}
}

// CheckTakeOver fails if the agent could not carry on with the server of one that runs that. An earlier release does not say what it runs.
func (c Config) CheckTakeOver(runs url.Values) error {
	own := c.Runs()
	for _, key := range slices.Sorted(maps.Keys(own)) {
		was, is := runs.Get(key), own.Get(key)
		if runs.Has(key) && was != is && !sameDir(was, is) {
			return fmt.Errorf("agent.%s has changed from %s to %s, so the agent must be stopped and started", key, was, is)
		}
	}
	if c = c.WithDefaults(); c.Engine != EnginePostgres {
		return nil
	}
	return pgnode.CheckData(c.PGBin, c.RunAs, c.DataDir)
}

func sameDir(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// Listens returns the addresses on which the agent's own process listens.
func (c Config) Listens() []string {
	self := c.self()
	if self.embedsEtcd() {
		return []string{c.listenAddr(self.AgentAddr), c.listenAddr(self.EtcdPeerAddr), c.listenAddr(self.EtcdClientAddr)}
	}
	return []string{c.listenAddr(self.AgentAddr)}
}

// CheckListens tries those addresses, for an agent that is to take the place of one that has these.
func (c Config) CheckListens(held []string) error {
	for _, addr := range c.Listens() {
		host, port, _ := net.SplitHostPort(addr) // checked by Validate
		if slices.ContainsFunc(held, func(own string) bool { return strings.HasSuffix(own, ":"+port) }) {
			addr = net.JoinHostPort(host, "0") // only the host can be tried
		}
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}
