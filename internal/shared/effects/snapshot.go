package effects

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// The catalog is a graph. A node says what one use of one object does by itself,
// and which other nodes it sets off. A unit is the nodes of one object. Nodes are
// known by their objects' OIDs, so a unit can be replaced without touching another.

// nodeID is a kind, a slot within the unit, and a key, from the lowest bits up. Zero is no node.
type nodeID uint64

type kind uint8

const (
	ofRelation kind = iota + 1
	ofType
	ofFunction
	ofBody     // the key and the slot are a hash of the text, since each tenant's schema may have a copy
	ofDatabase // all are in one unit
)

const kindBits, slotBits = 3, 16

func nodeOf[Key uint32 | uint64](k kind, key Key, slot action) nodeID {
	return (nodeID(key)<<slotBits|nodeID(slot))<<kindBits | nodeID(k)
}

func (id nodeID) kind() kind   { return kind(id % (1 << kindBits)) }
func (id nodeID) slot() action { return action(id >> kindBits) }
func (id nodeID) key() uint64  { return uint64(id >> (kindBits + slotBits)) }

// at returns another node of the same object.
func (id nodeID) at(slot action) nodeID { return nodeOf(id.kind(), id.key(), slot) }

// unit returns the ID of the unit that has the node, if any has.
func (id nodeID) unit() nodeID {
	switch id.kind() {
	case ofBody:
		return id
	case ofDatabase:
		return databaseUnit
	}
	return id.at(0)
}

const databaseUnit = nodeID(ofDatabase)

// An action is one way to use an object, and the slot of its node.
type action uint16

// The slots of a relation.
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

	actRow     // have a value of its row type
	actInherit // does nothing, but leads to the parents: what is done to those reaches it
	actColumn  // plus a column's number: compute its default
)

// The slots of the other kinds.
const (
	functionCall    action = 0
	functionRest    action = 1 // all that it does beside its body
	functionImplied action = 2 // run it for an operator or a cast

	typeValue   action = 0
	typeDefault action = 1

	databaseImplied  action = 0 // by a type's OID: casts and comparisons of its values
	databaseOperator action = 1
	databaseCast     action = 2 // to a built-in type
	databaseAlways   action = 3
	databaseDDL      action = 4
	databasePart     action = 32 // see part
)

// facts is what something does by itself.
type facts struct {
	Flags     Flags       `json:"f,omitempty"`
	Traits    Traits      `json:"tr,omitempty"`
	Isolation Isolation   `json:"i,omitempty"`
	Sets      []Setting   `json:"s,omitempty"`
	Gets      []Setting   `json:"g,omitempty"`
	Sequences []uint32    `json:"q,omitempty"`
	Currvals  []uint32    `json:"-"` // sequences whose values its text reads
	Declares  []string    `json:"-"` // see Statement
	GetsOwn   []string    `json:"-"`
	Retypes   []string    `json:"-"`
	Makes     []string    `json:"-"`
	Spliced   []string    `json:"-"` // the fields of a trigger's that go unquoted into dynamic SQL
	Notices   bool        `json:"-"` // its code may raise one
	Validates bool        `json:"-"`
	Entered   []nodeID    `json:"-"` // the wrappers whose bodies count as its own
	Reads     []tableRead `json:"-"`
	Uses      []nodeID    `json:"u,omitempty"`
	Changes   []string    `json:"x,omitempty"` // see walker.change

	Applies []application `json:"ap,omitempty"` // in the body or the defaults of a function, or in what a backend keeps of a type or a table; see Kept

	Guessed    []nodeID     `json:"-"` // those of Uses that the computed name of a write's target may mean, as often as they are there for that
	DeclaredIn []declaredIn `json:"-"`
	AfterRole  []nodeID     `json:"-"` // those of a PL/pgSQL body's Uses that may follow its own change of the role
}

// code is analysed when a statement first reaches its node.
type code struct {
	Calls   []storedCall `json:"c,omitempty"`
	SQL     string       `json:"sql,omitempty"`
	PLpgSQL string       `json:"pl,omitempty"`
	Params  []parameter  `json:"p,omitempty"`
}

func (c *code) hasCode() bool { return c.Calls != nil || c.SQL != "" || c.PLpgSQL != "" }

