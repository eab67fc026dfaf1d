package relay

import (
	"regexp"
	"slices"
	"time"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A transaction block runs on the primary, which keeps its start time and its locks. But under read committed each statement
// has a snapshot of its own. So while a block has only read, a replica can answer a read of tables that the block has locked already.
// This file says when, and delegate.go does it. See journal/block-reads.md.

const (
	longestDelegated = 250 * time.Millisecond // after which the primary runs the read
	longestAway      = time.Second            // for which the block's own backend is left idle
	shapeBan         = 10 * time.Second       // for which a read stays on the primary once it has failed on a replica
)

// blockReads is what an attempt's block has done, for as long as that is only to read.
type blockReads struct {
	locked  []string // the tables, as in effects.Statement
	over    bool     // it has done more
	changes uint64   // of the catalog, at its first read

	ranAt    time.Duration // when its own backend was last sent a statement
	decided  int           // the place in the input of the last request that was looked at, plus one
	delegate *delegate     // nil until a replica is first asked
}

// noteBlockReads follows statements that are being sent to the block's backend.
func (s *Session) noteBlockReads(stmts []effects.Statement) {
	const mostTables = 64
	reads := &s.w.reads
	reads.ranAt, reads.over = s.r.now, reads.over || !s.w.HasBlock() || !s.r.cfg.BlockReads
	for i := 0; i < len(stmts) && !reads.over; i++ {
		st := &stmts[i]
		if reads.over = !effects.ProvenRead(st) || st.RunsCode || st.SetsAny; reads.locked == nil {
			reads.locked, reads.changes = slices.Clip(st.Tables), s.class.db.Changes()
		}
		for _, table := range st.Tables {
			if len(reads.locked) < mostTables && !slices.Contains(reads.locked, table) {
				reads.locked = append(reads.locked, table)
			}
		}
	}
}

// awaitsDelegate comes ahead of each of the client's messages. If it returns true, the session is waiting for
// a replica, or has had its answer to the request that begins here.
func (s *Session) awaitsDelegate(msg []byte) bool {
	w, reads := s.w, &s.w.reads
	if reads.locked == nil {
		return false
	}
	if d := reads.delegate; d != nil && d.asked {
		return d.answer()
	}
	if reads.over || reads.decided == w.Pos()+1 || msg[0] != wire.Query && msg[0] != wire.Parse && msg[0] != wire.Bind || !s.mayDelegate() {
		return false
	}
	reads.decided = w.Pos() + 1
	read, is := s.singleRead()
	if !is || !reads.cover(read.query) || s.r.now < s.class.undelegated[read.query.ShapeID] {
		return false
	}
	s.delegate(read)
	return true
}

// mayDelegate reports whether a replica would show the session what its own backend would, and is worth asking.
func (s *Session) mayDelegate() bool {
	r, w := s.r, s.w
	switch {
	case !r.cfg.ReplicaReads || !r.serving() || r.holding(s.class.db) || !r.replicasKeepUp():
	case s.class.Replicas.Waiting() > s.class.Replicas.Open()*r.cfg.StackDepth: // the blocks must end, for their backends to move there
	case w.Status() != wire.InBlock || w.backendBlock != block.AsClients || w.flight.Open() || w.flight.Pending() > 0 || w.out.Len() > 0 || w.cancelled():
	case w.snapshot || s.defaultsToSnapshot(s.class.snapshotDefault):
	case w.journal.Verifying() || w.journal.Dropped() || w.values.Watches() || w.tenure.HasSuspended():
	case s.mayHaveOwnObjects() || s.doom.Cause() != nil || w.params != nil || s.hasUnknown():
	default:
		return s.namesMeanTheSame() && r.now-w.reads.ranAt < s.withinIdleTimeout(longestAway)
	}
	return false
}

// namesMeanTheSame reports whether the catalog is as it was at the block's first read, and no change is on its way.
func (s *Session) namesMeanTheSame() bool {
	db := s.class.db
	return db.Changes() == s.w.reads.changes && db.Changing().Empty() && db.Coming().Empty()
}

// withinIdleTimeout cuts a time for which the server takes the session to be idle, though it is not.
func (s *Session) withinIdleTimeout(d time.Duration) time.Duration {
	if limit := s.timeout(control.IdleInBlockTimeout); limit > 0 {
		return min(d, limit/200)
	}
	return d
}

// cover reports whether the block has all the locks that a read would take.
func (reads *blockReads) cover(q *effects.Query) bool {
	if q == nil || len(q.Statements) != 1 || !q.Statements[0].Detachable {
		return false
	}
	return !slices.ContainsFunc(q.Statements[0].Tables, func(table string) bool { return !slices.Contains(reads.locked, table) })
}

// singleRead is a request that runs one statement to its end.
type singleRead struct {
	request []byte
	query   *effects.Query     // nil if its analysis is not at hand
	bind    []byte             // nil for a Query
	name    []byte             // of the statement that it binds
	st      *session.Statement // the same, unless it parses the unnamed one
}

// relativeTime finds what may be a parameter that stands for the transaction's time.
var relativeTime = regexp.MustCompile(`(?i)(now|today|tomorrow|yesterday)\b`)

var describeUnnamed = wire.AppendText(nil, wire.Describe, "P")

// singleRead returns the request at the cursor, if it has all come and is one.
func (s *Session) singleRead() (read singleRead, is bool) {
	const largest = 16 << 10
	all := s.w.unread()
	rest := all[:min(len(all), largest)]
	take := func(kind byte) []byte {
		msg := wire.First(rest)
		if msg == nil || msg[0] != kind {
			return nil
		}
		rest, read.request = rest[len(msg):], all[:len(read.request)+len(msg)]
		return msg
	}
	if msg := take(wire.Query); msg != nil {
		body := wire.Body(msg)
		read.query = s.quick(body.String())
		return read, s.w.portals.unnamed.st == nil // which a Query would have to drop
	}
	parse := take(wire.Parse)
	if read.bind = take(wire.Bind); read.bind == nil {
		return read, false
	}
	bind := wire.Body(read.bind)
	portal := bind.String()
	if read.name = bind.String(); parse != nil {
		body := wire.Body(parse)
		if len(body.String())+len(read.name) == 0 {
			text := body.String()
			s.noteParameterTypes(body.Rest)
			read.query = s.quick(text)
		}
	} else if st := s.statements.Get(read.name); len(read.name) > 0 && st != nil && !st.SQL && st.Shape != 0 && s.stillHolds(st) {
		read.st, read.query = st, st.Query
	}
	describe := take(wire.Describe)
	return read, len(portal) == 0 && (describe == nil || slices.Equal(describe, describeUnnamed)) &&
		slices.Equal(take(wire.Execute), executeUnnamed) && slices.Equal(take(wire.Sync), syncMessage) && !relativeTime.Match(bind.Rest)
}

// bindAgain gives the block's backend the portal that a replica has run, for a client that comes back to describe it.
func (s *Session) bindAgain(p *portal) bool {
	body := wire.Body(p.delegated)
	body.String()
	alias, ok := s.present(body.String(), p.st, p.query, p.delegated)
	if ok {
		s.send(wire.End(append(wire.AppendString(wire.AppendString(wire.Begin(nil, wire.Bind), ""), alias), body.Rest...), 0), exchange.Support)
	}
	return ok
}

// executeAgain answers a further Execute of that portal, which has no rows left.
func (s *Session) executeAgain(msg []byte) {
	if s.usable() {
		s.w.Consume(len(msg))
		s.complete("SELECT 0")
	}
}
