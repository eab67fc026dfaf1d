package advisory

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/lifesigns"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A session keeps its advisory locks across a failover if nobody else can have had them in between:
//
//   - Its backend said that its server was ending. Or it was killed, and the surviving WAL shows no taker since it was last seen.
//     With relay.Config.RetakeUnprovenLocks the WAL's word is enough.
//   - The new primary's agent has had them since before the promotion, and has passed them straight on.
//   - That was in the very next epoch, since one that never opened may have had a primary too, and while the whole fleet sent nothing but replays.
//
// A session of the proxy's own takes them, and then hands its backend over.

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

// Loss is what a session is to have again after the loss of its backend.
type Loss struct {
	Locks  []probe.AdvisoryLock
	held   session.Locks
	unlock *Step
}

// Lose follows that loss. It reports whether the session may yet outlive it with all its locks.
// unproven is as for lifesigns.Signs.MayHaveKeptLocks.
func (h *Holder[C]) Lose(life *lifesigns.Signs, pinned, unproven bool) (_ Loss, outlives bool) {
	if !h.Any() || h.claim != nil {
		return Loss{}, false
	}
	held, known := h.after(h.told)
	if !known || len(held) == 0 && h.told == 0 && pinned {
		return Loss{}, false
	}
	held, unlock, kept := h.withoutFreesInFlight(held)
	locks, few := held.Each()
	if !kept || !few || (unlock != nil || len(locks) > 0 && !life.Awaited()) && !life.MayHaveKeptLocks(unproven) {
		return Loss{}, false
	}
	return Loss{locks, held, unlock}, true
}

// AllTold reports whether the client knows of every step, so that a commit no longer bears on the locks.
func (h *Holder[C]) AllTold() bool { return h.told == len(h.steps) }

// ForgetUntold leaves the transaction with the steps that its client knows of, and the locks that it will have after them.
// It reports whether each of those has a reply to give again.
func (h *Holder[C]) ForgetUntold(loss Loss) (repeatable bool) {
	h.steps, h.offered, h.earlier = h.steps[:h.told], h.told, h.told
	if len(h.held) == 0 && len(loss.Locks) == 0 && h.unlock == nil && !slices.ContainsFunc(h.steps, func(step *Step) bool { return step.takes }) {
		h.state = nil // they have done nothing, and would do nothing again
		return true
	}
	switch {
	case loss.unlock == nil:
	case h.told == 0:
		h.unlock, h.held = loss.unlock, loss.held
	default:
		h.unlock, h.steps[h.told-1].after = loss.unlock, loss.held
	}
	return !slices.ContainsFunc(h.steps, func(step *Step) bool { return !step.done })
}

// Claimable lists the locks that would be claimed if the primary were lost now.
func (h *Holder[C]) Claimable() (all []probe.AdvisoryLock) {
	if !h.Any() {
		return nil
	}
	for _, steps := range []int{h.told, h.offered} { // replies that are set aside may yet be given
		held, known := h.after(steps)
		if !known {
			continue
		}
		held, _, _ = h.withoutFreesInFlight(held)
		locks, _ := held.Each()
		all = append(all, locks...)
	}
	return all
}

// Reclaim begins the claim for a loss in that epoch. If it is not Proven, the agent must first be asked about the old primary.
func (h *Holder[C]) Reclaim(handle *C, loss Loss, from *lifesigns.Signs, epoch uint64, due time.Duration) Claim {
	h.claim, h.guessed = handle, len(loss.held.Uncounted()) > 0
	c := Claim{stage: askingAboutOld, from: from, locks: loss.Locks, epoch: epoch, due: due}
	if from.EndedWithServer() {
		c.stage = readyToRetake
	}
	return c
}

// SetAside begins a claim for locks that go to the deputy with their backend, and so need no proof.
func (h *Holder[C]) SetAside(handle *C, due time.Duration) Claim {
	h.claim = handle
	return Claim{stage: granted, due: due}
}

// Claim returns the handle of the session's claim, while it has locks that are not on a backend of its own.
func (h *Holder[C]) Claim() *C {
	if !h.Any() {
		return nil
	}
	return h.claim
}

