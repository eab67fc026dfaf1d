package relay

import (
	"slices"
	"strconv"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/route"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// A change of the schema that comes through no proxy is announced to nobody. But a backend cannot run a
// new definition without having heard of the change, and a *check* behind the statements asks whether it
// has heard of any. An analysis is *vouched* for on a backend if the agent has looked at its names since
// the backend last said yes. No transaction is answered, or leaves its backend, on any other.

var (
	sqlStirred   = session.Own(probe.SchemaCheck)
	sqlUnstirred = session.Own(probe.FailingSchemaCheck, oidText)

	firstCheck = wire.AppendText(nil, wire.Query, probe.SchemaCheck)

	// somebody stands for a session that has left a backend without its statements having been vouched for.
	somebody = new(Session)
)

// stirs is what a backend's checks have shown.
type stirs struct {
	sent, ended, answered uint64 // checks; one that is skipped or fails ends unanswered
	fatal                 uint64 // the latest of those that fail the transaction
	lastYes               uint64 // the latest that reported a change, or is taken to have
	failures              int    // of those
	left                  bool   // a session has left ahead of its check's answer
	gathering             bool   // reads are being sent, and one check will do for all

	settled bool   // one has been answered since the last that failed
	heard   uint64 // the database's news when a statement was last judged there
	look    uint64 // the first that began after it last said yes

	// A replica can show a commit before the primary does, so that look must wait for the ticket's position.
	ticket   route.Ticket
	position control.LSN
	until    time.Duration // but no statement waits for a commit that is stuck
}

// needCheck follows a statement that is being executed. A check would take the snapshot after one that does not.
func (s *Session) needCheck(st *effects.Statement) {
	w, db := s.w, s.class.db
	command := st.Flags&(effects.NeedsBlock|effects.ResetsAll) != 0 || isBare(st) || len(st.Sets) > 0 && st.Sets[0].Reset
	if command || st.Kind != effects.Plain && st.Kind != effects.Execute || db.analyzer.Builtin() ||
		w.flags&effects.Opaque != 0 || s.pin == pinOpaque { // those keep the backend
		return
	}
	if w.flags&effects.Schema != 0 {
		w.owesLook = true // its own DDL would set a check off
		return
	}
	if slices.ContainsFunc(w.relied, func(on relied) bool { return on.query.HasNames() }) ||
		w.seat.shared() && slices.ContainsFunc(s.backend.users, (*Session).owesCheck) {
		w.check, w.unchecked, w.behindLeaver = s.backend.stirs.sent+1, 0, s.backend.stirs.left
	}
}

func (s *Session) owesCheck() bool { return s.w.check > s.backend.stirs.sent }

// askStirs sends the check that the session's statements need, and reports whether they needed one.
func (s *Session) askStirs(role role) bool {
	if !s.owesCheck() || s.w.read && s.backend.stirs.gathering {
		return false
	}
	if s.w.read {
		role = optional
	}
	s.sendCheck(sqlStirred, role)
	return true
}

func (s *Session) sendCheck(st *session.Statement, role role, args ...[]byte) {
	stirs := &s.backend.stirs
	stirs.sent++
	s.run(st, role, args...).reads = stirsChecked
}

// checkReads follows the reads that a backend has been sent together.
func (b *Backend) checkReads() {
	last := b.last()
	if b.stirs.gathering = false; last == nil || !last.w.read || !last.w.drain || last.w.open {
		return
	}
	if slices.ContainsFunc(b.users, (*Session).owesCheck) {
		last.sendCheck(sqlStirred, optional)
		last.send(syncMessage, optional)
	}
}

// checkedForCommit comes ahead of the end of a transaction. What a new definition has left in the session can
// be found out afterwards. But a commit must not stand if the definition went without a setting, and
// nobody may run behind it meanwhile. So it fails by the check, or else waits for the answer.
func (s *Session) checkedForCommit(commits bool) bool {
	w, b := s.w, s.backend
	switch {
	case w.check == 0 || w.status == wire.Failed:
		return true
	case s.owesCheck() && commits && s.mayFailByCheck():
		s.sendCheck(sqlUnstirred, loan, strconv.AppendInt([]byte(session.ReservedPrefix+"stirred_"), int64(b.stirs.failures), 10))
		b.stirs.fatal = b.stirs.sent
		return true
	case !commits || w.flags&markable == 0 || w.commit.ByItself() || !s.differsInSettings():
		s.askStirs(closing)
		return true
	}
	s.askStirs(support)
	return s.caughtUp() && s.judgedAgain()
}

// mayFailByCheck reports whether a write needs a check that fails it, which is likely to pass, and may run again if it does not.
func (s *Session) mayFailByCheck() bool {
	const crowd = 32 // sessions, none of which can expect a sequence's values to have no gap
	w, db := s.w, s.class.db
	able := w.lone && !w.unstacked && !w.recovered && w.shape.Quick() && (len(w.delta.Advanced) == 0 || len(s.backend.users) > 1 || s.class.sessions >= crowd)
	return (w.seat.limited() || able && s.differsInSettings()) && s.backend.stirs.heard == db.news() && s.backend.stirs.settled &&
		s.vouched() && s.leavesNothing()
}

// news changes whenever the proxy learns of something that will set its backends' checks off.
func (db *database) news() uint64 { return db.looks.stirs + db.changes }

// arm uses up a new backend's first check, which is always true, so that the look is over before a statement needs it.
func (b *Backend) arm() {
	if db := b.class.db; db.loaded && !db.analyzer.Builtin() {
		b.stirs.sent++
		b.link.Write(firstCheck)
		*b.queue.push() = expect{sent: wire.Query, role: optional, reads: stirsChecked}
	}
}

// differsInSettings reports whether a statement could tell the backend's custom settings from the session's.
func (s *Session) differsInSettings() bool {
	b, eager := s.backend, s.eagerSettings()
	for name, value := range s.settings.Unlike(&b.settings) {
		if !eager.Has(name) && !s.w.delta.Settled(name) && (value != session.Blank || !b.defined[name]) {
			return true
		}
	}
	for name := range b.defined {
		if s.lacks(name) {
			return true
		}
	}
	return false
}

// mayPassPart reports whether the client may be given the start of a large result, whose check is yet to come. The
// statement has its locks by now, so a look can stand for that. If not, the backend is paused, or the session has left it.
func (s *Session) mayPassPart() bool {
	r, w, db := s.r, s.w, s.class.db
	if w.check == 0 || w.unchecked == 0 && !s.differsInSettings() {
		return true
	}
	if w.unchecked == 0 {
		w.unchecked = db.looks.begun + 1
	}
	if s.askLooks(w.unchecked); !r.catalogCurrent(db, w.lookAfter) {
		s.backend.pause()
		r.looking = append(r.looking, s.backend)
		return false
	}
	for _, on := range w.relied {
		if !on.fresh || !db.analyzer.ChangedSince(on.query, on.version) {
			continue
		}
		switch q := db.analyzer.Quick(on.text, s.told.Lexing); {
		case q != nil && !s.lacksSettings(moreThan(on.query, q)), w.commit.Ending() && !w.read:
			continue
		case s.movable() && (q == nil || !anyOf(q.Statements, effects.Outside|effects.SetsSequence)):
			s.rerunAlone()
		default:
			s.fail(errSchemaChanged)
		}
		return false
	}
	return true
}

// noteEnd follows a ReadyForQuery. It takes down what would be lost while the session waits to be judged, and others run.
func (s *Session) noteEnd() {
	w := s.w
	if w.seat != alone {
		s.noteParameters()
	}
	if w.read && w.check != 0 {
		s.observeCost()
		w.shape = nil
	}
}

// skipsCheck has a read that is over stop waiting for its check, which is behind a slow one, and reports whether it is such a read.
func (s *Session) skipsCheck() bool {
	w := s.w
	over := w.check != 0 && w.pending == 0 && w.drain && !w.open
	if over && w.unchecked == 0 {
		w.unchecked = s.class.db.looks.begun + 1
		s.askLooks(w.unchecked)
		s.r.advance(s.class.db)
	}
	return over
}

// gotStirs takes the row of a check.
func (b *Backend) gotStirs(msg []byte) {
	row, stirs := wire.Body(msg), &b.stirs
	row.Uint16()
	stirred := isTrue(row.Value())
	if stirs.ended++; stirred {
		b.stirred()
	}
	stirs.answered, stirs.left, stirs.settled = stirs.ended, false, true
	if db := b.class.db; !b.replica && db.looks.all < stirs.look {
		// The look need not wait for a commit to end, or for a new backend to be confirmed.
		if len(b.users) == 0 && db.looks.begun < stirs.look {
			db.askLook(effects.Changes{})
		} else if len(b.users) > 0 && b.users[0].w != nil {
			b.users[0].askLooks(stirs.look)
		}
		b.r.advance(db)
	}
	for i := 0; i < len(b.users); i++ {
		if s := b.users[i]; s.w.wait == forReplies && s.w.pending == 0 {
			if s.wake(); s.backend != b {
				i--
			}
		}
	}
}

// checkFailed follows a check that was skipped or, if it ran, has failed. That may have used up the news.
func (b *Backend) checkFailed(ran bool) {
	const mostFailures = 1000 // each may leave a setting
	stirs := &b.stirs
	if stirs.ended++; ran {
		stirs.failures, stirs.settled = stirs.failures+1, false
		b.tainted = b.tainted || stirs.failures > mostFailures
		b.stirred()
	}
}

func (b *Backend) stirred() {
	b.r.counters.Stirs++
	b.stirs.lastYes = max(b.stirs.lastYes, b.stirs.ended)
	if b.stirs.look = b.class.db.looks.begun + 1; b.replica {
		b.stirs.ticket, b.stirs.position, b.stirs.until = b.r.frontier.Ticket(), 0, b.r.now+slowestFrontier
	}
	if b.stirs.left {
		b.soiledBy = somebody
	}
}

// leaveUnjudged is for a session that leaves its backend without waiting to know what its statements were.
func (s *Session) leaveUnjudged() {
	b := s.backend
	if s.w.check == 0 {
		return
	}
	if b.stirs.left = b.stirs.left || s.w.check > b.stirs.answered; !s.vouched() {
		b.soiledBy = somebody
	}
	for _, behind := range b.users[slices.Index(b.users, s)+1:] {
		behind.w.behindLeaver = true
	}
}

// vouched reports whether the attempt's analyses hold, as far as the backend has been checked.
func (s *Session) vouched() bool {
	stirs, db := &s.backend.stirs, s.class.db
	return stirs.ticket == 0 && stirs.look != 0 && !slices.ContainsFunc(s.w.relied, func(on relied) bool {
		return !db.looks.cover(on.query, stirs.look) || db.analyzer.ChangedSince(on.query, on.version)
	})
}

// mayLeadUnjudged reports whether another session may be sent behind the session's commit.
func (s *Session) mayLeadUnjudged() bool {
	stirs := &s.backend.stirs
	return s.w.check == 0 || (s.w.check <= stirs.answered || s.w.check == stirs.fatal) && s.vouched()
}

// lookForStirs asks for the look that the attempt's analyses need. If it returns false, the session is waiting, or has left its backend.
func (s *Session) lookForStirs() bool {
	r, w, b, db := s.r, s.w, s.backend, s.class.db
	stirs := &b.stirs
	if w.check > stirs.ended && w.check <= stirs.sent && w.unchecked == 0 {
		r.rejudging = append(r.rejudging, s.park(forReplies)) // it is behind another's read
		return false
	}
	if w.overran || w.check > stirs.answered && w.commit.Failed() && !s.differsInSettings() && !w.plansLate() {
		s.leaveUnjudged() // the rollback has undone nearly all that it can have done
		w.check = 0
		return true
	}
	if w.check > stirs.answered && w.unchecked == 0 {
		w.unchecked = db.looks.begun + 1
	}
	if w.check > max(stirs.answered, stirs.lastYes) && w.plansLate() { // it has no answer, so the worst is assumed
		stirs.lastYes = w.check
		b.stirred()
	}
	if !b.primaryShowsStir() && r.now < stirs.until {
		waiting := s.park(forTask)
		r.visibility.waiters, r.rejudging = append(r.visibility.waiters, waiting), append(r.rejudging, waiting)
		return false
	}
	s.askLooks(max(stirs.look, w.unchecked))
	return true
}

// askLooks has the attempt wait for a look, unless its names are known as they were at that one or later. It is asked again afterwards.
func (s *Session) askLooks(earliest uint64) {
	w, db := s.w, s.class.db
	l := &db.looks
	for _, on := range w.relied {
		switch {
		case l.cover(on.query, earliest):
		case l.begun > l.ended && l.begun >= earliest:
			w.lookAfter = max(w.lookAfter, l.begun) // it may do
		case l.calm < l.ended && l.cover(on.query, l.ended):
			w.lookAfter = db.askLook(effects.Changes{}) // most likely nothing has stirred since
		default:
			w.lookAfter = db.askLook(effects.Changes{}, on.query.Names()...)
		}
	}
}

func (b *Backend) primaryShowsStir() bool {
	stirs := &b.stirs
	if stirs.ticket == 0 {
		return true
	}
	if stirs.position == 0 || b.r.frontier.Latest.Fresh < stirs.position { // as after a failover
		stirs.position, _ = b.r.frontier.FreshAt(stirs.ticket)
	}
	if stirs.position == 0 || b.r.visibility.visible < stirs.position {
		return false
	}
	stirs.ticket, stirs.look = 0, b.class.db.looks.begun+1
	return true
}

// cover reports whether all of q's names are known as they were at that look, or later.
func (l *looks) cover(q *effects.Query, earliest uint64) bool {
	if l.all >= earliest || !q.HasNames() {
		return true
	}
	seen := q.Looked()
	if seen.AsOf != l.ended {
		*seen = effects.Looked{AsOf: l.ended, Earliest: l.ended}
		for _, name := range q.Names() {
			seen.Earliest = min(seen.Earliest, l.byName[name])
		}
	}
	return l.ended >= earliest && seen.Earliest >= min(earliest, l.calm)
}

// followsSuspect holds a read until those ahead of it have been judged, and runs it again if one of them never will be.
func (s *Session) followsSuspect() bool {
	switch b := s.backend; {
	case !s.w.read || s.pin != "":
		return false
	case s.w.behindLeaver && b.soiledBy == somebody:
		s.rerun()
	case b.users[0] != s && b.users[0].w.check != 0:
		s.r.rejudging = append(s.r.rejudging, s.park(forReplies))
	default:
		return false
	}
	return true
}
