package store_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

func TestAnEtcdFromBeforeTheClusterGrewIsNotUsed(t *testing.T) {
	ctx, stop := context.WithCancel(testkit.Context(t))
	dir, port := testkit.Dir(t), testkit.Ports(t, 2)
	identity, err := control.NewIdentity("0123456789abcdef")
	testkit.Must(t, err)
	cert, key, err := identity.WriteFiles(dir)
	testkit.Must(t, err)
	self, other := store.Peer{Name: "db1", PeerAddr: testkit.Addr(port), ClientAddr: testkit.Addr(port + 1)}, store.Peer{Name: "db2"}
	config := store.Config{Endpoints: []string{"https://" + self.ClientAddr}, TLS: identity.ClientTLS(), Embedded: true}
	run := func(ctx context.Context, s *store.Store, peers ...store.Peer) (*store.Embedded, chan error) {
		done := make(chan error, 1)
		member := store.NewEmbedded(store.EmbeddedConfig{
			Dir: dir + "/etcd", Self: self, Listen: self, Peers: peers, CertFile: cert, KeyFile: key, ServerName: control.ServerName,
			Log: slog.New(slog.DiscardHandler), Heirs: func() []string { return nil },
			Ask: func(context.Context, string) (store.Holding, error) { return store.Holding{}, errors.New("it is down") },
		}, s)
		go func() { done <- member.Run(ctx) }()
		return member, done
	}
	alone := cluster.Record{Version: 3, Claimed: 2, Epoch: 2, Members: []cluster.Member{{Name: "db1"}}, Voters: []string{"db1"}}
	grown := cluster.Record{Version: 9, Claimed: 2, Epoch: 2, Members: []cluster.Member{{Name: "db1"}, {Name: "db2"}}, Voters: []string{"db1", "db2"}}

	own := store.New(ctx, config)
	own.Remember(alone)
	_, done := run(ctx, own, self)
	testkit.Eventually(t, "the record is stored", func() error {
		_, err := own.Read(ctx)
		return err
	})
	another := store.New(ctx, config)
	another.Remember(grown)
	refuses := func() error {
		_, err := another.Read(ctx)
		if err == nil {
			t.Fatal("it takes that etcd for the cluster's")
		}
		if strings.Contains(err.Error(), "before the cluster grew") {
			return nil
		}
		return err
	}
	testkit.Eventually(t, "an agent that knows better refuses its answer", refuses)
	testkit.Eventually(t, "a claim is stored", func() error {
		_, err := own.Update(ctx, func(r *cluster.Record) bool { r.Claimed = 3; return true })
		return err
	})
	testkit.Eventually(t, "it refuses a later epoch from there too", refuses)
	stop()
	testkit.Must(t, testkit.Receive(t, done))

	ctx, stop = context.WithCancel(testkit.Context(t))
	own = store.New(ctx, config)
	grown.Claimed = 4
	own.Remember(grown)
	member, done := run(ctx, own, self, other)
	testkit.Eventually(t, "the member gives up its data", func() error {
		if member.Holding().Data {
			return errors.New("it has it")
		}
		return nil
	})
	stop()
	testkit.Must(t, testkit.Receive(t, done))
}

func TestTheEtcdOfAnotherClusterIsNeitherBelievedNorChanged(t *testing.T) {
	e := newTrio(t)
	e.peers = e.peers[:1]
	ctx := testkit.Context(t)
	found := func(founding, epoch uint64) *store.Store {
		s := e.client(ctx, e.peers...)
		s.Remember(cluster.Record{Version: 1, Founding: founding, Claimed: epoch, Epoch: epoch})
		return s
	}
	e.start(e.peers...)
	theirs := found(1, 5)
	testkit.Eventually(t, "the record is stored", func() error {
		_, err := theirs.Read(ctx)
		return err
	})
	for _, epoch := range []uint64{2, 9} {
		own := found(2, epoch)
		testkit.Eventually(t, "its answer is refused", func() error {
			got, err := own.Read(ctx)
			if err == nil {
				t.Fatalf("in epoch %d it reads %+v", epoch, got)
			}
			if strings.Contains(err.Error(), "founded separately") {
				return nil
			}
			return err
		})
	}
}

func TestAnEtcdThatHasBeenGivenAnotherClustersRecordIsFoundedAgain(t *testing.T) {
	t.Parallel()
	e := newTrio(t)
	for _, system := range []string{"earlier", "present"} {
		e.known = cluster.Record{Version: 1, System: system, Claimed: 2, Epoch: 2}
		stop := e.start(e.peers...)
		for _, peer := range e.peers {
			e.claim(peer, 3)
		}
		stop()
	}
}
