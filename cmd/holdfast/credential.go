package main

import (
	"context"
	"errors"
	"flag"
	"fmt"

	"holdfast/internal/agent"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

func init() {
	register(command{
		name:    "credential",
		summary: "Print the proxies' credential",
		usage:   "[--config FILE]",
		help: `
Run it on a database host. On each proxy's host, save the line beside the
configuration as ` + config.CredentialFile + `, or name it in proxy.credential.

Once the cluster has opened, the credential names it and its voters, and a proxy
serves no other. Print it again, and reload the proxies, after a restore or anything
else that founds the cluster again. One that names no cluster never serves a trial.

The credential lets a proxy serve clients. It does not give the secret, any
role's login, or the operator's commands.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			return func(context.Context, []string) error {
				f, err := config.Load(*path)
				if err != nil {
					return err
				}
				credential, err := f.DeriveCredential()
				if err != nil {
					return err
				}
				binding, err := bindingOf(f)
				if err == nil {
					_, err = fmt.Println(credential.Bound(binding).Text())
				}
				return err
			}
		},
	})
}

// bindingOf names the cluster that this host is a node of, if any.
func bindingOf(f *config.File) (control.Binding, error) {
	if !f.IsNode() {
		return control.Binding{}, nil
	}
	return agent.Binding(f.Agent.Dir)
}

// credential checks that this host has the secret or the credential, as befits it.
func (c *checklist) credential(f *config.File) {
	if f.IsNode() {
		c.fail(f.RequireSecret())
	}
	held, err := f.ProxyCredential()
	own, _ := bindingOf(f)                       // only the agent's user may read that
	switch derived, _ := f.DeriveCredential(); { // none without the secret
	case errors.Is(err, config.ErrNoCredential) && f.IsNode():
		fmt.Println("note:    no proxy can run on this host until it has what 'holdfast credential' prints")
	case err != nil:
		c.fail(err)
	case derived != nil && !derived.SameKeys(held):
		c.fail(errors.New("the proxy's credential is not that of this secret; 'holdfast credential' prints the right one"))
	case own.Cluster != "" && held.Binding.Cluster != "" && held.Binding.Cluster != own.Cluster:
		c.fail(errors.New("the proxy's credential names another cluster than this node's; 'holdfast credential' prints the right one"))
	case own.Cluster != "" && (held.Binding.Cluster == "" || len(held.Binding.Voters) == 1 && len(own.Voters) > 1):
		fmt.Println("note:    the proxy's credential does not name this cluster and its nodes; 'holdfast credential' prints one that does")
	case derived != nil && !f.IsNode():
		c.warn("this host has the cluster's secret, which a proxy does not need; delete it here")
	}
}
