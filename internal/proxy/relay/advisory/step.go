package advisory

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Step is a statement that may take or free some.
type Step struct {
	at      Place
	calls   []effects.LockCall // nil unless it is a lock statement
	takes   bool
	sound   bool // the list that follows it will have no lock of the transaction's, and miss none that is yet to be taken
	follows bool // another statement whose reply the client has not had, and which a replay must not run without the locks
	feigned bool // its lock has gone with an earlier backend, so it is told that it has freed it

	keys     []byte // see Keys
	counting counting

	begun, done bool
	replies     []byte
	listed      bool
	after       session.Locks
}

func (step *Step) mayFreeOneOf(locks session.Locks) bool {
	return step.calls == nil || slices.ContainsFunc(step.calls, func(call effects.LockCall) bool {
		return call.Action != effects.FreeAllLocks && locks.MayBeFreedBy(call)
	})
}

// Hear takes a reply to the step, and returns what the client is to get.
func (step *Step) Hear(msg []byte) []byte {
	kind := msg[0]
	if step.begun = step.begun || kind != wire.RowDescription; step.calls == nil {
		return msg
	}
	step.done = kind == wire.CommandComplete || kind == wire.PortalSuspended
	if step.done && step.counting == foreseen && !step.logs() {
		step.listed = true
	}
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
func (step *Step) gotResults(row wire.Reader) {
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

func (step *Step) onlyFrees(lock probe.AdvisoryLock) bool {
	return !step.follows && len(step.calls) == 1 && step.calls[0].Action == effects.FreeLock && step.calls[0].Alone && step.calls[0].KeyKnown && step.calls[0].Lock == lock
}

// Place is where a statement is in the client's input.
type Place [2]int

// Source is what a step is read from.
type Source struct {
	Text   []byte // nil if the statement is not sent as it was written
	Types  []byte // of its parameters, as a Parse has them
	Lexing effects.Lexing

	Unanswered bool   // an earlier statement is, or the client has only part of a reply
	Unsent     []byte // the replies that the client has not had
}

func boundInteger(bind, types []byte, param int) (int64, bool) {
	if len(bind) == 0 || param < 1 {
		return 0, false
	}
	const oidInt8, oidInt2, oidInt4 = 20, 21, 23
	if at := 2 + 4*(param-1); at+4 <= len(types) && !slices.Contains([]uint32{0, oidInt8, oidInt2, oidInt4}, binary.BigEndian.Uint32(types[at:])) {
		return 0, false
	}
	switch value, isBinary := exchange.BoundValue(bind, param); {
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

func endsStatement(replies []byte) bool {
	for msg := range wire.Messages(replies) {
		if msg[0] == wire.CommandComplete || msg[0] == wire.PortalSuspended {
			return true
		}
	}
	return false
}

// LateStep stands for statements that turn out to have done more than was thought.
func LateStep(takes bool) *Step { return &Step{takes: takes, begun: true} }

// Takes reports whether the step may take a lock.
func (step *Step) Takes() bool { return step.takes }

// IsLockStatement reports whether all that it does is known, call by call.
func (step *Step) IsLockStatement() bool { return step.calls != nil }

// Sound reports whether a list right behind the step will do.
func (step *Step) Sound() bool { return step.sound }

// WantsList reports whether one should be sent there.
func (step *Step) WantsList() bool { return !step.listed && (step.sound || step.takes) }

var sqlList = session.Own(probe.AdvisoryLocks, exchange.OIDBool)

// List returns the statement that lists the locks after the step, or at the end of its transaction, and its argument.
func (step *Step) List(atEnd bool) (_ *session.Statement, logs []byte) {
	if step.takes || atEnd {
		return sqlList, []byte{1}
	}
	return sqlList, []byte{0}
}
