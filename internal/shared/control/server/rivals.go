package server

import (
	"context"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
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
	looks wait.Batcher[struct{}, bool]
	begun atomic.Bool
	end   context.CancelFunc // nil if nothing is watched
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
		began := time.Now()
		overtaken, err := watch.Overtaken(ctx)
		t.log.Debug("looked for commits ahead of the replays", "took", time.Since(began))
		if err != nil {
			t.log.Warn("cannot tell what has committed ahead of the replays", "error", err)
		}
		return overtaken || err != nil, nil
	}
}

// lookForRivals starts a look if the answer may prove a replay to be in time, and returns what waits for its result.
// The first look is the slow one, so it starts as soon as there are replays.
func (t *term) lookForRivals(proxy string, asked control.FrontierRequest) (overtaken func() bool) {
	r := &t.rivals
	if r.looks.Run == nil || asked.ProvesNothing {
		if r.looks.Run != nil && asked.Replaying && !r.begun.Swap(true) {
			go r.looks.Await(struct{}{}) //nolint:errcheck // it has no error
		}
		return func() bool { return false }
	}
	result := make(chan bool, 1)
	go func() {
		overtaken, _ := r.looks.Await(struct{}{}) // it has no error
		result <- overtaken
	}()
	return func() bool { return <-result }
}
