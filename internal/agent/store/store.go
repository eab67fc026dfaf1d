// Package store keeps the cluster's record in etcd, and runs the embedded etcd.
package store

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"holdfast/internal/shared/cluster"
)

const retryPause = 200 * time.Millisecond

// ErrNewerFormat means that a later version of Holdfast has written the record.
var ErrNewerFormat = errors.New("the cluster's record needs a newer holdfast")

var errOutgrown = errors.New("an etcd member has data from before the cluster grew")

var errRival = errors.New("etcd has the record of a cluster that was founded separately")

// outgrown reports whether an embedded etcd has gone back to before some voter joined. Its members of
// that time may then be a majority among themselves, beside the real one, so it cannot be mended by a write.
func outgrown(stored, known cluster.Record) bool { return known.Newer(stored) && stored.Ignores(known) }

// Config says how to reach etcd.
type Config struct {
	Cluster            string
	Endpoints          []string // the nearest first
	TLS                *tls.Config
	Username, Password string
	Embedded           bool
	Regions            Regions
}

// Store is the cluster's record. It talks to each endpoint separately, so that
// a silent one delays nothing for long.
type Store struct {
	key       string
	embedded  bool
	endpoints []*endpoint
	preferred atomic.Int32 // the endpoint that answered last
	mayMove   atomic.Bool  // see UpdateAs
	regions   Regions
	others    map[string]*Store // of which only the endpoints are used

	mu    sync.Mutex
	known cluster.Record // the newest seen
}

type endpoint struct {
	config clientv3.Config
	mu     sync.Mutex
	client *clientv3.Client
}

// New connects to nothing yet. Its connections end with ctx.
func New(ctx context.Context, cfg Config) *Store {
	s := &Store{key: "/holdfast/" + cfg.Cluster + "/record", embedded: cfg.Embedded, regions: cfg.Regions, others: map[string]*Store{}}
	for region, endpoints := range cfg.Regions.Others {
		s.others[region] = New(ctx, Config{Endpoints: endpoints, TLS: cfg.TLS})
	}
	options := []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, MaxDelay: 500 * time.Millisecond},
		MinConnectTimeout: 2 * time.Second,
	})}
	if cfg.TLS != nil && cfg.TLS.ServerName != "" {
		options = append(options, grpc.WithAuthority(cfg.TLS.ServerName)) // gRPC verifies this name
	}
	for _, addr := range cfg.Endpoints {
		s.endpoints = append(s.endpoints, &endpoint{config: clientv3.Config{
			Endpoints: []string{addr}, TLS: cfg.TLS, Username: cfg.Username, Password: cfg.Password,
			Context: ctx, Logger: zap.NewNop(), DialOptions: options,
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 2 * time.Second,
		}})
	}
	return s
}

// connect blocks only to log in with a password.
func (e *endpoint) connect(ctx context.Context) (*clientv3.Client, error) {
	if !e.mu.TryLock() {
		if e.config.Username != "" {
			return nil, fmt.Errorf("still logging in to %s", e.config.Endpoints[0])
		}
		e.mu.Lock()
	}
	defer e.mu.Unlock()
	if e.client == nil && ctx.Err() == nil {
		client, err := clientv3.New(e.config)
		if err != nil {
			return nil, err
		}
		e.client = client
		context.AfterFunc(e.config.Context, func() { client.Close() })
	}
	return e.client, ctx.Err()
}

// Remember notes a record that has come from elsewhere, and returns the newest.
// Should etcd turn out to have lost its data, it is given that one back.
func (s *Store) Remember(r cluster.Record) cluster.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Newer(s.known) {
		s.known = r
	}
	return s.known
}

// Update applies change in one linearizable step and returns the stored record.
// The change may run several times, also on its own result.
func (s *Store) Update(ctx context.Context, change cluster.Change) (cluster.Record, error) {
	return s.update(ctx, change, (*Store).urgentTurns)
}

// outcome is the stored record, or word that another region's etcd has taken charge of it.
type outcome struct {
	record cluster.Record
	moved  bool
}

