package relay

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// reply takes a reply to one of the session's messages, other than an error, a
// notice or a ReadyForQuery.
func (s *Session) reply(e *expect, msg []byte) {
	if e.reads == exchange.FirstColumns {
		msg = prepared.AsFirstDescribed(e.st, msg)
	}
	if e.role != exchange.Client {
		s.read(e, msg)
		return
	}
	w, b := s.w, s.backend
	if e.lock != nil {
		msg = e.lock.Hear(msg)
	}
	switch msg[0] {
	case wire.DataRow, wire.CopyData, functionCallResponse:
		w.draws.NoteRows()
		fallthrough
	case wire.CommandComplete, wire.PortalSuspended:
		w.noteReplyTo(e)
	}
	if e.values != 0 {
		s.w.noteValues(s.r.cfg.MaxJournal, e, msg, msg[0] == wire.DataRow)
	}
	if s.pass(msg, false); s.backend != b {
		return // a replay has diverged
	}
	switch msg[0] {
	case wire.DataRow:
		w.sawRow = w.sawRow || generated.HasData(msg)
	case wire.CommandComplete:
		if w.sawRow {
			w.sawRow = false
			s.noteShown(e.fx)
		}
		w.tenure.PortalOver(e.name)
		w.noteStatementOver(e)
		w.out.MarkTag(len(msg))
		w.before = risks{w.flags, w.commit.Risk()}
		w.pipeline.Complete(e.sent, msg, w.flags)
		s.executed(e)
	case wire.PortalSuspended:
		s.noteSuspended(e)
		w.noteStatementOver(e)
		w.pipeline.Complete(e.sent, msg, w.flags)
		s.executed(e)
	case functionCallResponse:
		s.executed(e)
	case wire.CloseComplete:
		s.cursors.NoteUse(nil, s.w.running)
	case wire.CopyInResponse:
		// If the data has all come, the CopyInResponse can travel with the rest of the reply.
		if e.sent == wire.Query && !w.journal.Verifying() && frontend.HasAllOfCopy(w.unread()) || s.deliver() {
			w.flight.BeginCopy()
			w.journal.BeginCopy()
			w.awaited.Forget()
			s.wake()
		}
	}
}

const functionCallResponse = 'V'

// read takes what the proxy asked for from the reply to a message of its own.
func (s *Session) read(e *expect, msg []byte) {
	w, row := s.w, wire.Body(msg)
	if kind := msg[0]; e.reads == exchange.StatementShape && (kind == wire.RowDescription || kind == wire.NoData) {
		s.described(e, s.backend.types, msg)
	} else if e.reads == exchange.CursorRows {
		w.holdings.cursor.Take(msg)
		return
	} else if e.reads == exchange.RequestEnded && kind == wire.CloseComplete {
		s.w.requestEnded(wire.InBlock)
	} else if e.reads == exchange.TablesLocked {
		s.gotLocked()
		return
	} else if kind != wire.DataRow {
		return
	}
	switch row.Uint16(); e.reads {
	case exchange.SettingValue:
		w.gotValues(s.backend, e.name, &row)
	case exchange.PrivilegedValue:
		if !s.carrying().GotPrivileged(e.name, row.Value()) {
			w.epilogue.Fail()
		}
	case exchange.RoleOIDs:
		s.carrying().GotRoles(&row)
	case exchange.RoleTaken:
		s.carrying().GotRoleTaken(e.name, row.Value())
	case exchange.AssignedSettings:
		s.customs().GotUnnamed(e.role, row.Value())
	case exchange.MadeSoFar:
		s.customs().GotMadeSoFar(&row)
	case exchange.SettingSource:
		s.carrying().GotSource(e.name, e.role, &row)
	case exchange.SequenceValue:
		s.drawing().Got(e.oid, row.Value(), s.w.ownedSequences || s.ownsSequences())
	case exchange.SequenceAndLastval:
		s.drawing().Got(e.oid, row.Value(), s.w.ownedSequences || s.ownsSequences())
		s.drawing().Got(session.Lastval, row.Value(), s.w.ownedSequences || s.ownsSequences())
	case exchange.MarkerWritten:
		w.commit.Logged = true
	case exchange.TransactionFacts:
		s.gotFacts(*e, &row)
	case exchange.ConfigLoadTime:
		s.backend.gotLoadTime(e.st, row.Value())
	case exchange.ReloadHeeded:
		s.heededReload(e.oid, row.Value())
	case exchange.SchemaClosed:
		s.backend.reuse.GotClosedSchema(row.Value())
	case exchange.SignalRights:
		w.targets.GotRights(&row)
	case exchange.ParseSettings:
		prepared.GotQuiet(e.st, &row)
	case exchange.StatementList:
		s.backend.statements.GotList((*preparing)(s), row.Value(), &s.w.exposed, &s.statements, s.reported())
	case exchange.CountersReset:
		s.r.resetStandbys(s.class.Database, &row)
	case exchange.TimeLimited:
		w.timed = true
	case exchange.ChangedNames:
		w.schema.GotNames(row.Value())
	case exchange.ChangedPlaces:
		w.schema.GotPlaces(s.class.db.Copy, row.Value())
	case exchange.CursorScrolls:
		w.holdings.cursor.GotScrolls(&row)
	case exchange.RewrittenRows:
		w.holdings.output.GotRow(msg)
	case exchange.OutputSetting:
		w.holdings.output.GotShown(e.name, row.Value())
	case exchange.LocksListed:
		s.gotLocks(e, &row)
	case exchange.LockKeys:
		e.lock.GotKeys(&row)
	case exchange.HoldingsButLocks:
		s.backend.reuse.GotHoldings(row)
		w.holdings.Got(leftover.In(&row) | countedLocks(s))
	case exchange.Holdings:
		s.backend.reuse.GotHoldings(row)
		w.holdings.Got(leftover.In(&row))
	case exchange.HoldingsOfText:
		w.holdings.gotWhatTextHolds(s.backend, e.role, &row)
	case exchange.ChannelsAfterText:
		s.gotChannels(row.Value())
	case exchange.ModulesBeforeText, exchange.ModulesAfterText, exchange.SeedSown, exchange.SeedSampled, exchange.SeedRestored:
		s.gotWatched(e.reads, &row)
	}
}

