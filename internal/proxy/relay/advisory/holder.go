// Package advisory knows which advisory locks a session has, and whether it may have them again after a failover.
//
// The proxy follows a session's advisory locks, so that a Claim can take them again after a failover. It counts them where it can (count.go), and otherwise
// the backend lists them after each statement that may have changed them. After one that may have taken some, the list is written to the
// WAL, and the reply waits for the quorum. So a new primary knows of every lock that any client has been told it has.
//
// No rollback undoes such a statement, and so no replay runs it again. It gets the reply that it had, and the session gets the locks as they last were.
package advisory

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// mostSteps is how many such statements of one transaction are told apart.
const mostSteps = 512

// Holder is what is known of a session's advisory locks. C is the caller's handle for a Claim.
type Holder[C any] struct {
	*state[C] // most sessions have none
}

type state[C any] struct {
	held    session.Locks // when its transaction began
	guessed bool          // some that are uncounted have been taken again, once each
	doubted bool          // it may have some, or have had some more often, by statements that are no steps
	lost    bool
	claim   *C // until it has a backend with them again

	steps         []*Step // of its transaction
	offered, told int     // how many of those have replies that are set aside for the client, and given to it
	earlier       int     // how many ran on a backend that is gone
	unlock        *Step   // one that was on its way there, and is taken to have freed its lock
}

// after returns the locks as they stood after some steps, if that is known.
func (h *Holder[C]) after(steps int) (_ session.Locks, known bool) {
	if steps == 0 {
		return h.held, true
	}
	return h.steps[steps-1].after, h.steps[steps-1].listed
}

// CountedOn reports whether the client may count on locks that no pin stands for, and that will not be taken again.
func (h *Holder[C]) CountedOn() bool {
	return h.Any() && (h.lost || slices.ContainsFunc(h.steps[h.earlier:h.told], func(step *Step) bool { return step.takes }))
}

// NoteOffered comes when the replies so far are set aside for the client.
func (h *Holder[C]) NoteOffered(allAnswered bool) {
	if !h.Any() {
		return
	}
	for i := h.offered; i < len(h.steps); i++ {
		if allAnswered || h.steps[i].begun {
			h.offered = i + 1
		}
	}
}

// NoteTold comes when it has been given those.
func (h *Holder[C]) NoteTold() {
	if !h.Any() {
		return
	}
	if h.told = h.offered; h.told > h.earlier {
		h.unlock = nil
	}
}

// withoutFreesInFlight takes out a lock that a plain unlock was on its way to free, and returns that step. It returns false if any other may have been freed,
// or if a statement ahead of the unlock would have to run again without its lock.
func (h *Holder[C]) withoutFreesInFlight(held session.Locks) (kept session.Locks, unlock *Step, ok bool) {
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

// Any reports whether the session may have some, or its transaction has had to do with some.
func (h *Holder[C]) Any() bool { return h.state != nil }

// MayBeLockStatement reports whether a statement is worth sending apart from its neighbours in a Query.
func (h *Holder[C]) MayBeLockStatement(st *effects.Statement) bool {
	return st.Flags&effects.SessionLock != 0 && !st.RunsCode && (st.Flags&effects.Acquires != 0 || h.Any())
}

// StepOf returns the step for statements, or nil if they leave the locks alone. flags are theirs, with those of what they execute.
func (h *Holder[C]) StepOf(stmts []effects.Statement, flags effects.Flags, at Place, bind []byte, in *Source) *Step {
	switch st := &stmts[0]; {
	case flags&effects.SessionLock != 0:
		step := &Step{at: at, takes: flags&effects.Acquires != 0, follows: in.Unanswered || endsStatement(in.Unsent)}
		if len(stmts) == 1 && in.Text != nil {
			step.calls = st.LockCalls(in.Text, in.Lexing, func(param int) (int64, bool) { return boundInteger(bind, in.Types, param) })
			if query := effects.KeysQuery(in.Text, in.Lexing, step.calls); query != nil {
				step.keys = keysRequest(query, in.Types, bind)
			}
		}
		return step
	case st.Kind == effects.DiscardAll:
		return &Step{at: at, calls: []effects.LockCall{{Action: effects.FreeAllLocks, Sure: true}}}
	case h.Any() && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Splices }):
		return &Step{at: at}
	}
	return nil
}

// Earlier returns the replies that the statement at that place has had from a backend that is gone, if it is a step that ran there.
func (h *Holder[C]) Earlier(at Place) (replies []byte, ran bool) {
	i := slices.IndexFunc(h.steps[:h.earlier], func(step *Step) bool { return step.at == at })
	if i < 0 {
		return nil, false
	}
	return h.steps[i].replies, true
}

// AwaitsList reports whether CheckCounts would like the list that follows the latest step.
func (h *Holder[C]) AwaitsList() bool {
	if !h.Any() || !h.guessed {
		return false
	}
	_, known := h.after(len(h.steps))
	return !known
}

