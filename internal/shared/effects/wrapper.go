package effects

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"holdfast/internal/shared/sqltext"
)

// A wrapper is a function whose effects may depend on its arguments, such as
//
//	set_context(name, value) = set_config('app.' || name, value, false)
//
// By itself it is Opaque, or computes the name of a setting, so each call is analysed with the arguments it gives.
type wrapper struct {
	Params   []string `json:"p"` // names, which may be empty
	SQL      string   `json:"sql,omitempty"`
	PLpgSQL  string   `json:"pl,omitempty"`
	Rest     nodeID   `json:"r,omitempty"` // all that the function does beside its body
	Texts    []bool   `json:"t,omitempty"` // for each parameter, whether a bound value reaches it as the client spelt it
	Prefixes []string `json:"x,omitempty"` // how the names begin that it seems to read by a parameter, telling NULL from empty

	once    sync.Once
	depends bool // on its arguments
}

// maxWrapperWork is the work after which an analysis follows no more wrappers,
// since wrappers that call each other take exponential time.
const maxWrapperWork = 1 << 20

// mayWrap finds the bodies that are worth keeping as wrappers.
var mayWrap = regexp.MustCompile(`(?i)set_config|set_limit|execute|current_setting"?\s*\(\s*(?:[^'\s]|'[^']*'\s*[^,)\s])`)

var mayExecute = regexp.MustCompile(`(?i)execute`)

// textParameters gives wrapper.Texts for the types of a function's parameters. Dynamic SQL follows no bound value.
func textParameters(types, body string) (texts []bool) {
	if mayExecute.MatchString(body) {
		return nil
	}
	for name := range strings.FieldsSeq(types) {
		texts = append(texts, name == "text" || name == "varchar")
	}
	return texts
}

// mayNameColumns finds the SQL bodies in which a column could hide a parameter.
var mayNameColumns = regexp.MustCompile(`(?i)\b(from|into|update)\b`)

// needsArguments tells whether the body is Opaque, or computes a name that matters, when its arguments are unknown.
// Only then may they split the cache by their values.
func (f *wrapper) needsArguments(c *catalog) bool {
	f.once.Do(func() {
		w := walker{analysis: newAnalysis(c), src: &source{}, inCatalog: true}
		w.withoutWrappers = true
		w.sqlBody(f.SQL, nil)
		w.plpgsqlBody(f.PLpgSQL, nil)
		f.depends = w.Flags&(Opaque|setsAny) != 0 || slices.ContainsFunc(w.Gets, func(get Setting) bool { return get.Computed && !get.Lenient })
	})
	return f.depends
}

// callFunction notes a call of one of the catalog's functions.
func (w *walker) callFunction(f object, args arguments) {
	if f.Wrapper == nil || len(args) == 0 || w.withoutWrappers || w.nesting > maxNesting/2 || w.work > maxWrapperWork ||
		!w.mayTakeTime() || !f.Wrapper.needsArguments(w.catalog) {
		w.use(f.Node)
		return
	}
	params := variables{}
	for i, name := range f.Wrapper.Params {
		v := &variable{initial: func() []string { return args.texts(i) }, givenTame: args.at(i).tame, givenNotNull: args.at(i).notNull, textual: true}
		if bound := args.param(i); bound > 0 && i < len(f.Wrapper.Texts) && f.Wrapper.Texts[i] {
			v.initial = func() []string { return []string{boundHole + strconv.Itoa(bound) + sqltext.Hole} }
		}
		params["$"+strconv.Itoa(i+1)] = v
		if name != "" && !mayNameColumns.MatchString(f.Wrapper.SQL) {
			params[name] = v
		}
	}
	w.use(f.Wrapper.Rest)
	w.Entered = append(w.Entered, f.Node)
	declared := len(w.DeclaredIn)
	w.within(0, func(inner *walker) {
		inner.src, inner.inDDL, inner.inCatalog = &source{}, false, true
		inner.sqlBody(f.Wrapper.SQL, params)
		inner.plpgsqlBody(f.Wrapper.PLpgSQL, params)
	})
	for i := declared; i < len(w.DeclaredIn) && w.catalog.unit(f.Node).node(f.Node).switchesRole(); i++ {
		w.DeclaredIn[i].switched = true
	}
}

// boundHole, a parameter's number and a hole stand for a bound value in a wrapper.
const boundHole = sqltext.Hole + "$"

// boundName recognises a setting's name that is a constant and then a bound value.
func boundName(written string) (_ Setting, is bool) {
	prefix, rest, _ := strings.Cut(written, boundHole)
	number, closed := strings.CutSuffix(rest, sqltext.Hole)
	param, _ := strconv.Atoi(number) // anything else gives zero
	return Setting{Prefix: LowerASCII(prefix), Param: param}, closed && param > 0 && IsASCII(prefix)
}

// passing is a stored expression's call of a user's function, which may be a wrapper. An argument that is not a constant is a hole.
type passing struct {
	Function nodeID   `json:"f"`
	Args     []string `json:"a"`
}

// worthFollowing drops the calls of any function that is also called without a constant.
func worthFollowing(calls []passing) []passing {
	for _, call := range slices.Clone(calls) {
		if !slices.ContainsFunc(call.Args, func(arg string) bool { return arg != sqltext.Hole }) {
			calls = slices.DeleteFunc(calls, func(other passing) bool { return other.Function == call.Function })
		}
	}
	return calls
}

// wrapperAt returns the unit of a function, if it is a wrapper.
func (c *catalog) wrapperAt(id nodeID) *unit {
	if u := c.unit(id); u != nil && u.Wrapper != nil {
		return u
	}
	return nil
}

// passesToWrapper reports whether a node's stored expressions give constants to a wrapper.
func (c *catalog) passesToWrapper(n *node) bool {
	return slices.ContainsFunc(n.Passes, func(call passing) bool { return c.wrapperAt(call.Function) != nil })
}

// followPassed analyses those calls, and returns what else the node sets off.
func (w *walker) followPassed(n *node) (rest []nodeID) {
	rest = slices.Clone(n.Uses)
	for _, call := range n.Passes {
		if u := w.catalog.wrapperAt(call.Function); u != nil {
			w.names = append(w.names, u.Name)
			w.callFunction(object{Node: u.ID, Wrapper: u.Wrapper}, constantArguments(call.Args))
			rest = slices.DeleteFunc(rest, func(id nodeID) bool { return id == u.ID })
		}
	}
	return rest
}