// notice takes a NoticeResponse that came while the backend worked on e.
func (s *Session) notice(e *expect, msg []byte) {
	w := s.w
	switch kind := failure.NoticeOf(msg); {
	case kind == failure.WaitCut:
		if w.commit.Run(replay.Risk{Barrier: true}); e.role == exchange.Epilogue {
			w.epilogue.Fail()
		}
	case w.targets != nil && s.askedForSignal(msg):
	case kind == failure.LastWords:
		s.backend.warned = true
	case e.role == exchange.Closing && kind != failure.AboutEnding && !e.reads.MayQuoteToken():
		if msg = w.triggers.Notice(msg); msg == nil {
			return
		} else if w.backendBlock.CommitsQuery() {
			w.out.AddBeforeTag(msg)
		} else {
			w.out.Add(msg)
		}
		s.heard()
	case e.role == exchange.Client && (e.lock == nil || e.lock.Hear(msg) != nil):
		b := s.backend
		w.draws.NoteRows()
		w.noteReplyTo(e)
		if s.pass(msg, false); s.backend == b && !w.plan.Read() && !w.seat.Limited() && !s.w.judgement.MayFail(&b.checks) && (!w.commit.Ending() || w.flight.Asked() > 0) {
			s.deliverPart(false) // a long statement may be reporting its progress; a quick one may yet have to run again
		}
	}
}

