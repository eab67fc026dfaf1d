package effects

import (
	"strconv"
	"strings"

	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/sqltext"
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

	arguments [2]Span // the first, and from there to the end of the last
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
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	previous := s.Code()
	for s.Is(previous, ";") {
		previous = s.Code()
	}
	if st.RunsCode || st.Flags&SessionLock == 0 || !s.Is(previous, "select") {
		return nil
	}
	depth, column, leading, whole, filtered := 0, 1, true, true, false
	for t := s.Code(); t.Kind != sqltext.End && !s.Is(t, ";"); previous, t = t, s.Code() {
		ahead := s
		switch called := t.IsName() && ahead.Is(ahead.Code(), "("); {
		case s.Is(t, "select", "values", "table", "into", "union", "intersect", "except", "group", "having", "order", "limit", "offset", "fetch", "distinct"),
			s.Is(t, "between"), s.Is(t, ".") && !s.Is(previous, "pg_catalog"), // the server writes their operand out more than once
			depth == 0 && s.Is(t, "from"):
			return nil
		case s.Is(t, "pg_catalog"), s.Is(t, ".") && s.Is(previous, "pg_catalog"):
			continue
		case depth == 0 && s.Is(t, ","):
			column, leading, whole = column+1, true, true
			continue
		case s.Is(t, "where"):
			filtered = true
		case s.Is(t, "(", "["):
			depth++
		case s.Is(t, ")", "]"):
			depth--
		case called && !beforeBracket[s.Name(t)]:
			call := lockCall(&ahead, s.Name(t), bound)
			if call.Action == 0 || len(calls) == mostLockCalls {
				return nil
			}
			next := ahead.Code()
			if next.IsName() && !s.Is(next, "as", "isnull", "notnull") { // an alias, if it is the last word
				next = ahead.Code()
			}
			if whole && (next.Kind == sqltext.End || s.Is(next, ",", ";", "as")) {
				call.Column = column
			}
			call.Sure = leading
			calls = append(calls, call)
		}
		leading, whole = leading && s.Is(t, "(", "case", "when", "not", "cast"), false
	}
	folds := mayFold(&s)
	for i := range calls {
		calls[i].Alone = calls[i].Column == 1 && column == 1 && !filtered
		calls[i].Sure = calls[i].Sure && !filtered && (calls[i].Column != 0 || calls[i].KeyKnown && !folds)
	}
	return calls
}

// mayFold reports whether the text has something by which the planner could drop a call, as in "f() and false".
func mayFold(s *sqltext.Scanner) bool {
	all, previous := sqltext.Scanner{Text: s.Text, Dialect: s.Dialect}, sqltext.Token{}
	for t := all.Code(); t.Kind != sqltext.End; previous, t = t, all.Code() {
		if s.Is(t, "and", "or") || t.Kind == sqltext.Operator && !s.Is(previous, "(", ",") {
			return true
		}
	}
	return false
}

// lockCall reads the arguments of a call whose parenthesis has just been scanned.
func lockCall(s *sqltext.Scanner, name string, bound func(int) (int64, bool)) LockCall {
	name, shared := strings.CutSuffix(name, "_shared")
	first, more, count, _ := argumentSpans(s, sqltext.Token{End: s.Pos})
	key, known := integerOf(s.Over(first), bound)
	if count == 2 {
		low, also := integerOf(s.Over(more), bound)
		key, known = key<<32|int64(uint32(low)), known && also
	}
	return LockCall{Action: lockActions[name], Lock: probe.AdvisoryLock{Key: key, Pair: count == 2, Shared: shared}, KeyKnown: known, arguments: [2]Span{first, more}}
}

// integerOf reads a constant or a parameter, with any sign and casts to integer types.
func integerOf(s sqltext.Scanner, bound func(int) (int64, bool)) (n int64, known bool) {
	sign := int64(1)
	for t := s.Code(); t.Kind != sqltext.End; t = s.Code() {
		var err error
		switch {
		case s.Is(t, ",", "(", ")", "::", "cast", "as", "bigint", "int8", "integer", "int", "int4"):
			continue
		case known:
			return 0, false
		case string(s.Bytes(t)) == "-":
			sign = -sign
			continue
		case t.Kind == sqltext.Number:
			n, err = strconv.ParseInt(string(s.Bytes(t)), 10, 64)
			known = err == nil
		case t.Kind == sqltext.String:
			n, err = strconv.ParseInt(s.Value(t), 10, 64)
			known = err == nil
		case t.Kind == sqltext.Param:
			param, _ := strconv.Atoi(string(s.Bytes(t)[1:]))
			n, known = bound(param)
		}
		if !known {
			return 0, false
		}
	}
	return sign * n, known
}
