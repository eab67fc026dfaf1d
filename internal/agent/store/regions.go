package store

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"holdfast/internal/shared/cluster"
)

// Each region embeds an etcd of its own, so that no Raft group spans the link between them. Only the home's changes the record.
// The change that moves the home is the last that its etcd makes. Whoever has seen that one writes it into the other region's,
// as into an etcd that has lost its data. So one etcd at a time is in charge. See journal/regions.md.

// Regions describes the etcds of a cluster that embeds them.
type Regions struct {
	Own    string              // that of Config.Endpoints
	Others map[string][]string // the endpoints of each
	// InCharge names the region whose etcd may change a record. Nil stands for Own.
	InCharge func(cluster.Record) string
}

func (s *Store) inCharge(r cluster.Record) string {
	if s.regions.InCharge == nil {
		return s.regions.Own
	}
	return s.regions.InCharge(r)
}

func (s *Store) etcdOf(region string) (*Store, error) {
	if region == s.regions.Own {
		return s, nil
	}
	if other := s.others[region]; other != nil {
		return other, nil
	}
	return nil, fmt.Errorf("this node's file gives no node of region %s etcd addresses", region)
}

// update follows the record from one region's etcd to the other's.
func (s *Store) update(ctx context.Context, change cluster.Change, turns func(*Store) []turn) (cluster.Record, error) {
	for range 3 { // there and back is the most that a stale copy needs
		if got, err := s.updateIn(ctx, s.inCharge(s.Remember(cluster.Record{})), change, turns, false); err != nil || !got.moved {
			return got.record, err
		}
	}
	return cluster.Record{}, errors.New("each region's etcd says that the other's has the record")
}

// Seize is Update in a region's etcd, whether or not that is in charge. It is for the change that takes over.
func (s *Store) Seize(ctx context.Context, region string, change cluster.Change) (cluster.Record, error) {
	if !s.embedded {
		return s.Update(ctx, change)
	}
	got, err := s.updateIn(ctx, region, change, (*Store).turns, true)
	return got.record, err
}

// Check fails unless a region's etcd could take charge of the record.
func (s *Store) Check(ctx context.Context, region string) error {
	if !s.embedded { // there is only one
		return nil
	}
	etcd, err := s.etcdOf(region)
	if err == nil {
		_, err = hedge(ctx, etcd, func(ctx context.Context, c *clientv3.Client) (*clientv3.GetResponse, error) { return c.Get(ctx, s.key) })
	}
	return err
}

// isOutgrown is outgrown for that region's etcd. One that has handed the record on has had no part in the growth since.
func (s *Store) isOutgrown(region string, stored, known cluster.Record) bool {
	return s.inCharge(stored) == region && outgrown(stored, known)
}
