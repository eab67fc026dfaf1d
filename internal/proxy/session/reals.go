package session

import (
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The server shows a real setting with six digits, and no SQL gives more. So the numerals that a transaction
// has given to one are noted, and the server's value picks out the one that stands.

// Numerals is what is known of the values that a transaction may have given to one setting.
type Numerals struct {
	values []float64
	// Derived says that a value need not be one of them, and Computed that it need not be any constant.
	Derived, Computed bool
	HandedOn          bool // by a function, whose caller may have computed it
}

var numeral = regexp.MustCompile(`(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?`)

// These bound the numerals of one setting, and the bytes of one text.
const mostNumerals, longestSearched = 1024, 16 << 10

// Add notes the numerals in a text.
func (n *Numerals) Add(text []byte) {
	for _, digits := range numeral.FindAll(text[:min(len(text), longestSearched)], mostNumerals-len(n.values)) {
		if value, err := strconv.ParseFloat(string(digits), 64); err == nil && !slices.Contains(n.values, value) {
			n.values = append(n.values, value)
		}
	}
}

// AddBinary notes the number that a bound value is, if it is a float in binary.
func (n *Numerals) AddBinary(value []byte) {
	switch len(value) {
	case 4:
		n.Add(fmt.Append(nil, math.Float32frombits(binary.BigEndian.Uint32(value))))
	case 8:
		n.Add(fmt.Append(nil, math.Float64frombits(binary.BigEndian.Uint64(value))))
	}
}

// Shown is how the server prints a real setting that has been given a value. Any other text stays as it is.
func Shown(value string) string {
	if number, err := strconv.ParseFloat(value, 64); err == nil {
		return show(number)
	}
	return value
}

func show(number float64) string { return strconv.FormatFloat(number, 'g', 6, 64) }

// Exact returns the value of a real setting that the server shows so, and whether that can be told.
func (n *Numerals) Exact(shown string) (value string, known bool) {
	number, err := strconv.ParseFloat(shown, 64)
	if err != nil || number <= 0 || show(number) != shown {
		return shown, true
	}
	alike := slices.DeleteFunc(slices.Clone(n.values), func(value float64) bool { return show(value) != shown })
	mantissa, _, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
	switch {
	case n.Computed || len(alike) > 1:
		return shown, false
	case len(alike) == 0: // a constant in stored code is taken to be as short as it looks
		return shown, n.Derived && !n.HandedOn && len(mantissa) <= len("1.234")
	case alike[0] == number:
		return shown, true
	}
	return strconv.FormatFloat(alike[0], 'g', -1, 64), !n.Derived
}

// Numerals returns those of a setting.
func (d *Delta) Numerals(name string) *Numerals {
	if d.numerals == nil {
		d.numerals = map[string]*Numerals{}
	}
	if d.numerals[name] == nil {
		d.numerals[name] = &Numerals{}
	}
	return d.numerals[name]
}
