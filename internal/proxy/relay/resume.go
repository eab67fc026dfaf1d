package relay

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/doom"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A session that comes from a checkpoint has lost its backend, and its journal. What it gets:
//
//	nothing sent, or proven uncommitted, and the client has seen none of it   it runs again
//	committed, and the reply was kept                                        the reply
//	committed otherwise, or no verdict                                       08007
//	anything else that was under way                                         40001
//	state that was held by a backend or by the process                       one of those, and then 08006
//
// First the backend is fenced, as in a failover. No transaction is replayed, since its backend has freed its locks while the primary lived on.

const (
	// maxCrashes is how many processes a request may end before it is refused.
	maxCrashes     = 2
	lostCheckpoint = "what the proxy's last worker had kept of it is damaged"
)

var errCrashes = failure.Explained(failure.New("XX000", "the request is refused, since the proxy has crashed twice while it worked on it"),
	"It took no effect. The proxy's log has the details.", "")

// Inherited is a session as another process has left it.
type Inherited struct {
	Moving
	standing  *session.Parameters
	untold    []session.Change
	born      time.Time
	inherited uint8
	seen      control.LSN
	primary   string // on whose history it has seen that
	input     []byte
	stillFor  time.Duration // its worker had done nothing
	inputAt   time.Time     // see InputCame
	progress
}

// heir is what a session keeps of that.
type heir struct {
	progress
	waiting waiter      // for the verdict
	refusal *wire.Error // for its next statement

	adoption adoption
	fenced   bool // its backend has ended
}

func (h *heir) waits() bool { return h != nil && h.waiting.valid() }

// judgesInherited reports whether the session's wait for a verdict ends in carryOn. It has no journal for decide.
func (s *Session) judgesInherited() bool { return s.kept != nil && s.kept.heir.waits() }

// Inherit reads what Session.Checkpoint has appended. It can take as long as parsing all of the session's
// statements, and needs no relay. If the session cannot go on, farewell is what its client can still be sent.
func Inherit(record []byte, saved *checkpoint.Saved, restorer *session.Restorer, login func(cell uint32) (Login, error)) (in *Inherited, farewell []byte, err error) {
	in = &Inherited{}
	r := checkpoint.NewReader(record)
	cell := uint32(r.Uint())
	in.Key, in.Address = control.CancelKey{PID: uint32(r.Uint()), Secret: uint32(r.Uint())}, r.Text()
	in.born, in.inherited = time.UnixMicro(int64(r.Uint())), uint8(r.Uint())
	if in.seen = control.LSN(r.Uint()); in.seen != 0 {
		in.primary = r.Text()
	}
	in.Unheard = readUnheard(r)
	if in.read(r); r.Err() != nil {
		return nil, nil, r.Err()
	}
	if !in.active {
		in.active, in.restarts, in.start.status, in.live.status = true, true, wire.Idle, wire.Idle
	}
	if in.stillFor = saved.StillFor(); saved.Running {
		in.crashes++
	}
	if in.ran && in.restarts {
		in.reruns = min(in.reruns, replay.MaxAttempts) + 1
	}
	switch {
	case in.torn:
		return nil, nil, failure.StateLost(replay.WorkerDied, "the rest of a message that it was being sent")
	case in.cut:
		return in.giveUp(failure.StateLost(replay.WorkerDied, "a request or statements that were too large to be kept"))
	case in.crashes > 2*maxCrashes:
		return in.giveUp(failure.WithSeverity(wire.SeverityFatal, errCrashes))
	}
	values, valuesErr := restorer.Load(saved, in.statements)
	who, loginErr := login(cell)
	if in.input, err = saved.Tape(checkpoint.Input); cmp.Or(err, valuesErr, loginErr) != nil || len(in.input) != in.progress.input() {
		return in.giveUp(failure.StateLost(replay.WorkerDied, lostCheckpoint))
	}
	in.Login, in.State, in.standing, in.untold = who, values.State, values.Standing, values.Untold
	return in, nil, nil
}

// InputCame tells when the input came that the checkpoint does not have.
func (in *Inherited) InputCame(at time.Time) {
	if in.inputAt = at; in.began.IsZero() {
		in.began = at
	}
}

