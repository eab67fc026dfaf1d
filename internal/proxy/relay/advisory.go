package relay

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The proxy follows a session's advisory locks, so that retake.go can take them again after a failover. The backend lists
// them after each statement that may have changed them. After one that may have taken some it also writes that list to the
// WAL, and the reply waits for the quorum. So a new primary knows of every lock that any client has been told it has.
//
// No rollback undoes such a statement, and so no replay runs it again. It gets the reply that it had, and the session gets the locks as they last were.

// mostLockSteps is how many such statements of one transaction are told apart.
const mostLockSteps = 512

var sqlAdvisoryLocks = session.Own(probe.AdvisoryLocks, exchange.OIDBool)

// lockHolder is what is known of a session's advisory locks. Most sessions have none.
type lockHolder struct {
	held    session.Locks // when its transaction began
	guessed bool          // some that are uncounted have been taken again, once each
	lost    bool
	claim   *lockClaim // until it has a backend with them again

	steps         []*lockStep // of its transaction
	offered, told int         // how many of those have replies that are set aside for the client, and given to it
	earlier       int         // how many ran on a backend that is gone
	unlock        *lockStep   // one that was on its way there, and is taken to have freed its lock
}

// lockStep is a statement that may take or free some.
type lockStep struct {
	at      [2]int             // its place in the input
	calls   []effects.LockCall // nil unless it is a lock statement
	takes   bool
	sound   bool // the list that follows it will have no lock of the transaction's, and miss none that is yet to be taken
	follows bool // another statement whose reply the client has not had, and which a replay must not run without the locks
	feigned bool // its lock has gone with an earlier backend, so it is told that it has freed it

	begun, done bool
	replies     []byte
	listed      bool
	after       session.Locks
}

func (w *work) placeInInput() [2]int { return [2]int{w.pos, w.script.next} }

// after returns the locks as they stood after some steps, if that is known.
func (h *lockHolder) after(steps int) (_ session.Locks, known bool) {
	if steps == 0 {
		return h.held, true
	}
	return h.steps[steps-1].after, h.steps[steps-1].listed
}

// countedOn reports whether the client may count on locks that no pin stands for, and that will not be taken again.
func (h *lockHolder) countedOn() bool {
	return h != nil && (h.lost || slices.ContainsFunc(h.steps[h.earlier:h.told], func(step *lockStep) bool { return step.takes }))
}

// mayBeLockStatement reports whether a statement is worth sending apart from its neighbours in a Query.
func (s *Session) mayBeLockStatement(st *effects.Statement) bool {
	return st.Flags&effects.SessionLock != 0 && !st.RunsCode && (st.Flags&effects.Acquires != 0 || s.locks != nil)
}

// lockStepOf returns the step for statements at the cursor, or nil if they leave the locks alone.
func (s *Session) lockStepOf(stmts []effects.Statement, bind []byte) *lockStep {
	if s.locks == nil && !effects.AnyOf(stmts, effects.SessionLock) && (len(stmts) != 1 || stmts[0].Kind != effects.Execute) {
		return nil
	}
	w := s.w
	if len(stmts) == 0 || w.status == wire.Failed || s.retakes != nil {
		return nil
	}
	st := &stmts[0]
	switch _, _, flags := s.needsOf(stmts); {
	case flags&effects.SessionLock != 0:
		step := &lockStep{at: w.placeInInput(), takes: flags&effects.Acquires != 0, follows: s.owesStatement()}
		if len(stmts) == 1 && w.script.sets == nil {
			step.calls = st.LockCalls(s.commandText(), s.told.Lexing, func(param int) (int64, bool) { return boundInteger(bind, param) })
		}
		return step
	case st.Kind == effects.DiscardAll:
		return &lockStep{at: w.placeInInput(), calls: []effects.LockCall{{Action: effects.FreeAllLocks, Sure: true}}}
	case s.locks != nil && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Splices }):
		return &lockStep{at: w.placeInInput()}
	}
	return nil
}

// owesStatement reports whether the client has yet to hear the end of one that has been sent.
func (s *Session) owesStatement() bool {
	if s.w.tenure.InFlight() || s.client.Torn() {
		return true
	}
	for msg := range wire.Messages(s.w.out.Bytes()) {
		if msg[0] == wire.CommandComplete || msg[0] == wire.PortalSuspended {
			return true
		}
	}
	return false
}

