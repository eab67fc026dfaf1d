package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A backend plans a domain's checks, an index's expressions and a partition key once, for whichever session first needs
// them, and no SQL makes it forget the result. The planner replaces the call of an SQL function by its body, and that
// of an immutable function by its value if the arguments are constants. So those can hold something of that session.

// Kept is what such expressions of a statement's may hold.
type Kept struct {
	Settings bool // those by which a constant is read or shown
	Role     bool
	Path     bool       // all of the search path
	Moment   bool       // the time, a row or a setting that was read, or anything else that no other session has in common
	Among    [][]string // for each name that the search path resolves, the schemas that have it
	// Functions stands for those whose definitions are in them, for Analyzer.Meaning. The server does not notice that one is replaced.
	Functions []string
}

// application is a call of a user's function, as the planner sees it. Without one, it stands for a built-in one whose value may follow a setting.
type application struct {
	Function nodeID `json:"f"`
	Given    given  `json:"g,omitempty"`
	Shown    bool   `json:"s,omitempty"` // a setting decides how one of those constants is written as text
}

// given says how many of its arguments are constants.
type given uint8

const (
	givenNone given = iota
	givenSome
	givenAll
)

func givenOf[Arg any](args []Arg, isConstant func(Arg) bool) given {
	switch {
	case !slices.ContainsFunc(args, func(arg Arg) bool { return !isConstant(arg) }):
		return givenAll
	case slices.ContainsFunc(args, isConstant):
		return givenSome
	}
	return givenNone
}

// addPlannedTree is addTree for one that the planner simplifies. The holders are told of its calls.
func (l *loader) addPlannedTree(node nodeID, tree []byte, holders ...nodeID) {
	if l.units[node.unit()] == nil {
		return
	}
	applied := l.readTree(node, tree).applied
	for _, id := range holders {
		l.node(id).Applies = append(l.node(id).Applies, applied...)
	}
}

// noteApplied takes a node of a stored tree that has been read to its end.
func (r *treeReader) noteApplied(n treeNode) {
	if id := userNode(ofFunction, max(n.function, n.operator), functionCall); id != 0 {
		shown := slices.ContainsFunc(n.args, func(arg treeNode) bool { return !arg.varies && !shownAlike[arg.dataType] })
		r.applied = append(r.applied, application{id, givenOf(n.args, func(arg treeNode) bool { return !arg.varies }), shown})
	}
	// The functions that turn values into text are labelled immutable, and || of text with another type is inlined as one.
	if !n.varies && (n.tag == "COERCEVIAIO" || r.functions[n.operator].stable && strings.HasSuffix(r.functions[n.operator].name, "cat")) || r.isComputed(n) {
		r.applied = append(r.applied, application{})
	}
}

// shownAlike are the types of booleans, integers, numeric and text.
var shownAlike = map[uint32]bool{typeBool: true, 20: true, 21: true, 23: true, 1700: true, typeText: true, typeVarchar: true}

// noteApplied takes a call in the text of an SQL function.
func (w *walker) noteApplied(call *pg.FuncCall) {
	_, name := w.qualified(call.Funcname)
	for _, f := range w.find(name).functions {
		w.Applies = append(w.Applies, application{Function: f.Node, Given: givenOf(call.Args, mayBeConstant)})
	}
}

func mayBeConstant(node *pg.Node) bool {
	switch n := node.GetNode().(type) {
	case *pg.Node_FuncCall:
		return givenOf(n.FuncCall.Args, mayBeConstant) == givenAll
	case *pg.Node_TypeCast:
		return mayBeConstant(n.TypeCast.Arg)
	case *pg.Node_NamedArgExpr:
		return mayBeConstant(n.NamedArgExpr.Arg)
	case *pg.Node_AExpr:
		return mayBeConstant(n.AExpr.Lexpr) && mayBeConstant(n.AExpr.Rexpr)
	}
	return isFolded(node)
}

// keeping works out a Kept.
type keeping struct {
	*walker
	Kept
	seen map[application]bool
}

// settleKept takes the calls in those expressions, and the code that the statement runs. It returns nil if the planner leaves all those calls as they are.
func (w *walker) settleKept(applied []application, switching, running []*node) *Kept {
	k := keeping{walker: w, seen: map[application]bool{}}
	for _, call := range applied {
		k.apply(call)
	}
	slices.SortFunc(k.Among, slices.Compare)
	k.Among = slices.CompactFunc(k.Among, slices.Equal)
	// The first to need them may be a function that has settings or a role of its own.
	chooses := slices.ContainsFunc(k.Among, func(schemas []string) bool { return len(schemas) > 1 })
	for _, function := range switching {
		k.Moment = k.Moment || slices.ContainsFunc(function.Switches, func(s Switch) bool { return chooses || k.Path || s.Name == "role" && k.Role })
	}
	k.Moment = k.Moment || k.Settings && slices.ContainsFunc(running, func(n *node) bool { return n.Traits&hasSetClause != 0 })
	if k.Functions = sortedOnce(k.Functions); len(k.Functions) == 0 {
		return nil
	}
	return new(k.Kept)
}

