package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
)

// Quota is for the sessions of a user in a database. Either may be empty, for any.
type Quota struct {
	User, Database string
	pool.Quota
}

func (r *Relay) applyQuotas() {
	var quotas []pool.Quota
	for _, q := range r.cfg.Quotas {
		quotas = append(quotas, q.Quota)
	}
	r.sched.SetQuotas(quotas)
	for _, c := range r.classes {
		r.assignQuota(c)
	}
}

func (r *Relay) assignQuota(c *class) {
	r.sched.Assign(c.Class, slices.IndexFunc(r.cfg.Quotas, func(q Quota) bool {
		return (q.User == "" || q.User == c.User) && (q.Database == "" || q.Database == c.Database)
	}))
}
