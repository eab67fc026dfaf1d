// Package script follows a Query or a FunctionCall in progress. A Query of several
// statements runs in pieces, cut where the proxy has to step in.
package script

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Script is one such message, and how far it has run. The zero value is none. A copy keeps its own place.
type Script struct {
	active    bool
	stopped   bool // by an error
	malformed *wire.Error
	msg       []byte
	query     *effects.Query
	analyzer  *effects.Analyzer
	spans     []effects.Span // only once a piece needs them
	next      int
	total     int       // the number of statements in the split that next is an index into
	executed  []string  // the prepared statements that it runs, if it goes whole for their sake
	sets      *Division // if the proxy does some of its SETs, and a backend the rest

	counted, characters int // see charactersBefore
}

// Of takes a Query or a FunctionCall.
func Of(msg []byte) Script {
	c, body := Script{active: true, msg: msg}, wire.Body(msg)
	if msg[0] != wire.Query {
		c.query = effectsOfCall(body.Int32())
	} else if body.String(); body.Short || len(body.Rest) > 0 {
		c.malformed = failure.Malformed(&body)
	}
	return c
}

// Refused takes a message that gets an error and nothing else.
func Refused(msg []byte, why *wire.Error) Script {
	return Script{active: true, msg: msg, malformed: why}
}

// Resumed is a script as a checkpoint has it. msg is nil if nothing more of it is to run.
func Resumed(msg []byte, next, total int, stopped bool) Script {
	if msg == nil {
		return Script{active: true, stopped: true, msg: emptyQuery}
	}
	c := Of(msg)
	c.next, c.total, c.stopped = next, total, stopped
	return c
}

var emptyQuery = wire.AppendText(nil, wire.Query, "")

var (
	largeObjectCall = &effects.Query{Confirmed: true, Shape: "large object call", Statements: []effects.Statement{{Flags: effects.Writes | effects.PrimaryOnly}}}
	largeObjectOpen = &effects.Query{Confirmed: true, Shape: "large object open", Statements: []effects.Statement{{Flags: effects.Writes | effects.PrimaryOnly, Dependency: effects.OnOtherRows}}}
	// UnknownCall is the effects of code of which nothing is known.
	UnknownCall = &effects.Query{Confirmed: true, Shape: "function call", Statements: []effects.Statement{{Flags: effects.Unknown &^ effects.OwnTransaction, RunsCode: true}}}

	// largeObjectFunctions are what drivers use FunctionCall for, with loOpen.
	largeObjectFunctions = []int{715, 953, 954, 955, 956, 957, 958, 964, 1004, 3170, 3171, 3172, 3457, 3458, 3459, 3460}
)

// loOpen takes the snapshot under which its object is read later.
const loOpen = 952

func effectsOfCall(oid int) *effects.Query {
	switch {
	case oid == loOpen:
		return largeObjectOpen
	case slices.Contains(largeObjectFunctions, oid):
		return largeObjectCall
	}
	return UnknownCall
}

func (c *Script) Active() bool                { return c.active }
func (c *Script) Stopped() bool               { return c.stopped }
func (c *Script) Malformed() *wire.Error      { return c.malformed }
func (c *Script) Message() []byte             { return c.msg }
func (c *Script) Query() *effects.Query       { return c.query }
func (c *Script) Analyzer() *effects.Analyzer { return c.analyzer }

// Next is the index of the first statement that has not been sent, among Total.
func (c *Script) Next() int  { return c.next }
func (c *Script) Total() int { return c.total }

// Text is empty for a FunctionCall that is.
func (c *Script) Text() []byte { return c.msg[wire.HeaderSize:max(wire.HeaderSize, len(c.msg)-1)] }

// Unfinished reports whether statements of it have yet to be sent.
func (c *Script) Unfinished() bool {
	return c.active && !c.stopped && (c.query == nil || c.next < len(c.query.Statements))
}

// Several reports whether it is a Query of more than one statement.
func (c *Script) Several() bool { return c.active && len(c.query.Statements) > 1 }

// Stop drops the rest.
func (c *Script) Stop() { c.stopped = true }

// RunTo follows the statements before end, which have been sent or answered.
func (c *Script) RunTo(end int) { c.next = end }

// NeedsAnalysis reports whether the text has yet to be read by the session's present analyzer.
func (c *Script) NeedsAnalysis(a *effects.Analyzer) bool {
	return c.msg[0] == wire.Query && c.analyzer != a && !c.stopped && c.malformed == nil
}

var errSplitChanged = failure.Explained(failure.Because(replay.WorkerDied, failure.New(failure.CodeSerialization, "could not serialize access due to a change within the proxy")),
	"The rest of the query did not run, since the proxy could no longer tell where its statements begin.", "Run the transaction again.")

// Analyzed takes an analysis, and reports whether there is one yet. An analyzer cuts a text at its semicolons, or leaves it whole if its grammar
// refuses any part. Two may differ in that, as when a worker has yet to learn the server's version, and then their counts differ.
func (c *Script) Analyzed(by *effects.Analyzer, q *effects.Query) bool {
	if c.query = q; q == nil {
		return false
	}
	c.analyzer, c.executed = by, nil
	switch total := len(q.Statements); {
	case c.next == 0:
		c.total, c.sets = total, nil
	case total == c.total:
	case c.next >= c.total:
		c.next, c.total = total, total
	default:
		c.query, c.malformed = nil, errSplitChanged
	}
	return true
}

// Join has a Query that is yet to begin go whole. whole is its analysis together with the prepared statements that it executes.
func (c *Script) Join(whole *effects.Query, executed []string) {
	c.query, c.total, c.executed = whole, 1, executed
}

// Executed names those, if it has been joined.
func (c *Script) Executed() []string { return c.executed }

// LooksUp reports whether it may be a driver's own question, to the catalog or about a large object.
// That has to fail, but the application may not hear of it. A wrong yes only keeps the status at "in a block".
func (c *Script) LooksUp() bool {
	return c.active && (c.msg[0] == wire.FunctionCall || c.Contains([]byte("pg_catalog.")))
}

// Contains reports whether it is a Query with that in its text.
func (c *Script) Contains(part []byte) bool {
	return c.msg[0] == wire.Query && bytes.Contains(c.Text(), part)
}
