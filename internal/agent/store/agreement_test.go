package store_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

// trio is an embedded etcd of three members, without their agents.
type trio struct {
	t              *testing.T
	dir, cert, key string
	identity       *control.Identity
	peers          []store.Peer
	running        sync.Map       // of *store.Embedded, by name
	known          cluster.Record // to each new client
}

func newTrio(t *testing.T) *trio {
	identity, err := control.NewIdentity("0123456789abcdef")
	testkit.Must(t, err)
	e := &trio{t: t, dir: testkit.Dir(t), identity: identity}
	e.cert, e.key, err = identity.WriteFiles(e.dir)
	testkit.Must(t, err)
	for _, name := range []string{"a", "b", "c"} {
		port := testkit.Ports(t, 2)
		e.peers = append(e.peers, store.Peer{Name: name, PeerAddr: testkit.Addr(port), ClientAddr: testkit.Addr(port + 1)})
	}
	return e
}

func (e *trio) client(ctx context.Context, peers ...store.Peer) *store.Store {
	config := store.Config{TLS: e.identity.ClientTLS(), Embedded: true}
	for _, peer := range peers {
		config.Endpoints = append(config.Endpoints, "https://"+peer.ClientAddr)
	}
	client := store.New(ctx, config)
	client.Remember(e.known)
	return client
}

func (e *trio) ask(_ context.Context, name string) (store.Holding, error) {
	if member, up := e.running.Load(name); up {
		return member.(*store.Embedded).Holding(), nil
	}
	return store.Holding{}, errors.New("it is down")
}

func (e *trio) start(peers ...store.Peer) (stop func()) {
	ctx, cancel := context.WithCancel(testkit.Context(e.t))
	var members sync.WaitGroup
	for _, peer := range peers {
		member := store.NewEmbedded(store.EmbeddedConfig{
			Dir: filepath.Join(e.dir, peer.Name), Self: peer, Listen: peer, Peers: e.peers, CertFile: e.cert, KeyFile: e.key,
			ServerName: control.ServerName, Log: slog.New(slog.DiscardHandler), Heirs: func() []string { return nil }, Ask: e.ask,
		}, e.client(ctx, e.peers...))
		e.running.Store(peer.Name, member)
		members.Go(func() {
			defer e.running.Delete(peer.Name)
			if err := member.Run(ctx); err != nil {
				e.t.Errorf("%s: %v", peer.Name, err)
			}
		})
	}
	stop = func() {
		cancel()
		members.Wait()
	}
	e.t.Cleanup(stop)
	return stop
}

// claim writes through one member, which answers once it has applied the write.
func (e *trio) claim(through store.Peer, epoch uint64) {
	e.t.Helper()
	ctx, cancel := context.WithCancel(testkit.Context(e.t))
	defer cancel()
	client := e.client(ctx, through)
	testkit.Eventually(e.t, "a claim is stored through "+through.Name, func() error {
		_, err := client.Update(ctx, func(r *cluster.Record) bool { r.Claimed = epoch; return true })
		return err
	})
}

func TestAMemberWhoseLogHasPartedFromTheLeadersJoinsAnew(t *testing.T) { partAndRejoin(t, 4, true) }

// Raft would end this process if it had no snapshot for such a member.
func TestALeaderOutlivesAMemberThatHasCommittedBeyondItsLog(t *testing.T) {
	t.Parallel()
	partAndRejoin(t, 60, false)
}

// partAndRejoin has the third member commit that many entries, which the others never have. Their log may overtake its.
func partAndRejoin(t *testing.T, entries uint64, overtakes bool) {
	e := newTrio(t)
	a, b, c := e.peers[0], e.peers[1], e.peers[2]
	stop := e.start(a, b, c)
	for _, peer := range e.peers {
		e.claim(peer, 1)
		testkit.Eventually(t, peer.Name+" has joined", func() error {
			if holding, err := e.ask(t.Context(), peer.Name); !holding.Joined {
				return errors.Join(err, errors.New("not yet"))
			}
			return nil
		})
		testkit.Eventually(t, peer.Name+" has enough log for a snapshot", func() error {
			if index, _ := e.status(peer); index < store.FirstSnapshot {
				return errors.New("not yet")
			}
			return nil
		})
	}
	stop()
	disk, snapshot := filepath.Join(e.dir, b.Name), filepath.Join(e.dir, "snapshot")
	testkit.Must(t, os.CopyFS(snapshot, os.DirFS(disk)))

	stop = e.start(b, c)
	for epoch := range entries { // more than the others will write, or the states could meet by chance
		e.claim(c, 10+epoch)
	}
	last, term := e.status(c)
	stop()

	// The other two go on from the snapshot, until no election can go to the third.
	testkit.Must(t, errors.Join(os.RemoveAll(disk), os.Rename(snapshot, disk)))
	for index, reached := uint64(0), uint64(0); overtakes && index <= last || reached <= term; {
		stop = e.start(a, b)
		e.claim(a, 3)
		e.claim(b, 3)
		index, reached = e.status(a)
		stop()
	}
	e.start(a, b)
	e.claim(a, 4)
	e.start(c)
	testkit.Eventually(t, "the third has the others' record", func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		own, err := e.client(ctx, c).Read(ctx)
		if err != nil {
			return err
		}
		if others, err := e.client(ctx, a).Read(ctx); err != nil || own.Claimed != 4 || own.Version != others.Version {
			return errors.Join(err, errors.New("it has another"))
		}
		return nil
	})
	e.claim(c, 5)
}

func (e *trio) status(of store.Peer) (index, term uint64) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + of.ClientAddr}, TLS: e.identity.ClientTLS(), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithAuthority(control.ServerName)}})
	testkit.Must(e.t, err)
	defer client.Close()
	status, err := client.Status(testkit.Context(e.t), "https://"+of.ClientAddr)
	testkit.Must(e.t, err)
	return status.RaftIndex, status.RaftTerm
}

func TestAServerThatHasStoppedIsNotRead(t *testing.T) {
	e := newTrio(t)
	e.peers = e.peers[:1]
	stop := e.start(e.peers...)
	e.claim(e.peers[0], 1)
	member, _ := e.running.Load("a")
	testkit.Eventually(t, "the member is tended", func() error {
		if !member.(*store.Embedded).Works() {
			return errors.New("not yet")
		}
		return nil
	})
	state := member.(*store.Embedded).StateReader()
	stop()
	if got := state(t.Context()); got != (store.State{}) {
		t.Errorf("its state is %v", got)
	}
}
