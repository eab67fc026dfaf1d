package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A session keeps its advisory locks across a failover if nobody else can have had them in between:
//
//   - Its backend said that its server was ending. Or it was killed, and the surviving WAL shows no taker since it was last seen.
//     With Config.RetakeUnprovenLocks the WAL's word is enough.
//   - The new primary's agent has had them since before the promotion, and has passed them straight on.
//   - That was in the very next epoch, since one that never opened may have had a primary too, and while the whole fleet sent nothing but replays.
//
// A session of the proxy's own takes them, and then hands its backend over.

var errCountLost = failure.StateLost(replay.AdvisoryLocks, "how often it had taken its advisory locks, which it has held until now")

type claimStage uint8

const (
	askingAboutOld claimStage = iota // primary
	readyToRetake
	awaitingBackend
	askingAboutNew
	retaking
	provingInTime
	granted // the deputy has the backend until the session is free to take it
	closedClaim
)

// lockClaim is a session's way back to its locks.
type lockClaim struct {
	ownLink
	stage   claimStage
	session *Session
	deputy  *Session
	from    *Backend // that had them, if it is lost
	to      *Backend // that the agent is to pass them to
	locks   []probe.AdvisoryLock
	epoch   uint64 // in which it last had them
	due     time.Duration
	ticket  route.Ticket // taken when it had them again
	decides waiter       // if the fate of its transaction waits for this
}

// claimLocks follows the loss of the session's backend. It reports whether the session may yet outlive that with all its locks.
func (s *Session) claimLocks(b *Backend) bool {
	r, w, h := s.r, s.w, s.locks
	if h == nil || h.claim != nil || s.pin&^session.AdvisoryLocks != 0 || s.doom != nil || w != nil && w.flags&effects.Opaque != 0 {
		return false
	}
	held, known := h.after(h.told)
	if !known || len(held) == 0 && h.told == 0 && s.pin != 0 {
		return false
	}
	held, unlock, kept := h.withoutFreesInFlight(held)
	locks, few := held.Each()
	if !kept || !few || (unlock != nil || len(locks) > 0 && !b.life.awaited) && !b.mayHaveKeptLocks() {
		return false
	}
	if s.setPin(0); w != nil && w.started {
		s.forgetUntoldSteps(held, unlock)
	}
	if len(locks) == 0 {
		return true
	}
	c := s.newClaim(readyToRetake)
	c.locks, c.epoch, h.guessed = locks, b.id.Epoch, len(held.Uncounted()) > 0
	if c.from = b; b.life.end != endedWithServer {
		c.stage = askingAboutOld
		c.ask(control.Doubt{Backend: b.id, Claim: b.claim(control.Claim{Locks: locks})}, func() { c.stage = readyToRetake })
	}
	r.log.Debug("claiming advisory locks", "pid", s.key.PID, "locks", len(locks))
	return true
}

// claimableLocks lists, by database, those that are claimed or would be if the primary were lost now.
func (r *Relay) claimableLocks() map[string][]probe.AdvisoryLock {
	all := map[string][]probe.AdvisoryLock{}
	add := func(s *Session, locks []probe.AdvisoryLock) {
		if len(locks) > 0 {
			all[s.class.Database] = append(all[s.class.Database], locks...)
		}
	}
	for _, c := range r.claims {
		if c.stage != closedClaim {
			add(c.session, c.locks)
		}
	}
	for _, b := range r.backends {
		if len(b.users) != 1 || b.users[0].locks == nil {
			continue
		}
		h := b.users[0].locks
		for _, steps := range []int{h.told, h.offered} { // replies that are set aside may yet be given
			held, _ := h.after(steps)
			held, _, _ = h.withoutFreesInFlight(held)
			locks, _ := held.Each()
			add(b.users[0], locks)
		}
	}
	return all
}

// withoutFreesInFlight takes out a lock that a plain unlock was on its way to free, and returns that step. It returns false if any other may have been freed,
// or if a statement ahead of the unlock would have to run again without its lock.
func (h *lockHolder) withoutFreesInFlight(held session.Locks) (kept session.Locks, unlock *lockStep, ok bool) {
	untold := h.steps[h.told:]
	for _, lock := range held {
		frees := 0
		for _, step := range untold {
			if step.calls == nil {
				return nil, nil, false
			}
			for _, call := range step.calls {
				if (session.Locks{lock}).MayBeFreedBy(call) {
					if frees++; call.Action == effects.FreeAllLocks {
						return nil, nil, false
					}
				}
			}
		}
		switch {
		case frees == 0 || frees < lock.Count:
			kept = append(kept, lock)
		case frees == 1 && lock.Count == 1 && untold[0].onlyFrees(lock.AdvisoryLock):
			unlock = untold[0]
		default:
			return nil, nil, false
		}
	}
	return kept, unlock, true
}

