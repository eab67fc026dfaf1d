package value

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"holdfast/internal/agent/minidb/sqlerr"
)

// Env is the session state on which text forms and casts depend.
type Env interface {
	Zone() *time.Location
	Now() time.Time // the start of the transaction
	RelationOID(name string) uint32
	RelationName(oid uint32) string
}

// CheckText raises an error unless s is valid in the database's encoding.
func CheckText(s string) string {
	if !utf8.ValidString(s) || strings.IndexByte(s, 0) >= 0 {
		sqlerr.Raise("22021", `invalid byte sequence for encoding "UTF8"`)
	}
	return s
}

// ParseBool reads any of PostgreSQL's spellings of a truth value.
func ParseBool(s string) (b, ok bool) {
	s = strings.ToLower(strings.TrimSpace(s))
	abbreviates := func(word string, least int) bool { return len(s) >= least && strings.HasPrefix(word, s) }
	b = abbreviates("true", 1) || abbreviates("yes", 1) || s == "on" || s == "1"
	return b, b || abbreviates("false", 1) || abbreviates("no", 1) || abbreviates("off", 2) || s == "0"
}

// Parse reads a value's text form.
func (t Type) Parse(env Env, s string) Value {
	v, err := t.parse(env, s)
	if errors.Is(err, strconv.ErrRange) {
		sqlerr.Raise("22003", `value "%s" is out of range for type %s`, s, t)
	} else if err != nil {
		sqlerr.Raise("22P02", `invalid input syntax for type %s: "%s"`, t, s)
	}
	return v
}

func (t Type) parse(env Env, s string) (Value, error) {
	trimmed := strings.TrimSpace(s)
	switch t {
	case Text, Varchar, Char, Name, Letter, Unknown, Void:
		return String(s), nil
	case Int2, Int4, Int8, XID:
		n, err := strconv.ParseInt(trimmed, 10, 8*int(t.Size()))
		return Int(n), err
	case OID, Regclass:
		n, err := strconv.ParseUint(trimmed, 10, 32)
		if err != nil && t == Regclass {
			return Int(int64(env.RelationOID(trimmed))), nil
		}
		return Int(int64(n)), err
	case Bool:
		if b, ok := ParseBool(s); ok {
			return Boolean(b), nil
		}
		return Null, strconv.ErrSyntax
	case Float4, Float8:
		f, err := strconv.ParseFloat(trimmed, 8*int(t.Size()))
		return Float(f), err
	case Numeric:
		return parseNumeric(trimmed)
	case Bytea:
		return parseBytea(s)
	case UUID:
		id, err := uuid.Parse(s)
		return String(string(id[:])), err
	case LSN:
		high, low, _ := strings.Cut(s, "/")
		h, errHigh := strconv.ParseUint(high, 16, 32)
		l, errLow := strconv.ParseUint(low, 16, 32)
		return Int(int64(h<<32 | l)), errors.Join(errHigh, errLow)
	case Date, Timestamp, Timestamptz:
		return t.parseTime(env, trimmed), nil
	case Interval:
		return parseInterval(trimmed), nil
	}
	return t.Element().parseArray(env, trimmed)
}

func parseBytea(s string) (Value, error) {
	if digits, ok := strings.CutPrefix(s, `\x`); ok {
		p, err := hex.DecodeString(digits)
		if err != nil {
			sqlerr.Raise("22023", "invalid hexadecimal data")
		}
		return String(string(p)), nil
	}
	var p []byte
	for i := 0; i < len(s); i++ {
		c := s[i]
		if strings.HasPrefix(s[i:], `\\`) {
			i++
		} else if c == '\\' {
			n, err := strconv.ParseUint(s[i+1:min(i+4, len(s))], 8, 8)
			if err != nil || i+4 > len(s) {
				return Null, strconv.ErrSyntax
			}
			c, i = byte(n), i+3
		}
		p = append(p, c)
	}
	return String(string(p)), nil
}

