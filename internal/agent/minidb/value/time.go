package value

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"holdfast/internal/agent/minidb/sqlerr"
)

// Lengths of time, in microseconds.
const (
	Second = 1_000_000
	minute = 60 * Second
	hour   = 60 * minute
	day    = 24 * hour
)

const (
	daysInMonth = 30
	// Epoch is 2000-01-01 in microseconds of Unix time.
	Epoch = 946_684_800 * Second
	// Times are held for the years 1 to 9999.
	firstDay, lastDay = -730_119, 2_921_939
)

// Instant makes a timestamptz.
func Instant(at time.Time) Value { return Int(at.UnixMicro() - Epoch) }

// Time reads a value of type t as a clock in zone shows it.
func (t Type) Time(v Value, zone *time.Location) time.Time {
	if t == Date {
		v.N *= day
	}
	at := time.UnixMicro(v.N + Epoch)
	if t == Timestamptz {
		return at.In(zone)
	}
	return onClock(at, zone)
}

// onClock gives the moment at which a clock in zone shows what wall shows in UTC. As in PostgreSQL,
// an hour that is repeated has the offset from after the change, and one that is skipped the offset from before.
func onClock(wall time.Time, zone *time.Location) time.Time {
	offsetAt := func(at time.Time) time.Duration {
		_, seconds := at.In(zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	offset := offsetAt(wall.Add(24 * time.Hour))
	if offsetAt(wall.Add(-offset)) != offset {
		offset = offsetAt(wall.Add(-24 * time.Hour))
	}
	return wall.Add(-offset).In(zone)
}

// FromTime makes a value of type t. A type without a zone takes at's wall clock.
func (t Type) FromTime(at time.Time) Value {
	_, offset := at.Zone()
	v := Instant(at)
	switch t {
	case Timestamp:
		v.N += int64(offset) * Second
	case Date:
		v.N = Instant(time.Date(at.Year(), at.Month(), at.Day(), 0, 0, 0, 0, time.UTC)).N / day
	}
	return t.checkTime(v)
}

// ZoneIn gives the zone in which the calendar of t runs.
func (t Type) ZoneIn(env Env) *time.Location {
	if t == Timestamptz {
		return env.Zone()
	}
	return time.UTC
}

func (t Type) checkTime(v Value) Value {
	days := v.N
	if t == Timestamp || t == Timestamptz {
		days /= day
	} else if t != Date {
		return v
	}
	sqlerr.RefuseIf(days < firstDay || days > lastDay, "times outside the years 1 to 9999")
	return v
}

var isoTime = regexp.MustCompile(`^(\d{4})-(\d\d?)-(\d\d?)(?:[ T](\d\d?):(\d\d)(?::(\d\d)(\.\d+)?)?)? ?(Z|UTC|([+-])(\d\d?):?(\d\d)?:?(\d\d)?)?$`)

func (t Type) parseTime(env Env, s string) Value {
	switch strings.ToLower(s) {
	case "now":
		return t.FromTime(env.Now().In(env.Zone()))
	case "epoch":
		return t.FromTime(time.Unix(0, 0).UTC())
	case "infinity", "-infinity", "today", "tomorrow", "yesterday":
		panic(sqlerr.Unsupported("the time %q", s))
	}
	m := isoTime.FindStringSubmatch(s)
	if m == nil {
		sqlerr.RefuseIf(strings.ContainsAny(s, "0123456789"), "times that are not in the ISO form")
		sqlerr.Raise("22007", `invalid input syntax for type %s: "%s"`, t, s)
	}
	field := func(i int) int { return int(atof(m[i])) }
	zone := t.ZoneIn(env)
	if m[8] != "" {
		zone = time.FixedZone("", int(atof(m[9]+"1"))*(field(10)*3600+field(11)*60+field(12)))
	}
	month := time.Month(field(2))
	if time.Date(field(1), month, field(3), 0, 0, 0, 0, time.UTC).Month() != month || field(4) > 23 || field(5) > 59 || field(6) > 60 {
		sqlerr.Raise("22008", `date/time field value out of range: "%s"`, s)
	}
	nanos := int(math.RoundToEven(atof(m[7])*Second)) * 1000
	return t.FromTime(onClock(time.Date(field(1), month, field(3), field(4), field(5), field(6), nanos, time.UTC), zone))
}

// atof reads a number that a pattern has matched, or gives 0 for an empty group.
func atof(s string) float64 {
	f, _ := strconv.ParseFloat(s, 64)
	return f
}

func (t Type) appendTime(env Env, dst []byte, v Value) []byte {
	at := t.Time(v, t.ZoneIn(env))
	layout := time.DateTime + ".999999"
	switch _, offset := at.Zone(); {
	case t == Date:
		layout = time.DateOnly
	case t == Timestamp:
	case offset%3600 == 0:
		layout += "-07"
	case offset%60 == 0:
		layout += "-07:00"
	default:
		layout += "-07:00:00"
	}
	return at.AppendFormat(dst, layout)
}

// Span gives an interval's length in microseconds, with months of 30 days.
func (v Value) Span() int64 { return v.N + (int64(v.Days)+daysInMonth*int64(v.Months))*day }

// makeInterval takes whole months and days.
func makeInterval(months, days float64, micros int64) Value {
	const maxDays = 10_000_000 // keeps Span within 64 bits
	if !(math.Abs(months) <= math.MaxInt16 && math.Abs(days)+math.Abs(float64(micros/day)) <= maxDays) {
		sqlerr.Raise("22008", "interval out of range")
	}
	return Value{Months: int16(months), Days: int32(days), N: micros, Valid: true}
}

// ScaleInterval applies * or / to an interval. Fractions of months are carried into days, and
// of days into time, each to a millionth as in PostgreSQL, so that no whole one falls just short.
func ScaleInterval(op byte, v Value, by float64) Value {
	scaled := func(n int64) float64 { return Float8.Arithmetic(op, Float(float64(n)), Float(by)).Float() }
	tidy := func(f float64) float64 { return math.RoundToEven(f*1e6) / 1e6 }
	const secondsInDay = day / Second
	months, ofMonth := math.Modf(scaled(int64(v.Months)))
	days, ofDay := math.Modf(scaled(int64(v.Days)))
	carried, ofCarried := math.Modf(tidy(ofMonth * daysInMonth))
	seconds := tidy((ofDay + ofCarried) * secondsInDay)
	whole := makeInterval(months, days+carried+math.Trunc(seconds/secondsInDay), 0)
	return addIntervals(whole, Int8.round(scaled(v.N)+math.Mod(seconds, secondsInDay)*Second))
}

func addIntervals(a, b Value) Value {
	return makeInterval(float64(a.Months)+float64(b.Months), float64(a.Days)+float64(b.Days), a.N+b.N)
}

// Shift adds an interval to a timestamp of type t.
func (t Type) Shift(env Env, v, by Value) Value {
	zone := t.ZoneIn(env)
	wall := func() time.Time { return Timestamp.Time(Timestamp.FromTime(t.Time(v, zone)), time.UTC) }
	if by.Months != 0 {
		at := wall()
		moved := at.AddDate(0, int(by.Months), 0)
		if moved.Day() != at.Day() { // ran past the end of a shorter month
			moved = moved.AddDate(0, 0, -moved.Day())
		}
		v = t.FromTime(onClock(moved, zone))
	}
	if by.Days != 0 {
		v = t.FromTime(onClock(wall().AddDate(0, 0, int(by.Days)), zone))
	}
	return t.checkTime(Int(v.N + by.N))
}

// Between gives the interval from timestamp b to timestamp a.
func Between(a, b Value) Value { return makeInterval(0, float64((a.N-b.N)/day), (a.N-b.N)%day) }

var intervalTerm = regexp.MustCompile(`^(?:([+-]?)(\d+):(\d+)(?::(\d+\.?\d*))?|([+-]?(?:\d+\.?\d*|\.\d+)) *([a-z]*)) *`)

var intervalUnits = func() map[string]Value {
	units := map[string]Value{}
	for names, unit := range map[string]Value{
		"us microsecond": {N: 1}, "ms millisecond": {N: 1000}, " s sec second": {N: Second},
		"m min minute": {N: minute}, "h hr hour": {N: hour}, "d day": {Days: 1}, "w week": {Days: 7},
		"mon month": {Months: 1}, "y yr year": {Months: 12},
	} {
		for name := range strings.SplitSeq(names, " ") {
			if units[name] = unit; len(name) > 1 {
				units[name+"s"] = unit
			}
		}
	}
	return units
}()

func parseInterval(s string) (sum Value) {
	for rest := strings.ToLower(s); rest != "" || !sum.Valid; {
		m := intervalTerm.FindStringSubmatch(rest)
		if m == nil || intervalUnits[m[6]] == Null {
			sqlerr.Raise("22007", `invalid input syntax for type interval: "%s"`, s)
		}
		count := atof(m[5]) + atof(m[1]+"1")*(atof(m[2])*3600+atof(m[3])*60+atof(m[4]))
		unit := intervalUnits[m[6]]
		sqlerr.RefuseIf(m[5] != "" && m[6] == "" && len(m[0]) < len(s), "a number without a unit in an interval of several parts")
		sqlerr.RefuseIf(unit.Months == 12 && math.Mod(12*count, 1) != 0, "a fraction of a year that is not whole months")
		sum, rest = addIntervals(sum, ScaleInterval('*', unit, count)), rest[len(m[0]):]
	}
	return sum
}

func appendInterval(dst []byte, v Value) []byte {
	var parts []string
	plus := "" // a positive part after a negative one shows its sign
	for i, n := range []int32{int32(v.Months / 12), int32(v.Months % 12), v.Days} {
		if n == 0 {
			continue
		}
		part := fmt.Sprint(n, " ", []string{"year", "mon", "day"}[i])
		if n != 1 {
			part += "s"
		}
		if n < 0 {
			parts, plus = append(parts, part), "+"
		} else {
			parts, plus = append(parts, plus+part), ""
		}
	}
	if n := v.N; n != 0 || parts == nil {
		if n < 0 {
			n, plus = -n, "-"
		}
		parts = append(parts, fmt.Sprintf("%s%02d:%s", plus, n/hour, time.UnixMicro(n%hour).UTC().Format("04:05.999999")))
	}
	return append(dst, strings.Join(parts, " ")...)
}
