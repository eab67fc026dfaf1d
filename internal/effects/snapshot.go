package effects

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"
)

const snapshotVersion = 1

// snapshot is the catalog as a graph. A node says what one use of one object
// does by itself, and which other nodes it sets off. Names lead into the graph.
type snapshot struct {
	Version int
	Server  int  `json:",omitempty"` // PostgreSQL's major version
	UTF8    bool `json:",omitempty"` // otherwise only the ASCII start of a name can be compared

	// Builtins lists PostgreSQL's own functions and types, between spaces, and
	// Volatile the functions among them that are so labelled. If Builtins is
	// empty, the engine has no functions but PostgreSQL's and those in Functions.
	Builtins string `json:",omitempty"`
	Volatile string `json:",omitempty"`

	Nodes     []facts
	Relations []relation `json:",omitempty"`
	Functions []object   `json:",omitempty"`
	Types     []object   `json:",omitempty"`
	Operators []object   `json:",omitempty"`
	Always    nodeID     `json:",omitempty"` // casts and comparisons that any expression may use
	DDL       nodeID     `json:",omitempty"` // event triggers

	UnloggedSequence bool     `json:",omitempty"`
	ModulePrefixes   []string `json:",omitempty"` // of the settings that modules own
	UnknownModule    bool     `json:",omitempty"` // a module may own any setting
}

// nodeID is an index into snapshot.Nodes. Node 0 does nothing.
type nodeID int32

// facts is what something does by itself.
type facts struct {
	Flags     Flags     `json:"f,omitempty"`
	Isolation Isolation `json:"i,omitempty"`
	Sets      []Setting `json:"s,omitempty"`
	Gets      []Setting `json:"g,omitempty"`
	Sequences []uint32  `json:"q,omitempty"`
	Uses      []nodeID  `json:"u,omitempty"`

	// These are analysed when a statement first reaches the node.
	Calls   []storedCall `json:"c,omitempty"`
	SQL     string       `json:"sql,omitempty"`
	PLpgSQL string       `json:"pl,omitempty"`
}

// storedCall is a call, in a stored expression, of a function whose arguments
// matter. An argument that is not a constant is a hole.
type storedCall struct {
	Name string
	Args []string
}

// An action is one way to use a relation.
type action uint8

const (
	actRead action = iota
	actInsert
	actUpdate
	actDelete
	actTruncate
	actDefaults // compute every column's default
	actCheck    // compute its constraints, indexes and generated columns
	actRefresh  // run a materialized view's query
	actAdvance  // nextval or setval
	actionCount
)

type relation struct {
	Schema   string              `json:"s,omitempty"`
	Name     string              `json:"n"`
	Actions  [actionCount]nodeID `json:"a,omitzero"`
	Defaults []object            `json:"d,omitempty"` // by column
}

type object struct {
	Name  string `json:"n"`
	Node  nodeID `json:"d,omitempty"`
	Unary bool   `json:"u,omitempty"` // a function that can be written as a column
	OfRow bool   `json:"r,omitempty"` // and can take a table's row

	Wrapper *wrapper `json:"w,omitempty"`
}

// Table describes a table of an engine that has no pg_catalog.
type Table struct {
	Name      string
	Sequences []uint32 // OIDs of the sequences that its defaults advance
}

// Sequence describes a sequence of an engine that has no pg_catalog.
type Sequence struct {
	Name string
	OID  uint32
}

// Function describes a function of an engine that has no pg_catalog. One that
// has the name of a PostgreSQL function with effects gets those as well.
type Function struct {
	Name  string
	Flags Flags
}

// BuildCatalog makes a snapshot for an engine that has no pg_catalog and no
// schemas. PostgreSQL's own functions need not be listed. The same arguments, in
// the same order, give the same bytes.
func BuildCatalog(tables []Table, sequences []Sequence, functions []Function) []byte {
	s := snapshot{Version: snapshotVersion, UTF8: true, Nodes: make([]facts, 1)}
	add := func(f facts) nodeID {
		s.Nodes = append(s.Nodes, f)
		return nodeID(len(s.Nodes) - 1)
	}
	for _, t := range tables {
		r := relation{Name: t.Name}
		if len(t.Sequences) > 0 {
			r.Actions[actDefaults] = add(facts{Flags: advances, Sequences: t.Sequences})
			r.Defaults = []object{{Node: r.Actions[actDefaults]}}
		}
		s.Relations = append(s.Relations, r)
	}
	for _, q := range sequences {
		r := relation{Name: q.Name}
		r.Actions[actRead] = add(facts{Flags: PrimaryOnly})
		r.Actions[actAdvance] = add(facts{Flags: advances, Sequences: []uint32{q.OID}})
		s.Relations = append(s.Relations, r)
	}
	for _, f := range functions {
		s.Functions = append(s.Functions, object{Name: f.Name, Node: add(facts{Flags: f.Flags})})
	}
	return s.encode()
}

func (s *snapshot) encode() []byte {
	data, _ := json.Marshal(s) // no field can fail
	return data
}

// catalog is a snapshot with indexes.
type catalog struct {
	snapshot
	typeHasEffects  map[string]bool // an array's count as its element's
	castsToBuiltins bool            // one of keywordTypes has effects

	relations      index[*relation]
	functions      index[object]
	types          index[object]
	operators      index[object]
	builtins       map[string]bool // true if volatile
	modulePrefixes map[string]bool
	schemas        map[string]bool // those that hold a relation
	telling        map[string]bool // functions whose arguments may be read
	states         []nodeState
}

