package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"holdfast/internal/shared/cluster"
)

// A member with an old disk can form a majority with one that was away, and commit other entries in the places
// of those that it has forgotten. A third member has committed the first ones. Raft never takes those back, so
// that member accepts no entry again, or goes on from another state.

const (
	lookInterval = time.Second
	// restInterval follows a look that has found no reason to leave.
	restInterval = 5 * time.Second
	// divergedLooks is how often a member must have stood still, and apart from a majority, to count as diverged.
	divergedLooks = 5
	// doubtfulLooks is the same for a leader, and for one that is apart from its leader where there is no majority.
	doubtfulLooks = 8
	// firstSnapshot is the entry at which etcd first takes one. No setting of its own governs that.
	firstSnapshot = 101
)

var errDiverged = errors.New("its data differs from the others' and does not catch up")

// State is what a member has applied. It is zero if the member has no leader, or cannot say.
type State struct {
	Term   uint64 // of the last entry
	Leader uint64
	Sum    string
}

// read keeps a server that stops by itself, as a removed one does, from closing its files under the request.
func read(ctx context.Context, server *etcdserver.EtcdServer, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	var got *etcdserverpb.RangeResponse
	done := make(chan error, 1)
	server.GoAttach(func() {
		var err error
		got, err = server.Range(ctx, request)
		done <- err
	})
	select {
	case err := <-done:
		return got, err
	case <-server.StoppingNotify():
		return nil, errors.New("etcd is stopping")
	}
}

func (e *Embedded) state(ctx context.Context, server *etcdserver.EtcdServer) State {
	got, err := read(ctx, server, &etcdserverpb.RangeRequest{Key: []byte(e.store.key), Serializable: true})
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

// fillLog gives a new etcd enough entries for a snapshot. A leader sends one to a member that has
// committed beyond the leader's log, and Raft ends the process if there is none.
func fillLog(ctx context.Context, server *etcdserver.EtcdServer) {
	var requests sync.WaitGroup
	for i := server.AppliedIndex(); i < firstSnapshot; i++ {
		// This is logged, and changes nothing. What fails is made up for at the next turn.
		requests.Go(func() { _, _ = server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET}) })
	}
	requests.Wait()
}

// looksApart is how often a member must stand still among these others before it leaves, or zero if it has no reason to.
func (own State) looksApart(c census, leads bool) int {
	counts := map[State]int{}
	for _, s := range c.states {
		if counts[s]++; counts[s] < cluster.Majority(len(c.members)) || s.Leader != own.Leader {
			continue
		}
		switch {
		case s == own:
		case leads: // they would not keep it in office if they had merely stalled
			return doubtfulLooks
		case s.Term >= own.Term: // they can do without any other
			return divergedLooks
		}
		return 0
	}
	// No majority is alike. If one that leaves cannot join again, another follows it, and etcd is founded again.
	if c.silent == nil && !leads && slices.ContainsFunc(c.leaders, func(s State) bool { return s.Leader == own.Leader && s != own }) {
		return doubtfulLooks
	}
	return 0
}

// agreement is what a member has found by comparing itself with the others.
type agreement struct {
	due   time.Time
	own   State
	apart int // looks in a row
}

func (e *Embedded) diverged(ctx context.Context, own State, a *agreement) bool {
	if own.Leader == 0 || time.Now().Before(a.due) || !e.Holding().Joined {
		return false
	}
	pause, needed := lookInterval, own.looksApart(e.survey(ctx), e.Leads())
	switch {
	case needed == 0:
		pause, a.apart = restInterval, 0
	case own != a.own:
		a.apart = 1
	default:
		a.apart++
	}
	a.due, a.own = time.Now().Add(pause), own
	return needed > 0 && a.apart >= needed
}
