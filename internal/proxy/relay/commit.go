package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A COMMIT, or the Sync or the end of a Query that stands for one, takes these steps. So does a ROLLBACK.
//
//	commit       sends a marker, the commit and the epilogue in one packet, and has the session drain
//	ended        takes the ReadyForQuery that says that the transaction is over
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
// The outbox holds the proof that the quorum has what the backend said, and weighCommit passes that on.
//
// The epilogue reads back what the transaction has left in the session. It has a barrier, which is a
// further commit that waits for the standbys, if the transaction's own may not have.

// markable is the effects that make a commit matter.
const markable = outline.Markable

// ending is the state of an attempt's commit, and of what follows it.
type ending struct {
	commit   replay.Commit
	closedBy *effects.Statement // the client's COMMIT or ROLLBACK, if it is owed a tag
	atCommit bool               // the client's COMMIT has been reached, and ends its block even if it cannot be sent
	erred    bool               // in this segment
	triggers
	refusal *wire.Error
	refused *wire.Error // the proxy's own, which has ended the client's block

	epilogue  stage
	noticed   int // bytes, by its commit
	retries   int
	rollbacks int
	holdings  leftBehind
	resync    bool // the backend has lost the settings from the startup packet

	discarded      *discarded
	paramsFixed    bool // the backend has gone on to report for others
	ownedSequences bool // the backend's values were this session's until another followed it
}

type stage uint8

const (
	notSent stage = iota
	sent
	failed
)

// commit ends the backend's transaction. st is the client's COMMIT or
// ROLLBACK, or nil for the end of an implicit transaction.
func (s *Session) commit(st *effects.Statement) bool {
	if !s.copiedCursor() {
		return false
	}
	w := s.w
	commits := (st == nil || st.Kind == effects.Commit) && w.Status() != wire.Failed
	marked := commits && !w.commit.ByItself() && (w.HasBlock() || w.flags&markable != 0)
	if w.Status() != wire.Failed {
		if w.putBack.Owes() {
			w.putBack.PutBack(s.carrying())
		}
	}
	if commits && !s.droppedEarlyNews() || marked && !s.stillListens() {
		return false
	}
	// A replay must have matched, the lease must be live, and no row may be half passed on.
	if commits && !w.plan.Read() && !s.verified() || marked && (!s.admitted(false) || !s.betweenRows()) {
		return false
	}
	if commits && !w.plan.Read() && s.yieldsToReplays(nil) { // a new epoch begins with the fleet's replays
		s.waitAtGate()
		return false
	}
	if w.Status() != wire.Failed && !s.knowsWhatItMade() || marked && !s.heardWhatItLeaves() {
		return false
	}
	if !s.checkedForCommit(commits) || commits && (!s.mayCommitSchema() || !s.mayExposeCommit()) {
		return false
	}
	if s.backend.cancels > 0 { // one that landed in the commit would cut its wait short
		s.park(forRoom)
		return false
	}
	if w.AsksChain(st, &w.delta) && !w.own.has(firedDeferred) {
		s.readChain(commits)
	}
	if commits && !w.own.has(firedDeferred) && (w.sets.TriggersMaySet() && w.mayDefer() || w.sets.CursorsMaySet() && w.flags&effects.Acquires != 0) {
		s.carrying().ReviveChanges()
	}
	if marked && !s.heardTriggers() {
		return false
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
	queue.At(queue.Len() - 1).role = exchange.Optional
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
			s.carrying().ReadSettings(exchange.Closing)
		}
		s.flush()
	} else if b := s.backend; !async && b.checks.Pending(w.check) && b.Line.Waiting() > 0 {
		s.flush() // another session may follow the commit once the check is answered
	}
	if w.mayDefer() && !w.sets.TriggersMaySet() && !late {
		s.fireDeferred()
	}
	s.excuseLongCommit()
	r.serial++
	w.commit.Mark(replay.Marker{Token: s.tokenNumber(), From: control.Position{Epoch: r.view.Epoch, LSN: r.frontier.Latest.Safe}, Async: async})
	if late {
		s.sendMarkerFirst()
	} else {
		s.sendMarker()
	}
}

