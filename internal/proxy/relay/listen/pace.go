package listen

import "time"

// Notifications arrive in the order of their commits. So a hub that has had a commit's sign-off has missed nothing up to there,
// whatever stored code has notified. But the sign-off takes the server's one lock for notifying, until the standbys have the commit,
// and the code may not have needed that. So only as many such commits get one as keep the lock for a small part of the time.

// Pace is one proxy's. The zero value is ready.
type Pace struct{ paidTo time.Duration }

const (
	perSignOff = time.Millisecond // for the work that it makes
	lockShare  = 4                // the lock is left alone for this many times as long as it was kept
	mostAhead  = time.Second
	longest    = 100 * time.Millisecond // that counts, so that a stall or two stop nothing
)

// SignOffTime is when a transaction that is not signed has been given a sign-off, or zero.
type SignOffTime struct{ sentAt time.Duration }

// Name reports whether the transaction that is about to commit is to have one.
func (p *Pace) Name(n *SignOffTime, now time.Duration) bool {
	if p.paidTo > now+mostAhead {
		return false
	}
	p.paidTo, n.sentAt = max(p.paidTo, now)+perSignOff, now
	return true
}

// Over follows the answer to any commit. One that is async has not waited under the lock.
func (p *Pace) Over(n *SignOffTime, now time.Duration, async bool) {
	if n.sentAt != 0 && !async {
		p.paidTo, n.sentAt = max(p.paidTo, now)+lockShare*min(now-n.sentAt, longest), 0
	}
}
