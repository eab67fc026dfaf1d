package store_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

// twoEtcds runs one for each of the regions a and b, and returns a maker of stores that stand in either.
func twoEtcds(t *testing.T) func(region string) *store.Store {
	ctx, stop := context.WithCancel(testkit.Context(t))
	dir, port := testkit.Dir(t), testkit.Ports(t, 4)
	identity, err := control.NewIdentity("0123456789abcdef")
	testkit.Must(t, err)
	cert, key, err := identity.WriteFiles(dir)
	testkit.Must(t, err)
	peers := map[string]store.Peer{
		"a": {Name: "a", PeerAddr: testkit.Addr(port), ClientAddr: testkit.Addr(port + 1)},
		"b": {Name: "b", PeerAddr: testkit.Addr(port + 2), ClientAddr: testkit.Addr(port + 3)},
	}
	open := func(region string) *store.Store {
		other := map[string]string{"a": "b", "b": "a"}[region]
		return store.New(ctx, store.Config{Endpoints: []string{"https://" + peers[region].ClientAddr}, TLS: identity.ClientTLS(), Embedded: true, Regions: store.Regions{
			Own: region, Others: map[string][]string{other: {"https://" + peers[other].ClientAddr}},
			InCharge: func(r cluster.Record) string { return max(r.Home(), "a") },
		}})
	}
	var running sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait() })
	for region, self := range peers {
		member := store.NewEmbedded(store.EmbeddedConfig{
			Dir: dir + "/" + region, Self: self, Listen: self, Peers: []store.Peer{self}, CertFile: cert, KeyFile: key, ServerName: control.ServerName,
			Log: slog.New(slog.DiscardHandler), Heirs: func() []string { return nil },
		}, open(region))
		running.Go(func() { _ = member.Run(ctx) }) // a broken one answers nobody
	}
	return open
}

// Each change claims the next epoch, and every third moves the home. Stores that have missed any number of moves must continue the one count.
func TestOneEtcdAtATimeChangesTheRecord(t *testing.T) {
	open := twoEtcds(t)
	stores := []*store.Store{open("a"), open("b"), open("b"), open("a"), open("a"), open("b"), open("a")}
	members := []cluster.Member{{Name: "a", Placement: cluster.Placement{Region: "a"}}, {Name: "b", Placement: cluster.Placement{Region: "b"}}}
	for i := range uint64(30) {
		var got cluster.Record
		testkit.Eventually(t, "the change is stored", func() (err error) {
			got, err = stores[i*i%uint64(len(stores))].Update(testkit.Context(t), func(r *cluster.Record) bool {
				if r.Claimed != i {
					return false
				}
				r.Claimed, r.Epoch, r.Members, r.Voters = i+1, i+1, members, []string{members[i/3%2].Name}
				return true
			})
			return err
		})
		if got.Claimed != i+1 {
			t.Fatalf("change %d found %+v", i, got)
		}
	}
}