func (s *Store) updateIn(ctx context.Context, region string, change cluster.Change, turns func(*Store) []turn, seize bool) (outcome, error) {
	etcd, err := s.etcdOf(region)
	if err != nil {
		return outcome{}, err
	}
	return askInTurns(ctx, etcd, turns(etcd), func(ctx context.Context, client *clientv3.Client) (outcome, error) {
		if next, done, err := s.updateKnown(ctx, client, region, change); done || err != nil {
			return outcome{record: next}, err
		}
		for {
			known := s.Remember(cluster.Record{})
			got, err := client.Get(ctx, s.key)
			if err != nil {
				return outcome{}, err
			}
			var stored cluster.Record
			var revision int64
			if len(got.Kvs) > 0 {
				revision = got.Kvs[0].ModRevision
				if stored, err = decode(got.Kvs[0].Value); err != nil {
					return outcome{}, err
				}
			}
			if stored.Rivals(known) {
				return outcome{}, errRival
			}
			if stored.Forks(known) || s.embedded && s.isOutgrown(region, stored, known) {
				return outcome{}, errOutgrown
			}
			lost := known.Newer(stored)
			if lost {
				stored = known
			}
			if s.inCharge(stored) != region && !seize {
				s.Remember(stored)
				return outcome{moved: true}, nil
			}
			next, changed := stored.Apply(change)
			if changed || lost {
				text, err := json.Marshal(next)
				if err != nil {
					return outcome{}, err
				}
				put, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(s.key), "=", revision)).
					Then(clientv3.OpPut(s.key, string(text))).Commit()
				if err != nil {
					return outcome{}, err
				}
				if !put.Succeeded {
					continue
				}
			}
			s.Remember(next)
			return outcome{record: next}, nil
		}
	})
}

// updateKnown saves a failover the two round trips of a read, if the stored record is still the one last seen.
func (s *Store) updateKnown(ctx context.Context, client *clientv3.Client, region string, change cluster.Change) (next cluster.Record, done bool, err error) {
	known := s.Remember(cluster.Record{})
	next, changed := known.Apply(change)
	if !changed || known.Version == 0 || s.inCharge(known) != region {
		return next, false, nil
	}
	before, beforeErr := json.Marshal(known)
	after, afterErr := json.Marshal(next)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return next, false, err
	}
	put, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Value(s.key), "=", string(before))).Then(clientv3.OpPut(s.key, string(after))).Commit()
	if err != nil || !put.Succeeded {
		return next, false, err
	}
	s.Remember(next)
	return next, true, nil
}

// Read returns the record as it is now.
func (s *Store) Read(ctx context.Context) (cluster.Record, error) {
	return s.update(ctx, func(*cluster.Record) bool { return false }, (*Store).turns)
}

// Watch reports changes of the record, from any goroutine and in any order,
// until ctx ends. It can miss some, so the caller also reads now and then.
func (s *Store) Watch(ctx context.Context, changed func(cluster.Record)) {
	endpoints := slices.Clone(s.endpoints)
	for _, other := range s.others {
		endpoints = append(endpoints, other.endpoints...)
	}
	for _, e := range endpoints {
		go func() {
			for ctx.Err() == nil {
				s.watch(ctx, e, changed)
				time.Sleep(retryPause)
			}
		}()
	}
}

func (s *Store) watch(ctx context.Context, e *endpoint, changed func(cluster.Record)) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	client, err := e.connect(ctx)
	if err != nil {
		return
	}
	report := func(value []byte) {
		if r, err := decode(value); err == nil { // Update reports what is wrong with it
			changed(s.Remember(r))
		}
	}
	for batch := range client.Watch(ctx, s.key, clientv3.WithCreatedNotify()) {
		if batch.Created {
			if got, err := client.Get(ctx, s.key, clientv3.WithSerializable()); err == nil && len(got.Kvs) > 0 {
				report(got.Kvs[0].Value)
			}
		}
		for _, event := range batch.Events {
			report(event.Kv.Value)
		}
	}
}

func decode(text []byte) (cluster.Record, error) {
	var r cluster.Record
	err := json.Unmarshal(text, &r)
	if r.Format > cluster.Format {
		return cluster.Record{}, fmt.Errorf("%w: its format is %d", ErrNewerFormat, r.Format)
	}
	if err != nil {
		return cluster.Record{}, fmt.Errorf("the cluster's record is damaged: %w", err)
	}
	return r, nil
}
