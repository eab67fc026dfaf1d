package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// attemptTimeout is short because a request that etcd has forwarded to a dead
	// leader is never answered. A slow write still lands, and the watch reports it.
	attemptTimeout = 500 * time.Millisecond
	// hedgeDelay is how long one endpoint has before the next is asked as well.
	hedgeDelay = 40 * time.Millisecond
	// repeats is how often a change is sent again within the timeout, so that it soon reaches a new leader.
	repeats = 5
)

// turn is when an endpoint is asked, unless another has answered by then.
type turn struct {
	endpoint int
	after    time.Duration
}

// turns begins with the endpoint that answered last.
func (s *Store) turns() (turns []turn) {
	first := int(s.preferred.Load())
	for i := range s.endpoints {
		turns = append(turns, turn{(first + i) % len(s.endpoints), time.Duration(i) * hedgeDelay})
	}
	return turns
}

// urgentTurns are for a change, which a failover may wait for. That endpoint, or etcd's leader, may be on the host that has just failed.
func (s *Store) urgentTurns() []turn {
	const nearest = 0
	turns := s.turns()
	if turns[0].endpoint != nearest {
		turns = append(turns, turn{endpoint: nearest})
	}
	for i := 1; i <= repeats; i++ {
		turns = append(turns, turn{nearest, time.Duration(i) * attemptTimeout / repeats})
	}
	return turns
}

// hedge asks one endpoint after another, without giving up on the earlier ones, and returns the first success.
func hedge[T any](ctx context.Context, s *Store, ask func(context.Context, *clientv3.Client) (T, error)) (T, error) {
	return askInTurns(ctx, s, s.turns(), ask)
}

func askInTurns[T any](ctx context.Context, s *Store, turns []turn, ask func(context.Context, *clientv3.Client) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout+hedgeDelay*time.Duration(len(s.endpoints)))
	defer cancel()
	type answer struct {
		value T
		err   error
		from  int
	}
	answers := make(chan answer, len(turns))
	for _, turn := range turns {
		timer := time.AfterFunc(turn.after, func() {
			a := answer{from: turn.endpoint}
			var client *clientv3.Client
			if client, a.err = s.endpoints[a.from].connect(ctx); a.err == nil {
				a.value, a.err = ask(ctx, client)
			}
			answers <- a
		})
		defer timer.Stop()
	}
	var zero T
	var failure error
	for failed := map[int]bool{}; len(failed) < len(s.endpoints); {
		select {
		case a := <-answers:
			if a.err == nil {
				s.preferred.Store(int32(a.from))
				return a.value, nil
			}
			if failed[a.from] = true; failure == nil || errors.Is(failure, context.DeadlineExceeded) {
				failure = a.err
			}
		case <-ctx.Done():
			return zero, fmt.Errorf("etcd: %w", errors.Join(failure, ctx.Err()))
		}
	}
	return zero, fmt.Errorf("etcd: %w", failure)
}
