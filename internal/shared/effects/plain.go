package effects

import (
	"bytes"
	"sync"

	"holdfast/internal/shared/sqltext"
)

// Applications that build their queries can send endless shapes, and nearly all
// are a SELECT over tables and joins. All that matters in one is which names are
// relations and which are called, and its tokens tell that about ten times
// faster than the parser. Anything more than that is left to the parser. A syntax
// error may pass, which does no harm in a statement that stands alone.

// A cue is what a keyword means to plainReader.
type cue uint8

const (
	cueNone   cue = iota
	cueSelect     // starts a query
	cueFrom
	cueJoin
	cueClause // ends FROM
	cueOpens  // may stand before a parenthesis, and names no function
	cueBy
	cueAfterCall
	cueTime    // CURRENT_DATE and the like
	cueUnusual // needs the parser
)

var cues = byName(map[cue]string{
	cueSelect: "select",
	cueFrom:   "from",
	cueJoin:   "join",
	cueClause: "where group having window order limit offset fetch union intersect except",
	cueOpens: `all and any array between case cast coalesce distinct else exists greatest in
		least not nullif on or row some then using when`,
	cueBy:        "by",
	cueAfterCall: "filter over",
	cueTime:      "current_date current_time current_timestamp localtime localtimestamp",
	cueUnusual: `into for with table values lateral only tablesample operator default
		insert update delete merge`,
})

// keywordTypes can be written without their names, as INTEGER is for int4.
var keywordTypes = setOf(`int2 int4 int8 float4 float8 numeric bool bit varbit bpchar varchar timestamptz timetz`)

// Where a pair of parentheses stands in its query.
const (
	inExpression = iota
	inCall
	inSelectList
	inFrom
)

// plainReader reads a plain SELECT without the parser.
type plainReader struct {
	walker
	sqltext.Scanner
	places               []uint8 // one for each open bracket, and one for the statement
	before, token, ahead sqltext.Token
	calling              bool // the last name was a call's, or its FILTER or OVER
	closedCall           bool // the last bracket that closed was of such a name
	wantsRelation        bool

	// Space for what would otherwise be allocated for each text.
	lowerCaseSpace [sqltext.MaxNameLength]byte
	placeSpace     [8]uint8
	nameSpace      [32]string
	ownAnalysis    analysis
	ownStatement   Statement
	ownSource      source
}

var plainReaders = sync.Pool{New: func() any { return new(plainReader) }}

// noEffects is the answer for most plain SELECTs of no table, which they share.
var noEffects = []Statement{{}}

// plainSelect analyses text if it is one plain SELECT, and otherwise returns nil.
// If hurried, it also returns nil rather than read a function's body.
func (c *catalog) plainSelect(s sqltext.Scanner, hurried bool) ([]Statement, *basis) {
	first := s.Code()
	if !s.Is(first, "select") {
		return nil, nil
	}
	r := plainReaders.Get().(*plainReader)
	defer func() {
		*r = plainReader{}
		plainReaders.Put(r)
	}()
	r.analysis, r.top, r.src = &r.ownAnalysis, &r.ownStatement, &r.ownSource
	r.catalog, r.hurried, r.Scanner, r.ownSource.Scanner, r.ahead = c, hurried, s, s, first
	r.places = append(r.placeSpace[:0], inSelectList)
	if r.ownAnalysis.names = append(r.nameSpace[:0], anyWord); r.anyActs(c.keywordCasts) {
		return nil, nil
	}
	r.use(c.Always)
	r.top.Detachable = true
	for r.advance(); r.token.Kind != sqltext.End; r.advance() {
		if !r.read() {
			return nil, nil
		}
	}
	if r.wantsRelation || len(r.places) != 1 {
		return nil, nil
	}
	st := r.finish()
	switch r.leads.noteSteering([]Statement{st}); {
	case r.gaveUp, st.Flags&Writes != 0, len(st.Sets) > 0: // a replay needs to know which rows it reads, and every type that it names
		return nil, nil
	case st.Flags == 0 && st.Traits&ReadsView == 0 && st.Hidden == 0 && !st.RunsCode && !st.MakesUUID && !st.Secured && st.Isolation == DefaultIsolation && len(st.Sets)+len(st.Gets)+len(st.Sequences) == 0:
		if st.ReadsRows {
			return onlyReading(st.Tables, st.Detachable), r.basis()
		}
		return noEffects, r.basis()
	default:
		return []Statement{st}, r.basis()
	}
}

func (r *plainReader) advance() {
	r.before, r.token, r.ahead = r.token, r.ahead, r.Code()
}

