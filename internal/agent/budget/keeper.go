// Package budget divides one number of backend connections among the proxies.
// It has no sockets and no clock: reports and the time go in, grants come out.
//
// A connection moves in two steps. One proxy's share is lowered, and only when
// that proxy has reported that it obeys is another's raised. So the keeper
// always knows a bound on what each may hold, and the bounds sum to the budget
// at most.
package budget

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Two peaks of each proxy's demand are kept, which fade at these rates.
	// The recent one fades quickly only while the proxy wants nothing: the lulls
	// in a busy proxy's demand are shorter than a move takes to pay for itself.
	idleHalfLife   = 30 * time.Millisecond
	recentHalfLife = time.Second
	habitHalfLife  = 5 * time.Second
	// loadHalfLife is that of the average by which connections are divided when the peaks do not fit.
	loadHalfLife = 500 * time.Millisecond
	// queueWeight is what a waiting request counts for beside a busy connection.
	// One more connection works off many of them in the time that a move takes to pay.
	queueWeight = 1.0 / 6
	// shiftInterval spaces the moves from one busy proxy to another. It grows while the whole fleet
	// is overloaded, since its proxies then outgrow any share, and logins only add to the load.
	shiftInterval, longestShiftInterval = 200 * time.Millisecond, 5 * time.Second
	// calmInterval spaces the moves that nobody is waiting for.
	calmInterval = time.Second
	// stuckAfter is how long a proxy may hold more than its goal before the
	// others divide the rest without it.
	stuckAfter = 50 * time.Millisecond
	// turnLength is how long a proxy keeps a connection when there are too few to go round.
	turnLength = 50 * time.Millisecond
)

// Report is what a proxy tells the keeper.
type Report struct {
	Seq    uint64 // of the latest Grant that it has received from this keeper
	Bound  int    // it holds no more than this, and will not, short of a later Grant
	Held   int    // connections that it has
	Wanted int    // connections that it could keep busy now
	Peak   int    // the greatest Wanted since its last report
}

// Grant sets a proxy's share.
type Grant struct {
	Proxy string
	Seq   uint64
	Share int
}

type proxy struct {
	id            string
	share, goal   int
	bound         int
	seq           uint64
	pending       bool // the latest grant is unanswered, and no other may follow it yet
	wanted, held  int
	recent, habit float64
	load          float64 // the average of usage
	stuck         bool
	overSince     time.Duration // since when bound has been above goal; else the time of the last Plan
	turnSince     time.Duration // when it last gained or lost its only connection, or began to wait
}

// Keeper holds the budget for one epoch. It is not safe for concurrent use.
type Keeper struct {
	total     int
	unclaimed int
	proxies   []*proxy
	seq       uint64
	now       time.Duration
	aimedAt   time.Duration
	calmAt    time.Duration // when the proxies' loads last fitted in the budget
	reaim     bool
}

// NewKeeper returns a keeper that has inherited nothing but the number. Proxies
// may still hold all of it from an earlier keeper, so it hands out only what
// they Join with and what is given to Release. Its grants are numbered from
// after lastSeq, which must be above those of any earlier keeper.
func NewKeeper(total int, lastSeq uint64) *Keeper {
	return &Keeper{total: total, unclaimed: total, seq: lastSeq}
}

// SetTotal changes the budget. A lower one is met as proxies let go.
func (k *Keeper) SetTotal(total int) {
	k.total, k.unclaimed, k.reaim = total, min(k.unclaimed, total), true
}

// Release declares up to n connections of an earlier keeper's grants to be gone.
func (k *Keeper) Release(n int) {
	if n = min(n, k.unclaimed); n > 0 {
		k.unclaimed, k.reaim = k.unclaimed-n, true
	}
}

// Join admits a proxy whose last share, from whichever keeper, was claim. It
// keeps as much of that as nobody else may hold.
func (k *Keeper) Join(id string, claim int, r Report) Grant {
	k.Release(max(claim, r.Bound))
	share := max(0, min(claim, k.free()))
	p := &proxy{id: id, goal: share, bound: r.Bound, overSince: k.now, turnSince: k.now}
	// Its claim is all that is known of its habit. What it wants just after a
	// failover is no guide, and each move would close a warm connection.
	p.recent, p.habit, p.load = float64(share), float64(share), float64(share)
	k.proxies, k.reaim = append(k.proxies, p), true
	grant := k.grant(p, share)
	k.Report(id, r)
	return grant
}

// Leave forgets a proxy. The caller has made sure that its connections are gone.
func (k *Keeper) Leave(id string) {
	k.proxies = slices.DeleteFunc(k.proxies, func(p *proxy) bool { return p.id == id })
	k.reaim = true
}

