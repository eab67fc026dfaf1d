package proxy

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"holdfast/internal/proxy/relay/tally"
	"holdfast/internal/shared/control"
)

// absentTimeout is the wait for a standby that serves no reads at present, and most likely is down.
const absentTimeout = time.Second

func (w world) Tally(standbys []tally.Standby, request control.TallyRequest, done func(sum string, failures []error)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		tallies, failures := make([]control.Tally, len(standbys)), make([]error, len(standbys))
		var calls sync.WaitGroup
		for i, standby := range standbys {
			calls.Go(func() {
				patience := absentTimeout
				if standby.Serves {
					patience = callTimeout
				}
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				tallies[i], failures[i] = w.agents.Tally(ctx, standby.Name, request)
			})
		}
		calls.Wait()
		sum := control.Tally{}
		for _, tally := range tallies {
			for oid, counters := range tally {
				for column, n := range counters {
					sum.Add(oid, column, n)
				}
			}
		}
		data, _ := json.Marshal(sum) // no count is infinite
		text := string(data)
		return func() { done(text, failures) }
	})
}

func (w world) Clock() time.Time { return time.Now() }
