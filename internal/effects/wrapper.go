package effects

import (
	"regexp"
	"strconv"
	"sync"
)

// A wrapper is a function whose effects may depend on its arguments, such as
//
//	set_context(name, value) = set_config('app.' || name, value, false)
//
// By itself it is Opaque, so each call is analysed with the arguments it gives.
type wrapper struct {
	Params  []string `json:"p"` // names, which may be empty
	SQL     string   `json:"sql,omitempty"`
	PLpgSQL string   `json:"pl,omitempty"`
	Rest    nodeID   `json:"r,omitempty"` // all that the function does beside its body

	once   sync.Once
	opaque bool
}

// maxWrapperWork is the work after which an analysis follows no more wrappers,
// since wrappers that call each other take exponential time.
const maxWrapperWork = 1 << 20

// mayWrap finds the bodies that are worth keeping as wrappers.
var mayWrap = regexp.MustCompile(`(?i)set_config|execute`)

// mayNameColumns finds the SQL bodies in which a column could hide a parameter.
var mayNameColumns = regexp.MustCompile(`(?i)\b(from|into|update)\b`)

// needsArguments tells whether the body is Opaque when its arguments are unknown.
// Only then may they split the cache by their values.
func (f *wrapper) needsArguments(c *catalog) bool {
	f.once.Do(func() {
		w := walker{analysis: newAnalysis(c), src: &source{}, inCatalog: true}
		w.withoutWrappers = true
		w.sqlBody(f.SQL, nil)
		w.plpgsqlBody(f.PLpgSQL, nil)
		f.opaque = w.Flags&Opaque != 0
	})
	return f.opaque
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
		v := &variable{initial: func() []string { return args.texts(i) }, givenTame: args.at(i).tame, textual: true}
		params["$"+strconv.Itoa(i+1)] = v
		if name != "" && !mayNameColumns.MatchString(f.Wrapper.SQL) {
			params[name] = v
		}
	}
	w.use(f.Wrapper.Rest)
	w.within(0, func(inner *walker) {
		inner.src, inner.inDDL, inner.inCatalog = &source{}, false, true
		inner.sqlBody(f.Wrapper.SQL, params)
		inner.plpgsqlBody(f.Wrapper.PLpgSQL, params)
	})
}