// Report takes the word of a proxy that has joined. Its reports must come in order.
func (k *Keeper) Report(id string, r Report) {
	p := k.proxies[slices.IndexFunc(k.proxies, func(p *proxy) bool { return p.id == id })]
	if r.Seq == p.seq {
		p.pending, p.bound = false, max(p.share, r.Bound)
	}
	if p.wanted == 0 && p.share == 0 {
		p.turnSince = k.now
	}
	p.held = r.Held
	peak := float64(max(r.Wanted, r.Peak))
	p.wanted, p.recent, p.habit = r.Wanted, max(p.recent, peak), max(p.habit, peak)
}

// Plan returns the grants to send. Call it after any other method, and every
// few milliseconds. now is read from a monotonic clock with any origin.
func (k *Keeper) Plan(now time.Duration) (grants []Grant) {
	k.age(now)
	if targets := k.targets(); k.worthMoving(targets) {
		k.reaim, k.aimedAt = false, now
		for p, target := range targets {
			p.goal = target
		}
	}
	// Those who have the least of what they are due get the first free connections.
	queue := slices.Clone(k.proxies)
	slices.SortStableFunc(queue, func(a, b *proxy) int {
		return cmp.Or(cmp.Compare(a.satisfaction(), b.satisfaction()), cmp.Compare(a.turnSince, b.turnSince))
	})
	for _, p := range queue {
		share := min(p.goal, max(p.share, p.bound+k.free()))
		if share != p.share && !p.pending {
			grants = append(grants, k.grant(p, share))
		}
	}
	return grants
}

func (k *Keeper) grant(p *proxy, share int) Grant {
	if (share == 0) != (p.share == 0) {
		p.turnSince = k.now
	}
	k.seq++
	p.share, p.bound, p.seq, p.pending = share, max(p.bound, share), k.seq, true
	return Grant{Proxy: p.id, Seq: p.seq, Share: share}
}

// free is what nobody may hold. It is negative after the budget was lowered.
func (k *Keeper) free() int {
	free := k.total - k.unclaimed
	for _, p := range k.proxies {
		free -= p.bound
	}
	return free
}

func (k *Keeper) age(now time.Duration) {
	fade := func(halfLife time.Duration) float64 { return math.Exp2(-float64(now-k.now) / float64(halfLife)) }
	idleFade, recentFade, habitFade := fade(idleHalfLife), fade(recentHalfLife), fade(habitHalfLife)
	loadFade, load := fade(loadHalfLife), 0.0
	for _, p := range k.proxies {
		if p.wanted == 0 {
			p.recent *= idleFade
		}
		p.recent, p.habit = max(p.recent*recentFade, float64(p.wanted)), max(p.habit*habitFade, float64(p.wanted))
		p.load += (p.usage(k.total/len(k.proxies)) - p.load) * (1 - loadFade)
		if p.bound <= p.goal {
			p.overSince = now
		}
		p.stuck = now-p.overSince >= stuckAfter
		load += p.load
	}
	if k.now = now; load <= float64(k.total) || k.reaim {
		k.calmAt = now
	}
}

// worthMoving damps the noise of demand, since every move may close one
// connection and open another. When there are too few, none moves until a proxy's
// average has outgrown its share.
func (k *Keeper) worthMoving(targets map[*proxy]int) bool {
	since, needed, unused, stuck := k.now-k.aimedAt, 0, 0, false
	for _, p := range k.proxies {
		stuck = stuck || p.stuck
		needed += min(p.demand(), k.total)
		unused += p.goal - min(p.held, p.goal, int(16*p.recent))
	}
	// Busy proxies put what they can spare on the successor, and each move would then close one of those.
	slack := needed <= k.total-k.unclaimed && unused >= k.total/8
	for p, target := range targets {
		has := p.goal
		if stuck && since >= stuckAfter {
			has = min(has, p.share) // the rest may never come
		}
		waiting := has < min(p.wanted, target)
		farOff := has < target-target/4-1
		starved := has <= target/2 && (needed > k.total || 2*p.load > float64(has)) || p.load > float64(has) && since >= k.shiftGap()
		if waiting && (slack || starved) || slack && farOff && since >= calmInterval {
			return true
		}
	}
	return k.reaim
}

// shiftGap is shiftInterval, for the length of the present overload.
func (k *Keeper) shiftGap() time.Duration {
	return min(max(shiftInterval, (k.aimedAt-k.calmAt)/2-calmInterval), longestShiftInterval)
}

// satisfaction is the part of its present demand that a proxy's share meets.
func (p *proxy) satisfaction() float64 {
	if p.wanted == 0 {
		return math.Inf(1)
	}
	return float64(p.share) / float64(min(p.wanted, max(p.goal, 1)))
}
