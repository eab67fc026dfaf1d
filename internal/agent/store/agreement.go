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
	// restInterval follows a look that has found it like most.
	restInterval = 5 * time.Second
	// divergedLooks is how often a member must have stood still, and apart from a majority, to count as diverged.
	divergedLooks = 5
)

var errDiverged = errors.New("its data differs from the others' and does not catch up")

// State is what a member has applied. It is zero if the member has no leader, or cannot say.
type State struct {
	Term   uint64 // of the last entry
	Leader uint64
	Sum    string
}

func (e *Embedded) state(ctx context.Context, server *etcdserver.EtcdServer) State {
	got, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(e.store.key), Serializable: true})
	leader := server.Leader()
	if err != nil || leader == 0 {
		return State{}
	}
	sum := sha256.New()
	for _, kv := range got.Kvs {
		sum.Write(kv.Value)
	}
	for _, member := range server.Cluster().Members() { // in order
		fmt.Fprintln(sum, member.ID)
	}
	return State{server.Term(), uint64(leader), fmt.Sprintf("%d %d %x", server.AppliedIndex(), got.Header.Revision, sum.Sum(nil))}
}

// common returns the state that a majority of so many members has, under this one's leader. They can do without any other.
func (own State) common(states []State, members int) (State, bool) {
	counts := map[State]int{}
	for _, s := range states {
		if counts[s]++; counts[s] > members/2 && s.Term >= own.Term && s.Leader == own.Leader {
			return s, true
		}
	}
	return State{}, false
}

// agreement is what a member has found by comparing itself with the others.
type agreement struct {
	due   time.Time
	own   State
	apart int // looks in a row
}

// diverged is for a member that does not lead.
func (e *Embedded) diverged(ctx context.Context, own State, a *agreement) bool {
	if own.Leader == 0 || time.Now().Before(a.due) || !e.Holding().Joined {
		return false
	}
	pause := lookInterval
	switch theirs, found := own.common(e.survey(ctx).states, len(e.cfg.Peers)); {
	case !found:
		a.apart = 0
	case theirs == own:
		pause, a.apart = restInterval, 0
	case own != a.own:
		a.apart = 1
	default:
		a.apart++
	}
	a.due, a.own = time.Now().Add(pause), own
	return a.apart >= divergedLooks
}
