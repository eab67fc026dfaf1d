package effects

import (
	"strconv"
	"strings"

	"holdfast/internal/shared/probe"
)

// LockAction is what a call does to a session's advisory locks.
type LockAction uint8

// The actions.
const (
	TakeLock LockAction = iota + 1
	TryLock
	FreeLock
	FreeAllLocks
)

var lockActions = map[string]LockAction{
	"pg_advisory_lock": TakeLock, "pg_try_advisory_lock": TryLock, "pg_advisory_unlock": FreeLock, "pg_advisory_unlock_all": FreeAllLocks,
}

const mostLockCalls = 64 // in a lock statement

// LockCall is one call of those functions.
type LockCall struct {
	Action   LockAction
	Lock     probe.AdvisoryLock
	KeyKnown bool // otherwise it is computed, and Lock has only its mode and form
	Sure     bool // it is made if its statement succeeds
	Succeeds bool // it has been seen to return true
	Alone    bool // its value is all of the result
	Column   int  // of the result that is its value, from 1; zero if there is none
}

// Takes reports whether the call may acquire a lock.
func (c LockCall) Takes() bool { return c.Action <= TryLock }

// beforeBracket is what else may precede a parenthesis in a lock statement: keywords, and functions that give one value and do nothing.
var beforeBracket = setOf(`select where case when then else and or not cast coalesce nullif extract bit abs mod concat lower left
	substr substring md5 hashtext hashtextextended current_database current_schema clock_timestamp now`)

// LockCalls reads a lock statement: a SELECT that reads no table, makes each of its calls at most once, and does nothing but
// take and free session advisory locks. It returns nil for any other. bound gives a parameter's value, if that is an integer.
// The keys are constants that the cache of analyses ignores, so this reads the text each time.
func (st *Statement) LockCalls(text []byte, lexing Lexing, bound func(param int) (int64, bool)) (calls []LockCall) {
	s := scanner{text: text, dialect: lexing.dialect()}
	previous := s.code()
	for s.is(previous, ";") {
		previous = s.code()
	}
	if st.RunsCode || st.Flags&SessionLock == 0 || !s.is(previous, "select") {
		return nil
	}
	depth, column, leading, whole, filtered := 0, 1, true, true, false
	for t := s.code(); t.kind != tokenEnd && !s.is(t, ";"); previous, t = t, s.code() {
		ahead := s
		switch called := t.isName() && ahead.is(ahead.code(), "("); {
		case s.is(t, "select", "values", "table", "into", "union", "intersect", "except", "group", "having", "order", "limit", "offset", "fetch", "distinct"),
			s.is(t, "between"), s.is(t, ".") && !s.is(previous, "pg_catalog"), // the server writes their operand out more than once
			depth == 0 && s.is(t, "from"):
			return nil
		case s.is(t, "pg_catalog"), s.is(t, ".") && s.is(previous, "pg_catalog"):
			continue
		case depth == 0 && s.is(t, ","):
			column, leading, whole = column+1, true, true
			continue
		case s.is(t, "where"):
			filtered = true
		case s.is(t, "(", "["):
			depth++
		case s.is(t, ")", "]"):
			depth--
		case called && !beforeBracket[s.name(t)]:
			call := ahead.lockCall(s.name(t), bound)
			if call.Action == 0 || len(calls) == mostLockCalls {
				return nil
			}
			if next := ahead.code(); whole && (next.kind == tokenEnd || s.is(next, ",", ";", "as")) {
				call.Column = column
			}
			call.Sure = leading
			calls = append(calls, call)
		}
		leading, whole = leading && s.is(t, "(", "case", "when", "not", "cast"), false
	}
	folds := s.mayFold()
	for i := range calls {
		calls[i].Alone = calls[i].Column == 1 && column == 1 && !filtered
		calls[i].Sure = calls[i].Sure && !filtered && (calls[i].Column != 0 || calls[i].KeyKnown && !folds)
	}
	return calls
}

// mayFold reports whether the text has something by which the planner could drop a call, as in "f() and false".
func (s *scanner) mayFold() bool {
	all, previous := scanner{text: s.text, dialect: s.dialect}, token{}
	for t := all.code(); t.kind != tokenEnd; previous, t = t, all.code() {
		if s.is(t, "and", "or") || t.kind == tokenOperator && !s.is(previous, "(", ",") {
			return true
		}
	}
	return false
}

// lockCall reads the arguments of a call whose parenthesis has just been scanned.
func (s *scanner) lockCall(name string, bound func(int) (int64, bool)) LockCall {
	name, shared := strings.CutSuffix(name, "_shared")
	first, more, count, _ := s.arguments(token{end: s.pos})
	key, known := integerOf(s.over(first), bound)
	if count == 2 {
		low, also := integerOf(s.over(more), bound)
		key, known = key<<32|int64(uint32(low)), known && also
	}
	return LockCall{Action: lockActions[name], Lock: probe.AdvisoryLock{Key: key, Pair: count == 2, Shared: shared}, KeyKnown: known}
}

// integerOf reads a constant or a parameter, with any sign and casts to integer types.
func integerOf(s scanner, bound func(int) (int64, bool)) (n int64, known bool) {
	sign := int64(1)
	for t := s.code(); t.kind != tokenEnd; t = s.code() {
		var err error
		switch {
		case s.is(t, ",", "(", ")", "::", "cast", "as", "bigint", "int8", "integer", "int", "int4"):
			continue
		case known:
			return 0, false
		case string(s.bytes(t)) == "-":
			sign = -sign
			continue
		case t.kind == tokenNumber:
			n, err = strconv.ParseInt(string(s.bytes(t)), 10, 64)
			known = err == nil
		case t.kind == tokenString:
			n, err = strconv.ParseInt(s.value(t), 10, 64)
			known = err == nil
		case t.kind == tokenParam:
			param, _ := strconv.Atoi(string(s.bytes(t)[1:]))
			n, known = bound(param)
		}
		if !known {
			return 0, false
		}
	}
	return sign * n, known
}
