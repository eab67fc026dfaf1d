package effects

import (
	"slices"
	"strconv"
	"strings"
)

// This file keeps what timeinput.go must know of types: which columns, parameters and types of a user's can hold a time.

// timeTypes are the built-in types whose input takes 'now': the dates and times, their ranges and multiranges, and the arrays of each.
var timeTypes = map[uint32]bool{
	1082: true, 1083: true, 1114: true, 1184: true, 1266: true, 3908: true, 3910: true, 3912: true, 4533: true, 4534: true, 4535: true,
	1182: true, 1183: true, 1115: true, 1185: true, 1270: true, 3909: true, 3911: true, 3913: true, 6152: true, 6153: true, 6155: true,
}

var timeTypeNames = setOf(`date time timetz timestamp timestamptz daterange tsrange tstzrange datemultirange tsmultirange tstzmultirange`)

const typeAnyElement = 2283

// polymorphicTypes may stand for any type.
var polymorphicTypes = []uint32{typeAnyElement, 2277, 2776, 3831, 4537, 4538, 5077, 5078, 5079, 5080}

// typing has those types of an object that are times, polymorphic or a user's.
type typing struct {
	Fields   map[string]uint32 `json:"f,omitempty"` // of columns, or of parameters by name and by $n
	Value    uint32            `json:"v,omitempty"` // of a function's result, or what a domain, an array or a range is made of
	FromText []uint32          `json:"t,omitempty"` // that its stored expressions, or a database's unwritten casts, make from text

	Owner  uint32 `json:"o,omitempty"`  // of a SECURITY DEFINER function; it is here so as not to count in definitionOf
	Schema uint32 `json:"s,omitempty"`  // of any function, likewise
	Domain int64  `json:"dv,omitempty"` // a domain's probe.DomainVersion, likewise

	Access map[uint32][]uint32 `json:"a,omitempty"` // of the bindings, which change with it; see accessQuery
}

// typed returns where a type of the unit's is noted. That is lost if the type cannot hold a time.
func (u *unit) typed(oid uint32) *typing {
	if u == nil || oid < firstUserOID && !timeTypes[oid] && !slices.Contains(polymorphicTypes, oid) {
		return &typing{}
	}
	if u.Typing == nil {
		u.Typing = &typing{}
	}
	return u.Typing
}

func (u *unit) noteField(name string, oid uint32) {
	t := u.typed(oid)
	if t.Fields == nil {
		t.Fields = map[string]uint32{}
	}
	t.Fields[name] = oid
}

// noteParameter notes one of any type, since its name could be taken for a column's.
func (u *unit) noteParameter(name string, oid uint32) {
	u.noteField(name, typeAnyElement)
	u.Typing.Fields[name] = oid
}

func (u *unit) noteFromText(oid uint32) {
	if t := u.typed(oid); !slices.Contains(t.FromText, oid) {
		t.FromText = append(t.FromText, oid)
	}
}

// noteSignature takes the types of a function's result and parameters, and the names of the latter. If numbered, $n is the nth.
func (u *unit) noteSignature(types, names string, numbered bool) {
	named := strings.Split(names, "\x01")
	for i, field := range strings.Fields(types) {
		oid := parseOID(field)
		if i == 0 {
			u.typed(oid).Value = oid
			continue
		}
		if numbered {
			u.noteField(parameterName(i), oid)
		}
		if i <= len(named) && named[i-1] != "" {
			u.noteParameter(named[i-1], oid)
		}
	}
}

func parameterName(number int) string { return "$" + strconv.Itoa(number) }

func (u *unit) typing() typing {
	if u == nil || u.Typing == nil {
		return typing{}
	}
	return *u.Typing
}

// timeness says how much of a value is a time.
type timeness uint8

const (
	noTime    timeness = iota
	maybeTime          // it is a row with one, or its type is not known
	onlyTime           // it has no text
)

// either joins what is known of two things that one name may mean.
func (t timeness) either(other timeness) timeness {
	if t != other {
		return maybeTime
	}
	return t
}

func (c *catalog) timeness(oid uint32) timeness {
	u := c.unit(typeNode(oid))
	switch {
	case timeTypes[oid]:
		return onlyTime
	case oid < firstUserOID && !slices.Contains(polymorphicTypes, oid):
		return noTime
	case u == nil:
		return maybeTime
	case u.Also.kind() != ofRelation:
		return c.timeness(u.typing().Value)
	}
	for _, field := range c.unit(u.Also).typing().Fields {
		if c.timeness(field) != noTime {
			return maybeTime
		}
	}
	return noTime
}

// timenessOfName is timeness for all the types of a name.
func (c *catalog) timenessOfName(name string) timeness {
	t, builtin := noTime, timeTypeNames[strings.TrimPrefix(name, "_")]
	if builtin {
		t = onlyTime
	} else if !IsASCII(name) && !c.UTF8 {
		return maybeTime
	}
	for i, o := range c.named(name).types {
		if own := c.timeness(uint32(o.Node.key())); i == 0 && !builtin {
			t = own
		} else {
			t = t.either(own)
		}
	}
	return t
}

// columnTimeness appends that of the relation's column, if it has one of that name.
func (c *catalog) columnTimeness(found []timeness, u *unit, column string) []timeness {
	for entry := range slices.Chunk(u.Columns, 2*shortHashSize) {
		if string(entry[:shortHashSize]) == string(shortHash(column)) {
			return append(found, c.timeness(u.typing().Fields[column]))
		}
	}
	return found
}

// fillsRow reports whether a function makes the fields of a row from JSON or an hstore.
func fillsRow(function string) bool {
	return strings.Contains(function, "populate_record") || strings.HasPrefix(function, "json") && strings.Contains(function, "_to_record")
}

// inputFunctions take text for a time, or for any type.
var inputFunctions = setOf(`date_in time_in timetz_in timestamp_in timestamptz_in array_in record_in domain_in range_in multirange_in`)