// storedCall is a call, in a stored expression, of a function whose arguments
// matter. An argument that is not a constant is a hole.
type storedCall struct {
	Name    string
	Args    []string
	Lenient bool     `json:",omitempty"` // see Setting
	Origins []origin `json:",omitempty"` // of the arguments, if it changes a setting
}

type node struct {
	ID nodeID `json:"id"`
	facts
	code
	Free      []string  `json:"e,omitempty"`  // those fields of its triggers that may hold free text
	Switches  []Switch  `json:"sw,omitempty"` // of a function
	Passes    []passing `json:"ps,omitempty"`
	OpenToAll bool      `json:"oa,omitempty"` // PUBLIC may execute the function
	Vetoes    []nodeID  `json:"vt,omitempty"` // the functions of its BEFORE row triggers
	Late      []nodeID  `json:"lt,omitempty"` // and of its deferrable ones
	analysed  analysedCode
}

// acts reports whether the node does anything beside setting others off.
func (n *node) acts() bool {
	return n.Flags != 0 || n.Traits&(FoldsSetting|PlansByZone) != 0 || n.hasCode()
}

// Keys match whatever their case, and none may change its type while proxies and agents of two builds run together. "t" has been a number.
type unit struct {
	ID     nodeID  `json:"id"`
	Name   string  `json:"n,omitempty"`
	Schema string  `json:"s,omitempty"` // of a relation, or of a type that is no row's or array
	Nodes  []*node `json:"N,omitempty"` // in order; those that do nothing are left out
	// Also is what a read of a relation, or a value of a type, sets off. Most need no node but for it.
	Also nodeID `json:"a,omitempty"`

	Defaults   []object  `json:"d,omitempty"` // by column
	Key        []string  `json:"k,omitempty"` // the columns of a table's primary key
	Columns    []byte    `json:"m,omitempty"` // the shortHash of the name and of the type of each of a relation's columns
	Varies     bool      `json:"v,omitempty"` // a function that is not labelled IMMUTABLE
	ReturnsSet bool      `json:"rs,omitempty"`
	Source     uint64    `json:"h,omitempty"` // a hash of a function's stored trees, settings and schema, or of a domain's default, so that it differs if they do
	Upkeep     bool      `json:"e,omitempty"` // a function whose effects outside the transaction do no harm twice
	Sequence   bool      `json:"q,omitempty"`
	Unlogged   bool      `json:"l,omitempty"`
	Callable   bool      `json:"c,omitempty"` // a type that can be written as a function: not a row's, or an array
	Unary      bool      `json:"u,omitempty"` // see object
	OfRow      bool      `json:"r,omitempty"`
	Wrapper    *wrapper  `json:"w,omitempty"`
	Database   *database `json:"D,omitempty"`
	Bindings   []binding `json:"b,omitempty"`  // by OID
	Sign       string    `json:"sg,omitempty"` // with Bindings; see Analyzer.UnheardSign
	Storage    uint64    `json:"F,omitempty"`  // a hash of a table's file and indexes; see definitionOf
	Indexes    uint32    `json:"X,omitempty"`  // a hash of their names
	Layout     *layout   `json:"G,omitempty"`  // it follows from the rest, but an older agent leaves it out
	Typing     *typing   `json:"ty,omitempty"` // likewise

	home       string // its schema, while it is being loaded
	hash       uint64 // of its encoding
	definition uint64 // the same, without Storage
}

