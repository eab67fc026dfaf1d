package store_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

// startEtcd runs one member until the test ends.
func startEtcd(t *testing.T) (store.Peer, store.Config) {
	t.Parallel()
	ctx, stop := context.WithCancel(testkit.Context(t))
	dir, port := testkit.Dir(t), testkit.Ports(t, 2)
	identity, err := control.NewIdentity("0123456789abcdef")
	testkit.Must(t, err)
	cert, key, err := identity.WriteFiles(dir)
	testkit.Must(t, err)
	self := store.Peer{Name: "db1", PeerAddr: testkit.Addr(port), ClientAddr: testkit.Addr(port + 1)}
	config := store.Config{Endpoints: []string{"https://" + self.ClientAddr}, TLS: identity.ClientTLS()}
	own, done := store.New(ctx, config), make(chan error, 1)
	member := store.NewEmbedded(store.EmbeddedConfig{
		Dir: dir + "/etcd", Self: self, Listen: self, Peers: []store.Peer{self}, CertFile: cert, KeyFile: key, ServerName: control.ServerName,
		Log: slog.New(slog.DiscardHandler), Heirs: func() []string { return nil },
	}, own)
	go func() { done <- member.Run(ctx) }()
	own.Watch(ctx, func(cluster.Record) {})
	t.Cleanup(func() {
		stop()
		testkit.Must(t, <-done)
	})
	awaitRead(t, own)
	return self, config
}

func awaitRead(t *testing.T, s *store.Store) {
	testkit.Eventually(t, "etcd answers", func() error {
		_, err := s.Read(testkit.Context(t))
		return err
	})
}

func TestAnEtcdThatIsToldOfItsOnlyMembersRemovalStops(t *testing.T) {
	self, config := startEtcd(t)
	former := store.New(testkit.Context(t), config)
	former.Remember(cluster.Record{Version: 1, Claimed: 2, Epoch: 2, Removed: []string{self.Name}})
	testkit.Eventually(t, "it stops", func() error {
		_, _ = former.Read(testkit.Context(t)) // which gives an empty etcd the record, and may get no answer
		conn, err := net.Dial("tcp", self.ClientAddr)
		if err != nil {
			return nil
		}
		return errors.Join(errors.New("it listens"), conn.Close())
	})
}

func TestEtcdKeepsOnlyTheNewestStrangers(t *testing.T) {
	self, config := startEtcd(t)
	var idle []net.Conn
	for range 100 {
		conn, err := net.Dial("tcp", self.ClientAddr)
		testkit.Must(t, err)
		defer conn.Close()
		idle = append(idle, conn)
	}
	closed := make(chan error, 1)
	go func() {
		_, err := io.ReadAll(idle[0])
		closed <- err
	}()
	testkit.Must(t, testkit.Receive(t, closed))
	awaitRead(t, store.New(testkit.Context(t), config))
}

func TestAMemberMovesOnlyOnceItsAgentHasEnded(t *testing.T) {
	_, config := startEtcd(t)
	ctx := testkit.Context(t)
	enrol := func(s *store.Store, self cluster.Member) error {
		_, err := s.UpdateAs(ctx, self, func(r *cluster.Record) bool {
			r.Members = []cluster.Member{self}
			return true
		})
		return err
	}
	attend := func(ctx context.Context, addr string) (*store.Store, cluster.Member, chan error) {
		s, self, done := store.New(ctx, config), cluster.Member{Name: "db1", AgentAddr: addr}, make(chan error, 1)
		go func() { done <- s.Attend(ctx, self) }()
		return s, self, done
	}
	etcd, err := clientv3.New(clientv3.Config{Endpoints: config.Endpoints, TLS: config.TLS, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithAuthority(control.ServerName)}})
	testkit.Must(t, err)
	defer etcd.Close()
	// This stands for an agent whose lease never runs out.
	const key = "/holdfast/agents/db1"
	_, err = etcd.Put(ctx, key, "original")
	testkit.Must(t, err)
	original := store.New(ctx, config)
	testkit.Eventually(t, "the cluster is founded", func() error { return enrol(original, cluster.Member{Name: "db1", AgentAddr: "original"}) })

	copied, twin, gaveUp := attend(ctx, "copy")
	if err := testkit.Receive(t, gaveUp); !errors.Is(err, store.ErrNameHeld) || enrol(copied, twin) == nil {
		t.Fatalf("the copy has taken the name, or ends with %v", err)
	}
	_, err = etcd.Delete(ctx, key)
	testkit.Must(t, err)
	moved, self, _ := attend(ctx, "new host")
	testkit.Eventually(t, "its replacement moves, and holds the name", func() error {
		got, err := etcd.Get(ctx, key)
		if err != nil || len(got.Kvs) == 0 {
			return errors.Join(err, errors.New("nobody holds it"))
		}
		return enrol(moved, self)
	})
}
