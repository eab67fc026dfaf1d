package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/blockread"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// awaitsDelegate comes ahead of each of the client's messages. If it returns true, the session is waiting for
// a replica, or has had its answer to the request that begins here.
func (s *Session) awaitsDelegate(msg []byte) bool {
	w, reads := s.w, &s.w.reads
	if !reads.HasRead() {
		return false
	}
	if d := w.delegate; d != nil && d.Asked() {
		return d.answer()
	}
	if !reads.Considers(msg[0], w.Pos()) || !s.mayDelegate() {
		return false
	}
	reads.Decided(w.Pos())
	read, is := s.singleRead()
	if !is || !reads.Covers(read.query) || s.class.undelegated.Has(read.query, s.r.now) {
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
	case w.snapshot || s.eagerSettings().DefaultsToSnapshot(s.class.snapshotDefault):
	case w.journal.Verifying() || w.journal.Dropped() || w.values.Watches() || w.tenure.HasSuspended():
	case s.mayHaveOwnObjects() || s.doom.Cause() != nil || w.params != nil || s.unknown.Any():
	default:
		return s.namesMeanTheSame() && w.reads.Away(r.now) < blockread.WithinIdleTimeout(blockread.LongestAway, s.class.logins.Timeout(&s.settings, control.IdleInBlockTimeout))
	}
	return false
}

// namesMeanTheSame reports whether the catalog is as it was at the block's first read, and no change is on its way.
func (s *Session) namesMeanTheSame() bool {
	db := s.class.db
	return s.w.reads.SameCatalog(db.Changes()) && db.Changing().Empty() && db.Coming().Empty()
}

// singleRead is a request that runs one statement to its end.
type singleRead struct {
	blockread.Request
	query *effects.Query     // nil if its analysis is not at hand
	st    *session.Statement // that it binds, unless it parses the unnamed one
}

// singleRead returns the request at the cursor, if it has all come and is one.
func (s *Session) singleRead() (read singleRead, is bool) {
	switch read.Request = blockread.Parse(s.w.unread()); {
	case read.Text != nil && read.Bind == nil:
		read.query = s.quick(read.Text)
		return read, s.w.portals.Unnamed().Statement == nil // which a Query would have to drop
	case read.Text != nil:
		s.w.steering.NoteTypes(read.Types)
		read.query = s.quick(read.Text)
	case len(read.Name) > 0:
		if st := s.statements.Get(read.Name); st != nil && !st.SQL && st.Shape != 0 && s.stillHolds(st) {
			read.st, read.query = st, st.Query
		}
	}
	return read, read.Single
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