func (step *lockStep) onlyFrees(lock probe.AdvisoryLock) bool {
	return !step.follows && len(step.calls) == 1 && step.calls[0].Action == effects.FreeLock && step.calls[0].Alone && step.calls[0].KeyKnown && step.calls[0].Lock == lock
}

// forgetUntoldSteps leaves the transaction with the steps that its client knows of, and the locks that it will have after them.
func (s *Session) forgetUntoldSteps(held session.Locks, unlock *lockStep) {
	w, h := s.w, s.locks
	if h.told == len(h.steps) { // whether it has committed no longer bears on them
		if w.flags, w.holdings.found = w.flags&^effects.SessionLock, w.holdings.found&^session.AdvisoryLocks; !w.holdings.asksMore {
			w.flags &^= effects.Acquires
		}
	}
	h.steps, h.offered, h.earlier = h.steps[:h.told], h.told, h.told
	if len(h.held) == 0 && h.unlock == nil && !slices.ContainsFunc(h.steps, func(step *lockStep) bool { return step.takes }) {
		s.locks = nil // they have done nothing, and would do nothing again
		return
	}
	if slices.ContainsFunc(h.steps, func(step *lockStep) bool { return !step.done }) {
		w.basis.TooLate() // it has no reply to give again
	}
	if unlock == nil {
		return
	}
	if h.unlock = unlock; h.told == 0 {
		h.held = held
	} else {
		h.steps[h.told-1].after = held
	}
}

func (s *Session) newClaim(stage claimStage) *lockClaim {
	r := s.r
	c := &lockClaim{ownLink: ownLink{r: r}, stage: stage, session: s, due: r.now + r.holdLimit()}
	s.locks.claim, r.claims = c, append(r.claims, c)
	return c
}

func (c *lockClaim) ask(d control.Doubt, next func()) {
	r := c.r
	r.world.Resolve(d, c.due-r.now, func(v control.Verdict, err error) {
		switch r.now = r.world.Now(); {
		case c.stage == closedClaim:
		case err != nil || !v.Granted:
			r.log.Info("a claim to advisory locks is refused", "pid", c.session.key.PID, "reason", v.Refusal, "error", err)
			c.session.guarded(c.refuse)
		default:
			next()
		}
	})
}

// appointDeputy makes a session that is like the claim's own as far as a backend can tell.
func (c *lockClaim) appointDeputy() *Session {
	r, s := c.r, c.session
	s.class.sessions++
	c.deputy = &Session{
		r: r, client: outbox.To(&c.ownLink), class: s.class, since: r.now, floor: r.frontier.LazyTicket(), retakes: c,
		startup: s.startup.Clone(), settings: s.settings.Clone(), told: s.told, greeted: s.greeted,
	}
	return c.deputy
}

// tendClaims takes each claim as far as it can go.
func (r *Relay) tendClaims() {
	if len(r.claims) == 0 {
		return
	}
	for _, c := range snapshot(r.claims) {
		c.session.guarded(c.advance)
	}
	r.claims = slices.DeleteFunc(r.claims, func(c *lockClaim) bool { return c.stage == closedClaim })
}

func (c *lockClaim) advance() {
	r, s, deputy, f := c.r, c.session, c.deputy, &c.r.frontier.Latest
	_, answered := r.frontier.FreshAt(c.ticket)
	switch follows := f.Follows == c.epoch && f.Epoch == c.epoch+1; {
	case c.stage == closedClaim:
	case s.closed, s.doom != nil && !c.awaited(), deputy != nil && deputy.closed, r.now >= c.due, c.from != nil && c.from.life.end == endedAlone:
		c.refuse()
	case c.stage == granted, f.Epoch <= c.epoch:
	case c.stage == provingInTime && answered && follows:
		c.stage = granted
		r.counters.LocksRetaken++
		c.resume()
	case !follows || !f.Replaying, c.stage == readyToRetake && !c.from.mayHaveKeptLocks():
		c.refuse()
	case c.stage == readyToRetake && r.serving():
		c.stage = awaitingBackend
		c.appointDeputy().Receive(wire.AppendText(nil, wire.Query, probe.Retake(c.locks)))
	case c.stage == retaking && deputy.w == nil:
		c.checkRetaken()
	}
	if c.stage == awaitingBackend {
		c.askForLocks()
	}
	if c.stage == granted && !s.closed && (s.w == nil || !s.w.started) && deputy.backend != nil && deputy.backend.queue.Len() == 0 {
		c.handOver()
	}
}

// askForLocks has the agent pass them on, once the deputy's request is on its way.
func (c *lockClaim) askForLocks() {
	switch c.to = c.deputy.backend; {
	case c.to != nil:
		c.stage = askingAboutNew
		c.ask(control.Doubt{Backend: c.to.id, Finished: true, Claim: &control.Claim{Locks: c.locks, Retaken: true}}, func() { c.stage = retaking })
	case c.deputy.w == nil:
		c.refuse()
	}
}

