package query

import (
	"crypto/md5"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/shopspring/decimal"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
)

type arguments = []value.Value

// pure defines a function whose result depends only on its arguments.
func pure(form string, fn func(a arguments) value.Value) {
	define(form, never, 0, func(_ *Context, a arguments) value.Value { return fn(a) })
}

func checkLength(n int64) {
	if n >= 1<<30 {
		sqlerr.Raise("54000", "requested length too large")
	}
}

func init() {
	defineNumberFunctions()
	defineTextFunctions()
	defineTimeFunctions()
	defineSessionFunctions()
	defineSequenceFunctions()
	defineLockFunctions()
	defineServerFunctions()
}

func defineNumberFunctions() {
	for name, fn := range map[string]func(float64) float64{
		"abs": math.Abs, "round": math.RoundToEven, "floor": math.Floor, "ceil": math.Ceil, "ceiling": math.Ceil, "trunc": math.Trunc,
	} {
		pure(name+"(float8) float8", func(a arguments) value.Value { return value.Float(fn(a[0].Float())) })
	}
	pure("abs(float4) float4", func(a arguments) value.Value { return value.Float(math.Abs(a[0].Float())) })
	type number = decimal.Decimal
	for name, fn := range map[string]func(number) number{
		"abs": number.Abs, "floor": number.Floor, "ceil": number.Ceil, "ceiling": number.Ceil,
		"round": func(d number) number { return d.Round(0) }, "trunc": func(d number) number { return d.Truncate(0) },
	} {
		pure(name+"(numeric) numeric", func(a arguments) value.Value { return value.Decimal(fn(a[0].Decimal())) })
	}
	pure("round(numeric, int4) numeric", func(a arguments) value.Value {
		const mostPlaces = 2000
		return value.Decimal(a[0].Decimal().Round(int32(min(max(a[1].N, -mostPlaces), mostPlaces))))
	})
	for _, name := range []string{"int2", "int4", "int8"} {
		t := value.Named(name)
		pure("abs("+name+") "+name, func(a arguments) value.Value { return t.Arithmetic('*', a[0], value.Int(a[0].N>>63|1)) })
		pure("mod("+name+", "+name+") "+name, func(a arguments) value.Value { return t.Arithmetic('%', a[0], a[1]) })
	}
	pure("power(float8, float8) float8", func(a arguments) value.Value {
		f := math.Pow(a[0].Float(), a[1].Float())
		sqlerr.RefuseIf(math.IsNaN(f) || math.IsInf(f, 0), "a power that is not a finite number")
		return value.Float(f)
	})
	pure("power(numeric, numeric) numeric", func(arguments) value.Value { panic(sqlerr.Unsupported("powers of numerics")) })
	define("random() float8", always, 0, func(*Context, arguments) value.Value { return value.Float(rand.Float64()) })
	define("gen_random_uuid() uuid", always, 0, func(*Context, arguments) value.Value {
		id := uuid.New()
		return value.String(string(id[:]))
	})
}

// slice gives the characters of s from place from up to place to, counted from 0.
func slice(s string, from, to int64) value.Value {
	runes := []rune(s)
	to = min(max(to, 0), int64(len(runes)))
	return value.String(string(runes[min(max(from, 0), to):to]))
}

func characters(s string) int64 { return int64(utf8.RuneCountInString(s)) }

