// Package pgconf reads and writes the text of PostgreSQL's settings files, and knows which settings are the agent's.
package pgconf

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Values is what ALTER SYSTEM has stored: by the lower-case name, the value as the file quotes it.
type Values map[string]string

// storedName matches all that ALTER SYSTEM writes, which is more than the server reads back: see settingName.
var storedName = regexp.MustCompile(`^[\w.$[:^ascii:]]+$`)

// FoldName lowers only the letters of ASCII, as the server does.
func FoldName(name string) string {
	folded := []byte(name)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return string(folded)
}

// commented matches a value and the start of a comment after it, as a hand or a tool may write.
var commented = regexp.MustCompile(`^('(?:[^'\\]|\\.|'')*'|[^\s'#]+)\s*#`)

func Parse(text []byte) Values {
	o := Values{}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if end := strings.IndexAny(line, "= \t'"); end > 0 && storedName.MatchString(line[:end]) {
			value := strings.TrimLeft(line[end:], "= \t")
			if match := commented.FindStringSubmatch(value); match != nil {
				value = strings.TrimSpace(match[1])
			}
			o[FoldName(line[:end])] = value
		}
	}
	return o
}

func (o Values) Text() (text []byte) {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		text = fmt.Appendf(text, "%s = %s\n", name, o[name])
	}
	return text
}

// Apply resets the settings that have no value.
func (o Values) Apply(changes Values) {
	for name, value := range changes {
		if o[name] = value; value == "" {
			delete(o, name)
		}
	}
}

// Number is zero for a setting that is missing.
func (o Values) Number(name string) uint64 {
	n, _ := strconv.ParseUint(strings.Trim(o[name], "'"), 10, 64)
	return n
}

var escape = regexp.MustCompile(`''|\\[0-7]{1,3}|\\.`)

// Plain undoes the file's quoting of a value.
func Plain(value string) string {
	if len(value) < 2 || value[0] != '\'' {
		return value
	}
	return escape.ReplaceAllStringFunc(value[1:len(value)-1], func(match string) string {
		if code, err := strconv.ParseUint(match[1:], 8, 16); err == nil {
			return string([]byte{byte(code)})
		}
		if i := strings.IndexByte("bfnrt", match[1]); i >= 0 {
			return "\b\f\n\r\t"[i : i+1]
		}
		return match[1:]
	})
}

func IsOff(value string) bool {
	value = strings.ToLower(value)
	return value == "off" || value == "false" || value == "no" || value == "0"
}

// Literal quotes text for SQL, on one line and whatever the server's settings.
func Literal(text string) string {
	return fmt.Sprintf("E'%s'", strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`, "\r", `\r`).Replace(text))
}

func Megabytes(n uint64) string { return strconv.FormatUint(n, 10) + "MB" }

func Format(settings map[string]string) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&text, "%s = %s\n", name, Quote(settings[name]))
	}
	return text.String()
}

// Quote makes a value for a settings file.
func Quote(value string) string { return strings.TrimPrefix(Literal(value), "E") }
