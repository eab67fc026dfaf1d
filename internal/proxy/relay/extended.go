package relay

import (
	"bytes"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/proxy/relay/portals"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// locally reports whether a message about st can be answered here and now.
// Behind other messages it is cheaper to let the backend answer.
func (w *work) locally(st *session.Statement, q *effects.Query) bool {
	if len(q.Statements) == 1 && (w.lost.Admits(&w.Client, q.Statements[0].Kind) || w.deallocatesAlone(q.Statements[0].Kind)) && bytes.Equal(st.Types, frontend.NoParameters) {
		return true
	}
	return w.flight.Pending() == 0 && frontend.RunsLocally(st, q) &&
		(w.Status() != wire.Failed || len(q.Statements) == 0 || block.Ends(&q.Statements[0]))
}

func (s *Session) parse(msg []byte) {
	w, body := s.w, wire.Body(msg)
	name, text := body.String(), body.String()
	taken := len(name) > 0 && s.statements.Get(name) != nil
	if !s.take(frontend.Check(&body, name)) || len(name) > 0 && !taken && !s.take(flow.RefuseWith(limits.Statements(s.r.cfg.MaxStatements, &s.statements))) {
		return
	}
	if w.journal.Dropped() && s.statements.Logged() > highWater {
		// The statements that it has replaced are kept until it has had their replies.
		if s.caughtUp() && s.mayAnswer() {
			s.deliver()
		}
		return
	}
	s.w.steering.NoteTypes(s.class.db.Analyzer(), body.Rest)
	q := s.analyze(text)
	if q == nil || answersReset(s, q) {
		return
	}
	s.notePrepared(q, text, len(msg))
	draft := session.Statement{Text: text, Types: body.Rest}
	local := w.locally(&draft, q)
	if !local && !w.started && s.mayParseLater(len(msg), q) {
		local = true
		w.forgetRoute()
	}
	if !local && len(name) == 0 && w.dead() {
		s.statements.Put("", nil)
	}
	if !local && (!s.enter(q, q.Statements, notYetBound) || !s.supply(q.Statements)) {
		return
	}
	if taken {
		s.refuseDuplicate(name, &draft, local)
		return
	}
	st := s.newStatement(&draft, q, len(name) > 0)
	w.Consume(len(msg))
	if local {
		s.statements.Put(string(name), st)
		s.noteParsing(st)
		s.answer(wire.ParseComplete)
		return
	}
	if len(name) == 0 {
		s.statements.Put("", nil) // a Parse that fails drops the old one too
	}
	w.toRevise.Sent(&s.statements)
	s.backend.statements.Prepare((*preparing)(s), st, exchange.Client)
	s.noteColumns(st)
	s.statements.Put(string(name), st)
	for queue, i := &s.backend.queue, s.backend.queue.Len()-1; queue.At(i).role != exchange.Client; i-- {
		queue.At(i).undo = int32(s.statements.Mark()) // what fails after its ParseComplete does not take it back
	}
	s.askLoadTime(name, st, w.unread())
	s.noteParsing(st)
	if len(q.Statements) == 1 && q.Statements[0].Flags&effects.Opaque != 0 {
		s.caughtUp() // it is most likely a mistake, which must not count as having run
	}
}

// refuseDuplicate fails a Parse whose name is taken. The server looks at the text first.
func (s *Session) refuseDuplicate(name []byte, draft *session.Statement, local bool) {
	e := failure.DuplicateStatement(string(name))
	if local {
		s.refuse(e)
		return
	}
	s.backend.statements.LoseUnnamed()
	s.send(draft.AppendParse(nil, ""), exchange.Support)
	s.sendRefusal(e)
}

// lookup returns a statement that a message names, and what it does. It
// returns nil if the session is parked or the request refused.
func (s *Session) lookup(name []byte) (*session.Statement, *effects.Query) {
	st := s.statements.Get(name)
	if st == nil {
		s.refuse(failure.NoStatement(string(name)))
		return nil, nil
	}
	q := s.effectsOf(st)
	if q == nil {
		return nil, nil
	}
	if st.SQL {
		q = frontend.BodyOf(q)
	}
	return st, q
}

func (s *Session) bind(msg []byte) {
	w, body := s.w, wire.Body(msg)
	portalName, name := body.String(), body.String()
	if !s.take(frontend.Check(&body, portalName)) {
		return
	}
	st, q := s.lookup(name)
	if st == nil || answersReset(s, q) || s.repeatsLoss(q, q.Statements) {
		return
	}
	values := exchange.Parameters(msg)
	local := w.locally(st, q) && (len(portalName) == 0 || w.inLostBlock()) && values.Uint16() == 0 && !values.Short
	if local && len(q.Statements) == 0 && w.lost.FailedOnServer(&w.Client) {
		s.refuse(failure.FailedBlock)
		return
	}
	bound := portal{Statement: st, Query: q, Local: local}
	if local {
		defer s.answer(wire.BindComplete)
	} else {
		w.meet(q, q.Statements)
		if !s.typesKeepSettings(st, q.Statements) || !s.short() && !s.comesFirst(q.Statements) || !s.keepsStartup(q.Statements, msg) || !s.short() && !s.readyToIntrospect(q.Statements) {
			return
		}
		w.executing = st
		alias, ok := s.present(name, st, q, msg)
		if ok {
			bound.Plan, ok = s.planBound(st, q.Statements, msg)
		}
		if !ok || !s.short() && (!s.take(s.checkStandIns(q.Statements)) || !s.lendNeeds(q.Statements, msg) || !s.stillFirst(q.Statements)) {
			return
		}
		if text := s.textToBind(s.guardedBind(bound.Plan.Rewritten(), q.Statements), st, q.Statements); text != nil {
			s.prepareKept(text, st, q.Statements)
			alias = keptStatement
		}
		bound.Values = s.noteBound(st, q.Statements, msg)
		if w.tenure.NeedsSightToBind(q.Statements, len(portalName) > 0, w.unread()[len(msg):]) {
			s.askFacts(w.tenure.TakeSight(&q.Statements[0], s.asAttempt()), 0)
		}
		s.note(q.Statements)
		if !s.short() {
			s.noteUnexecuted(q.Statements, msg, w.unread()[len(msg):])
		}
		w.tenure.BoundTypes(st.Types)
		s.noteSample(q, st, body.Rest)
		if len(name) == 0 && alias != keptStatement {
			s.forward(msg)
		} else {
			head := s.r.scratch.BindHead(portalName, alias, len(body.Rest))
			if e := s.sendAround(head, body.Rest, nil, exchange.Client); alias == "" {
				e.wants(want{name: string(name)})
			}
		}
	}
	w.Consume(len(msg))
	bound.Replayed = w.journal.Verifying()
	if len(q.Statements) == 1 && portals.ReadsItsBind(&q.Statements[0]) {
		bound.Bind = msg
	}
	w.portals.Put(portalName, bound)
}

func (s *Session) describe(msg []byte) {
	w, body := s.w, wire.Body(msg)
	kind, name := body.Byte(), body.String()
	if !s.take(frontend.Check(&body, name)) || s.cursors.Any() && s.describeCursor(msg, kind, name) {
		return
	}
	if kind == 'S' {
		s.describeStatement(msg, name)
	} else if p := w.portals.Get(name); p != nil && p.Local {
		if s.caughtUp() {
			w.Consume(len(msg))
			s.answer(wire.NoData)
		}
	} else if (p == nil || p.Delegated == nil || s.bindAgain(p)) && s.enter(nil, nil, nil) {
		w.Consume(len(msg))
		s.send(msg, exchange.Client)
	}
}

func (s *Session) describeStatement(msg, name []byte) {
	w := s.w
	st, q := s.lookup(name)
	if st == nil {
		return
	}
	if s.notePrepared(q, st.Written(), len(msg)); w.locally(st, q) {
		w.Consume(len(msg))
		w.out.Add(frontend.DescribeNoParameters)
		s.answer(wire.NoData)
	} else if w.lost.FailedOnServer(&w.Client) && (st.HasNoRows() || frontend.RunsLocally(st, q)) { // a backend that lacks it could not prepare it now
		if s.caughtUp() {
			w.Consume(len(msg))
			w.out.Add(frontend.AppendParameterDescription(nil, st))
			s.answer(wire.NoData)
		}
	} else if alias, ok := s.present(name, st, q, notYetBound); ok {
		w.Consume(len(msg))
		if e := s.send(s.r.scratch.Named(wire.Describe, 'S', alias), exchange.Client); st.Columns != nil {
			e.wants(want{reads: exchange.FirstColumns, st: st, name: alias})
		}
		if len(name) == 0 && st.Shape == 0 && prepared.HasOwnResult(q) { // the client now counts on its types, wherever it is bound
			s.send(s.r.scratch.Named(wire.Describe, 'S', ""), exchange.Support).wants(want{reads: exchange.StatementShape, st: st})
		}
	}
}

func (s *Session) execute(msg []byte) {
	w, body := s.w, wire.Body(msg)
	name := body.String()
	limit := body.Int32()
	if !s.take(frontend.Check(&body, name)) {
		return
	}
	var stmts []effects.Statement
	var bound portal
	if p := w.portals.Get(name); p != nil {
		stmts, bound = p.Query.Statements, *p
		if len(stmts) == 0 && p.Local {
			if s.caughtUp() {
				w.Consume(len(msg))
				s.answer(wire.EmptyQueryResponse)
			}
			return
		}
		if p.Delegated != nil && w.lost.Cause() == nil {
			s.executeAgain(msg)
			return
		}
		if p.Done() {
			s.refuse(failure.PortalDone(name))
			return
		}
		w.executing = p.Statement
		w.history.Executes(effects.ProvenReads(stmts)) // a command does not come by noteDependency
		if handled, done := s.cursorCommand(p.Query, stmts, false, p, limit); handled {
			if done {
				w.Consume(len(msg))
			}
			return
		}
		if handled, done := s.command(p.Query, stmts, false); handled {
			if done {
				w.Consume(len(msg))
				p.RunCommand(block.Ends(&stmts[0])) // which a replay runs again, without a new Bind
			}
			return
		}
	} else if s.executeCursor(msg, name, limit) {
		return
	}
	w.meet(bound.Query, stmts)
	lock := s.lockStepOf(stmts, bound.Bind)
	if lock != nil && lock.IsLockStatement() && bound.Sent() {
		lock = nil // the first Execute has made its calls
	}
	if lock != nil && !s.mayRunLockStep(lock) {
		return
	}
	if !s.enter(nil, nil, nil) || !s.knowsStart(bound.Plan) || !s.supply(stmts) || !s.permitExecute(stmts) ||
		!s.take(w.checkFetch(name, limit, s.r.surelySeen())) || !s.take(w.checkValues(stmts, bound.Plan, &s.sequences)) {
		return
	}
	w.Consume(len(msg))
	s.putBackBefore(stmts, false)
	s.noteRun(stmts, bound.Bind)
	s.withClock(bound.Plan, func() {
		s.send(msg, exchange.Client).wants(want{fx: stmts, name: string(name), values: bound.Values, lock: lock})
	})
	s.afterExecute(stmts)
	s.sentLockStep(lock, stmts)
	if len(stmts) == 1 && stmts[0].Needs&effects.Notifies != 0 && !bound.Sent() && !bound.Statement.SQL {
		s.copyNotification(&stmts[0], bound.Statement.Written(), bound.Bind, bound.Statement.ParameterTypes(), bound.Statement.Parsed.Lexing)
	}
	if !s.short() {
		s.followIntrospection(stmts)
	}
	if len(stmts) == 0 {
		return
	}
	s.copyCursor(stmts, w.executing.Text)
	switch st := &stmts[0]; {
	case st.Flags&(effects.CopyIn|effects.Unparsed) != 0:
		s.caughtUp() // the backend takes nothing but data during a COPY
	case st.Kind == effects.DiscardSequences:
		s.caughtUp() // its outcome decides which values the next statement is lent
	case st.Kind == effects.RollbackTo, st.Kind == effects.DiscardAll, st.Kind == effects.PrepareTransaction:
		s.endSegment()
	}
}

func (s *Session) closeObject(msg []byte) {
	w, body := s.w, wire.Body(msg)
	kind, name := body.Byte(), body.String()
	if !s.take(frontend.Check(&body, name)) {
		return
	}
	if kind != 'S' && kind != 'P' {
		s.refuse(failure.New(failure.CodeProtocol, "invalid CLOSE message subtype %d", kind))
		return
	}
	if _, kept := s.cursors.Get(string(name)); kept && !s.caughtUp() { // an error would skip this
		return
	}
	// A portal may also be a cursor, which only the backend knows.
	remote := w.flight.Pending() > 0 || kind == 'P' && (w.started || s.pin != 0 && !w.dead())
	if remote && !s.enter(nil, nil, nil) {
		return
	}
	w.Consume(len(msg))
	switch {
	case remote && kind == 'P':
		s.send(msg, exchange.Client)
	case remote:
		s.sendClose('S', exchange.NoStatement, exchange.Client)
	}
	if kind == 'S' {
		s.statements.Put(string(name), nil)
	} else {
		w.portals.Remove(name)
		s.cursors.Close(string(name))
		w.tenure.PortalOver(string(name))
	}
	if !remote {
		s.answer(wire.CloseComplete)
	}
}

// ranElsewhere takes n bytes of messages off the input, which have bound and executed the unnamed portal on a replica.
func (w *work) ranElsewhere(p portal, n int) {
	w.portals.Put(nil, p)
	w.Consume(n)
	w.executing = p.Statement
}
