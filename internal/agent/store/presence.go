package store

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// A member is known only by its name, and may move. So a node of a copy of the cluster, given the same outside etcd, would
// pass for its original on a new host. The two may be unable to reach each other, but both reach etcd, and there a live agent holds its name.

// presenceLife is how long a name stays held after its agent's end.
const presenceLife = 5 * time.Second

// ErrNameHeld keeps a member's addresses as they are.
var ErrNameHeld = errors.New("an agent at another address has this node's name")

// Attend holds the member's name until ctx ends. It gives up if another keeps that for longer than a dead one could.
func (s *Store) Attend(ctx context.Context, self cluster.Member) error {
	var heldSince time.Time
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; pause = retryPause {
		switch err := s.holdName(ctx, self); {
		case errors.Is(err, rpctypes.ErrPermissionDenied): // this user has been given only the record's key
			s.mayMove.Store(true)
			return nil
		case !errors.Is(err, ErrNameHeld):
			heldSince = time.Time{}
		case heldSince.IsZero():
			heldSince = time.Now()
		case time.Since(heldSince) > 3*presenceLife:
			return err
		}
	}
	return nil
}

// holdName returns when the name is lost again.
func (s *Store) holdName(ctx context.Context, self cluster.Member) error {
	key := path.Join(path.Dir(s.key), "agents", self.Name)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewals, err := hedge(ctx, s, func(asking context.Context, client *clientv3.Client) (<-chan *clientv3.LeaseKeepAliveResponse, error) {
		got, err := client.Get(asking, key)
		if err != nil {
			return nil, err
		}
		if len(got.Kvs) > 0 && string(got.Kvs[0].Value) != self.AgentAddr {
			return nil, fmt.Errorf("%w, %s", ErrNameHeld, got.Kvs[0].Value)
		}
		lease, err := client.Grant(asking, int64(presenceLife.Seconds()))
		if err == nil {
			_, err = client.Put(asking, key, self.AgentAddr, clientv3.WithLease(lease.ID))
		}
		if err != nil {
			return nil, err
		}
		return client.KeepAlive(ctx, lease.ID)
	})
	if err != nil {
		return err
	}
	s.mayMove.Store(true)
	for range renewals { //nolint:revive // the client wants them read
	}
	return nil
}

// UpdateAs is Update for a change that may move that member. With an outside etcd it does so only once Attend has had the name.
func (s *Store) UpdateAs(ctx context.Context, self cluster.Member, change cluster.Change) (cluster.Record, error) {
	if s.embedded || s.mayMove.Load() {
		return s.Update(ctx, change)
	}
	elsewhere := func(r cluster.Record) bool {
		listed, isListed := r.Member(self.Name)
		return isListed && listed.AgentAddr != self.AgentAddr
	}
	record, err := s.Update(ctx, func(r *cluster.Record) bool { return !elsewhere(*r) && change(r) })
	if err == nil && elsewhere(record) {
		return cluster.Record{}, ErrNameHeld
	}
	return record, err
}
