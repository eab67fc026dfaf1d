package pool

import (
	"math"
	"slices"
)

// Quota is what an operator has set for some classes together. Least and Most are parts of the
// share, and so of the fleet's budget. They count backends in use, since an idle one can be moved.
type Quota struct {
	Least, Most float64
	Weight      float64 // of each class, where one without a quota has 1
}

type quota struct {
	Quota
	busy int
}

// SetQuotas replaces all of them. Each class must then be given its own again.
func (s *Scheduler) SetQuotas(quotas []Quota) {
	s.quotas = nil
	for _, q := range quotas {
		s.quotas = append(s.quotas, &quota{Quota: q})
	}
}

// Assign puts a class under the quota with this index, or with -1 under none.
func (s *Scheduler) Assign(c *Class, index int) {
	if c.quota = nil; index >= 0 {
		c.quota = s.quotas[index]
		c.quota.busy -= c.exempt
		for _, n := range c.nodes {
			c.quota.busy += n.busy
		}
	}
}

// SetExempt says whether a Busy backend serves other classes too, and so counts against no quota. That ends with its present use.
func (b *Backend) SetExempt(exempt bool) {
	if b.exempt == exempt {
		return
	}
	c, n := b.Node.Class, -1
	if b.exempt = exempt; exempt {
		n = 1
	}
	if c.exempt += n; c.quota != nil {
		c.quota.busy -= n
	}
}

// AtQuota reports whether the quotas leave a class no further backend.
func (s *Scheduler) AtQuota(c *Class) bool { return s.quotaRoom(c) == 0 }

func (c *Class) weight() float64 {
	if c.quota == nil {
		return 1
	}
	return c.quota.Weight
}

// part is a quota's in backends. Any that is not nothing is at least one.
func (s *Scheduler) part(of float64) int {
	return max(int(math.Ceil(of)), int(of*float64(s.facts.Share)+1e-9))
}

// quotaRoom returns how many more backends the class may use.
func (s *Scheduler) quotaRoom(c *Class) int {
	room, kept := math.MaxInt32, s.keptForOthers(c.quota)
	if q := c.quota; q != nil {
		room = s.part(q.Most) - q.busy
	}
	if q := c.quota; kept > 0 && (q == nil || q.busy >= s.part(q.Least)) {
		room = min(room, max(1, s.facts.Share-kept)-s.census[Busy])
	}
	return max(0, room)
}

// overQuota reports whether a request must wait for that reason. A replay does not, since all other work waits for it.
func (s *Scheduler) overQuota(r *Request) bool { return !r.Urgent && s.AtQuota(r.Line.class) }

// takeTurns keeps the first line from getting all the room of a quota that it has in common with others.
func (s *Scheduler) takeTurns() {
	if len(s.quotas) > 0 {
		slices.SortStableFunc(s.hungry, func(a, b *Line) int { return int(a.grantedAt - b.grantedAt) })
	}
}

// keptForOthers returns how many backends the minimums keep from use, but for one quota's.
func (s *Scheduler) keptForOthers(own *quota) (kept int) {
	for _, q := range s.quotas {
		if q != own {
			kept += max(0, s.part(q.Least)-q.busy)
		}
	}
	return kept
}

// Rule is a quota for the sessions of a user in a database. Either may be empty, for any.
type Rule struct {
	User, Database string
	Quota
}

// Rules are tried in order.
type Rules []Rule

// Quotas returns theirs, for SetQuotas.
func (rules Rules) Quotas() (quotas []Quota) {
	for _, rule := range rules {
		quotas = append(quotas, rule.Quota)
	}
	return quotas
}

// Match returns the index for Assign.
func (rules Rules) Match(user, database string) int {
	return slices.IndexFunc(rules, func(q Rule) bool {
		return (q.User == "" || q.User == user) && (q.Database == "" || q.Database == database)
	})
}
