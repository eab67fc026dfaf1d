package relay

import (
	"bytes"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// analyze returns what text does, by the catalog that is at hand; enter makes
// sure that it is current. It returns nil if the session must wait.
func (s *Session) analyze(text []byte) *effects.Query { return analyzeAs(s, text, lexingOf(s)) }

func analyzeAs(s *Session, text []byte, lexing effects.Lexing) *effects.Query {
	w, a := s.w, s.class.db.Analyzer()
	w.judgement.LookUp(text)
	if q := quickAs(s, text, lexing); q != nil {
		return q
	}
	if done := &w.analyzed; done.analyzer == a && done.lexing == lexing && bytes.Equal(done.text, text) && !s.steeredFrom(done.query, text) {
		return done.query
	}
	s.analyzeOffLoop(a, text, lexing)
	return nil
}

// analyzeBy is analyze for one that may be of another state of the catalog.
func (s *Session) analyzeBy(a *effects.Analyzer, text []byte) *effects.Query {
	switch done := &s.w.analyzed; a {
	case s.class.db.Analyzer():
		return s.analyze(text)
	case done.analyzer: // which is for this text alone
		return done.query
	}
	s.analyzeOffLoop(a, text, lexingOf(s))
	return nil
}

// analyzeOffLoop parks the session until the result is in its work.
func (s *Session) analyzeOffLoop(a *effects.Analyzer, text []byte, lexing effects.Lexing) {
	waiting := s.park(flow.ForParser)
	if !s.w.staysPut(text) {
		text = bytes.Clone(text)
	}
	s.r.world.Analyze(a.Along(s.sight()), text, lexing, func(q *effects.Query) {
		switch {
		case !waiting.valid():
		case q == nil:
			s.endAfterPanic(s.backend)
		default:
			s.w.analyzed = analysis{a, text, lexing, q}
			waiting.wake()
		}
	})
}

// analysis is the result for a costly text, which the cache need not have kept.
type analysis struct {
	analyzer *effects.Analyzer
	text     []byte
	lexing   effects.Lexing
	query    *effects.Query
}

// effectsOf is analyze for a prepared statement.
func (s *Session) effectsOf(st *session.Statement) *effects.Query {
	text := st.Written()
	if a := s.class.db.Analyzer(); !s.stillHolds(st) {
		q := s.analyze(text)
		if q == nil {
			return nil
		}
		st.Query, st.Analyzer = q, a
	}
	if s.w.judgement.LookUp(text); st.SQL || s.w.Script.Active() { // enter is not given this one
		s.weigh(st.Query, text)
	}
	return st.Query
}

// judged reports whether the catalog is good for statements that are about to be sent, and the
// fleet knows what it must of them. q is nil if they have been here before. If not, the session is parked or starts over.
func (s *Session) judged(q *effects.Query, stmts []effects.Statement) bool {
	w, db := s.w, s.class.db
	if s.unjudged != nil && !s.judgedLate() {
		return false
	}
	text := w.judgement.Text()
	if w.Script.Active() {
		text = w.Script.Text()
	}
	if q != nil {
		s.weigh(q, text)
	}
	if !s.take(s.checkGate(true)) {
		return false
	}
	if q != nil && w.judgement.Before() != 0 {
		q.Confirmed = !effects.AnyOf(q.Statements, effects.Opaque)
	}
	if !w.started {
		w.judgement.DropOutdated(db.Copy)
	}
	uses := (*seeker)(s).footprint(q, text)
	switch {
	case q == nil || !q.UsesCatalog():
	case w.replica && s.backend != nil && uses.ChangedSince(db.OnReplicas().Definitions):
		s.rerunAlone()
		return false
	case w.plan.Read() && !w.replica && w.avoid.Distrusted():
		s.rerunAlone() // it was queued as a read before the change was announced
		return false
	case w.history.Replays() > 0 && w.Pos() <= w.frozen.Place().Pos() && effects.AnyOf(q.Statements, effects.Outside|effects.Unlogged) && uses.ChangedSince(w.firstJudged):
		s.fail(failure.EffectUnknown) // its first run may have done what a replay must not, or cannot
		return false
	}
	return s.mayChangeSchema(stmts, &uses)
}

// weigh notes that the attempt relies on an analysis, and asks for a refresh if there is a reason to doubt it.
func (s *Session) weigh(q *effects.Query, text []byte) {
	w, db := s.w, s.class.db
	at := judgement.Situation{
		Shared: w.seat.Shared(), Surveyed: w.plan.Surveyed(), Started: w.started, Replica: w.replica,
		Block: w.HasBlock(), Seated: s.backend != nil, Unnamed: s.pin == session.Unnamed, Recovered: w.history.Recovered(),
		Unmarked: w.history.Unmarked(), Place: [2]int{w.Pos(), w.Script.Next()}, OwnDDL: w.flags&effects.Schema != 0, Forgets: w.journal.Dropped() && w.flight.Pending() == 0,
	}
	if w.judgement.Weigh(q, text, (*seeker)(s), db.Copy, &at, &w.avoid) && w.firstJudged == 0 {
		w.firstJudged = db.Analyzer().Version()
	}
}

// judgedAgain comes when all that was sent has been answered. It adds to the attempt what its statements
// may have done beyond their analyses. If it returns false, the session is waiting, or has left its backend.
func (s *Session) judgedAgain() bool {
	r, w, db := s.r, s.w, s.class.db
	if s.w.skipsCatalog(&s.r.frontier) {
		return true
	}
	j := &w.judgement
	j.Ran(db.Copy, w.backendStatus == wire.Idle && !w.flight.Open(), !w.commit.Failed() && r.serving())
	// More of its statements are to come, and then their check.
	early := s.owesCheck() && (!w.commit.Failed() && w.backendStatus == wire.InBlock || w.judgement.IsPutOff() && !w.commit.Ending())
	if w.judgement.Unchecked() && !early && !s.refreshForCheck() {
		return false
	}
	if len(w.judgement.Relied()) == 0 {
		return !s.followsSuspect()
	}
	if (!db.Current(w.judgement.After()) || !r.serving()) && s.awaitsCatalog() {
		return false
	}
	if j.Waited(); w.replica && j.Overtaken(db.Copy, &s.backend.checks, w.schemaThen, w.plansLate()) {
		s.leaveUnjudged()
		s.rerunAlone()
		return false
	}
	if on := j.FirstOutdated(db.Copy, early, s.steeredFrom); on != nil {
		by := on.Next(db.Copy)
		q := s.analyzeBy(by, on.Text())
		if q == nil || !s.misjudged(on.Replace(q, by), q) {
			return false
		}
		return s.judgedAgain() // it may rest on other names now
	}
	if s.followsSuspect() {
		return false
	}
	if !early && w.judgement.Unchecked() {
		j.Passed(db.Copy, &s.backend.checks)
		w.draws.Checked()
	}
	j.ClearSuspects(&w.delta)
	return true
}

// awaitsCatalog parks the session, or in the end gives its backend up. It returns false if the session goes on without the catalog.
func (s *Session) awaitsCatalog() bool {
	r := s.r
	switch s.w.judgement.Patience(r.now, s.timing().Left(), r.serving()) {
	case judgement.GoOn:
		return false
	case judgement.LoseBackend:
		s.backend.lose(nil)
	case judgement.Wait:
		r.rejudging = append(r.rejudging, s.park(flow.ForTask))
	}
	return true
}

func (r *Relay) wakeRejudging() {
	paused := r.refreshing
	r.refreshing = nil
	for _, b := range paused {
		if b.State != pool.Busy {
			continue
		}
		if s := b.served(); b.paused && s != nil && s.w != nil && s.w.out.Len() >= pacing.HoldBackUnproven &&
			s.w.judgement.StillHoldsPart(s.class.db.Copy, r.now, r.longWait()) {
			r.refreshing = append(r.refreshing, b)
		} else {
			b.resume() // its next row pauses it again, if need be
		}
	}
	wakeAll(&r.rejudging)
	waiting := r.afterLoss
	r.afterLoss = nil
	for _, resume := range waiting {
		resume()
	}
}

// misjudged acts on a text that may have done what is says. It reports whether the attempt goes on.
func (s *Session) misjudged(was judgement.Relied, is *effects.Query) bool {
	w, b := s.w, s.backend
	more, misled := judgement.MoreThan(was.Query(), is), is.Declares() && b.reuse.HasMisled(s.needing())
	if len(more) == 0 && !misled {
		return true
	}
	found := judgement.Finding{
		Leaves: judgement.Leaves(more), Lacked: misled || was.Fresh() && s.lacksSettings(more),
		Harmless: w.plan.Read() && (w.replica || effects.ProvenReads(more)),
		Movable:  s.movable() && repeats(is),
	}
	if !found.Harmless {
		s.noteLate(more)
	}
	found.Committed = w.commit.ByItself() || w.backendStatus == wire.Idle && !w.flight.Open() && !w.commit.Failed() && w.flags&commit.Markable != 0
	found.Marked, found.Beside = w.commit.Token != 0, w.seat.Shared() || w.seat.Followed()
	switch remedy, cause := found.Remedy(); remedy {
	case judgement.Stand:
		return true
	case judgement.Discard:
		b.lose(nil)
	case judgement.Rerun:
		if found.Leaves {
			b.reuse.Taint()
		}
		s.rerunAlone()
	case judgement.Fail:
		s.fail(cause)
	}
	return false
}

// repeats reports whether a text that has run may do so again.
func repeats(q *effects.Query) bool {
	return !effects.Any(q.Statements, func(st *effects.Statement) bool { return !placing.Repeats(st.Flags) })
}

// lacksSettings reports whether statements read a setting that the backend does not have as the session does.
func (s *Session) lacksSettings(stmts []effects.Statement) (lacks bool) {
	check := func(name string) {
		value, has := s.settings.Get(name)
		have, held := s.backend.settings.Get(name)
		lacks = lacks || has && (!held || have != value) && !s.w.delta.Settled(name)
	}
	for _, st := range stmts {
		for _, get := range st.Gets {
			check(get.Name)
		}
		if st.Flags&(effects.ReadsAnySetting|effects.Opaque) != 0 {
			for name := range s.settings.All() {
				check(name)
			}
		}
	}
	return lacks || s.customs().Misreads(stmts)
}

// noteLate is note for statements that have run.
func (s *Session) noteLate(stmts []effects.Statement) {
	w := s.w
	w.meet(nil, stmts)
	for _, st := range stmts {
		for _, set := range st.Sets {
			s.backend.reuse.Define(set.Name)
			if had, _ := s.backend.settings.Get(set.Name); had == "" && !w.delta.Settled(set.Name) {
				w.judgement.Suspect(set.Name)
			}
		}
		if st.Flags&effects.Opaque != 0 && !w.commit.Failed() {
			w.doubts.LoseTrack()
		}
		w.schema.Add(&st)
	}
	w.tenure.MissedSight()
	s.note(stmts)
	s.noteSteering(stmts, nil, false)
	s.noteRan(stmts, nil)
	s.noteLateLocks(stmts)
	if b := s.backend; s.needsSequences(stmts) && b.sequences.Used() {
		b.sequences.Disown() // its values are now those of two sessions
		for _, oid := range w.delta.Advanced {
			s.sequences.Set(oid, session.Lost)
		}
	} else {
		s.claimSequences(stmts, exchange.Support)
	}
	w.epilogue.Outdate()
}
