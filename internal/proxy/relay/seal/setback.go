package seal

import (
	"holdfast/internal/shared/effects"
)

// A failover takes a sequence that was set back to its reservation's floor again. A restart gives it another file, to which
// that does not apply. A setval leaves no such trace. So one that comes through a proxy is announced like a change of
// the schema: each proxy then gives up its reservations in that database, and the agent drops their floors.

// mayBeSetBack takes a new reading, and the count of changes that the sequence's database has had.
func (q *room) mayBeSetBack(n int64, changes uint64) bool {
	return q.changes != changes || q.anchored && n != q.anchor && n < q.anchor != q.Floor.Descends
}

// Setval follows a statement that may call it. That takes effect at once, and no rollback undoes it.
// The attempt then owes the other proxies word of it, if the database is one that they share.
func (c *Rounds) Setval(d *Draws, database string, shared bool) {
	for _, q := range c.bySequence {
		if q.Database == database {
			c.dropAnchor(q)
		}
	}
	d.setsBack, d.justSet = shared, shared
}

// OwesSetval reports whether an attempt with those flags must announce one. It leaves a statement that is not
// understood to the readings, or each would have every proxy fetch the catalog.
func (d *Draws) OwesSetval(flags effects.Flags) bool {
	return d.setsBack && flags&(effects.SetsSequence|effects.Opaque) == effects.SetsSequence
}

// TellsSetval follows the replies within a transaction, which may stay open for long. It reports, once, that the latest is to be announced.
func (d *Draws) TellsSetval(flags effects.Flags) bool {
	tells := d.justSet && d.OwesSetval(flags)
	d.justSet = d.justSet && !tells
	return tells
}

// PublishesSetval is the same for the transaction's end, which waits for the fleet.
func (d *Draws) PublishesSetval(flags effects.Flags) bool {
	owes := d.OwesSetval(flags)
	d.setsBack = d.setsBack && !owes
	return owes
}
