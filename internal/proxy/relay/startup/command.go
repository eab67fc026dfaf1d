package startup

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/shared/effects"
)

// listEntry matches a name of a list, as the server splits it.
var listEntry = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,]+`)

// setCommand returns the SET that gives a setting a value, if there is one. exact says that the server then also spells it so.
func setCommand(name, value string, local bool) (command []byte, exact bool) {
	const longestName = 63
	parts := strings.Split(name, ".")
	if !effects.IsASCII(name) || strings.Contains(name, `"`) || slices.ContainsFunc(parts, func(part string) bool { return len(part) > longestName }) {
		return nil, false
	}
	values, exact := []string{value}, true
	if isFiles := strings.HasSuffix(name, "_libraries"); len(parts) == 1 && (isFiles || name == "search_path" || name == "temp_tablespaces") {
		values = listEntry.FindAllString(value, -1)
		exact = plainList.MatchString(value) && !slices.ContainsFunc(values, effects.NeedsQuotes)
		for i, entry := range values {
			if len(entry) > 1 && entry[0] == '"' {
				values[i] = strings.ReplaceAll(entry[1:len(entry)-1], `""`, `"`)
			} else if !isFiles {
				values[i] = effects.LowerASCII(entry)
			}
		}
	}
	scope := "SESSION"
	if local {
		scope = "LOCAL"
	}
	for i := range values {
		values[i] = escaped(values[i])
	}
	return fmt.Appendf(nil, `SET %s "%s" = E'%s'`, scope, strings.Join(parts, `"."`), strings.Join(values, "', E'")), exact
}

// plainList is one that the server spells in the same way, unless a name in it needs quotes.
var plainList = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}(, [a-z_][a-z0-9_]{0,62})*$`)

// escaped gives the inside of an E'...' constant with these bytes of the database's encoding, whatever the client's is.
func escaped(value string) string {
	var text []byte
	for _, c := range []byte(value) {
		if c < ' ' || c > '~' || c == '\'' || c == '\\' {
			text = fmt.Appendf(text, `\x%02x`, c)
		} else {
			text = append(text, c)
		}
	}
	return string(text)
}
