package effects

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// PL/pgSQL is a thin layer of control flow around pieces of SQL. Since any piece
// may run, its nesting makes no difference here: the body is cut into pieces, at
// the same words at which PL/pgSQL cuts it, and the real grammar reads each.

// A piece is SQL that a body may run.
type piece struct {
	sql      string
	executes bool   // its value is run as SQL
	assigns  string // the variable that gets its value, if any
	place    int    // among its body's, from 1
	decides  bool   // it is the condition of an IF or a WHILE
	appends  bool   // the value starts with that variable's
}

// variables holds what the declared variables of a body may contain.
type variables map[string]*variable

type variable struct {
	initial         func() []string // of a parameter
	earlier, latest []string
	givenNotNull    func() bool // of a parameter
	appended        bool
	spoiled         bool // it is also set by other means than assignment

	textual   bool        // its type is not among tameTypes
	column    string      // whose %TYPE it has, by columnOf
	ofTrigger bool        // it is one of triggerParameters
	argument  bool        // it is spoiled only by being a parameter
	givenTame func() bool // of a parameter
	sources   []piece     // all that are assigned to it
	assigned  []piece     // the same, even if it is spoiled
}

// settle gives a parameter its argument, which is not read until it is needed.
func (v *variable) settle() {
	if v.initial != nil {
		v.latest, v.initial = v.initial(), nil
	}
}

func (vs variables) texts(name string) []string {
	v := vs[name]
	if v == nil || v.spoiled {
		return anyText
	}
	v.settle()
	texts := bounded(slices.Concat(v.earlier, v.latest))
	if v.appended {
		// Pieces may have been skipped or repeated, so no value is exact.
		return concatenate(texts, []string{" " + sqltext.Hole})
	}
	return texts
}

func (w *walker) plpgsqlBody(text string, params variables) {
	w.within(len(text), func(inner *walker) {
		body := cutter{Scanner: inner.scan(text), variables: variables{}}
		maps.Copy(body.variables, params)
		inner.noteBody(text)
		defer inner.noteTrap(&body, len(inner.Currvals))
		if !body.cut() {
			inner.Flags |= Unknown
		}
		inner.Flags, inner.Notices = inner.Flags|body.flags, inner.Notices || body.notices
		if inner.variables = body.variables; body.flags&leans != 0 {
			inner.leanOnAny()
		}
		if inner.declares(&body); body.changesUnlisted {
			inner.Traits |= computesArgument
		}
		for i, p := range body.pieces {
			p.place = i + 1
			inner.assign(p)
		}
		sets, after := len(inner.Sets), len(inner.Uses)
		loops := slices.ContainsFunc(body.tokens, func(t sqltext.Token) bool { return body.Is(t, "loop", "cursor", "open") })
		for _, p := range body.pieces {
			if inner.inCondition, inner.storesValue = p.decides, p.assigns == "new"; !inner.sql(p.sql) {
				inner.Flags |= Unknown
			} else if p.executes {
				inner.dynamic(inner.valueOf(p))
			}
			if !loops && !namesRole(inner.Sets[sets:]) {
				after = len(inner.Uses)
			}
		}
		if namesRole(inner.Sets[sets:]) {
			inner.AfterRole = append(inner.AfterRole, inner.Uses[after:]...)
		}
	})
}

func (w *walker) assign(p piece) {
	v := w.variables[p.assigns]
	if v == nil {
		return
	}
	if v.assigned = append(v.assigned, p); v.spoiled {
		return
	}
	v.settle()
	v.sources = append(v.sources, p)
	earlier := slices.Concat(v.earlier, v.latest)
	appended := v.appended || p.appends
	if p.appends {
		// Extend only the latest values, or n optional pieces would give 2^n.
		v.earlier, v.appended = nil, false
		if len(v.latest) == 0 {
			v.latest = []string{""}
		}
	}
	v.latest = w.textsOfPiece(p)
	v.earlier, v.appended = earlier, appended
	v.spoiled = len(earlier) > maxTexts || totalSize(earlier) > maxTextBytes
}

