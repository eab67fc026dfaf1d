package session

import "strings"

// DateStyle returns the value that does what two do, one after the other. The later
// may give only the style, or only the order of day and month, and keep the rest.
func DateStyle(earlier, later string) string {
	style, order := datestyleParts(earlier)
	newStyle, newOrder := datestyleParts(later)
	if newStyle == "" && style != "" {
		later += ", " + style
	}
	if newOrder == "" && order != "" && newStyle != "german" { // which has an order of its own
		later += ", " + order
	}
	return later
}

// datestyleParts takes any word but a style or DEFAULT for an order, and leaves it to the server to refuse one.
func datestyleParts(value string) (style, order string) {
	for word := range strings.SplitSeq(strings.ToLower(value), ",") {
		switch word = strings.Trim(word, " \t\""); {
		case word == "iso", word == "sql", word == "german", strings.HasPrefix(word, "postgres"):
			style = word
		case word == "default":
			return word, word
		default:
			order = word
		}
	}
	if style == "german" && order == "" {
		order = "dmy"
	}
	return style, order
}
