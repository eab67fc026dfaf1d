// Package seal decides when a client may be shown a value that it has drawn from a sequence.
//
// A sequence's advance is in the log, but nothing waits for that until a commit. So a
// new primary could issue again a value that an open transaction has been shown. The
// proxy therefore reads how far each such sequence has come, and a reply that may show
// the value waits until the quorum has the log of that time, unless a reservation covers it.
// While the statement runs, or once it has failed or been rolled back, there is no reading, and the reply always waits.
//
// Draws is an attempt's part of that, and Rounds the proxy's.
package seal

import (
	"encoding/binary"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// round is the draws of one stretch of time.
type round struct {
	needed bool
	values map[*room]int64 // the latest that was read of each sequence
}

// Rounds is a proxy's round that gathers draws, and a closed one that waits for the quorum. Rounds are numbered from 1.
type Rounds struct {
	open, closed round
	sealed       uint64       // the quorum has all the rounds up to this one
	awaited      uint64       // the latest that a reply has waited for
	ticket       route.Ticket // taken when it was closed
	upTo         control.LSN  // the end of the log by then; zero until that is known
	reserves
}

// join puts a draw that has been answered into the open round, and returns its number.
func (c *Rounds) join() uint64 {
	if c.open.needed = true; c.closed.needed {
		return c.sealed + 2
	}
	return c.sealed + 1
}

// NewEpoch forgets what was read of another history.
func (c *Rounds) NewEpoch() {
	c.upTo, c.reserves, c.open.values, c.closed.values = 0, reserves{}, nil, nil
}

// dropAnchor has the sequence's values wait for the quorum, until that has a later reading and a reservation from there.
func (c *Rounds) dropAnchor(q *room) {
	q.anchored, q.until, q.refused = false, 0, false
	q.drops++
	delete(c.open.values, q)
	delete(c.closed.values, q)
}

// Awaited reports whether a reply waits for a round to be sealed.
func (c *Rounds) Awaited() bool { return c.awaited > c.sealed }

// Tend ends the closed round once it is safe. It reports whether a reply has waited for that. Close comes next.
func (c *Rounds) Tend(frontier *route.Frontier, agent Agent) (awaited bool) {
	f := &frontier.Latest
	if _, answered := frontier.FreshAt(c.ticket); c.closed.needed && c.upTo == 0 && answered {
		c.upTo = f.Inserted
	}
	if c.upTo == 0 || c.upTo > f.Safe {
		return false
	}
	for sequence, n := range c.closed.values {
		sequence.anchor, sequence.anchored = n, true
		sequence.renewIfDue(agent)
	}
	clear(c.closed.values)
	c.closed.needed, c.upTo, c.sealed = false, 0, c.sealed+1
	return c.awaited >= c.sealed
}

// Close closes the open round, unless an earlier one still waits.
func (c *Rounds) Close(frontier *route.Frontier) {
	if !c.closed.needed && c.open.needed {
		c.open, c.closed, c.ticket = c.closed, c.open, frontier.LazyTicket()
	}
}

// Reading is how far a sequence has come.
type Reading struct {
	Of    control.Reservation // without a span, or a floor's value
	Value int64
}

// ParseReading takes the columns of probe.SequenceState that follow a value of eight bytes.
func ParseReading(database string, oid uint32, value []byte, row *wire.Reader) Reading {
	key := control.Reservation{Database: database, Sequence: oid}
	if file, increment := row.Value(), row.Value(); len(file) == 4 && len(increment) == 8 {
		key.Floor.File, key.Floor.Descends = binary.BigEndian.Uint32(file), int64(binary.BigEndian.Uint64(increment)) < 0
	}
	return Reading{key, int64(binary.BigEndian.Uint64(value))}
}

// Read takes a reading for an attempt. changes counts those of its database's catalog, and current says that none can be missing.
func (c *Rounds) Read(d *Draws, read Reading, changes uint64, current bool, now time.Duration, agent Agent) {
	sequence, round, n := c.roomOf(read.Of, now), c.join(), read.Value
	if sequence.mayBeSetBack(n, changes) || !current {
		c.dropAnchor(sequence)
		sequence.changes = changes
	}
	if c.open.values == nil {
		c.open.values = map[*room]int64{}
	}
	if c.open.values[sequence] = n; !sequence.covers(n, agent) {
		d.round = round
	}
}
