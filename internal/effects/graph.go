package effects

import (
	"slices"
	"strings"
)

// loader builds a snapshot's graph from the rows of the catalog. Objects that it
// has not seen, such as temporary ones, have node 0, which nothing is added to.
type loader struct {
	snapshot
	tables    map[uint32]table
	types     map[uint32]nodeID
	functions map[uint32]function
	bySymbol  map[string]uint32 // built-in functions by their C names
	bodies    map[[2]string]nodeID

	builtinNames, volatileNames []string
	libraries                   []string
	typeParts                   [][2]uint32 // a domain or array type, and its base or element
	domainDefaults              map[uint32][]byte
}

type table struct {
	index   int // in Relations
	kind    byte
	rowType uint32
}

type function struct {
	name      string
	language  string // empty if built in
	volatile  bool
	aggregate bool
	node      nodeID
	index     int // in Functions
}

func newLoader() *loader {
	l := &loader{
		snapshot: snapshot{Version: snapshotVersion, Nodes: make([]facts, 1)},
		tables:   map[uint32]table{}, types: map[uint32]nodeID{}, functions: make(map[uint32]function, 4096),
		bySymbol: make(map[string]uint32, 4096), domainDefaults: map[uint32][]byte{},
		bodies: map[[2]string]nodeID{}, libraries: []string{"plpgsql", "auto_explain"},
	}
	l.Always, l.DDL = l.newNode(), l.newNode()
	return l
}

func (l *loader) newNode() nodeID {
	l.Nodes = append(l.Nodes, facts{})
	return nodeID(len(l.Nodes) - 1)
}

func (l *loader) link(from, to nodeID) {
	if from != 0 && to != 0 && from != to {
		l.Nodes[from].Uses = append(l.Nodes[from].Uses, to)
	}
}

func (l *loader) flag(node nodeID, flags Flags) {
	if node != 0 {
		l.Nodes[node].Flags |= flags
	}
}

func (l *loader) action(relation uint32, a action) nodeID {
	if t, ok := l.tables[relation]; ok {
		return l.Relations[t.index].Actions[a]
	}
	return 0
}

func (l *loader) typeNode(oid uint32) nodeID { return l.types[oid] }

// addTree adds a stored tree to node, and returns the relations that it reads.
func (l *loader) addTree(node nodeID, tree []byte) []uint32 {
	if node == 0 || len(tree) == 0 {
		return nil
	}
	return l.readTree(node, tree)
}

// addDefault returns a new node for the default of a column of a known relation.
func (l *loader) addDefault(relation uint32, column string) nodeID {
	node := l.newNode()
	r := &l.Relations[l.tables[relation].index]
	if !IsASCII(column) && !l.UTF8 {
		column = ""
	}
	r.Defaults = append(r.Defaults, object{Name: column, Node: node})
	l.link(r.Actions[actDefaults], node)
	return node
}

// useFunction notes that node calls a function with arguments that are not known.
func (l *loader) useFunction(node nodeID, oid uint32) {
	f, ok := l.functions[oid]
	if node == 0 || oid == 0 {
		return
	}
	switch {
	case !ok:
		l.flag(node, Unknown)
	case f.language == "":
		l.flag(node, builtinEffects(f.name, f.volatile))
	}
	l.link(node, f.node)
	if argumentsMatter[f.name] != 0 {
		l.Nodes[node].Calls = append(l.Nodes[node].Calls, storedCall{Name: f.name})
	}
}

// useImplied is useFunction for the function behind an operator or a cast. C code
// that is not volatile is trusted here, as the server's own indexes trust it;
// otherwise one extension's = would hide every read.
func (l *loader) useImplied(node nodeID, oid uint32) {
	switch f := l.functions[oid]; {
	case f.language == "c" && !f.volatile:
	case f.language == "c" && l.Nodes[f.node].Flags == Unknown:
		l.flag(node, notProven)
	default:
		l.useFunction(node, oid)
	}
}

// indexSupport notes a function of an operator class, which sorts can run too.
func (l *loader) indexSupport(r row) {
	if l.functions[r.oid(0)].language != "c" {
		l.implyForTypes(r.oid(0), r.oid(1), r.oid(2))
	}
}

// implyForTypes notes a function that can run, without being named, wherever
// there is a value of one of these types.
func (l *loader) implyForTypes(function uint32, types ...uint32) {
	if !slices.ContainsFunc(types, func(oid uint32) bool { return oid >= firstUserOID }) {
		l.useImplied(l.Always, function)
	}
	for _, oid := range types {
		l.useImplied(l.typeNode(oid), function)
	}
}

func (l *loader) declareFunction(r row) {
	f := function{name: r.text(1), language: r.text(2), volatile: r.flag(3), aggregate: r.flag(5), node: l.newNode(), index: len(l.Functions)}
	l.functions[r.oid(0)] = f
	l.Functions = append(l.Functions, object{Name: f.name, Node: f.node, Unary: r.flag(4), OfRow: r.flag(4) && r.flag(6)})
}

func (l *loader) defineFunction(r row) {
	f, ok := l.functions[r.oid(0)]
	if !ok {
		return
	}
	var body facts
	switch source := r.text(1); {
	case f.aggregate:
	case r[3] != nil:
		l.addTree(f.node, r[3])
	case f.language == "sql":
		body.SQL = source
	case f.language == "plpgsql":
		body.PLpgSQL = source
	case f.language == "internal" && l.bySymbol[source] != 0:
		l.useFunction(f.node, l.bySymbol[source])
	case f.language == "c":
		l.defineCFunction(f, libraryName(r.text(2)), source)
	default:
		l.flag(f.node, Unknown)
	}
	rest := l.newNode()
	l.link(f.node, rest)
	l.link(f.node, l.bodyNode(body))
	if r[7] != nil && mayWrap.MatchString(body.SQL+body.PLpgSQL) {
		l.Functions[f.index].Wrapper = &wrapper{Params: strings.Split(r.text(7), "\x01"), SQL: body.SQL, PLpgSQL: body.PLpgSQL, Rest: rest}
	}
	l.addTree(rest, r[4])
	for clause := range strings.SplitSeq(r.text(5), "\x01") {
		if name, _, _ := strings.Cut(strings.ToLower(clause), "="); routineSetting(name) {
			l.addSetting(rest, Setting{Name: name, Local: true})
		}
	}
	for oid := range strings.FieldsSeq(r.text(6)) {
		l.link(rest, l.typeNode(parseOID(oid)))
	}
}

