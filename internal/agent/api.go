package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/rawio"
	"holdfast/internal/shared/retransmit"
	"holdfast/internal/shared/wait"
)

// The agents' own protocol. The number is its version.
const (
	messagesPath   = "/agent/1/messages"
	holdingPath    = "/agent/1/holding"
	recordPath     = "/agent/1/record"
	switchoverPath = "/agent/1/switchover"
	removePath     = "/agent/1/remove"
	readmitPath    = "/agent/1/readmit"
	movePath       = "/agent/1/move"
	endTrialPath   = "/agent/1/end-trial"
	// AcceptLossPath is answered in earnest only by the agents of package observe.
	AcceptLossPath = "/agent/1/accept-loss"
)

// request is the body of every call.
type request struct {
	Member        string        `json:",omitempty"`
	Region        string        `json:",omitempty"`
	Plan          *cluster.Plan `json:",omitempty"`
	Timeout       time.Duration `json:",omitempty"`
	EmptyUnlogged bool          `json:",omitempty"`
}

// serve answers other agents and tools, which must hold the secret, and proxies.
func (a *Agent) serve(ctx context.Context) (stop func(), err error) {
	listener, err := (&net.ListenConfig{Control: retransmit.Control}).Listen(ctx, "tcp", a.cfg.listenAddr(a.cfg.self().AgentAddr))
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle(control.PathPrefix, a.control)
	mux.HandleFunc(messagesPath, a.receiveMessages)
	a.serveShelves(mux)
	a.serveTakeovers(mux)
	handle(mux, holdingPath, func(context.Context, request) (store.Holding, error) {
		if a.embedded == nil {
			return store.Holding{Record: a.store.Remember(cluster.Record{}), Absent: true}, nil
		}
		return a.embedded.Holding(), nil
	})
	handle(mux, recordPath, func(ctx context.Context, _ request) (cluster.Record, error) { return a.store.Read(ctx) })
	handle(mux, switchoverPath, func(ctx context.Context, r request) (cluster.Failover, error) {
		return a.Switchover(ctx, r.Member, r.Timeout, r.EmptyUnlogged)
	})
	handle(mux, removePath, func(ctx context.Context, r request) (cluster.Record, error) { return a.remove(ctx, r.Member) })
	handle(mux, readmitPath, func(ctx context.Context, r request) (cluster.Record, error) {
		return a.store.Update(ctx, func(record *cluster.Record) bool { return record.Readmit(r.Member) })
	})
	handle(mux, movePath, func(ctx context.Context, r request) (cluster.Record, error) {
		return a.store.Update(ctx, func(record *cluster.Record) bool {
			return record.AskMove(cluster.Move{To: r.Region, Timeout: r.Timeout, EmptyUnlogged: r.EmptyUnlogged})
		})
	})
	handle(mux, endTrialPath, func(ctx context.Context, _ request) (cluster.Record, error) {
		return a.store.Update(ctx, (*cluster.Record).EndTrial)
	})
	handle(mux, AcceptLossPath, func(context.Context, request) (any, error) {
		return nil, errors.New("this is only for a cluster that Patroni manages; Holdfast's own failover cannot be forced")
	})
	warden := login.NewWarden(a.identity, a.door())
	web := server.NewHTTPServer(ctx, a.control.Guard(a.identity, warden, mux), a.log)
	go web.Serve(tls.NewListener(rawio.Listener(listener), a.identity.ServerTLS())) //nolint:errcheck // it ends only by Close
	return func() { web.Close() }, nil
}

func (a *Agent) remove(ctx context.Context, name string) (cluster.Record, error) {
	primary := a.published.snapshot()
	// Standbys take a moment to come back after a change of primary.
	for began := time.Now(); time.Since(began) < 3*a.rules.Patience(); primary = a.published.snapshot() {
		if trial := primary.Record; !errors.Is(trial.Remove(name, primary.Admitted), cluster.ErrTooFewLeft) || wait.Sleep(ctx, awaitPause) != nil {
			break
		}
	}
	if !primary.Serving {
		return primary.Record, errors.New("the cluster has no primary now")
	}
	if a.holdsLastEtcd(primary.Record, name) {
		return primary.Record, fmt.Errorf("no other member embeds etcd, so the cluster cannot do without %s; add a node with etcd addresses first", name)
	}
	// The standby of two can open no epoch without this node, so it can never do the same.
	if _, heard := primary.Reports[name]; !heard && a.embedded != nil && name != a.cfg.Name && len(primary.Record.Members) == 2 && primary.Record.Votes(name) {
		if _, err := a.store.Read(ctx); err != nil {
			if err := a.embedded.StandAlone(ctx, name); err != nil {
				return primary.Record, err
			}
		}
	}
	record, err := a.store.Update(ctx, func(r *cluster.Record) bool {
		member, _ := r.Member(name)
		return !member.Leaving && r.Remove(name, primary.Admitted) == nil
	})
	if member, _ := record.Member(name); err != nil || member.Leaving || slices.Contains(record.Removed, name) {
		return record, err
	}
	return record, record.Remove(name, primary.Admitted) // says why not
}

// holdsLastEtcd reports whether that node embeds etcd, at home, and no other does there that is to stay.
func (a *Agent) holdsLastEtcd(record cluster.Record, name string) bool {
	var embedding []string
	for _, m := range a.cfg.Members {
		if member, listed := record.Member(m.Name); m.EtcdPeerAddr != "" && listed && !member.Leaving && !record.Far(m.Name) {
			embedding = append(embedding, m.Name)
		}
	}
	return slices.Equal(embedding, []string{name})
}

func handle[Reply any](mux *http.ServeMux, path string, answer func(context.Context, request) (Reply, error)) {
	httpjson.Handle(mux, path, func(error) int { return http.StatusConflict }, answer)
}