// inPiece looks at the tree of a piece, which is nil if it does not parse.
func (w *walker) inPiece(p piece, look func(tree *pg.Node)) {
	outer := w.src
	w.src = newSource(w.scan(p.sql), w.catalog, nil)
	defer func() { w.src = outer }()
	look(w.parse(w.src))
}

func (w *walker) textsOfPiece(p piece) (texts []string) {
	w.inPiece(p, func(tree *pg.Node) { texts = w.textsOfQuery(tree.GetSelectStmt()) })
	return texts
}

func (w *walker) valueOf(p piece) argument {
	value := argument{texts: func() []string { return w.textsOfPiece(p) }, tame: func() bool { return w.taming().tamePiece(p) }}
	value.passedOn = func() bool {
		t := w.taming()
		t.trustsCaller = true
		return t.tamePiece(p)
	}
	w.inPiece(p, func(tree *pg.Node) { value.literal = w.isLiteral(soleTarget(tree)) })
	return value
}

// cutter cuts a PL/pgSQL body into pieces.
type cutter struct {
	sqltext.Scanner
	tokens    []sqltext.Token
	declaring bool
	notices   bool // it has a RAISE that is no error

	pieces    []piece
	variables variables
	types     []string
	flags     Flags
	stored    []store
	declared  []declared

	columns        []string    // those that %TYPE names, by columnOf
	unqualified    []string    // those of types that the search path resolves
	qualified      [][2]string // each of the others, after the name that precedes it
	trapsUndefined bool

	changesUnlisted bool // it gives a value to a parameter that is not among the variables
}

// cut tells whether the body could be read.
func (c *cutter) cut() bool {
	for t := c.Code(); t.Kind != sqltext.End; t = c.Code() {
		if t.Kind == sqltext.Bad {
			return false
		}
		c.tokens = append(c.tokens, t)
	}
	for rest := c.tokens; len(rest) > 0; {
		rest = c.step(rest)
	}
	return true
}

// until splits tokens at the first of these words or symbols outside brackets.
// The second part starts with it, and is empty if there is none.
func (c *cutter) until(tokens []sqltext.Token, stops ...string) (before, rest []sqltext.Token) {
	depth := 0
	for i, t := range tokens {
		switch {
		case depth == 0 && c.Is(t, stops...) && (i == 0 || t.Kind != sqltext.Word || !c.Is(tokens[i-1], ".")):
			return tokens[:i], tokens[i:]
		case c.Is(t, "(", "["):
			depth++
		case c.Is(t, ")", "]"):
			depth--
		}
	}
	return tokens, nil
}

// starts tells whether tokens start with one of these words or symbols.
func (c *cutter) starts(tokens []sqltext.Token, spellings ...string) bool {
	return len(tokens) > 0 && c.Is(tokens[0], spellings...)
}

func drop(tokens []sqltext.Token, n int) []sqltext.Token { return tokens[min(n, len(tokens)):] }

func (c *cutter) textOf(tokens []sqltext.Token) string {
	if len(tokens) == 0 {
		return ""
	}
	return string(c.Text[tokens[0].Start:tokens[len(tokens)-1].End])
}

// expression adds a piece that computes tokens, which may be a list.
func (c *cutter) expression(tokens []sqltext.Token) {
	if len(tokens) > 0 {
		c.pieces = append(c.pieces, piece{sql: "select " + c.textOf(tokens)})
	}
}

// spoil notes that the variables among tokens get values that are not followed.
func (c *cutter) spoil(tokens []sqltext.Token) {
	for _, t := range tokens {
		if v := c.variables[c.variableName(t)]; v != nil {
			v.spoiled, v.argument = true, false
		} else if c.variableName(t) != "" {
			c.changesUnlisted = true
		}
	}
}

