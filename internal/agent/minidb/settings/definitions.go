package settings

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // so that TimeZone works on a machine with only Go

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
)

// A checker validates a setting's text and returns it as SHOW gives it.
type checker func(name, text string) string

type definition struct {
	name    string
	initial string
	check   checker               // nil if it cannot be changed
	apply   func(*Values, string) // keeps a field of Values in step
}

// Reported lists the settings whose changes are sent to the client.
var Reported = []string{
	"application_name", "client_encoding", "DateStyle", "default_transaction_read_only", "in_hot_standby",
	"integer_datetimes", "IntervalStyle", "is_superuser", "server_encoding", "server_version",
	"session_authorization", "standard_conforming_strings", "TimeZone",
}

var definitions = func() map[string]*definition {
	timeout := func(name, initial string, field func(*Values) *time.Duration) definition {
		return definition{name, initial, milliseconds.check, func(v *Values, s string) { *field(v) = Duration(name, s) }}
	}
	byName := map[string]*definition{}
	for _, d := range []definition{
		timeout("statement_timeout", "0", func(v *Values) *time.Duration { return &v.StatementTimeout }),
		timeout("lock_timeout", "0", func(v *Values) *time.Duration { return &v.txn.LockTimeout }),
		timeout("deadlock_timeout", "1s", func(v *Values) *time.Duration { return &v.txn.DeadlockTimeout }),
		timeout("idle_session_timeout", "0", func(v *Values) *time.Duration { return &v.IdleTimeout }),
		timeout("idle_in_transaction_session_timeout", "0", func(v *Values) *time.Duration { return &v.IdleInTransactionTimeout }),
		{"TimeZone", "UTC", checkZone, func(v *Values, s string) { v.Zone, _ = time.LoadLocation(s) }},
		{"client_min_messages", "notice", oneOf(MessageLevels...), func(v *Values, s string) { v.MinMessages = s }},
		{"default_transaction_isolation", ReadCommitted, checkIsolation, func(v *Values, s string) { v.defaults.Isolation = s }},
		{"default_transaction_read_only", "off", checkBool, func(v *Values, s string) { v.defaults.ReadOnly = s == "on" }},
		{"default_transaction_deferrable", "off", checkBool, func(v *Values, s string) { v.defaults.Deferrable = s == "on" }},
		{name: "application_name", check: anyText},

		// These take only the values that are implemented.
		{name: "client_encoding", initial: "UTF8", check: only("UTF8", "utf-8", "unicode")},
		{name: "DateStyle", initial: "ISO, MDY", check: checkDateStyle},
		{name: "IntervalStyle", initial: "postgres", check: only("postgres")},
		{name: "standard_conforming_strings", initial: "on", check: only("on", "true")},
		{name: "bytea_output", initial: "hex", check: only("hex")},
		{name: "role", initial: "none", check: only("none")},
		{name: "session_authorization", check: anyText},

		// These are kept and shown, and change nothing.
		{name: "synchronous_commit", initial: "on", check: oneOf("local", "remote_write", "remote_apply", "on", "off")},
		{name: "search_path", initial: `"$user", public`, check: anyText},
		{name: "extra_float_digits", initial: "1", check: quantity{min: -15, max: 3}.check},
		{name: "work_mem", initial: "4MB", check: kilobytes.check},
		{name: "maintenance_work_mem", initial: "64MB", check: kilobytes.check},
		{name: "client_connection_check_interval", initial: "0", check: milliseconds.check},
		{name: "enable_seqscan", initial: "on", check: checkBool},
		{name: "enable_indexscan", initial: "on", check: checkBool},
		{name: "jit", initial: "off", check: checkBool},

		{name: "server_version", initial: "15.0 (Holdfast built-in)"},
		{name: "server_version_num", initial: "150000"},
		{name: "server_encoding", initial: "UTF8"},
		{name: "integer_datetimes", initial: "on"},
		{name: "is_superuser", initial: "on"},
		{name: "max_identifier_length", initial: "63"},
		{name: "in_hot_standby"},
		{name: "port"},
	} {
		byName[strings.ToLower(d.name)] = &d
	}
	return byName
}()

