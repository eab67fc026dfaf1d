package value

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/shopspring/decimal"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/shared/wire"
)

var network = binary.BigEndian

// AppendField appends a value as a DataRow or an array holds it, behind its length.
func (t Type) AppendField(env Env, dst []byte, v Value, inBinary bool) []byte {
	dst = network.AppendUint32(dst, math.MaxUint32)
	start := len(dst)
	switch {
	case !v.Valid:
		return dst
	case inBinary:
		dst = t.appendBinary(dst, v)
	default:
		dst = t.AppendText(env, dst, v)
	}
	network.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
}

func (t Type) appendBinary(dst []byte, v Value) []byte {
	switch t {
	case Bool:
		return append(dst, byte(v.N))
	case Int2:
		return network.AppendUint16(dst, uint16(v.N))
	case Int4, OID, Regclass, Date:
		return network.AppendUint32(dst, uint32(v.N))
	case Int8, Float8, Timestamp, Timestamptz, LSN, XID:
		return network.AppendUint64(dst, uint64(v.N))
	case Float4:
		return network.AppendUint32(dst, math.Float32bits(float32(v.Float())))
	case Interval:
		return appendWords(network.AppendUint64(dst, uint64(v.N)), int(v.Days), int(v.Months))
	case Numeric:
		return appendNumeric(dst, v.S)
	}
	element := t.Element()
	if element == 0 {
		return append(dst, v.S...)
	}
	elements := v.Elements()
	if len(elements) == 0 {
		return appendWords(dst, 0, 0, int(element))
	}
	dst = appendWords(dst, 1, int(Boolean(slices.Contains(elements, Null)).N), int(element), len(elements), 1)
	for _, e := range elements {
		dst = element.AppendField(nil, dst, e, true)
	}
	return dst
}

// appendNumeric writes decimal text in base 10,000, without zeros at either end.
func appendNumeric(dst []byte, text string) []byte {
	unsigned, negative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(unsigned, ".")
	weight, sign := (len(whole)-1)/4, 0x4000*int(Boolean(negative).N)
	var groups []int
	for rest := "000"[:-len(whole)&3] + whole + fraction + "000"; len(rest) >= 4; rest = rest[4:] {
		if group, _ := strconv.Atoi(rest[:4]); group != 0 || groups != nil {
			groups = append(groups, group)
		} else {
			weight--
		}
	}
	for len(groups) > 0 && groups[len(groups)-1] == 0 {
		groups = groups[:len(groups)-1]
	}
	if groups == nil {
		weight = 0
	}
	for _, n := range append([]int{len(groups), weight, sign, len(fraction)}, groups...) {
		dst = network.AppendUint16(dst, uint16(n))
	}
	return dst
}

func appendWords(dst []byte, words ...int) []byte {
	for _, w := range words {
		dst = network.AppendUint32(dst, uint32(w))
	}
	return dst
}

// Decode reads a parameter, which is nil for NULL.
func (t Type) Decode(env Env, p []byte, inBinary bool) Value {
	switch {
	case p == nil:
		return Null
	case !inBinary || t.IsText():
		return t.Parse(env, CheckText(string(p)))
	}
	if size := int(t.Size()); size > 0 && len(p) < size {
		sqlerr.Raise("08P01", "insufficient data left in message")
	} else if size > 0 && len(p) > size {
		raiseBadBinary()
	}
	switch t {
	case Bool:
		return Boolean(p[0] != 0)
	case Int2:
		return Int(int64(int16(network.Uint16(p))))
	case Int4, Date:
		return t.checkTime(Int(int64(int32(network.Uint32(p)))))
	case OID, Regclass:
		return Int(int64(network.Uint32(p)))
	case Int8, Float8, Timestamp, Timestamptz, LSN, XID:
		return t.checkTime(Int(int64(network.Uint64(p))))
	case Float4:
		return Float(float64(math.Float32frombits(network.Uint32(p))))
	case Interval:
		r := wire.Reader{Rest: p[8:]}
		days, months := r.Int32(), r.Int32()
		return makeInterval(float64(months), float64(days), int64(network.Uint64(p)))
	case Numeric:
		return decodeNumeric(p)
	}
	if element := t.Element(); element != 0 {
		return element.decodeArray(env, p)
	}
	return String(string(p))
}

func raiseBadBinary() { sqlerr.Raise("22P03", "incorrect binary data format in bind parameter") }

func decodeNumeric(p []byte) Value {
	var n pgtype.Numeric
	if (pgtype.NumericCodec{}).PlanScan(nil, uint32(Numeric), pgtype.BinaryFormatCode, &n).Scan(p, &n) != nil {
		raiseBadBinary()
	}
	sqlerr.RefuseIf(n.Int == nil, specialNumerics)
	displayScale := int32(network.Uint16(p[6:]))
	return Decimal(decimal.NewFromBigInt(n.Int, n.Exp).Round(displayScale))
}

func (t Type) decodeArray(env Env, p []byte) Value {
	r := wire.Reader{Rest: p}
	dimensions, _, element := r.Int32(), r.Int32(), Type(r.Int32())
	sqlerr.RefuseIf(dimensions > 1, "arrays of several dimensions")
	var elements []Value
	if dimensions == 1 {
		count, _ := r.Int32(), r.Int32()
		for len(elements) < count && !r.Short {
			elements = append(elements, t.Decode(env, r.Value(), true))
		}
	}
	if r.Short || len(r.Rest) > 0 || element != t {
		raiseBadBinary()
	}
	return Array(elements)
}