// variableName returns the name of the variable that t may be, or "".
func (c *cutter) variableName(t sqltext.Token) string {
	switch {
	case t.IsName():
		return c.Name(t)
	case t.Kind == sqltext.Param:
		return string(c.Bytes(t))
	}
	return ""
}

// step reads a statement, or the head of a compound one, and returns the rest.
func (c *cutter) step(tokens []sqltext.Token) []sqltext.Token {
	first := tokens[0]
	switch {
	case c.Is(first, "<<", "#"): // a label or a compiler option
		return drop(tokens, 3)
	case c.Is(first, "declare", "begin"):
		c.declaring = c.Is(first, "declare")
		return tokens[1:]
	case c.declaring, c.isAssignment(tokens):
	case c.Is(first, "exception"):
		c.flags |= leans | undoes.hidden() // whether a write fails can depend on rows that it does not lock
		return tokens[1:]
	case c.Is(first, "loop", "else", "then"):
		return tokens[1:]
	case c.Is(first, "if", "elsif", "elseif", "when", "while", "case"):
		stop := cmp.Or(map[string]string{"while": "loop", "case": "when"}[c.Name(first)], "then")
		condition, rest := c.until(tokens[1:], stop)
		if slices.ContainsFunc(condition, c.namesCancel) {
			c.flags |= SeesTimeout
		}
		c.trapsUndefined = c.trapsUndefined || c.Is(first, "when") && slices.ContainsFunc(condition, c.namesUndefined)
		if c.expression(condition); len(condition) > 0 && !c.Is(first, "when", "case") {
			c.pieces[len(c.pieces)-1].decides = true
		}
		return rest
	case c.Is(first, "for", "foreach"):
		head, rest := c.until(tokens[1:], "loop")
		c.loop(head, c.Is(first, "foreach"))
		return rest
	}
	statement, rest := c.until(tokens, ";")
	switch {
	case len(statement) == 0:
	case c.declaring:
		c.declaration(statement)
	case c.isAssignment(statement):
		c.assignment(statement)
	default:
		if c.Is(first, "open") {
			c.flags |= opens
		}
		c.simple(statement)
	}
	return drop(rest, 1)
}

// namesCancel reports whether t may be the condition of a handler that traps a cancel, which OTHERS does not.
func (c *cutter) namesCancel(t sqltext.Token) bool {
	text := strings.ToLower(string(c.Bytes(t)))
	return slices.ContainsFunc([]string{"query_canceled", "operator_intervention", "57014", "57000"}, func(name string) bool { return strings.Contains(text, name) })
}

// assignedValue splits at the := or = of an assignment. The scanner may have
// joined a sign to the =, which makes no difference to effects.
func (c *cutter) assignedValue(tokens []sqltext.Token) (target, value []sqltext.Token) {
	target, value = c.until(tokens, ":=", "=", "=-", "=+", "default", ";")
	return target, drop(value, 1)
}

func (c *cutter) isAssignment(tokens []sqltext.Token) bool {
	return len(tokens) > 1 && c.variableName(tokens[0]) != "" && c.Is(tokens[1], ":=", "=", "=-", "=+", ".", "[")
}

func (c *cutter) assignment(tokens []sqltext.Token) {
	target, value := c.assignedValue(tokens)
	if len(target) > 1 {
		c.expression(target)
		c.spoil(target)
	}
	if len(target) > 0 {
		c.give(target, value)
	}
}

func (c *cutter) give(target, value []sqltext.Token) {
	if len(value) == 0 {
		return
	}
	p := piece{sql: "select " + c.textOf(value)}
	if len(value) != 1 || !c.Is(value[0], "null") {
		p.assigns = c.variableName(target[0])
		c.changesUnlisted = c.changesUnlisted || c.variables[p.assigns] == nil
		p.appends = slices.ContainsFunc(value, func(t sqltext.Token) bool { return c.variableName(t) == p.assigns })
	}
	c.pieces = append(c.pieces, p)
	c.stores(target)
}

