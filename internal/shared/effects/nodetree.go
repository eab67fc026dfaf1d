package effects

import (
	"encoding/binary"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// The catalog stores views, rules, defaults and the like as node trees:
//
//	{FUNCEXPR :funcid 1574 :args ({CONST :consttype 2205 :constvalue 4 [ 1 64 0 0 0 0 0 0 ]})}
//
// They are read as they are. Turning them back into SQL would lock their tables,
// and so wait behind any migration, and would lose the OIDs.

// treeNode is the little that is kept of a node once it has been read.
type treeNode struct {
	tag      string
	function uint32
	operator uint32 // its function
	relation uint32
	dataType uint32
	datum    []byte
	args     []treeNode
	call     int // its place among the node's Calls, from 1

	command, target int // of a query; target counts in tables from 1
	tables          []treeNode
	onConflict      bool
	isCast          bool
	varies          bool // a column, a parameter, a domain's value or a call such as now() is in it
	isTest          bool // an operator that gives a truth value
	ofTime          bool // it is a column of times, or computed from one
	ofID            bool // it is a column of integers or UUIDs, any of which may be generated
	equates         bool // the operator is = or <>

	source, number, levelsUp int      // of a column; source counts in its query's tables from 1
	ranks                    []nodeID // see rankOf; for each column of ids from which it is computed
}

// Values of CmdType and OIDs of types, which all supported versions share.
const (
	commandUpdate  = 2
	commandInsert  = 3
	commandDelete  = 4
	commandMerge   = 5
	commandUtility = 6

	typeBool     = 16
	typeText     = 25
	typeVarchar  = 1043
	typeRegclass = 2205

	lastTimeFunction = 8  // SVFOP_LOCALTIMESTAMP_N
	currentSchema    = 14 // SVFOP_CURRENT_SCHEMA

	columnCmin, columnCmax = "-3", "-5" // see walker.column
)

// idTypes are the integers and uuid.
var idTypes = map[uint32]bool{20: true, 21: true, 23: true, 2950: true}

var commandActions = map[int][]action{
	commandUpdate: {actUpdate},
	commandInsert: {actInsert, actDefaults},
	commandDelete: {actDelete},
	commandMerge:  {actInsert, actDefaults, actUpdate, actDelete},
}

// treeReader adds what a stored tree does to one node of the graph.
type treeReader struct {
	*loader
	text      string
	node      nodeID
	relations []uint32    // all that the tree reads
	defaults  bool        // a DEFAULT was seen in place of a value
	queries   []*treeNode // those that are being read, from the outside in

	regclasses int // the constants of that type, other than nextval's
	variables  int // so far; see treeNode.varies
	applied    []application
}

func (l *loader) readTree(node nodeID, text []byte) *treeReader {
	r := &treeReader{loader: l, text: string(text), node: node}
	for r.text != "" {
		r.value(r.token(), nil)
	}
	if r.regclasses > 0 {
		l.link(node, looksUpNames)
	}
	return r
}

func (r *treeReader) token() string {
	text := strings.TrimLeft(r.text, " \n\t")
	end := 0
	for end < len(text) && !endsTreeToken(text[end]) {
		if text[end] == '\\' {
			end++
		}
		end++
	}
	end = min(max(end, 1), len(text))
	r.text = text[end:]
	return text[:end]
}

func endsTreeToken(c byte) bool {
	return c == ' ' || c == '\n' || c == '\t' || c == '(' || c == ')' || c == '{' || c == '}'
}

// value reads the value that starts with first, and adds its nodes to into, if any.
func (r *treeReader) value(first string, into *[]treeNode) {
	switch first {
	case "{":
		if n := r.object(); into != nil {
			*into = append(*into, n)
		}
	case "(":
		for t := r.token(); t != ")" && t != ""; t = r.token() {
			r.value(t, into)
		}
	}
}

func (r *treeReader) object() treeNode {
	n, before := treeNode{tag: r.token()}, r.variables
	if n.tag == "QUERY" {
		r.queries = append(r.queries, &n)
		defer func() { r.queries = r.queries[:len(r.queries)-1] }()
	}
	for field := r.token(); field != "}" && field != ""; field = r.token() {
		if field[0] == ':' {
			r.field(&n, field[1:], r.token())
		} else if b, err := strconv.Atoi(field); err == nil && n.tag == "CONST" {
			n.datum = append(n.datum, byte(b))
		} else {
			r.value(field, nil)
		}
	}
	r.flag(r.node, nodeEffects(n.tag))
	if f := r.functions[n.function]; f.stable || f.volatile || n.tag == "VAR" || n.tag == "PARAM" || n.tag == "COERCETODOMAINVALUE" || n.tag == "SQLVALUEFUNCTION" {
		r.variables++
	}
	n.varies = r.variables > before
	r.noteApplied(n)
	r.noteFolding(n)
	r.noteTimes(&n)
	switch n.tag {
	case "FUNCEXPR":
		return r.call(n)
	case "RELABELTYPE":
		if len(n.args) == 1 {
			return n.args[0]
		}
	case "COERCEVIAIO":
		if timeTypes[n.dataType] {
			r.flag(r.node, TransactionTime) // the text may be 'now'
		}
		r.units[r.node.unit()].noteFromText(n.dataType)
	case "JSONRETURNING":
		r.units[r.node.unit()].noteFromText(n.dataType)
	case "TABLEFUNC":
		r.units[r.node.unit()].noteFromText(typeAnyElement)
	case "NULLIFEXPR", "COALESCEEXPR":
		if len(n.args) == 2 && n.args[0].call > 0 && n.args[1].constant() == "" {
			call := &r.loader.node(r.node).Calls[n.args[0].call-1]
			call.Lenient = argumentsMatter[call.Name] == getsSetting
		}
	case "JSONEXPR":
		r.link(r.node, looksUpNames) // as in a statement's text
	case "SETTODEFAULT":
		r.defaults = true
	case "QUERY":
		r.query(n)
	}
	return n
}

func (r *treeReader) field(n *treeNode, name, value string) {
	if flags := storedDependency(name, value); flags != 0 {
		r.flag(r.node, flags)
	}
	switch name {
	case "funcid":
		n.function = parseOID(value)
	case "funcformat":
		n.isCast = value == "1" || value == "2" // explicit or implicit
	case "tsmhandler":
		r.useFunction(r.node, parseOID(value))
	case "opno":
		r.link(r.node, partNode(parseOID(value)))
	case "opfuncid":
		n.operator = parseOID(value)
		r.useImplied(r.node, n.operator)
		function := r.functionName(n.operator)
		n.equates = (strings.HasSuffix(function, "eq") || strings.HasSuffix(function, "ne")) && !strings.Contains(function, "regex")
	case "resulttype", "consttype", "row_typeid":
		if n.dataType = parseOID(value); name == "consttype" && n.dataType == typeRegclass {
			r.regclasses++
		} else {
			r.link(r.node, typeNode(n.dataType))
		}
	case "vartype":
		n.ofTime, n.ofID = timeTypes[parseOID(value)], idTypes[parseOID(value)]
	case "opresulttype":
		n.isTest = parseOID(value) == typeBool
	case "typid":
		n.dataType = parseOID(value)
	case "relid":
		if n.relation = parseOID(value); n.relation != 0 {
			r.relations = append(r.relations, n.relation)
			r.link(r.node, r.action(n.relation, actRead))
		}
	case "selectedCols":
		r.selectsScans(n.relation)
	case "commandType":
		n.command = int(parseOID(value))
	case "resultRelation":
		n.target = int(parseOID(value))
	case "varno":
		n.source = int(parseOID(value))
	case "varlevelsup":
		n.levelsUp = int(parseOID(value))
	case "varattno":
		if n.number, _ = strconv.Atoi(value); value == columnCmin || value == columnCmax {
			r.flag(r.node, PrimaryOnly)
		}
	case "hasForUpdate":
		if value == "true" {
			r.flag(r.node, writes)
		}
	case "op":
		if n.tag == "SQLVALUEFUNCTION" && parseOID(value) <= lastTimeFunction {
			r.flag(r.node, TransactionTime)
		} else if n.tag == "SQLVALUEFUNCTION" && parseOID(value) == currentSchema {
			r.link(r.node, looksUpNames)
			if r.node.key() >= firstUserOID {
				r.loader.node(r.node).Traits |= AsksSchema
			}
		}
	case "args", "arg":
		r.value(value, &n.args)
	case "rtable":
		r.value(value, &n.tables)
	case "onConflict":
		n.onConflict = value == "{"
		r.value(value, nil)
	default:
		if namesFunction(name) {
			r.useFunction(r.node, parseOID(value))
		}
		r.value(value, nil)
	}
}

func (r *treeReader) query(n treeNode) {
	if n.command == commandUtility { // NOTIFY is the only one that can be stored
		r.flag(r.node, writes|ForceMarker)
	}
	if n.target == 0 || n.target > len(n.tables) {
		return
	}
	r.flag(r.node, writes)
	target := n.tables[n.target-1].relation
	for _, a := range commandActions[n.command] {
		r.link(r.node, r.action(target, a))
	}
	if n.onConflict {
		r.link(r.node, r.action(target, actUpdate))
	}
	if r.defaults {
		r.link(r.node, r.action(target, actDefaults))
	}
}

func (r *treeReader) call(n treeNode) treeNode {
	name := r.functionName(n.function)
	if r.node.key() >= firstUserOID && r.loader.functions[n.function].name != "" { // only the server's own views are known to look only for objects in it
		if traits := temporarySchemaTraits(name, constantArguments(n.constants())); traits != 0 {
			r.loader.node(r.node).Traits |= traits
		}
	}
	if fillsRow(name) || inputFunctions[name] {
		r.units[r.node.unit()].noteFromText(typeAnyElement)
	}
	switch role := argumentsMatter[name]; {
	case name == "regclass" && len(n.args) == 1:
		r.link(r.node, looksUpNames)
		return n.args[0]
	case role == 0:
		if r.useFunction(r.node, n.function); n.function >= firstUserOID {
			r.loader.node(r.node).Passes = append(r.loader.node(r.node).Passes, passing{nodeOf(ofFunction, n.function, functionCall), n.constants()})
		}
		if name == setsThreshold {
			r.loader.node(r.node).Calls = append(r.loader.node(r.node).Calls, n.stored(name))
		}
	case role == advancesSequence && n.function < firstUserOID && len(n.args) > 0 && n.args[0].dataType == typeRegclass && len(n.args[0].datum) == 8:
		r.regclasses--
		r.flag(r.node, sequenceFlags(name))
		r.link(r.node, r.action(uint32(binary.NativeEndian.Uint64(n.args[0].datum)), actAdvance))
	default:
		r.loader.node(r.node).Calls = append(r.loader.node(r.node).Calls, n.stored(name))
		n.call = len(r.loader.node(r.node).Calls)
		r.link(r.node, builtinNode(name))
		r.link(r.node, userNode(ofFunction, n.function, functionCall))
	}
	return n
}

func (n treeNode) stored(name string) storedCall {
	call := storedCall{Name: name, Args: n.constants()}
	if name == setsThreshold || argumentsMatter[name] == setsSetting {
		for _, arg := range n.args {
			call.Origins = append(call.Origins, arg.origin())
		}
	}
	return call
}

func (n treeNode) origin() origin {
	switch {
	case n.tag == "CONST":
		return knownNumber
	case n.tag == "PARAM":
		return givenNumber
	case (n.tag == "COERCEVIAIO" || n.isCast) && len(n.args) > 0:
		return n.args[0].origin()
	}
	return computedNumber
}

// constants is constant for each argument of a call.
func (n treeNode) constants() (args []string) {
	for _, arg := range n.args {
		args = append(args, arg.constant())
	}
	return args
}

// constant gives a text or boolean constant as text, and anything else as a hole.
func (n treeNode) constant() string {
	const header = 4 // of a value of variable length
	switch {
	case n.tag != "CONST" || len(n.datum) < header:
	case n.dataType == typeText || n.dataType == typeVarchar:
		return string(n.datum[header:])
	case n.dataType == typeBool:
		return strconv.FormatBool(strings.Trim(string(n.datum), "\x00") != "")
	}
	return sqltext.Hole
}

func parseOID[T string | []byte](text T) uint32 {
	n, _ := strconv.ParseUint(string(text), 10, 32) // NULL and <> mean none
	return uint32(n)
}
