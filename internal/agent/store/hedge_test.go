package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestAChangeDoesNotWaitForTheHostThatHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		preferred      int32
		leaderIn, want time.Duration
	}{
		"it had the endpoint that answered last": {preferred: 1},
		"it had the leader":                      {leaderIn: 150 * time.Millisecond, want: 200 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &Store{}, time.Now()
			for range 3 {
				s.endpoints = append(s.endpoints, &endpoint{client: &clientv3.Client{}})
			}
			s.preferred.Store(c.preferred)
			_, err := askInTurns(t.Context(), s, s.urgentTurns(), func(ctx context.Context, client *clientv3.Client) (bool, error) {
				if client == s.endpoints[1].client || time.Since(began) < c.leaderIn {
					<-ctx.Done()
				}
				return true, ctx.Err()
			})
			if took := time.Since(began); err != nil || took > c.want {
				t.Errorf("%s: it took %s (error: %v)", name, took, err)
			}
		})
	}
}