func (c *cutter) declaration(tokens []sqltext.Token) {
	if !tokens[0].IsName() {
		return
	}
	if head, query := c.until(tokens[1:], "for", "is"); c.starts(head, "alias") {
		c.alias(tokens[0], drop(query, 1))
		c.declared = append(c.declared, declared{tokens[:1], tokens[1:]})
		return
	} else if c.starts(head, "cursor", "scroll", "no") && len(query) > 0 {
		c.noteTypes(head) // of its arguments
		c.declared = append(c.declared, declared{typeName: head})
		c.query(query[1:])
		return
	}
	typeName, value := c.assignedValue(tokens[1:])
	c.declared = append(c.declared, declared{tokens[:1], typeName})
	known := len(c.columns)
	c.noteTypes(typeName)
	name := c.Name(tokens[0])
	if v := c.variables[name]; v != nil {
		v.column = ""
	} else if c.variables[name] = (&variable{}); len(c.columns) > known {
		c.variables[name].column = c.columns[known]
	}
	c.variables[name].ofTrigger = false
	if c.starts(typeName, "constant") {
		typeName = typeName[1:]
	}
	if len(typeName) == 0 || !tameTypes[c.variableName(typeName[0])] || c.starts(typeName[1:], ".", "%") {
		c.variables[name].textual = true
	}
	c.give(tokens[:1], value)
}

// noteTypes takes each name for that of a type.
func (c *cutter) noteTypes(tokens []sqltext.Token) {
	for i, t := range tokens {
		if !t.IsName() {
			continue
		}
		if rest := tokens[i+1:]; len(rest) > 3 && c.Is(rest[0], ".") && rest[1].IsName() && c.Is(rest[2], "%") && c.Is(rest[3], "type") {
			c.columns = append(c.columns, columnOf(c.Name(t), c.Name(rest[1])))
		}
		if c.types = append(c.types, c.Name(t)); i == 0 || !c.Is(tokens[i-1], ".") {
			c.unqualified = append(c.unqualified, c.Name(t))
		} else if i > 1 && tokens[i-2].IsName() {
			c.qualified = append(c.qualified, [2]string{c.Name(tokens[i-2]), c.Name(t)})
		}
	}
}

func (c *cutter) alias(name sqltext.Token, of []sqltext.Token) {
	if len(of) != 1 || c.variables[c.Name(name)] != nil {
		c.spoil(append([]sqltext.Token{name}, of...))
	} else if v := c.variables[c.variableName(of[0])]; v != nil {
		c.variables[c.Name(name)] = v
	}
}

// loop reads what stands between FOR and LOOP.
func (c *cutter) loop(head []sqltext.Token, overArray bool) {
	targets, source := c.until(head, "in")
	c.spoil(targets)
	c.storesUnknown(targets)
	if source = drop(source, 1); overArray || c.starts(source, "reverse") {
		source = drop(source, 1)
	}
	switch low, high := c.until(source, ".."); {
	case overArray || len(high) > 0:
		if len(targets) == 1 && !overArray && c.variables[c.variableName(targets[0])] == nil {
			c.variables[c.variableName(targets[0])] = &variable{spoiled: true} // a counter
		}
		high, stride := c.until(drop(high, 1), "by")
		c.expression(low)
		c.expression(high)
		c.expression(drop(stride, 1))
	case c.starts(source, "select", "with", "values", "table", "(", "insert", "update", "delete", "merge", "explain", "show", "fetch", "execute"):
		c.query(source)
	default:
		c.cursorArguments(drop(source, 1))
	}
}

func (c *cutter) cursorArguments(tokens []sqltext.Token) {
	if len(tokens) > 0 {
		c.pieces = append(c.pieces, piece{sql: "select pg_catalog.concat" + c.textOf(tokens)})
	}
}

