package store

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"holdfast/internal/shared/wait"
)

// A seat is a vote in the embedded etcd. It counts towards the size of a majority whether or not anything runs in it,
// so it must go with its node, and with that node's etcd addresses.

// Seats names the voting members, as this one knows them. It returns nil unless this one works.
// One that has never run goes by its address.
func (e *Embedded) Seats() (names []string) {
	if !e.Works() {
		return nil
	}
	return e.seats()
}

func (e *Embedded) seats() (names []string) {
	if etcd := e.etcd.Load(); etcd != nil {
		for _, m := range etcd.Server.Cluster().Members() {
			if !m.IsLearner {
				names = append(names, cmp.Or(m.Name, m.PeerURLs[0]))
			}
		}
	}
	return names
}

// Disown marks a former member's data as lost, if there is any. The others may found etcd again without it.
func Disown(dir string) error { return os.RemoveAll(filepath.Join(dir, usableMarker)) }

// HasData reports whether a member would start from what that directory has.
func HasData(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, usableMarker))
	return err == nil
}

// Vacate returns once etcd has no member of that name, or ctx has ended. It reports whether one has gone.
func (s *Store) Vacate(ctx context.Context, name string) (had bool) {
	for {
		list, err := hedge(ctx, s, func(ctx context.Context, c *clientv3.Client) (*clientv3.MemberListResponse, error) {
			return c.MemberList(ctx)
		})
		if err == nil {
			i := slices.IndexFunc(list.Members, func(m *etcdserverpb.Member) bool { return m.Name == name })
			if i < 0 {
				return had
			}
			had = true
			_, _ = hedge(ctx, s, func(ctx context.Context, c *clientv3.Client) (*clientv3.MemberRemoveResponse, error) {
				return c.MemberRemove(ctx, list.Members[i].ID)
			}) // the next list tells
		}
		if wait.Sleep(ctx, retryPause) != nil {
			return false
		}
	}
}