// giveUp says first that a commit is in doubt. Some drivers run a statement again after a FATAL alone.
func (in *Inherited) giveUp(fatal *wire.Error) (_ *Inherited, farewell []byte, err error) {
	if in.mayCommit() || in.partlyDone {
		farewell = wire.AppendReady(failure.CommitUnknown.Append(nil), wire.Idle)
	}
	return nil, fatal.Append(farewell), fatal
}

// TakeOver is Arrive for an inherited session. catchUp may give it more input, and must have it checkpointed.
func (r *Relay) TakeOver(in *Inherited, outdated *effects.Analyzer, attach func(*Session) (Link, error), catchUp func()) error {
	in.Age = r.world.Clock().Sub(in.born)
	s, err := r.arrive(in.Moving, in.inherited, outdated, attach)
	if err != nil {
		return err
	}
	if v := &r.visibility; in.seen != 0 {
		if v.primary = cmp.Or(v.primary, in.primary); v.primary == in.primary {
			s.sawUpTo(in.seen)
		}
	}
	s.activate()
	w, h := s.w, &heir{progress: in.progress}
	h.silentAt = cmp.Or(h.silentAt, r.world.Clock().Add(-in.stillFor))
	if w.journal.In = in.input; in.standing != s.told {
		w.params = in.standing
	}
	if s.startKeeping(); s.kept != nil {
		s.kept.heir, s.kept.idleSince = h, deadline.OnOwnClock(r.world, h.idleSince)
	}
	if s.statements.Redo(in.untold); h.forgotDraws {
		s.sequences = nil
	}
	s.request, s.doom = dialogue.InheritedRequest(h.midRequest, h.partlyDone), doom.Inherited(h.doom, h.doomIfCommitted)
	s.goTo(&h.live, len(in.input), &h.times)
	h.backlog.Restore(s.timing(), r.world, in.inputAt)
	if h.midRequest || !h.began.IsZero() { // the latter alone if it has waited for a replay
		s.timing().Adopt(h.midRequest)
	}
	w.live, w.owed, w.recovered, w.acted, w.drawn = w.cursor, h.owed, true, h.acted, h.drawn
	w.lost = block.Inherited(&w.Client, h.lost, h.untold, h.failedBefore)
	h.waiting = s.park(forVerdict)
	catchUp()
	if !s.closed {
		s.adoptRequest(h)
		s.takeEarlyCancel()
		w.clock.WaitUntil(r.now + r.timeForVerdict(h.adoption.waited))
		s.guarded(func() { s.judgeInherited(h) })
	}
	return nil
}

// goTo takes a place in input of some length.
func (s *Session) goTo(at *place, input int, t *times) {
	var running script.Script
	if at.inScript {
		running = script.Resumed(at.script, at.next, at.total, at.stopped)
	}
	var begin block.Begin
	if at.block {
		begin = block.Begin{Statement: sqlBegin, Effects: &effects.Statement{Kind: effects.Begin, Isolation: at.isolation}}
		if at.begin != nil {
			begin.Statement = s.r.control(at.begin)
		}
	}
	client := block.Restored(at.status, at.block, at.inherited, begin, at.savepoint)
	if s.w.cursor = dialogue.Restored(input-at.unread, at.skip, client, running); at.block {
		s.resumeBlockClock(t)
	}
}

// judgeInherited has the backend fenced first, since it may not yet have read the commit, and has the transaction's locks.
func (s *Session) judgeInherited(h *heir) {
	c := &s.w.commit
	if h.marked {
		c.Mark(replay.Marker{Token: 1}) // the doubt has the real one
	}
	if h.onlyOutside {
		c.Run(replay.Risk{Reach: replay.Outside})
	} else if h.uncovered {
		c.Run(replay.Risk{Reach: replay.Itself})
	}
	judge := func(known, committed bool) {
		finish := func() { // until then the commit is in doubt, which is what a timeout must find
			if known {
				c.Judge(committed)
			}
			s.carryOn(h)
		}
		if known && committed {
			if len(h.parameters) > 0 {
				s.w.params = withReports(s.reported(), h.parameters)
			}
			s.paySchemaDebts(h, finish)
			return
		}
		if h.debts.setBack { // no rollback undoes it
			s.announceInherited(&h.debts, func() {})
		}
		finish()
	}
	if c.Lose(); h.proven || !h.mayCommit() && !h.locking {
		judge(h.proven, h.proven)
		return
	}
	if h.restarts && h.locking {
		h.doubt.Unwatched = max(0, s.r.world.Clock().Sub(h.silentAt)) + s.r.cfg.Hold // the agent may be reached only that much later
	}
	s.fence(h.doubt, h.mayCommit(), func(v control.Verdict, err error) {
		if h.waiting.valid() {
			h.fenced, h.unwatched = err == nil, h.unwatched || v.MayBeTerminated
			s.guarded(func() { judge(h.marked && err == nil, v.Committed) })
		}
	})
}

