package effects

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/effects/imports"
)

// loader builds some units from the rows of the catalog. A row adds only to
// those, and refers to other objects by OID, without knowing anything of them.
type loader struct {
	*builtins
	database
	units   map[nodeID]*unit
	nodes   map[nodeID]*node
	kinds   map[uint32]byte   // of the relations
	telling map[uint32]string // users' functions whose arguments matter
	fresh   map[nodeID]bool   // the nodes that call a function which isFresh

	uuidFunctions []uint32
	libraries     []string
	hasCFunction  bool
	guest         bool // see ReadAsGuest
	awaiting      []afterRead
}

// builtins is what does not change: what initdb has made, and each version of a library.
type builtins struct {
	functions               map[uint32]function
	bySymbol                map[string]uint32 // by their C names
	names, volatile, stable []string
	reaches                 map[libraryFile]imports.Reach
}

type function struct {
	name             string
	volatile, stable bool
}

func newLoader(b *builtins) *loader {
	return &loader{
		builtins: b, units: map[nodeID]*unit{}, nodes: map[nodeID]*node{}, kinds: map[uint32]byte{}, telling: map[uint32]string{},
		fresh: map[nodeID]bool{}, libraries: []string{"plpgsql", "auto_explain"},
	}
}

func (l *loader) newUnit(id nodeID, name string) *unit {
	l.units[id] = &unit{ID: id, Name: name}
	return l.units[id]
}

// node returns a node to add to. If its unit is not being loaded, that is lost.
func (l *loader) node(id nodeID) *node {
	n := l.nodes[id]
	if n == nil {
		n = &node{ID: id}
		l.nodes[id] = n
	}
	return n
}

func (l *loader) link(from, to nodeID) {
	if to != 0 && from != to {
		n := l.node(from)
		n.Uses = append(n.Uses, to)
	}
}

func (l *loader) flag(id nodeID, flags Flags) { l.node(id).Flags |= flags }

func (l *loader) action(relation uint32, a action) nodeID {
	if relation == 0 {
		return 0
	}
	return nodeOf(ofRelation, relation, a)
}

// userNode returns a node of an object, unless that is built in.
func userNode(k kind, oid uint32, slot action) nodeID {
	if oid < firstUserOID {
		return 0
	}
	return nodeOf(k, oid, slot)
}

// addTree adds a stored tree to node, and returns the relations that it reads.
func (l *loader) addTree(node nodeID, tree []byte) []uint32 {
	if l.units[node.unit()] == nil || len(tree) == 0 {
		return nil
	}
	return l.readTree(node, tree).relations
}

// addDefault returns the node for the default of a column. Column 0 has no name, and is never given.
func (l *loader) addDefault(relation uint32, number int, column string) nodeID {
	node := l.action(relation, actColumn+action(number))
	if !IsASCII(column) && !l.UTF8 {
		column = ""
	}
	if u := l.units[node.unit()]; u != nil {
		u.Defaults = append(u.Defaults, object{Name: column, Node: node})
	}
	return node
}

func (l *loader) functionName(oid uint32) string {
	return cmp.Or(l.functions[oid].name, l.telling[oid])
}

// useFunction notes that node calls a function with arguments that are not known.
func (l *loader) useFunction(node nodeID, oid uint32) {
	if f, builtin := l.functions[oid]; builtin {
		l.flag(node, builtinEffects(f.name, f.volatile)|inputFlags(f.name, f.stable))
		if triesLock(f.name) {
			l.flag(node, byChance)
		} else if isFresh(f.name) && (f.volatile || f.stable) {
			l.fresh[node] = true
		}
		l.link(node, builtinNode(f.name))
		l.link(node, clockNode(f.name))
	}
	if l.functions[oid].volatile && node.kind() == ofFunction {
		l.node(node).Traits |= callsVolatile
	}
	l.link(node, userNode(ofFunction, oid, functionCall))
	if name := l.functionName(oid); argumentsMatter[name] != 0 {
		l.node(node).Calls = append(l.node(node).Calls, storedCall{Name: name})
	}
}

// useImplied is useFunction for the function behind an operator or a cast.
func (l *loader) useImplied(node nodeID, oid uint32) {
	if oid < firstUserOID || l.telling[oid] != "" {
		l.useFunction(node, oid)
	} else {
		l.link(node, nodeOf(ofFunction, oid, functionImplied))
	}
}

// implyForTypes notes a function that can run, without being named, wherever
// there is a value of one of these types.
func (l *loader) implyForTypes(function uint32, p part, types ...uint32) {
	if !slices.ContainsFunc(types, func(oid uint32) bool { return oid >= firstUserOID }) {
		l.imply(l.Always, function, p)
	}
	for _, oid := range types {
		l.imply(userNode(ofDatabase, oid, databaseImplied), function, p)
	}
}

// maxBody is the longest source of a function that is analysed. Every proxy is sent it, and its statements wait for that.
const maxBody = 4 << 20

