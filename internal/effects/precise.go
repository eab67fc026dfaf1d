package effects

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var fraction = regexp.MustCompile(`\d*\.\d+|\d+[eE]-\d`)

// hasPrecise reports whether a text has a fraction that six digits do not give.
func hasPrecise(text string) bool {
	return slices.ContainsFunc(fraction.FindAllString(text, -1), func(digits string) bool {
		number, _ := strconv.ParseFloat(digits, 64) // infinity, if it overflows
		mantissa, _, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
		return len(mantissa) > len("1.23456")
	})
}