// failedOn takes the error that the backend gave for e.
func (s *Session) failedOn(e *expect, msg []byte) {
	w := s.w
	code := wire.Field(msg, 'C')
	w.flight.EndCopy(true)
	s.locks.NoteFailure()
	w.cutShort = w.cutShort || string(code) == failure.CodeCanceled
	switch {
	case e.role == exchange.Epilogue:
		w.epilogue.Fail()
		s.noteDenied(code)
		return
	case e.role == exchange.Optional:
		if e.reads == exchange.SequenceValue || e.reads == exchange.SequenceAndLastval {
			s.drawing().Missed(e.oid, code)
		}
		if e.reads == exchange.SequenceAndLastval {
			s.drawing().Missed(session.Lastval, code)
		}
		return
	case w.erred:
		return // the proxy's own, behind a failed Query
	case e.reads == exchange.CursorRows && string(code) == failure.CodeCanceled && !w.cancelled(): // no timeout applies where the commit reads them
		s.take(flow.Step{Kind: flow.RestartWithCursor})
		return
	case s.splitTrain():
		return
	case w.ahead.Any():
		s.diverged()
		return
	}
	if (w.replica || w.seat.Shared()) && failure.WorthRetrying(code) {
		if string(code) == failure.CodeReadOnly {
			w.avoid.Note(placing.MayWrite)
		}
		s.rerunAlone()
		return
	}
	w.holdings.output.Forget()
	if w.commit.Fail(); failure.MayQuoteValue(code) {
		w.draws.NoteRows()
	}
	if e.role != exchange.Loan {
		w.assumeLateDraw()
	}
	w.holdings.text.watch.NoteError()
	w.draws.NoteError(e.role == exchange.Closing)
	w.erred, w.hadError, w.closedBy, w.atCommit, w.overran = true, true, nil, false, e.role == exchange.Loan
	if string(code) == failure.CodeCanceled {
		w.overran = w.timed || s.madeWay()
	}
	if !w.overran {
		w.displacement.NoteError()
		w.respite.Over()
	}
	blame := failure.BlameOf(msg, e.sent, e.fx)
	if len(e.fx) > 0 && string(code) != failure.CodeFailedBlock {
		if st := &e.fx[0]; blame.MayHaveMade {
			s.noteMade(e, st)
		}
		if blame.MayHaveRun {
			w.doubts.NoteFailure(s.flagsOf(&e.fx[0]), msg)
		}
		s.keepNamesBefore(len(e.fx))
	}
	s.statements.Undo(int(e.undo))
	w.delta.Truncate(int(e.changes)) // the rest were skipped
	if e.role == exchange.Closing {
		// The marker's error is the commit's, and a failed commit has no tag.
		if w.backendBlock.CommitsQuery() {
			w.out.DropTag()
		}
		w.backendBlock.Abort()
	} else if w.overran && w.backendBlock.CommitsQuery() {
		w.out.DropTag()
	}
	if e.role == exchange.Support || e.reads.MayQuoteToken() {
		msg = wire.ReplaceField(msg, 'W', "") // the context can quote the parameters, and a census holds others' queries
	}
	if blame.Mistake && e.fx[0].Flags&effects.Opaque != 0 {
		w.flags = w.before.flags
		w.commit.NotRun(w.before.Risk)
	}
	switch unkept := w.values.Failed(string(code)); {
	case e.reads == exchange.Refusal:
		told := s.report(s.request.Word(w.refusal))
		if msg = told.Append(nil); w.HasBlock() && !failure.ServerWouldGive(w.refusal) {
			w.endBlockBy(w.refusal)
		}
	case w.overran && !w.cancelled(): // the error is of the proxy's making, and is seen only if the write cannot run again
		told := s.request.Word(placing.ErrNotRunAgain)
		if msg = told.Append(nil); !s.undo().UndoesAll() {
			_ = s.report(told)
		}
	case string(code) == failure.CodeCanceled && w.displacement.Signalled() && !w.cancelled():
		msg = s.report(s.request.Word(placing.ErrDisplaced)).Append(nil)
	case string(code) == failure.CodeCanceled && w.respite.TimedOut():
		msg = w.respite.Cancelled().Append(nil)
	case w.targets.Refused():
		msg = s.report(s.request.Word(w.targets.TakeRefusal())).Append(nil)
	case unkept != "" && !w.journal.Verifying(): // the client's own text may have had no error
		msg = s.report(s.request.Word(failure.NotReplayed(unkept))).Append(nil)
	case string(code) == failure.CodeFailedBlock:
		// It names the server's routine, which depends on what the backend has prepared.
		msg = failure.FailedBlock.Append(nil)
	case w.flags&effects.ReadsSequence != 0 && currval.QuotesLost(msg):
		msg = s.report(s.request.Word(currval.ErrLost)).Append(nil)
	case e.sent == wire.Bind && string(code) == failure.CodeProtocol:
		msg = prepared.WithOwnName(&s.statements, msg, e.name)
	case blame.Placed && e.reads == exchange.TablesLocked:
		msg = s.placeLockError(msg, blame.Position)
	case blame.Placed && e.sent == wire.Parse && e.st != nil && e.st.Source != nil:
		if rewritten := s.rewrite(e.st.Source, e.st.Query.Statements); rewritten != nil {
			msg = blame.InClientsText(msg, rewritten, 0)
		}
	case blame.Placed && e.sent == wire.Query && (w.shift > 0 || w.rewritten != nil):
		msg = blame.InClientsText(msg, w.rewritten, w.shift)
	}
	w.refusal, w.rebegun = nil, false
	w.out.Add(msg)
	w.out.KeepTag()
	s.heard()
	s.w.SkipRequest(e.simple)
}
