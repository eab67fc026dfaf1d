package local

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"holdfast/internal/shared/control"
)

const switchoverTimeout = 30 * time.Second

// Switchover hands the primary's role to the named standby, or to any if to is empty.
func (c *Cluster) Switchover(ctx context.Context, to string) error {
	_, err := c.orders.Switchover(ctx, to, switchoverTimeout, false)
	return err
}

// AddNode starts a new standby, and returns its name once it counts towards the quorum.
func (c *Cluster) AddNode(ctx context.Context) (name string, err error) {
	if name, err = c.launchNode(); err != nil {
		return "", err
	}
	return name, c.orders.Add(ctx, name)
}

func (c *Cluster) launchNode() (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := max(c.record.LastNode, slices.Max(c.record.Nodes)) + 1
	if n > maxNodes || c.phase != running {
		return "", errors.New("the cluster can take no more nodes")
	}
	c.record.Nodes, c.record.LastNode = append(c.record.Nodes, n), n
	m, err := c.planNode(n)
	if err != nil {
		return "", err
	}
	if err := c.saveRecord(); err != nil {
		return "", err
	}
	c.members = append(c.members, m)
	return m.name, c.launch(m)
}

// RemoveNode takes a standby out of the cluster and stops it. Its data stays.
func (c *Cluster) RemoveNode(ctx context.Context, name string) error {
	if err := c.orders.Remove(ctx, name); err != nil {
		return err
	}
	var leaver *member
	err := c.withMember(name, func(m *member) error {
		leaver, m.held = m, true
		c.members = slices.DeleteFunc(c.members, func(other *member) bool { return other == m })
		c.record.LastNode = max(c.record.LastNode, slices.Max(c.record.Nodes))
		c.record.Nodes = slices.DeleteFunc(c.record.Nodes, func(n int) bool { return nodeName(n) == name })
		c.publish()
		return c.saveRecord()
	})
	if leaver != nil {
		c.stopMembers([]*member{leaver}, agentStopPatience)
		KillServer(c.dataDir(name))
	}
	return err
}

// EtcdLeader waits until a node's embedded etcd says that it leads, and returns that node.
func (c *Cluster) EtcdLeader(ctx context.Context) (name string, err error) {
	identity, err := control.NewIdentity(c.record.Secret)
	if err != nil {
		return "", err
	}
	c.mu.Lock()
	shared, err := c.sharedConfig()
	c.mu.Unlock()
	if err != nil {
		return "", err
	}
	err = poll(ctx, func(ctx context.Context) error {
		for _, n := range shared.Nodes {
			if n.EtcdClient != "" && leadsEtcd(ctx, identity, "https://"+n.EtcdClient) {
				name = n.Name
				return nil
			}
		}
		return errors.New("etcd has no leader")
	})
	return name, err
}

func leadsEtcd(ctx context.Context, identity *control.Identity, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{url}, TLS: identity.ClientTLS(), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithAuthority(control.ServerName)},
	})
	if err != nil {
		return false
	}
	defer client.Close()
	status, err := client.Status(ctx, url)
	return err == nil && status.Leader == status.Header.MemberId
}
