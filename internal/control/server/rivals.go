package server

import (
	"context"
	"sync"

	"holdfast/internal/control"
	"holdfast/internal/wait"
)

// Direct connections, subscriptions and background workers pass no gate. So an answer that may tell a
// replay that it was in time also needs the server's word that none of them has committed in its way.

// Contested is a Database on which others than the proxies can commit.
type Contested interface {
	// WatchRivals comes after a promotion. ctx ends with the replays.
	WatchRivals(ctx context.Context) RivalWatch
}

// RivalWatch follows what has committed since the promotion. Its calls do not overlap.
type RivalWatch interface {
	// Overtaken reports whether that may have had a lock of a transaction that is open now, or changed what such a one has read.
	Overtaken(ctx context.Context) (bool, error)
}

// rivals is one term's use of that.
type rivals struct {
	looks  wait.Batcher[struct{}, bool]
	behind sync.Map           // by proxy: whether it had replays to go at its last request that was answered
	end    context.CancelFunc // nil if nothing is watched
}

func (t *term) watchRivals() {
	db, contested := t.db.(Contested)
	if !contested || !t.gate.stands() {
		return
	}
	ctx, end := context.WithCancel(t.ctx)
	t.rivals.end = end
	watch := db.WatchRivals(ctx)
	t.rivals.looks.Run = func([]struct{}) (bool, error) {
		ctx, cancel := context.WithTimeout(t.ctx, gateStall)
		defer cancel()
		overtaken, err := watch.Overtaken(ctx)
		if err != nil {
			t.log.Warn("cannot tell what has committed ahead of the replays", "error", err)
		}
		return overtaken || err != nil, nil
	}
}

// check starts a look if the request follows a replay's catching up, and returns what waits for its result.
// A proxy's first request cannot, since a replay needs a lease. It starts one all the same, as the first look is the slow one.
func (r *rivals) check(proxy string, asked control.FrontierRequest) (overtaken func() bool) {
	wasBehind, _ := r.behind.Load(proxy)
	if r.looks.Run == nil || wasBehind != true && !asked.Replaying {
		return func() bool { return false }
	}
	result := make(chan bool, 1)
	go func() {
		overtaken, _ := r.looks.Await(struct{}{}) // it has no error
		result <- overtaken
	}()
	return func() bool {
		defer r.behind.Store(proxy, asked.Replaying)
		return wasBehind == true && <-result
	}
}
