package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// No catalog has an object that is temporary or not yet committed. If one may call current_query(), so may each statement that could meet it.
// The same goes for statement_timestamp().

// Callers is the code that may call current_query() where the catalog does not show it.
type Callers uint8

const (
	// AttachedCaller is such an object.
	AttachedCaller Callers = 1 << iota
	// DeferredCaller means that it may be a deferrable trigger.
	DeferredCaller
	// ExecutedCaller is a prepared statement. The text ends with all those that it executes, so EXECUTE adds nothing.
	ExecutedCaller
	// TimedCaller is an object that may call statement_timestamp().
	TimedCaller
)

// Into adds them to how a text is analysed.
func (c Callers) Into(lexing Lexing) Lexing {
	lexing.Variant |= uint8(c)
	return lexing
}

// CallersIn returns what a statement of a text adds.
func (a *Analyzer) CallersIn(st *Statement, text []byte) Callers {
	return newAnalysis(a.catalog).callersIn(st, text)
}

func (a *analysis) callersIn(st *Statement, text []byte) Callers {
	if st.Traits&AttachesCode == 0 && !st.Validates {
		return 0
	}
	callers := a.callersNamed(text)
	if callers != 0 && st.Traits&AttachesDeferred != 0 {
		callers |= AttachedCaller | DeferredCaller
	}
	return callers
}

// callersAhead is callersIn for the statements that follow in the same text. own scans the statement, and rest those.
func (a *analysis) callersAhead(st *Statement, own, rest sqltext.Scanner, reads *[]int) Callers {
	if st.Traits&AttachesCode == 0 && !st.Validates {
		return 0
	}
	if _, follows := rest.Statement(); !follows {
		return 0
	}
	text := own.Text[own.Pos:]
	for t := own.Code(); t.Kind != sqltext.End && st.Validates && reads != nil; t = own.Code() {
		if t.Kind == sqltext.String {
			*reads = append(*reads, t.Start) // the answer is not that of another body
		}
	}
	return a.callersIn(st, text)
}

// callersNamed tells which of the two a text spells, itself or by a function that may call it.
func (a *analysis) callersNamed(text []byte) (callers Callers) {
	w := walker{analysis: a}
	for _, match := range wordOrCall.FindAllStringSubmatch(strings.ToLower(string(text)), -1) {
		w.use(builtinNode(match[1]))
		if w.use(clockNode(match[1])); match[2] != "" {
			w.useAll(w.find(match[1]).functions)
		}
	}
	w.reached = reached{}
	if w.follow(w.Uses, func(*node, *facts) {}); w.reached.queryText {
		callers |= AttachedCaller
	}
	if w.reached.statementTime {
		callers |= TimedCaller
	}
	return callers
}

// meet has a statement count as calling it, if it could meet one of those.
func (st *Statement) meet(callers Callers) {
	isDDL := st.Flags&Defines == Defines && !st.RunsCode
	if callers&(AttachedCaller|TimedCaller) == 0 || isDDL || !slices.Contains([]Kind{Plain, Prepare, Execute}, st.Kind) || st.Flags&Writes == 0 && !st.Unseen && !st.RunsCode {
		return
	}
	if callers&TimedCaller != 0 {
		st.Clocks |= StatementClock | WallClock
	}
	if st.ShowsText = st.ShowsText || callers&AttachedCaller != 0; callers&DeferredCaller != 0 && st.Flags&Writes != 0 {
		st.Flags, st.Traits = st.Flags|Deferred|commits, st.Traits|DefersQueryText
	}
}
