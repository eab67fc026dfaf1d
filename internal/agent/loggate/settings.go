package loggate

import (
	"slices"
	"strings"
)

// Settings are those of the server that can keep a line or a title from the gate.
var Settings = []string{"log_destination", "log_min_messages", "log_replication_commands", "update_process_title"}

// Amend returns the nearest value of a server setting with which the gate works. That is the same one for all but a few.
func Amend(setting, value string) string {
	words := strings.FieldsFunc(strings.ToLower(value), func(r rune) bool { return strings.ContainsRune(`,:" `, r) })
	has := func(wanted ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(wanted, word) })
	}
	switch strings.ToLower(setting) {
	case "log_destination": // the collector gets its formats through standard error
		if !has("stderr", "csvlog", "jsonlog") {
			return strings.Join(append(words, "stderr"), ",")
		}
	case "log_min_messages":
		if has("error", "log", "fatal", "panic") {
			return "warning"
		}
	case "log_replication_commands", "update_process_title":
		if has("0", "f", "fa", "fal", "fals", "false", "n", "no", "of", "off") {
			return "on"
		}
	}
	return value
}
