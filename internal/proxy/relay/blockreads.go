package relay

import (
	"strconv"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/blockread"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// awaitsDelegate comes ahead of an extended message, and of a Query's first statement. If it returns true, the session
// is waiting for its locks or for a replica, or has had its answer to the request that begins here.
func (s *Session) awaitsDelegate() bool {
	w, reads := s.w, &s.w.reads
	if !w.HasBlock() {
		return false
	}
	if d := w.delegate; d != nil && d.Asked() {
		return d.answer()
	}
	pos := w.Pos() - len(w.Script.Message())
	if !reads.Considers(pos) {
		return false
	}
	read, st := s.readToDelegate()
	covered := st != nil && reads.Covers(st, s.class.db.Changes())
	switch {
	case st == nil, !covered && reads.Asked():
		reads.Decided(pos)
		return false
	case !covered, !reads.Asked() && reads.Away(s.r.now) >= blockread.WithinIdleTimeout(blockread.LongestAway, s.class.logins.Timeout(&s.settings, control.IdleInBlockTimeout)):
		s.lockFor(read)
	case w.out.Unproven():
		s.awaitProof()
	default:
		reads.Decided(pos)
		s.delegate(read)
	}
	return true
}

// readToDelegate is singleRead, if a replica may answer that and is worth asking.
func (s *Session) readToDelegate() (read singleRead, st *effects.Statement) {
	if !s.mayDelegate() {
		return read, nil
	}
	if read, st = s.singleRead(); st == nil || s.meetsChange(read) || s.class.undelegated.Has(read.query, s.r.now) ||
		s.class.habits.SoonWrites(&s.w.reads, read.query) && !s.r.cfg.AlwaysDelegates {
		return read, nil
	}
	return read, st
}

// mayDelegate reports whether a replica would show the session what its own backend would, and is worth asking.
func (s *Session) mayDelegate() bool {
	r, w := s.r, s.w
	switch {
	case (!r.delegates.crowd.Large() || r.delegates.balance.Keeps(w.blockAt)) && !r.cfg.AlwaysDelegates:
	case !r.cfg.ReplicaReads || r.view.Share < 2 || !r.serving() || r.holding(s.class.db) || !r.replicasKeepUp():
	case s.class.Replicas.Waiting() > s.class.Replicas.Open()*r.cfg.StackDepth: // the blocks must end, for their backends to move there
	case w.Status() != wire.InBlock || w.backendBlock != block.AsClients || w.flight.Open() || w.flight.Pending() > 0 || w.out.Len() > 0 || w.cancelled():
	case w.snapshot || w.OpenedBy().Effects.Isolation == effects.Snapshot || s.eagerSettings().DefaultsToSnapshot(s.class.snapshotDefault):
	case w.journal.Verifying() || w.journal.Dropped() || w.values.Watches() || w.tenure.HasSuspended():
	case s.mayHaveOwnObjects() || s.doom.Cause() != nil || w.params != nil || s.unknown.Any() || s.class.db.Analyzer().Builtin():
	default:
		return true
	}
	return false
}

// lockFor has the block's backend begin it, if it has not, and lock a read's tables. The read is looked at again once that is done.
func (s *Session) lockFor(read singleRead) {
	w, q := s.w, read.query
	if read.Bind != nil {
		w.judgement.LookUp(read.text())
	}
	w.reads.Locking()
	if !s.enter(q, q.Statements, read.Bind) {
		return
	}
	w.reads.Lock(&q.Statements[0], s.class.db.Changes())
	w.reads.Ask(s.r.now)
	w.parsedQuery()
	s.backend.statements.LoseUnnamed()
	s.send(s.r.scratch.Keep(blockread.AppendLock(s.r.scratch.Empty(), &q.Statements[0])), exchange.Support).readAs(exchange.TablesLocked)
	s.endSegment()
}

// placeLockError gives an error of that the position in the client's text. Its request is still at the cursor.
func (s *Session) placeLockError(msg []byte, position int) []byte {
	read, st := s.singleRead()
	if st == nil {
		return msg
	}
	return wire.ReplaceField(msg, 'P', strconv.Itoa(effects.PositionOfTable(read.text(), blockread.TableAt(st, position))))
}

// gotLocked follows its success. Whoever had those tables may have committed without waiting for its log, and no replica need show that yet.
func (s *Session) gotLocked() {
	if frontier := &s.r.frontier; frontier.Holds(s.r.now) {
		s.w.out.Doubt(frontier.LazyTicket())
	}
	s.seen.SawPrimary(&s.r.frontier)
}

// noteInBlock follows statements that the session's own backend is being sent.
func (s *Session) noteInBlock(stmts []effects.Statement) {
	if w := s.w; w.HasBlock() {
		w.reads.Note(w.query, stmts, s.class.db.Changes())
		w.reads.Sent(s.r.now)
	} else {
		w.reads.Stop()
	}
}

// meetsChange reports whether a change that may bear on a read has been announced. It could commit between the lock and the read.
func (s *Session) meetsChange(read singleRead) bool {
	db, uses := s.class.db, (*seeker)(s).footprint(read.query, read.text())
	return uses.Meets(db.Changing()) || uses.Meets(db.Coming())
}

// singleRead is a request that runs one statement to its end.
type singleRead struct {
	blockread.Request
	query *effects.Query     // nil if its analysis is not at hand
	st    *session.Statement // that it binds, unless it parses the unnamed one
}

func (read *singleRead) text() []byte {
	if read.st != nil {
		return read.st.Written()
	}
	return read.Text
}

// singleRead returns the request at the cursor and its statement, if it has all come and is one that a replica can answer.
func (s *Session) singleRead() (read singleRead, st *effects.Statement) {
	w := s.w
	if c := &w.Script; c.Active() {
		read.Request, read.query = blockread.Parse(c.Message()), c.Query()
		read.Single = read.Single && w.portals.Unnamed().Statement == nil // which a Query would have to drop
	} else if read.Request = blockread.Parse(w.unread()); read.Single && read.Text != nil {
		w.steering.NoteTypes(s.class.db.Analyzer(), read.Types)
		read.query = s.quick(read.Text)
	} else if named := s.statements.Get(read.Name); len(read.Name) > 0 && named != nil && !named.SQL && named.Shape != 0 && s.stillHolds(named) {
		read.st, read.query = named, named.Query
	}
	if st = blockread.Detachable(read.query); st == nil || !read.Single || !blockread.Lockable(st) {
		return read, nil
	}
	return read, st
}

// bindAgain gives the block's backend the portal that a replica has run, for a client that comes back to describe it.
func (s *Session) bindAgain(p *portal) bool {
	body := wire.Body(p.Delegated)
	body.String()
	alias, ok := s.present(body.String(), p.Statement, p.Query, p.Delegated)
	if ok {
		s.send(wire.End(append(wire.AppendString(wire.AppendString(wire.Begin(nil, wire.Bind), ""), alias), body.Rest...), 0), exchange.Support)
	}
	return ok
}

// executeAgain answers a further Execute of that portal, which has no rows left.
func (s *Session) executeAgain(msg []byte) {
	if s.take(s.w.checkUsable()) {
		s.w.Consume(len(msg))
		s.complete("SELECT 0")
	}
}