// carryOn is decide for a session that has no journal.
func (s *Session) carryOn(h *heir) {
	w, c := s.w, &s.w.commit
	if c.GiveUp(); c.Phase() == replay.Void {
		s.doom.Acquit(h.doom)
	}
	if h.crashes >= maxCrashes {
		h.refusal = errCrashes
	}
	found := findings{replyKnown: h.replied, goesOn: h.goesOn || w.requestGoesOn(), bar: h.barToRestart()}
	if h.ran {
		found.lost, found.cancelled, found.attempts = s.doom.Cause(), h.cancelled || w.cancelled(), int(h.reruns)-1
	}
	switch action, failure := found.rule(c); {
	case action == replay.Acknowledge, h.replied && h.rolledBack:
		s.replyInherited(h)
	case failure != nil:
		s.keepInheritedNames(h)
		s.failFrozen(failure)
	default:
		s.restartInherited(h)
	}
}

func (h *heir) barToRestart() *wire.Error {
	switch {
	case !h.restarts, h.locking && h.unwatched:
		return failure.NotReplayed(replay.WorkerDied)
	case h.locking && !h.fenced:
		return failure.NoPrimary
	}
	return nil
}

func (s *Session) replyInherited(h *heir) {
	w := s.w
	s.loseSequences()
	s.keepInheritedNames(h)
	if !h.rolledBack && !h.onlyRead {
		s.request.TakeEffect()
	}
	s.sawPrimary()
	w.out.Add(h.reply)
	if s.deliver(); s.doom.Bereft() && !s.request.PartlyDone() { // mayEndRequest would take the Query, whose text is not kept, for one that has failed
		s.end(s.doom.Cause())
		return
	}
	s.leaveBlock(false)
	s.endJournal()
	w.clock.EndWait()
	s.wake()
}

// keepInheritedNames is keepMade.
func (s *Session) keepInheritedNames(h *heir) {
	s.w.doubts.starts = h.computed // for keepComputed
	h.giveTo(s, !s.w.commit.LeftNothing() || s.w.live.HasBlock())
}

func (s *Session) restartInherited(h *heir) {
	w := s.w
	s.statements.Undo(0)
	s.goTo(&h.start, h.input(), &h.times)
	if h.ran {
		s.r.counters.Reruns++
	}
	w.txn, w.attempt = txn{}, attempt{}
	w.clock.EndWait()
	w.drawn, w.unmarked, w.sentWhole, w.recovered = h.drawn, h.unmarked, h.sentWhole || h.marked, h.unmarked // see checkTerms
	if len(w.unread()) == 0 && !w.Script.Active() {
		w.clock.Answered()
		h.refusal, h.crashes, h.reruns = nil, 0, 0
	}
	s.wake()
}

// refusesInherited fails the next message that could run or parse something, if there is a refusal for it, and reports whether it has.
func (s *Session) refusesInherited() bool {
	if s.kept == nil || s.kept.heir == nil || s.kept.heir.refusal == nil {
		return false
	}
	w, h := s.w, s.kept.heir
	if w.Script.Active() {
		if w.Script.Stopped() {
			return false
		}
	} else if msg := wire.First(w.unread()); msg == nil || w.Skips() || msg[0] != wire.Parse && msg[0] != wire.Bind && msg[0] != wire.Describe && msg[0] != wire.Execute {
		return false
	}
	if refusal := h.refusal; s.caughtUp() {
		h.refusal = nil
		if s.request.Begin(); !s.raisesLoss(wire.Query) { // a request gets one error
			s.refuse(refusal)
		}
	}
	return true
}
