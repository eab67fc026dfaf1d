package generated

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A rehearsal plans the replay of a transaction that has met no failover, by Plan, Admit and Retry, and sends nothing.

// mostRehearsed is how many of a transaction's statements are.
const mostRehearsed = 256

// mostPassed bounds the bytes that a Trail copies. No journal is charged for them.
const mostPassed = 32 << 10

// Trail is what a rehearsal needs of a first run, beside its Values. The zero value is ready.
type Trail struct {
	passed []passed
	size   int  // of their texts and Binds
	shown  bool // its client has had data in an open block
}

// passed is a statement whose rows no replay needs.
type passed struct {
	Statement
	shown bool
}

// Pass takes a statement that Values has skipped, and that no rehearsal has found steady. One that does not fit is left out.
func (t *Trail) Pass(st Statement) {
	if size := t.size + len(st.Text) + len(st.Bind); len(t.passed) < mostRehearsed && size <= mostPassed {
		st.Text, st.Bind = bytes.Clone(st.Text), bytes.Clone(st.Bind) // or they would keep all the input that the journal lets go
		t.passed, t.size = append(t.passed, passed{Statement: st}), size
	}
}

// HasData reports whether a DataRow has more than a truth value or a function's void.
func HasData(row []byte) bool {
	const empty = wire.HeaderSize + 2 + 4
	return len(row) > empty+1 || len(row) == empty+1 && row[empty] >= '0' && row[empty] <= '9'
}

// Shown says that one of these statements has given such a row in an open block.
func (t *Trail) Shown(stmts []effects.Statement) {
	t.shown = true
	for i := range t.passed {
		for j := range stmts {
			t.passed[i].shown = t.passed[i].shown || t.passed[i].Effects == &stmts[j]
		}
	}
}

// Outline is the same for transactions whose rehearsals are likely to end alike, and zero if none is needed.
func (t *Trail) Outline(v *Values) (sum uint64) {
	last := uint64(0)
	add := func(st *Statement, shown bool) {
		if st.Query == nil {
			return
		}
		id := st.Query.ShapeID ^ uint64(st.Effects.Flags) ^ uint64(st.Effects.Fresh)<<32 ^ uint64(len(st.Effects.Sequences))<<48 // which differ between schemas
		if shown {
			id = ^id
		}
		if id != last {
			sum, last = (sum^id)*0x100000001b3+1, id
		}
	}
	for i := 0; t.shown && i < min(len(v.entries), mostRehearsed); i++ {
		add(&v.entries[i].Statement, len(v.entries[i].rows) > 0)
	}
	for i := range t.passed {
		add(&t.passed[i].Statement, t.passed[i].shown)
	}
	return sum
}

// Rehearsal is a copy of a transaction that has ended.
type Rehearsal struct {
	values Values
	all    []passed // its statements, in order
	shown  bool
	scope  effects.Scope

	// What Run finds.
	Cause  replay.Cause     // for which its replay would have failed
	At     *effects.Query   // at fault
	Steady []*effects.Query // those that cannot bear on another
}

// Rehearsal returns nil if the transaction is too large to copy.
func (t *Trail) Rehearsal(v *Values, scope effects.Scope) *Rehearsal {
	r := &Rehearsal{scope: scope, all: slices.Clone(t.passed), shown: t.shown}
	r.values.entries, r.values.began = slices.Clone(v.entries[:min(len(v.entries), mostRehearsed)]), v.began
	for _, e := range r.values.entries {
		r.all = append(r.all, passed{e.Statement, HasData(e.rows)})
	}
	// A lock statement is not run again: it gets the replies that it had.
	r.all = slices.DeleteFunc(r.all, func(st passed) bool { return st.Query == nil || st.Effects.Flags&effects.SessionLock != 0 })
	size := 0
	for _, st := range r.all {
		size += len(st.Text) + len(st.Bind)
	}
	if size > longestText {
		return nil
	}
	for i := range r.all {
		r.all[i].Text, r.all[i].Bind = bytes.Clone(r.all[i].Text), bytes.Clone(r.all[i].Bind)
	}
	slices.SortStableFunc(r.all, func(a, b passed) int { return cmp.Or(a.At.Message-b.At.Message, a.At.Statement-b.At.Statement) })
	r.values.Rewind(math.MaxInt)
	return r
}

// Run parses, and may run on any thread.
func (r *Rehearsal) Run() {
	for v := &r.values; r.shown && r.attempt(); v.Rewind(0) {
		if !v.Retry() {
			r.Cause = replay.ShowsGenerated
			break
		}
	}
	unsteady := map[*effects.Query]bool{}
	for _, st := range r.all {
		m := mock{scope: r.scope, lastval: true, stored: map[string]anew{}}
		rows := visible{mock: &m}.rows(parse(st.Text, r.scope.Lexing))
		for _, stored := range m.stored {
			rows = append(rows, stored...)
		}
		unsteady[st.Query] = unsteady[st.Query] || rows.any() || bytes.Contains(st.Text, []byte("xmin")) || bytes.Contains(st.Text, []byte("ctid")) ||
			st.mayConvert() && (st.Text == nil || r.scope.MayMakeTimeFromText(st.Query, st.Text))
	}
	for q, is := range unsteady {
		if !is {
			r.Steady = append(r.Steady, q)
		}
	}
}

// attempt reports whether a reply would differ. It leaves a Cause if a statement would be refused before that.
func (r *Rehearsal) attempt() (differs bool) {
	v := &r.values
	m := mock{scope: r.scope, keepsNow: v.keepsTime, stored: map[string]anew{}}
	for _, st := range r.all {
		r.At, v.passedTime = st.Query, v.passedTime || st.Effects.Flags&effects.TransactionTime != 0
		text, rest := st.Text, st.Effects
		m.stamped = ""
		if p := r.plan(st.Statement); p != nil {
			if r.Cause = cmp.Or(p.Refusal(), v.Admit(p)); r.Cause != "" {
				return false
			}
			if rest, m.stamped = p.rest, p.stamped; p.rewritten != nil {
				text = p.rewritten
			}
			v.Answered()
		}
		tree := parse(text, r.scope.Lexing)
		draws := len(rest.Sequences) > 0
		if rows := (visible{mock: &m}).rows(tree); st.shown && (rows.any() || draws && (st.Unseen || tree == nil)) {
			return true
		}
		m.lastval = (m.lastval || draws) && len(v.Kept()) == 0
	}
	return false
}

func (r *Rehearsal) plan(st Statement) (p *Plan) {
	if r.values.Keeps() {
		if p = r.values.Plan(st, r.scope); !p.Made() {
			p.Make()
		}
	}
	return p
}

// Refusal says why the text of a plan that has been made may not be sent.
func (p *Plan) Refusal() replay.Cause {
	if p.Rewritten() != nil && p.Effects.ShowsText {
		return replay.ShowsGenerated // its code would store the text that keeps the value
	}
	return ""
}
