package server

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"holdfast/internal/shared/control"
)

func TestAPromotionWaitsForTheLocksOfAProxyThatKeepsReporting(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct{ silent, taken, want time.Duration }{
		"it is slow":           {never, 6 * control.Heartbeat, 6 * control.Heartbeat},
		"it falls silent":      {0, never, placesSilence},
		"its locks never come": {never, never, pollPatience},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := New(Config{}), time.Now()
			m := &member{conn: &net.TCPConn{}, last: control.Report{Locks: true}, heard: began}
			s.fleet.members["p"], s.places.served = m, &sync.Map{}
			waited := make(chan time.Duration, 1)
			go func() {
				s.AwaitPlaces(t.Context())
				waited <- time.Since(began)
			}()
			for ; len(waited) == 0; time.Sleep(control.Heartbeat) {
				if s.fleet.mu.Lock(); time.Since(began) <= c.silent {
					m.heard = time.Now()
				}
				if s.fleet.mu.Unlock(); time.Since(began) >= c.taken {
					s.places.served.Store("p", nil)
				}
			}
			if got := <-waited; got.Truncate(control.Heartbeat) != c.want {
				t.Errorf("%s: waited %v, want %v", name, got, c.want)
			}
		})
	}
}
