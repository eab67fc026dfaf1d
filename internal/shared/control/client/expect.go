package client

import (
	"errors"
	"slices"

	"holdfast/internal/shared/control"
)

// A secret does not say which cluster is meant: a restored backup has it too, and so does a disk from before the
// cluster grew. So a client takes an agent's word only if that agent's record fits what the client was told, or has seen.

// expectation is what a client knows of its cluster without asking it.
type expectation struct {
	control.Binding          // from the credential
	listed          []string // the nodes of the configuration, which stand in for a Binding
}

func expectationOf(cfg control.ClientConfig) (e expectation, err error) {
	if len(cfg.Agents) == 0 {
		return e, errors.New("the address of at least one agent is needed")
	}
	if e.listed = cfg.Nodes; cfg.Secret == "" {
		var credential *control.Credential
		if credential, err = control.ParseCredential(cfg.Credential); err == nil {
			e.Binding = credential.Binding
		}
	}
	return e, err
}

// Reconfigure takes the agents, the nodes and the credential's Binding of a configuration with the same keys.
// If that names another cluster than the view's, the view becomes an empty one of that cluster.
func (c *Client) Reconfigure(cfg control.ClientConfig) error {
	expected, err := expectationOf(cfg)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expected, c.cfg.Agents, c.cfg.Badge, c.warned = expected, cfg.Agents, cfg.Badge, ""
	return nil
}

// The methods below need Client.mu.

// leaveUnexpected forgets a cluster that the credential no longer names.
func (c *Client) leaveUnexpected() {
	if named := c.expected.Cluster; named != "" && c.view.Epoch != 0 && c.view.Cluster != "" && c.view.Cluster != named {
		c.view, c.takeover = control.View{Cluster: named, Grant: c.view.Grant}, 0
		c.share.until, c.share.seq, c.share.drain = 0, 0, 0
		c.renewReach()
	}
}

// objection says why an update is not from the cluster that is meant, or nothing.
func (c *Client) objection(u *control.Update) string {
	const reissue = "; if it is meant, give this proxy what 'holdfast credential' prints on one of its hosts, and reload"
	unknown := func(name string) bool { return !slices.Contains(u.Known, name) }
	e, followed := &c.expected, u.Cluster != "" && u.Cluster == c.view.Cluster
	switch {
	case e.Cluster != "" && u.Cluster != e.Cluster:
		return "an agent belongs to another cluster than the credential names" + reissue
	case e.Cluster == "" && u.Trial:
		return "an agent belongs to a trial, which the credential does not name" + reissue
	case u.Known == nil: // an observer
	case slices.ContainsFunc(e.Voters, unknown), slices.ContainsFunc(c.seen.names[u.Cluster], unknown):
		return "an agent's disk is from before the cluster grew; stop it, empty its agent.dir and data_dir, and list all nodes in its file"
	case e.Cluster == "" && !followed && len(e.listed) > 0 && 2*len(slices.DeleteFunc(slices.Clone(e.listed), unknown)) <= len(e.listed):
		return "an agent belongs to a cluster that has never had most of the nodes in this proxy's file" + reissue
	}
	return ""
}

// ignore logs each reason once in a row.
func (c *Client) ignore(u *control.Update, why string) {
	if c.warned != why {
		c.warned = why
		c.cfg.Logger.Warn(why, "ignored", u.Node)
	}
}