func (l *loader) function(r row) {
	u := l.newUnit(nodeOf(ofFunction, r.oid(0), functionCall), r.text(8))
	language, volatile, aggregate := r.text(9), r.flag(10), r.flag(12)
	u.Unary, u.OfRow, u.Varies = r.flag(11), r.flag(11) && r.flag(13), !r.flag(14)
	u.ReturnsSet = r.flag(22)
	u.Source = xxh3.HashString(r.text(3) + r.text(4) + r.text(5) + r.text(19))
	u.noteSignature(r.text(6), r.text(16), language != "sql" || r[7] != nil)
	u.noteSchema(r.oid(24))
	u.home = r.text(25)
	var body code
	switch source := r.text(1); {
	case aggregate:
	case r[3] != nil:
		l.addPlannedTree(u.ID, r[3], u.ID)
		l.flagIfFresh(u.ID, wavers)
	case len(r[1]) > maxBody:
		l.flag(u.ID, Unknown)
	case language == "sql":
		body.SQL = source
	case language == "plpgsql" && r.flag(15):
		body.PLpgSQL = withoutCopyOfNew(source)
	case language == "plpgsql":
		body.PLpgSQL = source
	case language == "internal" && l.bySymbol[source] != 0:
		l.useFunction(u.ID, l.bySymbol[source])
	case language == "c":
		l.defineCFunction(u, volatile, r.flag(20), libraryName(r.text(2)), source)
		l.noteLibraryReads(u.ID, r.text(2))
		if n := l.node(u.ID); n.Flags == statelessC && r.flag(15) {
			n.Traits |= SetsUnnamed
		} else if volatile {
			n.Traits |= callsVolatile
		} else if _, known := libraryFlags[libraryName(r.text(2))]; !known && u.Varies {
			l.noteStableC(u.ID)
		} else {
			l.ifLibrarySets(r.text(2), func() { l.noteStableC(u.ID) })
		}
	default:
		l.flag(u.ID, Unknown)
	}
	// Behind an operator or a cast, C code is trusted unless noteStableC says otherwise, or one extension's = would hide every read.
	switch implied, flags := u.ID.at(functionImplied), l.node(u.ID).Flags; {
	case language == "c" && !volatile:
		l.flag(implied, flags&runsCode)
	case language == "c" && (flags == Unknown || flags == statelessC):
		l.flag(implied, notProven)
		l.node(implied).Traits |= SetsUnnamed
	default:
		l.link(implied, u.ID)
	}
	rest := u.ID.at(functionRest)
	if language == "sql" || language == "plpgsql" {
		if l.flag(rest, runsCode); r.flag(14) {
			l.flag(rest, immutable)
		}
	}
	if language == "sql" {
		l.flag(rest, inlinable)
		l.node(rest).OpenToAll = r.flag(21)
	}
	l.link(u.ID, rest)
	if mayWrap.MatchString(body.PLpgSQL) {
		if body.Params = parametersOf(r.text(16), r.text(17)); r.flag(15) {
			body.Params = triggerParameters
		}
	}
	l.link(u.ID, l.bodyNode(body))
	if r[7] != nil && mayWrap.MatchString(body.SQL+body.PLpgSQL) {
		u.Wrapper = &wrapper{Params: strings.Split(r.text(7), "\x01"), SQL: body.SQL, PLpgSQL: body.PLpgSQL, Rest: rest}
		u.Wrapper.Texts, u.Wrapper.Prefixes = textParameters(r.text(17), r.text(1)), strictPrefixes(r.text(1))
	}
	l.addPlannedTree(rest, r[4], rest)
	if l.flagIfFresh(rest, wavers); r.flag(18) {
		l.node(u.ID).noteSwitch("role", "")
		u.noteOwner(r.oid(23))
	}
	for clause := range strings.SplitSeq(r.text(5), "\x01") {
		name, value, _ := strings.Cut(clause, "=")
		if name = strings.ToLower(name); planMayHoldClause(name) {
			l.node(rest).Traits |= hasSetClause
		}
		if IsTimeout(name) {
			l.flag(rest, SeesTimeout)
		}
		if name == "search_path" && mayCreateInTemporary(value) {
			l.node(rest).Traits |= HasTemporaryPath
		}
		if l.node(u.ID).noteSwitch(name, value); routineSetting(name) {
			l.addSetting(rest, Setting{Name: name, Local: true})
			l.flag(rest, undoes.hidden())
		}
	}
	for oid := range strings.FieldsSeq(r.text(6)) {
		l.link(rest, typeNode(parseOID(oid)))
	}
}

func (l *loader) bodyNode(body code) nodeID {
	if !body.hasCode() {
		return 0
	}
	id := nodeID(xxh3.Hash(appendLine(nil, body)))<<kindBits | nodeID(ofBody)
	l.newUnit(id, "")
	l.node(id).code = body
	return id
}

func (l *loader) addSetting(node nodeID, s Setting) {
	l.flag(node, PrimaryOnly)
	l.node(node).Sets = append(l.node(node).Sets, s)
}