func boundInteger(bind []byte, param int) (int64, bool) {
	if len(bind) == 0 || param < 1 {
		return 0, false
	}
	switch value, isBinary := boundValue(bind, param); {
	case !isBinary:
		n, err := strconv.ParseInt(string(value), 10, 64)
		return n, err == nil
	case len(value) == 2:
		return int64(int16(binary.BigEndian.Uint16(value))), true
	case len(value) == 4:
		return int64(int32(binary.BigEndian.Uint32(value))), true
	case len(value) == 8:
		return int64(binary.BigEndian.Uint64(value)), true
	}
	return 0, false
}

// answersLockStatement is command for a session that has outlived a backend with its locks.
func (s *Session) answersLockStatement(q *effects.Query, more bool) (handled, done bool) {
	w, h := s.w, s.locks
	i := slices.IndexFunc(h.steps[:h.earlier], func(step *lockStep) bool { return step.at == w.placeInInput() })
	if i < 0 {
		return false, false
	}
	if !s.usable() || !s.join(q, more) {
		return true, false
	}
	s.sendClose('S', noStatement, exchange.Support) // so that the backend has a transaction to end
	w.values.Skip()
	w.out.Add(h.steps[i].replies)
	return true, true
}

// mayRunLockStep comes before its statements are sent. If it returns false, the session is waiting or has ended.
func (s *Session) mayRunLockStep(step *lockStep) bool {
	h := s.locks
	if h != nil && h.guessed {
		held, known := h.after(len(h.steps))
		if !known && !s.caughtUp() {
			return false
		}
		if h.guessed = !known || len(held.Uncounted()) > 0; h.guessed && (!known || step.mayFreeOneOf(held.Uncounted())) {
			s.fail(errCountLost)
			return false
		}
	}
	return !step.takes || !s.w.basis.Locks().Awaited() || s.verified() // a replay passes the gate only for what it has had
}

func (step *lockStep) mayFreeOneOf(locks session.Locks) bool {
	return step.calls == nil || slices.ContainsFunc(step.calls, func(call effects.LockCall) bool {
		return call.Action != effects.FreeAllLocks && locks.MayBeFreedBy(call)
	})
}

// sentLockStep follows the client's message that runs its statements.
func (s *Session) sentLockStep(step *lockStep, stmts []effects.Statement) {
	if step == nil {
		return
	}
	s.addLockStep(step)
	if !step.listed && !effects.AnyOf(stmts, effects.CopyIn|effects.Unparsed|effects.OwnTransaction) && (step.sound || step.takes) {
		s.listLocks(step, exchange.Support)
	}
}

func (s *Session) addLockStep(step *lockStep) {
	if s.locks == nil {
		s.locks = &lockHolder{}
	}
	if step.takes {
		s.r.usage.LockInUse(s.r.now)
	}
	w, h := s.w, s.locks
	if len(h.steps) == mostLockSteps {
		h.steps, h.offered, h.told, h.earlier = []*lockStep{{takes: true}}, 1, 1, 0
	}
	held, known := h.after(len(h.steps))
	step.listed = known && len(held) == 0 && !step.takes && s.pin == 0
	step.feigned = h.unlock != nil && h.unlock.at == step.at
	h.steps = append(h.steps, step)
	unfollowed := slices.ContainsFunc(h.steps, func(step *lockStep) bool { return step.calls == nil && !step.listed })
	if step.sound = !unfollowed && !w.holdings.xactLocks; step.takes && step.calls == nil {
		w.holdings.unsure |= control.NoUnloggedLock
	}
}

// noteLateLocks follows statements that turn out to have done more than was thought.
func (s *Session) noteLateLocks(stmts []effects.Statement) {
	if effects.AnyOf(stmts, effects.SessionLock|effects.Acquires) {
		s.addLockStep(&lockStep{takes: effects.AnyOf(stmts, effects.Acquires), begun: true})
	}
}

func (s *Session) listLocks(step *lockStep, role exchange.Role) {
	if !s.class.db.analyzer.ListsLocks() {
		return
	}
	logs := []byte{0}
	if step.takes || role == exchange.Epilogue {
		logs[0] = 1
	}
	e := s.run(sqlAdvisoryLocks, role, logs)
	e.reads, e.lock = exchange.LocksListed, step
}