// checkRetaken follows the deputy's request.
func (c *lockClaim) checkRetaken() {
	rows, failed := 0, c.deputy.backend != c.to
	for msg := range wire.Messages(c.output) {
		if failed = failed || msg[0] == wire.ErrorResponse; msg[0] == wire.DataRow {
			rows++
		}
	}
	if failed || rows == 0 {
		c.refuse()
		return
	}
	c.stage, c.ticket = provingInTime, c.r.frontier.Ticket()
}

func (c *lockClaim) awaited() bool { return c.decides.s != nil && c.decides.valid() }

// resume goes on with a transaction whose fate has waited for the claim's.
func (c *lockClaim) resume() {
	if c.awaited() {
		c.session.decide(nil)
	}
}

func (c *lockClaim) handOver() {
	s := c.session
	passBackend(c.deputy, s)
	if c.close(); s.w != nil && s.w.wait == forPrimary {
		s.wake()
	}
}

// passBackend moves a backend, with the advisory locks on it, from one session to another.
func passBackend(from, to *Session) {
	b := from.backend
	from.backend, to.backend = nil, b
	from.setPin(0)
	to.setPin(session.AdvisoryLocks)
	if b.users, b.lastUser, b.soiledBy = []*Session{to}, to, to; b.use.only == from {
		b.use.only = to
	}
	to.kept.touch()
}

func (c *lockClaim) close() {
	if c.stage, c.session.locks.claim = closedClaim, nil; c.deputy != nil {
		c.deputy.close()
	}
	if c.from != nil && c.from.life.awaited {
		c.from.abort()
	}
}

// refuse ends the session, without cutting into a request.
func (c *lockClaim) refuse() {
	s := c.session
	if c.forfeit(); s.closed {
		return
	}
	switch {
	case c.awaited():
		c.resume()
	case !s.midRequest && (s.w == nil || !s.w.started):
		s.end(s.doom)
	case s.w != nil && s.w.wait == forPrimary:
		s.wake()
	}
}

func (c *lockClaim) forfeit() {
	s := c.session
	if c.close(); s.doom == nil {
		s.doom = errHoldingLost(session.AdvisoryLocks)
	}
	s.locks.lost = true
	c.r.frontier.Ticket() // the fleet may wait to hear it
}

// awaitsClaim reports whether it is too early to decide what becomes of an interrupted transaction. Then decide runs again.
func (s *Session) awaitsClaim() bool {
	if s.locks == nil || s.locks.claim == nil || s.locks.claim.stage == granted {
		return false
	}
	if s.r.now >= s.w.clock.Due() {
		s.locks.claim.forfeit()
		return false
	}
	s.locks.claim.decides = s.park(forVerdict)
	return true
}

// lacksLocks reports whether the session has locks that are not on a backend of its own.
func (s *Session) lacksLocks() bool { return s.locks != nil && s.locks.claim != nil }

// owesUnlock reports whether a lock is gone, and the client has yet to hear that it has freed it.
func (s *Session) owesUnlock() bool { return s.locks != nil && s.locks.unlock != nil }

// maySetLocksAside reports whether the attempt is a replay that a rollback would leave with just the locks that it began with.
func (s *Session) maySetLocksAside() bool {
	w, h := s.w, s.locks
	return h != nil && s.backend != nil && s.pin == session.AdvisoryLocks && w.started && w.recovered && w.block && w.epilogue == notSent && w.commit.Covered() &&
		len(h.steps) == h.earlier && w.flags&(effects.Opaque|effects.CopyIn) == 0
}

// setLocksAside is for such a one that is given up. Its block is rolled back, where its backend would otherwise be closed.
func (s *Session) setLocksAside() {
	if !s.maySetLocksAside() {
		return
	}
	b := s.backend
	s.leaveUnjudged()
	s.stopCounting()
	s.endSegment()
	s.run(sqlRollback, exchange.Support)
	s.endSegment()
	b.orphan(s)
	for i := range b.queue.Len() - 1 {
		if e := b.queue.At(i); e.role == exchange.Support {
			e.role = exchange.Optional // the block may have failed
		}
	}
	b.queue.At(b.queue.Len() - 1).reads = exchange.TransactionOver
	passBackend(s, s.newClaim(granted).appointDeputy())
	b.resume()
}

// dropLocks comes when the session gives up its backend, with whatever is on it.
func (s *Session) dropLocks() {
	if h := s.locks; h != nil && h.claim == nil && (s.pin != 0 || s.backend != nil && len(h.steps) > h.earlier) {
		s.locks = nil
	}
}

// goesFirst reports whether the session is the proxy's own, and is getting back what a failover has taken.
func (s *Session) goesFirst() bool { return s.retakes != nil || s.hub != nil && s.hub.gap != nil }

// claimsBehind counts the steps of claims and hubs for which other work must still wait.
func (r *Relay) claimsBehind() (steps int) {
	for _, h := range r.hubs {
		if h.isDeaf() {
			steps++
		}
	}
	for _, c := range r.claims {
		steps += int(provingInTime - min(c.stage, provingInTime))
	}
	return steps
}
