package admin

import (
	"context"
	"sync"
	"time"

	"holdfast/internal/shared/control"
)

const (
	sampleEvery = 250 * time.Millisecond
	keptSamples = int(time.Minute/sampleEvery) + 1

	clusterFreshness = 400 * time.Millisecond
	clusterLimit     = 1500 * time.Millisecond
)

// sample is the traffic of one interval, in transactions a second.
type sample struct {
	At      time.Time `json:"at"`
	Primary float64   `json:"primary"`
	Replica float64   `json:"replica"`
	Serving bool      `json:"serving"`
	Epoch   uint64    `json:"epoch"`
}

// history is the last minute, so that a page opened after a failover still shows it.
type history struct {
	samples []sample
	served  time.Time // when there last was a primary

	at                         time.Time
	transactions, replicaReads uint64
}

func (a *Admin) keepHistory(ctx context.Context) {
	for tick := time.Tick(sampleEvery); ; <-tick {
		s, err := a.snapshot(ctx)
		if err != nil {
			return
		}
		a.mu.Lock()
		a.history.add(time.Now(), &s)
		a.mu.Unlock()
	}
}

func (h *history) add(now time.Time, s *snapshot) {
	if s.Serving {
		h.served = now
	}
	if !h.at.IsZero() {
		seconds := now.Sub(h.at).Seconds()
		all, replica := float64(s.Counters.Transactions-h.transactions)/seconds, float64(s.Counters.ReplicaReads-h.replicaReads)/seconds
		h.samples = append(h.samples, sample{now, max(all-replica, 0), replica, s.Serving, s.View.Epoch})
		h.samples = h.samples[max(0, len(h.samples)-keptSamples):]
	}
	h.at, h.transactions, h.replicaReads = now, s.Counters.Transactions, s.Counters.ReplicaReads
}

// clusterCache keeps browsers and scrapers, however many, from loading the agents.
type clusterCache struct {
	fetch func(context.Context) (control.Status, error)

	mu     sync.Mutex
	status control.Status
	known  bool
	at     time.Time
}

// get returns the cluster's state, or the last one seen and false if no agent answers.
func (c *clusterCache) get() (control.Status, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) > clusterFreshness {
		ctx, cancel := context.WithTimeout(context.Background(), clusterLimit)
		defer cancel()
		status, err := c.fetch(ctx)
		if c.known, c.at = err == nil, time.Now(); c.known {
			c.status = status
		}
	}
	return c.status, c.known
}
