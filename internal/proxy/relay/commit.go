package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A COMMIT, or the Sync or the end of a Query that stands for one, takes these steps. So does a ROLLBACK.
//
//	commit       sends a marker, the commit and the epilogue in one packet, and has the session drain
//	commit.Ended takes the ReadyForQuery that says that the transaction is over
//	settle       is called by step once all of that is answered, and sends whatever more is needed
//	finish       keeps the transaction's changes to the session, and gives the backend up
//	awaitProof   waits for the quorum, if the backend has not; before finish, if there are such changes (hold.go)
//	conclude     checks that the outcome is proven
//	acknowledge  gives the client its reply; its other callers only resume it after a wait
//	ready        adds the ReadyForQuery, when step comes to the same Sync or Query again (output.go)
//
// If the backend is lost on the way, interrupted (recover.go) takes over.
//
// Each step is an event for the attempt's replay.Commit, whose phase decides what the client may be told.
// The outbox holds the proof that the quorum has what the backend said, and commit.Weigh passes that on.

// ending is the state of an attempt's commit, and of what follows it.
type ending struct {
	commit   replay.Commit
	closedBy *effects.Statement // the client's COMMIT or ROLLBACK, if it is owed a tag
	atCommit bool               // the client's COMMIT has been reached, and ends its block even if it cannot be sent
	erred    bool               // in this segment
	triggers commit.Triggers
	naming   commit.Naming
	refusal  *wire.Error
	refused  *wire.Error // the proxy's own, which has ended the client's block

	epilogue commit.Epilogue
	holdings leftBehind

	discarded      *discarded
	unfollowed     bool // a whole Query may have left a savepoint that the proxy does not know
	paramsFixed    bool // the backend has gone on to report for others
	ownedSequences bool // the backend's values were this session's until another followed it
}

// commit ends the backend's transaction. st is the client's COMMIT or
// ROLLBACK, or nil for the end of an implicit transaction.
//
// After any wait all of its guards run again. So each holds at the moment of the send, and they go by what each needs or costs:
//
//  1. What still adds to the transaction or changes its effects comes first, since the rest go by those: a cursor's rows, settings put back.
//  2. A listener's notifications, and a replay's comparison. They can fail the transaction, which then need not wait for anything else.
//  3. The gate: a live lease, no half row, the fleet's replays. A closed gate is met before any statement of the proxy's is sent for the commit.
//  4. What the transaction has left in the session is asked while it can still be rolled back, and heard before a commit that may outlive its backend.
//  5. The schema check, which can restart it, and only then the announcement and the exposure, for which the whole fleet waits.
//  6. A cancel on its way must land before the triggers and the marker, where it would cut the wait for the standbys short.
//  7. Deferred triggers are last, since no code of the client's may run between them and the marker.
func (s *Session) commit(st *effects.Statement) bool {
	w := s.w
	if c := w.holdings.cursor; c.Open() {
		if !s.take(w.checkCursorCopy()) {
			return false
		}
		s.sendClose('P', c.Name(), exchange.Closing)
	}
	commits := (st == nil || st.Kind == effects.Commit) && w.Status() != wire.Failed
	marked := commits && !w.commit.ByItself() && (w.HasBlock() && !w.reads.OnlyLocked() || w.flags&commit.Markable != 0)
	if w.Status() != wire.Failed {
		if w.putBack.Owes() {
			w.putBack.PutBack(s.carrying())
		}
	}
	if commits && s.listening.IsNew() && w.delta.Any(session.Listened) {
		// A session's first LISTEN counts from its commit. One that was listening already gets what has come on its new channels too, as from a server.
		if !s.take(w.checkNewsAhead(nil)) {
			return false
		}
		s.listening.DropEarly()
	}
	if marked && !s.take(s.checkListener()) {
		return false
	}
	// A replay must have matched, the lease must be live, and no row may be half passed on.
	if commits && !w.plan.Read() && !s.take(w.checkReplay()) || marked && (!s.take(s.checkGate(false)) || !s.take(s.checkRows())) {
		return false
	}
	if !s.take(flow.If(commits && !w.plan.Read() && s.yieldsToReplays(nil), flow.WaitAtGate)) { // a new epoch begins with the fleet's replays
		return false
	}
	if w.Status() != wire.Failed && !s.take(s.askWhatItMade()) || marked && !s.take(w.checkLeftovers()) {
		return false
	}
	if !s.checkedForCommit(commits) || commits && (!s.mayCommitSchema() || !s.take(w.checkCommitExposure(s.class.db.Analyzer()))) {
		return false
	}
	if s.backend.cancels > 0 { // one that landed in the commit would cut its wait short
		return s.take(flow.WaitUntil(flow.ForRoom))
	}
	if w.AsksChain(st, &w.delta) && !w.triggers.Fired() {
		s.readChain(commits)
	}
	if commits && !w.triggers.Fired() && (w.sets.TriggersMaySet() && w.mayDefer() || w.sets.CursorsMaySet() && w.flags&effects.Acquires != 0) {
		s.carrying().ReviveChanges()
	}
	if marked && w.awaitsTriggers() {
		if s.fireDeferred(); !s.take(flow.WaitUntil(flow.ForReplies)) {
			return false
		}
	}
	s.sendAtCommit(st, commits, marked)
	w.flight.Drain()
	return true
}