func (k *keeping) apply(call application) {
	if call.Function == 0 {
		k.Settings, k.Functions = true, append(k.Functions, functionMark)
		return
	}
	u := k.catalog.unit(call.Function)
	if u == nil || k.seen[call] {
		return
	}
	k.seen[call] = true
	switch function, rest := u.node(u.ID), u.node(u.ID.at(functionRest)); {
	case function == nil || rest == nil || !rest.interpreted():
	case rest.Flags&immutable != 0 && call.Given == givenAll:
		k.compute(function)
	case rest.Flags&inlinable != 0 && function.Switches == nil && rest.Traits&hasSetClause == 0:
		k.inline(function, rest, call)
	}
}

// compute takes a function whose value may be kept.
func (k *keeping) compute(function *node) {
	const impure = Writes | PrimaryOnly | Outside | Opaque | TransactionTime | ReadsAnySetting | wavers | unseen
	k.Settings = true
	k.follow([]nodeID{function.ID}, func(n *node, f *facts) {
		if u := k.catalog.unit(n.ID); n.ID.kind() == ofFunction && u != nil && u.node(u.ID.at(functionRest)) != nil {
			k.noteFunction(u.node(u.ID.at(functionRest)))
		}
		k.Moment = k.Moment || readsRelation(f) || f.Flags&impure != 0 || len(f.Gets)+len(f.GetsOwn) > 0
		if calls := k.read(n, f); calls || f.Traits&AsksSchema != 0 || slices.Contains(f.Uses, looksUpNames) {
			k.Path, k.Role = true, true
		}
	})
}

// inline takes a function whose body may be kept. One that reads a table is always called instead.
func (k *keeping) inline(function, rest *node, outer application) {
	body := function
	for _, id := range function.Uses {
		if u := k.catalog.unit(id); id.kind() == ofBody && u != nil && u.node(id) != nil {
			body = u.node(id)
		}
	}
	f := k.factsOf(body)
	if f == nil || readsRelation(f) {
		return
	}
	k.Settings = k.Settings || outer.Shown || f.Traits&FoldsSetting != 0
	k.noteFunction(rest)
	k.read(body, f)
	for _, call := range slices.Concat(f.Applies, rest.Applies) {
		if outer.Given != givenNone { // any of its arguments may be one of those constants
			call.Given = givenAll
		}
		k.apply(call)
	}
}

// noteFunction takes the rest of one. The right to execute it is not checked again once it is inlined.
func (k *keeping) noteFunction(rest *node) {
	k.Role = k.Role || rest.Flags&inlinable != 0 && !rest.OpenToAll
	k.Functions = append(k.Functions, functionMark+k.catalog.unit(rest.ID).Name)
}

// functionMark is ahead of the name in each of Kept.Functions.
const functionMark = "\x01"

func (c *catalog) definitionsOf(name string) (m Meaning) {
	for _, f := range c.named(name).functions {
		m.Hash += c.unit(f.Node).Source
	}
	return m
}

func readsRelation(f *facts) bool {
	return slices.ContainsFunc(f.Uses, func(id nodeID) bool { return id.kind() == ofRelation && id.slot() == actRead })
}

// read takes the text of a body, which is parsed under the session's settings and search path.
// It reports whether that may call a stable built-in function, whose value can follow anything of the session's.
func (k *keeping) read(body *node, f *facts) (callsStable bool) {
	k.Moment = k.Moment || f.Traits&PlansByMoment != 0
	bare := map[string]bool{}
	s := sqltext.Scanner{Text: []byte(body.SQL + body.PLpgSQL)}
	var previous sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		if k.Role = k.Role || s.Is(t, "current_user", "session_user", "current_role", "user"); t.IsName() && !s.Is(previous, ".") {
			bare[s.Name(t)] = true
		}
		k.Path = k.Path || s.Is(t, "regclass", "regtype", "regproc", "regprocedure")
		if s.Is(t, "(") && previous.IsName() {
			name := s.Name(previous)
			callsStable = callsStable || k.catalog.stable[name] && !neverFolded[name] && !slices.Contains(pureBuiltins, name)
		}
	}
	homes := map[string][]string{}
	for _, id := range slices.Concat(f.Uses, f.Entered) {
		if u := k.catalog.unit(id); u != nil && (id.kind() == ofFunction || id.kind() == ofType) && bare[u.Name] {
			homes[u.Name] = append(homes[u.Name], k.catalog.homeOf(u))
		}
	}
	for _, schemas := range homes {
		k.Among = append(k.Among, sortedOnce(schemas))
	}
	return callsStable
}

// FindsAmong returns those of one of Kept.Among to which a search path leads, in its order, and whether the role has a say in that.
func (a *Analyzer) FindsAmong(schemas []string, path string) (found string, byRole bool) {
	ofRole := slices.ContainsFunc(schemas, func(schema string) bool { return slices.Contains(a.catalog.RoleSchemas, schema) })
	known := schemasOf(path, func(name string) bool { return name == "$user" && ofRole || slices.Contains(schemas, name) })
	return strings.Join(known, ","), len(known) > 1 || slices.Contains(known, "$user")
}
