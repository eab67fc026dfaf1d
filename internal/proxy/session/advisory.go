package session

import (
	"slices"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// HeldLock is a session advisory lock, and how often it must be freed. That is Uncounted if it is not known.
type HeldLock struct {
	probe.AdvisoryLock
	Count int
}

// Uncounted is the Count of a lock that is held some number of times.
const Uncounted = -1

// Locks is a session's advisory locks. A value is never changed.
type Locks []HeldLock

// Each lists every lock as often as it is held, and an uncounted one once. Exclusive ones come first. It returns false if the list would be too long.
func (l Locks) Each() (all []probe.AdvisoryLock, ok bool) {
	for _, held := range l {
		if len(all)+held.Count > probe.MostAdvisoryLocks {
			return nil, false
		}
		at := slices.IndexFunc(all, func(lock probe.AdvisoryLock) bool { return lock.Shared })
		if held.Shared || at < 0 {
			at = len(all)
		}
		all = slices.Insert(all, at, slices.Repeat([]probe.AdvisoryLock{held.AdvisoryLock}, max(1, held.Count))...)
	}
	return all, true
}

// Uncounted returns those that are.
func (l Locks) Uncounted() Locks {
	return slices.DeleteFunc(slices.Clone(l), func(held HeldLock) bool { return held.Count != Uncounted })
}

// MayBeFreedBy reports whether the call can free one of them.
func (l Locks) MayBeFreedBy(call effects.LockCall) bool {
	return !call.Takes() && slices.ContainsFunc(l, func(held HeldLock) bool { return mayName(call, held.AdvisoryLock) })
}

func mayName(call effects.LockCall, lock probe.AdvisoryLock) bool {
	if !call.KeyKnown {
		call.Lock.Key = lock.Key
	}
	return call.Action == effects.FreeAllLocks || call.Lock == lock
}

func (l Locks) with(lock probe.AdvisoryLock) Locks {
	if slices.ContainsFunc(l, func(held HeldLock) bool { return held.AdvisoryLock == lock }) {
		return l
	}
	return append(l, HeldLock{AdvisoryLock: lock})
}

// Counted returns the locks after calls that have all been made, with known keys. None of l may be uncounted.
func (l Locks) Counted(calls []effects.LockCall) Locks {
	l = slices.Clone(l)
	for _, call := range calls {
		if call.Takes() {
			l = l.with(call.Lock)
		}
		switch i := slices.IndexFunc(l, func(held HeldLock) bool { return held.AdvisoryLock == call.Lock }); {
		case call.Action == effects.FreeAllLocks:
			l = nil
		case call.Takes():
			l[i].Count++
		case i < 0:
		case l[i].Count > 1:
			l[i].Count--
		default:
			l = slices.Delete(l, i, i+1)
		}
	}
	return l
}

// AllUncounted returns the locks that a server has listed after statements that may have done anything to them.
func AllUncounted(listed []probe.AdvisoryLock) Locks {
	locks := make(Locks, len(listed))
	for i, lock := range listed {
		locks[i] = HeldLock{lock, Uncounted}
	}
	return locks
}

// After returns the locks that a server has listed after some calls. It shows no counts. So this tries every
// way in which the calls can have led to that list, and a lock has a count if they all agree on it.
func (l Locks) After(calls []effects.LockCall, listed []probe.AdvisoryLock) Locks {
	const mostSteps = 4096
	e := explainer{listed: len(listed), stepsLeft: mostSteps}
	for _, lock := range listed {
		e.now = append(e.now, HeldLock{AdvisoryLock: lock})
	}
	for _, held := range l {
		if i := slices.Index(listed, held.AdvisoryLock); i >= 0 {
			e.now[i] = held
		} else {
			e.now = append(e.now, held)
		}
	}
	for i, call := range calls {
		if !call.KeyKnown {
			call.Lock.Key = -1<<63 + int64(i) // it stands for a lock that is taken and freed again
		}
		e.now = e.now.with(call.Lock)
	}
	if e.try(calls); e.agreed == nil || e.stepsLeft < 0 {
		return AllUncounted(listed)
	}
	return e.agreed
}

// explainer searches for those ways.
type explainer struct {
	now       Locks // those that are listed come first
	listed    int
	agreed    Locks
	stepsLeft int
}

func (e *explainer) try(calls []effects.LockCall) {
	if e.stepsLeft--; e.stepsLeft < 0 {
		return
	}
	if len(calls) == 0 {
		e.compare()
		return
	}
	call, rest := calls[0], calls[1:]
	mayDoNothing := !call.Sure
	if call.Action == effects.FreeAllLocks {
		before := slices.Clone(e.now)
		for i := range e.now {
			e.now[i].Count = 0
		}
		e.try(rest)
		e.now = before
	} else if e.tryEachKey(call, rest) && !call.Succeeds {
		mayDoNothing = true
	}
	if mayDoNothing {
		e.try(rest)
	}
}

// tryEachKey reports whether the call can also have returned false, as it can only for a lock that is not held.
func (e *explainer) tryEachKey(call effects.LockCall, rest []effects.LockCall) (mayFail bool) {
	for i, held := range e.now {
		if !mayName(call, held.AdvisoryLock) {
			continue
		}
		switch mayFail = mayFail || held.Count == 0 && call.Action != effects.TakeLock; {
		case held.Count == Uncounted:
		case call.Takes():
			e.now[i].Count++
		case held.Count > 0:
			e.now[i].Count--
		default:
			continue
		}
		e.try(rest)
		e.now[i] = held
	}
	return mayFail
}

func (e *explainer) compare() {
	for i, held := range e.now {
		if held.Count != Uncounted && (held.Count > 0) != (i < e.listed) {
			return
		}
	}
	if e.agreed == nil {
		e.agreed = slices.Clone(e.now[:e.listed])
	}
	for i := range e.agreed {
		if e.agreed[i] != e.now[i] {
			e.agreed[i].Count = Uncounted
		}
	}
}
