package placing

import (
	"slices"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Statements is a session's, as far as a survey needs them. A nil query says that the session must wait for the analysis.
type Statements interface {
	// Parsed analyzes the text of a Parse. types is the rest of that message.
	Parsed(text, types []byte) *effects.Query
	// Prepared returns the analysis of a statement, if the session has it.
	Prepared(name []byte) (q *effects.Query, exists bool)
	// Quick reports whether queries of that shape have been.
	Quick(q *effects.Query) bool
}

// Request is what a survey looks over.
type Request struct {
	First *effects.Query
	Input []byte // from the request's first message on

	Simple  []byte         // its message, if it is a Query or a FunctionCall
	Query   *effects.Query // all of that
	AtStart bool           // none of which has been sent

	InBlock, HasPortals bool
	MayBeRead           bool // it is a client's, who has been greeted
	MayFormTrain        bool // as far as the settings and the session go
	PrimaryBusy         bool // others are queued for its backends
	StackDepth          int
}

// surveyor gathers what a request does.
type surveyor struct {
	Request
	mostInTrain            int // requests, with this one
	of                     Statements
	read, short, callsCode bool
	onlyPrepares           bool // its first batch runs nothing, and may prepare writes
	joinable               int
	count                  int // statements that it prepares or runs
	size                   int // of the input that it has been through
}

func (v *surveyor) add(q *effects.Query) {
	v.short = v.short && (q == v.First || v.of.Quick(q))
	for i := range q.Statements {
		st := &q.Statements[i]
		v.read, v.callsCode = v.read && mayBeInRead(st, v.onlyPrepares), v.callsCode || st.RunsCode
		// A Query is cut at a statement that is lent something, and no other read may come between its pieces.
		v.read = v.read && (len(q.Statements) == 1 || st.Needs&^effects.ConstantNeeds == 0)
		// Only the first statement's settings can go in the prelude.
		late := slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Param != 0 })
		v.short = v.short && !late && (q == v.First || len(st.Gets) == 0 && st.Flags&effects.ReadsAnySetting == 0)
	}
}

// A standby parses and describes a write as the primary does. With the proof of freshness that a read has, it goes by the same
// definitions, rights and configuration. That costs its client the wait for the proof, so it is done only while the primary is busy.

func mayBeInRead(st *effects.Statement, onlyPrepared bool) bool {
	return effects.ProvenRead(st) || onlyPrepared && StackableWrite(st) && st.Flags&effects.Unlogged == 0 && !st.ParseDraws && !st.Unseen
}

// runsNothing reports whether the input begins with a whole batch that only prepares, describes and closes.
func runsNothing(input []byte) bool {
	for msg := range wire.Messages(input) {
		if msg[0] != wire.Parse && msg[0] != wire.Describe && msg[0] != wire.Close {
			return msg[0] == wire.Sync
		}
	}
	return false
}

// train counts the short reads that follow one. They take its settings, as the later statements of a batch do.
func (v *surveyor) train() bool {
	next := *v
	for n := 0; next.read && next.short && next.count > 0; n++ {
		if v.joinable, next.count = n, 0; next.size == len(v.Input) || n+1 >= v.mostInTrain {
			break
		}
		if !next.batch() {
			return false
		}
	}
	v.callsCode = next.callsCode
	return true
}

// batch surveys extended messages up to their Sync.
func (v *surveyor) batch() bool {
	const maxBatch, maxStackedBatch = 64 << 10, 4 << 10
	parsed := make([][]byte, 0, 8)
	isParsed := func(name []byte) bool {
		return slices.ContainsFunc(parsed, func(p []byte) bool { return string(p) == string(name) })
	}

	size := 0
	for msg := range wire.Messages(v.Input[v.size:]) {
		if size += len(msg); size > maxBatch || !v.read {
			break
		}
		body := wire.Body(msg)
		switch msg[0] {
		case wire.Sync:
			v.short, v.size = v.short && size <= maxStackedBatch, v.size+size
			return true
		case wire.Parse:
			name, text := body.String(), body.String()
			q := v.of.Parsed(text, body.Rest)
			if q == nil {
				return false
			}
			parsed, v.count = append(parsed, name), v.count+len(q.Statements)
			v.add(q)
		case wire.Bind:
			body.String()
			name := body.String()
			if !isParsed(name) && !v.prepared(name) {
				return false
			}
		case wire.Execute:
			v.count++
			v.read = v.read && !v.HasPortals
		case wire.Describe:
			kind, name := body.Byte(), body.String()
			if kind == 'S' && !isParsed(name) && !v.prepared(name) {
				return false
			}
		case wire.Close:
		default:
			v.read = false
		}
	}
	v.read = false // its end has not come, and anything may precede it
	return true
}

func (v *surveyor) prepared(name []byte) bool {
	q, exists := v.of.Prepared(name)
	if !exists {
		v.read = false
		return true
	}
	if q != nil {
		v.add(q)
	}
	return q != nil
}
