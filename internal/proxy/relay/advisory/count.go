package advisory

import (
	"encoding/binary"
	"fmt"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A backend lists its locks by copying the whole server's lock table, which a dump makes long. So the proxy counts them itself, from
// a time when the session had none, for as long as only lock statements have changed them and each has succeeded.

type counting uint8

const (
	notCounted    counting = iota // a list must follow
	foreseen                      // its after holds if it succeeds
	awaitsResults                 // its after follows from its row, and from its keys if those are computed
)

// Doubt follows a statement that may take or free locks although it is no step.
func (h *Holder[C]) Doubt() {
	if h.Any() {
		h.doubted = true
	}
}

// expected returns the locks as they will stand after some steps, if their counts are exact.
func (h *Holder[C]) expected(steps int) (_ session.Locks, exact bool) {
	held, known := h.after(steps)
	known = known || h.steps[steps-1].counting == foreseen
	return held, known && !h.doubted && !h.guessed && !h.lost && h.claim == nil && h.unlock == nil && len(held.Uncounted()) == 0
}

// Counted reports whether the session will have locks once all that has been sent has succeeded, and whether that is known without a list.
func (h *Holder[C]) Counted(pin session.Holdings) (has, known bool) {
	if !h.Any() {
		return false, pin&session.AdvisoryLocks == 0
	}
	held, exact := h.expected(len(h.steps))
	return len(held) > 0, exact
}

// Count comes after Add, and reports whether the step needs no list. Then Keys and Record say what follows it.
func (h *Holder[C]) Count() bool {
	step := h.steps[len(h.steps)-1]
	before, exact := h.expected(len(h.steps) - 1)
	switch {
	case step.listed || !exact || step.calls == nil || len(before)+len(step.calls) > probe.MostAdvisoryLocks:
	case !slices.ContainsFunc(step.calls, isUncertain):
		step.counting, step.after = foreseen, before.Counted(step.calls)
	case !slices.ContainsFunc(step.calls, func(call effects.LockCall) bool { return isUncertain(call) && call.Column == 0 }) &&
		(step.keys != nil || !slices.ContainsFunc(step.calls, effects.LockCall.LacksKey)):
		step.counting = awaitsResults
	}
	return step.counting != notCounted
}

func isUncertain(call effects.LockCall) bool {
	return call.LacksKey() || !call.Sure || call.Action == effects.TryLock && !call.Succeeds
}

// AwaitsResults reports whether Results must come before anything more is sent, or the client is answered.
func (h *Holder[C]) AwaitsResults() bool {
	return h.Any() && len(h.steps) > 0 && h.steps[len(h.steps)-1].counting == awaitsResults
}

// Results follows the replies to that step, and returns it. Record or List says what follows.
func (h *Holder[C]) Results() (_ *Step, counted bool) {
	step := h.steps[len(h.steps)-1]
	before, exact := h.expected(len(h.steps) - 1)
	if step.counting = notCounted; exact && step.done && !slices.ContainsFunc(step.calls, isUncertain) {
		step.counting, step.after = foreseen, before.Counted(step.calls)
		step.listed = !step.logs()
	}
	return step, step.counting == foreseen
}

// NoteFailure follows an error. A call that has failed may yet have got its lock, and later ones have been skipped.
func (h *Holder[C]) NoteFailure() {
	for i := 0; h.Any() && i < len(h.steps); i++ {
		if step := h.steps[i]; !step.listed {
			step.counting, step.after = notCounted, nil
		}
	}
}

// logs reports whether a counted step has taken a lock, or is sure to.
func (step *Step) logs() bool { return slices.ContainsFunc(step.calls, effects.LockCall.Takes) }

var sqlRecord = session.Own(probe.LogLocks, exchange.OIDText)

// Record returns the statement that writes the locks after a counted step to the WAL, and its argument, if one is due. GotList takes its row.
func (step *Step) Record(database uint32) (_ *session.Statement, list []byte) {
	if step.counting != foreseen || !step.logs() {
		return nil, nil
	}
	list = fmt.Append(list, database)
	for _, held := range step.after {
		list = append(append(list, ' '), held.String()...)
	}
	return sqlRecord, list
}

// KeysName is that of the statement and the portal of Keys.
const KeysName = session.ReservedPrefix + "keys"

// Keys returns the Parse, Bind and Execute that have the backend compute a counted step's keys again, if it needs those.
func (step *Step) Keys() []byte {
	if step.counting != awaitsResults {
		return nil
	}
	return step.keys
}

// keysRequest gives the query the parameters of the client's Bind, if there is one, and asks for binary results.
func keysRequest(query, types, bind []byte) []byte {
	parameters := []byte{0, 0, 0, 0}
	if len(bind) == 0 {
		types = []byte{0, 0}
	} else {
		all, rest := wire.Body(bind), exchange.Parameters(bind)
		all.String()
		all.String()
		for range rest.Uint16() {
			rest.Value()
		}
		parameters = all.Rest[:len(all.Rest)-len(rest.Rest)]
	}
	m := (&session.Statement{Text: query, Types: types}).AppendParse(nil, KeysName)
	start := len(m)
	m = wire.AppendString(wire.AppendString(wire.Begin(m, wire.Bind), KeysName), KeysName)
	m = wire.End(append(append(m, parameters...), 0, 1, 0, 1), start)
	start = len(m)
	return wire.End(append(wire.AppendString(wire.Begin(m, wire.Execute), KeysName), 0, 0, 0, 0), start)
}

// GotKeys takes their row, which has a value for each column of the step's.
func (step *Step) GotKeys(row *wire.Reader) {
	for column := 1; len(row.Rest) > 0 && !row.Short; column++ {
		key, i := row.Value(), slices.IndexFunc(step.calls, func(call effects.LockCall) bool { return call.Column == column })
		if i >= 0 && len(key) == 8 {
			step.calls[i].Lock.Key, step.calls[i].KeyKnown = int64(binary.BigEndian.Uint64(key)), true
		}
	}
}
