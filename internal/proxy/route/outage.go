package route

import "time"

// A link that comes and goes is one outage, since a reply can miss each of the moments in which it works.
const (
	steadyAfter = 3 * time.Second // with a lease
	flapShare   = 3               // the outage goes on while one part in so many of it has had no lease
)

// outage is the latest run of lapses of the lease.
type outage struct {
	lapses         int // of all time
	began, resumed time.Duration
	lost           time.Duration
}

func (o *outage) lastsUntil(leaseEnd time.Duration) bool {
	return leaseEnd-o.resumed < steadyAfter && flapShare*o.lost > leaseEnd-o.began && o.lost > 0
}

// noteLapse comes before an answer that ends one.
func (f *Frontier) noteLapse(now time.Duration) {
	o := &f.outage
	if o.lapses++; f.leaseEnd == 0 { // this is another primary, or the first
		o.lost = 0
		return
	}
	if !o.lastsUntil(f.leaseEnd) {
		o.began, o.lost = f.keptUp, 0
	}
	o.resumed, o.lost = now, o.lost+now-f.leaseEnd
}

// Lapses counts the answers that have come after the lease had run out.
func (f *Frontier) Lapses() int { return f.outage.lapses }

// KeptUp returns when commits were last known to be going through steadily. A primary whose
// standbys have stopped goes on serving for a while, and its commits wait meanwhile.
func (f *Frontier) KeptUp() time.Duration {
	if f.leaseEnd != 0 && f.outage.lastsUntil(f.leaseEnd) {
		return f.outage.began
	}
	return f.keptUp
}
