package takeover

import "holdfast/internal/proxy/replay"

// Ending is what a worker knows of a transaction besides its commit's state.
type Ending struct {
	Sent           bool // to some backend
	MayHaveWritten bool // there, though it went as a read
	MayLock        bool // it is no read, and the primary has yet to finish it
	Closed         bool // by its client's COMMIT or ROLLBACK
	ActsOutside    bool
	Showable       bool // its replies need no proof, should it leave nothing
	ReplyWhole     bool // all that the client is owed is at hand, and can be kept
}

// Note says what a successor may conclude from those.
func (o *End) Note(c *replay.Commit, e Ending) {
	if o.Marked = c.Token != 0 && c.Phase() != replay.Void; e.Sent {
		byItself := c.ByItself() || e.MayHaveWritten
		o.Uncovered, o.OnlyOutside = byItself || !c.Covered(), !byItself && !c.Covered()
	}
	o.Proven, o.RolledBack = o.Marked && c.Phase() == replay.Proven, e.Closed && c.Token == 0 && c.Failed() && !o.Uncovered
	o.Locking = e.MayLock && c.Phase() != replay.Proven
	o.Replied = (o.Marked && !c.Failed() && !e.ActsOutside || o.RolledBack && e.Showable) && e.ReplyWhole
}
