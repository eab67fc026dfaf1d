// Package interruption is what a transaction remembers of attempts that have been thrown away: where its client stood at the time,
// what those attempts may have left, how many there have been, and whether the client has asked for its request to stop.
package interruption

import (
	"slices"

	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
)

// History holds across all attempts at a transaction. The zero value is of a first run.
type History struct {
	attempts  int  // replays
	cutShorts int  // replays that have started over after a timeout
	misfits   int  // backends that have refused the session's settings
	cancels   int  // preludes that have been cancelled
	recovered bool // it has outlived a backend

	ran       bool // an earlier attempt has executed statements
	acted     bool // some attempt has executed one that may be more than a read
	unmarked  bool // an attempt on the primary could commit without a marker
	sentWhole bool // by an earlier worker, which took none of it to act outside the transaction

	made  takeover.MadeNames // by earlier attempts, of which the client has seen replies
	drawn []uint32           // sequences that earlier attempts advanced
}

// Replays counts those that have been begun.
func (h *History) Replays() int { return h.attempts }

// Misfits counts the backends that have refused the session's settings.
func (h *History) Misfits() int { return h.misfits }

// Recovered reports whether the transaction has outlived a backend.
func (h *History) Recovered() bool { return h.recovered }

// RanBefore reports whether an earlier attempt has executed statements.
func (h *History) RanBefore() bool { return h.ran }

// Acted reports whether some attempt has executed one that may be more than a read.
func (h *History) Acted() bool { return h.acted }

// Unmarked reports whether an attempt on the primary could commit without a marker.
func (h *History) Unmarked() bool { return h.unmarked }

// SentWhole reports whether an earlier worker has sent it all, and took none of it to act outside the transaction.
func (h *History) SentWhole() bool { return h.sentWhole }

// Made returns the settings that earlier attempts have made.
func (h *History) Made() takeover.MadeNames { return h.made }

// Drawn returns the sequences that they have advanced.
func (h *History) Drawn() []uint32 { return h.drawn }

// Executes follows statements that are being executed.
func (h *History) Executes(onlyReads bool) { h.acted = h.acted || !onlyReads }

// Ends follows a message that ends the transaction. unmarked says that it is on the primary, with no marker ahead of it.
func (h *History) Ends(unmarked bool) { h.unmarked = h.unmarked || unmarked }

// TurnedAway notes that the server has refused the attempt before any of it could run.
func (h *History) TurnedAway() { h.unmarked = false }

// Misfit is TurnedAway for a backend that has refused the session's settings. It reports whether another may be tried.
func (h *History) Misfit() bool {
	const maxMisfits = 2 // the first may be the backend's own fault
	if h.misfits == maxMisfits {
		return false
	}
	h.misfits++
	h.TurnedAway()
	return true
}

// PreludeCancelled is TurnedAway for a timeout or a cancel. It reports whether another backend is to be tried.
func (h *History) PreludeCancelled(timeIsUp bool) bool {
	const alwaysTried = 2 // the client's own statement has not had its chance
	h.cancels++
	h.TurnedAway()
	return !timeIsUp || h.cancels <= alwaysTried
}

// CutShort notes that a timeout has ended a replay, and reports whether that may start over.
func (h *History) CutShort() bool {
	if h.cutShorts >= replay.MaxAttempts {
		return false
	}
	h.cutShorts++
	return true
}

// OnlyWaited notes that the attempt was lost while it waited for a lock, which it may do through any number of failovers.
func (h *History) OnlyWaited() { h.attempts = 0 }

// Replay counts one.
func (h *History) Replay() { h.attempts++ }

// Recover notes that the transaction runs again, having lost its backend.
func (h *History) Recover() { h.recovered = true }

// ThrowAway keeps what no rollback takes back of an attempt's changes. told says that its client has had replies, as far as which a replay may not come.
func (h *History) ThrowAway(changes *session.Delta, executed, told bool) {
	if h.ran = h.ran || executed && h.attempts > 0; told {
		h.made = h.made.With(changes)
	}
	h.drawn = append(h.drawn, changes.Advanced...)
}

// NoteMade adds names that such an attempt has made, or may have, and that its changes lack.
func (h *History) NoteMade(made, mayMake []string) {
	h.made = takeover.MadeNames{Made: append(slices.Clip(h.made.Made), made...), MayMake: append(slices.Clip(h.made.MayMake), mayMake...)}
}

// Save adds the history to a checkpoint, together with the changes of the present attempt.
func (h *History) Save(p *takeover.Progress, changes *session.Delta, hasSnapshot bool) {
	p.Acted, p.Unmarked, p.SentWhole, p.MadeNames = h.acted || hasSnapshot, h.unmarked, h.sentWhole, h.made.With(changes)
	if p.Drawn = changes.Advanced; len(h.drawn) > 0 {
		p.Drawn = append(h.drawn[:len(h.drawn):len(h.drawn)], p.Drawn...)
	}
}

// Inherited is that of a transaction whose worker has died, until it has been judged.
func Inherited(p *takeover.Progress) History {
	return History{recovered: true, acted: p.Acted, drawn: p.Drawn}
}

// Restarted is that of one which then runs again. What went without a marker or whole may not turn out to do more this time.
func Restarted(p *takeover.Progress) History {
	return History{drawn: p.Drawn, unmarked: p.Unmarked, sentWhole: p.SentWhole || p.Marked, recovered: p.Unmarked}
}
