package pool

import "time"

// rateOver is the time over which a rate is averaged.
const rateOver = 400 * time.Millisecond

// rate is an average of events a second.
type rate struct {
	count     int // since it was last sampled
	perSecond float64
}

func (r *rate) sample(elapsed time.Duration) {
	r.perSecond += (float64(r.count) - r.perSecond*elapsed.Seconds()) / (rateOver + elapsed).Seconds()
	r.count = 0
}
