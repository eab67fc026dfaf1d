package generated

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// Plan is how one statement runs in a transaction that keeps values.
type Plan struct {
	Statement

	scope         effects.Scope
	shown         replies // in the run that the client knows
	later         []entry // whose rows may have its values
	keepsDoubtful bool
	keepsTime     bool
	time          time.Time
	changes       int  // of the attempt's sequences, when it was bound
	bindsTime     bool // an input may be 'now'
	mayConvert    bool // or it may turn other text into a time
	asItIs        bool // its text is not looked at
	made          bool
	admitted      bool

	rewritten      []byte
	rest           *effects.Statement // what it does beside using kept values, and reads
	kept           []draw
	sure           []uint32 // the sequences on which it draws if it succeeds
	reads          []read
	byLastval      bool // a kept value is known from that
	storesNothing  bool // the values that it draws are in no row
	passedDoubtful bool
	lendsClock     bool // its code reads the time, and can be given the kept one
	needsTime      bool // for a value that it has shown
	keepsUUID7     bool
	keepsStamp     bool
	stamp, stamped string // what its trigger is lent, for that column
	showsUnkept    bool
	failed         bool
}

// draw is the values that one call or default has taken from a sequence, in order.
type draw struct {
	sequences []uint32 // one of these
	values    []int64
	last      bool // it has taken no other after them
}

// read is a call of lastval, or of currval for one of some sequences.
type read struct {
	last      bool
	sequences []uint32
}

func (p *Plan) keptSequences() (oids []uint32) {
	for _, d := range p.kept {
		oids = append(oids, d.sequences...)
	}
	return oids
}

// farthestRead is how many statements may lie between the one that generates a value and one that shows it.
const farthestRead = 64

// Plan returns nil for a statement that needs none.
// Unless the plan is Made, the caller must Make it and give it to Take.
func (v *Values) Plan(st Statement, scope effects.Scope) *Plan {
	if p := v.plan; p != nil && p.At == st.At && p.scope == scope && !p.admitted && bytes.Equal(p.Text, st.Text) && bytes.Equal(p.Bind, st.Bind) {
		return p
	}
	const quick = 4 << 10 // bytes that are searched on the caller's thread
	bindsTime := v.keepsTime && (len(st.Bind) > quick || bindsTime(st.Bind))
	matters, mayConvert := Matters(st.Effects), v.keepsTime && st.mayConvert()
	if !matters && !st.Unseen && st.Effects.Fresh&effects.StoresUUID7 == 0 && !bindsTime && !mayConvert && st.Effects.Kind != effects.DiscardSequences {
		return nil
	}
	p := &Plan{
		Statement: st, scope: scope, rest: st.Effects, bindsTime: bindsTime, mayConvert: mayConvert,
		keepsDoubtful: v.keepsDoubtful, keepsTime: v.keepsTime, time: v.time, changes: v.changes,
	}
	if at, found := v.find(st.At); found {
		p.shown = v.entries[at].replies
		if p.storesNothing = !p.shown.told; !v.disordered { // it failed, or no kept value comes after it
			p.later = slices.Clone(v.entries[at+1 : min(len(v.entries), at+1+farthestRead)])
		}
	}
	onlyTime := !generates(st.Effects) && st.Effects.Flags&effects.ReadsSequence == 0
	p.asItIs = st.Text == nil || st.Unseen || !matters || onlyTime && !v.keepsTime
	if p.made = p.asItIs && !bindsTime && !mayConvert; !p.made {
		p.detach()
	}
	return p
}

// mayConvert is false if the statement is known to turn no text into a time.
func (st *Statement) mayConvert() bool {
	return (st.Effects.Kind == effects.Plain || st.Effects.Kind == effects.Execute) && !st.Effects.IsSet && !st.Query.MakesNoTimeFromText()
}

// detach copies what is the journal's. A prepared statement has its own text.
func (st *Statement) detach() {
	if st.Bind = bytes.Clone(st.Bind); st.Bind == nil {
		st.Text = bytes.Clone(st.Text)
	}
}

// Made reports whether the plan is ready.
func (p *Plan) Made() bool { return p == nil || p.made }

// Rewritten returns the text to send, or nil for the client's own.
func (p *Plan) Rewritten() []byte {
	if p == nil {
		return nil
	}
	return p.rewritten
}

