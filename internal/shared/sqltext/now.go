package sqltext

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The input of a date or a time may have a word that stands for the start of its transaction. It may be in either format, and
// within an array, a range, a row or JSON, whose quotes and escapes can come between any two of its letters.

var (
	timeWords = []string{"now", "today", "tomorrow", "yesterday"}
	// fillers are the other words that such an input can have, beside one for its zone.
	fillers = strings.Fields(`at on am pm ad bc t z zulu allballs dst
		sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat saturday`)

	// zoneWord matches the abbreviations that PostgreSQL ships, and the names of zones that have neither a slash nor a digit.
	zoneWord = regexp.MustCompile(`^([a-z]{1,3}t|[a-z]{3,4}[sd]t|` +
		`bra|cuba|egypt|eire|factory|gb|greenwich|hongkong|iceland|iran|israel|jamaica|japan|kwajalein|libya|mesz|mez|msd|msk|navajo|nz|poland|portugal|prc|roc|rok|singapore|su|turkey|universal|utc|w|wib|wita)$`)

	jsonEscape = regexp.MustCompile(`\\+u00[0-7][[:xdigit:]]`)
)

// MentionsNow reports whether a value has such a word anywhere.
func MentionsNow(value []byte) bool {
	return anyTimeWord(value, func([]byte, int, int) bool { return true })
}

// MayBeNow is MentionsNow, but for a word that stands in prose, which no server would take for a time.
func MayBeNow(value []byte) bool { return anyTimeWord(value, standsAlone) }

// MayMeanNow is MentionsNow for a string token.
func (s *Scanner) MayMeanNow(t Token) bool {
	text := s.Bytes(t)
	first := text[0] | 0x20
	escaped := first == 'u' || (first == 'e' || s.Backslash) && bytes.IndexByte(text, '\\') >= 0
	if continued := first != '$' && bytes.ContainsAny(text, "\n\r") && bytes.Count(text, []byte("'")) > 2; !escaped && !continued {
		return MentionsNow(text)
	}
	value := s.Value(t)
	return strings.Contains(value, Hole) || MentionsNow([]byte(value))
}

func anyTimeWord(value []byte, accept func(value []byte, start, end int) bool) bool {
	if bytes.Contains(value, []byte(`\u00`)) {
		value = jsonEscape.ReplaceAllFunc(value, func(e []byte) []byte {
			n, _ := strconv.ParseUint(string(e[len(e)-2:]), 16, 8) // they are digits
			return []byte{byte(n)}
		})
	}
	for i, c := range value {
		if c |= 0x20; c != 'n' && c != 't' && c != 'y' || !mayBeginWord(value, i) {
			continue
		}
		for _, word := range timeWords {
			if end := spells(value, i, word); end > 0 && accept(value, i, end) {
				return true
			}
		}
	}
	return false
}

// mayBeginWord allows for a letter ahead of that place which is that of an escape such as \t, or the last byte of a length.
func mayBeginWord(value []byte, at int) bool {
	return at == 0 || !isASCIILetter(value[at-1]) ||
		at > 1 && (value[at-2] == '\\' || value[at-2] < '\t' && int(binary.BigEndian.Uint16(value[at-2:])) <= len(value)-at)
}

// spells returns the end of a word that begins there, or zero.
func spells(value []byte, at int, word string) int {
	for i := range len(word) {
		for i > 0 && at < len(value) && (value[at] == '\\' || value[at] == '"') {
			at++
		}
		if at == len(value) || value[at]|0x20 != word[i] {
			return 0
		}
		at++
	}
	if at < len(value) && isASCIILetter(value[at]) {
		return 0
	}
	return at
}

// standsAlone reports whether the element that has a word has no more beside it than a zone could be.
func standsAlone(value []byte, start, end int) bool {
	const mostLookedAt = 256 // on each side, so that a long text costs no more than its length
	before, after := value[max(0, start-mostLookedAt):start], value[end:min(len(value), end+mostLookedAt)]
	hasElements := !isASCIILetter(value[0])
	parts := func(c rune) bool {
		return c < '\t' || c == '\\' || c == '"' || hasElements && strings.ContainsRune("[](){},", c)
	}
	// A word that an escape, a length or the limit may have touched is left out.
	inWord := func(c rune) bool { return c > ' ' && c != ',' }
	i := bytes.LastIndexFunc(before, parts)
	touched := i >= 0 && (before[i] == '\\' || before[i] < '\t' || i > 0 && isASCIILetter(before[i-1])) || i < 0 && len(before) < start
	if before = before[i+1:]; touched {
		before = bytes.TrimLeftFunc(before, inWord)
	}
	if i = bytes.IndexFunc(after, parts); i >= 0 {
		after = after[:i]
	}
	if rest := value[end+len(after):]; len(rest) > 0 && (i < 0 || rest[0] == '\\' || len(rest) > 1 && isASCIILetter(rest[1])) {
		after = bytes.TrimRightFunc(after, inWord)
	}
	others := 0
	for field := range bytes.FieldsFuncSeq(slices.Concat(before, []byte(" "), after), func(c rune) bool { return c <= ' ' || c == ',' }) {
		words := bytes.FieldsFunc(bytes.ToLower(field), func(c rune) bool { return c < 'a' || c > 'z' })
		words = slices.DeleteFunc(words, func(word []byte) bool { return slices.Contains(fillers, string(word)) })
		if !bytes.ContainsAny(field, "/0123456789") && slices.ContainsFunc(words, func(word []byte) bool { return !zoneWord.Match(word) }) {
			return false
		}
		others += min(1, len(words))
	}
	return others <= 1
}

func isASCIILetter(c byte) bool { return c|0x20 >= 'a' && c|0x20 <= 'z' }
