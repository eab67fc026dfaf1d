package value

import (
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shopspring/decimal"

	"holdfast/internal/agent/minidb/sqlerr"
)

// Coercion says how plainly a conversion was asked for.
type Coercion uint8

// The coercions, from the weakest.
const (
	Implicit   Coercion = iota // as an operand or argument
	Assignment                 // by storing into a column
	Explicit                   // by a cast
	Never
)

// Conversion converts a value that is not NULL.
type Conversion func(Env, Value) Value

// Cast finds the conversion between two different types, and the weakest
// coercion that may use it. The conversion is nil if the value stays as it is.
func Cast(from, to Type) (Conversion, Coercion) {
	within := Assignment
	if Common(from, to) == to {
		within = Implicit
	}
	switch {
	case from.IsText() && to.IsText() && from == Char:
		return func(_ Env, v Value) Value { return Char.Canonical(v) }, Implicit
	case from.IsText() && to.IsText(), from.isOID() && to.isOID(), from.IsInteger() && to.IsInteger() && within == Implicit:
		return nil, Implicit
	case from.IsNumber() && to.IsNumber():
		return func(_ Env, v Value) Value { return castNumber(from, to, v) }, within
	case from == Date && to == Timestamp, from == Timestamp && to == Date:
		return func(_ Env, v Value) Value { return to.FromTime(from.Time(v, time.UTC)) }, within
	case from.IsTime() && to.IsTime():
		return func(env Env, v Value) Value { return to.FromTime(from.Time(v, env.Zone())) }, within
	case from.IsInteger() && to.isOID():
		return func(_ Env, v Value) Value { return to.Narrow(v.N) }, Implicit
	case from.isOID() && to.IsInteger():
		return func(_ Env, v Value) Value { return to.Narrow(v.N) }, Assignment
	case from == Bool && to == Int4, from == Int4 && to == Bool:
		return func(_ Env, v Value) Value { return Boolean(v.True()) }, Explicit
	case from == Bool && to.IsText():
		return func(_ Env, v Value) Value { return String(strconv.FormatBool(v.True())) }, Assignment
	case to.IsText():
		return func(env Env, v Value) Value { return String(from.Format(env, v)) }, Assignment
	case from.IsText():
		if within = Explicit; to == Regclass {
			within = Implicit
		}
		return func(env Env, v Value) Value { return to.Parse(env, v.S) }, within
	case from.Element() != 0 && to.Element() != 0:
		return castArray(from.Element(), to.Element())
	}
	return nil, Never
}

func castArray(from, to Type) (Conversion, Coercion) {
	convert, coercion := Cast(from, to)
	if convert == nil {
		return nil, coercion
	}
	return func(env Env, v Value) Value {
		elements := v.Elements()
		for i, e := range elements {
			if e.Valid {
				elements[i] = convert(env, e)
			}
		}
		return Array(elements)
	}, coercion
}

// Fit applies a type modifier to v. Only an explicit cast may cut a string short.
func (t Type) Fit(v Value, modifier int32, how Coercion) Value {
	if !v.Valid || modifier == NoModifier {
		return v
	}
	switch modifier -= modifierBase; t {
	case Numeric:
		precision, scale := modifier>>16, modifier&0xffff
		d := v.Decimal().Round(scale)
		if d.Abs().Cmp(decimal.New(1, precision-scale)) >= 0 {
			sqlerr.Raise("22003", "numeric field overflow")
		}
		return Decimal(d)
	case Char, Varchar:
		spare := int(modifier) - utf8.RuneCountInString(v.S)
		if spare < 0 {
			kept := string([]rune(v.S)[:modifier])
			if how != Explicit && strings.TrimRight(v.S[len(kept):], " ") != "" {
				sqlerr.Raise("22001", "value too long for type %s(%d)", t, modifier)
			}
			v.S = kept
		} else if t == Char {
			v.S += strings.Repeat(" ", spare)
		}
	}
	return v
}
