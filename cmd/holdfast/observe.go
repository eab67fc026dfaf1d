package main

import (
	"context"

	"holdfast/internal/agent/observe"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

// runObserver is the agent under Patroni.
func runObserver(ctx context.Context, f *config.File, path string, restarts <-chan struct{}) error {
	cfg, err := observerConfig(f)
	if err != nil {
		return err
	}
	logger := f.Logger()
	a, err := observe.New(cfg, logger)
	if err != nil {
		return err
	}
	config.ReloadOnHangup(ctx, path, logger, func(f *config.File) error {
		a.SetBackends(f.Backends)
		return nil
	})
	go func() {
		for range restarts {
			logger.Warn("SIGUSR2 does nothing under Patroni; restart the agent, which leaves the server running")
		}
	}()
	return a.Run(ctx)
}

func observerConfig(f *config.File) (cfg observe.Config, err error) {
	self, err := f.Self()
	if err != nil {
		return cfg, err
	}
	a := f.Agent
	cfg = observe.Config{
		Name: self.Name, Secret: f.Secret.Reveal(), Dir: a.Dir, ListenHost: a.ListenHost, Routes: f.Routes,
		User: a.PatroniUser, PatroniLogin: f.Agent.PatroniAPILogin.Reveal(), Password: a.SuperuserPassword.Reveal(), Backends: f.Backends,
	}
	for _, n := range f.Nodes {
		cfg.Nodes = append(cfg.Nodes, observe.Node{Node: control.Node{Name: n.Name, SQLAddr: n.SQL, AgentAddr: n.Agent, Zone: n.Zone}, PatroniURL: n.Patroni})
	}
	cfg.PatroniCAs, err = a.PatroniAuthorities()
	return cfg, err
}

// observer is checklist.agent under Patroni.
func (c *checklist) observer(f *config.File) {
	if f.IsNode() {
		_, err := observerConfig(f)
		c.fail(err)
	}
	if len(f.Nodes) < 3 {
		c.warn("with %d nodes, the loss of any one stops the cluster", len(f.Nodes))
	}
}
