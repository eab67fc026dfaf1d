package simulation

import (
	"maps"
	"slices"
)

// kinds groups the statements that an application may or may not use.
var kinds = map[string][]shape{
	"plain":      {insertRow, insertRow, readRow, readRow, readRow, readState, readState},
	"settings":   {setTenant, setTenant, setLocally, setByCall, setMemory, setName, resetAll, readState, readState},
	"mistakes":   {mistake},
	"locks":      {drawID, drawID, lockRow, lockRow, lockRow, derive, deriveAside, insertAside},
	"slow reads": {readSlowly},
	"results":    {readMany, copyOut},
	"copies":     {copyIn, copyIn},
	"savepoints": {savepoint, savepoint, rollbackTo, release},
	"pins":       {makeTemp, dropTemp, takeAdvisory, freeAdvisory, freeAdvisory, holdCursor, closeCursors, discardAll, readState},
	"contests":   {tryContested, tryContested, freeContested, freeContested},
	"listeners":  {listen, unlisten, notify, notify, notify},
	"schema":     {define, call, call, call, call, call},
}

var kindNames = slices.Sorted(maps.Keys(kinds))

func (s shape) kind() string {
	for _, name := range kindNames {
		if slices.Contains(kinds[name], s) && s != readState {
			return name
		}
	}
	return "plain"
}

// mix is what one schedule's applications send. Each has only some kinds, since one kind can hide the faults of another.
type mix struct {
	shapes     []shape
	savepoints bool
	flood      bool // mostly single inserts
}

func (w *world) newMix() mix {
	m := mix{flood: w.oneIn(6)}
	for _, name := range kindNames {
		switch {
		case name != "plain" && name != "settings" && !w.oneIn(3):
		case name == "savepoints":
			m.savepoints = true
		default:
			m.shapes = append(m.shapes, kinds[name]...)
		}
	}
	return m
}

// draw returns a transaction, as requests.
func (m *mix) draw(w *world) (requests [][]shape) {
	if m.flood && !w.oneIn(6) {
		return [][]shape{{insertRow}}
	}
	statements := []shape{m.shapes[w.IntN(len(m.shapes))]}
	if statements[0] == discardAll || !w.oneIn(3) {
		return [][]shape{statements}
	}
	block := !w.oneIn(4)
	for open, more := 0, 1+w.IntN(4); more > 0; more-- {
		if what := m.shapes[w.IntN(len(m.shapes))]; m.savepoints && block && w.oneIn(2) {
			if open == 0 || w.oneIn(4) {
				statements, open = append(statements, savepoint), open+1
			}
			statements = append(statements, what, kinds["savepoints"][w.pick(2, 2, 3)])
			if statements[len(statements)-1] == release {
				open--
			}
		} else {
			statements = append(statements, what)
		}
	}
	statements = orderly(statements)
	if !block {
		return [][]shape{statements}
	}
	statements = append(append([]shape{[]shape{begin, begin, begin, beginSnapshot}[w.IntN(4)]}, statements...), []shape{commit, commit, commit, rollback}[w.IntN(4)])
	for i, what := range statements {
		if last := len(requests) - 1; i > 0 && w.oneIn(4) {
			requests[last] = append(requests[last], what)
		} else {
			requests = append(requests, []shape{what})
		}
	}
	return requests
}

// orderly leaves out what needs a transaction to itself, and whatever could deadlock.
func orderly(statements []shape) []shape {
	if slices.Contains(statements, define) {
		statements = slices.DeleteFunc(statements, func(what shape) bool { return what == lockRow })
	}
	return slices.DeleteFunc(statements, func(what shape) bool { return what == discardAll })
}

// mayJoin reports whether statements may go in one Query. A client that waits to be asked for its data has only one COPY's.
func (w *world) mayJoin(statements []shape) bool {
	first := slices.Index(statements, copyIn)
	return len(w.texts) < 80 && (first < 0 || !slices.Contains(statements[first+1:], copyIn))
}