// closeBlock runs COMMIT or ROLLBACK. A statement timeout that fires too late to stop
// it fails the next message, which is the Close of its portal, and says nothing of the outcome.
func (s *Session) closeBlock(st *session.Statement) {
	s.run(s.commitAsWritten(st), exchange.Closing)
	queue := &s.backend.queue
	queue.At(queue.Len() - 1).mayFail()
}

// mark leaves evidence of the commit in the WAL. The replies so far are flushed
// first, so that they are known if the commit is the last the backend does. One
// that will not wait needs no Flush: they leave well before a standby can have it.
func (s *Session) mark() {
	r, w := s.r, s.w
	late := w.leavesDeferred()
	if w.sets.TriggersMaySet() && !late {
		s.fireDeferred() // or the values read next would not be the last
		w.delta.Add(session.Localized, "statement_timeout")
	}
	s.endNotifications()
	async := r.frontier.Latest.AsyncBelow != 0 && s.leavesNothing()
	if (!async || r.frontier.LogFallsBehind()) && (w.flight.Asked() > 0 || w.delta.Any(session.Assigned)) {
		if !late || !w.sets.TriggersMaySet() {
			s.readSettings(exchange.Closing)
		}
		s.flush()
	} else if b := s.backend; !async && b.checks.Pending(w.judgement.Check()) && b.Line.Waiting() > 0 {
		s.flush() // another session may follow the commit once the check is answered
	}
	if w.mayDefer() && !w.sets.TriggersMaySet() && !late {
		s.fireDeferred()
	}
	if !late {
		s.nameCommit()
	}
	for _, excuse := range commit.Excuses(w.flags, w.exposures.Exposed()) {
		s.run(excuse, exchange.Closing)
	}
	w.commit.Mark(replay.Marker{Token: r.tokens.Number(w.holdings.Assurance()), From: control.Position{Epoch: r.view.Epoch, LSN: r.frontier.Latest.Safe}, Async: async})
	if !late {
		s.sendMarker()
		return
	}
	const name = "lock_timeout" // the triggers keep the client's
	s.run(setbatch.SQLCopy, exchange.Closing, []byte(setbatch.KeptPrefix+name), []byte(name))
	s.sendMarker()
	s.run(setbatch.SQLCopy, exchange.Closing, []byte(name), []byte(setbatch.KeptPrefix+name))
}

