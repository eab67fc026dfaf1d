package check

import (
	"cmp"
	"slices"

	"holdfast/internal/tools/drill/history"
)

// checkLocks requires that nobody had a committed transaction's lock between its
// being told that it had it and its commit. Each holder drew its load's id under
// the lock, so the ids give the order of the runs that committed. Whoever came
// earlier must have been letting go before the later one was told.
func (c *checker) checkLocks(left []footprint) {
	latest := map[int32]*history.Op{} // to let go of each lock, so far
	for _, op := range c.lockHolders(left) {
		earlier := latest[op.Truck]
		if earlier != nil && earlier.Releasing > op.Locked {
			c.blame(P4, op, "it was told at %.4f s that it had the lock, and committed; but %s %d at address %d had it in between, at %.4f s or later",
				op.Locked.Seconds(), earlier.Kind, earlier.ID, earlier.Address, earlier.Releasing.Seconds())
		}
		if earlier == nil || op.Releasing > earlier.Releasing {
			latest[op.Truck] = op
		}
	}
}

// lockHolders lists the operations that committed under a lock, in the order in which they really had it.
func (c *checker) lockHolders(left []footprint) (holders []*history.Op) {
	for i := range c.Ops {
		if c.Ops[i].Locked > 0 && left[i].loads == 1 {
			holders = append(holders, &c.Ops[i])
		}
	}
	slices.SortFunc(holders, func(a, b *history.Op) int { return cmp.Compare(left[c.index[a.ID]].loadID, left[c.index[b.ID]].loadID) })
	return holders
}

// checkTickets requires that no sequence issues a value twice. It reports each operation once.
func (c *checker) checkTickets() {
	type ticket struct {
		sequence history.Hazard // Ordinary stands for that of the loads
		value    int64
	}
	holders, blamed := map[ticket]*history.Op{}, map[int64]bool{}
	issue := func(t ticket, op *history.Op) {
		first := holders[t]
		if holders[t] = op; first == nil {
			return
		}
		// The one to blame is that whose value a failover lost.
		if op.Outcome > first.Outcome || op.Outcome == first.Outcome && op.Sent < first.Sent {
			first, op = op, first
		}
		if !blamed[first.ID] {
			blamed[first.ID] = true
			c.blame(P3, first, "its sequence value %d was also issued to %s %d", t.value, op.Kind, op.ID)
		}
	}
	for _, t := range c.Tickets {
		op := &c.Ops[c.index[t.Op]]
		issue(ticket{op.Hazard, t.Value}, op)
	}
	for _, r := range c.Receipts {
		issue(ticket{history.Values, r.ID}, &c.Ops[c.index[r.Op]])
	}
	if !slices.Contains(c.Hazards, history.Sequences) {
		return
	}
	for i := range c.Ops {
		if op := &c.Ops[i]; op.LoadID != 0 {
			issue(ticket{history.Ordinary, op.LoadID}, op)
		}
	}
	for _, row := range c.After.Loads {
		if i, sent := c.index[row.Op]; sent && c.Ops[i].LoadID != row.ID {
			issue(ticket{history.Ordinary, row.ID}, &c.Ops[i])
		}
	}
}

// checkProgress requires that a session never sees an older version of one truck
// than it has seen already. The operations of a session are in their order.
func (l *lineage) checkProgress(ops []int) {
	seen := map[int32]*history.Op{}
	for _, i := range ops {
		op := &l.Ops[i]
		if !op.Read && !op.Advanced {
			continue
		}
		version := op.Replaced
		if op.Read {
			version = op.Saw
		}
		if last := seen[op.Session]; last != nil && last.Logins == op.Logins && version.Moves < last.Saw.Moves {
			l.blame(P6, op, "it saw move %d, though %s %d of the same session had seen move %d", version.Moves, last.Kind, last.ID, last.Saw.Moves)
		}
		if op.Read && l.fits(op.Saw) { // a version that did not survive has been reported
			seen[op.Session] = op
		}
	}
}