// sendEpilogue asks what the transaction has left in the session. It follows
// the commit without waiting, and is sent again if that assumption fails.
func (s *Session) sendEpilogue() {
	w := s.w
	if w.epilogue = sent; w.own.has(putOffCheck) {
		s.checkSchema(exchange.Optional) // a failed block could not run it
	}
	s.w.signed.SignOffAfter((*sender)(s), &s.w.commit)
	w.holdings.text.mirror.Clear((*sender)(s))
	w.holdings.text.watch.SendAtEnd(s.customs())
	s.carrying().ReadSettings(exchange.Epilogue)
	s.takeSequencesBack()
	s.relistStatements(exchange.Epilogue)
	if (w.flags&effects.Holds != 0 || w.holdings.text.ran) && s.pin != session.Unnamed && w.sets.Inspects() { // even plain DDL, by a default search path
		leftover.Ask((*sender)(s), s.class.db.Analyzer().Builtin(), w.holdings.text.ran)
		s.listLocksAtEnd()
	}
	if w.commit.Risk().Barrier {
		s.run(sqlBarrier, exchange.Epilogue)
		s.send(syncMessage, exchange.Epilogue).reads = exchange.BarrierDone
	} else if w.flight.Open() {
		s.send(syncMessage, exchange.Epilogue)
	}
	s.readSequences()
}

// ended takes the backend's word that the transaction is over.
func (s *Session) ended() {
	w := s.w
	switch c := &w.commit; {
	case !c.Logged:
	case c.Async, w.exposures.Exposed(), s.r.frontier.Latest.Wary:
		w.out.Doubt(s.r.frontier.LazyTicket())
	case !c.Risk().Barrier && !c.Failed():
		w.out.Outlived()
	}
	w.commit.Idle()
	s.weighCommit()
}

// passedBarrier takes its word that the barrier has waited for the standbys.
func (s *Session) passedBarrier() {
	if frontier := &s.r.frontier; frontier.Latest.Wary {
		s.w.out.Doubt(frontier.LazyTicket())
	} else {
		s.w.out.Outlived()
	}
	s.w.commit.Idle()
	s.w.commit.Barrier()
	s.weighCommit()
}

// weighCommit has a commit proven together with the replies that tell of it.
func (s *Session) weighCommit() {
	if !s.w.out.Unproven() {
		s.w.commit.Safe()
	}
}

// settle runs when everything sent has been answered, and decides what follows.
func (s *Session) settle() {
	const maxRetries = 2
	w, b := s.w, s.backend
	if s.noteAlive(); w.flight.Open() { // only a Flush was waited for
		w.flight.GoOn()
		return
	}
	if b.cancels > 0 {
		s.park(forRoom)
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
	switch {
	case s.crowded():
		b.lose(nil)
	case !s.judgedAgain(): // the schema may have changed under its statements
	case w.backendStatus == wire.Failed && w.rollbacks > maxRetries:
		b.lose(nil)
	case w.backendStatus == wire.Failed && (w.backendBlock.Wrapped() || w.backendBlock == block.ToRollBack):
		w.backendBlock.Abort()
		w.rollbacks++ // a cancel can fail this too
		w.commit.RollBack()
		s.run(sqlRollback, exchange.Epilogue)
		s.send(syncMessage, exchange.Epilogue).reads = exchange.TransactionOver
		s.sendEpilogue()
	case w.backendStatus != wire.Idle:
		s.stayInBlock()
	case w.epilogue == failed && w.retries >= maxRetries:
		b.lose(nil)
	case w.epilogue != sent || w.commit.Risk().Barrier: // an error has skipped it, or more has turned out to be needed
		w.retries++
		s.sendEpilogue()
	case w.resync:
		w.resync = false
		s.prelude(nil, nil)
		s.endSegment()
	case w.out.Unproven() && !w.replica && !s.leavesNothing():
		s.awaitProof() // before it keeps anything
	default:
		s.weighCommit()
		s.finish()
	}
}

// stayInBlock ends a segment that has not ended the transaction.
func (s *Session) stayInBlock() {
	w := s.w
	w.flight.GoOn()
	w.closedBy, w.epilogue = nil, notSent
	if w.backendStatus == wire.Failed {
		w.own &^= firedDeferred // the server has skipped that, or a rollback to a savepoint will undo it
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
	if !w.replica {
		s.countTraffic()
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
			b.reuse.Soil(&s.user) // in case RESET ALL has left more than passedOver knows of
		}
	}
	if w.seat == placing.Alone { // see noteEnd
		s.noteParameters()
	}
	if s.setPin(s.nextPin()); !w.replica {
		b.reuse.SettleTempSchema(s.needing(), w.holdings.Read(), w.commit.Failed())
	}
	b.reuse.Finish(w.flags, s.pin)
	s.observeCost()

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
		r.countOver(w)
	}
	s.noteResultSize()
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
		w.portals = portals{}
	} else {
		w.Rechain(&w.delta, r.control)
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