// sendEpilogue asks what the transaction has left in the session. It follows
// the commit without waiting, and is sent again if that assumption fails.
func (s *Session) sendEpilogue() {
	w := s.w
	if w.epilogue.Send(); w.judgement.IsPutOff() {
		s.checkSchema(exchange.Optional) // a failed block could not run it
	}
	s.w.signed.SignOffAfter((*sender)(s), &s.w.commit)
	w.holdings.text.mirror.Clear((*sender)(s))
	if !w.holdings.text.watch.Idle() {
		w.holdings.text.watch.SendAtEnd(s.customs())
	}
	s.readSettings(exchange.Epilogue)
	s.takeSequencesBack()
	s.relistStatements(exchange.Epilogue)
	if (w.flags&effects.Holds != 0 || w.holdings.text.ran) && s.pin != session.Unnamed && w.sets.Inspects() { // even plain DDL, by a default search path
		_, counted := s.locks.Counted(s.pin)
		leftover.Ask((*sender)(s), s.class.db.Analyzer().Builtin(), w.holdings.text.ran, counted && countsLocks(s))
		s.listLocksAtEnd()
	}
	if w.commit.Risk().Barrier {
		s.run(sqlBarrier, exchange.Epilogue)
		s.send(syncMessage, exchange.Epilogue).readAs(exchange.BarrierDone)
	} else if w.flight.Open() {
		s.send(syncMessage, exchange.Epilogue)
	}
	s.readSequences()
}

// settle runs when everything sent has been answered, and decides what follows.
func (s *Session) settle() {
	w, b := s.w, s.backend
	if s.noteAlive(); w.flight.Open() { // only a Flush was waited for
		w.flight.GoOn()
		return
	}
	if b.cancels > 0 {
		s.park(flow.ForRoom)
		return
	}
	if w.backendBlock.Reopen() && w.backendStatus == wire.Idle {
		s.reopenBlock()
		return
	}
	if w.backendStatus == wire.Idle {
		w.commit.Idle() // of a Query that needed no end of the proxy's
	}
	if w.erred = false; w.commit.Phase() == replay.Void {
		s.sealOutput() // no commit has waited for its values, which currval can still show
	}
	if s.crowded() {
		b.lose(nil)
		return
	}
	if !s.judgedAgain() { // the schema may have changed under its statements
		return
	}
	switch next := w.epilogue.Settle(w.backendStatus, &w.backendBlock, w.commit.Risk().Barrier); {
	case next == commit.GiveUp:
		b.lose(nil)
	case next == commit.RollBack:
		w.commit.RollBack()
		s.run(sqlRollback, exchange.Epilogue)
		s.send(syncMessage, exchange.Epilogue).readAs(exchange.TransactionOver)
		s.sendEpilogue()
	case next == commit.StayInBlock:
		s.stayInBlock()
	case next == commit.SendAgain:
		s.sendEpilogue()
	case next == commit.Resync:
		s.prelude(nil, nil)
		s.endSegment()
	case w.out.Unproven() && !w.replica && !s.leavesNothing():
		s.awaitProof() // before it keeps anything
	default:
		commit.Weigh(&w.commit, &w.out)
		s.finish()
	}
}

// stayInBlock ends a segment that has not ended the transaction.
func (s *Session) stayInBlock() {
	w := s.w
	w.flight.GoOn()
	w.epilogue.Cancel()
	w.closedBy = nil
	if w.backendStatus == wire.Failed {
		w.triggers.FailBlock()
	}
	w.commit.InBlock(w.backendStatus == wire.Failed)
	w.noteAnswered()
	w.values.Answered()
	if !w.backendBlock.Wrapped() {
		w.StayInBlock(w.backendStatus)
	}
	s.noteParameters()
	if w.Skips() {
		s.deliver()
	}
}