// LentTime returns the time that the backend must be lent while it runs the statement, if any.
func (p *Plan) LentTime() string {
	if p == nil || !p.lendsClock {
		return ""
	}
	if p.stamp != "" {
		return p.timeText() + probe.StampMark + p.stamp
	}
	return p.timeText()
}

// Take has Plan return one that has been made.
func (v *Values) Take(p *Plan) { v.plan, v.rewrites = p, v.rewrites || p.rewritten != nil }

// planner is a Plan that is being made.
type planner struct {
	*Plan
	changed bool
	times   map[string]*pg.Node // the kept one, by type
	top     *pg.InsertStmt      // the statement itself, if it is one
	written *pg.RangeVar        // see writtenOnce
	reply   reply
	forRest []func() // turn the new tree into one that has only the effects of Plan.rest
}

// Make parses the text, which can take long. It may run on any thread. A statement that it
// cannot rewrite keeps its text and all its effects, and is then either refused or judged by its replies.
func (p *Plan) Make() {
	p.mayConvert = p.mayConvert && (p.Text == nil || p.scope.MayMakeTimeFromText(p.Query, p.Text))
	if p.made, p.bindsTime = true, p.mayConvert || p.bindsTime && bindsTime(p.Bind); p.asItIs {
		return
	}
	tree := parse(p.Text, p.scope.Lexing)
	if tree == nil || !evaluates(tree) {
		p.showsUnkept = generates(p.Effects) && len(p.shown.rows) > 0
		return
	}
	m := planner{Plan: p, top: tree.GetInsertStmt(), times: map[string]*pg.Node{}}
	m.keepShown(tree)
	for n := range find[*pg.Node](tree) {
		if r, is := m.readOf(n, p.Bind); is && !p.Effects.Overloads {
			p.reads, m.forRest = append(p.reads, r), append(m.forRest, func() { n.Node = coalesce(append(n.GetFuncCall().Args, null())...).Node })
		} else if p.keepsTime {
			m.keepTime(n)
		}
	}
	if m.changed {
		if p.rewritten = deparseExactly(tree, p.scope.Lexing); p.rewritten == nil {
			p.failed = true
			return
		}
	}
	m.analyzeRest(tree)
}

// evaluates is false for a statement that stores its expressions, as DDL does.
func evaluates(tree *pg.Node) bool {
	switch tree.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_DeclareCursorStmt, *pg.Node_CallStmt:
		return true
	}
	return false
}

func (m *planner) analyzeRest(tree *pg.Node) {
	for _, change := range m.forRest {
		change()
	}
	blankProse(tree)
	text := deparse(tree)
	if stmts := m.scope.Analyze(text, m.scope.Lexing).Statements; len(stmts) == 1 {
		m.rest = &stmts[0]
		m.lendsClock = m.keepsTime && !m.NoBlock && !m.time.IsZero() && m.rest.Flags&effects.TransactionTime != 0 && m.scope.TakesLentClock(text)
		m.lendStamp(text)
	} else {
		m.failed = true
	}
}

// keepShown puts in the values that the statement's rows have, or those of a later one.
func (m *planner) keepShown(tree *pg.Node) {
	var calls []call
	if m.reply.rows, m.reply.bind = m.shown.rows, m.Bind; len(m.shown.rows) > 0 {
		m.reply.form, calls = m.trace(tree, m.Bind)
	}
	m.keepCalls(calls)
	m.sureToDraw(tree.GetSelectStmt())
	for n := range find[any](tree) {
		m.written = cmp.Or(m.written, writtenOnce(n))
		switch n := n.(type) {
		case *pg.InsertStmt:
			m.insert(n)
		case *pg.UpdateStmt:
			m.update(n)
		}
	}
	alone := m.top != nil && !m.Effects.RunsCode && m.top.WithClause == nil
	m.storesNothing = m.storesNothing || m.shown.noRows && alone
}

// replace has a call give another value. It stays in the text, for the name of its column and the types of its parameters.
func (m *planner) replace(call, value *pg.Node) {
	when := &pg.CaseWhen{Expr: constant(&pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}), Result: value}
	call.Node = &pg.Node_CaseExpr{CaseExpr: &pg.CaseExpr{Args: []*pg.Node{{Node: &pg.Node_CaseWhen{CaseWhen: when}}}, Defresult: &pg.Node{Node: call.Node}}}
	m.changed, m.forRest = true, append(m.forRest, func() { call.Node = null().Node })
}