// MessageLevels are the values of client_min_messages, from the most talkative.
var MessageLevels = []string{"debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error"}

func raiseInvalid(name, text string) {
	sqlerr.Raise("22023", `invalid value for parameter "%s": "%s"`, name, text)
}

func anyText(_, text string) string { return text }

func onOff(b bool) string {
	if b {
		return "on"
	}
	return "off"
}

func checkBool(name, text string) string {
	b, ok := value.ParseBool(text)
	if !ok {
		sqlerr.Raise("22023", `parameter "%s" requires a Boolean value`, name)
	}
	return onOff(b)
}

func oneOf(choices ...string) checker {
	return func(name, text string) string {
		choice := strings.ToLower(text)
		if b, ok := value.ParseBool(text); ok {
			choice = onOff(b)
		}
		if !slices.Contains(choices, choice) {
			raiseInvalid(name, text)
		}
		return choice
	}
}

// only accepts the spellings of one value.
func only(spellings ...string) checker {
	return func(name, text string) string {
		bare := strings.Trim(text, "'") // some drivers quote it in the startup packet
		if !slices.ContainsFunc(spellings, func(s string) bool { return strings.EqualFold(s, bare) }) {
			panic(sqlerr.Unsupported("%s = '%s'", name, text))
		}
		return spellings[0]
	}
}

func checkIsolation(name, text string) string {
	level := oneOf("read uncommitted", ReadCommitted, RepeatableRead, "serializable")(name, text)
	sqlerr.RefuseIf(level == "serializable", "the serializable isolation level")
	return level
}

// checkDateStyle accepts any order of fields, because only ISO dates are read.
func checkDateStyle(name, text string) string {
	order := "MDY"
	for word := range strings.SplitSeq(strings.ToUpper(text), ",") {
		if word = strings.TrimSpace(word); slices.Contains([]string{"MDY", "DMY", "YMD"}, word) {
			order = word
		} else {
			only("ISO")(name, word)
		}
	}
	return "ISO, " + order
}

func checkZone(name, text string) string {
	if strings.EqualFold(text, "UTC") {
		return "UTC"
	}
	if _, err := time.LoadLocation(text); err != nil || text == "" || text == "Local" {
		sqlerr.RefuseIf(strings.ContainsAny(text, "0123456789"), "time zones given as offsets")
		raiseInvalid(name, text)
	}
	return text
}

type unit struct {
	name string
	size float64
}

// quantity is an integer setting. Its units are listed from the largest.
type quantity struct {
	min, max float64
	units    []unit
}

var (
	milliseconds = quantity{0, math.MaxInt32, []unit{{"d", 86400e3}, {"h", 3600e3}, {"min", 60e3}, {"s", 1e3}, {"ms", 1}}}
	kilobytes    = quantity{64, math.MaxInt32, []unit{{"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}}}
)

func (q quantity) parse(name, text string) float64 {
	digits := strings.TrimRightFunc(text, func(r rune) bool { return r > '9' || r == ' ' })
	n, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	suffix := strings.TrimSpace(text[len(digits):])
	if i := slices.IndexFunc(q.units, func(u unit) bool { return u.name == suffix }); i >= 0 {
		n *= q.units[i].size
	} else if suffix != "" {
		err = strconv.ErrSyntax
	}
	if err != nil {
		raiseInvalid(name, text)
	}
	if n = math.RoundToEven(n); n < q.min || n > q.max {
		sqlerr.Raise("22023", `%.0f is outside the valid range for parameter "%s" (%.0f .. %.0f)`, n, name, q.min, q.max)
	}
	return n
}

func (q quantity) check(name, text string) string {
	n, suffix := q.parse(name, text), ""
	if i := slices.IndexFunc(q.units, func(u unit) bool { return n != 0 && math.Mod(n, u.size) == 0 }); i >= 0 {
		n, suffix = n/q.units[i].size, q.units[i].name
	}
	return strconv.Itoa(int(n)) + suffix
}

// Duration reads a length of time as the named setting would.
func Duration(name, text string) time.Duration {
	return time.Duration(milliseconds.parse(name, text)) * time.Millisecond
}
