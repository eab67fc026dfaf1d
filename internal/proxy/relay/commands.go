package relay

import (
	"bytes"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// command runs the statements that the proxy carries out itself, under either
// protocol. more says that a Query goes on after it. If it is handled but not
// done, the session is waiting or the request has failed.
func (s *Session) command(q *effects.Query, stmts []effects.Statement, more bool) (handled, done bool) {
	if s.repeatsLoss(q, stmts) {
		return true, false
	}
	if len(stmts) != 1 {
		return false, false
	}
	w, st := s.w, &stmts[0]
	switch st.Kind {
	case effects.Plain:
		if s.locks.Any() && st.Flags&effects.SessionLock != 0 {
			return s.answersLockStatement(q, st, more)
		}
	case effects.Begin, effects.StartTransaction:
		return true, s.take(s.checkSnapshot(stmts)) && s.beginBlock(st)
	case effects.Commit, effects.Rollback:
		return true, s.endBlock(st)
	case effects.Deallocate, effects.DeallocateAll:
		return true, s.take(s.checkSnapshot(stmts)) && s.deallocate(q, st, more)
	case effects.Listen, effects.Unlisten:
		shares := s.hub == nil && !s.class.logins.Private()
		return shares, shares && s.listen(q, st, more)
	case effects.Savepoint, effects.Release, effects.RollbackTo:
		if w.backendBlock.Wrapped() {
			s.refuse(failure.NeedsBlock(block.SavepointCommands[st.Kind]))
			return true, false
		}
		if w.inLostBlock() {
			if done = w.lost.RunSavepoint(&w.Client, st); done {
				s.complete(block.SavepointTags[st.Kind])
			} else {
				s.raise(w.lost.Cause())
			}
			return true, done
		}
	case effects.PrepareTransaction:
		if failure := w.lost.Cause(); w.inLostBlock() {
			s.leaveBlock(false)
			s.raise(failure)
			return true, false
		}
	}
	return false, false
}

// checkUsable waits for earlier replies, and refuses a command in a failed block.
func (w *work) checkUsable() flow.Step {
	switch {
	case w.flight.Pending() > 0:
		return flow.WaitUntil(flow.ForReplies)
	case w.Status() == wire.Failed:
		return flow.RefuseWith(failure.FailedBlock)
	}
	return flow.Step{}
}

// commandText returns the text of the one statement being executed.
func (s *Session) commandText() []byte {
	if c := &s.w.Script; c.Active() {
		return c.PieceText(c.Next(), c.Next()+1, s.told.Lexing)
	}
	return s.w.executing.Text
}

// beginBlock answers BEGIN without a backend if it can. A session that has
// only begun holds nothing, and the first statement saves a round trip.
func (s *Session) beginBlock(st *effects.Statement) bool {
	w := s.w
	if !s.take(w.checkUsable()) {
		return false
	}
	begin := s.r.own.Of(bytes.TrimSpace(s.commandText()))
	if w.started || w.HasBlock() {
		// It joins a transaction that is under way, and its options may be refused.
		if !w.rebegun {
			if s.enter(nil, nil, nil) {
				w.rebegun = true
				w.mayKeepSnapshot(st.Isolation == effects.Snapshot)
				if w.BeginAgain(); w.HasBlock() {
					s.warn(failure.WarnInBlock)
				}
				s.run(begin, exchange.Support)
			}
			return false
		}
		w.rebegun = false
	}
	if w.BeginBlock(block.Begin{Statement: begin, Effects: st}) {
		s.w.startBlockClock(s.r.now)
	}
	w.backendBlock.Yield()
	if st.Kind == effects.StartTransaction {
		s.complete("START TRANSACTION")
	} else {
		s.complete("BEGIN")
	}
	return true
}

// openBlock sends the BEGIN that the client has been promised.
func (s *Session) openBlock() {
	w := s.w
	level := effects.DefaultIsolation
	if w.HasBlock() {
		s.run(w.OpenedBy().Statement, exchange.Support).readAs(exchange.BlockOpened)
		level = w.OpenedBy().Effects.Isolation
	}
	w.snapshot = level == effects.Snapshot || level == effects.DefaultIsolation && s.eagerSettings().DefaultsToSnapshot(s.backend.snapshotDefault)
	if level == effects.DefaultIsolation && !w.snapshot && (w.HasBlock() || w.journal.Verifying()) {
		// A reload may have raised the default, and nothing reports that.
		if w.own.Note(exchange.OwesIsolation); !w.HasBlock() {
			s.askFacts(w.owedIsolation(), 0)
			s.send(syncMessage, exchange.Support) // from PostgreSQL 18 the batch would otherwise count as a block
		}
	}
}

// gotIsolation takes the level at which the backend has begun the transaction.
func (w *work) gotIsolation(level []byte) flow.Step {
	if block.IsSnapshot(string(level)) {
		if w.snapshot = true; w.history.RanBefore() && w.journal.Verifying() {
			return flow.GiveUpWith(failure.NotReplayed(replay.SnapshotIsolation))
		}
	}
	return flow.Step{}
}

// failBlock makes the backend's new block a failed one, as the client's is. The
// server then decides which error each further request deserves.
func (s *Session) failBlock() {
	s.send(s.r.scratch.Named(wire.Describe, 'S', exchange.NoStatement), exchange.Optional)
	s.w.commit.Fail()
	s.endSegment()
}

// reopenBlock gives the backend a failed block, after an error at the BEGIN that the client has
// long had its answer to. Or the client's next statements would each commit on their own.
func (s *Session) reopenBlock() {
	s.run(sqlBegin, exchange.Support).readAs(exchange.BlockOpened)
	s.failBlock()
}

// endBlock runs COMMIT or ROLLBACK.
func (s *Session) endBlock(st *effects.Statement) bool {
	w := s.w
	if st.Chain && !w.HasBlock() {
		s.refuse(failure.NeedsBlock(block.Tag(st.Kind == effects.Commit) + " AND CHAIN"))
		return false
	}
	if !w.HasBlock() {
		if !s.caughtUp() {
			return false
		}
		if !w.warned {
			s.warn(failure.WarnNoBlock)
			w.warned = w.started
		}
	}
	if st.Chain && st.Kind == effects.Rollback && w.inLostBlock() {
		s.raise(w.lost.Cause()) // what SET TRANSACTION chose has gone with the block
		return false
	}
	if st.Chain && w.lost.FailedOnServer(&w.Client) {
		w.ChainAfterError(&w.delta)
	}
	if w.started && w.hidesCommitText(st) {
		s.refuse(errCommitNeedsText)
		return false
	}
	if w.started {
		w.atCommit = st.Kind == effects.Commit
		w.out.KeepTag() // the commit is no part of the statement before it
		return s.commit(st)
	}
	end := w.lost.End(&w.Client, st)
	if s.leaveBlock(end.Chains); end.Failure != nil {
		s.raise(end.Failure)
		return false
	}
	s.complete(end.Tag)
	return true
}

// leaveBlock ends the client's block, and with chain starts another like it.
func (s *Session) leaveBlock(chain bool) {
	w := s.w
	w.portals.Clear()
	w.lost.Forget()
	w.LeaveBlock(chain)
	s.w.startBlockClock(s.r.now)
}

func (s *Session) deallocate(q *effects.Query, st *effects.Statement, more bool) bool {
	w, all := s.w, st.Kind == effects.DeallocateAll
	// Drivers send it when they please and ignore its reply, so it must not be the first to hear of a failure.
	hidden := w.lost.Hidden(&w.Client, &s.statements)
	if !w.lost.LooksOpen() && !hidden && !s.take(w.checkUsable()) {
		return false
	}
	if !all && s.statements.Get([]byte(st.Name)) == nil {
		s.refuse(failure.NoStatement(st.Name))
		return false
	}
	if (w.HasBlock() || more || !w.Script.Active() && !w.deallocatesAlone(st.Kind)) && !w.lost.Untold() && !hidden && !w.snapshotTaken { // the transaction may go on
		if !s.join(q, more) {
			return false
		}
		s.takeSnapshot()
		w.putBack.Query()
	}
	if all {
		s.statements.DropNamed()
		s.complete("DEALLOCATE ALL")
	} else {
		s.statements.Put(st.Name, nil)
		s.complete("DEALLOCATE")
	}
	return true
}

// join starts the backend's transaction for a command that the proxy runs
// itself. more says that a Query goes on after it.
func (s *Session) join(q *effects.Query, more bool) bool {
	if !s.enter(q, nil, nil) {
		return false
	}
	if w := s.w; more && !w.inBlock() {
		s.wrap(block.ForQuery)
	}
	return true
}

// standInForCommand gives the backend a transaction to end. The server treats a batch's later Executes otherwise than its first, so it gets one if more may follow.
func (s *Session) standInForCommand() {
	if w := s.w; !w.HasBlock() && !w.Script.Active() && !s.class.db.Analyzer().Builtin() && !frontend.SyncFollows(w.unread()) {
		s.run(sqlIsolation, exchange.Support)
	} else {
		s.sendClose('S', exchange.NoStatement, exchange.Support)
	}
}

// takeSnapshot stands in for a statement after which it is too late for SET TRANSACTION.
func (s *Session) takeSnapshot() { s.run(setbatch.SQLGet(1), exchange.Support, []byte("role")) }

// afterExecute follows statements that have just been sent.
func (s *Session) afterExecute(stmts []effects.Statement) {
	if s.cursors.NoteUse(stmts, s.w.running); len(stmts) != 1 {
		return
	}
	switch st := &stmts[0]; st.Kind {
	case effects.Prepare:
		s.definedBySQL(st.Name)
	case effects.DiscardAll:
	default:
		s.restoreStartup(st)
	}
}

// executed acts on the success of the next of a message's statements.
func (s *Session) executed(e *expect) {
	if len(e.fx) == 0 {
		return
	}
	w, st := s.w, &e.fx[0]
	if s.noteMade(e, st); st.SetsSure && st.Kind != effects.Prepare {
		s.customs().ProveSets(st, int(e.changes))
	}
	s.w.completeSetsBefore(len(e.fx) - 1)
	if len(e.fx) > 1 {
		e.fx = e.fx[1:]
	}
	if s.flagsOf(st)&effects.Opaque != 0 {
		w.doubts.LoseTrack()
	}
	w.holdings.Copies.NoteSuccess(st, w.Savepoint())
	switch st.Kind {
	case effects.Savepoint:
		w.FollowSavepoint(st)
	case effects.Release, effects.RollbackTo:
		found := w.FollowSavepoint(st)
		if s.followSavepoint(st, int(e.changes)); st.Kind == effects.RollbackTo {
			w.holdings.Copies.NoteRollbackTo(w.Savepoint(), found)
		}
	case effects.DiscardAll:
		s.discardAll()
	case effects.DiscardSequences:
		s.forgetSequences()
		w.delta.DiscardSequences()
		w.forgotDraws = true
	}
}

// discarded is what a session had before a DISCARD ALL.
type discarded struct {
	settings  session.Settings
	sequences session.Sequences
	listened  bool
}

// undoDiscard is for an attempt that is thrown away, whose client may be told that nothing took effect.
func (s *Session) undoDiscard() {
	if d := s.w.discarded; d != nil {
		s.replaceSettings(d.settings)
		if s.sequences = d.sequences; d.listened {
			s.doom.Seal(leftover.Lost(session.Channels))
		}
	}
}

// discardAll follows a DISCARD ALL, which commits at once.
func (s *Session) discardAll() {
	w, b := s.w, s.backend
	if w.discarded == nil {
		w.discarded = &discarded{s.settings, s.sequences, s.listening.Any()}
	}
	s.statements.DropNamed()
	s.listening.Stop()
	s.cursors.CloseAll()
	s.customs().ResetTo(s.startup.Clone())
	s.forgetSequences()
	b.forgetEverything()
	w.delta.Truncate(0)
	w.epilogue.Discarded(s.startup.Len() > 0)
}