// statelessC is the effects of a volatile C function of an unknown library that keeps nothing for its session. One that is
// PARALLEL SAFE has promised that, since any worker may run it. A trigger runs for whoever writes, and no session has asked it
// to keep anything. Either may act outside the transaction, and the backend is asked for temporary tables and locks afterwards.
const statelessC = notProven | TransactionTime | Outside | ForceMarker | Holds

func (l *loader) defineCFunction(u *unit, volatile, stateless bool, library, symbol string) {
	l.hasCFunction = true
	flags, known := libraryFlags[library]
	switch {
	case library == "pg_repack" && symbol == "repack_trigger":
		flags = writes | runsCode // it copies the row to a table of its own
	case !known && volatile && stateless:
		flags = statelessC
	case !known && volatile:
		flags = Unknown
	case !known:
		flags = notProven | TransactionTime
	case library == "pg_trgm" && symbol == "set_limit":
		l.addSetting(u.ID, Setting{Name: "pg_trgm.similarity_threshold"})
	case strings.HasPrefix(symbol, "crosstab") && argumentsMatter[u.Name] == 0:
		flags = notProven // a user's own name for it
	}
	l.flag(u.ID, flags|symbolFlags[symbol])
	if known && flags&(PrimaryOnly|TransactionTime|Writes) == PrimaryOnly|TransactionTime { // a library for monitoring
		l.link(u.ID, readsStatistics)
	}
	if library == "sslinfo" {
		l.link(u.ID, sslinfoNode(symbol))
	}
	u.Upkeep = upkeepLibraries[library]
}

func (l *loader) aggregate(r row) {
	for i := 1; i < len(r); i++ {
		l.useFunction(nodeOf(ofFunction, r.oid(0), functionCall), r.oid(i))
	}
}

// comparisons can run unnamed, for IN, BETWEEN, CASE, joins and sorts.
var comparisons = setOf("= <> < > <= >=")

func (l *loader) operator(r row) {
	p := part{Node: partNode(r.oid(4)), Schema: r.text(5)}
	if comparisons[r.text(0)] {
		l.implyForTypes(r.oid(1), p, r.oid(2), r.oid(3))
	} else {
		node := nodeOf(ofDatabase, r.oid(4), databaseOperator)
		l.Operators = append(l.Operators, object{Name: r.text(0), Node: node})
		l.imply(node, r.oid(1), p)
	}
	// The planner may run its commutator or its negator in its place.
	l.link(p.Node, partNode(r.oid(6)))
	l.link(p.Node, partNode(r.oid(7)))
}

func (l *loader) cast(r row) {
	if throughText := r.flag(6); throughText {
		l.units[databaseUnit].noteFromText(r.oid(2))
	}
	ofSource, ofTarget := castPart(r.oid(5), r.oid(1), r.text(7)), castPart(r.oid(5), r.oid(2), r.text(8))
	if explicit := r.flag(3); !explicit {
		// It runs only where there is a value of its source type.
		if r.oid(1) >= firstUserOID {
			l.implyForTypes(r.oid(0), ofTarget, r.oid(1))
		} else {
			l.implyForTypes(r.oid(0), ofSource, r.oid(2))
		}
		return
	}
	node := userNode(ofDatabase, r.oid(2), databaseImplied)
	if node == 0 {
		node = nodeOf(ofDatabase, r.oid(5), databaseCast)
		l.Casts = append(l.Casts, object{Name: r.text(4), Node: node})
	}
	l.imply(node, r.oid(0), ofSource)
}

// finish gives the units their nodes, so that one catalog always gives the same bytes.
func (l *loader) finish() {
	idle := func(id nodeID) bool {
		return l.nodes[id] == nil || !l.nodes[id].acts() && len(l.nodes[id].Uses)+len(l.nodes[id].Applies) == 0
	}
	for _, u := range l.units {
		u.Defaults = slices.DeleteFunc(u.Defaults, func(o object) bool { return idle(o.Node) })
		for _, column := range u.Defaults {
			l.link(u.ID.at(actDefaults), column.Node)
		}
	}
	for id, n := range l.nodes {
		if u := l.units[id.unit()]; u != nil && !idle(id) {
			slices.Sort(n.Uses)
			n.Passes = worthFollowing(n.Passes)
			n.Uses, u.Nodes = slices.Compact(n.Uses), append(u.Nodes, n)
		}
	}
	for _, u := range l.units {
		slices.SortFunc(u.Nodes, func(a, b *node) int { return cmp.Compare(a.ID, b.ID) })
	}
	if u := l.units[databaseUnit]; u != nil {
		l.Builtins, l.Volatile, l.Stable = joinDistinct(l.names), joinDistinct(l.volatile), joinDistinct(l.stable)
		l.ModulePrefixes = strings.Fields(joinDistinct(l.ModulePrefixes))
		slices.SortStableFunc(l.Parts, func(a, b part) int { return cmp.Compare(a.Into, b.Into) })
		l.Parts, u.Database = slices.Compact(l.Parts), &l.database
	}
}

func joinDistinct(names []string) string {
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), " ")
}
