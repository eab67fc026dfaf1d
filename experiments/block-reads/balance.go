//go:build ignore

package route

import "time"

// Balance divides the reads within transaction blocks between the primary and the replicas, by which answer sooner.
// A replica's answer needs the frontier, so that is the primary unless it is short of CPU. The zero value gives it nearly all.
type Balance struct {
	primary, replicas time.Duration // what a read takes, smoothed
	share             int           // that of the replicas, in parts
	owed              int
}

// Each side keeps leastParts, or its time would not be known. A read moves the share by one part.
const parts, leastParts = 512, 8

// ChoosesReplica decides for one read. No replica answers in less than the frontier's round trip.
func (b *Balance) ChoosesReplica(roundTrip time.Duration) bool {
	if b.share <= leastParts && b.primary <= roundTrip {
		return false
	}
	b.owed += max(b.share, leastParts)
	chosen := b.owed >= parts
	b.owed %= parts
	return chosen
}

// Took notes a read's time.
func (b *Balance) Took(d time.Duration, onReplica bool) {
	usual := &b.primary
	if onReplica {
		usual = &b.replicas
	}
	if *usual == 0 {
		*usual = d
	}
	*usual += (min(d, 4**usual+time.Millisecond) - *usual) / 16 // one stall says little
	if b.replicas != 0 && b.replicas < b.primary {
		b.share = min(b.share+1, parts-leastParts)
	} else {
		b.share = max(b.share-1, 0)
	}
}
