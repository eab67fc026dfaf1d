package simulation

import (
	"slices"

	"holdfast/internal/shared/control"
)

type recordKind uint8

const (
	otherRecord recordKind = iota
	markerRecord
	commitRecord
	abortRecord
	forkRecord
	drawRecord
)

// record is one of the log's. Each takes one position, so the first ends at 1.
type record struct {
	kind  recordKind
	xid   uint64
	token string
	event *control.Event // of a backend that lists its locks
	table string         // whose row it changes
	*transaction
}

// transaction is one that has logged its commit.
type transaction struct {
	at      control.LSN
	writes  []write
	barrier bool
	direct  bool // it came through no proxy, so it does not wait for replays
	shown   bool // by the primary
}

type node struct {
	name string
	// The standby shows a commit before it says that it has replayed it, and the primary hears that later still.
	received, shown, replayed, reported control.LSN
	delay                               int // in turns, on average
}

// cluster is the servers' log, and how far each has come in it.
type cluster struct {
	nodes   []*node
	primary *node
	epoch   uint64
	dead    bool // the primary is
	silent  bool // and its connections hang
	opened  bool // the epoch has

	log           []record
	flushed, safe control.LSN
	nextXID       uint64
	unshown       []*transaction
	definitions   []write // of the function, in the log's order
	lockings      []write // of the row, likewise
}

func (c *cluster) end() control.LSN { return control.LSN(len(c.log)) }

func (c *cluster) append(r record) control.LSN {
	c.log = append(c.log, r)
	return c.end()
}

func (c *cluster) newXID() uint64 {
	c.nextXID++
	return c.nextXID
}

func (c *cluster) logCommit(xid uint64, writes []write, barrier bool) *transaction {
	t := &transaction{at: c.end() + 1, writes: writes, barrier: barrier}
	c.append(record{kind: commitRecord, xid: xid, transaction: t})
	c.unshown = append(c.unshown, t)
	for _, w := range writes {
		switch w.commits = append(w.commits, t); w.shape {
		case define:
			c.definitions = append(c.definitions, w)
		case lockRow:
			c.lockings = append(c.lockings, w)
		}
	}
	return t
}

func (c *cluster) show(t *transaction) {
	t.shown, c.unshown = true, slices.DeleteFunc(c.unshown, func(other *transaction) bool { return other == t })
}

// visible is the position up to which the primary shows every commit.
func (c *cluster) visible() control.LSN {
	if len(c.unshown) > 0 {
		return c.unshown[0].at - 1
	}
	return c.end()
}

func (c *cluster) shownWriters(table string) (n int) {
	for _, r := range c.log {
		if r.kind == commitRecord && r.shown && slices.ContainsFunc(r.writes, func(w write) bool { return w.table() == table }) && !r.direct {
			n++
		}
	}
	return n
}

// logBarrier is the agent's. It has committed once the position is safe.
func (c *cluster) logBarrier() control.LSN {
	c.show(c.logCommit(c.newXID(), nil, true))
	c.flushed = c.end()
	return c.flushed
}

// shows returns how many rows of a statement a node's queries see.
func (c *cluster) shows(n *node, st *statement) (rows int) {
	for _, t := range st.commits {
		if n == c.primary && t.shown || n != c.primary && t.at <= n.shown {
			rows++
		}
	}
	return rows
}

// latest returns the number of the last of some writes that a node shows, or zero.
func (c *cluster) latest(n *node, writes []write) int {
	for _, w := range slices.Backward(writes) {
		if c.shows(n, w.statement) > 0 {
			return w.n
		}
	}
	return 0
}

func (w *world) replicate() {
	var received []control.LSN
	if !w.dead && w.oneIn(3) {
		w.flushed = w.end()
	}
	if !w.dead && w.oneIn(w.otherWriters) {
		w.append(record{})
	}
	for _, n := range w.nodes {
		if n == w.primary {
			continue
		}
		if !w.dead && w.now >= w.quorumStallsTo && w.oneIn(n.delay) {
			n.received += control.LSN(w.pick(int(w.flushed-n.received), w.IntN(int(w.flushed-n.received)+1)))
		}
		if w.oneIn(w.replayDelay) {
			n.shown = n.received
		}
		if w.oneIn(2) {
			n.replayed = n.shown
		}
		if w.oneIn(3) {
			n.reported = n.replayed
		}
		received = append(received, n.received)
	}
	slices.Sort(received)
	w.safe = max(w.safe, received[len(received)-(len(received)+1)/2])
}

// crash ends the primary, and loses some of what its connections had not delivered.
func (w *world) crash() {
	w.dead, w.opened, w.silent = true, false, w.oneIn(4)
	w.note("crash")
	w.stop(w.primary, w.silent)
}

func (w *world) stop(n *node, silently bool) {
	for _, s := range w.servers {
		if s.node == n && !s.dead {
			s.die()
			s.in, s.hungUp = s.in[:w.IntN(len(s.in)+1)], !silently
		}
	}
}

// promote begins an epoch on a standby that has all that is safe, and perhaps not all that others have.
func (w *world) promote() {
	old := w.primary
	fit := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == old || n.received < w.safe })
	w.primary, w.epoch, w.dead = fit[w.IntN(len(fit))], w.epoch+1, false
	fork := w.primary.received
	w.note("promotion")
	w.loseAfter(fork)
	old.received = fork + 1
	for _, n := range w.nodes {
		if n.received > fork {
			w.stop(n, false)
			n.received, n.shown, n.replayed, n.reported = fork, fork, fork, fork
		}
	}
	w.append(record{kind: forkRecord})
	w.newTerm()
}

func (w *world) loseAfter(fork control.LSN) {
	for _, t := range w.unshown {
		t.shown = t.at <= fork
	}
	lost := func(t *transaction) bool { return t.at > fork }
	for _, r := range w.log[fork:] {
		if r.kind != commitRecord {
			continue
		}
		for _, write := range r.writes {
			if write.commits = slices.DeleteFunc(write.commits, lost); r.shown {
				w.seen["a shown commit was lost"]++
			}
		}
	}
	gone := func(write write) bool { return len(write.commits) == 0 }
	w.definitions, w.lockings = slices.DeleteFunc(w.definitions, gone), slices.DeleteFunc(w.lockings, gone)
	w.log, w.flushed, w.unshown, w.nextXID = w.log[:fork], fork, nil, 0
	for _, r := range w.log {
		w.nextXID = max(w.nextXID, r.xid) // those that left no record are used again
	}
}