// read takes the current token, and tells whether the statement is still plain.
func (r *plainReader) read() bool {
	place := &r.places[len(r.places)-1]
	t := r.token
	switch c := r.Text[t.Start]; {
	case t.IsName():
		if r.Is(t, "cast") {
			r.usesUnnamed()
		}
		return r.readName(place)
	case (c == '(' || c == '[') && r.wantsRelation && !r.Is(r.ahead, "select"):
		r.places = append(r.places, inFrom)
		return !r.Is(r.before, "join") // which can be a function's name
	case c == '(' && r.calling:
		r.places, r.calling = append(r.places, inCall), false
	case c == '(' || c == '[':
		r.places, r.wantsRelation = append(r.places, inExpression), false
	case r.wantsRelation, t.Kind == sqltext.Bad:
		return false
	case c == ')' || c == ']':
		r.places, r.closedCall = r.places[:len(r.places)-1], *place == inCall
		return len(r.places) > 0
	case c == ',':
		r.wantsRelation = *place == inFrom
	case c == ';':
		return r.ahead.Kind == sqltext.End
	case c == '.' && t.Kind == sqltext.Punct:
		r.leads.qualifier(&r.Scanner, r.before)
		return r.before.IsName() // otherwise it may call a function on a scalar
	case c == ':':
		r.usesUnnamed()
	case t.Kind == sqltext.Operator:
		r.looseOperator(r.Bytes(t))
	case t.Kind == sqltext.String && r.MayMeanNow(t):
		r.Flags |= TransactionTime
	}
	return true
}

// plainName returns the current token's name until the next call, or nil if it
// is too unusual.
func (r *plainReader) plainName() []byte {
	text := r.Bytes(r.token)
	if len(text) > sqltext.MaxNameLength || !IsASCII(text) || !r.token.IsName() {
		return nil
	}
	if r.token.Kind == sqltext.Word {
		return r.AppendLower(r.lowerCaseSpace[:0], text)
	}
	if name := text[1 : len(text)-1]; text[0] == '"' && !bytes.Contains(name, text[:1]) {
		return name
	}
	return nil
}

func (r *plainReader) readName(place *uint8) bool {
	name := r.plainName()
	// Any name may be a type's, in a cast or before a literal, unless it qualifies another. ORMs put the table's name before each
	// column's, and that is a row type in every tenant's schema.
	if len(name) == 0 || !r.wantsRelation && !r.Is(r.ahead, ".") && r.typeActs(name) || isCommandID(string(name)) {
		return false
	}
	meaning, qualified, called := cueNone, r.Is(r.before, "."), r.Is(r.ahead, "(")
	if called || qualified || r.Is(r.before, ":", "::", "as") {
		r.mayConvertTo(string(name))
	}
	if r.token.Kind == sqltext.Word && !qualified {
		meaning = cues[string(name)]
	}
	switch {
	case meaning == cueUnusual, meaning != cueNone && (r.wantsRelation || r.Is(r.before, "as")):
		return false
	case r.wantsRelation:
		return r.readRelation(string(name))
	case meaning == cueSelect:
		*place, r.nested = inSelectList, r.nested || r.before.Kind != sqltext.End
	case meaning == cueFrom && *place == inSelectList:
		*place, r.wantsRelation = inFrom, true
		return !r.Is(r.before, "distinct") // IS DISTINCT FROM, or a label
	case meaning == cueJoin:
		r.wantsRelation = true
		return *place == inFrom
	case meaning == cueClause && *place == inFrom:
		*place = inExpression
	case meaning == cueTime:
		r.Flags |= TransactionTime
	case meaning == cueBy && r.Is(r.before, "order", "group", "partition"):
	case meaning == cueAfterCall && r.closedCall && r.Is(r.before, ")"):
		r.calling = called
	case called && meaning != cueOpens && meaning != cueClause && meaning != cueFrom:
		r.calling = true
		return !qualified && r.readCall(string(name))
	case qualified && (r.catalog.Untriggered || len(r.catalog.named(string(name)).functions) > 0): // a look must then find a new one by its name
		r.field(string(name), true)
	}
	return true
}

func (r *plainReader) readRelation(name string) bool {
	schema := ""
	if r.Is(r.ahead, ".") {
		r.advance()
		r.advance()
		if schema, name = name, string(r.plainName()); name == "" {
			return false
		}
	}
	if _, replaced := standInViews[name]; replaced {
		return false
	}
	r.wantsRelation, r.Flags = false, r.Flags|leans
	r.act(schema, name, actRead)
	r.listTable(schema, name)
	return !r.Is(r.ahead, ".", "(")
}

func (r *plainReader) readCall(name string) bool {
	_, builtin := r.catalog.builtins[name]
	overloaded := builtinFlags[name]&ReadsSequence != 0 && len(r.catalog.named(name).functions) > 0
	seesTemporary := temporarySchemaTraits(name, nil) != 0
	if overloaded || seesTemporary || name == setsThreshold || hiddenInCall(name) != 0 || r.catalog.telling[name] || !builtin && len(r.catalog.named(name).functions) == 0 && r.catalog.Builtins != "" {
		return false
	}
	r.noteCurrval(name, nil)
	r.function("", name, nil)
	return true
}