// AppendText appends the text form of a value that is not NULL.
func (t Type) AppendText(env Env, dst []byte, v Value) []byte {
	switch t {
	case Text, Varchar, Char, Name, Letter, Unknown, Void, Numeric:
		return append(dst, v.S...)
	case Int2, Int4, Int8, OID, XID:
		return strconv.AppendInt(dst, v.N, 10)
	case Regclass:
		return append(dst, env.RelationName(uint32(v.N))...)
	case Bool:
		return append(dst, "ft"[v.N])
	case Float4, Float8:
		return t.appendFloat(dst, v.Float())
	case Bytea:
		return hex.AppendEncode(append(dst, `\x`...), []byte(v.S))
	case UUID:
		return append(dst, uuid.UUID([]byte(v.S)).String()...)
	case LSN:
		return fmt.Appendf(dst, "%X/%X", uint64(v.N)>>32, uint32(v.N))
	case Date, Timestamp, Timestamptz:
		return t.appendTime(env, dst, v)
	case Interval:
		return appendInterval(dst, v)
	}
	return t.Element().appendArrayText(env, dst, v.Elements())
}

// Format returns the text form of a value that is not NULL.
func (t Type) Format(env Env, v Value) string { return string(t.AppendText(env, nil, v)) }

func (t Type) appendFloat(dst []byte, f float64) []byte {
	format, limit := byte('f'), 1e15
	if t == Float4 {
		limit = 1e6
	}
	switch size := math.Abs(f); {
	case math.IsInf(f, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(f, -1):
		return append(dst, "-Infinity"...)
	case size != 0 && (size < 1e-4 || size >= limit):
		format = 'e'
	}
	bits := 8 * int(t.Size())
	text := strconv.FormatFloat(f, format, -1, bits)
	for digits := 1; math.Abs(f) >= limit && !t.identifies(text, f); digits++ {
		text = strconv.FormatFloat(f, format, digits, bits)
	}
	return append(dst, text...)
}

// identifies reports whether a decimal is nearer to f than to any other float.
// Go's shortest form may lie exactly halfway, as 1e+23 does; PostgreSQL's never does.
func (t Type) identifies(text string, f float64) bool {
	exact, _ := new(big.Rat).SetString(text)
	for _, factor := range []string{"1.00000000000000000000000001", "0.99999999999999999999999999"} {
		nudge, _ := new(big.Rat).SetString(factor)
		near, _ := nudge.Mul(nudge, exact).Float64()
		if near32, _ := nudge.Float32(); t == Float4 {
			near = float64(near32)
		}
		if near != f {
			return false
		}
	}
	return true
}

// parseArray reads an array whose elements have type t.
func (t Type) parseArray(env Env, s string) (Value, error) {
	if len(s) < 2 || s[0] != '{' || s[len(s)-1] != '}' {
		return Null, strconv.ErrSyntax
	}
	var elements []Value
	var item []byte
	var inQuotes, quoted bool
	for i := 1; i < len(s) && len(s) > 2; i++ {
		switch c := s[i]; {
		case c == '\\' && i+2 < len(s):
			i++
			item = append(item, s[i])
		case c == '"':
			inQuotes, quoted = !inQuotes, true
		case inQuotes:
			item = append(item, c)
		case c == '{':
			panic(sqlerr.Unsupported("arrays of several dimensions"))
		case c == ',' || i == len(s)-1:
			text, v := string(item), Null
			if !quoted {
				text = strings.TrimSpace(text)
			}
			if quoted || !strings.EqualFold(text, "null") {
				v = t.Parse(env, text)
			}
			elements, item, quoted = append(elements, v), item[:0], false
		case c != ' ' || !quoted && len(item) > 0:
			item = append(item, c)
		}
	}
	if inQuotes {
		return Null, strconv.ErrSyntax
	}
	return Array(elements), nil
}

var arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func (t Type) appendArrayText(env Env, dst []byte, elements []Value) []byte {
	texts := make([]string, len(elements))
	for i, v := range elements {
		if !v.Valid {
			texts[i] = "NULL"
			continue
		}
		s := t.Format(env, v)
		if s == "" || strings.EqualFold(s, "null") || strings.ContainsAny(s, "{},\"\\ \t\n\r") {
			s = `"` + arrayEscapes.Replace(s) + `"`
		}
		texts[i] = s
	}
	return fmt.Appendf(dst, "{%s}", strings.Join(texts, ","))
}
