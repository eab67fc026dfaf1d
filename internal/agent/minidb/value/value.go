// Package value holds the SQL types of the built-in database: their text and
// binary forms, ordering, casts and arithmetic. Bad input is raised through sqlerr.
package value

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// Value is a datum whose Type is known from elsewhere. The zero Value is NULL.
type Value struct {
	N      int64  // integers, booleans, the bits of floats, and times since 2000
	S      string // strings, bytes, numerics as decimal text, and packed arrays
	Days   int32  // of an interval
	Months int16  // of an interval
	Valid  bool
}

// Null is the SQL NULL.
var Null Value

// Int makes an integer, or any other value that is held as one.
func Int(n int64) Value { return Value{N: n, Valid: true} }

// String makes a string, or any other value that is held as one.
func String(s string) Value { return Value{S: s, Valid: true} }

// Float makes a floating-point value.
func Float(f float64) Value { return Int(int64(math.Float64bits(f))) }

// Boolean makes a truth value.
func Boolean(b bool) Value {
	if b {
		return Int(1)
	}
	return Int(0)
}

// Float reads a floating-point value.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v.N)) }

// True reports whether a boolean is true, rather than false or NULL.
func (v Value) True() bool { return v.N != 0 }

// Canonical gives the one representative of all values that equal v, so that
// equality can be tested with == and values can be hashed.
func (t Type) Canonical(v Value) Value {
	if !v.Valid {
		return v
	}
	switch t {
	case Char:
		return String(strings.TrimRight(v.S, " "))
	case Numeric:
		return String(v.Decimal().String())
	case Interval:
		return Int(v.Span())
	case Float4, Float8:
		if f := v.Float(); f == 0 {
			return Float(0)
		} else if math.IsNaN(f) {
			return Float(math.NaN())
		}
	}
	if element := t.Element(); element != 0 {
		elements := v.Elements()
		for i, e := range elements {
			elements[i] = element.Canonical(e)
		}
		return Array(elements)
	}
	return v
}

// Compare orders two values that are not NULL. Text is ordered by its bytes.
func (t Type) Compare(a, b Value) int {
	switch t {
	case Numeric:
		return a.Decimal().Cmp(b.Decimal())
	case Float4, Float8:
		return cmp.Compare(-b.Float(), -a.Float()) // negated to put NaN last
	case Char, Interval:
		a, b = t.Canonical(a), t.Canonical(b)
	}
	if a.N != b.N {
		return cmp.Compare(a.N, b.N)
	}
	if a.S != b.S && t.Element() != 0 {
		return slices.CompareFunc(a.Elements(), b.Elements(), t.Element().CompareNullsLast)
	}
	return strings.Compare(a.S, b.S)
}

// CompareNullsLast is Compare with NULL as the greatest value.
func (t Type) CompareNullsLast(a, b Value) int {
	if a.Valid && b.Valid {
		return t.Compare(a, b)
	}
	return int(Boolean(b.Valid).N - Boolean(a.Valid).N)
}

// The first byte of a packed value says which of its fields follow.
const (
	packedValid = 1 << iota
	packedNumber
	packedString
	packedCalendar
)

// Pack appends v in the form that is stored on disk, which needs no Type to read.
func (v Value) Pack(dst []byte) []byte {
	if !v.Valid {
		return append(dst, 0)
	}
	head := len(dst)
	dst = append(dst, packedValid)
	if v.N != 0 {
		dst[head] |= packedNumber
		dst = binary.AppendVarint(dst, v.N)
	}
	if v.Days != 0 || v.Months != 0 {
		dst[head] |= packedCalendar
		dst = binary.AppendVarint(dst, int64(v.Days)<<16|int64(uint16(v.Months)))
	}
	if v.S != "" {
		dst[head] |= packedString
		dst = append(binary.AppendVarint(dst, int64(len(v.S))), v.S...)
	}
	return dst
}

// Unpack reads the values that Pack wrote one after another.
func Unpack(dst []Value, p []byte) []Value {
	varint := func() int64 {
		n, size := binary.Varint(p)
		p = p[size:]
		return n
	}
	for len(p) > 0 {
		head := p[0]
		p = p[1:]
		v := Value{Valid: head != 0}
		if head&packedNumber != 0 {
			v.N = varint()
		}
		if head&packedCalendar != 0 {
			n := varint()
			v.Days, v.Months = int32(n>>16), int16(n)
		}
		if head&packedString != 0 {
			n := varint()
			v.S, p = string(p[:n]), p[n:]
		}
		dst = append(dst, v)
	}
	return dst
}

// Array makes a one-dimensional array.
func Array(elements []Value) Value {
	var p []byte
	for _, v := range elements {
		p = v.Pack(p)
	}
	return String(string(p))
}

// Elements reads an array.
func (v Value) Elements() []Value { return Unpack(nil, []byte(v.S)) }