// CloseClaim ends that claim, whose state is c.
func (h *Holder[C]) CloseClaim(c *Claim) { c.stage, h.claim = closedClaim, nil }

// Forfeit says that the locks will not be taken again.
func (h *Holder[C]) Forfeit() { h.lost = true }

// Claim is a session's way back to its locks.
type Claim struct {
	stage  claimStage
	from   *lifesigns.Signs // of the backend that had them, if it is lost
	locks  []probe.AdvisoryLock
	epoch  uint64 // in which it last had them
	due    time.Duration
	ticket route.Ticket // taken when it had them again
}

// Facts is how things stand for a claim.
type Facts struct {
	Now        time.Duration
	Serving    bool
	Unproven   bool // as for Lose
	Unwanted   bool // the session has no use for its locks any more, or the deputy has ended
	DeputyIdle bool
}

// Move is what a claim asks for next.
type Move uint8

// The moves.
const (
	Wait Move = iota
	Refuse
	Retake // a deputy is to send Request
	Check  // the deputy's replies are to go to Retaken
	Resume // it has been granted
)

// Next takes the claim one stage on, if it can go.
func (c *Claim) Next(frontier *route.Frontier, is Facts) Move {
	f := &frontier.Latest
	_, answered := frontier.FreshAt(c.ticket)
	switch follows := f.Follows == c.epoch && f.Epoch == c.epoch+1; {
	case c.stage == closedClaim:
	case is.Unwanted, is.Now >= c.due, c.from != nil && c.from.EndedAlone():
		return Refuse
	case c.stage == granted, f.Epoch <= c.epoch:
	case c.stage == provingInTime && answered && follows:
		c.stage = granted
		return Resume
	case !follows || !f.Replaying, c.stage == readyToRetake && !c.from.MayHaveKeptLocks(is.Unproven):
		return Refuse
	case c.stage == readyToRetake && is.Serving:
		c.stage = awaitingBackend
		return Retake
	case c.stage == retaking && is.DeputyIdle:
		return Check
	}
	return Wait
}

// Request is the Query that takes the locks.
func (c *Claim) Request() []byte { return wire.AppendText(nil, wire.Query, probe.Retake(c.locks)) }

// SentTo says that it is on its way to a backend. It returns the request for the agent to pass the locks on to that.
func (c *Claim) SentTo(b control.Backend) control.Doubt {
	c.stage = askingAboutNew
	return control.Doubt{Backend: b, Finished: true, Claim: &control.Claim{Locks: c.locks, Retaken: true}}
}

// AgentAgrees follows a grant of what the agent has been asked about either primary.
func (c *Claim) AgentAgrees() {
	if c.stage == askingAboutOld {
		c.stage = readyToRetake
	} else {
		c.stage = retaking
	}
}

// Retaken takes the replies to Request, and reports whether that has succeeded. A frontier must then show that it was in time.
func (c *Claim) Retaken(replies []byte, frontier *route.Frontier) bool {
	rows, failed := 0, false
	for msg := range wire.Messages(replies) {
		if failed = failed || msg[0] == wire.ErrorResponse; msg[0] == wire.DataRow {
			rows++
		}
	}
	if failed || rows == 0 {
		return false
	}
	c.stage, c.ticket = provingInTime, frontier.Ticket()
	return true
}

// Locks returns those that are claimed.
func (c *Claim) Locks() []probe.AdvisoryLock { return c.locks }

// Left is the time that the claim still has.
func (c *Claim) Left(now time.Duration) time.Duration { return c.due - now }

// Proven reports whether nobody can have had the locks on the old primary.
func (c *Claim) Proven() bool { return c.stage != askingAboutOld }

// AwaitsBackend reports whether SentTo is next.
func (c *Claim) AwaitsBackend() bool { return c.stage == awaitingBackend }

// Granted reports whether the deputy has the locks for the session.
func (c *Claim) Granted() bool { return c.stage == granted }

// Closed reports whether the claim is over.
func (c *Claim) Closed() bool { return c.stage == closedClaim }

// StepsBehind counts the stages for which other work must still wait.
func (c *Claim) StepsBehind() int { return int(provingInTime - min(c.stage, provingInTime)) }
