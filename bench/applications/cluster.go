package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
)

// A cluster has three nodes and two proxies. It is run by the commands of the build that is measured, so that any will do.
type cluster struct {
	local.Info
	binary, dir string
	up          *peers.Process
}

func (c *cluster) start(ctx context.Context, o options) (err error) {
	args := []string{c.binary, "up", "--dir", c.dir, "--engine=postgres", "--pg-bin", o.pgBin,
		fmt.Sprint("--port=", o.port), fmt.Sprint("--backends=", max(local.DefaultBackends, 3*o.users*len(o.programs)))}
	if o.mode == "assess" { // an assessment says what replicas can answer, not what they do for a few users
		path := filepath.Join(o.out, "assess.toml")
		if err := os.WriteFile(path, []byte("[proxy]\nlight_reads = true\n"), 0o644); err != nil {
			return err
		}
		args = append(args, "--config", path)
	}
	if c.up, err = peers.Start(filepath.Join(o.out, "up.log"), args...); err != nil {
		return err
	}
	if err := c.up.Await(ctx, func(context.Context) (err error) {
		c.Info, err = local.ReadInfo(c.dir)
		return err
	}); err != nil {
		return err
	}
	_, err = c.healthy(ctx, 0)
	return err
}

func (c *cluster) command(ctx context.Context, name string, flags ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, c.binary, append([]string{name, "--config", local.ConfigPath(c.dir, c.Nodes[0].Name)}, flags...)...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("holdfast %s: %w: %s", name, err, &complaint)
	}
	return output, nil
}

// healthy waits until a primary serves in a later epoch than the given one, and every standby may be read.
func (c *cluster) healthy(ctx context.Context, after uint64) (status control.Status, err error) {
	err = c.up.Await(ctx, func(ctx context.Context) error {
		output, err := c.command(ctx, "status", "--json")
		if err != nil {
			return err
		}
		status = control.Status{}
		if err := json.Unmarshal(output, &status); err != nil {
			return err
		}
		if status.Epoch <= after || slices.ContainsFunc(status.Nodes, func(n control.NodeStatus) bool { return n.Name != status.Primary && !n.Readable }) {
			return fmt.Errorf("the cluster has not recovered: %s", output)
		}
		return nil
	})
	return status, err
}

func (c *cluster) node(name string) local.NodeInfo {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n local.NodeInfo) bool { return n.Name == name })]
}

// primary returns the superuser's URL of that server.
func (c *cluster) primary(ctx context.Context) (url.URL, error) {
	status, err := c.healthy(ctx, 0)
	if err != nil {
		return url.URL{}, err
	}
	return parseDSN(c.node(status.Primary).DSN), nil
}

// proxies returns the superuser's URL of each proxy.
func (c *cluster) proxies() (all []url.URL) {
	for _, p := range c.Proxies {
		all = append(all, parseDSN(p.DSN))
	}
	return all
}

func parseDSN(dsn string) url.URL {
	u, _ := url.Parse(dsn) // the cluster made it
	return *u
}
