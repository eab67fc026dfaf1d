package session

import (
	"regexp"
	"strconv"
	"strings"
)

// A client's value for a setting, as in its startup packet, need not be spelt as the server shows it.

var (
	truths = map[string]string{"on": "on", "true": "on", "t": "on", "yes": "on", "1": "on", "off": "off", "false": "off", "f": "off", "no": "off", "0": "off"}
	units  = map[string]float64{
		"": 1, "B": 1, "kB": 1 << 10, "8kB": 8 << 10, "MB": 1 << 20, "GB": 1 << 30, "TB": 1 << 40,
		"us": 1, "ms": 1e3, "s": 1e6, "min": 60e6, "h": 3600e6, "d": 86400e6,
	}
	// quantity leaves out a leading zero, which makes an integer octal.
	quantity = regexp.MustCompile(`^(-?(?:0|[1-9]\d{0,9})(?:\.\d+)?) *([a-zA-Z]*)$`)
)

// SurelyMeans reports whether a value that the server has accepted is the one that it shows. kind and unit are the setting's, from pg_settings.
func SurelyMeans(given, shown, kind, unit string) bool {
	switch kind {
	case "bool", "enum":
		return strings.EqualFold(given, shown) || shown != "" && truths[strings.ToLower(given)] == shown
	case "integer", "real":
		a, knowsA := amount(given, unit)
		b, knowsB := amount(shown, unit)
		return knowsA && knowsB && a == b
	}
	return false
}

func amount(value, unit string) (_ float64, known bool) {
	parts := quantity.FindStringSubmatch(value)
	if parts == nil {
		return 0, false
	}
	if parts[2] != "" {
		unit = parts[2]
	}
	n, err := strconv.ParseFloat(parts[1], 64)
	size, known := units[unit]
	return n * size, known && err == nil
}
