package main

import (
	"context"
	"errors"
	"flag"
	"fmt"

	"holdfast/internal/config"
)

func init() {
	register(command{
		name:    "credential",
		summary: "Print the proxies' credential",
		usage:   "[--config FILE]",
		help: `
Run it where the cluster's secret is, as on a database host. It asks no agent, and
prints the same each time. On each proxy's host, save the line beside the
configuration as ` + config.CredentialFile + `, or name it in proxy.credential.

The credential lets a proxy serve clients. It does not give the secret, any
role's login, or the operator's commands.`,
		setup: func(flags *flag.FlagSet) func(context.Context, []string) error {
			path := configFlag(flags)
			return func(context.Context, []string) error {
				f, err := config.Load(*path)
				if err != nil {
					return err
				}
				credential, err := f.IssueCredential()
				if err == nil {
					_, err = fmt.Println(credential.Reveal())
				}
				return err
			}
		},
	})
}

// credential checks that this host has the secret or the credential, as befits it.
func (c *checklist) credential(f *config.File) {
	if f.IsNode() {
		c.fail(f.RequireSecret())
	}
	_, err := f.ProxyCredential()
	switch issued, _ := f.IssueCredential(); { // none without the secret
	case errors.Is(err, config.ErrNoCredential) && f.IsNode():
		fmt.Println("note:    no proxy can run on this host until it has what 'holdfast credential' prints")
	case err != nil:
		c.fail(err)
	case issued != "" && issued != f.Proxy.Credential:
		c.fail(errors.New("the proxy's credential is not that of this secret; 'holdfast credential' prints the right one"))
	case issued != "" && !f.IsNode():
		c.warn("this host has the cluster's secret, which a proxy does not need; delete it here")
	}
}
