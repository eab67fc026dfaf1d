package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// A member with an old disk can form a majority with one that was away, and commit other entries in the places
// of those that it has forgotten. A third member has committed the first ones. Raft never takes those back, so
// that member accepts no entry again, or goes on from another state.

const (
	lookInterval = time.Second
	// divergedLooks is how often a member must have stood still, and apart from the leader, to count as diverged.
	divergedLooks = 5
)

var errDiverged = errors.New("its data differs from the leader's and does not catch up")

// state sums up what a member has applied. It is empty if the member cannot say.
func (e *Embedded) state(ctx context.Context, server *etcdserver.EtcdServer) string {
	got, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(e.store.key), Serializable: true})
	if err != nil {
		return ""
	}
	sum := sha256.New()
	for _, kv := range got.Kvs {
		sum.Write(kv.Value)
	}
	for _, member := range server.Cluster().Members() { // in order
		fmt.Fprintln(sum, member.ID)
	}
	return fmt.Sprintf("%d %d %x", server.AppliedIndex(), got.Header.Revision, sum.Sum(nil))
}

// agreement is what a member has found by comparing itself with the leader.
type agreement struct {
	term   uint64 // in which they were alike
	looked time.Time
	own    string
	apart  int // looks in a row
}

// diverged is for a member that does not lead. Logs can part only at a change of leader, so one likeness holds for a term.
func (e *Embedded) diverged(ctx context.Context, server *etcdserver.EtcdServer, a *agreement) bool {
	term := server.Term()
	if server.Leader() != 0 && a.term == term || time.Since(a.looked) < lookInterval || !e.Holding().Joined {
		return false
	}
	leaders, own := e.survey(ctx).leaders, e.state(ctx, server)
	switch {
	case leaders == "" || own == "":
		a.apart = 0
	case leaders == own:
		a.term, a.apart = term, 0
	case own != a.own:
		a.apart = 1
	default:
		a.apart++
	}
	a.looked, a.own = time.Now(), own
	return a.apart >= divergedLooks
}
