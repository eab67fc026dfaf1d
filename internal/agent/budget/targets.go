package budget

import (
	"cmp"
	"math"
	"slices"
)

// trifle keeps a sum of weights above zero.
const trifle = 1e-9

// targets says where the budget should be, given the demand.
func (k *Keeper) targets() map[*proxy]int {
	targets := make(map[*proxy]int, len(k.proxies))
	available := k.total - k.unclaimed
	k.divide(targets, k.proxies, available)

	// A proxy that cannot let go, being frozen or in long transactions, keeps its
	// low target. The others divide what is really left.
	var movable []*proxy
	for _, p := range k.proxies {
		if p.stuck && p.bound > targets[p] {
			available -= p.bound
		} else {
			movable = append(movable, p)
		}
	}
	if len(movable) < len(k.proxies) {
		k.divide(targets, movable, max(available, 0))
	}
	return targets
}

// divide sets the targets of proxies so that they sum to total.
func (k *Keeper) divide(targets map[*proxy]int, proxies []*proxy, total int) {
	var needed, needy int
	habit, claims := 0.0, trifle
	for _, p := range proxies {
		needed += p.demand()
		needy += min(p.demand(), 1)
		habit += p.habit
		claims += p.claim()
	}
	switch {
	case needed <= total:
		// Half of the slack goes by habit and half evenly, ahead of any demand.
		even := 1 + habit/float64(len(proxies))
		apportion(targets, proxies, total, (*proxy).demand, func(p *proxy) float64 { return p.habit + even })
	case needy <= total:
		// Peaks are chance, and shares that chased them would be spent on logins.
		// A floor keeps one flooded proxy from taking everything.
		floor := func(p *proxy) int { return min(p.demand(), max(1, total/(4*needy))) }
		apportion(targets, proxies, total, floor, func(p *proxy) float64 {
			return max(0, float64(total)*p.claim()/claims-float64(floor(p))) + trifle*float64(p.demand()-floor(p))
		})
	default:
		k.takeTurns(targets, proxies, total)
	}
}

// demand is the proxy's habit, which noise hardly moves, unless it has lately
// wanted less than half of that.
func (p *proxy) demand() int { return int(math.Round(min(p.habit, 2*p.recent))) }

// usage is the connections that the proxy could keep busy for longer than a
// burst. Its queue counts in full until it has an even part of the budget.
func (p *proxy) usage(even int) float64 {
	due := min(p.wanted, max(p.share, even))
	return float64(due) + float64(p.wanted-due)*queueWeight
}

// claim is the proxy's load, and room for its chance swings, which grow as the square root.
func (p *proxy) claim() float64 {
	load := min(p.load, float64(p.demand()))
	return load + math.Sqrt(load)
}

// apportion gives each proxy its base, and the rest of total by weight.
func apportion(targets map[*proxy]int, proxies []*proxy, total int, base func(*proxy) int, weight func(*proxy) float64) {
	var weights float64
	rest := total
	for _, p := range proxies {
		rest -= base(p)
		weights += weight(p)
	}
	fractions := make(map[*proxy]float64, len(proxies))
	for _, p := range proxies {
		whole, fraction := math.Modf(float64(rest) * weight(p) / weights)
		targets[p] = base(p) + int(whole)
		total -= targets[p]
		// An odd connection stays where it is, unless another proxy has none.
		if targets[p] == 0 && fraction > 0 {
			fraction += 2
		}
		if p.goal > targets[p] && fraction > 0 {
			fraction++
		}
		fractions[p] = fraction
	}
	order := slices.Clone(proxies)
	slices.SortStableFunc(order, func(a, b *proxy) int { return cmp.Compare(fractions[b], fractions[a]) })
	for _, p := range order[:min(total, len(order))] {
		targets[p]++
	}
}

// takeTurns serves more proxies than there are connections.
func (k *Keeper) takeTurns(targets map[*proxy]int, proxies []*proxy, total int) {
	const (
		inTurn = iota
		waiting
		overdue
		idleHolder
		idle
	)
	rank := func(p *proxy) int {
		switch {
		case p.wanted == 0 && p.share > 0:
			return idleHolder
		case p.wanted == 0:
			return idle
		case p.share == 0:
			return waiting
		case k.now-p.turnSince < turnLength:
			return inTurn
		}
		return overdue
	}
	order := slices.Clone(proxies)
	slices.SortStableFunc(order, func(a, b *proxy) int {
		if rank(a) == overdue && rank(b) == overdue {
			return cmp.Compare(b.turnSince, a.turnSince) // the longest turn ends first
		}
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.turnSince, b.turnSince))
	})
	for i, p := range order {
		if targets[p] = 0; i < total {
			targets[p] = 1
		}
	}
}