// simple reads a statement that ends with its semicolon.
func (c *cutter) simple(tokens []sqltext.Token) {
	rest := tokens[1:]
	switch word := strings.ToLower(string(c.Bytes(tokens[0]))); word {
	case "end", "null":
	case "get":
		c.spoil(rest)
		c.storesUnknown(rest)
	case "perform", "assert":
		c.pieces = append(c.pieces, piece{sql: "select " + c.textOf(rest)})
	case "exit", "continue":
		_, condition := c.until(rest, "when")
		c.expression(drop(condition, 1))
	case "return":
		switch {
		case c.starts(rest, "query") && len(rest) > 1:
			c.query(rest[1:])
		case c.starts(rest, "next"):
			c.result(rest[1:])
		default:
			c.result(rest)
		}
	case "raise":
		c.raise(rest)
	case "open":
		c.flags |= PrimaryOnly | fetches // the cursor lasts as long as the transaction
		if head, query := c.until(rest, "for"); len(query) > 0 {
			c.query(query[1:])
		} else {
			c.cursorArguments(drop(head, 1))
		}
	case "fetch", "move", "close":
		c.flags |= PrimaryOnly | fetches
		c.spoil(rest)
		c.storesUnknown(rest)
		if count, from := c.until(rest, "from", "in"); len(from) > 0 && len(count) > 1 && !c.Is(count[1], "all") {
			if c.starts(count, "absolute", "relative", "forward", "backward") {
				count = count[1:]
			}
			c.expression(count)
		}
	default:
		if word == "call" {
			c.spoil(rest)
			c.storesUnknown(rest)
		}
		c.query(tokens)
	}
}

func (c *cutter) result(value []sqltext.Token) {
	if c.expression(value); len(value) > 0 {
		c.stores(nil)
	}
}

func (c *cutter) raise(tokens []sqltext.Token) {
	if c.starts(tokens, "debug", "log", "info", "notice", "warning", "exception") {
		c.notices = c.notices || !c.starts(tokens, "exception")
		tokens = tokens[1:]
	}
	message, options := c.until(tokens, "using")
	_, values := c.until(message, ",")
	c.expression(drop(values, 1))
	for len(options) > 0 {
		var option []sqltext.Token
		option, options = c.until(options[1:], ",")
		c.expression(drop(option, 2))
	}
}

// query reads an SQL statement, or an EXECUTE that makes one.
func (c *cutter) query(tokens []sqltext.Token) {
	before, after := c.withoutInto(tokens)
	targets := tokens[len(before) : len(tokens)-len(after)]
	if !c.starts(before, "execute") {
		p := piece{sql: c.textOf(before) + " " + c.textOf(after)}
		if len(targets) == 2 && targets[1].IsName() {
			p.assigns = c.Name(targets[1])
		} else {
			c.spoil(targets)
		}
		if c.pieces = append(c.pieces, p); len(targets) > 1 && c.Is(targets[1], "strict") {
			c.stores(targets[2:])
		} else if len(targets) > 1 {
			c.stores(targets[1:])
		}
		return
	}
	c.spoil(targets)
	c.storesUnknown(targets)
	command, values := c.until(before[1:], "using")
	c.pieces = append(c.pieces, piece{sql: "select " + c.textOf(command), executes: true})
	c.expression(drop(values, 1))
	c.expression(drop(after, 1))
}

// withoutInto returns the tokens on either side of INTO and its variables.
func (c *cutter) withoutInto(tokens []sqltext.Token) (before, after []sqltext.Token) {
	for i := 1; i < len(tokens) && !c.Is(tokens[0], "import"); i++ {
		if !c.Is(tokens[i], "into") || c.Is(tokens[i-1], "insert", "merge") {
			continue
		}
		after = tokens[i+1:]
		if c.starts(after, "strict") {
			after = after[1:]
		}
		for after = drop(after, 1); c.starts(after, ".", ","); {
			after = drop(after, 2)
		}
		return tokens[:i], after
	}
	return tokens, nil
}
