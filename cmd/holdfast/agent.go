package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"holdfast/internal/agent"
	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/priority"
	"holdfast/internal/agent/signals"
	"holdfast/internal/shared/config"
)

const (
	// handOverTimeout is how long a primary that is told to stop waits for running transactions.
	handOverTimeout = 10 * time.Second
	dryRunTimeout   = 15 * time.Second
	// listensVariable tells a dry run which addresses the agent that it is to replace will give up.
	listensVariable = "HOLDFAST_AGENT_LISTENS"
	// runsVariable tells it what that agent runs.
	runsVariable = "HOLDFAST_AGENT_RUNS"
)

func init() {
	register(command{
		name:    "agent",
		summary: "Run one database server as a member of the cluster",
		usage:   "--config FILE",
		help: `
The agent creates or copies the database, runs the server, and with the other
agents replaces a primary that fails. If the nodes have a patroni address, it only
observes, and no signal touches the server.

Signals:
  SIGTERM  hand the primary's role to a standby if need be, then stop the server
  SIGINT   stop the server at once
  SIGHUP   read the file again, for the log level and the connection budget
  SIGUSR2  start the installed binary in this process's place; the server keeps running`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			dryRun := flags.Bool("dry-run", false, "only check that an agent could start from the file")
			return func(ctx context.Context, _ []string) error {
				if *dryRun {
					return checkAgent(*path)
				}
				return runAgent(ctx, *path)
			}
		},
	})
}

func runAgent(ctx context.Context, path string) error {
	signal.Ignore(syscall.SIGHUP) // until there is something to reload
	requests := signals.Catch()
	binary, err := exec.LookPath(os.Args[0]) // by name, so that a link may be turned to a new release
	if err != nil {
		return err
	}
	f, err := config.Load(path)
	if err != nil {
		return err
	}
	if _, err := f.Self(); err != nil {
		return err
	}
	priority.Claim()
	if f.UnderPatroni() {
		return runObserver(ctx, f, path, requests.Restart)
	}
	cfg, logger := agentConfig(f), f.Logger()
	if cfg.AwaitOwnNames(requests.Stop, logger) != nil && !requests.Restarted { // which has a server to stop
		return nil //nolint:nilerr // it was told to stop
	}
	a, err := agent.New(cfg, logger)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	config.ReloadOnHangup(ctx, path, logger, func(f *config.File) error {
		a.SetBackends(f.Backends)
		return nil
	})
	go func() {
		stop(awaitStop(requests, a, func() error { return tryBinary(requests.Stop, binary, cfg) }, logger))
	}()

	err = a.Run(ctx)
	if errors.Is(err, agent.ErrRestart) {
		logger.Info("starting again; the server keeps running", "reason", err)
		return requests.Exec(binary)
	} else if cause := context.Cause(ctx); errors.Is(cause, agent.ErrEmptied) {
		return errors.Join(cause, err)
	}
	return err
}

// awaitStop returns the cause with which the agent is to end. A request to stop overtakes a restart that has not been announced.
func awaitStop(requests *signals.Requests, a *agent.Agent, tryRestart func() error, logger *slog.Logger) error {
	if requests.Restarted {
		a.AwaitResumed(requests.Hurry)
	}
	tryLatest := func() error {
		err := tryRestart()
		for ; len(requests.Restart) > 0; err = tryRestart() { // the binary or the file may have changed again
			<-requests.Restart
		}
		return err
	}
	for requests.Stop.Err() == nil {
		select {
		case <-requests.Stop.Done():
		case <-requests.Restart:
			if err := a.BetweenSwitchovers(requests.Stop, tryLatest); err == nil {
				a.AnnounceRestart(requests.Hurry)
				return agent.ErrRestart
			} else if requests.Stop.Err() == nil {
				logger.Error("restart refused; this agent carries on", "error", err)
			}
		}
	}
	return cmp.Or(a.HandOver(requests.Hurry, handOverTimeout), context.Canceled)
}

// tryBinary has the installed binary judge the file, since it is the one that must start from it.
func tryBinary(ctx context.Context, binary string, running agent.Config) error {
	ctx, cancel := context.WithTimeout(ctx, dryRunTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, slices.Concat(os.Args[1:], []string{"--dry-run"})...)
	cmd.Env = append(os.Environ(), listensVariable+"="+strings.Join(running.Listens(), " "), runsVariable+"="+running.Runs().Encode())
	_, err := engine.Output(cmd)
	return err
}

func checkAgent(path string) error {
	f, err := config.Load(path)
	if err != nil {
		return err
	}
	held, replaces := os.LookupEnv(listensVariable)
	if f.UnderPatroni() && replaces {
		return errors.New("the nodes now have a patroni address, so the agent must be stopped and started")
	}
	if f.UnderPatroni() {
		_, err = observerConfig(f)
		return err
	}
	if _, err := f.Self(); err != nil {
		return err
	}
	cfg := agentConfig(f)
	if err := cfg.Check(); err != nil || !replaces {
		return err
	}
	runs, err := url.ParseQuery(os.Getenv(runsVariable))
	return errors.Join(err, cfg.CheckTakeOver(runs), cfg.CheckListens(strings.Fields(held)))
}

func agentConfig(f *config.File) agent.Config {
	a := f.Agent
	cfg := agent.Config{
		Cluster: f.Etcd.Cluster, Secret: f.Secret.Reveal(), Name: a.Name, ListenHost: a.ListenHost, Routes: f.Routes,
		Etcd: agent.Etcd{
			Endpoints: f.Etcd.Endpoints, Username: f.Etcd.Username, Password: f.Etcd.Password.Reveal(),
			CAFile: f.Etcd.CA, CertFile: f.Etcd.Cert, KeyFile: f.Etcd.Key,
		},
		Dir: a.Dir, DataDir: a.DataDir, Engine: a.Engine, PGBin: a.PGBin, RunAs: a.RunAs,
		SuperuserPassword: a.SuperuserPassword.Reveal(), Backends: f.Backends, Settings: a.ServerSettings(),
		HBA: a.HBA, ProxyRules: f.Proxy.HBA, Logins: a.Logins, HistoryCommand: a.HistoryCommand, Adopt: a.Adopt, FailureTimeout: a.FailureTimeout.Duration, Lease: a.Lease.Duration,
	}
	if f.Proxy.TLS.ClientCA != "" {
		cfg.ClientAuthorities = f.Proxy.TLS.Authorities
	}
	if self, err := f.Self(); err == nil {
		cfg.Name = self.Name
	}
	for _, n := range f.Nodes {
		cfg.Members = append(cfg.Members, agent.Member{
			Name: n.Name, SQLAddr: n.SQL, AgentAddr: n.Agent, EtcdPeerAddr: n.EtcdPeer, EtcdClientAddr: n.EtcdClient, Placement: n.Placement(),
		})
	}
	return cfg
}
