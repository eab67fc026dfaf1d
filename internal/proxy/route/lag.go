package route

import "time"

// A replica has the position that a request will fetch long before a later
// answer can say so. A ticket is ripe when a read that is sent now will probably
// find that position replayed. This is only a guess, which the read must check.

const (
	// hitsPerMiss is the ratio of right guesses to wrong ones at which the lag is steady.
	hitsPerMiss = 24
	// missStep is the fraction of the whole wait that a wrong guess adds to the lag.
	missStep = 32
)

// Ripe reports whether the ticket was ripe at the last call of Ripen.
func (f *Frontier) Ripe(t Ticket) bool { return t <= f.ripe }

// Ripen reports whether any ticket has become ripe since the last call.
func (f *Frontier) Ripen(now time.Duration) bool {
	before := f.ripe
	f.ripe = max(f.ripe, f.sent-min(f.sent, History))
	for f.UntilRipe(now) <= 0 {
		f.ripe++
	}
	return f.ripe > before
}

// UntilRipe returns how long Ripen can wait.
func (f *Frontier) UntilRipe(now time.Duration) time.Duration {
	if f.ripe == f.sent {
		return heartbeat
	}
	return f.sentAt[(f.ripe+1)%History] + f.lag - now
}

// Learn moves the lag, up to a limit, by whether a read found its replica fresh.
func (f *Frontier) Learn(wasFresh bool, limit time.Duration) {
	switch step := (f.roundTrip + f.lag) / missStep; {
	case f.Quiet(): // it says nothing of how long replay takes
	case wasFresh:
		f.lag = max(0, f.lag-step/hitsPerMiss)
	default:
		f.lag = min(limit, f.lag+step)
	}
}
