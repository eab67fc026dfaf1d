package relay

func (r *Relay) report() {
	wanted := r.usage.Wanted(r.sched.Wanted(), r.pinned, len(r.active) > 0)
	if !r.usage.Due(&r.view, r.now, wanted, len(r.backends)) {
		return
	}
	report := r.usage.Begin(&r.view, r.now, len(r.backends))
	report.Busy, report.Traffic = r.usage.Busy(r.now, r.rota.Gap(), func() int { return r.Busy("") }), r.traffic
	if report.Brief = r.view.Draining && r.hasOnlyBriefWork(); r.drain() {
		report.Drained = r.view.Epoch
	}
	for _, b := range r.backends {
		if b.id.PID != 0 {
			report.Backends = append(report.Backends, b.id)
		}
		if len(b.users) == 1 && b.users[0].locks.Any() {
			r.usage.LockInUse(r.now)
		}
	}
	r.usage.Sent(report, r.now)
	r.world.Report(report)
}

func (w *work) busy() bool { return w.started && !w.replica || w.history.Recovered() }

// Busy returns the number of transactions that are running on the primary or
// recovering, in one database or with "" in all.
func (r *Relay) Busy(database string) int {
	n := 0
	for _, s := range r.active {
		if s.w.busy() && (database == "" || r.cfg.Database(database) == s.class.Database) {
			n++
		}
	}
	return n
}

func (r *Relay) applyQuotas() {
	r.sched.SetQuotas(r.cfg.Quotas.Quotas())
	for _, c := range r.classes {
		r.assignQuota(c)
	}
}

func (r *Relay) assignQuota(c *class) {
	r.sched.Assign(c.Class, r.cfg.Quotas.Match(c.User, c.Database))
}