// listLocksAtEnd is part of the epilogue.
func (s *Session) listLocksAtEnd() {
	h, queue := s.locks, &s.backend.queue
	if h == nil || len(h.steps) == 0 {
		return
	}
	last := h.steps[len(h.steps)-1]
	for i := range queue.Len() {
		if e := queue.At(i); e.lock == last && e.reads == exchange.LocksListed && last.sound {
			return
		}
	}
	if !last.listed {
		s.listLocks(last, exchange.Epilogue)
	}
}

// hear takes a reply to the step, and returns what the client is to get.
func (step *lockStep) hear(msg []byte) []byte {
	kind := msg[0]
	if step.begun = step.begun || kind != wire.RowDescription; step.calls == nil {
		return msg
	}
	step.done = kind == wire.CommandComplete || kind == wire.PortalSuspended
	if kind == wire.DataRow {
		step.gotResults(wire.Body(msg))
	}
	switch {
	case !step.feigned:
	case kind == wire.NoticeResponse: // that it does not own the lock
		return nil
	case kind == wire.DataRow && bytes.HasSuffix(msg, []byte("f")):
		msg = append(bytes.Clone(msg[:len(msg)-1]), 't')
	case kind == wire.DataRow:
		msg = append(bytes.Clone(msg[:len(msg)-1]), 1)
	}
	step.replies = append(step.replies, msg...)
	return msg
}

// gotResults leaves out the calls that have done nothing.
func (step *lockStep) gotResults(row wire.Reader) {
	for column := range row.Uint16() {
		value, i := row.Value(), slices.IndexFunc(step.calls, func(call effects.LockCall) bool { return call.Column == column+1 })
		switch {
		case i < 0:
		case value == nil || string(value) == "f" || string(value) == "\x00":
			step.calls = slices.Delete(step.calls, i, i+1)
		default:
			step.calls[i].Sure, step.calls[i].Succeeds = true, true
		}
	}
}

// gotLocks takes the row of probe.AdvisoryLocks.
func (s *Session) gotLocks(e *expect, row *wire.Reader) {
	w, h, step := s.w, s.locks, e.lock
	listed, complete := probe.ParseAdvisoryLocks(string(row.Value()))
	if logged := row.Value(); len(logged) == 8 {
		s.backend.life.seen(w.tenure.SentAbove(), control.LSN(binary.BigEndian.Uint64(logged)))
		w.draws.AwaitLog(&s.r.seals)
		s.sealOutput()
	}
	last := slices.Index(h.steps, step)
	if last < 0 || !complete || !step.sound && e.role != exchange.Epilogue {
		return
	}
	first := last
	for first > 0 && !h.steps[first-1].listed {
		first--
	}
	before, _ := h.after(first)
	step.listed, step.after = true, session.AllUncounted(listed)
	if first == 0 && len(before) == 0 && s.pin&session.AdvisoryLocks != 0 {
		return // it has had more than can be listed
	}
	var calls []effects.LockCall
	for _, earlier := range h.steps[first : last+1] {
		if earlier.calls == nil {
			return
		}
		for _, call := range earlier.calls {
			call.Sure = call.Sure && earlier.done
			calls = append(calls, call)
		}
	}
	step.after = before.After(calls, listed)
}

// noteOffered comes when the replies so far are set aside for the client.
func (h *lockHolder) noteOffered(allAnswered bool) {
	for i := h.offered; i < len(h.steps); i++ {
		if allAnswered || h.steps[i].begun {
			h.offered = i + 1
		}
	}
}

// noteTold comes when it has been given those.
func (h *lockHolder) noteTold() {
	if h.told = h.offered; h.told > h.earlier {
		h.unlock = nil
	}
}

// keepLocks follows a transaction that is over.
func (s *Session) keepLocks() {
	h := s.locks
	if h == nil {
		return
	}
	held, _ := h.after(len(h.steps))
	if *h = (lockHolder{held: held, guessed: h.guessed, claim: h.claim}); len(held) == 0 && h.claim == nil && (!h.guessed || s.pin == 0) {
		s.locks = nil
	}
}

// onlyAwaitsLock reports whether all that the session's transaction has done is to ask for an advisory lock.
func (s *Session) onlyAwaitsLock() bool {
	w, h := s.w, s.locks
	if h == nil || len(h.steps) != 1 || w.holdings.statements != 1 || w.snapshot {
		return false
	}
	step := h.steps[0]
	return !step.begun && h.told == 0 && len(step.calls) == 1 && step.calls[0].Action == effects.TakeLock
}