func defineTextFunctions() {
	for name, fn := range map[string]func(string) string{
		"lower": strings.ToLower, "upper": strings.ToUpper,
		"btrim": func(s string) string { return strings.Trim(s, " ") },
		"ltrim": func(s string) string { return strings.TrimLeft(s, " ") },
		"rtrim": func(s string) string { return strings.TrimRight(s, " ") },
		"md5":   func(s string) string { sum := md5.Sum([]byte(s)); return hex.EncodeToString(sum[:]) },
	} {
		pure(name+"(text) text", func(a arguments) value.Value { return value.String(fn(a[0].S)) })
	}
	for _, form := range []string{"length(text)", "char_length(text)"} {
		pure(form+" int4", func(a arguments) value.Value { return value.Int(characters(a[0].S)) })
	}
	for _, form := range []string{"length(bytea)", "octet_length(text)", "octet_length(bpchar)", "octet_length(bytea)"} {
		pure(form+" int4", func(a arguments) value.Value { return value.Int(int64(len(a[0].S))) })
	}
	for _, form := range []string{"substring(text, text) text", "substring(text, text, text) text"} { // first, as a literal is a pattern
		pure(form, func(arguments) value.Value { panic(sqlerr.Unsupported("substring with a pattern")) })
	}
	for _, name := range []string{"substr", "substring"} {
		pure(name+"(text, int4) text", func(a arguments) value.Value { return slice(a[0].S, a[1].N-1, math.MaxInt32) })
		pure(name+"(text, int4, int4) text", func(a arguments) value.Value {
			if a[2].N < 0 {
				sqlerr.Raise("22011", "negative substring length not allowed")
			}
			return slice(a[0].S, a[1].N-1, a[1].N-1+a[2].N)
		})
	}
	pure("left(text, int4) text", func(a arguments) value.Value {
		if a[1].N < 0 {
			a[1].N += characters(a[0].S)
		}
		return slice(a[0].S, 0, a[1].N)
	})
	for _, name := range []string{"strpos", "position"} {
		pure(name+"(text, text) int4", func(a arguments) value.Value {
			if before, _, found := strings.Cut(a[0].S, a[1].S); found {
				return value.Int(characters(before) + 1)
			}
			return value.Int(0)
		})
	}
	pure("split_part(text, text, int4) text", func(a arguments) value.Value {
		parts, i := []string{a[0].S}, int(a[2].N)
		if a[1].S != "" {
			parts = strings.Split(a[0].S, a[1].S)
		}
		if i == 0 {
			sqlerr.Raise("22023", "field position must not be zero")
		} else if i < 0 {
			i += len(parts) + 1
		}
		if i < 1 || i > len(parts) {
			return value.String("")
		}
		return value.String(parts[i-1])
	})
	pure("replace(text, text, text) text", func(a arguments) value.Value {
		if a[1].S == "" {
			return a[0]
		}
		checkLength(int64(strings.Count(a[0].S, a[1].S)) * int64(len(a[2].S)))
		return value.String(strings.ReplaceAll(a[0].S, a[1].S, a[2].S))
	})
	pure("repeat(text, int4) text", func(a arguments) value.Value {
		checkLength(int64(len(a[0].S)) * a[1].N)
		return value.String(strings.Repeat(a[0].S, int(max(a[1].N, 0))))
	})
	define("concat() text", withStatement, variadic|takesNull, func(_ *Context, a arguments) value.Value {
		var text strings.Builder
		for _, v := range a {
			text.WriteString(v.S)
		}
		return value.String(text.String())
	})
	for _, form := range []string{"convert_from(bytea, name) text", "convert_to(text, name) bytea"} {
		pure(form, func(a arguments) value.Value {
			sqlerr.RefuseIf(strings.ReplaceAll(strings.ToUpper(a[1].S), "-", "") != "UTF8", "the encoding "+a[1].S)
			return value.String(value.CheckText(a[0].S))
		})
	}
}

func defineTimeFunctions() {
	for name, read := range map[string]func(*Context) time.Time{
		"now": (*Context).Now, "transaction_timestamp": (*Context).Now,
		"statement_timestamp": func(c *Context) time.Time { return c.StatementStart },
	} {
		define(name+"() timestamptz", withStatement, 0, func(c *Context, _ arguments) value.Value { return value.Instant(read(c)) })
	}
	define("clock_timestamp() timestamptz", always, 0, func(*Context, arguments) value.Value { return value.Instant(time.Now()) })
	epoch := func(name string, seconds func(value.Value) decimal.Decimal) {
		pure("extract(text, "+name+") numeric", func(a arguments) value.Value {
			sqlerr.RefuseIf(!strings.EqualFold(a[0].S, "epoch"), "extracting anything but the epoch")
			return value.Decimal(seconds(a[1]))
		})
	}
	for _, name := range []string{"timestamptz", "timestamp"} {
		epoch(name, func(v value.Value) decimal.Decimal { return decimal.New(v.N+value.Epoch, -6) })
	}
	epoch("date", func(v value.Value) decimal.Decimal { return decimal.NewFromInt(value.Date.Time(v, time.UTC).Unix()) })
	epoch("interval", func(v value.Value) decimal.Decimal {
		const beyondTwelveMonths = 5.25 * 86400 * value.Second // of a year
		return decimal.New(v.Span()+int64(v.Months/12)*beyondTwelveMonths, -6)
	})
	define("pg_sleep(float8) void", always, 0, func(c *Context, a arguments) value.Value {
		const longest = 1e9 // seconds
		c.Txn.Sleep(time.Duration(min(a[0].Float(), longest) * float64(time.Second)))
		return void
	})
}

var void = value.String("")
