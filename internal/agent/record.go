package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// rereadInterval bounds how long a change that the watch missed goes unseen.
const rereadInterval = time.Second

func (a *Agent) openStore(ctx context.Context) (err error) {
	own := a.cfg.Etcd
	config := store.Config{Cluster: a.cfg.Cluster, Endpoints: own.Endpoints, Username: own.Username, Password: own.Password}
	if config.TLS, err = own.clientTLS(); err != nil {
		return err
	}
	self := a.cfg.self()
	config.Regions = store.Regions{Own: self.Region, Others: map[string][]string{}}
	var members []store.Peer
	for _, m := range a.cfg.Members {
		if !m.embedsEtcd() {
			continue
		}
		endpoint := "https://" + a.cfg.route(m.EtcdClientAddr)
		config.TLS, config.Embedded, config.Regions.InCharge = a.identity.ClientTLS(), true, a.cfg.inCharge
		if m.Region != self.Region {
			config.Regions.Others[m.Region] = append(config.Regions.Others[m.Region], endpoint)
		} else {
			members = append(members, m.etcdPeer())
			at := len(config.Endpoints)
			if m == self {
				at = 0
			}
			config.Endpoints = slices.Insert(config.Endpoints, at, endpoint)
		}
	}
	a.store = store.New(ctx, config)
	a.useRecord(a.saved.Record)
	dir := a.etcdDir()
	if self.embedsEtcd() {
		a.embedded = store.NewEmbedded(store.EmbeddedConfig{
			Dir: dir, Self: self.etcdPeer(), Peers: members,
			Listen:   store.Peer{PeerAddr: a.cfg.listenAddr(self.EtcdPeerAddr), ClientAddr: a.cfg.listenAddr(self.EtcdClientAddr)},
			CertFile: a.certFile, KeyFile: a.keyFile, ServerName: control.ServerName, Log: a.log,
			Ask:   a.askHolding,
			Heirs: func() []string { return a.published.snapshot().StoreLeaders(a.cfg.Name) },
		}, a.store)
	} else if config.Embedded {
		if err := store.Disown(dir); err != nil {
			return err
		}
		go func() {
			if a.store.Vacate(ctx, self.Name) {
				a.log.Info("this node has no etcd addresses any more, and has left etcd")
			}
		}()
	}
	return nil
}

func (a *Agent) etcdDir() string { return filepath.Join(a.cfg.Dir, "etcd") }

// clientTLS is nil for an etcd that needs none.
func (e Etcd) clientTLS() (config *tls.Config, err error) {
	if e.CAFile != "" || e.CertFile != "" || slices.ContainsFunc(e.Endpoints, func(url string) bool { return strings.HasPrefix(url, "https:") }) {
		config, err = transport.TLSInfo{TrustedCAFile: e.CAFile, CertFile: e.CertFile, KeyFile: e.KeyFile}.ClientConfig()
	}
	return config, err
}

// useRecord passes on what the rules have learnt. They also ask the configured nodes that the record has never heard of.
func (a *Agent) useRecord(r cluster.Record) {
	a.store.Remember(r)
	a.peers.setMembers(slices.Concat(r.Members, slices.DeleteFunc(slices.Clone(a.rules.Founders), func(m cluster.Member) bool {
		return slices.Contains(r.Removed, m.Name)
	})))
}

func (m Member) etcdPeer() store.Peer {
	return store.Peer{Name: m.Name, PeerAddr: m.EtcdPeerAddr, ClientAddr: m.EtcdClientAddr}
}

func (a *Agent) askHolding(ctx context.Context, name string) (holding store.Holding, err error) {
	member, _ := a.store.Remember(cluster.Record{}).Member(name) // zero for a stranger
	if i := slices.IndexFunc(a.cfg.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		member = a.cfg.Members[i].listed()
	}
	if member.AgentAddr == "" {
		return holding, errors.New("no node is named " + name)
	}
	err = a.peers.client.call(ctx, member.AgentAddr, holdingPath, nil, &holding)
	if a.isRetired(holding.Record.Identity()) {
		return store.Holding{}, errors.New(name + " is still a node of the cluster from before pg-upgrade")
	}
	return holding, err
}

// followRecord keeps the rules informed of the record.
func (a *Agent) followRecord(ctx context.Context, fail func(error)) {
	learn := func(r cluster.Record) {
		a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Learn(now, r) })
	}
	a.store.Watch(ctx, learn)
	go a.watchEtcd(ctx)
	if len(a.cfg.Etcd.Endpoints) > 0 {
		go func() {
			if err := a.store.Attend(ctx, a.rules.Self); err != nil {
				a.log.Error("this node stays out; give a copy of a cluster an etcd.cluster of its own, or stop the other agent and restart this one", "reason", err)
			}
		}()
	}
	const tolerated = 3 // failures in a row; fewer are an election or a start
	for failures := 0; wait.Sleep(ctx, rereadInterval) == nil; {
		record, err := a.store.Read(ctx)
		switch {
		case errors.Is(err, store.ErrNewerFormat):
			fail(err)
		case err == nil:
			if failures >= tolerated {
				a.log.Info("etcd answers again")
			}
			failures = 0
			learn(record)
		default:
			if failures++; failures == tolerated {
				a.log.Warn("etcd does not answer; traffic goes on, but no failover is possible", "error", err)
			}
		}
		a.etcdDown.Store(failures >= tolerated)
	}
}

// watchEtcd tells operators when the next failure might not be survived.
func (a *Agent) watchEtcd(ctx context.Context) {
	for shown := ""; ctx.Err() == nil; wait.Sleep(ctx, rereadInterval/2) {
		warning := ""
		if a.etcdDown.Load() {
			warning = "etcd does not answer, so no failover is possible"
		} else if a.embedded != nil && !a.embedded.Works() {
			warning = "its etcd member is out of touch"
		}
		if warning != shown {
			shown = warning
			a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Warn(now, warning) })
		}
	}
}