// CheckCounts comes before a step. It returns an error if that may free a lock that the session has had more often than it has now.
func (h *Holder[C]) CheckCounts(step *Step) *wire.Error {
	if !h.Any() || !h.guessed {
		return nil
	}
	held, known := h.after(len(h.steps))
	if len(h.steps) == 0 && len(held) == 0 && h.doubted { // an error has skipped the last list, and this step's will tell
		if step.calls == nil || slices.ContainsFunc(step.calls, func(call effects.LockCall) bool { return call.Action == effects.FreeLock }) {
			return errCountLost
		}
		return nil
	}
	if h.guessed = !known || len(held.Uncounted()) > 0; h.guessed && (!known || step.mayFreeOneOf(held.Uncounted())) {
		return errCountLost
	}
	return nil
}

var errCountLost = failure.StateLost(replay.AdvisoryLocks, "how often it had taken its advisory locks, which it has held until now")

// Add follows a step that has been sent. xactLocks says that the transaction has asked for a lock of its own.
// It reports whether the step may take a lock of which the WAL will not tell.
func (h *Holder[C]) Add(step *Step, pin session.Holdings, xactLocks bool) (unlogged bool) {
	if !h.Any() {
		h.state = &state[C]{doubted: pin&session.AdvisoryLocks != 0}
	}
	if len(h.steps) == mostSteps {
		h.steps, h.offered, h.told, h.earlier = []*Step{{takes: true}}, 1, 1, 0
	}
	held, known := h.after(len(h.steps))
	step.listed = known && len(held) == 0 && !step.takes && pin == 0
	step.feigned = h.unlock != nil && h.unlock.at == step.at
	h.steps = append(h.steps, step)
	unfollowed := slices.ContainsFunc(h.steps, func(step *Step) bool { return step.calls == nil && !step.listed })
	step.sound = !unfollowed && !xactLocks
	return step.takes && step.calls == nil
}

// Unlisted returns the transaction's last step, if the locks after it are neither known nor foreseen.
func (h *Holder[C]) Unlisted() *Step {
	if !h.Any() || len(h.steps) == 0 || h.steps[len(h.steps)-1].listed || h.steps[len(h.steps)-1].counting == foreseen {
		return nil
	}
	return h.steps[len(h.steps)-1]
}

// GotList takes the first value of the row of List or Record, which has followed that step, or the transaction. pin is the session's.
func (h *Holder[C]) GotList(step *Step, list []byte, atEnd bool, pin session.Holdings) {
	if step.counting == foreseen {
		step.listed = true
		return
	}
	listed, complete := probe.ParseAdvisoryLocks(string(list))
	last := slices.Index(h.steps, step)
	if last < 0 || !complete || !step.sound && !atEnd {
		return
	}
	first := last
	for first > 0 && !h.steps[first-1].listed {
		first--
	}
	before, _ := h.after(first)
	step.listed, step.after = true, session.AllUncounted(listed)
	if first == 0 && len(before) == 0 && pin&session.AdvisoryLocks != 0 {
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

// TransactionOver keeps the locks as they stand at its end.
func (h *Holder[C]) TransactionOver(pinned bool) {
	if !h.Any() {
		return
	}
	held, known := h.after(len(h.steps))
	if !known {
		held = nil
	}
	if *h.state = (state[C]{held: held, guessed: h.guessed, doubted: h.doubted || !known, claim: h.claim}); len(held) == 0 && h.claim == nil && (!h.guessed || !pinned) {
		h.state = nil
	}
}

// BackendGivenUp comes when the session gives up its backend, if it has one, with whatever is on it.
// The steps of which its client has not heard go with the attempt, or the next would count them twice.
func (h *Holder[C]) BackendGivenUp(pinned, hasBackend bool) {
	switch {
	case !h.Any() || h.claim != nil:
	case pinned || hasBackend && len(h.steps) > h.earlier:
		h.state = nil
	default:
		h.steps, h.offered = h.steps[:h.told], h.told
	}
}

// OnlyAwaitsLock reports whether the transaction's one step asks for a lock, and has had no answer.
func (h *Holder[C]) OnlyAwaitsLock() bool {
	if !h.Any() || len(h.steps) != 1 {
		return false
	}
	step := h.steps[0]
	return !step.begun && h.told == 0 && len(step.calls) == 1 && step.calls[0].Action == effects.TakeLock
}

// AsItBegan reports whether the session has locks, and the attempt has run no step.
func (h *Holder[C]) AsItBegan() bool { return h.Any() && len(h.steps) == h.earlier }

// OwesUnlock reports whether a lock is gone, and the client has yet to hear that it has freed it.
func (h *Holder[C]) OwesUnlock() bool { return h.Any() && h.unlock != nil }
