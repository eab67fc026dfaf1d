package relay

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A write that does not wait for the standbys keeps its backend for little more
// than the round trip. So those that are queued go out together, like short reads.
// But a write cannot be taken back, and one ahead of it may wait for a lock for
// ever. Each that has another behind it therefore runs under a short statement
// timeout. One that overruns has had no effect, and runs again alone.

// stackableWrite reports whether a statement has all its effects in its own
// transaction, does them before its commit, and cannot tell that it has a timeout.
func stackableWrite(st *effects.Statement) bool {
	const harmless = effects.PrimaryOnly | effects.ForceMarker | effects.Unlogged | effects.TransactionTime | effects.Locks
	return st.Kind == effects.Plain && st.Flags&^harmless == effects.Writes && len(st.Sets) == 0 && st.Isolation == effects.DefaultIsolation &&
		st.Needs&^constantNeeds == 0 && st.Hidden&^effects.Notifies == 0 &&
		!slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Param != 0 })
}

// isLoneWrite reports whether the request at the cursor has all come, and runs one such statement to its end.
func (s *Session) isLoneWrite() bool {
	const maxRequest = 8 << 10
	w := s.w
	if w.HasBlock() || !w.portals.empty() || w.first == nil || len(w.first.Statements) != 1 || !stackableWrite(&w.first.Statements[0]) {
		return false
	}
	if c := &w.Script; c.Active() {
		return c.Message()[0] == wire.Query && len(c.Message()) <= maxRequest
	}
	rest := w.journal.In[w.Pos():min(len(w.journal.In), w.Pos()+maxRequest)]
	take := func(kind byte) (body wire.Reader, found bool) {
		if msg := wire.First(rest); msg != nil && msg[0] == kind {
			body, found, rest = wire.Body(msg), true, rest[len(msg):]
		}
		return body, found
	}
	parse, parsed := take(wire.Parse)
	bind, bound := take(wire.Bind)
	describe, described := take(wire.Describe)
	execute, executed := take(wire.Execute)
	_, synced := take(wire.Sync)
	return bound && executed && synced && bytes.Equal(bind.String(), execute.String()) && execute.Int32() == 0 &&
		(!parsed || bytes.Equal(parse.String(), bind.String())) && (!described || describe.Byte() == 'P')
}

// mayStackWrite reports whether the request may share a backend with other writes.
func (s *Session) mayStackWrite() bool {
	w := s.w
	return w.lone && !w.unstacked && !w.recovered && w.shape.Quick() && s.r.frontier.Latest.AsyncBelow != 0 && !s.r.frontier.LogFallsBehind()
}

// stackWrites gives a backend to a write that may be stacked, and to those behind it that no idle backend is left for.
func (r *Relay) stackWrites(s *Session, b *Backend) {
	for ; ; r.counters.StackedWrites++ {
		at, sent := alone, b.queue.Len()
		if len(b.users)+1 < r.cfg.StackDepth && r.sched.WillStack(&b.Backend) {
			at = mayLead
		}
		r.attach(s, b, at)
		last := b.last()
		if last != nil && last.w.seat == mayLead {
			last.w.seat = alone // it has sent nothing yet, or a prelude
		}
		if last == nil || last.w.seat != timeBound || !last.w.commit.Async || !b.needsNothingMore(last, sent) {
			return
		}
		next := r.sched.Behind(&b.Backend, pool.BehindWrites)
		if next == nil {
			return
		}
		last.lead()
		s = sessionOf(next)
	}
}

// limitTime comes ahead of the first message of a write that leads, and after any loan. No write may
// follow a prelude: if that failed, it would run and commit with the wrong settings.
func (s *Session) limitTime(stmts []effects.Statement) {
	if w := s.w; w.seat == mayLead && len(stmts) == 1 && stackableWrite(&stmts[0]) {
		w.seat = timeBound
		s.run(sqlLimitTime, exchange.Support).reads = exchange.TimeLimited
	}
}

// secureCommit comes ahead of the COMMIT of a block that the proxy has put around
// a write that leads, so that the next write does not find the block open. That
// COMMIT then cannot time out. After an error it is not skipped, and rolls back.
func (s *Session) secureCommit() {
	s.run(sqlLiftLimit, exchange.Closing)
	s.send(syncMessage, exchange.Closing)
	s.send(closeOwnPortal, exchange.Closing)
}

var errNotRunAgain = failure.Explained(failure.Because(replay.SchemaChanged, failure.New(failure.CodeSerialization, "could not serialize access due to a concurrent change of the schema")),
	"The write was rolled back, and may have run a new definition whose effects a rollback does not undo.", "Run the transaction again.")

// mayRunAgainAlone reports whether the attempt is a write that has failed by the proxy's own timeout or schema check, and has left nothing.
// It may have run a definition that would have changed the session, but the rollback has undone that.
func (s *Session) mayRunAgainAlone() bool {
	w := s.w
	return w.overran && w.commit.LeftNothing() && s.rollbackUndoesAll()
}

func (s *Session) rollbackUndoesAll() bool {
	return s.w.commit.Covered() && s.pin == 0 && s.w.flags&effects.SetsSequence == 0
}

// runAgainAlone starts over with a write that has overrun and left its backend. It takes its turn like any other.
func (s *Session) runAgainAlone() {
	w := s.w
	s.r.counters.OverranWrites++
	w.keepOutOfStacks()
	s.freeze() // one that has made way may have replies to repeat
	s.reset()
	s.wake()
}

// keepOutOfStacks has a lone write run alone, and for a while the others of its shape.
func (w *work) keepOutOfStacks() {
	w.unstacked = true
	w.shape.Unstack()
}
