package value

import (
	"fmt"
	"iter"
	"maps"
)

// Type is a type's OID, the same as in PostgreSQL.
type Type uint32

// The types. Unknown belongs to a literal or parameter until its use decides.
const (
	Bool        Type = 16
	Bytea       Type = 17
	Letter      Type = 18
	Name        Type = 19
	Int8        Type = 20
	Int2        Type = 21
	Int4        Type = 23
	Text        Type = 25
	OID         Type = 26
	Float4      Type = 700
	Float8      Type = 701
	Unknown     Type = 705
	Char        Type = 1042
	Varchar     Type = 1043
	Date        Type = 1082
	Timestamp   Type = 1114
	Timestamptz Type = 1184
	Interval    Type = 1186
	Numeric     Type = 1700
	Regclass    Type = 2205
	Void        Type = 2278
	UUID        Type = 2950
	LSN         Type = 3220
	XID         Type = 5069
)

// NoModifier is the type modifier of a column without a length or precision.
const NoModifier int32 = -1

// modifierBase is what PostgreSQL adds to a length to make a type modifier.
const modifierBase = 4

// A family is a set of types that convert to one another without being asked.
type family uint8

const (
	alone family = iota
	numbers
	texts
	times
)

type typeInfo struct {
	name, display string
	size          int16
	array         Type
	family        family
	rank          int // within the family, lower ranks convert to higher ones
}

var types = map[Type]*typeInfo{
	Bool:        {"bool", "boolean", 1, 1000, alone, 0},
	Bytea:       {"bytea", "bytea", -1, 1001, alone, 0},
	Int2:        {"int2", "smallint", 2, 1005, numbers, 1},
	Int4:        {"int4", "integer", 4, 1007, numbers, 2},
	Int8:        {"int8", "bigint", 8, 1016, numbers, 3},
	Numeric:     {"numeric", "numeric", -1, 1231, numbers, 4},
	Float4:      {"float4", "real", 4, 1021, numbers, 5},
	Float8:      {"float8", "double precision", 8, 1022, numbers, 6},
	Letter:      {"char", `"char"`, 1, 0, texts, 1},
	Varchar:     {"varchar", "character varying", -1, 1015, texts, 2},
	Char:        {"bpchar", "character", -1, 1014, texts, 3},
	Name:        {"name", "name", 64, 1003, texts, 4},
	Text:        {"text", "text", -1, 1009, texts, 5},
	Date:        {"date", "date", 4, 1182, times, 1},
	Timestamp:   {"timestamp", "timestamp without time zone", 8, 1115, times, 2},
	Timestamptz: {"timestamptz", "timestamp with time zone", 8, 1185, times, 3},
	Interval:    {"interval", "interval", 16, 0, alone, 0},
	OID:         {"oid", "oid", 4, 1028, alone, 0},
	Regclass:    {"regclass", "regclass", 4, 0, alone, 0},
	UUID:        {"uuid", "uuid", 16, 2951, alone, 0},
	LSN:         {"pg_lsn", "pg_lsn", 8, 0, alone, 0},
	XID:         {"xid8", "xid8", 8, 0, alone, 0},
	Void:        {"void", "void", 4, 0, alone, 0},
	Unknown:     {"unknown", "unknown", -2, 0, alone, 0},
}

var typesByName, elementTypes = func() (map[string]Type, map[Type]Type) {
	byName, elements := map[string]Type{}, map[Type]Type{}
	for t, info := range types {
		byName[info.name] = t
		if info.array != 0 {
			elements[info.array] = t
		}
	}
	return byName, elements
}()

// Named finds a type by its name in pg_type. It returns 0 if there is none.
func Named(name string) Type { return typesByName[name] }

// Names maps the name of each type that is not an array to the type.
func Names() iter.Seq2[string, Type] { return maps.All(typesByName) }

func (t Type) info() *typeInfo {
	if info := types[t]; info != nil {
		return info
	}
	return &typeInfo{size: -1}
}

// Supported reports whether this package implements t.
func (t Type) Supported() bool { return types[t] != nil || t.Element() != 0 }

// String gives the name that error messages use.
func (t Type) String() string {
	if element := t.Element(); element != 0 {
		return element.String() + "[]"
	}
	if !t.Supported() {
		return fmt.Sprint(uint32(t))
	}
	return t.info().display
}

// Size is the length that a RowDescription gives.
func (t Type) Size() int16 { return t.info().size }

// Element is the type of an array's elements, or 0 if t is not an array.
func (t Type) Element() Type { return elementTypes[t] }

// Array is the type of an array of t, or 0 if there is none.
func (t Type) Array() Type { return t.info().array }

// IsInteger reports whether t is smallint, integer or bigint.
func (t Type) IsInteger() bool { return t == Int2 || t == Int4 || t == Int8 }

// IsFloat reports whether t is real or double precision.
func (t Type) IsFloat() bool { return t == Float4 || t == Float8 }

// IsNumber reports whether t has arithmetic.
func (t Type) IsNumber() bool { return t.info().family == numbers }

// IsText reports whether t is a string of characters.
func (t Type) IsText() bool { return t.info().family == texts }

// IsTime reports whether t is a date or a timestamp.
func (t Type) IsTime() bool { return t.info().family == times }

func (t Type) isOID() bool { return t == OID || t == Regclass }

// Common gives the type to which both a and b convert, or 0 if there is none.
func Common(a, b Type) Type {
	x, y := a.info(), b.info()
	switch {
	case a == b || b == Unknown:
		return a
	case a == Unknown:
		return b
	case a.isOID() && (b.isOID() || b.IsInteger()), b.isOID() && a.IsInteger():
		return OID
	case x.family == alone || x.family != y.family:
		return 0
	case x.rank > y.rank:
		return a
	}
	return b
}

// Modifier makes a type modifier from the numbers written after a type's name.
// It returns false if the type does not take them.
func (t Type) Modifier(args []int32) (int32, bool) {
	const maxPrecision, maxLength = 1000, 10 << 20
	switch {
	case len(args) == 0:
		return NoModifier, true
	case (t == Char || t == Varchar) && len(args) == 1:
		return args[0] + modifierBase, args[0] > 0 && args[0] <= maxLength
	case t == Numeric && len(args) <= 2:
		precision, scale := args[0], append(args, 0)[1]
		return precision<<16 | scale + modifierBase, precision > 0 && precision <= maxPrecision && scale >= 0 && scale <= precision
	case (t == Timestamp || t == Timestamptz) && len(args) == 1:
		return args[0], args[0] == 6
	}
	return 0, false
}
