package value

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/shopspring/decimal"

	"holdfast/internal/agent/minidb/sqlerr"
)

const specialNumerics = "NaN or infinite numerics"

// The most digits of a numeric, before and after the point.
const maxWholeDigits, maxScale = 131072, 16383

// Decimal makes a numeric that shows as many decimal places as d holds.
func Decimal(d decimal.Decimal) Value {
	if d.NumDigits()+int(d.Exponent()) > maxWholeDigits || -d.Exponent() > maxScale {
		sqlerr.Raise("22003", "value overflows numeric format")
	}
	return String(d.StringFixed(max(-d.Exponent(), 0)))
}

// Decimal reads a numeric.
func (v Value) Decimal() decimal.Decimal { return decimal.RequireFromString(v.S) }

func parseNumeric(s string) (Value, error) {
	if len(s) > 2*(maxWholeDigits+maxScale) { // reading takes quadratic time, and nothing interrupts it
		sqlerr.Raise("22003", "value overflows numeric format")
	}
	d, err := decimal.NewFromString(s)
	if err != nil {
		f, err := strconv.ParseFloat(s, 64)
		sqlerr.RefuseIf(err == nil && (math.IsNaN(f) || math.IsInf(f, 0)), specialNumerics)
		return Null, strconv.ErrSyntax
	}
	return Decimal(d), nil
}

func (t Type) raiseOutOfRange() { sqlerr.Raise("22003", "%s out of range", t) }

// Narrow makes an integer of type t, if n fits.
func (t Type) Narrow(n int64) Value {
	if t == Int2 && n != int64(int16(n)) || t == Int4 && n != int64(int32(n)) || t.isOID() && n != int64(uint32(n)) {
		t.raiseOutOfRange()
	}
	return Int(n)
}

func (t Type) round(f float64) Value {
	if f = math.RoundToEven(f); !(f >= math.MinInt64 && f < -math.MinInt64) {
		t.raiseOutOfRange()
	}
	return t.Narrow(int64(f))
}

// Arithmetic applies one of + - * / % to two values of type t that are not NULL.
// Floats have no %, intervals only + and -, and a date is an integer.
func (t Type) Arithmetic(op byte, a, b Value) Value {
	if op == '/' || op == '%' {
		if t == Numeric && b.Decimal().IsZero() || t != Numeric && t.Canonical(b).N == 0 {
			sqlerr.Raise("22012", "division by zero")
		}
	}
	switch t {
	case Numeric:
		return Decimal(decimalArithmetic(op, a.Decimal(), b.Decimal()))
	case Float4, Float8:
		return t.floatArithmetic(op, a.Float(), b.Float())
	case Interval:
		if op == '-' {
			b = Value{N: -b.N, Days: -b.Days, Months: -b.Months}
		}
		return addIntervals(a, b)
	}
	x, y := a.N, b.N
	var n int64
	var overflow bool
	switch op {
	case '+':
		n = x + y
		overflow = (n > x) != (y > 0)
	case '-':
		n = x - y
		overflow = (n < x) != (y > 0)
	case '*':
		n = x * y
		overflow = x != 0 && (n/x != y || x == -1 && y == math.MinInt64)
	case '/':
		n, overflow = x/y, x == math.MinInt64 && y == -1
	case '%':
		n = x % y
	}
	if overflow {
		t.raiseOutOfRange()
	}
	return t.checkTime(t.Narrow(n))
}

func (t Type) floatArithmetic(op byte, x, y float64) Value {
	var f float64
	switch op {
	case '+':
		f = x + y
	case '-':
		f = x - y
	case '*':
		f = x * y
	case '/':
		f = x / y
	}
	return t.fitFloat(f, math.IsInf(x, 0) || math.IsInf(y, 0))
}

func (t Type) fitFloat(f float64, mayBeInfinite bool) Value {
	if t == Float4 {
		f = float64(float32(f))
	}
	if math.IsInf(f, 0) && !mayBeInfinite {
		sqlerr.Raise("22003", "value out of range: overflow")
	}
	return Float(f)
}

func decimalArithmetic(op byte, x, y decimal.Decimal) decimal.Decimal {
	switch op {
	case '+':
		return x.Add(y)
	case '-':
		return x.Sub(y)
	case '*':
		return x.Mul(y)
	case '%':
		return x.Mod(y).Round(max(-x.Exponent(), -y.Exponent()))
	}
	// PostgreSQL gives a quotient at least 16 significant digits, and estimates
	// its size from the leading groups of four digits.
	const significant, maxPlaces = 16, 1000
	xWeight, xGroup := leadingGroup(x)
	yWeight, yGroup := leadingGroup(y)
	weight := xWeight - yWeight
	if xGroup <= yGroup {
		weight--
	}
	return x.DivRound(y, min(max(significant-4*weight, -x.Exponent(), -y.Exponent(), 0), maxPlaces))
}

// leadingGroup gives the place and value of d's first digit in base 10,000.
func leadingGroup(d decimal.Decimal) (weight int32, group int64) {
	if d.IsZero() {
		return 0, 0
	}
	digits := len(strings.TrimPrefix(d.Coefficient().String(), "-"))
	weight = (int32(digits) + d.Exponent() - 1) >> 2
	return weight, d.Abs().Shift(-4 * weight).IntPart()
}

// castNumber converts between two different number types.
func castNumber(from, to Type, v Value) Value {
	switch {
	case from.IsInteger() && to.IsInteger():
		return to.Narrow(v.N)
	case from.IsInteger() && to == Numeric:
		return String(strconv.FormatInt(v.N, 10))
	case from.IsInteger():
		return to.fitFloat(float64(v.N), false)
	case from == Numeric && to.IsFloat():
		return to.Parse(nil, v.S)
	case from == Numeric:
		return to.narrowBig(v.Decimal().Round(0).BigInt())
	case to.IsInteger():
		return to.round(v.Float())
	case to.IsFloat():
		return to.fitFloat(v.Float(), math.IsInf(v.Float(), 0))
	}
	digits := 15
	if from == Float4 {
		digits = 6
	}
	return Numeric.Parse(nil, strconv.FormatFloat(v.Float(), 'g', digits, 64))
}

func (t Type) narrowBig(n *big.Int) Value {
	if !n.IsInt64() {
		t.raiseOutOfRange()
	}
	return t.Narrow(n.Int64())
}