// nodeState guards a node's facts, which change once, when its code is analysed.
type nodeState struct {
	analyse sync.Once
	ready   atomic.Bool
}

func (f *facts) hasCode() bool { return f.Calls != nil || f.SQL != "" || f.PLpgSQL != "" }

func openCatalog(data []byte) (*catalog, error) {
	c := &catalog{relations: index[*relation]{}, builtins: map[string]bool{}, modulePrefixes: map[string]bool{}, schemas: map[string]bool{}}
	err := json.Unmarshal(data, &c.snapshot)
	if c.Version > snapshotVersion {
		return nil, fmt.Errorf("catalog snapshot has format %d, and this Holdfast reads format %d", c.Version, snapshotVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read catalog snapshot: %w", err)
	}
	if c.Version != snapshotVersion || !c.linksAreValid() {
		return nil, errors.New("catalog snapshot is damaged")
	}
	for i := range c.Relations {
		r := &c.Relations[i]
		c.relations[r.Name], c.schemas[r.Schema] = append(c.relations[r.Name], r), true
	}
	c.functions, c.types, c.operators = indexOf(c.Functions), indexOf(c.Types), indexOf(c.Operators)
	for name := range strings.FieldsSeq(c.Builtins) {
		c.builtins[name] = false
	}
	for name := range strings.FieldsSeq(c.Volatile) {
		c.builtins[name] = true
	}
	for _, prefix := range c.ModulePrefixes {
		c.modulePrefixes[prefix] = true
	}
	c.typeHasEffects = map[string]bool{}
	for _, t := range c.Types {
		if name := strings.TrimPrefix(t.Name, "_"); t.Node != 0 {
			c.typeHasEffects[t.Name], c.typeHasEffects[name] = true, true
			c.castsToBuiltins = c.castsToBuiltins || keywordTypes[name]
		}
	}
	c.telling = map[string]bool{}
	for name := range argumentsMatter {
		c.telling[name] = true
	}
	for _, f := range c.Functions {
		if f.Wrapper != nil {
			c.telling[f.Name] = true
		}
	}
	c.states = make([]nodeState, len(c.Nodes))
	for id := range c.Nodes {
		c.states[id].ready.Store(!c.Nodes[id].hasCode())
	}
	return c, nil
}

// eachLink calls visit with every place outside the nodes that refers to one.
func (s *snapshot) eachLink(visit func(*nodeID)) {
	visit(&s.Always)
	visit(&s.DDL)
	lists := [][]object{s.Functions, s.Types, s.Operators}
	for i := range s.Relations {
		r := &s.Relations[i]
		for a := range r.Actions {
			visit(&r.Actions[a])
		}
		lists = append(lists, r.Defaults)
	}
	for _, list := range lists {
		for i := range list {
			if visit(&list[i].Node); list[i].Wrapper != nil {
				visit(&list[i].Wrapper.Rest)
			}
		}
	}
}

func (s *snapshot) linksAreValid() bool {
	broken := func(id nodeID) bool { return id < 0 || int(id) >= len(s.Nodes) }
	valid := !slices.ContainsFunc(s.Nodes, func(f facts) bool { return slices.ContainsFunc(f.Uses, broken) })
	s.eachLink(func(id *nodeID) { valid = valid && !broken(*id) })
	return valid
}

// node returns a node's facts, with its calls and body analysed.
func (c *catalog) node(id nodeID) *facts {
	f, state := &c.Nodes[id], &c.states[id]
	if state.ready.Load() {
		return f
	}
	state.analyse.Do(func() {
		w := walker{analysis: newAnalysis(c), facts: *f, src: &source{}, inCatalog: true}
		for _, call := range f.Calls {
			w.callWith(call.Name, constantArguments(call.Args))
		}
		w.sqlBody(f.SQL, nil)
		w.plpgsqlBody(f.PLpgSQL, nil)
		*f = w.facts
		state.ready.Store(true)
	})
	return f
}

// index finds objects by name.
type index[T any] map[string][]T

func indexOf(objects []object) index[object] {
	x := index[object]{}
	for _, o := range objects {
		x[o.Name] = append(x[o.Name], o)
	}
	return x
}

// find returns the objects that name may stand for. A name with a hole stands
// for all that start alike. So does one that leaves ASCII, unless comparable
// says that both sides are in UTF-8.
func (x index[T]) find(name string, comparable bool) []T {
	prefix := name[:asciiPrefix(name)]
	hasHole := strings.Contains(name, hole)
	if !hasHole && (prefix == name || comparable && utf8.ValidString(name)) || len(prefix) >= maxNameLength {
		return x[strings.ToValidUTF8(name[:min(len(name), maxNameLength)], "")]
	}
	var names []string
	for candidate := range x {
		if rest, ok := strings.CutPrefix(candidate, prefix); ok && (hasHole || rest != "" && !IsASCII(rest[:1])) {
			names = append(names, candidate)
		}
	}
	slices.Sort(names)
	var found []T
	for _, candidate := range names {
		found = append(found, x[candidate]...)
	}
	return found
}