// bodyNode gives equal bodies one node, since each tenant's schema may have a copy.
func (l *loader) bodyNode(body facts) nodeID {
	key := [2]string{body.SQL, body.PLpgSQL}
	if l.bodies[key] == 0 {
		l.bodies[key] = l.newNode()
		l.Nodes[l.bodies[key]] = body
	}
	return l.bodies[key]
}

func (l *loader) addSetting(node nodeID, s Setting) {
	l.flag(node, PrimaryOnly)
	l.Nodes[node].Sets = append(l.Nodes[node].Sets, s)
}

func (l *loader) defineCFunction(f function, library, symbol string) {
	if !slices.Contains(l.libraries, library) {
		l.libraries = append(l.libraries, library)
	}
	flags, known := libraryFlags[library]
	switch {
	case !known && f.volatile:
		flags = Unknown
	case !known:
		flags = notProven | TransactionTime
	case library == "pg_trgm" && symbol == "set_limit":
		l.addSetting(f.node, Setting{Name: "pg_trgm.similarity_threshold"})
	case strings.HasPrefix(symbol, "crosstab") && argumentsMatter[f.name] == 0:
		flags = notProven // a user's own name for it
	}
	l.flag(f.node, flags|symbolFlags[symbol])
}

func (l *loader) aggregate(r row) {
	for i := 1; i < len(r); i++ {
		l.useFunction(l.functions[r.oid(0)].node, r.oid(i))
	}
}

// comparisons can run unnamed, for IN, BETWEEN, CASE, joins and sorts.
var comparisons = setOf("= <> < > <= >=")

func (l *loader) operator(r row) {
	if comparisons[r.text(0)] {
		l.implyForTypes(r.oid(1), r.oid(2), r.oid(3))
		return
	}
	node := l.newNode()
	l.Operators = append(l.Operators, object{Name: r.text(0), Node: node})
	l.useImplied(node, r.oid(1))
}

func (l *loader) cast(r row) {
	if explicit := r.flag(3); !explicit {
		// It runs only where there is a value of its source type.
		if r.oid(1) >= firstUserOID {
			l.implyForTypes(r.oid(0), r.oid(1))
		} else {
			l.implyForTypes(r.oid(0), r.oid(2))
		}
		return
	}
	node := l.typeNode(r.oid(2))
	if node == 0 && r.oid(2) < firstUserOID {
		node = l.newNode()
		l.Types = append(l.Types, object{Name: r.text(4), Node: node})
	}
	l.useImplied(node, r.oid(0))
}

// finish completes the graph, and drops the nodes from which no effect is reached.
func (l *loader) finish() *snapshot {
	for _, pair := range l.typeParts {
		l.link(l.typeNode(pair[0]), l.typeNode(pair[1]))
	}
	for _, t := range l.tables {
		l.link(l.Relations[t.index].Actions[actRead], l.typeNode(t.rowType))
	}
	l.Builtins, l.Volatile = joinDistinct(l.builtinNames), joinDistinct(l.volatileNames)
	l.ModulePrefixes = strings.Fields(joinDistinct(l.ModulePrefixes))

	renumbered := make([]nodeID, len(l.Nodes))
	kept := make([]facts, 1)
	for id, live := range l.liveNodes() {
		if live {
			renumbered[id] = nodeID(len(kept))
			kept = append(kept, l.Nodes[id])
		}
	}
	for i := range kept {
		uses := kept[i].Uses
		for j, id := range uses {
			uses[j] = renumbered[id]
		}
		slices.Sort(uses)
		kept[i].Uses = slices.DeleteFunc(slices.Compact(uses), func(id nodeID) bool { return id == 0 })
	}
	l.Nodes = kept
	l.eachLink(func(id *nodeID) { *id = renumbered[*id] })
	idle := func(o object) bool { return o.Node == 0 }
	l.Operators = slices.DeleteFunc(l.Operators, idle)
	for i := range l.Relations {
		l.Relations[i].Defaults = slices.DeleteFunc(l.Relations[i].Defaults, idle)
	}
	// A type can be called like a function, but not a table's row type or an array.
	rowTypes := map[string]bool{}
	for _, r := range l.Relations {
		rowTypes[r.Name] = true
	}
	l.Types = slices.DeleteFunc(l.Types, func(o object) bool { return idle(o) && (rowTypes[o.Name] || strings.HasPrefix(o.Name, "_")) })
	return &l.snapshot
}

func (l *loader) liveNodes() []bool {
	live := make([]bool, len(l.Nodes))
	users := make([][]nodeID, len(l.Nodes))
	var pending []nodeID
	for id, f := range l.Nodes {
		for _, used := range f.Uses {
			users[used] = append(users[used], nodeID(id))
		}
		if f.Flags != 0 || f.hasCode() {
			pending = append(pending, nodeID(id))
		}
	}
	for len(pending) > 0 {
		id := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; !live[id] {
			live[id] = true
			pending = append(pending, users[id]...)
		}
	}
	return live
}

func joinDistinct(names []string) string {
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " ")
}