// finish ends an attempt whose backend is idle again.
func (s *Session) finish() {
	w, b := s.w, s.backend
	if s.r.signOffs.Over(&w.named, s.r.now, w.commit.Async); !w.replica {
		over := commit.Finished{Executed: w.executed, Read: w.plan.Read(), Opaque: w.flags&effects.Opaque != 0, Silent: w.out.Len() == 0, Queued: w.queued, Running: s.r.now - w.sentAt}
		if over.Count(&s.r.traffic, &w.commit, s.leavesNothing) {
			s.r.counters.AsyncCommits++
		}
	}
	if w.commit.Failed() && w.commit.ByItself() {
		if w.delta.Any(session.Lent | session.ResetAll) {
			b.reuse.Taint()
		}
		w.delta.KeepOnlyReadBack()
	}
	if !w.commit.Failed() || w.commit.ByItself() {
		s.keepChanges(&b.settings)
		if w.delta.Any(session.ResetAll) && w.delta.Any(session.Localized|session.Unsure) {
			b.reuse.Soil(&s.user) // in case RESET ALL has left more than PassedOver knows of
		}
	}
	if w.seat == placing.Alone { // see noteEnd
		s.noteParameters()
	}
	if s.setPin(s.nextPin()); !w.replica {
		b.reuse.SettleTempSchema(s.needing(), w.holdings.Read(), w.commit.Failed())
	}
	b.reuse.Finish(w.flags, s.pin)
	w.observeCost(&s.backend.Backend, s.r.now)

	if s.pin == 0 {
		s.release()
	} else {
		b.resume()
	}
	switch {
	case w.overran && s.undo().MayRunAgain():
		s.runAgainAlone()
	case w.replica, w.out.Unproven():
		w.released = b
		s.awaitProof()
	default:
		w.out.Withdraw()
		s.conclude()
	}
}

// conclude follows a transaction whose outcome is known.
func (s *Session) conclude() {
	w := s.w
	if !w.commit.Settled() {
		s.fail(failure.CommitUnknown)
		return
	}
	w.delta.KeepSequences(&s.sequences)
	s.cursors.Ended(s.w.holdings.cursor, s.w.commit.Failed(), &s.r.cursors)
	s.migrating = w.flags&effects.Schema != 0 || s.migrating && !w.executed
	s.acknowledge()
}

// acknowledge gives the client the result, once the fleet has what the log does not bring it.
func (s *Session) acknowledge() {
	r, w := s.r, s.w
	if !s.publishedSetval() || !s.publishedSchema() || !s.carriedSettings() {
		return
	}
	if w.closedBy != nil {
		w.out.Complete(block.Tag(!w.commit.Failed()))
	}
	if !s.deliver() {
		return
	}
	if w.journal.Verifying() {
		s.diverged()
		return
	}
	if s.serves == nil {
		s.countOver()
	}
	s.largeRead.Note(w.first, w.plan.Read(), w.passed)
	if w.commit.Token != 0 || w.commit.ByItself() {
		if s.seen.SawPrimary(&r.frontier); !w.commit.Failed() && !s.listenerOnlyRead() {
			s.request.TakeEffect()
		}
	}
	if w.commit.Risk().Reach == replay.Outside { // which no rollback undoes
		s.request.TakeEffect()
	}
	if w.refused != nil {
		w.lost.Refuse(&w.Client, w.refused)
		w.portals.Clear()
	} else {
		w.Rechain(&w.delta, r.own.Of)
		s.leaveBlock(w.closedBy != nil && w.closedBy.Chain)
	}
	s.listening.Settle()
	s.endJournal()
	s.wake()
}

// endBlockBy has the backend's block rolled back, and the client's fail by an error of the proxy's.
func (w *work) endBlockBy(err *wire.Error) {
	w.refused = failure.Repeated(err)
	w.backendBlock.Abort()
}

// leavesNothing reports whether the transaction's end leaves the session as it
// was, so that there is nothing to take back if a failover undoes it.
func (s *Session) leavesNothing() bool {
	w := s.w
	return w.flags&commit.Lasting == 0 && w.commit.Risk() == replay.Risk{} && !w.epilogue.OwesSettings() && s.pin == 0 && s.nextPin() == 0 &&
		!w.delta.Any(session.Outlasting)
}

// sendMarker sends the marker that suits the commit.
func (s *Session) sendMarker() {
	token, marker := s.appendToken(make([]byte, 0, 72)), commit.Marker(s.w.flags, s.w.commit.Async)
	if !s.w.commit.Async {
		s.run(marker, exchange.Closing, token).readAs(exchange.MarkerWritten)
	} else {
		permit := commit.Permit(s.r.frontier.Latest.AsyncBelow)
		s.run(marker, exchange.Closing, token, permit[:]).readAs(exchange.MarkerWritten)
	}
	queue := &s.backend.queue
	queue.At(queue.Len() - 3).readAs(exchange.MarkerBound) // its Execute and Close follow
}