// database is what any statement may depend on.
type database struct {
	Server int  `json:",omitempty"` // PostgreSQL's major version
	UTF8   bool `json:",omitempty"` // otherwise only the ASCII start of a name can be compared

	// Builtins lists PostgreSQL's own functions and types, between spaces, and
	// Volatile and Stable the functions among them that are so labelled. If Builtins is
	// empty, the engine has no functions but PostgreSQL's and those that have units.
	Builtins string `json:",omitempty"`
	Volatile string `json:",omitempty"`
	Stable   string `json:",omitempty"`

	Operators []object `json:",omitempty"`
	Casts     []object `json:",omitempty"` // explicit ones, by the names of built-in types
	Always    nodeID   `json:",omitempty"` // casts and comparisons that any expression may use
	DDL       nodeID   `json:",omitempty"` // event triggers
	Parts     []part   `json:",omitempty"` // in the order of their sums

	Paths map[string]string `json:",omitempty"` // see pathsQuery

	RoleSchemas []string `json:",omitempty"` // those that $user can stand for, in order

	Settings *serverSettings `json:",omitempty"` // nil if the engine or its agent does not tell

	ModulePrefixes []string `json:",omitempty"` // of the settings that modules own
	UnknownModule  bool     `json:",omitempty"` // a module may own any setting
	RunsDo         bool     `json:",omitempty"` // see Analyzer.RunsDo
	TellsChanges   bool     `json:",omitempty"` // see Analyzer.TellsChanges
	HidesLocks     bool     `json:",omitempty"` // see Analyzer.ListsLocks
	IdleDomain     uint32   `json:",omitempty"` // see probe.IdleDomain
	Untriggered    bool     `json:",omitempty"` // see Analyzer.Untriggered
	HidesSettings  bool     `json:",omitempty"`
	TellsTraits    bool     `json:",omitempty"` // the agent gives the nodes theirs
	TellsVetoes    bool     `json:",omitempty"` // and their Vetoes, and tells which functions return sets
	TellsParts     bool     `json:",omitempty"` // and Parts, and the schemas of functions
	OpenPublic     bool     `json:",omitempty"` // every role may use the schema public
}

// relation is a unit as a name leads to it.
type relation struct {
	Schema   string
	Actions  [actionCount]nodeID
	Defaults []object
	Key      []string
}

// object is the same for the other kinds, and for a column's default.
type object struct {
	Name string `json:"n"`
	Node nodeID `json:"d"`

	Schema   string   `json:"-"` // see unit
	Callable bool     `json:"-"`
	Unary    bool     `json:"-"` // a function that can be written as a column
	OfRow    bool     `json:"-"` // and can take a table's row
	Wrapper  *wrapper `json:"-"`
}

// Units are kept in buckets, and two copies of a catalog are compared and mended
// bucket by bucket. What one command creates has neighbouring OIDs, and shares a bucket.
const buckets = 512

func (id nodeID) bucket() int {
	if id == databaseUnit {
		return 0 // it is large, and rarely changes
	}
	return 1 + int(id.key()/16%(buckets-1))
}

// Digest has, for each bucket, the sum of its units' hashes. It is empty for one who has no catalog.
type Digest []uint64

const snapshotVersion = 2

// A snapshot is lines of JSON: a header, and units. It is of the whole catalog,
// or has all the units that there are in some buckets, or of some names.
type header struct {
	Version int
	Whole   bool     `json:",omitempty"`
	Buckets []int    `json:",omitempty"`
	Names   []string `json:",omitempty"`
}

func (h header) encode() []byte {
	h.Version = snapshotVersion
	return appendLine(nil, h)
}

func appendLine(dst []byte, v any) []byte {
	data, _ := json.Marshal(v) // no field can fail
	return append(append(dst, data...), '\n')
}

var errDamaged = errors.New("catalog snapshot is damaged")

// readHeader also returns the lines of the units.
func readHeader(snapshot []byte) (h header, units []byte, err error) {
	first, units, _ := bytes.Cut(snapshot, []byte{'\n'})
	err = json.Unmarshal(first, &h)
	switch {
	case h.Version != 0 && h.Version != snapshotVersion:
		return h, nil, fmt.Errorf("catalog snapshot has format %d, and this Holdfast reads format %d", h.Version, snapshotVersion)
	case err != nil:
		return h, nil, fmt.Errorf("read catalog snapshot: %w", err)
	case h.Version == 0:
		return h, nil, errDamaged
	}
	for _, bucket := range h.Buckets {
		if bucket < 0 || bucket >= buckets {
			return h, nil, errDamaged
		}
	}
	return h, units, nil
}

func decodeUnit(line []byte) (*unit, error) {
	u := &unit{hash: xxh3.Hash(line)}
	if err := json.Unmarshal(line, u); err != nil {
		return nil, fmt.Errorf("read catalog snapshot: %w", err)
	}
	if u.ID == 0 || u.ID != u.ID.unit() || (u.ID == databaseUnit) != (u.Database != nil) {
		return nil, errDamaged
	}
	for _, n := range u.Nodes {
		if n == nil {
			return nil, errDamaged
		}
	}
	u.definition = definitionOf(u, line)
	return u, nil
}
